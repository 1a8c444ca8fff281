"""A discrete-event model of synchronous training that defers a stalled client's slots.

A step sends forward requests for B slots. A client that does not reply within the timeout is unavailable
until its late reply arrives; its slots are deferred and others replace them, at the cost of another round
trip. A timeout in the backward phase discards the server-side step and replaces that client's slots too,
so every committed step has exactly B samples and current weights. An infinite timeout is gpsl at 1 x 1.
"""

import numpy as np

from gpsl.simulation.stalls import LinkProfile


class RedrawPool:
    """Draws from the available clients' remaining samples. A deferred slot returns to the pool."""

    def __init__(self, sample_counts: np.ndarray, rng: np.random.Generator) -> None:
        self.counts, self._rng = sample_counts.copy(), rng

    def draw_quotas(self, slot_count: int, is_available: np.ndarray) -> np.ndarray:
        """Return at most `slot_count` slots as a count per client; fewer only if no others are available."""
        counts = self.counts * is_available
        quotas = self._rng.multivariate_hypergeometric(counts, min(slot_count, counts.sum()))
        self.counts -= quotas
        return quotas

    def defer_quotas(self, quotas: np.ndarray) -> None:
        self.counts += quotas


class CatchUpPool:
    """Follows one uniform slot sequence. A deferred slot runs as soon as its client is available."""

    def __init__(self, sample_counts: np.ndarray, rng: np.random.Generator) -> None:
        self._sequence = rng.permutation(
            np.repeat(np.arange(len(sample_counts), dtype=np.uint16), sample_counts)
        )
        self._backlog = RedrawPool(np.zeros_like(sample_counts), rng)

    def draw_quotas(self, slot_count: int, is_available: np.ndarray) -> np.ndarray:
        quotas = self._backlog.draw_quotas(slot_count, is_available)
        while (missing_count := slot_count - quotas.sum()) and len(self._sequence):
            drawn = np.bincount(self._sequence[:missing_count], minlength=len(quotas))
            self._sequence = self._sequence[missing_count:]
            quotas += drawn * is_available
            self.defer_quotas(drawn * ~is_available)
        return quotas

    def defer_quotas(self, quotas: np.ndarray) -> None:
        self._backlog.defer_quotas(quotas)


class DeferringCoordinator:
    """Runs steps on a simulated clock. Only round trips, stalls, timeouts and `step_s` cost time."""

    def __init__(
        self, pool: RedrawPool | CatchUpPool, links: list[LinkProfile], timeout_s: float, step_s: float
    ) -> None:
        self.now_s = 0.0
        self.round_trip_count = 0
        self._pool, self._links, self._timeout_s, self._step_s = pool, links, timeout_s, step_s
        self._available_from_s = np.zeros(len(links))

    def run_step(self, batch_size: int) -> np.ndarray:
        """Return the committed quotas. The pool must hold at least `batch_size` slots."""
        quotas = np.zeros(len(self._links), np.int64)
        while quotas.sum() < batch_size:
            is_available = self._available_from_s <= self.now_s
            drawn = self._pool.draw_quotas(batch_size - quotas.sum(), is_available)
            if not drawn.any():
                self.now_s = self._available_from_s[~is_available].min()
                continue
            quotas += drawn
            self._run_round_trip(np.flatnonzero(drawn), quotas)
            if quotas.sum() == batch_size:
                self.now_s += self._step_s
                self._run_round_trip(np.flatnonzero(quotas), quotas)
        return quotas

    def _run_round_trip(self, clients: np.ndarray, quotas: np.ndarray) -> None:
        """Advance the clock, and move the slots of the clients that time out from `quotas` to the pool."""
        sent_s, deadline_s = self.now_s, self.now_s + self._timeout_s
        links = [self._links[client] for client in clients.tolist()]
        reply_times_s = np.array(
            [link.get_resume_time(sent_s + link.one_way_delay_s) + link.one_way_delay_s for link in links]
        )
        self._available_from_s[clients] = reply_times_s
        deferred = quotas * (self._available_from_s > deadline_s)
        self._pool.defer_quotas(deferred)
        quotas -= deferred
        self.now_s = float(min(reply_times_s.max(), deadline_s))
        self.round_trip_count += 1
