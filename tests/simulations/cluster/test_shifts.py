"""A client of a run with a row store is not needed again for what it has had the chance to send."""

import dataclasses

import pytest
from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from tests.simulations.cluster import model, run_checker, test_offline_clients
from tests.simulations.cluster.simulation import Simulation
from tests.simulations.cluster.test_frozen_runs import use_frozen_client_half  # noqa: F401
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_offline_clients import run_timetable, select_commands
from tests.simulations.cluster.worker import HashWorker

FIRST_CLIENT_LEAVES = [[(0, 90)], [(95, 1000)], [(95, 1000)]]


@pytest.mark.parametrize("max_steps", [None, 5])
def test_client_that_reports_first_may_have_nearly_all_samples(monkeypatch, max_steps):
    monkeypatch.setattr(test_offline_clients, "SAMPLE_COUNTS", [990, 3, 3])
    options = {"max_steps": max_steps} if max_steps else {}
    simulation, _ = run_timetable(FIRST_CLIENT_LEAVES, batch_size=512, epochs=3, **options)
    assert simulation.history.run.reference.step_count == (max_steps or 6)


@pytest.mark.parametrize("fault", ["error", "wrong row", "wrong shape"])
def test_failed_validation_upload_is_reported_and_repeated(monkeypatch, fault):
    run_validation, problems = HashWorker.run_validation, []

    def fail_at_first(worker, request):
        reply = yield from run_validation(worker, request)
        if worker._index == 2 and worker._client.simulation.cluster.scheduler.now < 25:
            changes = {
                "error": {"error": "OSError"},
                "wrong row": {"first_row": 1},
                "wrong shape": {"activations": memoryview(bytes(10**5))},
            }
            return replace(reply, **changes[fault])
        return reply

    def schedule_reads(simulation):
        for time in (24, 85):
            simulation.cluster.scheduler.schedule(
                time, lambda: problems.append(simulation._status.leader.client_problems)
            )

    monkeypatch.setattr(HashWorker, "run_validation", fail_at_first)
    _, records = run_timetable([[(90, 1000)], [(90, 1000)], [(0, 80)]], schedule_reads)
    assert "its validation rows are not stored" in problems[0]["2"] and not problems[1]
    assert [result.missing_clients for result in select_commands(records, commands.RecordEvaluation)] == [[]]


@pytest.mark.parametrize(
    ("outage_end_s", "is_lost", "unreadable_counts"),
    [(25, False, {}), (1000, False, {2: 6}), (1000, True, {2: 7})],
)
def test_validation_upload_with_a_burst_is_reported_and_repeated(
    monkeypatch, outage_end_s, is_lost, unreadable_counts
):
    """A lasting outage grows after the first upload, which must stay unless the store loses it."""
    run_validation, problems = HashWorker.run_validation, []
    get_labels, require = model.get_validation_labels, run_checker.require
    if unreadable_counts:  # The checker expects the metric of all samples.
        monkeypatch.setattr(
            run_checker,
            "require",
            lambda value, text: require(value or "is wrong for client 2" in text, text),
        )
    monkeypatch.setattr(model, "get_validation_labels", lambda client: get_labels(2)[:1] * 8)

    def omit_rows(worker, request):
        reply = yield from run_validation(worker, request)
        now = worker._client.simulation.cluster.scheduler.now
        if worker._index != 2 or now >= outage_end_s:
            return reply
        row_count = min(request.max_rows, reply.total_rows - request.first_row)
        kept_count = min(row_count, max(0, (2 if now < 25 else 1) - request.first_row))
        fields = {name: getattr(reply, name) for name in ("activations", "labels", "sample_keys")}
        return replace(
            reply, **{name: data[: len(data) * kept_count // row_count] for name, data in fields.items()}
        )

    def schedule_read(simulation):
        simulation.cluster.scheduler.schedule(
            24, lambda: problems.append(simulation._status.leader.client_problems)
        )
        if is_lost:
            simulation.cluster.scheduler.schedule(26, delete_validation_rows, simulation)

    def delete_validation_rows(simulation):
        for node in simulation.cluster.nodes:
            store = node.process.application.coordinator.store
            store._delete_streams(
                [s for k, s in store.streams.items() if k.epoch == commands.VALIDATION_EPOCH]
            )

    monkeypatch.setattr(HashWorker, "run_validation", omit_rows)
    _, records = run_timetable([[(90, 1000)], [(90, 1000)], [(0, 80)]], schedule_read)
    assert "lack 6 unreadable samples" in problems[0]["2"]
    (result,) = select_commands(records, commands.RecordEvaluation)
    assert result.unreadable_samples == unreadable_counts and not result.missing_clients


@pytest.mark.parametrize("magnitude", [60.0, 99.0])
def test_client_whose_inputs_are_just_below_the_limit_uploads_later_epochs(magnitude):
    def prepare_clients(simulation):
        """Client 2 reports, but uploads only after client 0 has left."""
        simulation.clients[0].input_magnitude, simulation.clients[2].defect = magnitude, "hang"
        simulation.cluster.scheduler.schedule(125, setattr, simulation.clients[2], "defect", None)

    _, records = run_timetable([[(0, 120)], [(0, 1000)], [(0, 1000)]], prepare_clients, epochs=3)
    assert len(select_commands(records, commands.ReduceLimitMargin)) == 1, (
        "the count must not depend on `magnitude`"
    )
    assert not select_commands(records, commands.AcceptInputs)


@pytest.mark.parametrize(
    "magnitude",
    [
        5.0,
        pytest.param(
            50.0,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the first limit has a margin"
            ),
        ),
    ],
)
def test_client_with_large_valid_inputs_needs_only_one_shift(magnitude):
    def prepare_clients(simulation):
        simulation.clients[1].input_magnitude = magnitude

    shifts = [[(0, 100)], [(100, 200), (400, 1000)], [(200, 300)]]
    _, records = run_timetable(shifts, prepare_clients)
    commit_times = [record.time for record in records if isinstance(record.command, commands.CommitWindow)]
    assert max(commit_times) - records[0].time < 350


@pytest.mark.parametrize("event", ["failover", "pause"])
def test_continuation_keeps_the_reports_of_earlier_shifts(monkeypatch, event):
    def schedule_events(simulation):
        schedule, submit_request = simulation.cluster.scheduler.schedule, simulation.operator.submit_request
        schedule(
            45,
            setattr,
            simulation,
            "scenario",
            dataclasses.replace(simulation.scenario, continuation_count=1),
        )
        for time in range(92, 400, 40):
            for client in simulation.clients:  # A silent session would last into the next shifts.
                schedule(time - 3, client.kill, True)
            if event == "pause":
                schedule(time, submit_request, api.PauseRun(None))
            else:
                schedule(time, lambda: simulation.cluster.get_leader().crash_and_restart())

    are_runs_finished = Simulation._are_runs_finished
    monkeypatch.setattr(
        Simulation,
        "_are_runs_finished",
        lambda self: self.scenario.continuation_count and are_runs_finished(self),
    )
    shifts = [[(0, 40), *((60 + 40 * n, 90 + 40 * n) for n in range(index, 9, 3))] for index in range(3)]
    monkeypatch.setattr(
        Simulation, "_is_result_delivered", lambda _: True
    )  # The clients are offline by then.
    _, records = run_timetable(shifts, schedule_events)
    assert next(r.time for r in records if isinstance(r.command, commands.ReopenEpoch)) < 170
    assert len(select_commands(records, commands.RecordRecount)) == 3
