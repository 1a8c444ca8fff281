"""The rules of synchronous training with deferred slots, shared by the model and the running system.

A step sends forward requests for B slots. A client that does not reply within the timeout is unavailable
until its late reply arrives; its slots are deferred and others replace them, at the cost of another round
trip. A timeout in the backward phase discards the server-side step and replaces that client's slots too,
so every committed step has exactly B samples and current weights. An infinite timeout is gpsl at 1 x 1.
"""

from typing import Protocol

import numpy as np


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


class Cluster(Protocol):
    """The clients and the trainer. A client whose request times out is unavailable until it replies."""

    def get_availability(self) -> np.ndarray:
        """Return a mask of the clients without an outstanding request."""

    async def wait_for_late_reply(self) -> None: ...

    async def run_forward(self, clients: np.ndarray, quotas: np.ndarray) -> None:
        """Collect the activations of `clients` for their whole quotas, until the timeout."""

    async def run_backward(self, clients: np.ndarray, quotas: np.ndarray) -> None:
        """Compute the server-side gradients and collect the client-side ones, until the timeout."""

    def commit_step(self, quotas: np.ndarray) -> None: ...


async def run_step(pool: RedrawPool | CatchUpPool, cluster: Cluster, batch_size: int) -> np.ndarray:
    """Return the committed quotas. The pool must hold at least `batch_size` slots."""
    quotas = np.zeros(len(cluster.get_availability()), np.int64)

    def defer_timed_out_slots() -> None:
        is_timed_out = ~cluster.get_availability()
        pool.defer_quotas(quotas * is_timed_out)
        quotas[is_timed_out] = 0

    while quotas.sum() < batch_size:
        drawn = pool.draw_quotas(batch_size - quotas.sum(), cluster.get_availability())
        if not drawn.any():
            await cluster.wait_for_late_reply()
            continue
        quotas += drawn
        await cluster.run_forward(np.flatnonzero(drawn), quotas)
        defer_timed_out_slots()
        if quotas.sum() == batch_size:
            await cluster.run_backward(np.flatnonzero(quotas), quotas)
            defer_timed_out_slots()
    cluster.commit_step(quotas)
    return quotas


async def run_epoch(
    pool: RedrawPool | CatchUpPool, cluster: Cluster, batch_size: int, step_count: int
) -> np.ndarray:
    """Return one row of client indices per committed step."""
    clients = np.arange(len(cluster.get_availability()), dtype=np.uint16)
    return np.stack([clients.repeat(await run_step(pool, cluster, batch_size)) for _ in range(step_count)])
