"""Finds the time per step of the slowest client's link and processor, long before it dominates the rounds.

A client's time for a window is a fixed part plus a part for each sample. Two regressions on the sample count
separate them: one across the clients of a window, and one across the windows of a client. Both use
quantiles, so a stall does not affect them. See journal/decisions/eta.md.
"""

from collections import defaultdict, deque

import numpy as np

WINDOW_COUNT = 24
MIN_CLIENT_WINDOWS = 3
"""The windows that a client needs for an estimate of its own. One stall could explain fewer."""
STANDARD_ERROR_COUNT = 2
SLOPE_QUANTILE = 0.4
"""Both make the estimates low, because the largest of many is extrapolated a thousandfold."""
QUEUE_FACTOR = 1.5
"""The last client in a shared queue stays below this times the upper quartile of the clients' times."""
HOST_FACTOR = 1.25
"""A large client on an overloaded host stays below this times the time of the small ones beside it."""


class ClientSpeedMeter:
    def __init__(self) -> None:
        self._open_windows: dict[int, dict[int, tuple[int, float]]] = defaultdict(dict)
        self._windows: deque[tuple[np.ndarray, np.ndarray]] = deque(maxlen=WINDOW_COUNT)
        """The clients of each, and a row with each one's sample count and seconds."""

    def add_reply(self, window: int, client: int, sample_count: int, duration_s: float) -> None:
        clients = self._open_windows[window]
        clients[client] = sample_count, clients.get(client, (0, 0.0))[1] + duration_s

    def finish_window(self, window: int) -> None:
        if clients := self._open_windows.pop(window, None):
            self._windows.append((np.array(list(clients)), np.array(list(clients.values()))))

    def estimate_step_s(self, batch_size: int, max_share: float) -> float:
        """`max_share` is the largest client's share of the pool, which short windows overstate."""
        if not self._windows:
            return 0.0
        participants = np.unique(np.concatenate([clients for clients, _ in self._windows]))
        table = np.full((len(self._windows), len(participants), 2), np.nan)
        for row, (clients, values) in zip(table, self._windows, strict=True):
            row[participants.searchsorted(clients)] = values
        counts, times_s = table[..., 0], table[..., 1]
        fixed_s, sample_s = np.median([_fit_clients(*values.T) for _, values in self._windows], axis=0)
        samples_s = np.zeros(len(participants))
        if sample_s:  # Each client's time is divided between the two parts as the typical client's is.
            samples_s = _compute_quantiles(times_s / (np.maximum(counts, 1) + fixed_s / sample_s), 0.25)
        totals = np.nansum(counts, axis=0)
        is_slow = _find_slow_clients(totals, _compute_quantiles(times_s, 0.5))
        samples_s[is_slow] = np.fmax(
            samples_s[is_slow], _fit_windows(counts[:, is_slow], times_s[:, is_slow])
        )
        samples_s[np.isfinite(counts).sum(axis=0) < MIN_CLIENT_WINDOWS] = sample_s
        shares = np.minimum(totals / max(1, totals.sum()), max_share)
        return float(batch_size * (samples_s * shares).max())


def _find_slow_clients(counts: np.ndarray, times_s: np.ndarray) -> np.ndarray:
    queue_s = np.quantile(times_s, 0.75, method="lower")
    host_s = np.quantile(times_s[counts <= np.median(counts)], 0.98, method="lower")
    return np.flatnonzero(times_s > max(QUEUE_FACTOR * queue_s, HOST_FACTOR * host_s))


def _fit_clients(counts: np.ndarray, times_s: np.ndarray) -> tuple[float, float]:
    """Return a window's fixed seconds, and a lower bound on its seconds per sample, for a typical client."""
    is_small, is_large = counts <= np.median(counts), counts > np.quantile(counts, 0.8)
    if is_large.sum() < 2:  # A single time has no standard error.
        return 0.0, 0.0
    (small_s, small_error_s), (large_s, large_error_s) = (
        _estimate_median(times_s[is_member]) for is_member in (is_small, is_large)
    )
    difference_s = large_s - small_s - STANDARD_ERROR_COUNT * np.hypot(small_error_s, large_error_s)
    sample_s = max(0.0, difference_s) / (np.median(counts[is_large]) - np.median(counts[is_small]))
    return max(0.0, small_s - sample_s * np.median(counts[is_small])), sample_s


def _estimate_median(values: np.ndarray) -> tuple[float, float]:
    """Return the median and its standard error."""
    lower, median, upper = np.quantile(values, [0.25, 0.5, 0.75], method="inverted_cdf").tolist()
    return median, (upper - lower) / np.sqrt(len(values))


def _fit_windows(counts: np.ndarray, times_s: np.ndarray) -> np.ndarray:
    """Return each column's seconds per sample: Theil-Sen on the pairs of rows whose counts differ most."""
    first, second = np.triu_indices(len(counts))
    differences = np.where(counts[first] != counts[second], counts[first] - counts[second], np.nan)
    is_distant = abs(differences) >= _compute_quantiles(abs(differences), 0.5)
    slopes = np.where(is_distant, (times_s[first] - times_s[second]) / differences, np.nan)
    limits_s = _compute_quantiles(times_s / np.maximum(counts, 1), 0.0)  # The fixed part is not negative.
    return np.asarray(np.minimum(_compute_quantiles(slopes, SLOPE_QUANTILE), limits_s))


def _compute_quantiles(values: np.ndarray, fraction: float) -> np.ndarray:
    """As `np.nanquantile` of each column with the method "lower", which would loop over the columns."""
    indices = fraction * np.maximum(0, np.isfinite(values).sum(axis=0) - 1)
    return np.take_along_axis(np.sort(values, axis=0), indices.astype(int)[None], axis=0).ravel()
