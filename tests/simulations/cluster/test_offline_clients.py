"""With a row store, no two clients of a frozen half need to be online together."""

from dataclasses import replace

import pytest

from gpsl.errors import TaskError
from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.prefetch import rechecks
from gpsl.settings import RunSettings, convert_toml
from tests.simulations.cluster import model
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_frozen_runs import use_frozen_client_half  # noqa: F401
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.worker import HashWorker

SAMPLE_COUNTS = [70, 45, 23]
UNREADABLE_SAMPLES = [(0, 3), (0, 40), (1, 0), (1, 17), (2, 5), (2, 6)]
SHIFT_S = 30.0


def run_timetable(online_periods, prepare=None, cluster=(), unreadable_samples=(), **training):
    """`online_periods` has pairs of start and end for each client. Return the `Simulation` and its ledger."""

    class TimetableInjector(ClusterFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._is_active = False
            self._corrupt_samples()
            for client, periods in zip(simulation.clients, online_periods, strict=True):
                client.mark_disturbed(1000.0)
                self._scheduler.schedule(0.0, client.kill, True)
                for start_s, end_s in periods:
                    self._scheduler.schedule(start_s + 0.01, client.start)
                    self._scheduler.schedule(end_s, client.kill, False)
            if prepare:
                prepare(simulation)

    defaults = {"batch_size": 16, "window_steps": 1, "pipeline_depth": 1, "max_prefetch_bytes": 2**22}
    settings = convert_toml({"training": defaults | training, "cluster": dict(cluster)}, RunSettings, [], "")
    scenario = replace(
        SCENARIO,
        sample_counts=SAMPLE_COUNTS,
        initial_client_count=3,
        unreadable_samples=unreadable_samples,
        runs=[settings],
        has_validation=True,
        fault_duration=600.0,
    )
    simulation = run_scenario(1, scenario, TimetableInjector)
    entries = simulation.cluster.checker.committed_entries
    return simulation, [commands.decode_record(entry.payload) for entry in entries if entry.payload]


def select_commands(records, kind):
    return [record.command for record in records if isinstance(record.command, kind)]


@pytest.mark.parametrize("seed", [1, 2])
def test_one_shift_for_each_client_gives_the_result_of_an_always_online_run(seed):
    options = {
        "unreadable_samples": UNREADABLE_SAMPLES,
        "epochs": 3,
        "seed": seed,
        "early_stopping_metric": "hash:min",
        "early_stopping_evaluations": 99,
        "checkpoint_interval_steps": 7,
    }
    shifts = [[(index * SHIFT_S, (index + 1) * SHIFT_S)] for index in range(3)]
    simulation, records = run_timetable(shifts, **options)
    expected, expected_records = run_timetable([[(0, 1000)]] * 3, max_prefetch_bytes=0, **options)
    run = simulation.history.run
    assert records[-1].time < 3 * SHIFT_S
    assert list(run.used_samples) == list(expected.history.run.used_samples)
    assert run.dropped_count == 3 * len(UNREADABLE_SAMPLES) and not run.ever_departed_clients
    evaluations = select_commands(records, commands.RecordEvaluation)
    assert (
        evaluations == select_commands(expected_records, commands.RecordEvaluation) and len(evaluations) == 4
    )


@pytest.mark.parametrize("loses_leader", [False, True])
def test_evaluation_uses_validation_labels_that_changed_after_their_upload(monkeypatch, loses_leader):
    """The run's checker compares each evaluation with the present labels."""
    get_labels = model.get_validation_labels

    def schedule_change(simulation):
        schedule = simulation.cluster.scheduler.schedule
        schedule(25, monkeypatch.setattr, model, "get_validation_labels", lambda c: get_labels(c)[c == 2 :])
        if loses_leader:
            schedule(155, lambda: simulation.cluster.get_leader().replace_disk())
            schedule(157, lambda: [node.start() for node in simulation.cluster.nodes if not node.process])

    simulation, records = run_timetable([[(160, 200)], [(0, 20)], [(0, 20), (100, 150)]], schedule_change)
    (evaluation,) = select_commands(records, commands.RecordEvaluation)
    assert simulation.coverage["withdrawn validation rows"] == 1 and not evaluation.missing_clients
    assert records[-1].time < 200


def test_validation_rows_are_withdrawn_while_the_final_evaluation_waits(monkeypatch):
    """Client 1 uploads no validation rows in time, and a new leader evaluates the stored ones again."""
    get_labels, run_validation = model.get_validation_labels, HashWorker.run_validation

    def delay_validation(worker, request):
        if worker._index == 1 and worker._client.simulation.cluster.scheduler.now < 20:
            raise TaskError("the validation pass failed")
        return (yield from run_validation(worker, request))

    def schedule_change(simulation):
        schedule = simulation.cluster.scheduler.schedule
        schedule(70, monkeypatch.setattr, model, "get_validation_labels", lambda c: get_labels(c)[c == 2 :])
        schedule(150, lambda: simulation.cluster.get_leader().replace_disk())
        schedule(152, lambda: [node.start() for node in simulation.cluster.nodes if not node.process])

    monkeypatch.setattr(HashWorker, "run_validation", delay_validation)
    monkeypatch.setattr(rechecks, "get_recheck_interval_s", lambda _: 30.0)
    simulation, records = run_timetable([[(0, 500)], [(0, 20), (170, 500)], [(25, 500)]], schedule_change)
    (evaluation,) = select_commands(records, commands.RecordEvaluation)
    assert simulation.coverage["withdrawn validation rows"] == 1 and not evaluation.missing_clients
    assert 170 < records[-1].time < 200


def test_paused_run_resumes_without_the_clients_that_have_uploaded():
    def pause_run(simulation):
        schedule, submit_request = simulation.cluster.scheduler.schedule, simulation.operator.submit_request
        schedule(2 * SHIFT_S - 5, submit_request, api.PauseRun(3))

    shifts = [[(0, SHIFT_S)], [(SHIFT_S, 2 * SHIFT_S)], [(2 * SHIFT_S, 3 * SHIFT_S)]]
    simulation, records = run_timetable(shifts, pause_run, epochs=2)
    assert simulation.coverage["runs compared with iterate_batches"]
    assert [result.missing_clients for result in select_commands(records, commands.RecordEvaluation)] == [[]]
    assert [pause.step for pause in select_commands(records, commands.PauseRun)] == [3, None]
    assert records[-1].time < 3 * SHIFT_S


def test_outage_above_300_s_at_step_0_drops_nothing_by_default(monkeypatch):
    take_inventory = HashWorker.take_inventory

    def stop_after_first_inventory(worker, request):
        client, scheduler = worker._client, worker._client.simulation.cluster.scheduler
        if client.index == 2 and scheduler.now < 20:
            client.process.stalled_until = 1000.0
        return take_inventory(worker, request)

    monkeypatch.setattr(HashWorker, "take_inventory", stop_after_first_inventory)
    periods = [[(0, 30)], [(0, 30)], [(0, 20), (380, 1000)]]
    simulation, records = run_timetable(periods, cluster={"max_drop_fraction": 1.0})
    times = {type(record.command): record.time for record in reversed(records)}
    assert times[commands.CommitWindow] - times[commands.OpenEpoch] > 340
    assert simulation.coverage["runs compared with iterate_batches"]


def test_drop_guard_counts_only_the_silent_clients_that_owe_rows():
    """Clients 0 and 1 stop after their uploads. Client 2 alone is within `max_drop_fraction`."""

    def add_defect(simulation):
        simulation.clients[2].defect = "hang"

    cluster = {"departure_timeout_s": 40, "max_drop_fraction": 0.2}
    _, records = run_timetable([[(0, 15)]] * 3, add_defect, cluster)
    entries = select_commands(records, commands.DepartClients)
    assert [(d.client, d.reason in commands.TIMEOUT_REASONS) for e in entries for d in e.departures] == [
        (2, True)
    ]


@pytest.mark.parametrize("defect", ["large inputs", "wrong layout"])
def test_rows_of_a_defective_first_client_are_not_trained_on(monkeypatch, defect):
    take_inventory = HashWorker.take_inventory

    def report_defect(worker, request):
        inventory = take_inventory(worker, request)
        if worker._index == 2 and defect == "large inputs":
            inventory.input_magnitude = worker._client.input_magnitude = 1000.0
        elif worker._index == 2:
            inventory.layout = model.WRONG_LAYOUT
        return inventory

    monkeypatch.setattr(HashWorker, "take_inventory", report_defect)
    _, records = run_timetable([[(20, 1000)], [(20, 1000)], [(0, 1000)]], cluster={"max_drop_fraction": 1.0})
    kinds = [type(record.command) for record in records]
    reaction = commands.AcceptInputs if defect == "large inputs" else commands.DepartClients
    assert kinds.index(commands.PublishWeights) < kinds.index(reaction) < kinds.index(commands.CommitWindow)
