"""`gpsl replicas`."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    OperatorBundleOption,
    TimeoutOption,
    call_leader,
    load_operator,
    print_lines,
)
from gpsl.errors import GpslError

if TYPE_CHECKING:
    from collections.abc import Callable

    from gpsl.consensus.replica_set import ReplicaSet
    from gpsl.deployment.operator import Operator
    from gpsl.protocol.operator_messages import OperatorRequest

POLL_INTERVAL_S = 0.1
DEFAULT_WAIT_TIMEOUT_S = 3600.0

app = typer.Typer(help="Change the replicas, or the build that may train.", no_args_is_help=True)


@app.command("change")
def run_change(
    cluster_path: Annotated[Path, typer.Argument(metavar="CLUSTER.toml")],
    output_dir: Annotated[Path, typer.Option(metavar="DIR", help="A new directory.")],
    bundle_dir: OperatorBundleOption,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Begin a change to the [[replicas]] of CLUSTER.toml, and write their bundles."""
    from gpsl.deployment.bundle import load_bundle
    from gpsl.deployment.cluster_file import load_cluster_file
    from gpsl.deployment.provision import issue_changed_bundles
    from gpsl.deployment.roster import replay_roster
    from gpsl.protocol import operator_messages as api

    bundle, addresses = load_bundle(bundle_dir, "operator"), load_cluster_file(cluster_path).replicas
    operator, request = load_operator(bundle_dir, timeout_s), api.ChangeReplicas(addresses)
    initial_clients = bundle.clients or replay_roster(operator.iterate_ledger()).initial_clients

    def commit_change() -> "ReplicaSet":
        return _wait_for_replicas(operator, request, lambda found: found.has_target(addresses), timeout_s)

    replicas = issue_changed_bundles(bundle_dir, commit_change, initial_clients, output_dir)
    print_lines(f"The change has begun. Wrote the bundles of {len(addresses)} replicas to {output_dir}:")
    for index, (replica_id, address) in enumerate(zip(replicas.target_ids, addresses, strict=True)):
        state = "kept" if replica_id in replicas.voter_ids else "ADDED"
        print_lines(
            f"  {output_dir / str(index)} -> {state} replica {replica_id} on {address.host} "
            f"(client port {address.client_port}, peer port {address.peer_port})"
        )
    print_lines(
        "",
        "1. Start each added replica with its bundle and an empty state directory.",
        "2. Run `gpsl replicas wait`. Keep every old replica running until it returns.",
        "3. Stop the removed replicas for good. The kept ones need no new bundle.",
        _describe_client_bundles(replicas),
    )


@app.command("wait")
def run_wait(
    bundle_dir: OperatorBundleOption,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0.1, metavar="SECONDS", help="How long to wait.")
    ] = DEFAULT_WAIT_TIMEOUT_S,
) -> None:
    """Wait until the change of the replicas is complete."""
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle_dir, timeout_s)
    replicas = _wait_for_replicas(operator, api.GetStatus(), lambda found: found.phase == "stable", timeout_s)
    print_lines(
        f"The cluster has the replicas {replicas.describe_voters()}. Stop any other for good.",
        _describe_client_bundles(replicas),
    )


@app.command("accept-build")
def accept_build(
    replica: Annotated[int, typer.Option(min=0, metavar="N", help="A replica that has the new build.")],
    bundle_dir: OperatorBundleOption,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Continue the run with the processor type and libraries of one replica, on record."""
    from gpsl.processes import run_event_loop
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle_dir, timeout_s)
    deadline = time.monotonic() + timeout_s
    while True:
        statuses = run_event_loop(operator.get_statuses())
        status = statuses.get(replica, "`gpsl status` does not list it")
        is_starting = isinstance(status, str) or status.is_loading_task or status.build is None
        if not is_starting or replica not in statuses or time.monotonic() > deadline:
            break
        time.sleep(POLL_INTERVAL_S)
    if isinstance(status, str) or status.build is None:
        cause = status if isinstance(status, str) else "its trainer has not started yet"
        raise GpslError(f"cannot read the build of replica {replica}: {cause}")
    call_leader(operator, api.AcceptBuild(replica, status.build), api.Done)
    print_lines(f"From now on, only replicas with this build train the run: {status.build}")
    if status.run and status.run.build == status.build:
        print_lines(
            f"note: the run already had this build; to load a changed Task, restart replica {replica} first",
            to_stderr=True,
        )


def _describe_client_bundles(replicas: "ReplicaSet") -> str:
    """A client needs a replica's id and its address. Release 0.2.0 moved replicas without new ids."""
    addresses = {i: replicas.addresses[i] for i in sorted(replicas.target_ids)}
    names = ", ".join(
        f"{address.host}:{address.client_port} as replica {i}" for i, address in addresses.items()
    )
    cause = (
        "older than a move of replica 0 by gpsl 0.2.0"
        if (oldest_id := min(replicas.target_ids)) == 0
        else f"older than a change that added or moved the oldest replica, now {oldest_id},"
    )
    return (
        f"Each client's bundle.json must list one of {names}. "
        f"Only a bundle {cause} can lack all of them. Replace such a bundle with `gpsl clients renew NAME`: "
        "its client cannot rejoin if it is offline now or loses its state directory."
    )


def _wait_for_replicas(
    operator: "Operator",
    request: "OperatorRequest",
    is_expected: "Callable[[ReplicaSet], bool]",
    timeout_s: float,
) -> "ReplicaSet":
    """Repeat `request` until the leader's status has a committed set that is expected."""
    from gpsl.processes import run_event_loop
    from gpsl.protocol.operator_messages import ReplicaStatus

    deadline = time.monotonic() + timeout_s
    while not (
        (replicas := call_leader(operator, request, ReplicaStatus).replicas) and is_expected(replicas)
    ):
        if time.monotonic() > deadline:
            raise GpslError(
                f"a change of the replicas is still in progress after {timeout_s:g} s; repeat this command: "
                f"{run_event_loop(operator.describe_replicas())}"
            )
        time.sleep(POLL_INTERVAL_S)
    return replicas
