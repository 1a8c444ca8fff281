"""A client imports the Task again when the run has accepted other code."""

from unittest.mock import Mock

import pytest

from gpsl.protocol import client_messages as wire
from gpsl.settings import RunSettings
from tests.client.test_protocol import RUN_ID, Client


@pytest.mark.parametrize(("task_digest", "worker_count"), [("old", 0), ("new", 1)])
def test_leader_with_other_code_gets_a_new_worker(task_digest, worker_count):
    client = Client()
    client.receive_message(wire.Announcement(2, RUN_ID, RunSettings(), 0, 5, task_digest="old"))
    client.open_worker = Mock(return_value=client.worker)
    client.receive_message(wire.Announcement(3, RUN_ID, RunSettings(), 0, 5, task_digest=task_digest))
    assert client.open_worker.call_count == worker_count
