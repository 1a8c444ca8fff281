"""`gpsl init`."""

import shlex
from pathlib import Path
from typing import Annotated

import typer

from gpsl.cli.common import print_lines
from gpsl.errors import ConfigurationError


def run_init(
    cluster_path: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")],
    clients_path: Annotated[
        Path, typer.Option("--clients", metavar="FILE", help="A CSV file with a `name` column.")
    ],
    output_dir: Annotated[Path, typer.Option(metavar="DIR", help="A new directory.")] = Path("bundles"),
) -> None:
    """Create a certificate authority, and the bundles of the replicas, clients, workers and operator."""
    from gpsl.deployment.cluster_file import load_cluster_file, read_client_names
    from gpsl.deployment.provision import provision_cluster
    from gpsl.sampling.draws import MAX_CLIENTS
    from gpsl.settings import split_task_name

    cluster_file = load_cluster_file(cluster_path)
    split_task_name(cluster_file.training.task)  # Every client's bundle names it.
    names = read_client_names(clients_path)
    if len(names) > MAX_CLIENTS:
        raise ConfigurationError(f"{clients_path} lists {len(names)} clients; the limit is {MAX_CLIENTS}")
    provision_cluster(
        output_dir,
        cluster_file.replicas,
        names,
        cluster_file.training.task,
        cluster_file.cluster.election_timeout_ms,
        settings=cluster_file.get_run_settings(),
    )
    print_lines(
        f"Wrote the bundles of {len(cluster_file.replicas)} replicas, {len(names)} clients "
        f"and the operator to {output_dir}.",
        f"The clients will serve only the task {cluster_file.training.task}.",
        "Each bundle holds a private key. Copy it to its own host only, over a secure channel.",
        "",
        "1. On every replica's host, run: gpsl coordinator --bundle DIR --state-dir DIR",
        *(
            f"     {output_dir / 'replicas' / str(index)} -> {replica.host} "
            f"(client port {replica.client_port}, peer port {replica.peer_port})"
            for index, replica in enumerate(cluster_file.replicas)
        ),
        f"   With training.trainer_shards, on every worker's host, with {output_dir / 'worker'}, run:",
        "     gpsl worker --bundle DIR --state-dir DIR",
        f"2. At every client, with {output_dir / 'clients' / 'NAME'}, run:",
        "     gpsl client --check --bundle DIR --data-dir DIR",
        "     gpsl client --bundle DIR --state-dir DIR --data-dir DIR",
        f"3. Back up {output_dir / 'operator'}, which holds the only copy of the CA key. Then run:",
        f"     export GPSL_BUNDLE={shlex.quote(str(output_dir.absolute() / 'operator'))}",
        "     gpsl status",
        f"     gpsl run start {shlex.quote(str(cluster_path))}",
    )
