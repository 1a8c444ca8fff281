"""`gpsl reissue`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import DEFAULT_TIMEOUT_S, TimeoutOption, load_operator, print_lines
from gpsl.errors import ConfigurationError

if TYPE_CHECKING:
    from gpsl.deployment.operator import Operator
    from gpsl.deployment.roster import Roster


def run_reissue(
    output_dir: Annotated[Path, typer.Option(metavar="DIR", help="A new directory.")],
    bundle: Annotated[
        Path | None, typer.Option(envvar="GPSL_BUNDLE", metavar="DIR", help="The operator's bundle.")
    ] = None,
    replica: Annotated[
        int | None,
        typer.Option(min=0, metavar="N", help="Write only this replica's bundle, with the same CA."),
    ] = None,
    state_dir: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR",
            help="On a replica's host: write no key, but only the file for --description, from this state "
            "directory. --bundle may then be that replica's, even if it has expired.",
        ),
    ] = None,
    description_path: Annotated[
        Path | None,
        typer.Option("--description", metavar="FILE", help="Read this file instead of asking the leader."),
    ] = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Write a new CA and new bundles for an existing cluster, which keeps its state and its clients."""
    from msgspec.structs import replace

    from gpsl.deployment.bundle import read_bundle_file
    from gpsl.deployment.cluster_description import check_description, export_description, read_description
    from gpsl.deployment.operator import NoLeaderError
    from gpsl.deployment.provision import issue_replica_bundle, reissue_cluster
    from gpsl.deployment.revocation_file import read_revocations
    from gpsl.deployment.roster import Roster, replay_roster
    from gpsl.processes import run_event_loop

    def require_bundle() -> Path:
        if bundle is None:
            raise ConfigurationError("pass --bundle; only a new CA from --description needs none")
        return bundle

    if state_dir:
        if description_path or replica is not None:
            raise ConfigurationError(
                "--state-dir writes no bundle; pass --description and --replica on the operator's host"
            )
        path = export_description(require_bundle(), state_dir, output_dir)
        print_lines(
            f"Wrote {path}, which holds no key. No replica may see the new CA's key, so copy this file to",
            f"the operator's host, and run there: gpsl reissue --description {path.name} --output-dir DIR",
        )
        return
    if description_path:
        description = read_description(description_path)
        template, roster = description.template, description.roster
        if bundle and _has_same_cluster(bundle, roster):
            roster = roster.apply_revocations(read_revocations(bundle))
            if valid_operator := _load_valid_operator(bundle, timeout_s):
                check_description(replace(description, roster=roster), valid_operator)
    else:
        operator = load_operator(require_bundle(), timeout_s)
        template = read_bundle_file(require_bundle())
        try:
            roster = replay_roster(operator.iterate_ledger(), read_revocations(require_bundle()))
        except NoLeaderError:  # The others may be waiting for the replica that has lost its bundle.
            if replica is None or not template.clients:
                raise
            if all(isinstance(status, str) for status in run_event_loop(operator.get_statuses()).values()):
                raise  # The bundle's set of replicas may be obsolete.
            roster = Roster(template.clients, [], read_revocations(require_bundle()))
        template = replace(template, replicas=operator.replicas)
    if replica is not None:
        issue_replica_bundle(
            require_bundle(),
            replica,
            template.get_replicas(),
            roster.initial_clients,
            output_dir,
            roster.revocations,
        )
        print_lines(
            f"Wrote the bundle of replica {replica} to {output_dir}.",
            "Its earlier bundle stays valid. If that one has leaked, remove the replica with "
            "`gpsl replicas change`, and add it again in a second change.",
        )
        return
    invalid_names = reissue_cluster(
        output_dir, template, roster.initial_clients, roster.current_clients, roster.revocations
    )
    print_lines(
        f"Wrote a new CA and the bundles of {len(template.get_replicas().addresses)} replicas, "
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
        "   Runs with a Task package need `gpsl run sign-task` first.",
    )


def _has_same_cluster(bundle: Path, roster: "Roster") -> bool:
    """`GPSL_BUNDLE` may still name a lost bundle."""
    from gpsl.deployment.bundle import read_bundle_file

    try:
        return read_bundle_file(bundle).clients in ([], roster.initial_clients)
    except ConfigurationError:
        return False


def _load_valid_operator(bundle: Path, timeout_s: float) -> "Operator | None":
    try:
        return load_operator(bundle, timeout_s)
    except ConfigurationError:  # It has expired, or is incomplete.
        return None
