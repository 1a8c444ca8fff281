"""An operator's read of corrupt data fails with the cause, and starts a repair."""

from unittest.mock import Mock

import pytest

from gpsl.consensus.interface import VerifyBlob, VerifyEntry
from gpsl.consensus.log_segments import CorruptLogError
from gpsl.coordinator.core import Coordinator
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.protocol.gateway_messages import FromOperator, ReplyToOperator
from gpsl.storage.blobs import BlobError

DIGEST = bytes(32)


@pytest.mark.parametrize(
    ("read_request", "error", "expected_message"),
    [
        (api.ReadLedger(9), CorruptLogError(7, "log/1.log"), VerifyEntry(7)),
        (api.ReadBlob(DIGEST), BlobError("the blob is corrupt"), VerifyBlob(DIGEST)),
    ],
    ids=["log", "blob"],
)
def test_failed_read_is_reported_to_the_consensus_process(read_request, error, expected_message):
    environment = Mock(
        replica_count=3,
        gateway_count=1,
        read_entries=Mock(side_effect=error),
        read_blob=Mock(side_effect=error),
    )
    coordinator = Coordinator(0, ClusterState(), [], environment)
    coordinator.handle_gateway_events(0, [FromOperator(5, "operator", read_request)])
    environment.send_to_consensus.assert_called_with(expected_message)
    environment.send_to_gateway.assert_called_once_with(0, ReplyToOperator(5, api.Failed(str(error))))
