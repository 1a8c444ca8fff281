"""Runs a gateway's disk operations, so that a slow disk delays no heartbeat, and a hung one no step."""

import asyncio
import errno
import queue
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, NamedTuple, NoReturn

from gpsl.storage.sparse_files import SparseDisk

CHECK_INTERVAL_S = 1.0
TIMEOUT_CHECK_COUNT = 30
"""Counted, and not timed, so that a pause of the whole process is no timeout."""


class _Job(NamedTuple):
    function: Callable[[SparseDisk], Any]
    on_result: Callable[[Any], None]
    future: Future[Any]


class _HungDisk:
    def _raise_timeout(self, *arguments: Any, **keywords: Any) -> NoReturn:
        raise OSError(errno.ETIMEDOUT, f"an operation took over {CHECK_INTERVAL_S * TIMEOUT_CHECK_COUNT:g} s")

    measure_free_bytes = write_range = read_range = delete_range = delete_file = _raise_timeout


class DiskThread:
    """Results arrive in order. While one job has timed out, all jobs run at once, on a disk that fails."""

    def __init__(self, disk: SparseDisk) -> None:
        self._disk = disk
        self._loop = asyncio.get_running_loop()
        self._queue: queue.SimpleQueue[_Job] = queue.SimpleQueue()
        self._pending_jobs: deque[_Job] = deque()
        self._is_hung = False
        self._idle_check_count = 0
        # An executor's thread would delay the process's exit while the disk hangs.
        self._thread = threading.Thread(target=self._run_jobs, name="row-store", daemon=True)

    def submit_job(self, function: Callable[[SparseDisk], Any], on_result: Callable[[Any], None]) -> None:
        if self._is_hung:
            on_result(function(_HungDisk()))
            return
        self._pending_jobs.append(job := _Job(function, on_result, Future()))
        self._queue.put(job)
        if self._thread.ident is None:
            self._thread.start()
            self._check_progress()

    def _check_progress(self) -> None:
        self._idle_check_count += bool(self._pending_jobs)
        if self._idle_check_count > TIMEOUT_CHECK_COUNT:
            self._is_hung = True
            while self._pending_jobs:
                job = self._pending_jobs.popleft()
                job.future.cancel()
                job.on_result(job.function(_HungDisk()))
        self._loop.call_later(CHECK_INTERVAL_S, self._check_progress)

    def _run_jobs(self) -> None:
        while True:
            self._run_job(self._queue.get())

    def _run_job(self, job: _Job) -> None:
        if job.future.set_running_or_notify_cancel():
            try:
                job.future.set_result(job.function(self._disk))
            except Exception as error:
                job.future.set_exception(error)
            self._loop.call_soon_threadsafe(self._finish_job, job)

    def _finish_job(self, job: _Job) -> None:
        self._is_hung, self._idle_check_count = False, 0
        if self._pending_jobs and self._pending_jobs[0] is job:
            self._pending_jobs.popleft().on_result(job.future.result())
