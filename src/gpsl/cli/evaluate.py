"""`gpsl evaluate`: queues a run that validates given weights, and prints its result."""

import contextlib
import hashlib
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.clients import fetch_clients
from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    JsonOption,
    OperatorBundleOption,
    OverridesOption,
    TimeoutOption,
    call_leader,
    load_operator,
    print_lines,
    select_run,
)
from gpsl.cli.export_records import find_exported_run
from gpsl.cli.metrics import print_evaluation
from gpsl.cli.run_start import (
    CheckOption,
    ExampleDataOption,
    NameOption,
    TaskDirectoryOption,
    build_request,
    load_run_settings,
    submit_run,
)
from gpsl.cli.run_wait import follow_run
from gpsl.errors import GpslError

if TYPE_CHECKING:
    from gpsl.deployment.operator import Operator


def run_evaluate(
    cluster_path: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")],
    weights: Annotated[
        Path, typer.Option(metavar="FILE", help="A safetensors file with the weights of both halves.")
    ],
    bundle: OperatorBundleOption,
    overrides: OverridesOption = None,
    name: NameOption = None,
    task_dir: TaskDirectoryOption = None,
    example_data: ExampleDataOption = None,
    check: CheckOption = True,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Has no effect: nothing is asked.")] = False,
    is_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Validate a model at all clients without changing it, once the earlier runs have ended."""
    from msgspec.structs import replace

    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    with contextlib.redirect_stdout(sys.stderr):  # Only the result belongs on stdout.
        settings = load_run_settings(cluster_path, overrides or [], bundle, operator).disable_training()
        request = build_request(
            operator, replace(settings, name=name), bundle, weights, task_dir, example_data, check
        )
        assert request.initial_weights is not None
        source_id = find_exported_run(bundle, hashlib.sha256(request.initial_weights).digest())
        request.settings, request.is_queued = replace(request.settings, weights_run_id=source_id), True
        submit_run(operator, request, bundle)
        run_id = request.run_id.hex()
        print_lines(f"If this command ends early, `gpsl run metrics --run {run_id}` shows the result later.")
        try:
            follow_run(operator, run_id, None)
        except GpslError as error:
            if reason := _stop_failed_evaluation(operator, run_id):
                raise GpslError(f"the evaluation failed, and is stopped: {reason}") from error
            raise
    run = select_run(call_leader(operator, api.ListRuns(), api.RunList).runs, run_id)
    if run.evaluation is None:
        raise GpslError(f"run {run_id} has ended without a result")
    if not (run.evaluation.error or run.evaluation.sample_count):
        raise GpslError("no client has a validation sample; see the Task's load_validation_dataset")
    names = [client.name for client in fetch_clients(operator).values()]
    print_evaluation(run.run_id, run.evaluation, names, is_json)


def _stop_failed_evaluation(operator: "Operator", run_id: str) -> str:
    """Stop the evaluation if an error has paused it, since it would hold the queue. Return that error."""
    from gpsl.processes import run_event_loop
    from gpsl.protocol import operator_messages as api

    status = run_event_loop(operator.get_leader_status())
    if status and status.run and status.run.run_id == run_id and status.run.error:
        call_leader(operator, api.StopRun(run_id=run_id), api.Done)
        return status.run.error
    return ""
