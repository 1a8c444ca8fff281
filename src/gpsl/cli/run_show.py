"""`gpsl run show`."""

import itertools
import json
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    JsonOption,
    OperatorBundleOption,
    TimeoutOption,
    call_leader,
    load_operator,
    print_json,
    print_lines,
    select_run,
)
from gpsl.cli.export_records import find_exported_run
from gpsl.cli.run_list import describe_run

if TYPE_CHECKING:
    from collections.abc import Iterable

    from gpsl.ledger.commands import Command
    from gpsl.ledger.state import PastRun


def show_run(
    bundle: OperatorBundleOption,
    run_prefix: Annotated[
        str, typer.Argument(metavar="[RUN]", help="A run's name, id or id prefix. Default: the last run.")
    ] = "",
    is_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Show a run's settings, lineage, code and results."""
    from gpsl.audit.replay.history import extract_run
    from gpsl.audit.result import Findings
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    run_list = call_leader(operator, api.ListRuns(), api.RunList)
    run = select_run([*run_list.runs, *run_list.queued_runs] if run_prefix else run_list.runs, run_prefix)
    if run in run_list.queued_runs:
        document = build_run_document(run, "queued", (), bundle)
    else:
        current = call_leader(operator, api.GetStatus(), api.ReplicaStatus).run
        phase = current.phase if current and current.run_id == run.run_id.hex() else None
        log = extract_run(operator.iterate_ledger(), run.run_id.hex(), Findings())
        commands = itertools.chain([log.start], (logged.command for logged in log.iterate_commands()))
        document = build_run_document(run, phase, commands, bundle)
    if is_json:
        print_json(document)
    else:
        print_lines(*_format_table("", document))


def build_run_document(
    run: "PastRun", phase: str | None, log: "Iterable[Command]", bundle: Path
) -> dict[str, Any]:
    """`log` has the run's ledger entries. The settings are those after every later change."""
    from gpsl.deployment.packages.signing import compute_package_id
    from gpsl.ledger import commands

    settings, evaluation = run.settings, run.evaluation
    lineage: dict[str, Any] = {"weights_run_id": settings.weights_run_id.hex() or None}
    code: dict[str, Any] = {"package_id": compute_package_id(settings) or None}
    continuations, learning_rate_factor = [], 1.0
    for command in log:
        match command:
            case commands.StartRun():
                digest = command.initial_weights_digest
                lineage["initial_weights_sha256"] = digest.hex() if digest else None
                if digest and (source_id := find_exported_run(bundle, digest)):
                    lineage["weights_run_id"] = source_id.hex()
                lineage["replaced_run_id"] = command.predecessor.run.run_id if command.predecessor else None
            case commands.RecordBuild():
                code |= {"task_digest": command.build.code_digest, "build": str(command.build)}
            case commands.ContinueRun():
                learning_rate_factor = command.learning_rate_factor
                names = "epochs", "max_steps", "learning_rate_factor"
                continuations.append({name: getattr(command, name) for name in names})
    cluster = msgspec.to_builtins(settings.cluster)
    del cluster["deferral_timeout_s"]
    summary = describe_run(run, phase)
    return {key: value for key, value in summary.items() if key != "task"} | {
        "learning_rate_factor": learning_rate_factor,
        "results": {
            "checkpoint_steps": [checkpoint.step for checkpoint in run.checkpoints],
            "dropped_samples": sum(loss.dropped_samples for loss in run.epoch_losses),
            "validation": evaluation
            and {name: getattr(evaluation, name) for name in ("step", "sample_count", "error", "metrics")},
        },
        "lineage": lineage | {"continuations": continuations},
        "code": code,
        "task": settings.task,
        "training": msgspec.to_builtins(settings.training)
        | {"sample_order_seed": settings.training.get_order_seed()},
        "cluster": cluster,
    }


def _format_table(name: str, table: dict[str, Any]) -> Iterator[str]:
    """Yield the set values of `table` in the style of TOML, and then its nested tables."""
    values = {key: x for key, x in table.items() if x not in (None, "") and not isinstance(x, dict)}
    if name and values:
        yield from ("", f"[{name}]")
    yield from (f"{key} = {json.dumps(value, ensure_ascii=False)}" for key, value in values.items())
    for key, value in table.items():
        if isinstance(value, dict):
            yield from _format_table(f"{name}.{key}" if name else key, value)
