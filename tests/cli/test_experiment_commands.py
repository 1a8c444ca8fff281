"""What `gpsl evaluate`, `run list`, `run wait`, `run metrics` and `run delete` tell and protect."""

import json
from unittest import mock

import pytest

from gpsl.cli import run_wait
from gpsl.errors import GpslError
from gpsl.ledger.commands import RecordEvaluation, StartRun
from gpsl.ledger.run_state import RunState
from gpsl.ledger.state import ClusterState, PastRun
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.operator.continuation import plan_continuation
from gpsl.settings import RunSettings
from tests.cli.harness import run_gpsl
from tests.cli.test_run_wait import build_operator, build_status

TRAINING = PastRun(b"\xbb" * 16, RunSettings(name="first"), 1, [], RecordEvaluation(9, 8, {}, [], []))
EVALUATION = PastRun(
    b"\xcc" * 16, RunSettings().disable_training(), 2, [], RecordEvaluation(0, 8, {}, [], [])
)
PROBLEM = "its host lacks the Python module 'pydicom'"


class FakeOperator:
    """Answers for a cluster whose current run is the last of `runs`."""

    def __init__(self, *runs, queued_runs=()):
        self.status, self.requests = build_status(runs[-1].run_id.hex()), []
        self._run_list = api.RunList(list(runs), list(queued_runs))
        self.replicas = mock.Mock(target_ids=(0, 1, 2))

    async def call_leader(self, request, reply_type):
        self.requests.append(request)
        return {api.ReplicaStatus: self.status, api.RunList: self._run_list}.get(reply_type)

    def run_command(self, *arguments, exit_code=0):
        with (
            mock.patch("gpsl.cli.run_list.load_operator", return_value=self),
            mock.patch("gpsl.cli.run.load_operator", return_value=self),
            mock.patch("gpsl.cli.metrics.load_operator", return_value=self),
            mock.patch("gpsl.cli.metrics.fetch_clients", return_value={}),
        ):
            return run_gpsl("run", *arguments, "--bundle", "unused", exit_code=exit_code)


def add_failing_client(status):
    status.leader = mock.Mock(
        client_problems={"north": PROBLEM},
        awaited=[api.AwaitedClient("north", 5.0)],
        awaited_count=1,
        timed_out_clients=[],
        remedy="",
        validation_problems={},
        optional_loss=None,
        **dict.fromkeys(
            ("resumes_at", "blocked_reason", "guarded_loss", "commit_age_s", "trainer_busy_s"), 0
        ),
    )


def test_continuation_names_the_trained_run_after_an_evaluation():
    for runs, expected_id in (([TRAINING], None), ([TRAINING, EVALUATION], TRAINING.run_id.hex())):
        (operator := FakeOperator(*runs)).run_command("continue", "--epochs", 2)
        assert isinstance(request := operator.requests[-2], api.ContinueRun) and request.run_id == expected_id


def test_continuation_after_an_evaluation_names_the_cause():
    run = RunState(EVALUATION.run_id, EVALUATION.settings, 0, None, None, b"")
    with pytest.raises(GpslError, match=r"`gpsl evaluate` started .* --initial-weights"):
        plan_continuation(run, api.ContinueRun(bytes(16), 3, None, None), [])


def test_evaluation_without_training_data_keeps_the_known_sample_counts():
    state = ClusterState(run=RunState(EVALUATION.run_id, EVALUATION.settings, 0, None, None, b""))
    state.run.earlier_max_sample_counts, state.run.max_sample_counts = {0: 50}, {0: 0, 1: 0}
    state.run.is_stopped, state.run.epoch = True, mock.Mock(index=1)
    state.apply_command(StartRun(bytes(16), RunSettings()), b"")
    assert state.run.earlier_max_sample_counts == {0: 50}


def test_metrics_default_to_the_run_that_export_selects():
    result = FakeOperator(TRAINING, EVALUATION).run_command("metrics", "--json")
    assert json.loads(result.stdout)["run_id"] == TRAINING.run_id.hex()


def test_list_names_what_holds_the_queue():
    def list_problems():
        return [run["problem"] for run in json.loads(operator.run_command("list", "--json").stdout)]

    operator = FakeOperator(TRAINING, queued_runs=[EVALUATION])
    assert list_problems() == [None, None]
    add_failing_client(operator.status)
    assert list_problems() == [f"client north: {PROBLEM}", None]
    operator.status.run.error = "ValueError: wrong shape"
    assert "ValueError: wrong shape" in operator.run_command("list").stdout


@pytest.mark.parametrize(
    ("phase", "waiting_s", "expected"),
    [
        ("training", 2.0, None),
        ("starting", 60.0, "it has waited 60 s for client north; `gpsl clients drop` ends the wait"),
        (
            "finished",
            60.0,
            "its final evaluation has waited 60 s for client north; `gpsl run stop` ends the wait",
        ),
        ("stopped", 20.0, "its final evaluation has waited 20 s for client north"),
    ],
)
def test_list_names_an_awaited_client_without_a_problem(phase, waiting_s, expected):
    operator = FakeOperator(TRAINING, queued_runs=[EVALUATION])
    awaited = [api.AwaitedClient("north", waiting_s)]
    operator.status.leader = api.LeaderStatus(0, 1, awaited, "", [], {}, is_evaluating=True)
    operator.status.leader.remedy = (expected or "").partition("; ")[2]
    operator.status.run.phase, operator.status.run.is_stopped = phase, phase == "stopped"
    assert json.loads(operator.run_command("list", "--json").stdout)[0]["problem"] == expected


@pytest.mark.parametrize(
    ("phase", "blocked_reason", "exit_code", "expected"),
    [
        ("paused", "", 0, "Resumed the run."),
        ("paused", "drop guard", 0, "still blocked: drop guard"),
        ("training", "", 0, "The run is not paused."),
        ("training", "drop guard", 1, "Blocked: drop guard"),
    ],
)
def test_resume_says_whether_the_run_continues(phase, blocked_reason, exit_code, expected):
    operator = FakeOperator(TRAINING)
    operator.status.leader = api.LeaderStatus(0, 0, [], blocked_reason, [], {}, False)
    operator.status.run.phase = phase
    assert expected in "".join(operator.run_command("resume", exit_code=exit_code))


def test_wait_names_the_problems_of_clients(capsys, monkeypatch):
    monkeypatch.setattr(run_wait, "PROGRESS_INTERVAL_S", 0.0)
    status, final_status = build_status("01"), build_status("01")
    add_failing_client(status)
    final_status.run.committed_steps = 3
    run_wait.follow_run(build_operator([status, final_status], []), "01", 3)
    assert f"north: {PROBLEM}" in capsys.readouterr().out


def test_delete_does_not_take_an_unknown_name_for_an_id_prefix():
    operator = FakeOperator(TRAINING, EVALUATION)
    assert "no run has the name 'b'" in operator.run_command("delete", "b", exit_code=1).stderr
    assert operator.requests == [api.ListRuns()]
    for selector in ("first", "bbbbbbbb"):
        operator.run_command("delete", selector)
        assert operator.requests[-1] == api.DeleteRun(TRAINING.run_id, False)
