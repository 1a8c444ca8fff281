"""Builds the ledger entries that continue a paused or finished run.

A run's last step borrows its head from a provisional epoch, which opens without the drop guard, and perhaps
months before the continuation. So that epoch gets a new inventory round, and keeps only its head.
"""

import copy
from collections.abc import Collection

import numpy as np
from msgspec.structs import replace

from gpsl.errors import OBSOLETE_RUN_ERROR, GpslError
from gpsl.ledger.commands import (
    AdmitClient,
    Allocation,
    ContinueRun,
    OpenEpoch,
    ReopenEpoch,
    get_sample_counts,
)
from gpsl.ledger.run_state import RunState
from gpsl.ledger.transitions import apply_run_command
from gpsl.protocol import operator_messages as api
from gpsl.sampling.returns import can_restore_slots
from gpsl.sampling.sampler import Selection, rank_occurrences
from gpsl.schedule.windows import MAX_TOTAL_STEPS, check_total_steps


def plan_continuation(
    run: RunState | None, request: api.ContinueRun, revoked_clients: Collection[int] = ()
) -> ContinueRun:
    """Raise `GpslError` if the run cannot continue so."""
    if run and run.settings.is_evaluation:
        raise GpslError(
            "no run can continue, because `gpsl evaluate` started the current one; to train an earlier "
            "model further, pass its export to `gpsl run start --initial-weights`"
        )
    if run is None or run.epoch is None or run.is_stopped:
        raise GpslError("no run can continue: it must have opened an epoch, and must not be stopped")
    if run.is_obsolete:
        raise GpslError(OBSOLETE_RUN_ERROR)
    if not (run.is_paused or run.is_finished):
        raise GpslError("the run is training; `gpsl run pause` pauses it first")
    training, total_steps = run.settings.training, run.total_steps
    epochs, max_steps = request.epochs or training.epochs, request.max_steps or training.max_steps
    remaining_samples = _estimate_remaining_samples(run, epochs, run.leaving_clients.union(revoked_clients))
    if epochs <= run.epoch.index or remaining_samples == 0:
        raise GpslError(f"epochs = {epochs} leaves no step; pass a larger --epochs")
    if max_steps and max_steps <= run.step_count:
        raise GpslError(f"max_steps = {max_steps} leaves no step; pass a larger --max-steps")
    if (epochs, max_steps) != (training.epochs, training.max_steps):
        total_steps = _count_total_steps(run, remaining_samples, max_steps)
        check_total_steps(total_steps, epochs)
    if total_steps != run.total_steps and run.schedule and run.schedule.awaits_verdict:
        raise GpslError(
            f"the run's trial is planned for {run.total_steps:,} steps, so --epochs and --max-steps cannot "
            "change before its verdict; `gpsl run resume` the run, and continue it once it has finished"
        )
    factor = request.learning_rate_factor or run.learning_rate_factor
    replans_windows = total_steps > run.total_steps and not run.planned_windows[-1].trains_client
    replans_windows |= not any(window.trains_client for window in run.planned_windows)
    return ContinueRun(request.request_id, epochs, max_steps, total_steps, factor, replans_windows)


def extend_horizon(run: RunState, admission: AdmitClient) -> AdmitClient:
    """Return `admission` with a horizon that covers its client."""
    run = replace(
        run,
        epoch=copy.deepcopy(run.epoch),
        departures={**run.departures},
        max_sample_counts={**run.max_sample_counts},
    )
    apply_run_command(run, admission, b"")
    return replace(admission, total_steps=compute_return_horizon(run, admission.client))


def compute_return_horizon(run: RunState, client: int) -> int | None:
    """Return the horizon after the return of the departed `client`, if it exceeds the current one."""
    assert run.epoch
    if client not in run.departures:
        return None
    sampler = run.epoch.sampler
    counts = get_sample_counts(run.epoch.allocations)
    members = [member for member in counts if member == client or member not in run.departures]
    later_epoch_count = run.settings.training.epochs - 1 - run.epoch.index
    sample_count = later_epoch_count * sum(counts[member] for member in members)
    sample_count += int(sampler.get_unused_counts()[members].sum())
    if not can_restore_slots(sampler, client):
        sample_count -= sampler.count_missed_samples(client)
    return _compute_longer_horizon(run, sample_count)


def select_borrowed_samples(run: RunState) -> Selection:
    assert run.epoch
    used_counts = run.epoch.sampler.used_counts
    clients = np.repeat(np.arange(len(used_counts)), used_counts)
    return Selection(clients, rank_occurrences(clients), run.epoch.sampler.cursor)


def adapt_opening(run: RunState, pending_epoch: OpenEpoch) -> OpenEpoch | ReopenEpoch:
    """Return the entry for `pending_epoch`, with the horizon of a continuation or an entering client."""
    command: OpenEpoch | ReopenEpoch = pending_epoch
    training, sample_count = run.settings.training, run.get_remaining_samples()
    if run.epoch and run.is_epoch_provisional:
        command = ReopenEpoch(
            [
                new and _keep_head(new, run.epoch.get_allocation(c))
                for c, new in enumerate(pending_epoch.allocations)
            ],
            split_summaries=pending_epoch.split_summaries,
        )
        sample_count = -sum(allocation.head_count for allocation in command.allocations if allocation)
    members = get_sample_counts(pending_epoch.allocations)
    sample_count += (training.epochs - pending_epoch.epoch) * sum(members.values())
    if run.rate_change and run.rate_change.previous_total_steps != run.total_steps:
        return replace(command, total_steps=_count_total_steps(run, sample_count, training.max_steps))
    if (
        run.epoch is None
        or command is not pending_epoch
        or pending_epoch.epoch >= training.epochs
        or run.sealed_windows
    ):
        return command
    if all(run.epoch.get_allocation(client) and client not in run.departures for client in members):
        return pending_epoch
    return replace(pending_epoch, extended_total_steps=_compute_longer_horizon(run, sample_count))


def _compute_longer_horizon(run: RunState, remaining_samples: int) -> int | None:
    total_steps = _count_total_steps(
        run, remaining_samples, run.settings.training.max_steps or MAX_TOTAL_STEPS
    )
    return total_steps if total_steps > run.total_steps else None


def _estimate_remaining_samples(run: RunState, epochs: int, departing_clients: set[int]) -> int:
    """The departures of `departing_clients` directly follow the continuation."""
    assert run.epoch
    later_samples = (epochs - 1 - run.epoch.index) * _estimate_pool_size(run, departing_clients)
    sampler = run.epoch.sampler
    clients = set(np.flatnonzero(sampler.is_active).tolist()) - departing_clients
    return int(sampler.get_unused_counts()[list(clients)].sum()) + later_samples


def _estimate_pool_size(run: RunState, departing_clients: set[int]) -> int:
    """Count the samples of the clients that a later epoch is expected to have."""
    assert run.epoch
    counts = run.max_sample_counts | get_sample_counts(run.epoch.allocations)
    absent = {c for c, d in run.departures.items() if d.implies_offline or d.is_exclusion}
    if run.pending_epoch:
        next_counts = get_sample_counts(run.pending_epoch.allocations)
        counts, absent = counts | next_counts, absent - next_counts.keys()
    return sum(counts[client] for client in counts.keys() - absent - departing_clients) or sum(
        counts.values()
    )


def _keep_head(allocation: Allocation, previous: Allocation | None) -> Allocation:
    """`allocation.excluded` has the indices of the borrowed samples in the new sample list."""
    if previous is None:
        return allocation
    if allocation.keeps_indices(previous):
        return replace(allocation, head_count=previous.head_count, excluded=previous.excluded)
    indices = tuple(sorted(set(allocation.excluded)))[: previous.head_count]
    return replace(allocation, head_count=len(indices), excluded=(), head_indices=indices)


def _count_total_steps(run: RunState, remaining_samples: int, max_steps: int | None) -> int:
    total_steps = run.step_count + -(-remaining_samples // run.settings.training.batch_size)
    return min(total_steps, max_steps or total_steps)
