"""Plans how far ahead of training each client uploads: the store holds the rows that are needed soonest.

The drawn slots give the next rows exactly. Later ones are estimated in proportion to each client's remaining
samples, so nothing is drawn early. An estimate changes only when a row is requested.
"""

from typing import NamedTuple

import numpy as np

from gpsl.ledger.commands import Allocation
from gpsl.ledger.run_state import RunState
from gpsl.sampling.draws import Array
from gpsl.sampling.sampler import EpochSampler

MAX_COUNTED_SLOTS = 2**18
LAST_STEP_DEVIATIONS = 4.0
"""If the store reaches the run's last step, estimates are raised by this many standard deviations."""


class Target(NamedTuple):
    """Consecutive ranks of one client that the store should hold."""

    allocation: Allocation
    start: int
    stop: int
    lead_rows: float
    """The estimated rows, of all clients, that train before rank `start`."""
    rows_per_rank: float
    is_last: bool
    """Whether no later plan has a higher `stop`."""


def count_rows_to_last_step(run: RunState) -> int | None:
    """Return the uncommitted rows up to `max_steps` or a pending pause, if there is one."""
    training = run.settings.training
    last_steps = [step for step in (training.max_steps, run.pause_step) if step is not None]
    return max(0, min(last_steps) - run.step_count) * training.batch_size if last_steps else None


def plan_targets(
    run: RunState, row_count: int, first_positions: Array | None = None
) -> dict[int, list[Target]]:
    """Return each client's part of the next `row_count` rows of the committed `run`, in training order.

    `first_positions` has each client's first position of the current epoch that may be in a target.
    """
    deviations, targets = 0.0, dict[int, list[Target]]()
    if (last_row_count := count_rows_to_last_step(run)) is not None and last_row_count < row_count:
        row_count, deviations = last_row_count, LAST_STEP_DEVIATIONS
    lead_rows = 0
    if run.epoch:
        sampler = run.epoch.sampler
        remaining_counts = (sampler.sample_counts - sampler.positions) * sampler.is_active
        lead_rows = int(remaining_counts.sum())
        counts = _estimate_counts(sampler, remaining_counts, row_count, deviations)
        starts = (
            sampler.positions if first_positions is None else np.maximum(first_positions, sampler.positions)
        )
        skipped_rows = int(((starts - sampler.positions) * sampler.is_active).sum())
        columns = starts.tolist(), (sampler.positions + counts).tolist(), remaining_counts.tolist()
        for client, (start, stop, remaining_count) in enumerate(zip(*columns, strict=True)):
            if start < stop and (allocation := run.epoch.allocations[client]):
                is_last = stop == allocation.sample_count or deviations > 0
                rows_per_rank = lead_rows / remaining_count
                targets[client] = [
                    Target(
                        allocation, start - allocation.head_count, stop, skipped_rows, rows_per_rank, is_last
                    )
                ]
    if lead_rows < row_count:
        pool_size = run.estimate_pool_size()
        for client in run.inventories:
            later_targets = _plan_later_epochs(run, client, lead_rows, row_count, pool_size, deviations)
            targets.setdefault(client, []).extend(later_targets)
    return targets


def _estimate_counts(
    sampler: EpochSampler, remaining_counts: Array, row_count: int, deviations: float
) -> Array:
    if row_count >= remaining_counts.sum():
        return remaining_counts
    slots, client_count = sampler.sequence.drawn[: min(row_count, MAX_COUNTED_SLOTS)], len(remaining_counts)
    counts = np.minimum(np.bincount(slots, minlength=client_count)[:client_count], remaining_counts)
    later_counts = remaining_counts - counts
    means = later_counts * ((row_count - counts.sum()) / later_counts.sum())
    estimates: Array = counts + np.minimum(np.rint(means + deviations * np.sqrt(means)), later_counts)
    return estimates.astype(np.int64)


def _plan_later_epochs(
    run: RunState, client: int, lead_rows: int, row_count: int, pool_size: int, deviations: float
) -> list[Target]:
    """Return the upload targets of the later epochs.

    Each epoch begins with the candidates for its head. The one after the run's last has only those.
    """
    targets = []
    for allocation in run.list_future_allocations(client):
        if lead_rows >= row_count:
            break
        ranks = run.get_head_candidate_ranks(client, allocation.epoch)
        head_targets = [Target(allocation, rank, rank + 1, lead_rows, 0, True) for rank in ranks]
        mean = allocation.sample_count * (row_count - lead_rows) / pool_size
        count = min(round(mean + deviations * mean**0.5), allocation.sample_count)
        count *= allocation.epoch < run.settings.training.epochs
        targets += head_targets
        if count:
            is_last = count == allocation.sample_count or deviations > 0
            targets.append(
                Target(allocation, 0, count, lead_rows, pool_size / allocation.sample_count, is_last)
            )
        lead_rows += pool_size
    return targets
