"""`gpsl run list` and `gpsl run delete`."""

from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    JsonOption,
    OperatorBundleOption,
    TimeoutOption,
    call_leader,
    format_run_label,
    format_table,
    load_operator,
    print_json,
    print_lines,
    select_run,
)
from gpsl.cli.run_package import delete_signing_time
from gpsl.errors import ConfigurationError

if TYPE_CHECKING:
    from gpsl.ledger.state import PastRun
    from gpsl.protocol.operator_messages import LeaderStatus, RunStatus

MIN_DELETED_PREFIX_LENGTH = 8
"""A shorter argument may be a name that no run has, such as "b", and would match another run's id."""
MIN_SHOWN_WAIT_S = 10.0


def list_runs(
    bundle: OperatorBundleOption,
    includes_deleted: Annotated[bool, typer.Option("--all", help="Also list the deleted runs.")] = False,
    is_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """List the cluster's runs, oldest first, and then the queue."""
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    while True:  # A queued run may start between the two requests.
        run_list = call_leader(operator, api.ListRuns(), api.RunList)
        status = call_leader(operator, api.GetStatus(), api.ReplicaStatus)
        current = status.run
        if not (current and run_list.runs) or current.run_id == run_list.runs[-1].run_id.hex():
            break
    phases: dict[str, str] = {run.run_id.hex(): "queued" for run in run_list.queued_runs}
    phases |= {current.run_id: current.phase} if current else {}
    rows = [
        describe_run(run, phases.get(run.run_id.hex()))
        for run in (*sorted(run_list.runs, key=lambda run: run.first_log_index), *run_list.queued_runs)
        if includes_deleted or not run.is_deleted
    ]
    problems = {current.run_id: _find_problem(current, status.leader)} if current else {}
    if is_json:
        print_json([row | {"problem": problems.get(str(row["run_id"]))} for row in rows])
    else:
        cells = [["-" if value is None else str(value) for value in row.values()] for row in rows]
        print_lines(*format_table([["NAME", "ID", "PHASE", "STEPS", "KIND", "TASK"], *cells]))
        if current and (problem := problems[current.run_id]):
            label = format_run_label(current.run_id, current.name)
            print_lines(f"Run {label} cannot proceed; see `gpsl status`: {problem}")


def delete_run(
    run_prefix: Annotated[str, typer.Argument(metavar="RUN", help="A run's name, id or id prefix.")],
    bundle: OperatorBundleOption,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Remove a queued run, or delete an ended run's model states and Task package. Its ledger stays."""
    from gpsl.protocol import operator_messages as api

    if not run_prefix:
        raise ConfigurationError("RUN is empty; pass a name or an id from `gpsl run list`")
    operator = load_operator(bundle, timeout_s)
    run_list = call_leader(operator, api.ListRuns(), api.RunList)
    run = select_run([*run_list.runs, *run_list.queued_runs], run_prefix)
    if run.settings.name != run_prefix and len(run_prefix) < MIN_DELETED_PREFIX_LENGTH:
        raise ConfigurationError(
            f"no run has the name {run_prefix!r}; to delete by id, pass at least "
            f"{MIN_DELETED_PREFIX_LENGTH} characters of it"
        )
    call_leader(operator, api.DeleteRun(run.run_id, run in run_list.queued_runs), api.Done)
    label = format_run_label(run.run_id.hex(), run.settings.name)
    if run in run_list.queued_runs:
        delete_signing_time(run.run_id, bundle)
        print_lines(f"Removed run {label} from the queue.")
    else:
        deleted = "model states and the Task package" if run.settings.package else "model states"
        print_lines(f"Deleted the {deleted} of run {label}. Its audit and its metrics remain.")


def _find_problem(run: "RunStatus", leader: "LeaderStatus | None") -> str | None:
    """Return why the current run, and so the queue, does not advance."""
    has_ended = run.is_stopped or run.phase == "finished"
    if run.error and not has_ended:
        return run.error
    if leader is None or (has_ended and not leader.is_evaluating):
        return None
    remedy = leader.remedy and f"; {leader.remedy}"
    blocked_reason = f"; {leader.blocked_reason}" if leader.blocked_reason else ""
    for name in (awaited.client for awaited in leader.awaited):
        if name in leader.client_problems:
            return f"client {name}: {leader.client_problems[name]}{remedy or blocked_reason}"
    if leader.blocked_reason:
        return leader.blocked_reason
    subject = "its final evaluation" if has_ended else "it"
    if has_ended and leader.resumes_at:
        return f"{subject} waits for the training hours"
    if leader.awaited and (first := leader.awaited[0]).waiting_s >= MIN_SHOWN_WAIT_S:
        others = f" and {leader.awaited_count - 1:,} more" if leader.awaited_count > 1 else ""
        return f"{subject} has waited {first.waiting_s:,.0f} s for client {first.client}{others}{remedy}"
    return None


def describe_run(run: "PastRun", phase: str | None) -> dict[str, object]:
    """`phase` is None for a run that precedes the current one."""
    past_phase = "abandoned" if run.abandonment else "stopped" if run.is_interrupted else "finished"
    return {
        "name": run.settings.name,
        "run_id": run.run_id.hex(),
        "phase": "deleted" if run.is_deleted else phase or past_phase,
        "committed_steps": run.step_count,
        "kind": "evaluation" if run.settings.is_evaluation else "training",
        "task": run.settings.training.task,
    }
