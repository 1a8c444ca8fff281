"""The simulated clients: how many samples each holds, and of which classes."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from gpsl.simulation.seeding import Stream, build_rng
from gpsl.simulation.workload import PopulationSettings, Selector, parse_selector

HOLDING_SIGMA = 1.5


@dataclass(frozen=True, eq=False)
class Population:
    """The clients of a simulation, by index."""

    seed: int
    sample_counts: NDArray[np.int64]
    label_mixes: NDArray[np.float64]
    """Class probabilities, one row per client."""
    unreadable_fraction: float = 0.0

    def draw_unreadable_indices(self, client: int) -> NDArray[np.int64]:
        """Return the indices of `client`'s corrupt training samples, which depend on the seed alone."""
        if not self.unreadable_fraction:
            return np.empty(0, np.int64)
        rng, sample_count = build_rng(self.seed, Stream.UNREADABLE, client), int(self.sample_counts[client])
        return rng.choice(sample_count, rng.binomial(sample_count, self.unreadable_fraction), replace=False)

    def select_clients(self, selector: Selector, salt: int = 0) -> list[int]:
        """Return the sorted indices that a validated `selector` names.

        "random:N" is a function of the seed and the non-negative `salt`. Equal holdings rank by index.
        """
        if isinstance(selector, list):
            return sorted(set(selector))
        kind, (argument, *modulus) = parse_selector(selector)
        client_count = len(self.sample_counts)
        if kind == "all":
            selected = np.arange(client_count)
        elif kind == "modulo":
            selected = np.arange(argument, client_count, modulus[0])
        elif kind == "dominant_class":
            selected = np.flatnonzero(self.label_mixes.argmax(axis=1) == argument)
        elif kind == "random":
            selected = build_rng(self.seed, Stream.SELECTOR, salt).permutation(client_count)[:argument]
        else:
            sign = 1 if kind == "smallest" else -1
            selected = np.argsort(sign * self.sample_counts, kind="stable")[:argument]
        return sorted(selected.tolist())


def build_population(settings: PopulationSettings, seed: int) -> Population:
    """Draw the holdings and label mixes. The last class is half of the smallest 20% of the clients' data."""
    if settings.sample_counts is None:
        sample_counts = _draw_sample_counts(settings, build_rng(seed, Stream.HOLDINGS))
    else:
        sample_counts = np.array(settings.sample_counts, dtype=np.int64)
    concentrations = np.full(settings.classes - 1, settings.dirichlet_alpha)
    label_mixes = np.zeros((settings.client_count, settings.classes))
    label_mixes[:, :-1] = build_rng(seed, Stream.LABEL_MIXES).dirichlet(concentrations, settings.client_count)
    smallest = np.argsort(sample_counts, kind="stable")[: settings.client_count // 5]
    label_mixes[smallest] *= 0.5
    label_mixes[smallest, -1] = 0.5
    return Population(seed, sample_counts, label_mixes, settings.unreadable_fraction)


def _draw_sample_counts(settings: PopulationSettings, rng: np.random.Generator) -> NDArray[np.int64]:
    """Scale lognormal weights by bisection so that, clipped to the limits, they sum to the pool size."""
    weights = rng.lognormal(0, HOLDING_SIGMA, settings.client_count)
    min_samples, max_samples = settings.get_sample_limits()

    def compute_counts(scale: float) -> NDArray[np.int64]:
        return np.clip(weights * scale, min_samples, max_samples).astype(np.int64)

    low, high = 0.0, (max_samples + 1) / weights.min()
    for _ in range(128):
        middle = (low + high) / 2
        low, high = (middle, high) if compute_counts(middle).sum() < settings.pool_size else (low, middle)
    # The two scales are adjacent floats, so the counts differ by at most 1 per client.
    counts = compute_counts(low)
    incrementable = np.flatnonzero(compute_counts(high) > counts)
    counts[incrementable[: settings.pool_size - counts.sum()]] += 1
    assert counts.sum() == settings.pool_size
    return counts
