"""`gpsl run list`: one row for each run of a cluster."""

from typing import TYPE_CHECKING

from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    JsonOption,
    OperatorBundleOption,
    TimeoutOption,
    call_leader,
    format_table,
    load_operator,
    print_json,
    print_lines,
)

if TYPE_CHECKING:
    from gpsl.ledger.state import PastRun
    from gpsl.protocol.operator_messages import RunPhase


def list_runs(
    bundle: OperatorBundleOption, is_json: JsonOption = False, timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S
) -> None:
    """List the cluster's runs, oldest first."""
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    runs = call_leader(operator, api.ListRuns(), api.RunList).runs
    current = call_leader(operator, api.GetStatus(), api.ReplicaStatus).run
    phases = {current.run_id: current.phase} if current else {}
    rows = [_describe_run(run, phases.get(run.run_id.hex())) for run in runs]
    if is_json:
        print_json(rows)
    else:
        cells = [["-" if value is None else str(value) for value in row.values()] for row in rows]
        print_lines(*format_table([["NAME", "ID", "PHASE", "STEPS", "TASK"], *cells]))


def _describe_run(run: "PastRun", phase: "RunPhase | None") -> dict[str, object]:
    """`phase` is None for every run but the current one."""
    past_phase = "abandoned" if run.abandonment else "stopped" if run.is_interrupted else "finished"
    return {
        "name": run.settings.name,
        "run_id": run.run_id.hex(),
        "phase": phase or past_phase,
        "committed_steps": run.checkpoints[-1].step if run.checkpoints else 0,
        "task": run.settings.training.task,
    }
