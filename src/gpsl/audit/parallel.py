"""Divides the audit of a large run among forked processes, which share its arrays without a copy."""

import gc
import multiprocessing
import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from typing import Any, TypeVar

from gpsl.processes import count_usable_cores, exit_with_parent

MAX_PROCESSES = 8
MIN_PARALLEL_ROWS = 2_000_000

Job = TypeVar("Job")
Result = TypeVar("Result")

_worker_function: Callable[[Any], Any]


def map_jobs(function: Callable[[Job], Result], jobs: Iterable[Job], row_count: int) -> Iterator[Result]:
    """Like `map`, with few unread results at a time. `function` may be a closure: it is not pickled."""
    process_count = min(count_usable_cores(), MAX_PROCESSES)
    if process_count == 1 or row_count < MIN_PARALLEL_ROWS:
        yield from map(function, jobs)
        return
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(process_count, context, _start_worker, (function, os.getpid())) as executor:
        futures: deque[Future[Result]] = deque()
        for job in jobs:
            futures.append(executor.submit(_run_job, job))
            if len(futures) > 2 * process_count:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()


def _start_worker(function: Callable[[Any], Any], parent_id: int) -> None:
    global _worker_function
    exit_with_parent(parent_id)
    gc.freeze()  # A collection would copy every page with an inherited object.
    _worker_function = function


def _run_job(job: Any) -> Any:
    return _worker_function(job)
