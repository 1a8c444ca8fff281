"""The times that a simulated link computes from its bandwidth and its delay."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from gpsl.protocol.client_messages import (
    DatasetLoaded,
    ForwardRequest,
    GradientRows,
    InventoryRequest,
    RowRequest,
)
from gpsl.simulation import links
from gpsl.simulation.links import HostNetwork, SimulatedLink
from gpsl.simulation.stalls import LinkProfile

DELAY_S = 0.25


def build_link(bytes_per_s=1000):
    return SimulatedLink(LinkProfile(DELAY_S, bytes_per_s), HostNetwork())


@pytest.mark.parametrize("get_time", [SimulatedLink.get_arrival_time, SimulatedLink.get_delivery_time])
def test_transfers_queue_for_the_bandwidth_and_overlap_their_delays(get_time):
    link = build_link()
    assert get_time(link, 10.0, 2000) == 12 + DELAY_S
    assert get_time(link, 11.0, 500) == 12.5 + DELAY_S
    assert get_time(link, 20.0, 1000) == 21 + DELAY_S  # An idle link accumulates no credit.
    assert get_time(build_link(None), 10.0, 10**9) == 10 + DELAY_S


def test_each_direction_has_the_full_bandwidth():
    link = build_link()
    assert link.get_arrival_time(10.0, 2000) == link.get_delivery_time(10.0, 2000) == 12 + DELAY_S


@pytest.mark.parametrize(("now", "expected_bytes"), [(10.0, 2000), (11.5, 500), (13.0, 0)])
def test_unsent_bytes_drain_at_the_bandwidth(monkeypatch, now, expected_bytes):
    link = build_link()
    link.get_delivery_time(10.0, 2000)
    monkeypatch.setattr(links, "time", SimpleNamespace(monotonic=lambda: now))
    assert link.get_unsent_bytes() == expected_bytes


@pytest.mark.parametrize("cause", ["stall", "slow gateway"])
def test_blocked_upload_counts_as_unsent_and_stays_out_of_the_transport(cause):
    async def send_message():
        link, transport = SimulatedLink(LinkProfile(0.0, None), HostNetwork()), mock.Mock()
        transport.is_closing.return_value, transport.get_write_buffer_size.return_value = False, 0
        connection = link.create_connection(0, mock.Mock(), mock.Mock())
        connection.connection_made(transport)
        if cause == "stall":
            link.freeze_count = 1
        else:
            connection.pause_writing()
        connection.send(GradientRows(0, 0, memoryview(bytes(3 * links.SEND_BUFFER_BYTES))))
        assert connection.get_unsent_bytes() >= 2 * links.SEND_BUFFER_BYTES
        transport.write.assert_not_called()

    asyncio.run(send_message())


def test_host_limits_its_concurrent_handshakes_with_each_replica(monkeypatch):
    async def count_handshakes():
        network, replicas = HostNetwork(), []

        async def hang_in_handshake(self, replica, *_):
            replicas.append(replica)
            await asyncio.Event().wait()

        monkeypatch.setattr(links.Dialer, "open_connection", hang_in_handshake)
        link = SimulatedLink(LinkProfile(0.0, None), network)
        dials = [link.open_connection(replica, None, None, None) for replica in [0] * 200 + [1]]
        tasks = asyncio.gather(*dials)
        for _ in range(5):
            await asyncio.sleep(0)
        tasks.cancel()
        return replicas.count(0), replicas.count(1)

    assert asyncio.run(count_handshakes()) == (links.MAX_HANDSHAKES, 1)


@pytest.mark.parametrize(("freeze_count", "expected_count"), [(0, 3), (1, 0)])
def test_load_reports_arrive_while_the_event_loop_is_blocked(monkeypatch, freeze_count, expected_count):
    async def count_delivered_reports():
        link, clock = build_link(), mock.Mock()
        monkeypatch.setattr(links, "time", clock)
        link.freeze_count = freeze_count
        connection = link.create_connection(0, mock.Mock(), mock.Mock())
        connection.connection_made(mock.Mock())
        connection.send_frames = mock.Mock()
        for now in range(0, 40, 10):
            clock.monotonic.return_value = now
            connection.send(DatasetLoaded(10))
        return connection.send_frames.call_count

    assert asyncio.run(count_delivered_reports()) == expected_count


@pytest.mark.parametrize(
    ("request_type", "starts_trace"), [(InventoryRequest, False), (ForwardRequest, True), (RowRequest, True)]
)
def test_stall_trace_starts_with_the_first_request_for_rows(monkeypatch, request_type, starts_trace):
    network, create_connection = HostNetwork(), mock.Mock()
    monkeypatch.setattr(links.Dialer, "create_connection", create_connection)
    monkeypatch.setattr(links, "_DelayedConnection", mock.Mock())
    SimulatedLink(LinkProfile(DELAY_S, None), network).create_connection(0, mock.Mock(), mock.Mock())
    _, handle_message, _ = create_connection.call_args.args
    handle_message(mock.Mock(spec=request_type))
    assert (network.trace_origin is not None) == starts_trace
