"""`gpsl run`: starts and controls a training run."""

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
    RunOption,
    TimeoutOption,
    call_leader,
    load_operator,
    print_lines,
    select_run,
)
from gpsl.cli.metrics import show_metrics
from gpsl.cli.run_list import delete_run, list_runs
from gpsl.cli.run_package import install_temporarily, measure_row, pack_task, sign_task, write_task_files
from gpsl.cli.status import (
    describe_loss,
    format_delay,
    format_epoch_losses,
    format_losses,
    format_progress,
    format_validation_skips,
)
from gpsl.errors import ConfigurationError, GpslError, TaskError
from gpsl.source_code import CODE_MISMATCH, SERVER_VALUE_CHANGE

if TYPE_CHECKING:
    from gpsl.deployment.bundle import Bundle
    from gpsl.deployment.operator import Operator
    from gpsl.ledger.state import PastRun
    from gpsl.protocol.operator_messages import LeaderStatus
    from gpsl.settings import RunSettings

POLL_INTERVAL_S = 0.5
PROGRESS_INTERVAL_S = 10.0
MAX_INITIAL_WEIGHTS_BYTES = 2**32 - 2**20
"""The file and the settings travel in one frame."""
RUN_MARKER_FILE_NAME = "has-started-run"
"""An empty file in the operator's bundle, which outlives a ledger that is wiped or restored."""

app = typer.Typer(help="Start, pause, resume and stop a training run.", no_args_is_help=True)

PauseStepOption = Annotated[
    int | None,
    typer.Option("--pause-at", min=0, max=2**53, metavar="STEP", help="Pause after this step's window."),
]


@app.command("start")
def start_run(
    cluster_path: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")],
    bundle: OperatorBundleOption,
    overrides: OverridesOption = None,
    name: Annotated[
        str | None, typer.Option(help="A unique name, which selects the run like its id.")
    ] = None,
    is_queued: Annotated[
        bool, typer.Option("--queue", help="Start once the earlier runs and their evaluations have ended.")
    ] = False,
    initial_weights: Annotated[
        Path | None, typer.Option(metavar="FILE", help="A safetensors file with the weights of both halves.")
    ] = None,
    task_dir: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR", help="Sign the Task's code and files in DIR, and deliver them to all hosts."
        ),
    ] = None,
    example_data: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR", help="A `client.data_dir` with which the package declares what a sample sends."
        ),
    ] = None,
    pause_step: PauseStepOption = None,
    check: Annotated[bool, typer.Option(help="Build the Task's models on this host first.")] = True,
    wait: Annotated[bool, typer.Option("--wait", help="Continue as `gpsl run wait`.")] = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Start a run with the [training], [cluster] and [task] tables of CLUSTER.toml."""
    from msgspec.structs import replace

    from gpsl.deployment.bundle import load_bundle
    from gpsl.protocol import operator_messages as api

    if example_data and not task_dir:
        raise ConfigurationError("--example-data applies to --task-dir only")
    operator = load_operator(bundle, timeout_s)
    settings = _load_settings(cluster_path, overrides or [], load_bundle(bundle, "operator"), operator)
    settings = replace(settings, name=name)
    weights = _read_initial_weights(initial_weights) if initial_weights else None
    archive = pack_task(task_dir, settings) if task_dir else None
    with install_temporarily(archive, settings) if archive else contextlib.nullcontext():
        if check:
            _check_task(settings, weights, initial_weights)
        if archive:
            row = measure_row(settings, example_data) if example_data else None
            settings = sign_task(settings, archive, row, bundle, operator)
    if not is_queued:
        _wait_for_final_evaluation(operator)
    run_id = os.urandom(16)
    content = None if weights is None else memoryview(weights)
    request = api.StartRun(run_id, settings, content, pause_step, (bundle / RUN_MARKER_FILE_NAME).exists())
    request.archive, request.is_queued = memoryview(archive) if archive else None, is_queued
    call_leader(operator, request, api.Done)
    with contextlib.suppress(OSError):  # Without the file, the clients refuse a repeated sample order.
        (bundle / RUN_MARKER_FILE_NAME).touch(0o600)
    run_list = call_leader(operator, api.ListRuns(), api.RunList)
    is_waiting = any(run.run_id == run_id for run in run_list.queued_runs)
    print_lines(f"{'Queued' if is_waiting else 'Started'} run {run_id.hex()}.")
    for run in (*run_list.runs, *run_list.queued_runs):
        if run.run_id == run_id:
            print_lines(_format_order_seed(run.settings.training.get_order_seed()))
            _report_outdated_clients(operator, run.settings.client_version)
    if wait:
        _wait_for_run(operator, run_id.hex(), pause_step)


@app.command("wait")
def wait_for_run(
    bundle: OperatorBundleOption,
    step: Annotated[int | None, typer.Option(min=0, help="Wait only until this step has committed.")] = None,
    run_prefix: RunOption = "",
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Wait until the run has finished and is evaluated. Exit with 1 if it fails or is stopped.

    Without --run and --step, it waits for the whole queue.
    """
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    status = call_leader(operator, api.GetStatus(), api.ReplicaStatus)
    if status.run is None:
        raise GpslError("the cluster has no run; `gpsl run start` starts one")
    run_id = status.queued_run_ids[-1] if status.queued_run_ids and step is None else status.run.run_id
    if run_prefix:
        run_list = call_leader(operator, api.ListRuns(), api.RunList)
        run_id = select_run([*run_list.runs, *run_list.queued_runs], run_prefix).run_id.hex()
    _wait_for_run(operator, run_id, step)


@app.command("pause")
def pause_run(bundle: OperatorBundleOption, timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S) -> None:
    """Commit no further step. Departure timeouts do not run during a pause."""
    from gpsl.protocol import operator_messages as api

    call_leader(load_operator(bundle, timeout_s), api.PauseRun(), api.Done)
    print_lines("Paused the run.")


@app.command("resume")
def resume_run(
    bundle: OperatorBundleOption,
    pause_step: PauseStepOption = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Continue a run that an operator or an error has paused."""
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    if pause_step is None:
        call_leader(operator, api.ResumeRun(), api.Done)
        print_lines("Resumed the run.")
        return
    run = call_leader(operator, api.GetStatus(), api.ReplicaStatus).run
    call_leader(operator, api.PauseRun(pause_step), api.Done)
    if run and run.committed_steps >= pause_step:
        print_lines(f"The run is paused, because step {pause_step:,} has already committed.")
    else:
        print_lines(f"The run continues until step {pause_step:,}.")


@app.command("continue")
def continue_run(
    bundle: OperatorBundleOption,
    epochs: Annotated[int | None, typer.Option(min=1, max=2**53, help="The new total of epochs.")] = None,
    max_steps: Annotated[int | None, typer.Option(min=1, max=2**53, help="The new total of steps.")] = None,
    learning_rate_factor: Annotated[
        float | None, typer.Option("--lr-factor", help="Train at this multiple of the Task's learning rates.")
    ] = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Continue a paused or finished run with other limits or another rate, and with its optimizer state."""
    from gpsl.protocol import operator_messages as api

    if learning_rate_factor is not None and not 0 < learning_rate_factor <= 1e12:
        raise ConfigurationError(f"--lr-factor must be above 0 and at most 1e12, not {learning_rate_factor}")
    operator = load_operator(bundle, timeout_s)
    call_leader(operator, api.ContinueRun(os.urandom(16), epochs, max_steps, learning_rate_factor), api.Done)
    if run := call_leader(operator, api.GetStatus(), api.ReplicaStatus).run:
        print_lines(format_progress(run))


@app.command("set")
def change_settings(
    assignments: Annotated[list[str], typer.Argument(metavar="cluster.KEY=VALUE...")],
    bundle: OperatorBundleOption,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Change the run's timeouts, drop guard or training hours, on record."""
    from gpsl.protocol import operator_messages as api
    from gpsl.settings import check_cluster_changes, parse_overrides

    values = check_cluster_changes(parse_overrides(assignments))
    call_leader(load_operator(bundle, timeout_s), api.ChangeSettings(values), api.Done)
    print_lines(*(f"cluster.{key} = {value!r}" for key, value in values.items()))


@app.command("accept-loss")
def accept_loss(bundle: OperatorBundleOption, timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S) -> None:
    """Continue without the samples that the drop guard holds, on record. `gpsl status` lists them."""
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    status = call_leader(operator, api.GetStatus(), api.ReplicaStatus)
    if not (status.run and (leader := status.leader) and leader.guarded_loss):
        raise GpslError("the drop guard holds nothing; `gpsl status` shows what delays the run")
    call_leader(operator, api.AcceptLoss(leader.guarded_loss, run_id=status.run.run_id), api.Done)
    print_lines("The run continues without:", *(f"  {line}" for line in describe_loss(leader.guarded_loss)))


@app.command("stop")
def stop_run(bundle: OperatorBundleOption, timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S) -> None:
    """End the run. It cannot be resumed, but its committed states can be exported."""
    from gpsl.protocol import operator_messages as api

    call_leader(load_operator(bundle, timeout_s), api.StopRun(), api.Done)
    print_lines("The run has ended.")


@app.command("sign-task")
def renew_signature(
    cluster_path: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")],
    task_dir: Annotated[Path, typer.Option(metavar="DIR", help="The files with which the run was started.")],
    bundle: OperatorBundleOption,
    overrides: OverridesOption = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Sign the current run's Task package again, after `gpsl reissue` or a restore of all replicas."""
    from gpsl.deployment.cluster_file import load_cluster_file
    from gpsl.deployment.packages.signing import compute_package_id
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    runs = call_leader(operator, api.ListRuns(), api.RunList).runs
    if not (runs and (stored_package := runs[-1].settings.package)):
        raise GpslError("the cluster has no current run with a Task package")
    settings = load_cluster_file(cluster_path, overrides or []).get_run_settings()
    settings = sign_task(settings, pack_task(task_dir, settings), stored_package.row, bundle, operator)
    if settings.package is None or compute_package_id(settings) != compute_package_id(runs[-1].settings):
        raise GpslError(
            "--task-dir, training.task or the [task] table differs from the run's package; "
            "`gpsl run files` writes the run's files"
        )
    call_leader(operator, api.SignPackage(settings.package, run_id=runs[-1].run_id.hex()), api.Done)
    print_lines("The run has the new signature. If it is paused, `gpsl run resume` continues it.")


app.command("list")(list_runs)
app.command("delete")(delete_run)
app.command("metrics")(show_metrics)
app.command("files")(write_task_files)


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


def _load_settings(path: Path, overrides: list[str], bundle: "Bundle", operator: "Operator") -> "RunSettings":
    """Return the run's settings. Those that `gpsl init` fixed must agree with the bundle."""
    from gpsl.deployment.cluster_file import load_cluster_file
    from gpsl.processes import run_event_loop

    cluster_file = load_cluster_file(path, overrides)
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
    if cluster_file.training.task != bundle.task:
        print_lines(
            f"note: the bundles name the task {bundle.task}; "
            f"clients serve this run only with --task {cluster_file.training.task}",
            to_stderr=True,
        )
    return cluster_file.get_run_settings()


def _format_order_seed(seed: int) -> str:
    return f"Its sample order has training.sample_order_seed = {seed}"


def _read_initial_weights(path: Path) -> bytes:
    import safetensors

    try:
        if path.stat().st_size > MAX_INITIAL_WEIGHTS_BYTES:
            raise ConfigurationError(f"--initial-weights {path} exceeds {MAX_INITIAL_WEIGHTS_BYTES:,} bytes")
        content = path.read_bytes()
        safetensors.deserialize(content)
    except OSError as error:
        raise ConfigurationError(f"cannot read --initial-weights {path}: {error.strerror}") from error
    except safetensors.SafetensorError as error:
        raise ConfigurationError(f"--initial-weights {path} is not a safetensors file: {error}") from error
    return content


def _check_task(settings: "RunSettings", weights: bytes | None, weights_path: Path | None) -> None:
    """Do what the leader's trainer will do first, unless the Task's modules are not installed here."""
    import torch

    from gpsl.model.loading import convert_task_errors, import_task_class, load_task
    from gpsl.replica.trainer.state.halves import SplitModel
    from gpsl.settings import PipelineSettings

    try:
        import_task_class(settings.training.task)
    except TaskError as error:
        if not isinstance(error.__cause__, ModuleNotFoundError):
            raise
        print_lines(f"note: the Task is not checked on this host: {error.__cause__}", to_stderr=True)
        return
    model = SplitModel(load_task(settings), settings.training.seed, torch.device("cpu"))
    if weights is not None:
        with convert_task_errors(f"loading --initial-weights {weights_path}"):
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


def _report_past_run(runs: "list[PastRun]", run_id: str, step: int | None) -> None:
    """Raise `GpslError` if the run, or its successor after a failed trial, was stopped before `step`."""
    later_runs = itertools.dropwhile(lambda run: run.run_id.hex() != run_id, runs)
    if (run := next((run for run in later_runs if not run.abandonment), None)) is None:
        raise GpslError(f"the cluster no longer has run {run_id}")
    if run.is_interrupted and (step is None or run.step_count < step):
        raise GpslError(f"the run was stopped after step {run.step_count}")
    if run.evaluation and run.evaluation.error:
        print_lines(f"The final evaluation failed: {run.evaluation.error}", to_stderr=True)
    print_lines(
        f"Run {run.run_id.hex()} ended after step {run.step_count:,}, and another run has started.",
        *format_epoch_losses(run.epoch_losses),
    )


def _describe_blocking_refusal(step_count: int, leader: "LeaderStatus") -> str:
    """Name a client that blocks the run, and that only other Task code can correct."""
    for awaited in leader.awaited if leader.blocked_reason or not step_count else ():
        problem = leader.client_problems.get(awaited.client, "")
        if problem.startswith(CODE_MISMATCH) or SERVER_VALUE_CHANGE in problem:
            return f"client {awaited.client} blocks the run until its Task is corrected: {problem}"
    return ""


def _wait_for_run(operator: "Operator", run_id: str, step: int | None) -> None:
    """Poll through any number of failovers. Interrupting this does not affect the run."""
    from gpsl.protocol import operator_messages as api

    unblocked_at = time.monotonic()
    next_progress_at = time.monotonic() + PROGRESS_INTERVAL_S
    reported_skips: dict[str, str] = {}
    while True:
        status = call_leader(operator, api.GetStatus(), api.ReplicaStatus)
        run, leader = status.run, status.leader
        if run:
            if run.predecessor and run.predecessor.run_id == run_id:
                print_lines(f"{run.predecessor}; waiting for run {run.run_id}, which replaces it")
                print_lines(_format_order_seed(run.sample_order_seed))
                run_id = run.run_id
            if not (is_current := run.run_id == run_id) and run_id not in status.queued_run_ids:
                _report_past_run(call_leader(operator, api.ListRuns(), api.RunList).runs, run_id, step)
                return
            if is_current and step is not None and run.committed_steps >= step:
                break
            if is_current and run.phase == "stopped":
                raise GpslError(f"the run was stopped after step {run.committed_steps}")
            if run.error and not run.is_stopped:
                subject = "the run" if is_current else f"run {run.run_id}, which precedes it in the queue,"
                raise GpslError(f"{subject} is paused after step {run.committed_steps}: {run.error}")
            if not (refusal := leader and _describe_blocking_refusal(run.committed_steps, leader)):
                unblocked_at = time.monotonic()
            elif time.monotonic() >= unblocked_at + operator.timeout_s:
                raise GpslError(refusal)
            if is_current and run.phase == "finished" and leader and not leader.is_evaluating:
                if run.evaluation and run.evaluation.error:
                    print_lines(f"The final evaluation failed: {run.evaluation.error}", to_stderr=True)
                break
            if run.validation_skips != reported_skips:
                reported_skips = run.validation_skips
                print_lines(*format_validation_skips(run), to_stderr=True)
        if time.monotonic() >= next_progress_at:
            next_progress_at = time.monotonic() + PROGRESS_INTERVAL_S
            print_lines(format_progress(run) if run else "no run", *(format_delay(leader) if leader else ()))
            if status.problem:
                print_lines(f"Replica {status.replica_id} leads: {status.problem}")
        time.sleep(POLL_INTERVAL_S)
    print_lines(format_progress(run), *format_losses(run))
