"""Validation samples that a client skips are on record, and neither delay nor mislead early stopping."""

from types import SimpleNamespace

import msgspec
from msgspec.structs import replace

from gpsl.cli.status import format_losses
from gpsl.client.validation.split_summary import SplitSummary
from gpsl.ledger.commands import ClientMetrics, RecordEvaluation
from gpsl.ledger.early_stopping import EarlyStopping
from gpsl.ledger.transitions import apply_run_command
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.operator.status import build_run_status
from gpsl.replica.messages import trainer_messages as trainer
from tests.cli.test_metrics import select_best_step
from tests.replica.coordinator.test_evaluation import begin_required_evaluation, finish_evaluation

EMPTY = memoryview(b"")
REPLY = wire.ValidationReply(7, 0, 30, EMPTY, EMPTY, skipped_count=28, skip_reason="it needs ids")


def test_client_that_skips_all_samples_is_missing_without_a_timeout():
    leader, evaluation = begin_required_evaluation()
    assert "more than requested" in evaluation.handle_client_reply(1, replace(REPLY, skipped_count=31)).detail
    assert evaluation.handle_client_reply(1, REPLY) is None
    result = finish_evaluation(leader, evaluation)
    assert (result.missing_clients, result.skipped_samples, result.unreadable_samples) == (
        [1],
        {1: 28},
        {1: 2},
    )
    assert not (result.is_partial or result.error or evaluation.is_outdated(result))


def test_early_stopping_pauses_with_the_cause_if_no_sample_is_left():
    leader, evaluation = begin_required_evaluation()
    evaluation.handle_client_reply(1, REPLY)
    evaluation.check_completion()
    finished = trainer.EvaluationFinished(7, RecordEvaluation(0, 0, {}, [], [1]))
    apply_run_command(leader.run, evaluation.handle_trainer_reply(finished), b"")
    assert "all validation samples are skipped; for one client, it needs ids" in leader.run.error


def test_status_reports_the_skips_of_an_inventory_before_any_evaluation():
    run = begin_required_evaluation()[0].run
    state = SimpleNamespace(clients=[SimpleNamespace(name=f"clinic {index}") for index in range(100)])
    summary = SplitSummary(1, run.run_id, 30, 28, "random_inputs", 0)
    run.split_summaries = {0: b"invalid", 1: msgspec.msgpack.encode(summary)}
    *_, title, line = format_losses(build_run_status(state, run, is_off_hours=False))
    assert title.endswith("(1):") and "clinic 1 skips 28 of 30" in line and "is_held_out" in line


def test_status_adds_the_copies_that_only_an_evaluation_finds():
    run = begin_required_evaluation()[0].run
    state = SimpleNamespace(clients=[SimpleNamespace(name=f"clinic {index}") for index in range(100)])
    summary = msgspec.msgpack.encode(SplitSummary(1, run.run_id, 40, 8, "overlap", 0))
    run.split_summaries, run.evaluation = {0: summary, 2: summary}, build_result(1, [1] * 4, [20, 12, 8, 0])
    both, copies, overlap = build_run_status(state, run, is_off_hours=False).validation_skips.values()
    assert both.startswith("skips 20 ") and "For 12 of them" in both and both.endswith(overlap)
    assert copies.startswith("skips 12 ") and "pixels" in copies and overlap.startswith("skips 8 of 40")


def build_result(step, losses, skipped_counts):
    counts = [100 - count for count in skipped_counts]
    clients = [ClientMetrics(client, counts[client], {"loss": loss}) for client, loss in enumerate(losses)]
    result = RecordEvaluation(step, sum(counts), {"loss": sum(losses) / len(losses)}, clients, [])
    skipped = {client: count for client, count in enumerate(skipped_counts) if count}
    return replace(result, is_ranked=True, skipped_samples=skipped)


def test_export_selects_the_best_step_of_early_stopping(capsys):
    results = [build_result(1, [1], [0]), build_result(2, [5], [50]), build_result(3, [4], [50])]
    stopping = EarlyStopping("loss", 2)
    assert not any(map(stopping.add_evaluation, results))
    assert select_best_step(results, [1, 2, 3]) == stopping.best_step == 3
    assert "the results before step 2" in capsys.readouterr().err


def add_result(stopping, step, losses, skipped_counts):
    assert not stopping.add_evaluation(build_result(step, losses, skipped_counts))
    return stopping.best_step, stopping.unimproved_count


def test_result_on_mostly_other_samples_starts_a_new_ranking():
    stopping = EarlyStopping("loss", 2)
    assert add_result(stopping, 1, [1, 1, 1], [0, 0, 0]) == (1, 0)
    assert add_result(stopping, 2, [2, 2, 2], [1, 1, 1]) == (1, 1)
    assert add_result(stopping, 3, [9, 0.9, 0.9], [50, 1, 1]) == (3, 0)
    assert add_result(stopping, 4, [9, 5, 5], [50, 50, 50]) == (4, 0)
    assert add_result(stopping, 5, [9, 6, 6], [50, 50, 50]) == (4, 1) and stopping.may_be_best(3)
