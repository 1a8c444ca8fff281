"""`gpsl run`: starts and controls a training run."""

import os
from pathlib import Path
from typing import Annotated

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
from gpsl.cli.metrics import show_metrics
from gpsl.cli.run_compare import compare_runs
from gpsl.cli.run_list import delete_run, list_runs
from gpsl.cli.run_package import pack_task, renew_package, write_task_files
from gpsl.cli.run_show import show_run
from gpsl.cli.run_signatures import renew_signatures
from gpsl.cli.run_start import PauseStepOption, start_run
from gpsl.cli.run_wait import wait_for_run
from gpsl.cli.status import (
    describe_loss,
    format_delay,
    format_progress,
)
from gpsl.errors import ConfigurationError, GpslError

app = typer.Typer(help="Start, pause, resume and stop a training run.", no_args_is_help=True)
app.command("start")(start_run)
app.command("wait")(wait_for_run)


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
    """Continue a run that an operator or an error has paused. Exit with 1 if something else holds it."""
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    status = call_leader(operator, api.GetStatus(), api.ReplicaStatus)
    run, leader = status.run, status.leader
    obstacle = leader and (leader.blocked_reason or leader.remedy)
    if pause_step is None:
        is_running = run and run.pause_step is None and run.phase not in ("paused", "finished", "stopped")
        if is_running and leader and obstacle:
            raise GpslError(
                "\n".join(["the run is not paused, so resuming it has no effect", *format_delay(leader)])
            )
        call_leader(operator, api.ResumeRun(), api.Done)
        print_lines("The run is not paused." if is_running else "Resumed the run.")
        if leader and leader.blocked_reason:
            print_lines(f"It is still blocked: {leader.blocked_reason}")
        return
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
    """Continue the last training run with other limits or another rate, and with its optimizer state."""
    from gpsl.protocol import operator_messages as api

    if learning_rate_factor is not None and not 0 < learning_rate_factor <= 1e12:
        raise ConfigurationError(f"--lr-factor must be above 0 and at most 1e12, not {learning_rate_factor}")
    operator = load_operator(bundle, timeout_s)
    request = api.ContinueRun(os.urandom(16), epochs, max_steps, learning_rate_factor)
    run_list = call_leader(operator, api.ListRuns(), api.RunList)
    trained_runs = [run for run in run_list.runs if not run.settings.is_evaluation]
    if trained_runs and trained_runs[-1] is not run_list.runs[-1]:
        request.run_id = trained_runs[-1].run_id.hex()
        request.package = renew_package(
            trained_runs[-1].settings, bundle, run_list, len(operator.replicas.target_ids) == 1
        )
    call_leader(operator, request, api.Done)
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
    """Continue without the samples that the run waits for, on record. `gpsl status` lists them."""
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    status = call_leader(operator, api.GetStatus(), api.ReplicaStatus)
    if not (
        status.run and (leader := status.leader) and (loss := leader.guarded_loss or leader.optional_loss)
    ):
        reason = status.leader and status.leader.blocked_reason
        raise GpslError(
            "the drop guard holds nothing, and no absent client has been awaited for long; "
            + (f"the run is blocked: {reason}" if reason else "`gpsl status` shows what delays the run")
        )
    call_leader(operator, api.AcceptLoss(loss, run_id=status.run.run_id), api.Done)
    print_lines("The run continues without:", *(f"  {line}" for line in describe_loss(loss)))


@app.command("stop")
def stop_run(bundle: OperatorBundleOption, timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S) -> None:
    """End the run. It cannot be resumed, but its committed states can be exported."""
    from gpsl.protocol import operator_messages as api

    operator, request = load_operator(bundle, timeout_s), api.StopRun()
    run = call_leader(operator, api.GetStatus(), api.ReplicaStatus).run
    if run and run.is_stopped:  # After an evaluation, the last training run may still be continuable.
        runs = call_leader(operator, api.ListRuns(), api.RunList).runs
        request.run_id = next(
            (past.run_id.hex() for past in runs[::-1] if not past.settings.is_evaluation), None
        )
    call_leader(operator, request, api.Done)
    print_lines(
        f"Run {request.run_id} has ended."
        if run and request.run_id not in (None, run.run_id)
        else "The run has ended."
    )


@app.command("sign-task")
def renew_signature(
    cluster_path: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")],
    task_dir: Annotated[Path, typer.Option(metavar="DIR", help="The files with which the run was started.")],
    bundle: OperatorBundleOption,
    overrides: OverridesOption = None,
    example_data: Annotated[
        Path | None, typer.Option(metavar="DIR", help="The run's --example-data, if it is inside --task-dir.")
    ] = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Sign the package of the current or of queued runs again, after `gpsl reissue` or a restore."""
    from gpsl.deployment.cluster_file import load_cluster_file

    operator = load_operator(bundle, timeout_s)
    settings = load_cluster_file(cluster_path, overrides or []).get_run_settings()
    archive = pack_task(task_dir, settings, example_data, is_delivered=False)
    renew_signatures(operator, settings, archive, bundle, has_example_data=example_data is not None)


app.command("compare")(compare_runs)
app.command("list")(list_runs)
app.command("show")(show_run)
app.command("delete")(delete_run)
app.command("metrics")(show_metrics)
app.command("files")(write_task_files)
