"""Chooses the command that ends a wait for clients before its timeout, which is 24 hours with a row store."""

import re
from collections.abc import Set
from typing import NamedTuple

from gpsl.ledger.run_state import RunState
from gpsl.replica.coordinator.membership.drop_guard import GuardedLoss
from gpsl.replica.coordinator.run_leader import RunLeader

MIN_WAIT_S = 10.0
"""Clients reconnect within this time after a failover or a restart."""
MIN_CONNECTED_WAIT_S = 60.0
"""Applies to clients that have a session and no problem, because they may be loading samples."""
_LOST_COMMITS = re.compile(r"\b(this|the) client saw\b")
"""Matches the problems of `gpsl.client.connection` and the gateway's refusal. They have no error code."""


class Remedy(NamedTuple):
    text: str
    loss: GuardedLoss | None = None


NO_REMEDY = Remedy("")


def find_remedy(leader: RunLeader, awaited_clients: Set[int], waiting_s: float) -> Remedy:
    """`accept-loss` names no client, so it must spare one that is only slow, and every sealed window."""
    run = leader.run
    if not awaited_clients or waiting_s < MIN_WAIT_S or run.is_stopped:
        return NO_REMEDY
    is_healthy = all(c in leader.sessions and c not in leader.membership.problems for c in awaited_clients)
    retried_counts = leader.reports.count_retried_samples(leader.environment.get_time() - MIN_WAIT_S)
    if is_healthy and not retried_counts and waiting_s < MIN_CONNECTED_WAIT_S:
        return NO_REMEDY
    if run.is_finished:
        return Remedy("`gpsl run stop` ends the wait")
    other_clients = awaited_clients - leader.reports.count_retried_samples().keys()
    absent_clients = [c for c in sorted(other_clients) if leader.sessions.get_absence_s(c) >= MIN_WAIT_S]
    if (absent_clients or retried_counts) and not run.sealed_windows:
        loss = GuardedLoss("", absent_clients, retried_sample_counts=retried_counts)
        return Remedy("`gpsl run accept-loss` ends the wait", loss)
    if not (absent_clients or retried_counts) and awaited_clients <= leader.reports.get_retrying_clients():
        return NO_REMEDY  # Their retries are accepted, or have just begun.
    return Remedy("`gpsl clients drop` ends the wait")


def describe_lost_commits(leader: RunLeader, blocking_clients: Set[int]) -> str:
    """Return the way on if the run needs clients that saw commits which its ledger lacks.

    Those clients never join this run again, so accepting their loss would drop all of their samples.
    """
    problems = leader.membership.problems
    refusing_clients = {
        client for client in blocking_clients if _LOST_COMMITS.search(problems.get(client, ""))
    }
    if not refusing_clients:
        return ""
    return (
        f"{len(refusing_clients):,} of its clients refuse this run: they saw commits that the leader does "
        "not have, as after a restore from a backup. If a newer backup exists, restore it. Otherwise run "
        "`gpsl export`, `gpsl run stop`, and `gpsl run start --initial-weights` with the exported file"
    )


def describe_remedy(run: RunState, remedy: Remedy) -> str:
    """With a row store, an operator expects that offline clients hold no step."""
    bypasses_store = run.settings.training.max_prefetch_bytes and run.schedule and run.schedule.trains_client
    if not (bypasses_store and remedy.loss and remedy.loss.absent_clients):
        return remedy.text
    return f"{remedy.text}, and so does having all clients online together while the client layers train"
