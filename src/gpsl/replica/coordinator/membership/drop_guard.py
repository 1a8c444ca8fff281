"""The drop guard: the one rule for every loss of samples that no operator ordered and no client announced.

A client's holdings are the largest sample count that it has reported in this run. An epoch loses:
- all holdings of an absent client, which timed out, changed its sample list or sends other tensor types;
- a client's shortfall, if its sample list is shorter than its holdings;
- the samples that stay dropped after an absent client's return, as far as they exceed the used samples of
  the clients that are absent now;
- unreadable samples.

With f = `max_drop_fraction`, a loss needs the operator if any of these holds:
- An absent client's holdings are unknown.
- More than one client, and more than f of the clients, are absent or short of more than f of their holdings.
- More than f of the samples are lost.
- More than `ALLOWED_UNREADABLE_SAMPLES` and more than f of one client's holdings are unreadable.

What an operator has accepted no longer counts.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

from gpsl.ledger.commands import GUARDED_REASONS, get_sample_counts
from gpsl.ledger.epoch import Epoch
from gpsl.ledger.run_state import RunState

ALLOWED_UNREADABLE_SAMPLES = 5


class GuardedLoss(NamedTuple):
    """A loss that needs the operator."""

    reason: str
    absent_clients: Collection[int] = ()
    missing_sample_counts: Mapping[int, int] = {}
    unreadable_clients: Collection[int] = ()
    """The clients whose further unreadable samples may not be dropped."""
    sealed_attempt: int = 0
    """If not 0, the loss is that of the sealed windows, and this attempt has sealed the first."""
    retried_sample_counts: Mapping[int, int] = {}
    """The estimated number of unreadable samples that each client is retrying."""


def check_departures(run: RunState, clients: Collection[int]) -> GuardedLoss | None:
    """Return the loss if `clients` may not depart from the current epoch."""
    if run.epoch and run.next_epoch_index == run.settings.training.epochs:
        # No epoch lacks the samples of a new client, which could only lend some to the last step.
        clients = [client for client in clients if run.epoch.get_allocation(client)]
    return _check_current_epoch(run, clients, {}) if clients else None


def check_unreadable_samples(run: RunState, client: int, counts: Mapping[int, int]) -> GuardedLoss | None:
    """Return the loss if `counts` more samples of each client may not be dropped. `client` is then held."""
    loss = _check_current_epoch(run, (), counts)
    return loss and loss._replace(unreadable_clients=[client])


def check_opening(
    run: RunState, sample_counts: Mapping[int, int], departing_clients: Collection[int]
) -> GuardedLoss | None:
    """Return the loss if the next epoch may not open with `sample_counts` less `departing_clients`."""
    if run.next_epoch_index == run.settings.training.epochs:
        return check_departures(run, departing_clients)
    absent_clients = (_find_absent_clients(run) - sample_counts.keys()) | set(departing_clients)
    return _check_loss(run, run.max_sample_counts, sample_counts, absent_clients, {})


def check_admission(run: RunState, client: int, sample_count: int) -> GuardedLoss | None:
    """Return the loss if `client` may not enter the current epoch with a list of `sample_count` samples."""
    if sample_count >= run.max_sample_counts.get(client, 0):
        return None
    return _check_current_epoch(run, (), {}, {client: sample_count})


def exceeds_drop_fraction(
    fraction: float, affected_count: int, client_count: int, lost_count: int, pool_size: int
) -> bool:
    """Return whether a loss of `lost_count` samples that affects `affected_count` clients is too large."""
    return affected_count > max(1, fraction * client_count) or lost_count > fraction * pool_size


def _find_absent_clients(run: RunState) -> set[int]:
    return {client for client, departure in run.departures.items() if departure.reason in GUARDED_REASONS}


def _check_current_epoch(
    run: RunState,
    departing_clients: Collection[int],
    unreadable_counts: Mapping[int, int],
    admitted_counts: Mapping[int, int] = {},
) -> GuardedLoss | None:
    absent_clients, epoch = _find_absent_clients(run), run.epoch
    if epoch is None or run.is_epoch_provisional:
        expected_counts = {c: count for c, count in run.max_sample_counts.items() if c not in run.departures}
        return _check_loss(
            run, run.max_sample_counts, expected_counts, absent_clients.union(departing_clients), {}
        )
    # Samples and clients that were reported after the epoch began enter the next one, so this one lacks none.
    max_sample_counts = {
        client: count
        for client, count in enumerate(epoch.max_sample_counts.tolist())
        if client in run.max_sample_counts
        and (count or epoch.allocations[client] or not run.max_sample_counts[client])
    }
    absent_clients = (absent_clients & max_sample_counts.keys()).union(
        departing_clients
    ) - admitted_counts.keys()
    total_counts = Counter(unreadable_counts)
    total_counts.update(run.get_unreadable_counts())
    sample_counts = get_sample_counts(epoch.allocations) | dict(admitted_counts)
    return _check_loss(
        run, run.max_sample_counts | max_sample_counts, sample_counts, absent_clients, total_counts, epoch
    )


def _check_loss(
    run: RunState,
    known_sample_counts: Mapping[int, int],
    sample_counts: Mapping[int, int],
    absent_clients: set[int],
    unreadable_counts: Mapping[int, int],
    epoch: Epoch | None = None,
) -> GuardedLoss | None:
    """`sample_counts` has the epoch's members."""
    fraction = run.settings.cluster.max_drop_fraction
    max_sample_counts = {
        client: known_sample_counts[client] for client in absent_clients & known_sample_counts.keys()
    }
    max_sample_counts |= {
        client: max(count, known_sample_counts.get(client, 0)) for client, count in sample_counts.items()
    }
    missing_sample_counts = {
        client: max_sample_counts[client] - count
        for client, count in sample_counts.items()
        if count < max_sample_counts[client] and client not in absent_clients
    }
    missing = _subtract_accepted(missing_sample_counts, run.accepted_missing_counts)
    unreadable = _subtract_accepted(
        {c: n for c, n in unreadable_counts.items() if c not in absent_clients and c not in run.departures},
        run.accepted_unreadable_counts,
    )
    absent_count = sum(max_sample_counts.get(client, 0) for client in absent_clients)
    missed_count = 0
    if epoch:
        returned_count = sum(n for c, n in epoch.guarded_missed_counts.items() if c not in absent_clients)
        used_count = sum(int(epoch.sampler.used_counts[c]) for c in absent_clients if epoch.get_allocation(c))
        if returned_count > used_count:  # The true loss then exceeds the absent clients' holdings.
            absent_count, missed_count = absent_count - used_count, returned_count
    lost_count = absent_count + missed_count + missing.total() + unreadable.total()
    pool_size = sum(max_sample_counts.values())
    affected_count = len(absent_clients) + sum(
        n > fraction * max_sample_counts[c] for c, n in missing.items()
    )
    excessive = [
        (count, max_sample_counts[client])
        for client, count in unreadable.items()
        if count > max(ALLOWED_UNREADABLE_SAMPLES, fraction * max_sample_counts[client])
    ]

    limit = f"which exceeds max_drop_fraction = {fraction}"
    if unknown_count := len(absent_clients - max_sample_counts.keys()):
        reason = f"no sample count is known for {unknown_count} of the clients that do not answer"
    elif exceeds_drop_fraction(fraction, affected_count, len(max_sample_counts), lost_count, pool_size):
        causes = {
            "of absent clients": absent_count,
            "missed by returned clients": missed_count,
            "no longer listed": missing.total(),
            "unreadable": unreadable.total(),
        }
        details = ", ".join(f"{count} {cause}" for cause, count in causes.items() if count)
        clients = f"{affected_count} of {len(max_sample_counts)} clients with " if affected_count else ""
        reason = f"{clients}{lost_count} of {pool_size} samples would be lost"
        reason += f"{details and f' ({details})'}, {limit}"
    elif excessive:
        reason = "at least {} of one client's {} samples are unreadable, ".format(*max(excessive)) + limit
    else:
        return None
    return GuardedLoss(
        f"drop guard: {reason}; training waits until that changes, or for `gpsl run accept-loss`",
        sorted(absent_clients),
        {client: missing_sample_counts[client] for client in missing},
    )


def _subtract_accepted(counts: Mapping[int, int], accepted_counts: Mapping[int, int]) -> Counter[int]:
    return Counter(counts) - Counter(accepted_counts)
