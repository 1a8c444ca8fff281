"""Finds the open windows whose samples have been deleted, replaced or relabelled since their forward pass.

Rules:
- The samples are loaded again from the same random state. Nothing is computed, recorded or cached.
- An error or a missing checksum counts as a change. That drops no sample: the leader requests them again.
- An outage of the whole dataset changes nothing, and neither does a dataset whose loads never repeat.
- These checks take at most `TIME_FRACTION` of the time.
"""

import logging
import time
from collections.abc import Generator
from typing import NamedTuple

from gpsl.client.datasets.open_epochs import OpenEpochs
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.client.passes.chunks import Chunk, split_request
from gpsl.client.passes.pass_cache import ChunkKey
from gpsl.client.prefetch import recheck
from gpsl.errors import DataError, TaskError
from gpsl.protocol.client_messages import ForwardRequest
from gpsl.protocol.stored_rows import WindowRecheck, WindowsChanged

logger = logging.getLogger(__name__)

_Checksums = dict[tuple[ChunkKey, bytes], bytes]
"""By `Chunk.batch_key`."""


class _OpenWindow(NamedTuple):
    request: ForwardRequest
    checksums: _Checksums


class WindowRechecker:
    def __init__(self, epochs: OpenEpochs) -> None:
        self._epochs = epochs
        self._attempt = 0
        self._windows: dict[int, _OpenWindow] = {}
        self._next_check_at = 0.0

    def add_reply(self, request: ForwardRequest, checksums: _Checksums, committed_count: int) -> None:
        """Keep the first checksum of a repeated chunk, since the leader keeps the first reply."""
        spec = request.spec
        if spec.attempt != self._attempt:
            self._attempt, self._windows = spec.attempt, {}
        while self._windows and (oldest_window := next(iter(self._windows))) < committed_count:
            del self._windows[oldest_window]
        previous = self._windows.get(spec.window)
        self._windows[spec.window] = _OpenWindow(
            request, checksums | previous.checksums if previous else checksums
        )

    def find_changed_windows(self, request: WindowRecheck) -> Generator[None, None, WindowsChanged | None]:
        """Yield between chunks."""
        if time.monotonic() < self._next_check_at:
            return None
        changed_windows, duration_s = [], 0.0
        for index in request.windows:
            window = self._windows.get(index) if request.attempt == self._attempt else None
            started_at, is_unchanged = time.monotonic(), window is not None
            try:
                for chunk in split_request(self._epochs, window.request) if window else ():
                    assert window
                    if not (is_unchanged := self._is_unchanged(chunk, window.checksums.get(chunk.batch_key))):
                        break
                    duration_s += time.monotonic() - started_at
                    yield
                    started_at = time.monotonic()
            except SampleListChangedError:
                is_unchanged = False
            except (DataError, TaskError, OSError) as error:
                logger.warning("cannot check the samples of window %d for changes: %s", index, error)
                break
            finally:
                duration_s += time.monotonic() - started_at
            if not is_unchanged:
                changed_windows.append(index)
        client_count = len(self._epochs.source.engine.client_indices)
        self._next_check_at = time.monotonic() + duration_s * (client_count / recheck.TIME_FRACTION - 1)
        if not changed_windows:
            return None
        logger.info("withdrawing the rows of window %d, whose samples may have changed", changed_windows[0])
        return WindowsChanged(request.attempt, changed_windows)

    def _is_unchanged(self, chunk: Chunk, expected: bytes | None) -> bool:
        if expected is None:
            return False
        if chunk.hash_current_samples() == expected:
            return True
        loader = self._epochs.select_epoch(chunk.data).loader
        if (checksum := chunk.hash_current_samples()) is None:
            if loader.has_outage():
                raise DataError("no sample of its dataset is readable")
            return False
        return checksum == expected or chunk.hash_current_samples() not in (None, checksum)
