"""`gpsl clients`: changes the roster of a live cluster."""

import itertools
import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    JsonOption,
    OperatorBundleOption,
    TimeoutOption,
    call_leader,
    format_table,
    load_operator,
    print_json,
    print_lines,
)
from gpsl.errors import ConfigurationError, GpslError

if TYPE_CHECKING:
    from gpsl.deployment.operator import Operator
    from gpsl.protocol.operator_messages import ChangeRequest, ClientStatus, RegistrationPurpose

app = typer.Typer(help="Add, renew, revoke, drop and list clients.", no_args_is_help=True)

NameArgument = Annotated[str, typer.Argument(metavar="NAME")]
OutputDirOption = Annotated[
    Path | None,
    typer.Option(metavar="DIR", help="Receives the new bundle. Default: clients/NAME beside --bundle."),
]


@app.command("add")
def add_client(
    context: typer.Context,
    name: NameArgument,
    bundle: OperatorBundleOption,
    output_dir: OutputDirOption = None,
    is_issue_only: Annotated[
        bool, typer.Option("--issue-only", help="Write the bundle without registering it.")
    ] = False,
    issued_dir: Annotated[
        Path | None, typer.Option("--issued", metavar="DIR", help="Register a bundle that was issued before.")
    ] = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Issue a bundle for a new client and register it, or readmit a dropped or revoked client."""
    from gpsl.deployment.client_names import validate_client_name

    if issued_dir and (output_dir or is_issue_only):
        context.fail("--issued excludes --output-dir and --issue-only.")
    name = validate_client_name(name)
    operator = load_operator(bundle, timeout_s)
    client = _find_client(fetch_clients(operator), name)
    name = client.name if client else name
    if issued_dir:
        _check_issued_bundle(bundle, directory := issued_dir, name)
    elif client and not _is_excluded_by_operator(operator, client):
        raise GpslError(f"client {name!r} is already registered; `gpsl clients renew` issues a new bundle")
    else:
        directory = _issue_bundle(bundle, name, output_dir)
    if is_issue_only:
        print_lines(f"It is not registered. To register it: {_format_register_command(name, directory)}")
        return
    _register_certificate(operator, directory, "admit" if client else "add")
    print_lines(f"{'Readmitted' if client else 'Registered'} {name!r}.")


@app.command("renew")
def renew_client(
    name: NameArgument,
    bundle: OperatorBundleOption,
    output_dir: OutputDirOption = None,
    revokes_old: Annotated[
        bool, typer.Option("--revoke-old", help="Refuse the client's earlier certificates from now on.")
    ] = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Issue and register a new bundle for a client. Its first use revokes the earlier certificates."""
    operator = load_operator(bundle, timeout_s)
    client = require_client(fetch_clients(operator), name)
    if client.state == "revoked":
        raise GpslError(f"client {client.name!r} is revoked; `gpsl clients add` readmits it")
    _register_certificate(operator, _issue_bundle(bundle, client.name, output_dir), "renew", revokes_old)
    outcome = "are revoked" if revokes_old else "stay valid until it connects with the new one"
    print_lines(f"Renewed {client.name!r}. Its earlier certificates {outcome}.")


@app.command("revoke")
def revoke_client(
    name: NameArgument, bundle: OperatorBundleOption, timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S
) -> None:
    """Refuse all of a client's certificates, and drop its unused samples from the current run."""
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    name = require_client(fetch_clients(operator), name).name
    _exclude_clients("Revoked", operator, api.RevokeClient(name), [name])


@app.command("drop")
def drop_clients(
    context: typer.Context,
    bundle: OperatorBundleOption,
    names: Annotated[list[str] | None, typer.Argument(metavar="[NAME]...")] = None,
    is_timed_out: Annotated[
        bool,
        typer.Option(
            "--timed-out", help="Drop the clients that the drop guard waits for, until they return."
        ),
    ] = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Remove clients from the current run, on record. Their certificates stay valid for the next run."""
    from gpsl.protocol import operator_messages as api

    if bool(names) == is_timed_out:
        context.fail("Give either client names or --timed-out.")
    operator = load_operator(bundle, timeout_s)
    if names:
        clients = fetch_clients(operator)
        names = [require_client(clients, name).name for name in names]
        request: api.ChangeRequest = api.DropClients(names)
    else:
        status = call_leader(operator, api.GetStatus(), api.ReplicaStatus)
        if not (status.run and (leader := status.leader) and leader.timed_out_clients):
            raise GpslError("the drop guard waits for no client; `gpsl status` shows what delays the run")
        names = leader.timed_out_clients
        request = api.AcceptLoss(api.GuardedLoss(names), run_id=status.run.run_id)
    _exclude_clients("Dropped", operator, request, names)


@app.command("accept-inputs")
def accept_inputs(
    name: NameArgument, bundle: OperatorBundleOption, timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S
) -> None:
    """Train on a client's inputs for the rest of the run, although they exceed max_input_ratio."""
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    name = require_client(fetch_clients(operator), name).name
    call_leader(operator, api.AcceptInputs([name]), api.Done)
    print_lines(f"Accepted the inputs of {name!r}.")


@app.command("list")
def list_clients(
    bundle: OperatorBundleOption, is_json: JsonOption = False, timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S
) -> None:
    """List the clients, with their sample counts in the current epoch."""
    clients = list(fetch_clients(load_operator(bundle, timeout_s)).values())
    if is_json:
        print_json(clients)
        return
    rows = [
        [
            client.name,
            client.state,
            "yes" if client.is_connected else "no",
            *(f"{count:,}" for count in (client.sample_count, client.used_samples, client.dropped_samples)),
            f"{client.certificate_expires_at:%Y-%m-%d}" if client.certificate_expires_at else "-",
            client.release or "-",
            client.task_digest or "-",
        ]
        for client in clients
    ]
    header = ["NAME", "STATE", "SESSION", "SAMPLES", "USED", "DROPPED", "EXPIRES", "RELEASE", "TASK"]
    print_lines(*format_table([header, *rows]))


def fetch_clients(operator: "Operator") -> "dict[str, ClientStatus]":
    """Return the roster, keyed by folded name."""
    from gpsl.ledger.state import fold_client_name
    from gpsl.protocol import operator_messages as api

    clients = call_leader(operator, api.ListClients(), api.ClientList).clients
    return {fold_client_name(client.name): client for client in clients}


def _find_client(clients: "dict[str, ClientStatus]", name: str) -> "ClientStatus | None":
    from gpsl.deployment.client_names import validate_client_name
    from gpsl.ledger.state import fold_client_name

    return clients.get(fold_client_name(validate_client_name(name)))


def require_client(clients: "dict[str, ClientStatus]", name: str) -> "ClientStatus":
    if client := _find_client(clients, name):
        return client
    raise GpslError(f"no client is named {name!r}; `gpsl clients list` shows the names")


def _is_excluded_by_operator(operator: "Operator", client: "ClientStatus") -> bool:
    """Return whether an operator has revoked the client, or dropped it from a run that can go on."""
    from gpsl.protocol import operator_messages as api

    if client.is_dropped_from_suspended_run:
        return True
    if client.state != "departed":
        return client.state == "revoked"
    run = call_leader(operator, api.GetStatus(), api.ReplicaStatus).run
    if run is None or run.phase == "stopped":
        return False
    return any(
        departure.client == client.name and departure.reason == "operator" for departure in run.departures
    )


def _issue_bundle(operator_dir: Path, name: str, output_dir: Path | None) -> Path:
    from gpsl.deployment.provision import issue_client_bundle

    if output_dir is None:
        # No client name contains "@".
        candidates = itertools.chain([name], (f"{name}@{number}" for number in itertools.count(2)))
        paths = (operator_dir.resolve().parent / "clients" / candidate for candidate in candidates)
        output_dir = next(path for path in paths if not path.exists())
    issue_client_bundle(operator_dir, name, output_dir)
    print_lines(f"Wrote the bundle {output_dir}")
    return output_dir


def _check_issued_bundle(operator_dir: Path, issued_dir: Path, name: str) -> None:
    from gpsl.deployment.bundle import load_bundle

    issued, operator = load_bundle(issued_dir, "client"), load_bundle(operator_dir, "operator")
    if issued.credentials.ca_path.read_bytes() != operator.credentials.ca_path.read_bytes():
        raise ConfigurationError(f"--issued {issued_dir} is a bundle of another cluster")
    if issued.identity.name != name:
        raise ConfigurationError(
            f"--issued {issued_dir} is the bundle of {issued.identity.name!r}, not {name!r}"
        )


def _register_certificate(
    operator: "Operator",
    directory: Path,
    purpose: "RegistrationPurpose",
    revokes_others: bool = False,
) -> None:
    from gpsl.deployment.bundle import read_bundle_file
    from gpsl.deployment.operator import RequestFailedError
    from gpsl.protocol import operator_messages as api

    issued = read_bundle_file(directory)
    certificates = [(issued.identity.name, issued.identity.serial)]
    request = api.RegisterClients(certificates, revokes_others, purpose, expires_at=issued.expires_at)
    try:
        call_leader(operator, request, api.Done)
    except RequestFailedError as error:
        raise GpslError(f"the bundle {directory} is not valid: {error}") from error
    except GpslError as error:
        # The request may have committed, so the bundle is kept. Registering it again is harmless.
        error_hint = (
            "repeat this command"
            if purpose == "renew"
            else f"run: {_format_register_command(issued.identity.name, directory)}"
        )
        raise GpslError(f"the registration is not confirmed ({error}); {error_hint}") from error
    if revokes_others or purpose == "admit":
        fetch_clients(operator)  # Any later request copies the changed revocations to the bundle.


def _format_register_command(name: str, directory: Path) -> str:
    return shlex.join(["gpsl", "clients", "add", name, "--issued", str(directory)])


def _exclude_clients(verb: str, operator: "Operator", request: "ChangeRequest", names: list[str]) -> None:
    from gpsl.protocol import operator_messages as api

    previous_run = call_leader(operator, api.GetStatus(), api.ReplicaStatus).run
    call_leader(operator, request, api.Done)
    clients = {client.name: client for client in fetch_clients(operator).values()}
    print_lines(
        *(
            f"{verb} {name!r}; {clients[name].dropped_samples:,} of its samples in this epoch are dropped."
            for name in names
        )
    )
    run = call_leader(operator, api.GetStatus(), api.ReplicaStatus).run
    if run and previous_run and (sample_count := run.discarded_samples - previous_run.discarded_samples) > 0:
        print_lines(
            f"Sealed windows could not be repeated, so their {sample_count:,} samples are dropped, "
            "including those of the other clients."
        )
