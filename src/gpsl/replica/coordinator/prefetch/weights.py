"""Identifies the client-side weights from which rows are computed."""

import hashlib
from collections.abc import Callable
from typing import NamedTuple

from gpsl.ledger.run_state import RunState

MAX_CACHED_WEIGHTS = 4
CHECKED_WINDOWS = 8
"""An epoch of windows may be planned. If the layers train again, all but the first one are replanned."""


class RowWeights(NamedTuple):
    weights_id: bytes
    """A hash of the weights without their moving average, which changes with every commit.

    It ends with their last trained version: the audit cannot tell that an update has changed no weight."""
    version: int
    digest: bytes
    content: memoryview


def has_final_weights(run: RunState) -> bool:
    """Return whether no planned window trains the client layers, so that later rows can be computed now."""
    windows = run.planned_windows
    return bool(windows) and not any(
        window.trains_client for window in (*windows[:CHECKED_WINDOWS], windows[-1])
    )


class WeightsCache:
    """Returns the same blob for consecutive versions with equal `weights_id`, so a session gets it once."""

    def __init__(self, run: RunState, weight_bytes: int, read_blob: Callable[[bytes], bytes]) -> None:
        """`weight_bytes` is the size of the weights without their average."""
        self._run, self._weight_bytes = run, weight_bytes
        self._read_blob = read_blob
        self._weights: dict[tuple[int, bytes], RowWeights] = {}
        """By last trained version and digest, oldest first."""

    def load_weights(self, version: int, digest: bytes, content: memoryview | None = None) -> RowWeights:
        trained_version = min(version, self._run.last_trained_version)
        if (weights := self._weights.pop(key := (trained_version, digest), None)) is None:
            content = memoryview(self._read_blob(digest)) if content is None else content
            weights_id = hashlib.sha256(content[: self._weight_bytes]).digest()[:24]
            weights_id += trained_version.to_bytes(8)
            equal_weights = (other for other in self._weights.values() if other.weights_id == weights_id)
            weights = next(equal_weights, RowWeights(weights_id, version, digest, content))
        self._weights = dict([*self._weights.items(), (key, weights)][-MAX_CACHED_WEIGHTS:])
        return weights

    def load_final_weights(self, run: RunState) -> RowWeights | None:
        """Return the weights of all later windows of the committed `run`, if they are known."""
        if run.publication and not run.initialization:
            return self.load_weights(0, run.publication.weights_digest)
        if not (has_final_weights(run) and (run.epoch or run.publication)):  # Either has the input limits.
            return None
        return self.load_weights(run.window_count, run.weights_digests[-1])
