"""Each client's traffic, and the time that training has waited for it."""

import heapq
from collections.abc import Iterable

import msgspec

from gpsl.ledger.commands.base import BaseCommand


class ClientActivity(msgspec.Struct, frozen=True, array_like=True, gc=False):
    waited_s: float = 0.0
    """The client's share of the time in which training waited for clients."""
    uploaded_bytes: int = 0
    downloaded_bytes: int = 0


class LeadSummary(msgspec.Struct, frozen=True):
    """For how many steps the stored rows would have lasted, in an interval that ends after `step`."""

    step: int
    min_lead_steps: int
    mean_lead_steps: int
    limiting_clients: list[int]
    """The clients that most often had the least lead."""


class RecordActivity(BaseCommand, frozen=True, tag="RecordActivity"):
    activities: dict[int, ClientActivity]
    """By client, since the leader's previous record. They never affect training."""
    lead: LeadSummary | None = None
    """None unless clients have uploaded ahead since that record."""


def add_activities(
    totals: dict[int, ClientActivity], additions: Iterable[tuple[int, ClientActivity]]
) -> None:
    for client, addition in additions:
        total = totals.get(client)
        totals[client] = (
            addition
            if total is None
            else ClientActivity(
                total.waited_s + addition.waited_s,
                total.uploaded_bytes + addition.uploaded_bytes,
                total.downloaded_bytes + addition.downloaded_bytes,
            )
        )


def rank_activities(
    activities: dict[int, ClientActivity], max_count: int | None = None
) -> list[tuple[int, ClientActivity]]:
    """Return the clients that training waited for longest first."""
    return heapq.nsmallest(
        max_count or len(activities), activities.items(), key=lambda item: (-item[1].waited_s, item[0])
    )
