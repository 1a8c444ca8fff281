"""Orders disk jobs, and retries the ones that fail, for example on a full disk."""

import logging
from collections import deque
from collections.abc import Callable, Hashable
from functools import partial
from typing import Any

from gpsl.consensus.environment import Executor
from gpsl.storage.files import StorageError

logger = logging.getLogger(__name__)

Callback = Callable[[Any], None]


class DiskQueue:
    """Jobs with the same key run in order; jobs with different keys run concurrently."""

    def __init__(self, executor: Executor) -> None:
        self._executor = executor
        self._queues: dict[Hashable, deque[tuple[Callable[[], Any], Callback, Callback | None]]] = {}
        self._errors: dict[Hashable, OSError] = {}
        self._retry_keys: list[Hashable] = []

    def submit(
        self,
        key: Hashable,
        job: Callable[[], Any],
        on_result: Callback = lambda _: None,
        on_corruption: Callback | None = None,
    ) -> None:
        """An OSError is retried. A StorageError goes to `on_corruption`, or else stops the replica."""
        queue = self._queues.setdefault(key, deque())
        queue.append((job, on_result, on_corruption))
        if len(queue) == 1:
            self._start_job(key)

    def submit_unless_waiting(self, key: Hashable, job: Callable[[], Any]) -> None:
        """Each job takes an iteration of the event loop, so equal ones must not accumulate."""
        queue = self._queues.get(key)
        if queue is None or len(queue) < 2 or queue[-1][0] != job:
            self.submit(key, job)

    def retry_failed_jobs(self) -> None:
        while self._retry_keys:
            self._start_job(self._retry_keys.pop())

    def cancel_blocked_job(self, job: Callable[[], Any]) -> bool:
        """Remove `job` if it, or a job before it, awaits a retry. Return whether it was removed."""
        for key in self._retry_keys:
            queue = self._queues[key]
            if item := next((item for item in queue if item[0] is job), None):
                queue.remove(item)
                if not queue:
                    self._retry_keys.remove(key)
                    del self._queues[key], self._errors[key]
                return True
        return False

    def is_writable(self) -> bool:
        return not self._errors

    def describe_problem(self) -> str:
        for error in self._errors.values():
            cause = f"{error.strerror}: {error.filename}" if error.filename else error.strerror
            return f"disk operations fail ({cause}) and are retried; free space or repair the disk"
        return ""

    def _start_job(self, key: Hashable) -> None:
        self._executor.submit(self._queues[key][0][0], partial(self._finish_job, key))

    def _finish_job(self, key: Hashable, outcome: Any) -> None:
        if isinstance(outcome, OSError):
            if not self._errors:
                logger.error("disk operation failed and will be retried: %s", outcome)
            self._errors[key] = outcome
            self._retry_keys.append(key)
            return
        self._errors.pop(key, None)
        _, on_result, on_corruption = self._queues[key].popleft()
        if self._queues[key]:
            self._start_job(key)
        else:
            del self._queues[key]
        if not isinstance(outcome, Exception):
            on_result(outcome)
        elif on_corruption is not None and isinstance(outcome, StorageError):
            on_corruption(outcome)
        else:
            raise outcome
