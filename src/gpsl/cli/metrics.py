"""`gpsl run metrics`."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.clients import fetch_clients, require_client
from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    JsonOption,
    OperatorBundleOption,
    RunOption,
    TimeoutOption,
    call_leader,
    format_table,
    load_operator,
    print_json,
    print_lines,
    select_trained_run,
)
from gpsl.errors import GpslError

if TYPE_CHECKING:
    from gpsl.deployment.operator import Operator
    from gpsl.ledger.commands import RecordEvaluation

_Row = tuple[str, int, dict[str, float]]
"""A title, the sample count and the metrics."""


def show_metrics(
    bundle: OperatorBundleOption,
    has_history: Annotated[bool, typer.Option("--history", help="Show every evaluation, pooled.")] = False,
    client_name: Annotated[
        str | None, typer.Option("--client", metavar="NAME", help="Show one client's history. JSON has all.")
    ] = None,
    run_prefix: RunOption = "",
    is_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Show the run's latest validation result, pooled and for each client, or its history."""
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    run_list = call_leader(operator, api.ListRuns(), api.RunList)
    run = select_trained_run(run_list, run_prefix, allows_deleted=True) if run_list.runs else None
    if run is None or (evaluation := run.evaluation) is None:
        raise GpslError(
            "there is no validation result yet; a Task with load_validation_dataset is evaluated "
            "at checkpoints and at the end of the run"
        )
    run_id, clients = run.run_id, fetch_clients(operator)
    names = [client.name for client in clients.values()]
    if has_history or client_name:
        client = names.index(require_client(clients, client_name).name) if client_name else None
        history = fetch_evaluations(operator, run_id)
        if is_json:
            print_json([_build_document(run_id, entry, names) for entry in history])
        else:
            print_lines(*_format_history(history, client))
    else:
        print_evaluation(run_id, evaluation, names, is_json)


def print_evaluation(run_id: bytes, evaluation: "RecordEvaluation", names: list[str], is_json: bool) -> None:
    if evaluation.error:
        raise GpslError(f"the evaluation of step {evaluation.step} failed: {evaluation.error}")
    if is_json:
        print_json(_build_document(run_id, evaluation, names))
    else:
        print_lines(*_format_evaluation(evaluation, names))


def fetch_evaluations(
    operator: "Operator", run_id: bytes, is_single_code: bool = False
) -> "list[RecordEvaluation]":
    """Return a run's evaluations from the ledger, oldest first. The replicated state has only the last.

    `is_single_code` omits those before the last change of the Task's code that an evaluation has followed.
    """
    from gpsl.audit.replay.history import extract_run
    from gpsl.audit.result import Findings
    from gpsl.ledger.commands import RecordBuild, RecordEvaluation

    log = extract_run(operator.iterate_ledger(), run_id.hex(), Findings())
    groups: list[list[RecordEvaluation]] = [[]]
    build = None
    for command in (logged.command for logged in log.iterate_commands()):
        if isinstance(command, RecordEvaluation):
            groups[-1].append(command)
        elif isinstance(command, RecordBuild) and is_single_code:
            if build and not command.build.has_same_code(build):
                groups.append([])
            build = command.build
    *earlier_groups, evaluations = list(filter(None, groups)) or groups[:1]
    if earlier_groups:
        step = earlier_groups[-1][-1].step
        print_lines(
            f"Skipped, because earlier Task code computed them: the results up to step {step:,}",
            to_stderr=True,
        )
    return evaluations


def _build_document(run_id: bytes, evaluation: "RecordEvaluation", names: list[str]) -> dict[str, object]:
    return {
        "run_id": run_id.hex(),
        "step": evaluation.step,
        "sample_count": evaluation.sample_count,
        "metrics": evaluation.metrics,
        "clients": [
            {"name": names[row.client], "sample_count": row.sample_count, "metrics": row.metrics}
            for row in evaluation.clients
        ],
        "missing_clients": [names[client] for client in evaluation.missing_clients],
        "unreadable_samples": {names[c]: count for c, count in evaluation.unreadable_samples.items()},
        "skipped_samples": {names[c]: count for c, count in evaluation.skipped_samples.items()},
        "error": evaluation.error,
    }


def _format_evaluation(evaluation: "RecordEvaluation", names: list[str]) -> Iterator[str]:
    rows = [("(pooled)", evaluation.sample_count, evaluation.metrics)]
    rows += [(names[row.client], row.sample_count, row.metrics) for row in evaluation.clients]
    yield (
        f"Validation of step {evaluation.step:,}" if evaluation.step else "Validation of the initial weights"
    )
    yield from _format_rows("CLIENT", rows)
    if missing_names := "; ".join(names[client] for client in evaluation.missing_clients):
        yield f"Departed or not answering, so missing or incomplete: {missing_names}"
    if entries := "; ".join(f"{names[c]}: {count:,}" for c, count in evaluation.unreadable_samples.items()):
        yield f"Unreadable samples, which are left out: {entries}"
    if entries := "; ".join(f"{names[c]}: {count:,}" for c, count in evaluation.skipped_samples.items()):
        yield f"Skipped samples, which may have been trained on (the client's log has the cause): {entries}"


def _format_history(history: "list[RecordEvaluation]", client: int | None) -> Iterator[str]:
    rows = [(f"{entry.step:,}", entry.sample_count, entry.metrics) for entry in history if client is None]
    rows += [
        (f"{evaluation.step:,}", result.sample_count, result.metrics)
        for evaluation in history
        for result in evaluation.clients
        if result.client == client
    ]
    yield from _format_rows("STEP", rows)
    for evaluation in history:
        if evaluation.error:
            yield f"The evaluation of step {evaluation.step:,} failed: {evaluation.error}"


def _format_rows(header: str, rows: list[_Row]) -> Iterator[str]:
    keys = list(dict.fromkeys(key for _, _, metrics in rows for key in metrics))
    cells = [
        [title, f"{sample_count:,}", *(f"{metrics[key]:.4f}" if key in metrics else "-" for key in keys)]
        for title, sample_count, metrics in rows
    ]
    yield from format_table([[header, "SAMPLES", *keys], *cells])
