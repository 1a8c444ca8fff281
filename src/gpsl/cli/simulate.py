"""`gpsl simulate`."""

import time
from pathlib import Path
from typing import Annotated, Any

import typer

from gpsl.cli.common import OverridesOption

DEMO_WORKLOAD = Path(__file__).parents[1] / "simulation" / "demo.toml"


def run_simulate(
    output_dir: Annotated[Path, typer.Option(help="Receives the model, summary and logs. A rerun resumes.")],
    workload_path: Annotated[
        Path | None, typer.Argument(metavar="[WORKLOAD.toml]", help="Default: a three-minute demo.")
    ] = None,
    overrides: OverridesOption = None,
    data_dir: Annotated[
        Path | None, typer.Option(help="One subdirectory for each client, taken in sorted order.")
    ] = None,
    device: Annotated[str, typer.Option(help="The PyTorch device of trainers and clients.")] = "cpu",
    compare: Annotated[bool, typer.Option(help="Also train the synthetic task centrally.")] = False,
    hosts: Annotated[int | None, typer.Option(min=1, help="Client processes. Default: automatic.")] = None,
    gateways: Annotated[
        int | None, typer.Option(min=1, help="Gateways per replica. Default: automatic.")
    ] = None,
) -> None:
    """Train a workload on a replicated cluster on this machine, and audit it."""
    launched_at = time.time()
    from gpsl.simulation.workload_files import list_data_directories, load_workload

    data_directories = list_data_directories(data_dir) if data_dir else None
    workload = load_workload(workload_path or DEMO_WORKLOAD, overrides or [], data_directories)

    from gpsl.simulation.cluster import LaunchOptions
    from gpsl.simulation.launcher import run_simulation

    options = LaunchOptions(data_directories, device, hosts, gateways)
    summary = run_simulation(workload, output_dir, options, launched_at, compare or workload_path is None)
    typer.echo(_format_summary(summary))
    typer.echo(f"Wrote {output_dir / 'model.safetensors'} and {output_dir / 'summary.json'}")
    raise typer.Exit(0 if summary["audit_passed"] else 1)


def _format_summary(summary: dict[str, Any]) -> str:
    from gpsl.simulation.progress import format_rate

    rows = {
        "Steps": "{committed_steps:,} in {train_seconds:.1f} s"
        + f" ({format_rate(summary['steps_per_second'])})",
        "Training": {True: "exact", False: "approximate", None: "not recorded"}[summary.get("is_exact")],
        "Staleness": "none" if summary["max_staleness_steps"] <= 1 else "up to {max_staleness_steps:,} steps",
        "Client layers": "trained in {client_training_fraction:.0%} of the steps",
        "Leader changes": "{leader_changes} (longest commit gap {max_commit_gap_seconds:.2f} s)",
        "Samples": "{dropped_samples:,} dropped, {borrowed_samples:,} borrowed from the next epoch",
    }
    if summary.get("abandoned_steps"):
        rows["Steps"] += ", including the time of {abandoned_steps:,} abandoned steps"
    for label, key, source in (
        ("Accuracy", "accuracy", "the pooled data"),
        ("Small clients", "small_client_accuracy", "the smallest 10% of clients"),
    ):
        if key in summary:
            comparison = (
                f" (centralized: {{centralized_{key}:.2%}})" if f"centralized_{key}" in summary else ""
            )
            rows[label] = f"{{{key}:.2%}}{comparison} on the label mix of {source}"
    metrics = summary.get("validation") or {}
    # The synthetic task's own accuracy, printed above, replaces that of its few validation samples.
    if names := [name for name in ("loss", "accuracy", "auroc_mean") if name in metrics.keys() - summary]:
        rows["Validation"] = ", ".join(f"{name} {metrics[name]:.4f}" for name in names)
    if isinstance(metrics.get("error"), str):  # A Task may also have a numeric metric of that name.
        rows["Validation"] = "FAILED: {validation[error]}"
    if "skipped_samples" in metrics:
        rows["Skipped"] = "{validation[skipped_samples]:,} validation samples that may have been trained on"
    rows["Audit"] = "passed" if summary["audit_passed"] else "FAILED"
    return "\n".join(f"{label + ':':<16}{template.format_map(summary)}" for label, template in rows.items())
