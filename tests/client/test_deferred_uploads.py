"""An upload waits for the previous one for any time."""

import asyncio
import sys
from unittest.mock import Mock

from gpsl.client.connection.job_queue import JobQueue
from gpsl.client.connection.protocol import Priority
from gpsl.client.connection.runner import MIN_UPLOAD_BACKLOG_BYTES
from gpsl.client.daemon import _SingleRunRunner


def test_upload_runs_once_after_more_retries_than_the_recursion_limit(monkeypatch):
    queue, timers, connection = JobQueue(lambda: 0.0), [], Mock()
    loop = Mock(call_later=lambda _, callback: timers.append(callback))
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: loop)
    runner = _SingleRunRunner.__new__(_SingleRunRunner)
    vars(runner).update(
        protocol=Mock(leader=0, uploads=Mock(count_bytes_before=lambda _: 0)),
        _resources=Mock(schedule_job=queue.add_job),
        _links={0: Mock(connection=connection)},
        _deferred_jobs=[],
        _last_upload_bytes=0,
        _is_stopped=False,
        _is_revoked=False,
        _packages=None,
        _package_id=None,
    )
    completed_chunks = []
    runner.schedule_job(Priority(0, True), (completed_chunks.append(index) for index in range(2)))
    connection.get_unsent_bytes.return_value = MIN_UPLOAD_BACKLOG_BYTES + 1
    for _ in range(2 * sys.getrecursionlimit()):
        queue.run_chunk()
        timers.pop()()
    assert not completed_chunks
    connection.get_unsent_bytes.return_value = 0
    while queue:
        queue.run_chunk()
    assert completed_chunks == [0, 1] and not timers
