"""Orders the chunks of the jobs of one client process, without I/O.

Rules:
- The job with the lowest `Priority` runs first, and equal ones in their order of arrival.
- Validation runs while no other job is queued. Training and uploads may keep a client busy for hours, so once
  they have delayed it by `MAX_VALIDATION_DELAY_S`, it gets half of the time.
"""

import heapq
import itertools
from collections import deque
from collections.abc import Callable, Iterator

from gpsl.client.connection.protocol import VALIDATION_PRIORITY, Priority

MAX_VALIDATION_DELAY_S = 0.5


class JobQueue:
    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._jobs: list[tuple[Priority, int, Iterator[None]]] = []
        self._job_numbers = itertools.count()
        self._validation_jobs: deque[Iterator[None]] = deque()
        self._validation_delay_s = 0.0
        """The time of the other jobs since `_validation_jobs` was empty, less that of validation."""

    def __bool__(self) -> bool:
        return bool(self._jobs or self._validation_jobs)

    def add_job(self, priority: Priority, job: Iterator[None]) -> None:
        if priority == VALIDATION_PRIORITY:
            self._validation_jobs.append(job)
        else:
            heapq.heappush(self._jobs, (priority, next(self._job_numbers), job))

    def run_chunk(self) -> Priority:
        """Run the next chunk of a queue that is not empty, and return its job's priority."""
        started_at = self._get_time()
        if self._jobs and self._validation_delay_s <= MAX_VALIDATION_DELAY_S:
            priority, _, job = self._jobs[0]
            if not _advance_job(job):
                heapq.heappop(self._jobs)
            delay_s = self._validation_delay_s + self._get_time() - started_at
        else:
            priority = VALIDATION_PRIORITY
            if not _advance_job(self._validation_jobs[0]):
                self._validation_jobs.popleft()
            delay_s = self._validation_delay_s - (self._get_time() - started_at)
            if not self._jobs:
                delay_s = max(0.0, delay_s)
        self._validation_delay_s = delay_s if self._validation_jobs else 0.0
        return priority


def _advance_job(job: Iterator[None]) -> bool:
    """Return False if `job` has ended."""
    return next(job, False) is None
