"""The `gpsl` command. Each subcommand imports what it needs when it runs, so `--help` is fast."""

import functools
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import typer

from gpsl.cli import clients, coordinator, package, replicas, run
from gpsl.cli.audit import run_audit, write_report
from gpsl.cli.client import run_client
from gpsl.cli.common import print_lines
from gpsl.cli.evaluate import run_evaluate
from gpsl.cli.export import run_export
from gpsl.cli.init import run_init
from gpsl.cli.plan import run_plan
from gpsl.cli.reissue import run_reissue
from gpsl.cli.run_start import start_run
from gpsl.cli.simulate import run_simulate
from gpsl.cli.status import run_status
from gpsl.cli.tune import run_tune
from gpsl.cli.worker import run_worker
from gpsl.errors import GpslError
from gpsl.hash_seed import restart_with_fixed_hash_seed
from gpsl.logs import isolate_loggers
from gpsl.release import RELEASE
from gpsl.working_directory import pin_start_directory

app = typer.Typer(
    help="Parallel split learning with exact global batches.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)
app.command("simulate")(run_simulate)
app.command("plan")(run_plan)
app.command("tune")(run_tune)
app.command("init")(run_init)
app.command("reissue")(run_reissue)
app.add_typer(coordinator.app, name="coordinator")
app.add_typer(replicas.app, name="replicas")
app.command("worker")(run_worker)
app.command("client")(run_client)
app.add_typer(package.app, name="package")
app.add_typer(clients.app, name="clients")
app.add_typer(run.app, name="run")
app.command("status")(run_status)
app.command("evaluate")(run_evaluate)
app.command("export")(run_export)
app.command("audit")(run_audit)
app.command("report")(write_report)


def _pin_paths(command: Callable[..., None]) -> Callable[..., None]:
    """Make the path arguments of `command` absolute, and pin the start directory. A Task may leave it."""

    @functools.wraps(command)
    def run_command(**options: Any) -> None:
        with pin_start_directory():
            paths = {name: value.absolute() for name, value in options.items() if isinstance(value, Path)}
            command(**options | paths)

    return run_command


_TASK_COMMANDS = (
    run_simulate,
    run_plan,
    run_tune,
    run_worker,
    run_client,
    run_evaluate,
    run_export,
    start_run,
    package.check_package,
    coordinator.run_coordinator,
)
"""The commands that import the Task, or start a process that does."""
for _entry in (
    *app.registered_commands,
    *run.app.registered_commands,
    *package.app.registered_commands,
    coordinator.app.registered_callback,
):
    if _entry and _entry.callback and _entry.callback in _TASK_COMMANDS:
        _entry.callback = _pin_paths(_entry.callback)


def _print_release(is_requested: bool) -> None:
    if is_requested:
        print_lines(f"gpsl {RELEASE}")
        raise typer.Exit


@app.callback()
def _accept_options(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_release, is_eager=True, help="Print the release.")
    ] = False,
) -> None:
    pass


_SEEDED_COMMANDS = (["client"], ["simulate"], ["plan"], ["tune"], ["export"], ["run", "compare"])
"""The commands whose own process computes results with the Task."""


def main() -> None:
    if sys.argv[1:2] in _SEEDED_COMMANDS or sys.argv[1:3] in _SEEDED_COMMANDS:
        restart_with_fixed_hash_seed()
    # Unlike the default action, this runs the handlers that delete partial output, such as private keys.
    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))
    isolate_loggers()
    try:
        app()
    except GpslError as error:
        print_lines(*f"error: {error}".expandtabs(2).split("\n"), to_stderr=True)
        sys.exit(1)
