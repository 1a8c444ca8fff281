"""Options and output functions that several commands share."""

import functools
import json
import os
import signal
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from gpsl.errors import ConfigurationError, GpslError
from gpsl.logs import escape_text

if TYPE_CHECKING:
    from gpsl.consensus.replica_set import ReplicaSet
    from gpsl.deployment.operator import Operator
    from gpsl.ledger.state import PastRun
    from gpsl.protocol.operator_messages import OperatorReply, OperatorRequest, RunList

R = TypeVar("R", bound="OperatorReply")

DEFAULT_TIMEOUT_S = 30.0

OperatorBundleOption = Annotated[
    Path, typer.Option("--bundle", envvar="GPSL_BUNDLE", metavar="DIR", help="The operator's bundle.")
]
TimeoutOption = Annotated[
    float, typer.Option("--timeout", min=0.1, metavar="SECONDS", help="How long to wait for a leader.")
]
OverridesOption = Annotated[
    list[str] | None, typer.Option("--set", metavar="SECTION.KEY=VALUE", help="Override a setting.")
]
RunOption = Annotated[
    str, typer.Option("--run", metavar="ID", help="A run's name, id or id prefix. Default: the last.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def load_operator(bundle_directory: Path, timeout_s: float = DEFAULT_TIMEOUT_S) -> "Operator":
    from gpsl.deployment.bundle import load_bundle
    from gpsl.deployment.operator import Operator
    from gpsl.deployment.revocation_file import RevocationFile

    def store_replicas(replicas: "ReplicaSet") -> None:
        from gpsl.deployment.provision import update_operator_bundle

        try:
            update_operator_bundle(bundle_directory, replicas)
        except GpslError as error:
            print_lines(f"note: the bundle may still list earlier replicas: {error}", to_stderr=True)

    operator = Operator(load_bundle(bundle_directory, "operator"), timeout_s=timeout_s)
    operator.on_replicas_changed = store_replicas
    print_once = functools.cache(lambda text: print_lines(f"note: {text}", to_stderr=True))
    operator.revocation_file = RevocationFile(bundle_directory, print_once, is_shared=True)
    return operator


def call_leader(operator: "Operator", request: "OperatorRequest", reply_type: type[R]) -> R:
    from gpsl.processes import run_event_loop

    return run_event_loop(operator.call_leader(request, reply_type))


def resolve_output_file(output: Path) -> Path:
    """Return the path to replace for `--output`. A rename would also replace a link, a pipe or a device."""
    target = Path(os.path.realpath(output))
    if not os.path.isdir(target.parent) or (os.path.exists(output) and not os.path.isfile(target)):
        raise ConfigurationError(f"--output {output} must name a regular file in an existing directory")
    return target


def exit_on_signals() -> None:
    """Make SIGTERM and SIGINT a clean exit during start-up, before the event loop handles them."""
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: os._exit(0))  # An import may swallow a `SystemExit`.


def print_lines(*lines: str, to_stderr: bool = False) -> None:
    typer.echo("\n".join(map(escape_text, lines)), err=to_stderr)


def print_json(value: object) -> None:
    """Print `value`, which may contain `msgspec.Struct`s, in ASCII. NaN and infinity become null."""
    import msgspec

    typer.echo(json.dumps(json.loads(msgspec.json.encode(value)), indent=2))


def format_table(rows: Sequence[Sequence[str]]) -> list[str]:
    """Return one line for each row, with left-aligned columns."""
    from rich.cells import cell_len, set_cell_size

    cells = [[escape_text(cell) for cell in row] for row in rows]
    widths = [max(map(cell_len, column)) for column in zip(*cells, strict=True)]
    return ["  ".join(map(set_cell_size, row, widths)).rstrip() for row in cells]


def format_run_label(run_id: str, name: str | None) -> str:
    return f"{run_id} ({name})" if name else run_id


def select_run(runs: "list[PastRun]", prefix: str) -> "PastRun":
    """Return the last run named `prefix`, or else the only one whose id starts with it. "" is the last."""
    if named_runs := [run for run in runs if run.settings.name == prefix]:
        return named_runs[-1]
    if not runs:
        raise GpslError("the cluster has no run; `gpsl run start` starts one")
    matches = [run for run in runs if run.run_id.hex().startswith(prefix.lower())] if prefix else runs[-1:]
    if len(matches) != 1:
        run_ids = ", ".join(format_run_label(run.run_id.hex(), run.settings.name) for run in runs)
        raise GpslError(f"{prefix!r} matches {len(matches)} runs; the runs are, oldest first: {run_ids}")
    return matches[0]


def select_started_run(run_list: "RunList", prefix: str, allows_deleted: bool = False) -> "PastRun":
    """Like `select_run`, but a queued run is an error, and so is a deleted one unless `allows_deleted`."""
    run = select_run([*run_list.runs, *run_list.queued_runs] if prefix else run_list.runs, prefix)
    label = format_run_label(run.run_id.hex(), run.settings.name)
    if run in run_list.queued_runs:
        raise GpslError(f"run {label} is still queued; see `gpsl run list`")
    if run.is_deleted and not allows_deleted:
        raise GpslError(f"run {label} was deleted; `gpsl run list` shows the others")
    return run


def select_trained_run(run_list: "RunList", prefix: str, allows_deleted: bool = False) -> "PastRun":
    """Like `select_started_run`, but the default is the last run that `gpsl evaluate` has not started."""
    trained_ids = [run.run_id.hex() for run in run_list.runs if not run.settings.is_evaluation]
    return select_started_run(run_list, prefix or next(reversed(trained_ids), ""), allows_deleted)
