"""`gpsl audit` and `gpsl report`."""

import os
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import load_operator, resolve_output_file
from gpsl.errors import ConfigurationError, GpslError

if TYPE_CHECKING:
    from gpsl.audit.replay.history import History
    from gpsl.audit.result import AuditResult

DirectoryArgument = Annotated[
    Path | None, typer.Argument(metavar="[DIR]", help="The output directory of `gpsl simulate`.")
]
BundleOption = Annotated[Path | None, typer.Option(help="An operator's bundle. Default: $GPSL_BUNDLE.")]
RecordsOption = Annotated[
    Path | None, typer.Option(help="Holds a copy of each client's records directory, under its name.")
]
RunIdOption = Annotated[
    str | None,
    typer.Option("--run-id", "--run", help="The run's name, id or id prefix. Default: the last run."),
]


def run_audit(
    directory: DirectoryArgument = None,
    bundle: BundleOption = None,
    records: RecordsOption = None,
    run_id: RunIdOption = None,
    sample_id: Annotated[
        str | None, typer.Option(help="At a client, find the uses of this id or dataset index.")
    ] = None,
    state_dir: Annotated[Path | None, typer.Option(help="With --sample-id, the client's state.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the full result as JSON.")] = False,
) -> None:
    """Check a run's promises against the clients' records. Exits with 0 only if all of them hold."""
    import msgspec

    if sample_id is not None or state_dir is not None:
        if sample_id is None or state_dir is None or directory or bundle or run_id:
            raise ConfigurationError(
                "--sample-id and --state-dir go together, without DIR, --bundle or --run-id"
            )
        from gpsl.audit.sample_lookup import format_lookup, look_up_sample

        lookup = look_up_sample(sample_id, state_dir, records)
        typer.echo(msgspec.json.encode(lookup) if as_json else format_lookup(lookup))
        raise typer.Exit(lookup.get_exit_code())

    from gpsl.audit.run import format_audit

    result, _ = _audit_source(directory, bundle, records, run_id)
    typer.echo(msgspec.json.encode(result) if as_json else format_audit(result))
    raise typer.Exit(0 if result.passed else 1)


def write_report(
    directory: DirectoryArgument = None,
    output: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Default: report.html, in DIR if given.")
    ] = None,
    bundle: BundleOption = None,
    records: RecordsOption = None,
    run_id: RunIdOption = None,
    tensorboard_directory: Annotated[
        Path | None, typer.Option("--tensorboard", metavar="DIR", help="Also write TensorBoard event files.")
    ] = None,
) -> None:
    """Audit a run and write one self-contained HTML page."""
    from gpsl.audit.report.page import render_report
    from gpsl.audit.report.tensorboard import write_event_files
    from gpsl.storage.files import write_file_atomically

    output = output or (directory or Path()) / "report.html"
    target = resolve_output_file(output)
    result, history = _audit_source(directory, bundle, records, run_id)
    try:
        write_file_atomically(target, render_report(result, history).encode())
    except OSError as error:
        raise GpslError(f"cannot write --output {output}: {error.strerror}") from error
    typer.echo(f"Wrote {output} (audit {result.status})")
    if tensorboard_directory:
        try:
            typer.echo(f"Wrote {write_event_files(history, tensorboard_directory)}")
        except OSError as error:
            raise GpslError(
                f"cannot write --tensorboard {tensorboard_directory}: {error.strerror}"
            ) from error


def _audit_source(
    directory: Path | None, bundle: Path | None, records: Path | None, run_id: str | None
) -> tuple["AuditResult", "History"]:
    from gpsl.audit.checks.chain_check import measure_chain_sizes
    from gpsl.audit.ledger_file import read_ledger
    from gpsl.audit.run import audit_entries

    if records and not records.is_dir():
        raise ConfigurationError(f"--records {records} is not a directory")
    if directory and not bundle:
        return audit_entries(read_ledger(directory / "ledger"), records or directory / "records", run_id)
    if not directory and (bundle_name := bundle or os.environ.get("GPSL_BUNDLE")):
        earlier_chain_sizes = measure_chain_sizes(records) if records else None
        entries = load_operator(Path(bundle_name)).iterate_ledger()
        return audit_entries(entries, records, run_id, earlier_chain_sizes)
    raise ConfigurationError("pass either the output directory of a simulation or --bundle")
