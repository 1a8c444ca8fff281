"""`gpsl simulate`."""

import time
from collections.abc import Sized
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, cast

import typer

from gpsl.errors import ConfigurationError

if TYPE_CHECKING:
    from gpsl.settings import RunSettings
    from gpsl.simulation.workload import Workload

DEMO_WORKLOAD = Path(__file__).parents[1] / "simulation" / "demo.toml"


def run_simulate(
    output_dir: Annotated[Path, typer.Option(help="Receives the model, summary and logs. A rerun resumes.")],
    workload_path: Annotated[
        Path | None, typer.Argument(metavar="[WORKLOAD.toml]", help="Default: a one-minute demo.")
    ] = None,
    overrides: Annotated[
        list[str] | None, typer.Option("--set", metavar="SECTION.KEY=VALUE", help="Override a setting.")
    ] = None,
    data_dir: Annotated[
        Path | None, typer.Option(help="One subdirectory for each client, taken in sorted order.")
    ] = None,
    device: Annotated[str, typer.Option(help="The PyTorch device of trainers and clients.")] = "cpu",
    compare: Annotated[bool, typer.Option(help="Also train the synthetic task centrally.")] = False,
    hosts: Annotated[int | None, typer.Option(min=1, help="Client processes. Default: by cores.")] = None,
    gateways: Annotated[
        int | None, typer.Option(min=1, help="Gateways per replica. Default: by cores.")
    ] = None,
) -> None:
    """Train a workload on a replicated cluster on this machine, and audit it."""
    launched_at = time.time()
    data_directories = _list_data_directories(data_dir) if data_dir else None
    workload = _load_workload(workload_path or DEMO_WORKLOAD, overrides or [], data_directories)

    from gpsl.simulation.cluster import LaunchOptions
    from gpsl.simulation.launcher import run_simulation

    options = LaunchOptions(data_directories, device, hosts, gateways)
    summary = run_simulation(workload, output_dir, options, launched_at, compare or workload_path is None)
    typer.echo(_format_summary(summary))
    typer.echo(f"Wrote {output_dir / 'model.safetensors'} and {output_dir / 'summary.json'}")
    raise typer.Exit(0 if summary["audit_passed"] else 1)


def _list_data_directories(data_dir: Path) -> list[Path]:
    try:
        paths = sorted(
            path for path in data_dir.resolve().iterdir() if path.is_dir() and not path.name.startswith(".")
        )
    except OSError as error:
        raise ConfigurationError(f"cannot read --data-dir {data_dir}: {error.strerror}") from error
    if not paths:
        raise ConfigurationError(f"--data-dir {data_dir} has no subdirectories; expected one for each client")
    return paths


def _load_workload(path: Path, overrides: list[str], data_directories: list[Path] | None) -> "Workload":
    """If `[population]` has no sample counts, take them from the datasets in `data_directories`."""
    from gpsl.settings import load_toml
    from gpsl.simulation.workload import PartialWorkload, Workload

    partial = load_toml(path, PartialWorkload, overrides)
    if partial.population.keys().isdisjoint(("sample_counts", "total_samples")):
        if not data_directories:
            raise ConfigurationError(
                f"{path}: [population] needs sample_counts, or both clients and total_samples; "
                "alternatively, pass --data-dir to count the samples of each subdirectory"
            )
        _check_client_count(data_directories, partial.population.get("clients", len(data_directories)))
        overrides = [*overrides, f"population.sample_counts={_count_samples(partial, data_directories)}"]
    workload = load_toml(path, Workload, overrides)
    if data_directories:
        _check_client_count(data_directories, workload.population.client_count)
    return workload


def _check_client_count(data_directories: list[Path], client_count: object) -> None:
    if len(data_directories) != client_count:
        raise ConfigurationError(
            f"--data-dir {data_directories[0].parent} has {len(data_directories)} subdirectories "
            f"for {client_count!r} clients"
        )


def _count_samples(settings: "RunSettings", data_directories: list[Path]) -> list[int]:
    from gpsl.model.loading import convert_task_errors, load_task
    from gpsl.model.task import ClientContext
    from gpsl.settings import SYNTHETIC_TASK

    if settings.training.task == SYNTHETIC_TASK:
        raise ConfigurationError("the synthetic task does not read --data-dir; set training.task")
    task, counts = load_task(settings), []
    for index, directory in enumerate(data_directories):
        with convert_task_errors(f"load_dataset for {directory}"):
            counts.append(len(cast(Sized, task.load_dataset(ClientContext(str(index), 0, directory)))))
    return counts


def _format_summary(summary: dict[str, Any]) -> str:
    rows = {
        "Steps": "{committed_steps:,} in {train_seconds:.1f} s ({steps_per_second:,.1f} steps/s)",
        "Staleness": "up to {max_staleness_steps:,} steps",
        "Client layers": "trained in {client_training_fraction:.0%} of the steps",
        "Leader changes": "{leader_changes} (longest commit gap {max_commit_gap_seconds:.2f} s)",
        "Samples": "{dropped_samples:,} dropped, {borrowed_samples:,} borrowed from the next epoch",
    }
    for label, key in (("Accuracy", "accuracy"), ("Small clients", "small_client_accuracy")):
        if key in summary:
            comparison = (
                f" (centralized: {{centralized_{key}:.2%}})" if f"centralized_{key}" in summary else ""
            )
            rows[label] = f"{{{key}:.2%}}{comparison}"
    metrics = summary.get("validation") or {}
    if names := [name for name in ("loss", "accuracy", "auroc_mean") if name in metrics]:
        rows["Validation"] = ", ".join(f"{name} {metrics[name]:.4f}" for name in names)
    if isinstance(metrics.get("error"), str):  # A Task may also have a numeric metric of that name.
        rows["Validation"] = "FAILED: {validation[error]}"
    rows["Audit"] = "passed" if summary["audit_passed"] else "FAILED"
    return "\n".join(f"{label + ':':<16}{template.format_map(summary)}" for label, template in rows.items())
