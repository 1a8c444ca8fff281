"""Which second sums of a window the checker exempts."""

from contextlib import nullcontext

import pytest

from gpsl.protocol import client_messages as wire
from tests.cluster_simulation.client_replies import ClientReplies
from tests.deterministic.checker import SafetyViolation


def send_gradient(replies, term, attempt_index):
    """Client 0 is the only one in window 0, and its activation gradients differ between attempts."""
    attempt, empty = (term << 32) + attempt_index, memoryview(b"")
    request = wire.ForwardRequest(wire.WindowSpec(attempt, 0, 0, 0, b""), empty, None, None, empty, empty)
    replies.record_request(0, request)
    replies.record_request(0, wire.BackwardRequest(attempt, 0, bytes([attempt_index]), None, [], {}, attempt))
    replies.record_reply(0, wire.BackwardReply(request.request_key, empty))
    return request.request_key


@pytest.mark.parametrize("second_term", [1, 2])
@pytest.mark.parametrize("disk_loss", ["before_sending", "in_transit", "after_receipt"])
def test_second_sum_needs_a_lost_record_and_a_failover(disk_loss, second_term):
    replies = ClientReplies()
    if disk_loss == "before_sending":
        replies.handle_wiped_disk(0)
    request_key = send_gradient(replies, 1, 0)
    if disk_loss == "in_transit":
        replies.handle_wiped_disk(0)
    replies.check_received_gradient(0, request_key)
    if disk_loss == "after_receipt":
        replies.handle_wiped_disk(0)
    is_exempt = disk_loss != "before_sending" and second_term == 2
    with nullcontext() if is_exempt else pytest.raises(SafetyViolation, match="two different complete sums"):
        replies.check_received_gradient(0, send_gradient(replies, second_term, 1))
