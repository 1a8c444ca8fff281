"""`gpsl run wait` reports how its own run ended, and a command stays bound to its run."""

import contextlib
from unittest import mock

import pytest
import uvloop
from msgspec.structs import replace

from gpsl.cli.run_wait import follow_run, wait_for_run
from gpsl.deployment.operator import NoLeaderError, Operator
from gpsl.errors import GpslError
from gpsl.ledger.commands import RecordEvaluation
from gpsl.ledger.epoch_loss import EpochLoss
from gpsl.ledger.run_state import Checkpoint
from gpsl.ledger.state import PastRun
from gpsl.protocol import operator_messages as api
from gpsl.settings import RunSettings
from gpsl.source_code import CODE_MISMATCH, SERVER_VALUE_CHANGE

LOSS = EpochLoss(0, [10] * 10, [1] * 10, 0)


def build_status(run_id):
    run = api.RunStatus(run_id, "training", "", 2, 9, 0, 0.5, None, 0, [], {}, [], [], None)
    return api.ReplicaStatus(0, "leader", 1, 0, "", 5, 1, run, None)


def build_operator(statuses, replies):
    operator = Operator.__new__(Operator)
    operator.timeout_s = 1.0
    operator.get_leader_status = mock.AsyncMock(side_effect=statuses)
    operator.call_replica = mock.AsyncMock(side_effect=replies)
    operator.addresses = {}
    return operator


def wait_for_past_run(is_interrupted):
    run = PastRun(
        b"\x01",
        RunSettings(),
        1,
        [Checkpoint(9, 9, b"")],
        None,
        is_interrupted=is_interrupted,
        epoch_losses=[LOSS],
        step_count=9,
    )
    follow_run(build_operator([build_status("02")] * 2, [api.RunList([run])]), "01", None)


def test_wait_reports_a_run_that_ended_before_the_next_one_started(capsys):
    wait_for_past_run(is_interrupted=False)
    output = capsys.readouterr().out
    assert "Run 01 ended after step 9" in output and str(LOSS) in output
    with pytest.raises(GpslError, match="stopped after step 9"):
        wait_for_past_run(is_interrupted=True)


@pytest.mark.parametrize(
    ("problem", "blocked_reason", "step_count", "is_final"),
    [
        (CODE_MISMATCH, "1 of 2 clients", 1, True),
        (CODE_MISMATCH, "", 0, True),
        (f"load_dataset changed self.weight, {SERVER_VALUE_CHANGE}", "", 0, True),
        ("FileNotFoundError", "", 0, False),
        (CODE_MISMATCH, "", 1, False),
        ("OSError", "1 of 2 clients", 1, False),
    ],
)
def test_wait_fails_once_other_task_code_blocks_the_run(problem, blocked_reason, step_count, is_final):
    status, stopped_status = build_status("01"), build_status("01")
    status.leader = mock.Mock(
        client_problems={"a": problem},
        blocked_reason=blocked_reason,
        awaited=[api.AwaitedClient("a", 0)],
        validation_problems={},
    )
    status.run.committed_steps, status.leader.outage_clients = step_count, []
    stopped_status.run.phase = "stopped"
    operator = build_operator([*[status] * 5, stopped_status], [])
    with pytest.raises(GpslError, match=f"client a blocks .*: {problem}" if is_final else "was stopped"):
        follow_run(operator, "01", None)


def test_wait_gives_up_without_a_leader():
    with pytest.raises(NoLeaderError):
        follow_run(build_operator([build_status("01"), *[None] * 30], []), "01", None)


def test_repeated_request_names_the_run_of_its_first_attempt():
    operator = build_operator([build_status("01"), build_status("02")], [TimeoutError(), api.Done()])
    operator.timeout_s = 60.0
    uvloop.run(operator.call_leader(api.StopRun(), api.Done))
    assert [call.args[1].run_id for call in operator.call_replica.call_args_list] == ["01", "01"]


def build_finished_status(run_id, **fields):
    status = replace(build_status(run_id), **fields)
    status.run.phase = "finished"
    return status


def test_wait_follows_the_queue_through_deletions_and_additions(capsys):
    statuses = [replace(build_status("01"), queued_run_ids=ids) for ids in (("02", "03"), ("02",), ())]
    statuses += [build_finished_status("01", queued_run_ids=("04",)), build_finished_status("04")]
    operator = build_operator(statuses, [])
    follow_run(operator, "01", None, awaits_queue=True)
    assert operator.get_leader_status.call_count == len(statuses) and "finished" in capsys.readouterr().out


@pytest.mark.parametrize("is_past", [False, True])
@pytest.mark.parametrize(
    ("evaluation", "expected"),
    [
        (RecordEvaluation(2, 0, {}, [], [], "KeyError"), "failed: KeyError"),
        (RecordEvaluation(2, 0, {}, [], [0]), "it has no sample"),
        (RecordEvaluation(2, 0, {}, [], [], unreadable_samples={0: 5}), "it has no sample"),
        (RecordEvaluation(2, 8, {"loss": 1.0}, [], [0]), None),
    ],
)
def test_wait_fails_if_the_final_evaluation_has_no_result(evaluation, expected, is_past):
    status = build_finished_status("02" if is_past else "01")
    status.run.evaluation, runs = (
        evaluation,
        api.RunList([PastRun(b"\x01", RunSettings(), 1, [], evaluation)]),
    )
    with pytest.raises(GpslError, match=expected) if expected else contextlib.nullcontext():
        follow_run(build_operator([status] * 2, [runs]), "01", None)


def test_wait_for_the_queue_fails_if_an_earlier_run_has_no_result():
    failed = PastRun(b"\x01", RunSettings(), 1, [], RecordEvaluation(2, 0, {}, [], [], "KeyError"))
    statuses = [replace(build_status("01"), queued_run_ids=("02",)), *[build_finished_status("02")] * 2]
    with (
        mock.patch(
            "gpsl.cli.run_wait.load_operator", return_value=build_operator(statuses, [api.RunList([failed])])
        ),
        pytest.raises(GpslError, match="run 01 failed: KeyError"),
    ):
        wait_for_run("unused")


def test_wait_needs_the_task_only_for_a_missing_final_evaluation():
    status = build_finished_status("01", problem="No module named 'study'")
    with pytest.raises(GpslError, match=r"without a final evaluation.*No module named 'study'"):
        follow_run(build_operator([status] * 9, []), "01", None)
    status.run.evaluation = RecordEvaluation(status.run.committed_steps, 0, {}, [], [], "")
    follow_run(build_operator([status], []), "01", None)
