"""What the leader and its gateways conclude from a client's reports and replies."""

from unittest.mock import Mock

import pytest

from gpsl.client.sample_errors import find_unreadable_ranges, measure_burst
from gpsl.coordinator.evaluation import Evaluation
from gpsl.coordinator.sample_reports import _PersistentBursts
from gpsl.gateway.peer import Peer
from gpsl.gateway.windows import GatewayWindow, InvalidReplyError
from gpsl.ledger.layout import Layout, RowType
from gpsl.protocol import client_messages as wire
from gpsl.protocol.gateway_messages import UnreadableResult


def report_burst(unreadable, index):
    size = measure_burst(unreadable.__contains__, 3000, [index], 1)
    ranges = find_unreadable_ranges(unreadable.__contains__, 3000, [index])
    assert size
    return UnreadableResult(0, 1, 0, [0], "", size, burst_ranges=ranges)


@pytest.mark.parametrize("corrupt", [range(100, 106), range(100, 400), range(0, 3000, 3)])
def test_persistent_burst_explains_its_own_samples_only(corrupt):
    bursts = _PersistentBursts()
    bursts.add_burst(report_burst(corrupt, corrupt[0]))
    assert bursts.contains_burst(report_burst(corrupt, corrupt[3]))
    for outage in (range(2000, 2120), range(50, 170)):
        assert not bursts.contains_burst(report_burst({*corrupt, *outage}, outage[7]))


def build_layout(activation_shape=(4, 8), label_dtype="float64"):
    return Layout(RowType("float32", activation_shape), RowType(label_dtype, ()), "float32")


@pytest.mark.parametrize("layout", [build_layout((8, 4)), build_layout(label_dtype="int64")])
def test_reply_with_the_right_size_and_another_layout_is_refused(layout):
    rows = memoryview(bytes(128)), memoryview(bytes(8))
    window, evaluation = Mock(shape=Mock(layout=build_layout())), Mock(_layout=build_layout(), _max_rows=1)
    with pytest.raises(InvalidReplyError, match="expected activations"):
        GatewayWindow.write_last_rows(
            window, Mock(first_row=0), wire.ForwardReply(Mock(), *rows, layout=layout)
        )

    def check_reply(total_rows, layout):
        return Evaluation._check_reply(
            evaluation, wire.ValidationReply(1, 0, total_rows, *rows, "", layout), 1
        )

    assert str(layout) in check_reply(1, layout) and check_reply(1, build_layout()) == ""
    assert "more than requested" in check_reply(0, build_layout())


def test_waiting_messages_are_built_before_a_paced_one():
    peer, built_messages = Peer(*[Mock()] * 5, flow=Mock()), []
    peer.send_lazily((built_messages.append(name) or name for name in "ab"), 0)
    assert peer.get_download_flow(is_paced=True) and built_messages == ["a", "b"]
    assert list(peer.channel.send_lazily.call_args.args[0]) == ["a", "b"]
