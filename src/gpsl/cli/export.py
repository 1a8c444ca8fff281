"""`gpsl export`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    OperatorBundleOption,
    TimeoutOption,
    load_operator,
    print_lines,
    resolve_output_file,
)
from gpsl.errors import GpslError, TaskError

if TYPE_CHECKING:
    from gpsl.deployment.operator import Operator
    from gpsl.ledger.run_state import Checkpoint
    from gpsl.ledger.state import PastRun

MAX_READ_ATTEMPTS = 20


def run_export(
    output: Annotated[Path, typer.Option(metavar="FILE", help="The safetensors file to write.")],
    bundle: OperatorBundleOption,
    step: Annotated[int | None, typer.Option(help="A checkpoint's step. Default: the last commit.")] = None,
    run_prefix: Annotated[
        str, typer.Option("--run", metavar="ID", help="A run id or its prefix. Default: the latest run.")
    ] = "",
    is_prefixed: Annotated[
        bool, typer.Option("--prefixed", help="Use the keys `client.*` and `server.*`; needs no Task.")
    ] = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Write committed weights, under the keys that the Task's export_state_dict returns."""
    from gpsl.processes import run_event_loop

    target = resolve_output_file(output)
    run, checkpoint, state = run_event_loop(fetch_state(load_operator(bundle, timeout_s), run_prefix, step))

    from gpsl.model.export import export_weights
    from gpsl.model.loading import load_task

    try:
        task = None if is_prefixed else load_task(run.settings)
    except TaskError as error:
        raise TaskError(f"{error}; --prefixed exports without the Task") from error
    try:
        export_weights(state, checkpoint.step, target, task)
    except OSError as error:
        raise GpslError(f"cannot write --output {output}: {error.strerror}") from error
    print_lines(f"Wrote step {checkpoint.step:,} of run {run.run_id.hex()} to {output}")


async def fetch_state(
    operator: "Operator", run_prefix: str, step: int | None
) -> "tuple[PastRun, Checkpoint, memoryview]":
    """Retry if a later commit releases the last committed state between listing and reading it."""
    from gpsl.deployment.operator import RequestFailedError
    from gpsl.protocol import operator_messages as api

    failure: tuple[Checkpoint, RequestFailedError] | None = None
    for _ in range(MAX_READ_ATTEMPTS):
        run = _select_run((await operator.call_leader(api.ListRuns(), api.RunList)).runs, run_prefix)
        checkpoint = _select_checkpoint(run, step)
        if failure and failure[0] == checkpoint:
            raise failure[1]
        try:
            blob = await operator.call_leader(api.ReadBlob(checkpoint.state_digest), api.Blob)
        except RequestFailedError as error:
            failure = checkpoint, error
        else:
            return run, checkpoint, blob.content
    raise GpslError(
        f"a later commit replaced the last state in {MAX_READ_ATTEMPTS} attempts to read it; "
        "pass a checkpoint's --step, or run `gpsl run pause` first"
    )


def _select_run(runs: "list[PastRun]", prefix: str) -> "PastRun":
    if not runs:
        raise GpslError("the cluster has no run; `gpsl run start` starts one")
    matches = [run for run in runs if run.run_id.hex().startswith(prefix.lower())] if prefix else runs[-1:]
    if len(matches) != 1:
        run_ids = ", ".join(run.run_id.hex() for run in runs)
        raise GpslError(f"--run {prefix} matches {len(matches)} runs; the runs are, oldest first: {run_ids}")
    return matches[0]


def _select_checkpoint(run: "PastRun", step: int | None) -> "Checkpoint":
    if not run.checkpoints:
        raise GpslError(f"run {run.run_id.hex()} has no committed state yet")
    for checkpoint in reversed(run.checkpoints):
        if step in (None, checkpoint.step):
            return checkpoint
    steps = ", ".join(str(checkpoint.step) for checkpoint in run.checkpoints)
    raise GpslError(f"run {run.run_id.hex()} has no state for --step {step}; the kept steps are {steps}")
