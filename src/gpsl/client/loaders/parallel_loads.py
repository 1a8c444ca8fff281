"""Decides when one dataset loads in forked processes, and which of its samples they load ahead.

Rules:
- The processes only save time. A job's result depends on its rows and keys alone, and whatever fails in a
  process is loaded again by the client, which thus raises every error itself.
- The processes start once the client has spent `MIN_SLOW_LOADS_S` on slow loads, so a fast dataset has none.
- They stop, with their results, when the state that they have inherited is outdated.
- A result is used once, and for `MAX_AGE_S` after its load.
"""

import contextlib
import functools
import itertools
import logging
import pickle
import sys
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple, cast

from gpsl.client.loaders.process_pool import ProcessPool, reap_processes
from gpsl.data.pixel_digests import ImageSize

logger = logging.getLogger(__name__)

MAX_AGE_S = 30.0
"""A sample that is deleted or changed after its load can be sent for this long."""
MIN_SLOW_JOB_S = 0.001
"""A shorter job costs about as much to transfer."""
MIN_SLOW_LOADS_S = 0.3
MAX_COUNTED_JOB_S = 0.1
"""One slow load may only have opened a file, or imported a library."""
JOBS_PER_PROCESS = 8
MAX_WINDOW_JOBS = 128
MAX_WINDOW_BYTES = 2**28
MAX_POOL_COUNT = 2
"""In one client process: for training and for validation."""
POLL_INTERVAL_S = 0.25
MIN_STALL_TIMEOUT_S = 10.0
MAX_FAILURE_COUNT = 3
MIN_RETRY_INTERVAL_S, MAX_RETRY_INTERVAL_S = 10.0, 3600.0

Keys = tuple[int | str, ...]
_Rows = tuple[int, ...]


class Job(NamedTuple):
    """One sample, or one call of `load_batch`."""

    rows: _Rows
    keys: Keys


class Result(NamedTuple):
    keys: Keys
    digest_sizes: frozenset[ImageSize]
    started_at: float
    finished_at: float
    content: bytes
    """The pickled sample or batch."""
    has_drawn: bool
    """If not, the result is the same for all keys."""
    pixel_digests: dict[int, ImageSize]
    is_modified: bool
    """Whether the load has changed a stored sample."""
    version: bytes | None
    """The version that the dataset has declared before the load, if any."""


class _Stream:
    """The jobs that a request will take, in order. A fast dataset never lists them."""

    def __init__(self, jobs: Iterable[Job]) -> None:
        self._unlisted_jobs, self._jobs, self._position = iter(jobs), list[Job](), 0
        self._index_by_rows: dict[_Rows, int] = {}

    def find_index(self, rows: _Rows) -> int | None:
        for job in self._unlisted_jobs:
            if self._index_by_rows.setdefault(job.rows, len(self._jobs)) == len(self._jobs):
                self._jobs.append(job)
        return self._index_by_rows.get(rows)

    def advance_past(self, rows: _Rows) -> bool:
        if (index := self.find_index(rows)) is not None:
            self._position = max(self._position, index + 1)
        return index is not None

    def list_next_jobs(self, job_count: int) -> list[Job]:
        self.find_index(())
        return self._jobs[self._position : self._position + job_count]


_running_loads: "weakref.WeakSet[ParallelLoads]" = weakref.WeakSet()


def stop_idle_processes(min_idle_s: float) -> None:
    for loads in list(_running_loads):
        if time.monotonic() >= loads.used_at + min_idle_s:
            loads.stop_processes()
    reap_processes()


class ParallelLoads:
    def __init__(
        self, run_job: Callable[[Job, frozenset[ImageSize]], Result], read_state_version: Callable[[], object]
    ) -> None:
        """`run_job` is a method of the owner, whose deletion stops the processes."""
        self.max_process_count = 0
        self.used_at = 0.0
        self._run_job, self._read_state_version = weakref.WeakMethod(run_job), read_state_version
        self._pool: ProcessPool | None = None
        self._close_pool: Callable[[], object] = lambda: None
        self._state_version: object = None
        self._streams: list[_Stream] = []
        self._request_ids = itertools.count()
        self._pending: dict[_Rows, int] = {}
        self._results: dict[_Rows, Result | None] = {}
        self._digest_sizes = frozenset[ImageSize]()
        self._max_window_jobs = MAX_WINDOW_JOBS
        self._slow_loads_s = self._longest_job_s = self._retry_at = 0.0
        self._retry_interval_s, self._failure_count = MIN_RETRY_INTERVAL_S, 0

    @property
    def is_running(self) -> bool:
        return self._pool is not None

    def record_own_load(self, duration_s: float) -> None:
        """Count one job that the client has run itself."""
        self._longest_job_s = max(self._longest_job_s, duration_s)
        excess_s = min(duration_s, MAX_COUNTED_JOB_S) - MIN_SLOW_JOB_S
        self._slow_loads_s = min(max(0.0, self._slow_loads_s + excess_s), 2 * MIN_SLOW_LOADS_S)

    def start_if_worthwhile(self) -> bool:
        """Return whether `take_result` may be called."""
        if not self.max_process_count or (not self._pool and self._slow_loads_s < MIN_SLOW_LOADS_S):
            return False
        self._stop_if_outdated()
        if not self._pool and sys.platform == "linux" and time.monotonic() >= self._retry_at:
            stop_idle_processes(MAX_AGE_S if len(_running_loads) < MAX_POOL_COUNT else 1.0)
            if len(_running_loads) < MAX_POOL_COUNT and self._slow_loads_s >= MIN_SLOW_LOADS_S:
                self._pool = ProcessPool(functools.partial(_handle_request, self._run_job))
                self.used_at = time.monotonic()
                self._close_pool = weakref.finalize(self, self._pool.close)
                _running_loads.add(self)
        return self._pool is not None

    def stop_processes(self) -> None:
        self._close_pool()
        self._pool, self._pending, self._results, self._slow_loads_s = None, {}, {}, 0.0
        _running_loads.discard(self)

    @contextlib.contextmanager
    def prefetch_jobs(self, jobs: Iterable[Job]) -> Iterator[None]:
        """The streams of several blocks share one window, which the oldest fills first."""
        self._streams.append(stream := _Stream(jobs))
        try:
            if self._pool:
                self._stop_if_outdated()
                self._submit_jobs(())
            yield
        finally:
            self._streams.remove(stream)
            for rows in list(self._results):
                if all(other.find_index(rows) is None for other in self._streams):
                    del self._results[rows]

    def is_prefetched(self, job: Job) -> bool:
        return any(stream.find_index(job.rows) is not None for stream in self._streams)

    def take_result(
        self, jobs: Sequence[Job], digest_sizes: frozenset[ImageSize], on_wait: Callable[[], None] | None
    ) -> Result | None:
        """Return the result of `jobs[0]`, or None if the client must run it. The other `jobs` follow.

        The timeout counts polls instead of time, so that a pause of the whole host is no stall.
        """
        rows, silent_s, self._digest_sizes = jobs[0].rows, 0.0, digest_sizes
        self._streams = sorted(self._streams, key=lambda stream: not stream.advance_past(rows))
        self._submit_jobs(jobs)
        while self._pool and rows in self._pending:
            try:
                if reply := self._pool.receive_reply(POLL_INTERVAL_S):
                    self._add_reply(*reply)
                    self._submit_jobs(jobs)
                silent_s = 0.0 if reply else silent_s + POLL_INTERVAL_S
                if silent_s > max(MIN_STALL_TIMEOUT_S, 10 * self._longest_job_s):
                    raise ChildProcessError(f"the loader processes have returned nothing for {silent_s:g} s")
            except ChildProcessError as error:
                self._suspend_loaders(str(error))
            if on_wait:
                on_wait()
        return self._results.pop(rows, None)

    def return_results(self, results: Iterable[tuple[Job, Result]]) -> None:
        """Keep the results of a batch that has failed, for its next attempt within the same stream."""
        if self._pool:
            self._results.update((job.rows, result) for job, result in results if self.is_prefetched(job))

    def record_outcome(self, has_failed: bool) -> None:
        """Count a job that is readable, and that may have failed only in a loader process."""
        self._failure_count = self._failure_count + 1 if has_failed else 0
        if self._pool and self._failure_count >= MAX_FAILURE_COUNT:
            self._suspend_loaders("they fail there, as with a shared connection or an unpicklable sample")

    def _suspend_loaders(self, reason: str) -> None:
        logger.warning("the samples load on one core for %g s, because %s", self._retry_interval_s, reason)
        self.stop_processes()
        self._failure_count, self._retry_at = 0, time.monotonic() + self._retry_interval_s
        self._retry_interval_s = min(4 * self._retry_interval_s, MAX_RETRY_INTERVAL_S)

    def _stop_if_outdated(self) -> None:
        if (version := self._read_state_version()) != self._state_version and self._pool:
            self.stop_processes()
        self._state_version = version

    def _count_window_jobs(self) -> int:
        return min(JOBS_PER_PROCESS * self.max_process_count, self._max_window_jobs)

    def _submit_jobs(self, urgent_jobs: Sequence[Job]) -> None:
        if not (pool := self._pool):
            return
        self.used_at, window = time.monotonic(), self._count_window_jobs()
        jobs: dict[_Rows, Job] = {}
        for job in itertools.chain(urgent_jobs, *(stream.list_next_jobs(window) for stream in self._streams)):
            if len(jobs) >= window:
                break
            jobs.setdefault(job.rows, job)
        for job in urgent_jobs[:window]:
            self._discard_unusable_result(jobs.get(job.rows, job))
        try:
            for job in jobs.values():
                if job.rows not in self._results and job.rows not in self._pending:
                    if not pool.send_request(
                        request_id := next(self._request_ids), (job, self._digest_sizes)
                    ):
                        break
                    self._pending[job.rows] = request_id
                    if len(pool.process_ids) < min(len(self._pending), self.max_process_count):
                        pool.add_process()
        except OSError as error:
            self._suspend_loaders(f"a loader process cannot start: {error}")

    def _discard_unusable_result(self, job: Job) -> None:
        if result := self._results.get(job.rows):
            if time.monotonic() > result.finished_at + MAX_AGE_S:
                self._max_window_jobs = max(self.max_process_count, self._count_window_jobs() - 1)
                del self._results[job.rows]
            elif (result.has_drawn and result.keys != job.keys) or result.digest_sizes != self._digest_sizes:
                del self._results[job.rows]

    def _add_reply(self, request_id: int, reply: bytes) -> None:
        rows = next(rows for rows, other_id in self._pending.items() if other_id == request_id)
        del self._pending[rows]
        self._results[rows] = result = pickle.loads(reply) if reply else None
        if result:
            self._longest_job_s = max(self._longest_job_s, result.finished_at - result.started_at)
            max_count = max(self.max_process_count, MAX_WINDOW_BYTES // len(reply))
            self._max_window_jobs = min(self._max_window_jobs, max_count)


def _handle_request(run_job: "weakref.WeakMethod[Any]", request: Any) -> bytes:
    """This runs in a loader process, which must start none itself."""
    for loads in _running_loads:
        loads.max_process_count = 0
    return pickle.dumps(cast(Any, run_job())(*request))
