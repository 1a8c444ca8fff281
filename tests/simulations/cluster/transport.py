"""Ordered streams with random delays: socket pairs inside a replica, and connections to its gateways.

Every message is encoded and decoded, as between real processes.
"""

from collections import deque

import msgspec
import numpy as np

from gpsl.protocol import client_messages as wire

BACKLOG_BYTES = 2**30
BLOCKED_WRITE_PROBABILITY = 0.1

_encoder = msgspec.msgpack.Encoder()


def copy_message(message, decoder):
    return message if type(message) is wire.Heartbeat else decoder.decode(_encoder.encode(message))


class Stream:
    """Runs callbacks at the receiver in the order in which they were sent."""

    def __init__(self, cluster, receiver, max_delay):
        self.receiver = receiver
        self._scheduler = cluster.scheduler
        self.draw_random = cluster.random.random
        self._max_delay = max_delay
        self._arrival_time = 0.0

    def send(self, callback, *arguments):
        arrival_time = self._scheduler.now + self.draw_delay()
        if arrival_time > self._arrival_time:
            self._arrival_time = arrival_time
        self._scheduler.schedule_at(self._arrival_time, self.receiver.run_event, callback, arguments)

    def draw_delay(self):
        return self.draw_random() * self._max_delay

    def is_held(self):
        return self._arrival_time > self._scheduler.now + self._max_delay + 1e-9

    def hold_for(self, duration):
        self._arrival_time = max(self._arrival_time, self._scheduler.now + duration)


class Endpoint:
    """One end of a connection. Implements `gpsl.replica.gateway.peer.Channel`."""

    def __init__(self, outgoing, decoder):
        self.outgoing = outgoing
        self.remote = None
        self.on_send = self.on_receive = self.on_message = self.on_close = lambda *_: None
        self.received_bytes = self.written_bytes = 0
        self.is_open = True
        self.is_discarding = False
        """Whether everything that this end sends is lost, including its close."""
        self._decoder = decoder
        self._backlog = deque()

    def send(self, *messages):
        self._backlog.append(iter(messages))
        if len(self._backlog) == 1:
            self._write_backlog()

    def send_lazily(self, messages, byte_count):
        self._backlog.append(messages)
        if len(self._backlog) == 1:
            self._write_backlog(may_block=True)

    def _write_backlog(self, may_block=False):
        owner = self.remote.outgoing.receiver
        while self._backlog and self.is_open:
            if may_block and self.outgoing.draw_random() < BLOCKED_WRITE_PROBABILITY:
                owner.schedule(self.outgoing.draw_delay(), self._write_backlog, True)
                return
            if (message := next(self._backlog[0], None)) is None:
                self._backlog.popleft()
                continue
            if type(message) is not wire.Heartbeat:
                self.on_send(message)
            if not self.is_discarding:
                self.outgoing.send(self.remote.receive, copy_message(message, self.remote._decoder))

    def receive(self, message):
        if self.is_open:
            self.received_bytes += 1
            self.on_receive(message)
            self.on_message(message)

    def close(self):
        if self.is_open:
            self.is_open = False
            self.remote.outgoing.receiver.schedule(0.0, self.on_close)
            self.send_reset()

    abort = close

    def send_reset(self):
        if not self.is_discarding:
            self.outgoing.send(self.remote.close)

    def get_unsent_bytes(self):
        return BACKLOG_BYTES if self.outgoing.is_held() else 0

    def get_round_trip_s(self):
        return 1.0 if self.outgoing.is_held() else 0.01

    def set_max_frame_bytes(self, max_frame_bytes):
        pass


def build_connection(cluster, max_delay, processes, decoders):
    """Return the endpoint of each of two `processes`. Each decodes its input with its one of `decoders`."""
    first = Endpoint(Stream(cluster, processes[1], max_delay), decoders[0])
    second = Endpoint(Stream(cluster, processes[0], max_delay), decoders[1])
    first.remote, second.remote = second, first
    return first, second


class MemoryArena:
    """Implements `gpsl.transport.arena.SharedMemory`."""

    def __init__(self, byte_count=2**20):
        self._content = np.zeros(byte_count, np.uint8)

    def view_bytes(self, offset, byte_count):
        return self._content[offset : offset + byte_count]

    def free_pages(self, offset, byte_count):
        self.view_bytes(offset, byte_count)[:] = 0
