"""Chooses how PyTorch's threads wait between two kernels, by whichever mode currently gives shorter steps.

No result depends on it. See journal/decisions/trainer-threads.md.
"""

import contextlib
import ctypes
import enum
import functools
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import torch

PERIOD_STEPS = 3
MAX_SLOWDOWN = 2
"""A step that takes this times those of another mode ends its period."""
DECAY = 0.96
"""Of the other modes' times in each period, so that they are measured again: the slower, the later."""


class WaitMode(enum.Enum):
    SLEEP = enum.auto()
    SPIN = enum.auto()
    """Four times as fast on idle virtual cores, and several times as slow on busy ones."""
    ONE_CORE = enum.auto()
    """On a saturated machine, no thread then waits for one that is queued behind another process."""


class WaitPolicy:
    def __init__(self) -> None:
        self.mode = WaitMode.SLEEP
        self._period: list[tuple[float, float]] = []
        self._steps_s = dict.fromkeys(WaitMode, 0.0)
        self._cpu_s = 0.0

    def add_step(self, step_s: float, cpu_s: float) -> None:
        self._period.append((step_s, cpu_s))
        steps_s = {mode: DECAY * seconds for mode, seconds in self._steps_s.items() if mode is not self.mode}
        is_slow = any(0 < MAX_SLOWDOWN * seconds < step_s for seconds in steps_s.values())
        if is_slow or len(self._period) == PERIOD_STEPS:
            steps_s[self.mode], cpu_s = sorted(self._period)[(len(self._period) - 1) // 2]
            if self.mode is WaitMode.SLEEP:
                self._cpu_s = cpu_s
            # One core is not tried while the threads get two.
            steps_s[WaitMode.ONE_CORE] = max(steps_s[WaitMode.ONE_CORE], self._cpu_s / 2)
            self.mode, self._steps_s, self._period = min(steps_s, key=steps_s.__getitem__), steps_s, []


class _GnuOpenMp:
    """GNU OpenMP has no call that stops the spinning, but stops while it manages more threads than cores."""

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

    @contextlib.contextmanager
    def confine_team(self) -> Iterator[None]:
        """Run the caller and its team on the caller's core. Threads that start in the block inherit that."""
        cores, core = os.sched_getaffinity(0), ctypes.CDLL(None).sched_getcpu()
        pin_thread = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(lambda _: os.sched_setaffinity(0, [core]))
        self._library.GOMP_parallel(pin_thread, None, 0, 0)
        try:
            yield
        finally:
            for thread_id in os.listdir("/proc/self/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread_id), cores)


@functools.cache
def _load_runtime() -> _GnuOpenMp | None:
    library = ctypes.CDLL(torch._C.__file__)
    return _GnuOpenMp(library) if hasattr(library, "GOMP_parallel") else None


@contextlib.contextmanager
def apply_wait_policy(policy: WaitPolicy) -> Iterator[None]:
    """The block is one step."""
    with contextlib.ExitStack() as stack:
        if runtime := _load_runtime():
            runtime.set_spinning(policy.mode is WaitMode.SPIN)
            if policy.mode is WaitMode.ONE_CORE:
                stack.enter_context(runtime.confine_team())
        started_at, cpu_s = time.perf_counter(), time.process_time()
        try:
            yield
        finally:  # A window's last step raises StopIteration.
            policy.add_step(time.perf_counter() - started_at, time.process_time() - cpu_s)
