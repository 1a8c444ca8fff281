"""Plans how far ahead of training each client uploads: the store holds the rows that are needed soonest.

The drawn slots give the next rows exactly. Later ones are estimated in proportion to each client's remaining
samples, so nothing is drawn early. An estimate changes only when a row is requested.
"""

from collections.abc import Iterator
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


class UploadPlan:
    """Each client's part of the next `row_count` rows of the committed `run`.

    Building it takes only array operations. A client's targets are computed when it may get a request.
    """

    def __init__(self, run: RunState, row_count: int, first_positions: Array | None = None) -> None:
        """`first_positions` has each client's first position of the current epoch that may be in a target."""
        self._run, self._epoch, self._deviations = run, run.epoch, 0.0
        self._pool_size, last_row_count = run.estimate_pool_size(), count_rows_to_last_step(run)
        if last_row_count and not run.epoch:  # The clients that have not reported may have few samples.
            last_row_count = last_row_count * self._pool_size // run.count_reported_samples()
        if last_row_count is not None and last_row_count < row_count:
            row_count, self._deviations = last_row_count, LAST_STEP_DEVIATIONS
        self.row_count = row_count
        self._epoch_rows = self._skipped_rows = 0
        self._columns = np.zeros((0, 3), np.int64)
        """By client, the start and stop of its planned positions, and the rest of its current epoch."""
        if run.epoch:
            sampler = run.epoch.sampler
            remaining_counts = (sampler.sample_counts - sampler.positions) * sampler.is_active
            self._epoch_rows = int(remaining_counts.sum())
            counts = _estimate_counts(sampler, remaining_counts, row_count, self._deviations)
            starts = np.maximum(sampler.positions, 0 if first_positions is None else first_positions)
            self._skipped_rows = int(((starts - sampler.positions) * sampler.is_active).sum())
            self._columns = np.column_stack([starts, sampler.positions + counts, remaining_counts])

    def iterate_targets(self, client: int) -> Iterator[Target]:
        """Yield the targets of `client` in training order.

        Each later epoch begins with the candidates for its head. The one after the run's last has only those.
        """
        run, lead_rows, deviations = self._run, self._epoch_rows, self._deviations
        if self._epoch and (allocation := self._epoch.get_allocation(client)):
            start, stop, remaining_count = self._columns[client].tolist()
            if start < stop:
                start, is_last = (
                    start - allocation.head_count,
                    stop == allocation.sample_count or deviations > 0,
                )
                yield Target(
                    allocation, start, stop, self._skipped_rows, lead_rows / remaining_count, is_last
                )
        for allocation in run.list_future_allocations(client) if lead_rows < self.row_count else ():
            if lead_rows >= self.row_count:
                return
            for rank in run.get_head_candidate_ranks(client, allocation.epoch):
                yield Target(allocation, rank, rank + 1, lead_rows, 0, True)
            mean = allocation.sample_count * (self.row_count - lead_rows) / self._pool_size
            count = min(round(mean + deviations * mean**0.5), allocation.sample_count)
            if count and allocation.epoch < run.settings.training.epochs:
                is_last = count == allocation.sample_count or deviations > 0
                yield Target(
                    allocation, 0, count, lead_rows, self._pool_size / allocation.sample_count, is_last
                )
            lead_rows += self._pool_size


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
