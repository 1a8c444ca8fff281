"""`gpsl simulate`."""

import time
from pathlib import Path
from typing import Annotated, Any

import typer

from gpsl.errors import ConfigurationError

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
    from gpsl.settings import load_toml
    from gpsl.simulation.workload import Workload

    workload = load_toml(workload_path or DEMO_WORKLOAD, Workload, overrides or ())
    data_directories = (
        _list_data_directories(data_dir, workload.population.client_count) if data_dir else None
    )

    from gpsl.simulation.cluster import LaunchOptions
    from gpsl.simulation.launcher import run_simulation

    options = LaunchOptions(data_directories, device, hosts, gateways)
    summary = run_simulation(workload, output_dir, options, launched_at, compare or workload_path is None)
    typer.echo(_format_summary(summary))
    typer.echo(f"Wrote {output_dir / 'model.safetensors'} and {output_dir / 'summary.json'}")
    raise typer.Exit(0 if summary["audit_passed"] else 1)


def _list_data_directories(data_dir: Path, client_count: int) -> list[Path]:
    try:
        paths = sorted(
            path for path in data_dir.resolve().iterdir() if path.is_dir() and not path.name.startswith(".")
        )
    except OSError as error:
        raise ConfigurationError(f"cannot read --data-dir {data_dir}: {error.strerror}") from error
    if len(paths) != client_count:
        raise ConfigurationError(
            f"--data-dir {data_dir} has {len(paths)} subdirectories for {client_count} clients"
        )
    return paths


def _format_summary(summary: dict[str, Any]) -> str:
    rows = {
        "Steps": "{committed_steps:,} in {train_seconds:.1f} s ({steps_per_second:,.1f} steps/s)",
        "Staleness": "{max_staleness_steps:,} steps ({window_steps} x {pipeline_depth})",
        "Leader changes": "{leader_changes} (longest commit gap {max_commit_gap_seconds:.2f} s)",
        "Samples": "{dropped_samples:,} dropped, {borrowed_samples:,} borrowed from the next epoch",
    }
    for label, key in (("Accuracy", "accuracy"), ("Small clients", "small_client_accuracy")):
        if key in summary:
            comparison = (
                f" (centralized: {{centralized_{key}:.2%}})" if f"centralized_{key}" in summary else ""
            )
            rows[label] = f"{{{key}:.2%}}{comparison}"
    rows["Audit"] = "passed" if summary["audit_passed"] else "FAILED"
    return "\n".join(f"{label + ':':<16}{template.format_map(summary)}" for label, template in rows.items())
