"""`gpsl replicas`."""

from pathlib import Path
from typing import Annotated

import typer

from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    OperatorBundleOption,
    TimeoutOption,
    call_leader,
    load_operator,
    print_lines,
)

app = typer.Typer(help="Change the number or the addresses of the replicas.", no_args_is_help=True)


@app.command("change")
def run_change(
    cluster_path: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")],
    output_dir: Annotated[Path, typer.Option(metavar="DIR", help="A new directory.")],
    bundle_dir: OperatorBundleOption,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Write new bundles for the [[replicas]] of CLUSTER.toml, and update the operator's bundle."""
    from gpsl.deployment.bundle import load_bundle
    from gpsl.deployment.cluster_file import load_cluster_file
    from gpsl.deployment.provision import change_replicas
    from gpsl.deployment.replica_change import check_addresses, check_replica_counts
    from gpsl.deployment.roster import replay_roster
    from gpsl.processes import run_event_loop
    from gpsl.protocol import operator_messages as api

    bundle, replicas = load_bundle(bundle_dir, "operator"), load_cluster_file(cluster_path).replicas
    operator, old_count, new_count = load_operator(bundle_dir, timeout_s), len(bundle.replicas), len(replicas)
    check_addresses(bundle.replicas, replicas)
    if new_count != old_count:  # The bundle may be ahead of the cluster, after an interrupted change.
        old_count = call_leader(operator, api.GetStatus(), api.ReplicaStatus).replica_count
        check_replica_counts(old_count, new_count)
    initial_clients = bundle.clients or replay_roster(run_event_loop(operator.read_ledger())).initial_clients
    change_replicas(bundle_dir, replicas, initial_clients, output_dir)
    print_lines(
        f"Wrote the bundles of {new_count} replicas to {output_dir}, and their addresses to {bundle_dir}.",
        *(
            f"     {output_dir / str(index)} -> {replica.host} "
            f"(client port {replica.client_port}, peer port {replica.peer_port})"
            for index, replica in enumerate(replicas)
        ),
        "The cluster changes when you install them. Clients need no new bundle.",
        "",
        "1. Start each added replica with its bundle and an empty state directory.",
        "2. Restart each existing replica with its new bundle and its own state directory, in any order.",
        "   Stop one that moves for good before you start it at its new address.",
        f"   Training may stop until all {new_count} run with their new bundles.",
        "3. Wait until `gpsl status` shows no problem. Then stop each removed replica, and back up",
        f"   {bundle_dir} again.",
    )
