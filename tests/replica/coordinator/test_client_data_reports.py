"""What the leader and its gateways conclude from a client's reports and replies."""

from unittest.mock import Mock

import pytest

from gpsl.client.datasets.sample_errors import find_unreadable_ranges, measure_burst
from gpsl.ledger.commands import Allocation
from gpsl.ledger.layout import Layout, RowType
from gpsl.ledger.run_state import RunState
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.epoch.inventory import InventoryRound
from gpsl.replica.coordinator.evaluation import Evaluation
from gpsl.replica.coordinator.membership.sample_reports import _PersistentBursts
from gpsl.replica.coordinator.operator.continuation import _keep_head
from gpsl.replica.gateway.peer import Peer
from gpsl.replica.gateway.windows import GatewayWindow, InvalidReplyError
from gpsl.replica.messages.gateway_messages import UnreadableResult
from gpsl.settings import RunSettings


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scattered burst identifies no sample")
def test_scattered_outage_beside_a_lasting_scattered_burst_is_a_new_burst():
    bursts, corrupt = _PersistentBursts(), range(0, 3000, 3)
    bursts.add_burst(report_burst(corrupt, 0))
    assert not bursts.contains_burst(report_burst({*corrupt, *range(1, 3000, 12)}, 1))


def build_layout(activation_shape=(4, 8), label_dtype="float64"):
    return Layout(RowType("float32", activation_shape), RowType(label_dtype, ()), "float32")


@pytest.mark.parametrize("layout", [build_layout((8, 4)), build_layout(label_dtype="int64")])
def test_reply_with_the_right_size_and_another_layout_is_refused(layout):
    rows = memoryview(bytes(128)), memoryview(bytes(8))
    window, evaluation = Mock(shape=Mock(layout=build_layout())), Mock()
    with pytest.raises(InvalidReplyError, match="expected activations"):
        GatewayWindow.write_last_rows(
            window, Mock(first_row=0), wire.ForwardReply(Mock(), *rows, layout=layout)
        )

    def check_reply(total_rows, layout):
        return Evaluation._check_reply(
            evaluation,
            wire.ValidationReply(1, 0, total_rows, *rows, "", layout),
            build_layout(),
            1,
            max_rows=1,
        )

    assert str(layout) in check_reply(1, layout) and check_reply(1, build_layout()) == ""
    assert "more than requested" in check_reply(0, build_layout())


def build_allocations(*inventories):
    run = RunState(bytes(16), RunSettings(), 0, None, None, chain_hash=b"")
    inventory_round = Mock(inventories=dict(enumerate(inventories)), _run=run, _epoch=0, _tail_count=0)
    inventory_round.compute_limits.return_value = 100.0, 100.0
    return InventoryRound.build_opening(inventory_round, len(inventories)).allocations


def test_large_inputs_that_an_operator_may_accept_keep_the_probes():
    inventory = wire.Inventory(1, 9, bytes(32), (), None, (), b"p", 1000, probe_magnitude=1000)
    assert build_allocations(inventory)[0].content_probes == b"p"


def test_large_inputs_outside_the_probed_samples_keep_the_probes():
    inventory = wire.Inventory(1, 9, bytes(32), (), None, (), b"p", 1000, probe_magnitude=1)
    assert build_allocations(inventory)[0].content_probes == b"p"


def test_reordered_list_of_equal_length_is_reopened_with_its_new_head_indices():
    (allocation,) = build_allocations(wire.Inventory(1, 9, bytes(32), (4, 7), None, is_reordered=True))
    assert _keep_head(allocation, Allocation(0, 9, bytes(32), head_count=2)).head_indices == (4, 7)


def test_waiting_messages_are_built_before_a_paced_one():
    peer, built_messages = Peer(*[Mock()] * 5, flow=Mock()), []
    peer.send_lazily((built_messages.append(name) or name for name in "ab"), 0)
    assert peer.get_download_flow(is_paced=True) and built_messages == ["a", "b"]
    assert list(peer.channel.send_lazily.call_args.args[0]) == ["a", "b"]
