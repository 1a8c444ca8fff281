"""Tests the runs of consecutive steps that lack a client. Batches that avoid stalled clients lengthen them.

If a client has n of the N remaining slots, the next g slots lack it with a probability of at most
(1 - g / N)^n. So given everything before a run of g slots, its surprisal S = -n log(1 - g / N) is
stochastically at most a unit exponential variable, also if the end of its stratum truncates the run.
For a threshold t and a rate r, the product of exp(r max(0, S - t)) / (1 + exp(-t) r / (1 - r)) over a
client's runs is therefore a supermartingale, as in `span_statistics`. Low thresholds detect many
slightly long runs, and high ones a single very long run.
"""

import math

import numpy as np

from gpsl.audit.replay.epoch_replay import Array
from gpsl.audit.spill import SpillArray

_THRESHOLDS = np.repeat([2.0, 4.0, 6.0, 9.0, 13.0, 20.0], 3)
_RATES = np.tile([0.15, 0.5, 0.9], 6)
_CHUNK_SLOTS = 2**17


class AbsenceRuns:
    """All arrays are indexed by client."""

    def __init__(self, client_count: int, batch_size: int) -> None:
        self.longest_steps = np.zeros(client_count, np.int64)
        self._batch_size = batch_size
        self._run_counts = np.zeros(client_count, np.int64)
        self._excess_sums = np.zeros((len(_THRESHOLDS), client_count))
        self._log_evidence = np.zeros(client_count)

    def add_stratum(self, slots: SpillArray, start: int, stop: int, pool: Array) -> None:
        """Add the runs of `slots[start:stop]`, which were drawn from `pool`. Steps count from `start`."""
        chunk_steps, pool_size = max(1, _CHUNK_SLOTS // self._batch_size), int(pool.sum())
        step_count = (stop - start) // self._batch_size
        remaining, run_starts = pool.copy(), np.zeros(len(pool), np.int64)
        for first_step in range(0, step_count, chunk_steps):
            steps = np.arange(first_step, min(first_step + chunk_steps, step_count)).repeat(self._batch_size)
            first_slot = start + first_step * self._batch_size
            chunk = slots[first_slot : first_slot + len(steps)]
            counts = np.bincount(chunk, minlength=len(pool))
            steps, stops, is_present = steps[np.argsort(chunk, kind="stable")], counts.cumsum(), counts > 0
            starts = np.append(0, steps[:-1] + 1)  # Each slot ends a run, unless its step had an earlier one.
            starts[(stops - counts)[is_present]] = run_starts[is_present]
            runs = np.flatnonzero(starts <= steps)
            clients = np.arange(len(pool)).repeat(counts)[runs]
            remaining -= counts
            own_counts = (remaining + stops)[clients] - runs
            self._add_runs(clients, starts[runs], steps[runs], own_counts, pool_size)
            run_starts[is_present] = steps[stops[is_present] - 1] + 1
        if step_count:
            clients = np.flatnonzero(remaining > 0)
            self._add_runs(clients, run_starts[clients], np.array(step_count), remaining[clients], pool_size)

    def compute_log10_p(self) -> Array:
        log10_p: Array = np.minimum(0, (math.log(len(_RATES)) - self._log_evidence) / math.log(10))
        return log10_p

    def _add_runs(
        self, clients: Array, starts: Array, stops: Array, own_counts: Array, pool_size: int
    ) -> None:
        """A run has the steps from `starts` to `stops`. Its client had `own_counts` slots left before it."""
        lengths = stops - starts
        np.maximum.at(self.longest_steps, clients, lengths)
        fractions = lengths / np.maximum(
            pool_size / self._batch_size - starts, lengths + 0.5 / self._batch_size
        )
        surprisals = -own_counts * np.log1p(-fractions)
        self._run_counts += np.bincount(clients, minlength=len(self._run_counts))
        for threshold in np.unique(_THRESHOLDS):
            is_above = surprisals > threshold
            clients, surprisals = clients[is_above], surprisals[is_above]
            excess_sums = np.bincount(clients, surprisals - threshold, len(self._run_counts))
            self._excess_sums[threshold == _THRESHOLDS] += excess_sums
        cumulants = np.log1p(np.exp(-_THRESHOLDS) * _RATES / (1 - _RATES))
        log_evidence = _RATES[:, None] * self._excess_sums - cumulants[:, None] * self._run_counts
        self._log_evidence = np.maximum(self._log_evidence, log_evidence.max(axis=0))
