"""The leader starts runs in the order of their packages' signatures, as the clients require."""

from unittest.mock import MagicMock

import pytest

from gpsl.errors import GpslError
from gpsl.ledger import commands
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.operator.run_requests import propose_start
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.settings import RunSettings, TaskPackage


def test_package_cannot_start_after_one_that_was_signed_later():
    proposer = Proposer(1, ClusterState(), MagicMock(get_time=lambda: 0.0))

    def start_run(signed_at_ms, is_queued):
        settings = RunSettings(package=TaskPackage(bytes(32), 1, None, b"", b"", signed_at_ms))
        propose_start(api.StartRun(b"%d" % signed_at_ms, settings, is_queued=is_queued), "", proposer)

    start_run(10, is_queued=False)
    start_run(30, is_queued=True)
    proposer.propose(commands.StopRun())
    with pytest.raises(GpslError, match="has been signed since this one"):
        start_run(20, is_queued=True)
    with pytest.raises(GpslError, match="must start first"):
        start_run(40, is_queued=False)
    start_run(40, is_queued=True)
    assert [run.run_id for run in proposer.proposed.queued_runs] == [b"30", b"40"]
