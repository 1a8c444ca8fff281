"""`gpsl run wait`."""

import itertools
import time
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    OperatorBundleOption,
    RunOption,
    TimeoutOption,
    call_leader,
    load_operator,
    print_lines,
    select_run,
)
from gpsl.cli.status import (
    format_client_problems,
    format_delay,
    format_epoch_losses,
    format_losses,
    format_progress,
    format_validation_problems,
    format_validation_skips,
)
from gpsl.errors import GpslError
from gpsl.source_code import CLIENT_STATE, CODE_MISMATCH, SERVER_VALUE_CHANGE

if TYPE_CHECKING:
    from gpsl.deployment.operator import Operator
    from gpsl.ledger.commands import RecordEvaluation
    from gpsl.ledger.state import PastRun
    from gpsl.protocol.operator_messages import LeaderStatus, ReplicaStatus

POLL_INTERVAL_S = 0.5
PROGRESS_INTERVAL_S = 10.0


def wait_for_run(
    bundle: OperatorBundleOption,
    step: Annotated[int | None, typer.Option(min=0, help="Wait only until this step has committed.")] = None,
    run_prefix: RunOption = "",
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Wait until the run has finished and is evaluated.

    It exits with 1 if the run or its final evaluation fails, or if the run is stopped.
    Without --run and --step, it waits for the whole queue.
    """
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    status = call_leader(operator, api.GetStatus(), api.ReplicaStatus)
    if status.run is None:
        raise GpslError("the cluster has no run; `gpsl run start` starts one")
    run_id = status.run.run_id
    if run_prefix:
        run_list = call_leader(operator, api.ListRuns(), api.RunList)
        run_id = select_run([*run_list.runs, *run_list.queued_runs], run_prefix).run_id.hex()
    awaits_queue = step is None and not run_prefix
    follow_run(operator, run_id, step, awaits_queue)
    if awaits_queue and status.queued_run_ids:
        for run in call_leader(operator, api.ListRuns(), api.RunList).runs:
            if run.run_id.hex() in (run_id, *status.queued_run_ids) and not run.is_interrupted:
                _check_validation(run.run_id.hex(), run.evaluation)


def format_order_seed(seed: int) -> str:
    return f"Its sample order has training.sample_order_seed = {seed}"


def _report_past_run(runs: "list[PastRun]", run_id: str, step: int | None) -> None:
    """Raise `GpslError` if the run, or its successor after a failed trial, was stopped before `step`."""
    later_runs = itertools.dropwhile(lambda run: run.run_id.hex() != run_id, runs)
    if (run := next((run for run in later_runs if not run.abandonment), None)) is None:
        raise GpslError(f"the cluster no longer has run {run_id}")
    if run.is_interrupted and (step is None or run.step_count < step):
        raise GpslError(f"the run was stopped after step {run.step_count}")
    print_lines(
        f"Run {run.run_id.hex()} ended after step {run.step_count:,}, and another run has started.",
        *format_epoch_losses(run.epoch_losses),
    )
    if step is None:
        _check_validation(run.run_id.hex(), run.evaluation)


def _check_validation(run_id: str, evaluation: "RecordEvaluation | None") -> None:
    """Raise `GpslError` if the final `evaluation` has failed, or if missing data has left it empty."""
    if evaluation is None:
        return
    error = evaluation.error
    if not (error or evaluation.sample_count) and (
        evaluation.missing_clients or evaluation.unreadable_samples
    ):
        error = "it has no sample, because they were unreadable or their clients did not answer"
    if error:
        raise GpslError(f"the final evaluation of run {run_id} failed: {error}")


def _describe_blocking_refusal(step_count: int, leader: "LeaderStatus") -> str:
    """Name a client that blocks the run, and that only other Task code can correct."""
    for awaited in leader.awaited if leader.blocked_reason or not step_count else ():
        problem = leader.client_problems.get(awaited.client, "")
        if problem.startswith(CODE_MISMATCH) or SERVER_VALUE_CHANGE in problem or CLIENT_STATE in problem:
            return f"client {awaited.client} blocks the run until its Task is corrected: {problem}"
    return ""


def _describe_blocked_evaluation(status: "ReplicaStatus") -> str:
    """Only its Task tells whether a finished run without a final result validates."""
    run = status.run
    if not (run and run.phase == "finished" and status.problem) or status.awaits_final_evaluation:
        return ""
    if run.evaluation and run.evaluation.step == run.committed_steps:
        return ""
    return (
        f"run {run.run_id} has finished without a final evaluation, and replica {status.replica_id} cannot "
        f"compute one: {status.problem}"
    )


def follow_run(operator: "Operator", run_id: str, step: int | None, awaits_queue: bool = False) -> None:
    """Poll through any number of failovers. Interrupting this does not affect the run.

    With `awaits_queue`, each poll selects the last queued run, or else the current one.
    """
    from gpsl.protocol import operator_messages as api

    unblocked_at = time.monotonic()
    next_progress_at = time.monotonic() + PROGRESS_INTERVAL_S
    reported_skips: dict[str, str] = {}
    reported_problems: dict[str, str] = {}
    had_queue = awaits_queue
    while True:
        status = call_leader(operator, api.GetStatus(), api.ReplicaStatus)
        run, leader = status.run, status.leader
        if run:
            if awaits_queue and (status.queued_run_ids or had_queue):
                run_id, had_queue = (run.run_id, *status.queued_run_ids)[-1], bool(status.queued_run_ids)
            if run.predecessor and run.predecessor.run_id == run_id:
                print_lines(f"{run.predecessor}; waiting for run {run.run_id}, which replaces it")
                print_lines(format_order_seed(run.sample_order_seed))
                run_id = run.run_id
            if not (is_current := run.run_id == run_id) and run_id not in status.queued_run_ids:
                _report_past_run(call_leader(operator, api.ListRuns(), api.RunList).runs, run_id, step)
                return
            if leader and leader.validation_problems != reported_problems:
                reported_problems = leader.validation_problems
                print_lines(*format_validation_problems(leader), to_stderr=True)
            if is_current and step is not None and run.committed_steps >= step:
                break
            if is_current and run.phase == "stopped":
                raise GpslError(f"the run was stopped after step {run.committed_steps}")
            if run.error and not run.is_stopped:
                subject = "the run" if is_current else f"run {run.run_id}, which precedes it in the queue,"
                raise GpslError(f"{subject} is paused after step {run.committed_steps}: {run.error}")
            if leader:
                refusal = _describe_blocking_refusal(run.committed_steps, leader)
            else:
                refusal = _describe_blocked_evaluation(status)
            if not refusal:
                unblocked_at = time.monotonic()
            elif time.monotonic() >= unblocked_at + operator.timeout_s:
                raise GpslError(refusal)
            is_evaluating = leader.is_evaluating if leader else status.awaits_final_evaluation or refusal
            if is_current and run.phase == "finished" and not is_evaluating:
                break
            if run.validation_skips != reported_skips:
                reported_skips = run.validation_skips
                print_lines(*format_validation_skips(run), to_stderr=True)
        if time.monotonic() >= next_progress_at:
            next_progress_at = time.monotonic() + PROGRESS_INTERVAL_S
            delays = [*format_delay(leader), *format_client_problems(leader)] if leader else []
            print_lines(format_progress(run) if run else "no run", *delays)
            if run and run.phase == "paused" and run.run_id != run_id:
                print_lines("It holds the queue until `gpsl run resume` or `gpsl run stop`.")
            if status.problem:
                print_lines(f"Replica {status.replica_id} leads: {status.problem}")
        time.sleep(POLL_INTERVAL_S)
    print_lines(format_progress(run), *format_losses(run))
    if step is None or run.committed_steps < step:
        _check_validation(run.run_id, run.evaluation)
