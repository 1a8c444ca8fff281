"""`gpsl worker`."""

from pathlib import Path
from typing import Annotated

import typer

from gpsl.cli.common import exit_on_signals
from gpsl.cli.coordinator import DEFAULT_WORKER_PORT, parse_address


def run_worker(
    bundle: Annotated[Path, typer.Option(metavar="DIR", help="The worker bundle, which all workers share.")],
    state_dir: Annotated[
        Path, typer.Option(metavar="DIR", help="Holds the run's Task package, and no rows.")
    ],
    device: Annotated[str, typer.Option(help="The PyTorch device, of the replicas' kind.")] = "cpu",
    replicas: Annotated[
        list[str] | None,
        typer.Option(
            "--replica",
            metavar="HOST:PORT",
            help=f"Repeat it for each replica. Default: the bundle's hosts, port {DEFAULT_WORKER_PORT}.",
        ),
    ] = None,
) -> None:
    """Compute shards of the runs with training.trainer_shards, until SIGTERM or SIGINT."""
    exit_on_signals()
    from gpsl.deployment.bundle import load_bundle
    from gpsl.logs import configure_logging
    from gpsl.processes import raise_descriptor_limit
    from gpsl.replica.trainer.shards.worker import WorkerConfig, serve_worker

    hosts = (address.host for address in load_bundle(bundle, "worker").replicas.addresses.values())
    addresses = [parse_address("--replica", text) for text in replicas or ()]
    addresses = addresses or [(host, DEFAULT_WORKER_PORT) for host in hosts]
    configure_logging("worker")
    raise_descriptor_limit()
    serve_worker(WorkerConfig(str(bundle), str(state_dir), list(dict.fromkeys(addresses)), device))
