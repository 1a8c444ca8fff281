"""Draws an epoch without replacement, builds stall traces, and calls liborder.so."""

import ctypes
from dataclasses import astuple, dataclass
from pathlib import Path

import msgspec
import numpy as np

from gpsl.simulation.population import build_population
from gpsl.simulation.workload import PopulationSettings

LIBRARY = ctypes.CDLL(str(Path(__file__).resolve().with_name("liborder.so")))
LIBRARY.simulate_epoch.restype = ctypes.c_long
WARM_UP_S = 2000
# A stall table is (fraction, median_s, sigma, max_s).
SHORT_STALLS, LONG_STALLS, OUTAGES = (0.008, 0.25, 0.8, 5), (0.002, 2, 1, 30), (0.001, 120, 1, 1800)


@dataclass
class Options:
    max_delay: int = 0
    max_overtaken: int = 10**6
    max_forwards: int = 99
    is_aligned: bool = False
    has_seal: bool = True
    slack_s: float = 0.010
    jitter_s: float = 0
    server_s: float = 0.003
    commit_s: float = 0.005
    row_compute_s: float = 0
    row_bytes: float = 0
    weight_bytes: float = 0
    has_single_backward: bool = False
    skip_rate: float = 0
    skip_burst: float = 0
    seed: int = 1


def build_reference_population(seed=1, **overrides):
    settings = {
        "clients": 900,
        "total_samples": 30_000_000,
        "min_samples": 300,
        "max_samples": 400_000,
        "classes": 14,
        "dirichlet_alpha": 0.1,
    }
    return build_population(msgspec.convert(settings | overrides, PopulationSettings), seed)


def count_categories(rows, category_count):
    return np.array([np.bincount(row, minlength=category_count).astype(np.uint16) for row in rows])


def draw_epoch(sample_counts, label_mixes, batch_size, rng):
    """Return the [steps, batch_size] clients and labels. The incomplete last batch is omitted."""
    class_count = label_mixes.shape[1]
    cell_counts = rng.multinomial(sample_counts, label_mixes / label_mixes.sum(axis=1, keepdims=True)).ravel()
    cells = np.repeat(np.arange(len(cell_counts), dtype=np.uint16), cell_counts)
    rng.shuffle(cells)
    cells = cells[: len(cells) // batch_size * batch_size].reshape(-1, batch_size)
    return cells // class_count, cells % class_count


def draw_stalls(table, horizon_s, rng):
    """Return [count, 2] start and end times of an alternating renewal process."""
    fraction, median_s, sigma, max_s = table
    mean_s = np.minimum(np.random.default_rng(0).lognormal(np.log(median_s), sigma, 20_000), max_s).mean()
    count = int((horizon_s + WARM_UP_S) * fraction / mean_s * 1.2) + 30
    durations = np.minimum(rng.lognormal(np.log(median_s), sigma, count), max_s)
    ends = np.cumsum(durations + rng.exponential(mean_s * (1 - fraction) / fraction, count)) - WARM_UP_S
    return np.column_stack([ends - durations, ends])


class Network:
    def __init__(
        self, client_count, seed, horizon_s=200_000, tables=(SHORT_STALLS, LONG_STALLS), extra_stalls=None
    ):
        """`extra_stalls` maps a client index to additional [count, 2] stall intervals."""
        rng = np.random.default_rng([seed, 1])
        self.horizon_s = horizon_s
        self.half_trips = rng.uniform(10, 80, client_count) / 2000
        self.bandwidths = rng.uniform(10, 100, client_count) * 125_000
        traces = []
        for client in range(client_count):
            parts = [draw_stalls(table, horizon_s, rng) for table in tables]
            trace = np.concatenate([*parts, (extra_stalls or {}).get(client, np.empty((0, 2)))])
            traces.append(trace[np.argsort(trace[:, 0], kind="stable")])
        self.offsets = np.cumsum([0, *map(len, traces)])
        self.starts, self.ends = np.ascontiguousarray(np.concatenate(traces).T)


def simulate_epoch(quotas, network, **options):
    """Return the commit order, the commit times, and one (batch, step) row for each forward pass."""
    step_count, client_count = quotas.shape
    order, times = np.zeros(step_count, np.int32), np.zeros(step_count)
    forward_log = np.zeros((step_count * 100, 2), np.int32)
    values = np.array(astuple(Options(**options)), float)
    arrays = (
        quotas,
        network.half_trips,
        network.bandwidths,
        network.offsets,
        network.starts,
        network.ends,
        order,
        times,
        forward_log,
    )
    pointers = [ctypes.c_void_p(array.ctypes.data) for array in (values, *arrays)]
    log_size = LIBRARY.simulate_epoch(
        pointers[0], step_count, client_count, *pointers[1:], ctypes.c_long(len(forward_log))
    )
    if times[-1] > network.horizon_s:
        raise ValueError(f"the last commit time {times[-1]:.0f} exceeds horizon_s={network.horizon_s}")
    return order, times, forward_log[:log_size]
