"""Lets PyTorch's threads spin or sleep between two kernels, whichever currently gives shorter steps.

Spinning is 4 times as fast on idle virtual cores, and several times as slow on cores that other processes
use too. No result depends on it. See journal/trainer-threads.md.
"""

import contextlib
import ctypes
import functools
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import torch

PERIOD_STEPS = 3
DECAY = 0.96
"""Of the other policy's time in each period, so that it is measured again: the slower, the later."""


class WaitPolicy:
    def __init__(self) -> None:
        self.is_spinning = False
        self._steps_s: list[float] = []
        self._other_step_s = 0.0

    def add_step(self, step_s: float) -> None:
        self._steps_s.append(step_s)
        if len(self._steps_s) == PERIOD_STEPS:
            step_s, self._steps_s = statistics.median(self._steps_s), []
            self._other_step_s *= DECAY
            if self._other_step_s < step_s:
                self.is_spinning, self._other_step_s = not self.is_spinning, step_s


class _GnuOpenMp:
    """It has no call that stops the spinning, but stops while it manages more threads than cores."""

    def __init__(self, library: ctypes.CDLL) -> None:
        self._library = library
        self._idle_team: ThreadPoolExecutor | None = None

    def set_spinning(self, is_spinning: bool) -> None:
        if is_spinning and self._idle_team:
            self._idle_team.shutdown()  # A team ends with the thread that has started it.
            self._idle_team = None
        elif not (is_spinning or self._idle_team):
            count_cores, self._idle_team = self._library.omp_get_num_procs, ThreadPoolExecutor(1)
            self._idle_team.submit(self._library.GOMP_parallel, count_cores, None, count_cores(), 0).result()


@functools.cache
def _load_runtime() -> _GnuOpenMp | None:
    library = ctypes.CDLL(torch._C.__file__)
    return _GnuOpenMp(library) if hasattr(library, "GOMP_parallel") else None


@contextlib.contextmanager
def apply_wait_policy(policy: WaitPolicy) -> Iterator[None]:
    """The block is one step."""
    if runtime := _load_runtime():
        runtime.set_spinning(policy.is_spinning)
    started_at = time.perf_counter()
    yield
    policy.add_step(time.perf_counter() - started_at)
