"""`gpsl run start`, and its steps that `gpsl evaluate` shares."""

import contextlib
import itertools
import os
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    OperatorBundleOption,
    OverridesOption,
    TimeoutOption,
    call_leader,
    load_operator,
    print_lines,
)
from gpsl.cli.run_package import measure_row, pack_task, record_signing_time, sign_task
from gpsl.cli.run_wait import POLL_INTERVAL_S, follow_run, format_order_seed
from gpsl.errors import ConfigurationError, TaskError
from gpsl.heap import pause_garbage_collection

if TYPE_CHECKING:
    from gpsl.deployment.operator import Operator
    from gpsl.protocol.operator_messages import StartRun
    from gpsl.settings import RunSettings

MAX_INITIAL_WEIGHTS_BYTES = 2**32 - 2**20
"""The file and the settings travel in one frame."""
RUN_MARKER_FILE_NAME = "has-started-run"
"""An empty file in the operator's bundle, which outlives a ledger that is wiped or restored."""

TaskDirectoryOption = Annotated[
    Path | None,
    typer.Option(metavar="DIR", help="Sign the Task's code and files in DIR, and deliver them to all hosts."),
]
ExampleDataOption = Annotated[
    Path | None,
    typer.Option(
        metavar="DIR", help="A `client.data_dir` with which the package declares what a sample sends."
    ),
]
NameOption = Annotated[str | None, typer.Option(help="A unique name, which selects the run like its id.")]
CheckOption = Annotated[bool, typer.Option(help="Build the Task's models on this host first.")]
PauseStepOption = Annotated[
    int | None,
    typer.Option("--pause-at", min=0, max=2**53, metavar="STEP", help="Pause after this step's window."),
]


def start_run(
    cluster_path: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")],
    bundle: OperatorBundleOption,
    overrides: OverridesOption = None,
    name: NameOption = None,
    is_queued: Annotated[
        bool, typer.Option("--queue", help="Start once the earlier runs and their evaluations have ended.")
    ] = False,
    initial_weights: Annotated[
        Path | None, typer.Option(metavar="FILE", help="A safetensors file with the weights of both halves.")
    ] = None,
    task_dir: TaskDirectoryOption = None,
    example_data: ExampleDataOption = None,
    pause_step: PauseStepOption = None,
    check: CheckOption = True,
    wait: Annotated[bool, typer.Option("--wait", help="Continue as `gpsl run wait`.")] = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Start a run with the [training], [cluster] and [task] tables of CLUSTER.toml."""
    from msgspec.structs import replace

    operator = load_operator(bundle, timeout_s)
    settings = replace(load_run_settings(cluster_path, overrides or [], bundle, operator), name=name)
    request = build_request(operator, settings, bundle, initial_weights, task_dir, example_data, check)
    request.pause_step, request.is_queued = pause_step, is_queued
    submit_run(operator, request, bundle)
    if wait:
        follow_run(operator, request.run_id.hex(), pause_step)


def build_request(
    operator: "Operator",
    settings: "RunSettings",
    bundle: Path,
    weights_path: Path | None,
    task_dir: Path | None,
    example_data: Path | None,
    checks_task: bool,
) -> "StartRun":
    """Read the weights, and pack, check and sign the Task."""
    from gpsl.deployment.bundle import load_bundle
    from gpsl.deployment.packages.archive import install_temporarily
    from gpsl.protocol import operator_messages as api

    if example_data and not task_dir:
        raise ConfigurationError("--example-data applies to --task-dir only")
    if not task_dir and settings.training.task != (bundle_task := load_bundle(bundle, "operator").task):
        print_lines(
            f"note: the bundles name the task {bundle_task}; "
            f"clients serve this run only with --task {settings.training.task}",
            to_stderr=True,
        )
    weights_label = f"{'--weights' if settings.is_evaluation else '--initial-weights'} {weights_path}"
    weights = _read_initial_weights(weights_path, weights_label) if weights_path else None
    archive = pack_task(task_dir, settings, example_data) if task_dir else None
    with install_temporarily(archive, settings.training.task) if archive else contextlib.nullcontext():
        if archive:
            from gpsl.model.package_imports import check_hidden_modules  # It imports PyTorch.

            check_hidden_modules()
        if checks_task:
            with pause_garbage_collection():
                _check_task(settings, weights, weights_label)
        if archive:
            settings = sign_task(
                settings,
                archive,
                measure_row(settings, example_data) if example_data else None,
                bundle,
                operator,
            )
    request = api.StartRun(os.urandom(16), settings, None if weights is None else memoryview(weights))
    request.has_earlier_run = (bundle / RUN_MARKER_FILE_NAME).exists()
    request.archive = memoryview(archive) if archive else None
    return request


def submit_run(operator: "Operator", request: "StartRun", bundle: Path) -> None:
    from gpsl.protocol import operator_messages as api

    if not request.is_queued:
        _wait_for_final_evaluation(operator)
    call_leader(operator, request, api.Done)
    with contextlib.suppress(OSError):  # Without the file, the clients refuse a repeated sample order.
        (bundle / RUN_MARKER_FILE_NAME).touch(0o600)
    record_signing_time(request.run_id, request.settings, bundle)
    run_list = call_leader(operator, api.ListRuns(), api.RunList)
    is_waiting = any(run.run_id == request.run_id for run in run_list.queued_runs)
    print_lines(f"{'Queued' if is_waiting else 'Started'} run {request.run_id.hex()}.")
    for run in (*run_list.runs, *run_list.queued_runs):
        if run.run_id == request.run_id:
            if not run.settings.is_evaluation:
                print_lines(format_order_seed(run.settings.training.get_order_seed()))
            _report_outdated_clients(operator, run.settings.client_version)


def _report_outdated_clients(operator: "Operator", client_version: int) -> None:
    from gpsl.protocol import operator_messages as api

    if names := [
        f"{client.name} (gpsl {client.release})"
        for client in call_leader(operator, api.ListClients(), api.ClientList).clients
        if (client.protocol_version or client_version) < client_version and client.state != "revoked"
    ]:
        print_lines(
            f"warning: the run needs protocol version {client_version}, so these clients are absent until "
            f"they upgrade gpsl: {', '.join(names)}",
            to_stderr=True,
        )


def load_run_settings(
    path: Path, overrides: list[str], bundle_directory: Path, operator: "Operator"
) -> "RunSettings":
    """Return the run's settings. Those that `gpsl init` fixed must agree with the bundle."""
    from gpsl.deployment.bundle import load_bundle
    from gpsl.deployment.cluster_file import load_cluster_file
    from gpsl.processes import run_event_loop

    cluster_file, bundle = load_cluster_file(path, overrides), load_bundle(bundle_directory, "operator")
    if not operator.replicas.has_target(cluster_file.replicas):
        run_event_loop(operator.get_statuses())  # The bundle may predate a change of the replicas.
    if not operator.replicas.has_target(cluster_file.replicas):
        raise ConfigurationError(
            f"the [[replicas]] of {path} differ from those in --bundle; is it another cluster's file?"
        )
    if cluster_file.cluster.election_timeout_ms != bundle.election_timeout_ms:
        raise ConfigurationError(
            f"{path}: cluster.election_timeout_ms is {cluster_file.cluster.election_timeout_ms}, "
            f"but `gpsl init` fixed it at {bundle.election_timeout_ms}"
        )
    return cluster_file.get_run_settings()


def _read_initial_weights(path: Path, label: str) -> bytes:
    import safetensors

    try:
        if path.stat().st_size > MAX_INITIAL_WEIGHTS_BYTES:
            raise ConfigurationError(f"{label} exceeds {MAX_INITIAL_WEIGHTS_BYTES:,} bytes")
        content = path.read_bytes()
        safetensors.deserialize(content)
    except OSError as error:
        raise ConfigurationError(f"cannot read {label}: {error.strerror}") from error
    except safetensors.SafetensorError as error:
        raise ConfigurationError(f"{label} is not a safetensors file: {error}") from error
    return content


def _check_task(settings: "RunSettings", weights: bytes | None, weights_label: str) -> None:
    """Do what the leader's trainer will do first, unless the Task's modules are not installed here."""
    import torch

    from gpsl.model.loading import convert_task_errors, import_task_class, load_task
    from gpsl.model.package_imports import check_hidden_modules
    from gpsl.replica.trainer.evaluation.evaluator import has_validation
    from gpsl.replica.trainer.state.halves import SplitModel
    from gpsl.settings import PipelineSettings

    try:
        import_task_class(settings.training.task)
    except TaskError as error:
        if not isinstance(error.__cause__, ModuleNotFoundError):
            raise
        check_hidden_modules(error.__cause__.name or "")
        print_lines(f"note: the Task is not checked on this host: {error.__cause__}", to_stderr=True)
        return
    torch.set_num_threads(1)  # More threads are far slower on busy cores.
    if not has_validation(task := load_task(settings)) and settings.is_evaluation:
        raise TaskError("`gpsl evaluate` needs a Task with load_validation_dataset")
    model = SplitModel(task, settings.training.seed, torch.device("cpu"))
    if weights is not None:
        with convert_task_errors(f"loading {weights_label}"):
            model.load_initial_weights(weights)
    model.reset_optimizers(PipelineSettings(), None)


def _wait_for_final_evaluation(operator: "Operator") -> None:
    """That of a stopped run is awaited only for `--timeout`, since it may be the reason for the stop."""
    from gpsl.protocol import operator_messages as api

    deadline = time.monotonic() + operator.timeout_s
    for poll_index in itertools.count():
        status = call_leader(operator, api.GetStatus(), api.ReplicaStatus)
        if not (status.run and status.awaits_final_evaluation):
            return
        if status.run.is_stopped and time.monotonic() >= deadline:
            print_lines(f"note: run {status.run.run_id} gets no final evaluation", to_stderr=True)
            return
        if poll_index == 0:
            print_lines("Waiting for the final evaluation of the previous run, which a new run would cancel.")
        time.sleep(POLL_INTERVAL_S)
