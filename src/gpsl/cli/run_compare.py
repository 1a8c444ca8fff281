"""`gpsl run compare`."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.clients import fetch_clients
from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    JsonOption,
    OperatorBundleOption,
    TimeoutOption,
    call_leader,
    format_run_label,
    format_table,
    load_operator,
    print_json,
    print_lines,
    select_started_run,
)
from gpsl.cli.run_package import fetch_signed_archive
from gpsl.errors import GpslError

if TYPE_CHECKING:
    from gpsl.deployment.operator import Operator
    from gpsl.ledger.state import PastRun
    from gpsl.planning.comparison.comparison import ComparedRun, Comparison, SubsetComparison

INTERVAL_NOTE = (
    "The 95% confidence interval covers only the choice of validation samples. It excludes seed noise: "
    "to measure that, compare two runs that differ only in training.seed."
)
MAX_NAMED_CLIENTS = 10


def compare_runs(
    first_prefix: Annotated[str, typer.Argument(metavar="A", help="A run's name, id or id prefix.")],
    second_prefix: Annotated[str, typer.Argument(metavar="B", help="Another one.")],
    bundle: OperatorBundleOption,
    uses_local_task: Annotated[
        bool,
        typer.Option("--local-task", help="Import the Tasks from this host, not from the runs' packages."),
    ] = False,
    is_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Show B's validation metrics minus A's, on the samples that both runs have used."""
    from gpsl.planning.comparison.comparison import compare_evaluations
    from gpsl.planning.comparison.intervals import CONFIDENCE
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    run_list = call_leader(operator, api.ListRuns(), api.RunList)
    runs = [select_started_run(run_list, prefix) for prefix in (first_prefix, second_prefix)]
    comparison = compare_evaluations(*(_fetch_run(operator, run, bundle, uses_local_task) for run in runs))
    names = list(fetch_clients(operator).values())
    evaluations = [run.evaluation for run in runs if run.evaluation]
    validated_clients = {result.client for evaluation in evaluations for result in evaluation.clients}
    omitted_clients = [names[c].name for c in sorted(validated_clients - set(comparison.pooled.clients))]
    metric_names = dict.fromkeys(name for evaluation in evaluations for name in evaluation.metrics)
    omitted_metrics = [name for name in metric_names if name not in comparison.pooled.metrics]
    for problem in comparison.task_problems:
        print_lines(f"note: only the default metrics are compared, because {problem}", to_stderr=True)
    if comparison.relabeled_count is None:
        print_lines(
            "note: samples with corrected labels are not detected, because the two Tasks' labels differ in "
            "size, or release 0.5.0 stored a result; `gpsl evaluate` both exports with the same labels",
            to_stderr=True,
        )
    if not comparison.pooled.metrics:
        raise GpslError(
            f"no metric is in both runs and reproducible on this host: {', '.join(omitted_metrics)}"
        )
    if not is_json:
        print_lines(*_format_comparison(runs, comparison, omitted_clients, omitted_metrics))
        return

    def describe_subset(subset: "SubsetComparison") -> dict[str, object]:
        clients = [names[client].name for client in subset.clients]
        return {"sample_count": subset.sample_count, "metrics": subset.metrics, "clients": clients}

    print_json(
        {
            **{
                key: {
                    "name": run.settings.name,
                    "run_id": run.run_id.hex(),
                    "step": evaluation.step,
                    "sample_count": evaluation.sample_count,
                }
                for key, run, evaluation in zip("ab", runs, evaluations, strict=True)
            },
            "confidence": CONFIDENCE,
            "note": INTERVAL_NOTE,
            "pooled": describe_subset(comparison.pooled),
            "smallest_clients": describe_subset(comparison.smallest_clients),
            "omitted_clients": omitted_clients,
            "omitted_metrics": omitted_metrics,
            "relabeled_sample_count": comparison.relabeled_count,
        }
    )


def _fetch_run(operator: "Operator", run: "PastRun", bundle: Path, uses_local_task: bool) -> "ComparedRun":
    from gpsl.ledger.sample_results import decode_sample_results
    from gpsl.planning.comparison.comparison import ComparedRun
    from gpsl.protocol import operator_messages as api

    label, evaluation = format_run_label(run.run_id.hex(), run.settings.name), run.evaluation
    if evaluation is None or evaluation.step != run.step_count:
        raise GpslError(
            f"run {label} has no validation result for its last step; a Task with load_validation_dataset "
            "is evaluated at the end of the run, which `gpsl run wait` awaits"
        )
    if evaluation.error:
        raise GpslError(f"the evaluation of run {label} failed: {evaluation.error}")
    if not evaluation.samples_digest:
        reason = (
            evaluation.samples_problem or "gpsl 0.4.0 or earlier evaluated it; `gpsl evaluate` its export"
        )
        raise GpslError(f"run {label} has no per-sample results, because {reason}")
    content = call_leader(operator, api.ReadBlob(evaluation.samples_digest), api.Blob).content
    has_package = run.settings.package and not uses_local_task
    archive = bytes(fetch_signed_archive(operator, run.settings, bundle)) if has_package else None
    return ComparedRun(run, decode_sample_results(content), archive)


def _format_comparison(
    runs: "list[PastRun]", comparison: "Comparison", omitted_clients: list[str], omitted_metrics: list[str]
) -> Iterator[str]:
    for key, run in zip("AB", runs, strict=True):
        assert run.evaluation
        label = format_run_label(run.run_id.hex(), run.settings.name)
        yield f"{key}: run {label}, step {run.step_count:,}, {run.evaluation.sample_count:,} samples"
    for title, subset in (("Pooled", comparison.pooled), ("Smallest clients", comparison.smallest_clients)):
        yield from ("", f"{title}: {subset.sample_count:,} common samples of {len(subset.clients):,} clients")
        rows = [
            [
                name,
                *(f"{value:.4f}" for value in (result.a, result.b)),
                f"{result.difference:+.4f}",
                "{:+.4f} to {:+.4f}".format(*result.interval) if result.interval else "too few samples",
            ]
            for name, result in subset.metrics.items()
        ]
        yield from format_table([["METRIC", "A", "B", "B - A", "95% INTERVAL"], *rows])
    yield from ("", INTERVAL_NOTE)
    if comparison.relabeled_count:
        yield f"{comparison.relabeled_count:,} samples are omitted, because their labels differ."
    if omitted_clients:
        examples = "; ".join(omitted_clients[:MAX_NAMED_CLIENTS])
        yield f"{len(omitted_clients):,} clients have no stored sample in both runs, such as: {examples}"
    if omitted_metrics:
        yield f"Not in both runs, or not reproducible from the outputs: {', '.join(omitted_metrics)}"
