"""An operator who sends requests one at a time through the gateways, and repeats them across failovers."""

import itertools
from collections import deque

from msgspec.structs import replace

from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.transport.tls import Identity
from tests.simulations.consensus.checker import SafetyViolation

POLL_INTERVAL = 0.25
REQUEST_TIMEOUT = 2.0
MAX_DELAY = 0.02


class OperatorClient:
    def __init__(self, cluster, history):
        self.schedule = cluster.scheduler.schedule
        self._cluster = cluster
        self._history = history
        self._requests = deque()
        self._request_numbers = itertools.count()
        self._endpoint = None
        self._deadline = 0.0
        self.schedule(POLL_INTERVAL, self._poll)

    @property
    def is_idle(self):
        return not self._requests

    def submit_request(self, request, on_reply=lambda _: None):
        if isinstance(request, api.IdentifiedRequest) and not request.request_id:
            request = replace(request, request_id=b"request %d" % next(self._request_numbers))
        self._requests.append((request, on_reply, len(self._cluster.checker.committed_entries)))
        if self._endpoint is None:
            self._send_request()

    def send_once(self, request):
        if leader := self._cluster.get_leader():
            endpoint = self._open_connection(leader, request, lambda _: endpoint.abort())

    def check_status(self, node):
        """A replica that answers as the leader must have applied everything committed before the request."""

        def handle_reply(reply):
            if isinstance(reply, api.ReplicaStatus):
                endpoint.abort()
                if reply.role == "leader" and reply.applied_index < index:
                    raise SafetyViolation(f"stale read: {reply} after entry {index} had committed")

        index = len(self._cluster.checker.committed_entries)
        endpoint = self._open_connection(node, api.GetStatus(), handle_reply)

    def run_event(self, callback, arguments):
        callback(*arguments)

    def _poll(self):
        self.schedule(POLL_INTERVAL, self._poll)
        if self._endpoint and self._cluster.scheduler.now > self._deadline:
            self._close_connection()
        if self._endpoint is None:
            self._send_request()

    def _send_request(self):
        if self._requests and (leader := self._cluster.get_leader()):
            self._endpoint = self._open_connection(leader, self._requests[0][0], self._handle_reply)
            self._deadline = self._cluster.scheduler.now + REQUEST_TIMEOUT

    def _open_connection(self, node, request, on_reply):
        endpoint = node.process.application.open_connection(
            Identity("operator", "operator", 1), self, MAX_DELAY
        )
        endpoint.on_message = on_reply
        endpoint.send(wire.Hello(wire.PROTOCOL_VERSION), request)
        return endpoint

    def _close_connection(self):
        self._endpoint.abort()
        self._endpoint = None

    def _handle_reply(self, reply):
        if isinstance(reply, wire.Heartbeat):
            return
        self._close_connection()
        if not isinstance(reply, api.NotLeader):
            request, on_reply, previous_index = self._requests.popleft()
            if isinstance(reply, api.Done):
                self._history.check_confirmation(request, previous_index)
            on_reply(reply)
            if self._endpoint is None:
                self._send_request()
