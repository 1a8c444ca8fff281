"""A slow, dead or obsolete process can never alter rows of the arena that are in use.

The real pipeline and gateways exchange messages through queues that the test empties.
"""

from collections import deque

import msgspec
import numpy as np
import pytest

from gpsl.ledger.state import ClientEntry
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.step.pipeline import Pipeline
from gpsl.replica.coordinator.step.spans import FREED_BYTES_PER_TICK, Spans
from gpsl.replica.coordinator.step.window_state import (
    WindowState,
)
from gpsl.replica.gateway.core import Gateway
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.replica.messages.window_buffer import WindowBuffer
from gpsl.settings import RunSettings
from gpsl.transport.arena import Arena
from tests.ledger.chains import RUN_ID, build_chain
from tests.replica.coordinator.test_pipeline import CLIENTS, PREPARED, Leader
from tests.replica.gateway.test_gateway import LINK_COUNT, TERM, build_join, connect_client
from tests.simulations.cluster.model import FINGERPRINT, encode_values

SLOW, FAST = 0, 1


class Replica(Leader):
    """Client 0 starts at the slow gateway, and client 1 at the fast one."""

    gateway_count = 2

    def __init__(self):
        self.arena = Arena.create()
        self.commands, self.events = [deque(), deque()], [deque(), deque()]
        self.gateways = [
            Gateway(queue.append, lambda _: build_chain(LINK_COUNT), self.arena) for queue in self.events
        ]
        self.peers = {}
        super().__init__(depth=1)
        for index, gateway in enumerate(self.gateways):
            gateway.handle_command(local.Roster([ClientEntry(str(client), [1]) for client in CLIENTS], 300.0))
            gateway.handle_command(local.Leadership(TERM, RUN_ID, RunSettings(), FINGERPRINT, LINK_COUNT))
            self.connect(CLIENTS[index], index)
        self.run_gateways(SLOW, FAST)

    def send_to_gateway(self, gateway, command):
        self.commands[gateway].append(command)

    def connect(self, client, gateway):
        channel = connect_client(self.gateways[gateway], build_join(), str(client))
        (self.peers[client, gateway],) = (
            p for p in self.gateways[gateway]._peers.values() if p.channel is channel
        )

    def run_gateways(self, *indices):
        """Deliver the messages from and to these gateways, until none is left."""
        while True:
            for index in indices:
                while self.events[index]:
                    self._handle_event(index, self.events[index].popleft())
            self.spans.end_other_training_passes(self.pipeline.attempt)
            self.pipeline.send_ready_requests()
            if not any(self.commands[index] for index in indices):
                return
            for index in indices:
                while self.commands[index]:
                    self.gateways[index].handle_command(self.commands[index].popleft())

    def list_requests(self, client, gateway):
        return [m for m in self.peers[client, gateway].channel.messages if isinstance(m, wire.ForwardRequest)]

    def send_rows(self, client, gateway, value):
        request = self.list_requests(client, gateway)[-1]
        key = wire.RequestKey(
            request.spec.attempt, request.spec.window, request.spec.weights_digest, request.positions
        )
        reply = wire.ForwardReply(key, encode_values(value), encode_values(value))
        self.gateways[gateway].handle_peer_message(self.peers[client, gateway], reply)

    def read_rows(self):
        return (
            WindowBuffer(self.arena, self.pipeline.windows[0].span)
            .activations.view(np.float32)
            .ravel()
            .tolist()
        )

    def begin_next_attempt(self):
        self.pipeline = Pipeline(self.ids, self.run, self, self.sessions, self.spans, PREPARED)

    def _handle_event(self, gateway, event):
        match event:
            case local.SessionOpened():
                self.sessions.record_masking_key(event.client, event.masking_key)
                self.sessions.open_session(event.client, gateway)
                self.pipeline.requests.repeat_requests(event.client)
            case local.BarrierPassed():
                self.spans.handle_barrier_passed(event.barrier_id)
            case local.ForwardResult():
                self.pipeline.add_rows(event)


@pytest.fixture
def replica():
    return Replica()


def test_repeated_reply_does_not_alter_rows_in_training(replica):
    replica.send_rows(0, SLOW, 1)
    replica.send_rows(1, FAST, 2)
    replica.send_rows(1, FAST, 66)
    replica.run_gateways(SLOW, FAST)
    assert replica.pipeline.windows[0].state is WindowState.TRAINING
    for gateway in (SLOW, FAST):  # A new session, at the same gateway and at another.
        replica.connect(0, gateway)
        replica.run_gateways(SLOW, FAST)
        replica.send_rows(0, gateway, 66)
    assert replica.read_rows() == [1, 2]


@pytest.mark.parametrize("has_slow_gateway_written", [False, True])
def test_client_that_moves_is_served_only_after_its_previous_gateway_has_stopped(
    replica, has_slow_gateway_written
):
    replica.send_rows(1, FAST, 2)
    replica.connect(0, FAST)
    replica.run_gateways(FAST)
    assert not replica.list_requests(0, FAST)
    if has_slow_gateway_written:
        replica.send_rows(0, SLOW, 1)
    replica.run_gateways(SLOW, FAST)
    replica.send_rows(0, FAST, 66 if has_slow_gateway_written else 1)
    replica.send_rows(0, SLOW, 66)
    replica.run_gateways(SLOW, FAST)
    assert (replica.pipeline.windows[0].state, replica.read_rows()) == (WindowState.TRAINING, [1, 2])


@pytest.mark.parametrize("slow_process", ["gateway", "trainer"])
def test_span_of_an_ended_attempt_is_reused_only_after_its_slowest_process(replica, slow_process):
    first_offset = replica.pipeline.windows[0].span.offset
    running_gateways = [FAST] if slow_process == "gateway" else [SLOW, FAST]
    replica.begin_next_attempt()
    replica.run_gateways(*running_gateways)
    assert trainer.EndTrainingPass(1) in replica.trainer_requests
    if slow_process == "gateway":
        replica.spans.handle_training_pass_ended(1)
    replica.begin_next_attempt()
    replica.run_gateways(*running_gateways)
    assert replica.pipeline.windows[0].span.offset != first_offset
    if slow_process == "gateway":
        replica.send_rows(0, SLOW, 66)  # It still serves the first attempt.
        assert replica.read_rows() == [0, 0]
    else:
        replica.spans.handle_training_pass_ended(1)
    replica.run_gateways(SLOW, FAST)
    replica.begin_next_attempt()
    replica.run_gateways(SLOW, FAST)
    assert replica.pipeline.windows[0].span.offset == first_offset


def test_late_reply_does_not_alter_a_span_after_its_barrier(replica):
    offset = replica.pipeline.windows[0].span.offset
    replica.gateways[SLOW].handle_command(local.Barrier(0, [offset]))
    replica.send_rows(0, SLOW, 66)
    assert replica.read_rows() == [0, 0]


def test_window_waits_for_memory_until_the_hung_processes_are_replaced(replica):
    training = msgspec.structs.replace(
        replica.run.settings.training, max_in_flight_bytes=replica.spans.touched_bytes
    )
    replica.run.settings = RunSettings(training)
    replica.begin_next_attempt()
    replica.run_gateways(FAST)
    assert not replica.pipeline.windows
    replica.spans.handle_worker_restart()
    assert replica.advance_pipeline() == [0]


def test_only_an_idle_arena_returns_its_memory():
    environment, freed_ranges = Leader(depth=1), []
    environment.free_arena_pages = lambda *freed_range: freed_ranges.append(freed_range)
    spans = Spans(environment)
    spans.allocate_span(1, 2 * FREED_BYTES_PER_TICK, 0)
    for _ in range(3):
        spans.handle_tick()
    assert not freed_ranges
    spans.handle_worker_restart()
    for _ in range(5):
        spans.handle_tick()
    assert freed_ranges == [(FREED_BYTES_PER_TICK, FREED_BYTES_PER_TICK), (0, FREED_BYTES_PER_TICK)]


def test_arena_does_not_grow_while_a_finished_span_awaits_its_barrier():
    spans = Spans(Leader(depth=1))
    assert [spans.allocate_span(1, 4096, 2**20) for _ in range(2)] == [0, 4096]
    spans.release_span(1, 0)
    assert spans.allocate_span(1, 4096, 2**20) is None
    spans.handle_barrier_passed(0)
    assert [spans.allocate_span(1, 4096, 2**20) for _ in range(2)] == [0, 8192]


def test_page_tables_count_toward_the_memory_limit():
    spans = Spans(Leader(depth=1))
    spans.allocate_span(1, 2**30, 2**31)
    assert spans.allocate_span(1, 2**30, 2**31) is None
    assert spans.allocate_span(1, 2**30, 2**31 + 2**26) == 2**30
