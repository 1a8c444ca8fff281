"""The checker refuses every second sum that shares a sample with the first, and differs from it."""

from contextlib import nullcontext

import pytest

from gpsl.ledger.commands import Allocation
from gpsl.protocol import client_messages as wire
from tests.simulations.cluster import model
from tests.simulations.cluster.client_replies import ClientReplies
from tests.simulations.consensus.checker import SafetyViolation


def receive_sum(replies, attempt, window, position, activation_gradient):
    """Client 0 is the only one in the window, and has one row."""
    positions, gradients = (
        memoryview(position.to_bytes(4, "little")),
        model.encode_values(activation_gradient),
    )
    spec = wire.WindowSpec(attempt, window, 0, 0, b"")
    request = wire.ForwardRequest(spec, memoryview(b""), Allocation(0, 9, b""), None, positions, bytes(4))
    replies.record_request(0, request)
    replies.record_request(0, wire.BackwardRequest(attempt, window, gradients, None, [], {}, attempt, True))
    replies.check_received_gradient(0, request.request_key)
    replies.check_unmasked_sum(attempt, window)


@pytest.mark.parametrize("attempt", [2, 2 << 32], ids=["same leader", "next leader"])
@pytest.mark.parametrize(
    ("window", "position", "activation_gradient", "is_violation"),
    [(0, 5, 1.0, False), (0, 5, 2.0, True), (1, 5, 2.0, True), (0, 6, 2.0, False)],
)
def test_second_sum_is_equal_or_has_other_samples(
    attempt, window, position, activation_gradient, is_violation
):
    replies = ClientReplies()
    receive_sum(replies, 1, 0, 5, 1.0)
    with (
        pytest.raises(SafetyViolation, match="two different complete sums") if is_violation else nullcontext()
    ):
        receive_sum(replies, attempt, window, position, activation_gradient)
