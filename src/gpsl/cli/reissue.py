"""`gpsl reissue`."""

from pathlib import Path
from typing import Annotated

import typer

from gpsl.cli.common import DEFAULT_TIMEOUT_S, OperatorBundleOption, TimeoutOption, load_operator, print_lines


def run_reissue(
    output_dir: Annotated[Path, typer.Option(metavar="DIR", help="A new directory.")],
    bundle: OperatorBundleOption,
    replica: Annotated[
        int | None,
        typer.Option(min=0, metavar="N", help="Write only this replica's bundle, with the same CA."),
    ] = None,
    state_dir: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR",
            help="Read the roster from this state directory of a replica, instead of asking the leader. "
            "--bundle may then be that replica's, even if it has expired.",
        ),
    ] = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Write a new CA and new bundles for an existing cluster, which keeps its state and its clients."""
    from msgspec.structs import replace

    from gpsl.consensus.replica_set import select_latest_set
    from gpsl.deployment.bundle import read_bundle_file
    from gpsl.deployment.provision import issue_replica_bundle, reissue_cluster
    from gpsl.deployment.roster import check_state_directory, read_committed_replicas, read_log, replay_roster
    from gpsl.processes import run_event_loop

    template = read_bundle_file(bundle)
    if state_dir is None:
        operator = load_operator(bundle, timeout_s)
        roster = replay_roster(run_event_loop(operator.read_ledger()))
        replicas = operator.replicas
    else:
        if template.clients:
            check_state_directory(state_dir, template.clients)
        roster = replay_roster(read_log(state_dir))
        replicas = select_latest_set(template.get_replicas(), read_committed_replicas(state_dir))
    if replica is not None:
        issue_replica_bundle(bundle, replica, roster.initial_clients, output_dir)
        print_lines(
            f"Wrote the bundle of replica {replica} to {output_dir}.",
            "Its earlier bundle stays valid. If that one has leaked, repeat this command without --replica.",
        )
        return
    template = replace(template, replicas=replicas)
    invalid_names = reissue_cluster(output_dir, template, roster.initial_clients, roster.current_clients)
    print_lines(
        f"Wrote a new CA and the bundles of {len(replicas.addresses)} replicas, "
        f"{len(roster.current_clients) - len(invalid_names)} clients and the operator to {output_dir}.",
        *(
            f"The roster's name {name!r} is not a valid client name, and got no bundle."
            for name in invalid_names
        ),
        "The cluster is unchanged. Old and new bundles refuse each other, so replace all of them:",
        "",
        f"1. Back up {output_dir / 'operator'}, which holds the only copy of the new CA key.",
        "2. If a run is in progress, run `gpsl run pause` with the old bundle.",
        "3. Stop all replicas, replace their bundles, and start them on the same state directories.",
        "4. Replace each client's bundle, and restart it on the same state directory.",
        "5. With the new operator's bundle, check `gpsl clients list`, and run `gpsl run resume`.",
    )
