"""The preconditions of a registration. Only the leader sees the roster to which the entry will apply."""

from gpsl.errors import GpslError
from gpsl.ledger.state import ClusterState, fold_client_name
from gpsl.protocol.operator_messages import RegisterClients
from gpsl.sampling.draws import MAX_CLIENTS


def check_registration(state: ClusterState, request: RegisterClients) -> None:
    """Raise `GpslError` unless `request` may change the roster of `state`, or repeats such a request."""
    entries = {fold_client_name(entry.name): entry for entry in state.clients}
    if len(entries.keys() | {fold_client_name(name) for name, _ in request.certificates}) > MAX_CLIENTS:
        raise GpslError(f"a cluster holds at most {MAX_CLIENTS} clients")
    for name, serial in request.certificates:
        entry = entries.get(fold_client_name(name))
        if entry is None:
            if request.purpose == "renew":
                raise GpslError(f"no client is named {name!r}; `gpsl clients list` shows the names")
            if serial in state.find_replacements():
                raise GpslError(f"it was revoked; `gpsl clients add` issues a new bundle for {name!r}")
        elif entry.name != name:
            raise GpslError(f"client {name!r} is already registered as {entry.name!r}")
        elif request.purpose != "admit" and not entry.serials:
            raise GpslError(f"client {name!r} is revoked; `gpsl clients add` readmits it")
        elif request.purpose == "add" and serial not in entry.serials:
            raise GpslError(f"client {name!r} is already registered with another bundle")
