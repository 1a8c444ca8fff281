"""`gpsl plan`."""

import sys
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import JsonOption, OverridesOption, print_json, print_lines

if TYPE_CHECKING:
    from gpsl.planning.inputs import PlanInputs

SLOW_STEP_S = 0.1
DEFAULT_LEADER_MBIT_S = 10_000

SettingsArgument = Annotated[
    Path,
    typer.Argument(metavar="WORKLOAD.toml", help="Or a cluster file, with --clients or --population."),
]
ClientsOption = Annotated[
    Path | None,
    typer.Option(metavar="FILE", help="A CSV file with the columns name, samples and uplink_mbit_s."),
]
PopulationOption = Annotated[
    Path | None, typer.Option(metavar="FILE", help="A workload with the population, network and stalls.")
]
DataDirectoryOption = Annotated[
    Path | None, typer.Option("--data-dir", help="Rehearsal data: one subdirectory for each client.")
]
DeviceOption = Annotated[str, typer.Option(help="The trainer's PyTorch device.")]
LeaderBandwidthOption = Annotated[
    float, typer.Option("--leader-mbit-s", min=0.001, help="The leader's bandwidth in each direction.")
]
StepTimeOption = Annotated[float | None, typer.Option(min=0, help="Replaces the measured server-side step.")]


def run_plan(
    path: SettingsArgument,
    clients: ClientsOption = None,
    population: PopulationOption = None,
    overrides: OverridesOption = None,
    data_dir: DataDirectoryOption = None,
    device: DeviceOption = "cpu",
    client_device: Annotated[str, typer.Option(help="The PyTorch device of the clinics.")] = "cpu",
    leader_mbit_s: LeaderBandwidthOption = DEFAULT_LEADER_MBIT_S,
    step_ms: StepTimeOption = None,
    iterations: Annotated[
        int, typer.Option(min=0, help="Of each reconstruction. More can recover more, and 0 skips them.")
    ] = 100,
    picture_directory: Annotated[
        Path,
        typer.Option(
            "--picture-dir",
            exists=True,
            file_okay=False,
            help="Gets a new PNG file with original images and their reconstructions.",
        ),
    ] = Path(),
    skips_picture: Annotated[bool, typer.Option("--no-picture", help="Do not write that file.")] = False,
    skips_calibration: Annotated[
        bool,
        typer.Option("--no-calibration", help="Skip the short run that predicts `gpsl simulate`."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Predict a run's time, bottleneck, traffic and memory, and what each cut reveals."""
    workload, names, directories = load_inputs(path, clients, population, overrides, data_dir)

    from msgspec.structs import asdict, replace

    from gpsl.cli.plan_report import format_forecast, format_privacy
    from gpsl.errors import GpslError
    from gpsl.planning.costs import CostRequest, check_task
    from gpsl.planning.plan import BACKGROUND_THREADS, PlanRequest, build_plan, measure_cuts
    from gpsl.planning.workers import WorkerPool
    from gpsl.processes import count_usable_cores
    from gpsl.schedule.threads import MIN_OPERATIONS_BY_THREAD_COUNT

    step_s = step_ms and step_ms / 1000
    calibrates = (
        not (skips_calibration or clients or population) and step_s is None and sys.platform == "linux"
    )
    request = PlanRequest(
        workload,
        directories,
        device,
        leader_mbit_s,
        step_s,
        names,
        iterations,
        calibrates,
        client_device=client_device,
    )
    thread_count = workload.training.trainer_threads or max(MIN_OPERATIONS_BY_THREAD_COUNT)
    has_idle_cores = count_usable_cores() >= thread_count + 2 * BACKGROUND_THREADS
    with WorkerPool(3) as pool:
        checks = cuts = None
        if has_idle_cores:  # The checks and the reconstructions take longer than the forecast.
            training = replace(workload.training, trainer_threads=min(thread_count, BACKGROUND_THREADS))
            checked = CostRequest(
                replace(workload, training=training),
                directories,
                device,
                1.0,
                0.0,
                client_device=client_device,
            )
            checks, request = pool.submit_call(check_task, checked), replace(request, checks_task=False)
            cuts = pool.submit_call(measure_cuts, request) if iterations else None
        forecast_request = replace(request, reconstruction_iterations=0) if cuts else request
        try:
            plan = pool.submit_call(build_plan, forecast_request).result()
        except GpslError:
            if checks is None:
                raise
            checks.result()  # Its error names the cause. Otherwise, the model needs what the checks find out.
            plan, cuts = pool.submit_call(build_plan, replace(request, checks_task=True)).result(), None
        if checks and checks.done():
            checks.result()
        if not as_json:
            print_lines(*format_forecast(plan, workload), "")
        if checks:
            checks.result()
        if cuts:
            plan = replace(plan, **asdict(cuts.result()))
    picture_path = (
        write_picture(picture_directory, plan.picture) if plan.picture and not skips_picture else None
    )
    if as_json:
        print_json(asdict(plan) | {"picture": picture_path and str(picture_path)})
        return
    print_lines(*format_privacy(plan, picture_path))
    if device == "cpu" and step_ms is None and plan.costs.step_s > SLOW_STEP_S:
        print_lines(
            "",
            f"note: training.trainer_threads is {plan.trainer_threads}; raise it if the replicas have more "
            "cores, or use --device cuda",
        )


def write_picture(directory: Path, content: bytes) -> Path | None:
    """Create a file with a new name that only its owner can read. A failure must not discard the plan."""
    try:
        descriptor, path = tempfile.mkstemp(".png", "gpsl-reconstruction-", directory.absolute())
        with open(descriptor, "wb") as file:
            file.write(content)
    except OSError as error:
        message = (
            f"warning: cannot write the picture to {directory}: {error.strerror}; pass --picture-dir DIR"
        )
        print_lines(message, to_stderr=True)
        return None
    return Path(path)


def load_inputs(
    path: Path,
    clients: Path | None,
    population: Path | None,
    overrides: list[str] | None,
    data_dir: Path | None,
) -> "PlanInputs":
    from gpsl.planning.inputs import load_plan_inputs

    inputs = load_plan_inputs(path, clients, population, overrides or [], data_dir)
    network = inputs.workload.network
    if network.bandwidth_mbit_s is None and None in (network.uplinks_mbit_s or [None]):
        print_lines(
            "warning: the times assume unlimited links, and a real run can take many times as long; pass "
            "--clients FILE with each uplink, or --set 'network.bandwidth_mbit_s=[10, 100]'",
            to_stderr=True,
        )
    return inputs
