"""`gpsl coordinator`."""

from pathlib import Path
from typing import Annotated

import typer

from gpsl.cli.common import OperatorBundleOption, exit_on_signals, load_operator, print_lines
from gpsl.errors import ConfigurationError, GpslError

DEFAULT_WORKER_PORT = 7402

app = typer.Typer(subcommand_metavar="[COMMAND]")


@app.callback(invoke_without_command=True)
def run_coordinator(
    context: typer.Context,
    bundle: Annotated[Path | None, typer.Option(metavar="DIR", help="This replica's bundle.")] = None,
    state_dir: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Holds the log and the model states.")
    ] = None,
    prefetch_dir: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR", help="Holds the rows that clients upload ahead. Default: in --state-dir."
        ),
    ] = None,
    device: Annotated[str, typer.Option(help="The trainer's PyTorch device.")] = "cpu",
    listen_host: Annotated[
        str, typer.Option(help="The host of the listening ports; :: is every IPv6 and IPv4 address.")
    ] = "::",
    worker_port: Annotated[
        int, typer.Option(min=1, max=65535, help="For `gpsl worker`. Open only with training.trainer_shards.")
    ] = DEFAULT_WORKER_PORT,
    gateways: Annotated[
        int | None, typer.Option(min=1, max=256, help="Gateway processes. Default: by clients and cores.")
    ] = None,
    metrics: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="Serve Prometheus metrics over plain HTTP.")
    ] = None,
    uses_local_task: Annotated[
        bool,
        typer.Option("--local-task", help="Import every Task from this host, and never a run's package."),
    ] = False,
    is_new_ledger: Annotated[
        bool,
        typer.Option(
            "--new-ledger", help="Let a single replica with a bundle from before 0.4.0 start empty."
        ),
    ] = False,
) -> None:
    """Run one replica of the coordinator until SIGTERM or SIGINT."""
    if context.invoked_subcommand:
        return
    if bundle is None or state_dir is None:
        context.fail(f"Missing option '{'--bundle' if bundle is None else '--state-dir'}'.")
    exit_on_signals()
    from gpsl.deployment.bundle import load_bundle
    from gpsl.deployment.roster import check_first_start, check_state_directory, update_grown_bundle
    from gpsl.logs import configure_logging
    from gpsl.processes import raise_descriptor_limit, run_event_loop
    from gpsl.replica.process import ReplicaConfig, serve_replica

    metrics_address = None if metrics is None else parse_address("--metrics", metrics)
    contents = load_bundle(bundle, "replica")
    if check_state_directory(state_dir, contents.clients):
        update_grown_bundle(state_dir, bundle, contents)
    elif not is_new_ledger:
        check_first_start(state_dir, contents)
    configure_logging("coordinator")
    raise_descriptor_limit()
    config = ReplicaConfig(str(bundle), str(state_dir), device, listen_host, gateways, metrics_address)
    config.uses_local_task, config.worker_port = uses_local_task, worker_port
    config.prefetch_directory = str(prefetch_dir) if prefetch_dir else None
    run_event_loop(serve_replica(config))


@app.command("override-recovery")
def override_recovery(
    replica: Annotated[int, typer.Option(min=0, metavar="N", help="The recovering replica's id.")],
    bundle: OperatorBundleOption,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
    accepted_loss_id: Annotated[
        str,
        typer.Option("--accept-loss", metavar="LOSS", help="Discard the commits that a refusal has named."),
    ] = "",
) -> None:
    """Let a restarted replica vote without hearing from the unreachable ones. This can lose commits."""
    from gpsl.deployment.recovery_override import collect_evidence, find_proven_losses
    from gpsl.processes import run_event_loop
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle)
    description = run_event_loop(operator.describe_replicas())
    if replica not in operator.addresses:
        raise ConfigurationError(
            f"--replica {replica}: the replicas are {operator.replicas.describe_voters()}"
        )
    print_lines(
        f"Now: {description}",
        f"Replica {replica} will vote without hearing from the unreachable replicas. If its state directory",
        "was wiped or restored from a backup, an unreachable replica may hold the only copy of committed",
        "steps. Those steps are then LOST, and clients that saw them refuse to continue the run.",
        "Starting the unreachable replicas has no such risk.",
    )
    if not is_confirmed:
        typer.confirm(f"Override the recovery of replica {replica}?", abort=True)
    reports = run_event_loop(collect_evidence(operator))
    client_count = len({name for report in reports for name in report.client_heads})
    print_lines(f"Clients that have reported their last commit: {client_count}.")
    losses = find_proven_losses(reports, replica)
    loss_id = ",".join(loss.loss_id for loss in losses)
    loss_description = "; ".join(loss.description for loss in losses)
    if losses and accepted_loss_id != loss_id:
        raise GpslError(
            f"the override would discard {loss_description}. Start or reconnect the replica that has them. "
            f"If it is lost for good, repeat this command with `--accept-loss {loss_id}`"
        )
    try:
        run_event_loop(operator.call_replica(replica, api.OverrideRecovery(loss_description)))
    except OSError as error:
        raise GpslError(f"replica {replica} is unreachable: {str(error) or 'no answer'}") from error
    print_lines(f"Replica {replica} now recovers from the reachable replicas only.")


def parse_address(option: str, text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not (host and port.isdecimal() and 1 <= int(port) <= 65535):
        raise ConfigurationError(f"{option} {text!r} must have the form HOST:PORT, such as 127.0.0.1:9400")
    return host.removeprefix("[").removesuffix("]"), int(port)
