"""The `gpsl` command. Each subcommand imports what it needs when it runs, so `--help` is fast."""

import sys

import typer

from gpsl.cli.simulate import run_simulate
from gpsl.errors import GpslError

app = typer.Typer(
    help="Parallel split learning with exact global batches.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)
app.command("simulate")(run_simulate)
app.command("x")(run_simulate)


def main() -> None:
    try:
        app()
    except GpslError as error:
        typer.echo(f"error: {error}", err=True)
        sys.exit(1)
