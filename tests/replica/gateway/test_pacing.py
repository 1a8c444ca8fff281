"""The real pacers and upload queues on a model of the leader's link and of each client's own."""

import heapq
import itertools
import math
from random import Random

import pytest

from gpsl.client.connection.uploads import UploadQueue
from gpsl.protocol import client_messages as wire
from gpsl.replica.gateway.budget import DRAIN_PERIOD_S
from gpsl.replica.gateway.pacing import MAX_OFFERS, Flow, Pacer, Priority
from gpsl.replica.gateway.windows import InvalidReplyError
from gpsl.settings import ClusterSettings

MBIT_S = 125_000
SEGMENT_S = 0.04
RETRANSMISSION_TIMEOUT_S = 0.25
PART = memoryview(bytes(400_000))
MAX_DELAY_S = ClusterSettings().election_timeout_ms / 2000


class Link:
    def __init__(self, mbit_s, buffer_s=math.inf):
        self.buffer_s, self.losses, self.last_arrival = buffer_s, [], 0.0
        self.bytes_per_s, self.free_at, self.max_delay_s = mbit_s * MBIT_S, 0.0, 0.0

    def add_bytes(self, now, byte_count):
        """Return when they have passed."""
        self.max_delay_s = max(self.max_delay_s, self.free_at - now)
        self.free_at = max(self.free_at, now) + byte_count / self.bytes_per_s
        return self.free_at


class Network:
    def __init__(self, mbit_s, gateway_count, buffer_s=math.inf):
        self.now, self._events, self._event_numbers = 1.0, [], itertools.count()
        self.downlink, self.uplink = Link(mbit_s, buffer_s), Link(mbit_s, buffer_s)
        self.pacers = [Pacer(lambda: self.now, self.call_later) for _ in range(gateway_count)]
        self.clients, self.arrivals = [], []

    def call_later(self, delay_s, callback):
        self.call_at(self.now + delay_s, callback)

    def call_at(self, time, callback, *arguments):
        heapq.heappush(self._events, (time, next(self._event_numbers), callback, arguments))

    def add_clients(self, count, mbit_s, round_trip_range_s=(0.01, 0.08)):
        random = Random(len(self.clients))
        for _ in range(count):
            pacer = self.pacers[len(self.clients) % len(self.pacers)]
            self.clients.append(Client(self, pacer, mbit_s, random.uniform(*round_trip_range_s) / 2))
        return self.clients[-count:]

    def run_for(self, duration_s):
        """Return the Mbit/s that arrived at the clients, and at the leader."""
        stop, first_index = self.now + duration_s, len(self.arrivals)
        while self._events and self._events[0][0] < stop:
            self.now, _, callback, arguments = heapq.heappop(self._events)
            callback(*arguments)
        self.now, kinds = stop, [kind for kind, _ in self.arrivals[first_index:]]
        return [kinds.count(kind) * len(PART) / MBIT_S / duration_s for kind in ("download", "upload")]


class Client:
    """Implements `gpsl.replica.gateway.pacing.Channel`. TCP sends at the rate of the client's own link."""

    def __init__(self, network, pacer, mbit_s, delay_s):
        self.network, self.delay_s, self.is_stalled = network, delay_s, False
        self.computation_s = 0.0
        """If set, the client answers only between two computations of this length."""
        self.downlink, self.uplink = Link(mbit_s), Link(mbit_s)
        self.flow, self.uploads = Flow(pacer, self), UploadQueue()

    def add_window(self, window, part_count):
        parts = [wire.GradientRows(1, window, PART)] * part_count
        self.flow.queue_download(Priority(window, part_count, window), iter(parts))
        self.add_upload(window, part_count)

    def add_upload(self, window, part_count):
        key = wire.RequestKey(1, window, bytes(32), PART[:0])
        self._send_reply(*self.uploads.add_reply([wire.ActivationRows(key, 0, PART)] * part_count))

    def send(self, *messages):
        for message in () if self.is_stalled else messages:
            self._transmit(message, self.downlink, self.network.downlink, self._receive_request)

    def _send_reply(self, message):
        self._transmit(message, self.uplink, self.network.uplink, self._receive_reply)

    def _transmit(self, message, own_link, shared_link, on_arrival):
        network, byte_count = self.network, wire.count_payload_bytes(message)
        segment_count = 1 + int(byte_count / own_link.bytes_per_s / SEGMENT_S)
        delays_s = (self.delay_s, 0.0) if own_link is self.uplink else (0.0, self.delay_s)

        def enter_shared_link(is_last):
            """A lost segment holds its connection back for a retransmission timeout."""
            shared_link.losses.append(is_lost := shared_link.free_at - network.now > shared_link.buffer_s)
            if is_lost:
                passed_at = network.now + RETRANSMISSION_TIMEOUT_S
            else:
                passed_at = shared_link.add_bytes(network.now, byte_count / segment_count)
            own_link.last_arrival = max(own_link.last_arrival, passed_at + delays_s[1])
            if is_last:
                network.call_at(own_link.last_arrival, on_arrival, message)

        for index in range(segment_count):
            passed_at = own_link.add_bytes(network.now, byte_count / segment_count)
            network.call_at(passed_at + delays_s[0], enter_shared_link, index == segment_count - 1)

    def _receive_request(self, message, is_resumed=False):
        if isinstance(message, wire.GradientRows):
            self.network.arrivals.append(("download", message.window))
        elif self.computation_s and not is_resumed:
            resumes_at = (self.network.now // self.computation_s + 1) * self.computation_s + self.delay_s
            self.network.call_at(resumes_at, self._receive_request, message, True)
        else:
            if isinstance(message, wire.UploadGrant):
                self._send_reply(self.uploads.take_part(message))
            self._send_reply(wire.Pong(is_resumed))

    def _receive_reply(self, message):
        if isinstance(message, wire.ActivationRows):
            self.network.arrivals.append(("upload", message.request_key.window))
        self.flow.handle_pong(message) if isinstance(message, wire.Pong) else self.flow.handle_message(
            message
        )


def add_windows(clients, window_count, part_count):
    for window in range(window_count):
        for client in clients:
            client.add_window(window, part_count)


@pytest.mark.parametrize(
    ("leader_mbit_s", "gateway_count", "client_count", "client_mbit_s"),
    [
        (1_000, 4, 200, 1_000),
        (1_000, 1, 10, 10),
        pytest.param(25_000, 8, 200, 1_000, marks=pytest.mark.slow),
        pytest.param(10_000, 9, 900, 10, marks=pytest.mark.slow),
        pytest.param(1_000, 16, 900, 100, marks=pytest.mark.slow),
    ],
)
def test_narrowest_link_is_full_and_heartbeats_pass(
    leader_mbit_s, gateway_count, client_count, client_mbit_s
):
    network = Network(leader_mbit_s, gateway_count)
    add_windows(network.add_clients(client_count, client_mbit_s), 30, 20)
    network.run_for(10 if client_mbit_s == 10 else 3)
    assert min(network.run_for(4)) > 0.9 * min(leader_mbit_s, client_count * client_mbit_s)
    assert max(network.downlink.max_delay_s, network.uplink.max_delay_s) < MAX_DELAY_S


def test_shallow_buffer_loses_few_heartbeats():
    network = Network(1_000, 4, buffer_s=0.03)
    add_windows(network.add_clients(200, 100), 10, 10)
    network.run_for(5)
    losses = network.downlink.losses = network.uplink.losses = []
    assert min(network.run_for(5)) > 850
    assert sum(losses) < 0.02 * len(losses)


def test_stalled_clients_do_not_block_the_others():
    network = Network(1_000, 2)
    large_clients, small_clients = network.add_clients(4, 1_000), network.add_clients(60, 1_000)
    add_windows(large_clients, 1, 200)
    add_windows(small_clients, 2, 20)
    network.run_for(1)
    for client in large_clients:
        client.is_stalled = True
    network.run_for(2)
    assert min(network.run_for(2)) > 900
    assert not any(client.flow.is_waiting_for_budget for client in large_clients)
    assert any(client.flow.is_waiting_for_budget for client in small_clients)


def test_clients_that_are_all_computing_get_a_socket_buffer_between_two_computations():
    network = Network(10_000, 2)
    clients = network.add_clients(20, 1_000)
    for client in clients:
        client.computation_s = 1.0
    add_windows(clients, 20, 20)
    network.run_for(12)
    assert min(network.run_for(4)) > 0.9 * 20 * 4e6 / MBIT_S


def test_oldest_window_finishes_before_the_next_is_half_done():
    network = Network(1_000, 2)
    large_clients, small_clients = network.add_clients(2, 1_000), network.add_clients(60, 1_000)
    for window in range(4):
        for client in small_clients + large_clients:
            client.add_window(window, 60 if client in large_clients else 3)
    network.run_for(5)
    for kind in ("download", "upload"):
        windows = [window for other_kind, window in network.arrivals if other_kind == kind]
        assert windows.count(0) == 300
        assert max(index for index, window in enumerate(windows) if window == 0) < 450


def test_gateway_that_the_next_commit_waits_for_takes_the_link_over():
    network = Network(1_000, 2)
    clients = network.add_clients(80, 1_000)
    for client in clients:
        client.add_window(network.pacers.index(client.flow.pacer), 100)
    network.run_for(4)
    network.arrivals.clear()
    assert min(network.run_for(2)) > 900
    assert network.arrivals.count(("upload", 0)) > 3 * network.arrivals.count(("upload", 1))


def test_limit_recovers_after_all_routes_become_longer():
    network = Network(200, 1)
    clients = network.add_clients(40, 100)
    add_windows(clients, 10, 20)
    network.run_for(5)
    for client in clients:
        client.delay_s += 0.05
    network.run_for(2 * DRAIN_PERIOD_S)
    assert min(network.run_for(5)) > 170


def test_upload_continues_when_a_download_has_widened_the_connection():
    network = Network(1_000, 1)
    (client,) = network.add_clients(1, 1_000)
    client.computation_s = 0.5
    client.flow.queue_download(Priority(0, 1, 0), iter([wire.GradientRows(1, 0, PART[:100])]))
    network.run_for(0.001)
    client.add_upload(0, 5)
    network.run_for(2)
    assert network.arrivals.count(("upload", 0)) == 5


def test_closed_connections_leave_no_charge():
    network = Network(1_000, 1)
    clients = network.add_clients(10, 100)
    add_windows(clients, 1, 20)
    network.run_for(0.5)
    for client in clients:
        client.flow.close()
    network.run_for(1)
    assert network.pacers[0].downlink.used_bytes == network.pacers[0].uplink.used_bytes == 0


def test_offers_above_the_limit_are_refused():
    (client,) = Network(1_000, 1).add_clients(1, 100)
    for upload_id in range(MAX_OFFERS):
        client.flow.handle_message(wire.UploadOffer(upload_id, 0, 1, 1))
    with pytest.raises(InvalidReplyError, match="offers more than"):
        client.flow.handle_message(wire.UploadOffer(MAX_OFFERS, 0, 1, 1))
