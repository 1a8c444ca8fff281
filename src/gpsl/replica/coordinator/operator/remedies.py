"""Chooses the command that ends a wait for clients before its timeout, which is 24 hours with a row store."""

from collections.abc import Set
from typing import NamedTuple

from gpsl.replica.coordinator.membership.drop_guard import GuardedLoss
from gpsl.replica.coordinator.run_leader import RunLeader

MIN_WAIT_S = 10.0
"""Clients reconnect within this time after a failover or a restart."""


class Remedy(NamedTuple):
    text: str
    loss: GuardedLoss | None = None


NO_REMEDY = Remedy("")


def find_remedy(leader: RunLeader, awaited_clients: Set[int], waiting_s: float) -> Remedy:
    """`accept-loss` names no client, so it must spare one that is only slow, and every sealed window."""
    run = leader.run
    if not awaited_clients or waiting_s < MIN_WAIT_S or run.is_stopped:
        return NO_REMEDY
    if run.is_finished:
        return Remedy("`gpsl run stop` ends the wait")
    retrying_clients = leader.reports.get_retrying_clients()
    unreadable_clients = [c for c in retrying_clients if not leader.reports.is_any_loss_accepted(c)]
    absent_clients = [
        c for c in sorted(awaited_clients) if not (c in leader.sessions or c in unreadable_clients)
    ]
    if (absent_clients or unreadable_clients) and not run.sealed_windows:
        loss = GuardedLoss("", absent_clients, unreadable_clients=unreadable_clients)
        return Remedy("`gpsl run accept-loss` ends the wait", loss)
    if not (absent_clients or unreadable_clients) and awaited_clients <= set(retrying_clients):
        return NO_REMEDY  # Their next retry ends it.
    return Remedy("`gpsl clients drop` ends the wait")
