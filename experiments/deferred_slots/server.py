"""The running system's server: one process, without replication, disk writes or TLS."""

import asyncio
import contextlib
import gc
import os
import sys
import time
from collections.abc import AsyncIterator, Callable
from typing import Any

import msgspec
import numpy as np
import torch

from experiments.deferred_slots import host
from experiments.deferred_slots.model import compute_reply_times
from gpsl.errors import GpslError
from gpsl.model.tensors import WeightsCodec, decode_tensor, encode_tensor
from gpsl.processes import raise_descriptor_limit, start_child
from gpsl.simulation.stalls import build_link_profiles
from gpsl.simulation.synthetic import CUT_SIZE, SyntheticTask
from gpsl.simulation.workload import Workload
from gpsl.transport.connection import Connection
from gpsl.transport.framing import Message

STARTUP_TIMEOUT_S = 60
TRACE_START_DELAY_S = 1.0  # Exceeds every one-way delay, so all hosts know the origin in advance.


class Server:
    """A `policy.Cluster` on real connections. A client has at most one outstanding request."""

    def __init__(self, workload: Workload, task: SyntheticTask, timeout_s: float, step_count: int) -> None:
        self.round_trip_count = self.timeout_count = self.false_timeout_count = 0
        self.overheads_s: list[float] = []
        """For each round trip without a timeout, its duration minus the duration in the model."""
        self.training_s = 0.0
        torch.manual_seed(workload.training.seed)
        self.model = client, server = torch.nn.Sequential(
            task.build_client_model(), task.build_server_model()
        )
        self._optimizers = (
            task.build_client_optimizer(client.parameters()),
            task.build_optimizer(server.parameters()),
        )
        self._schedulers = [task.build_scheduler(optimizer, step_count) for optimizer in self._optimizers]
        self._workload, self._task, self._timeout_s = workload, task, timeout_s
        self._codec = WeightsCodec(client)
        self._links = build_link_profiles(workload, task.population)
        self._used_counts = np.zeros(len(self._links), np.int64)
        self._is_available = np.ones(len(self._links), bool)
        self._connections: dict[int, Connection] = {}
        self._activations: dict[int, host.Activations] = {}
        self._gradients: dict[int, host.Gradient] = {}
        self._awaited_clients: set[int] = set()
        self._has_event = asyncio.Event()
        self._has_lost_connection = False

    @contextlib.asynccontextmanager
    async def run_hosts(self, host_count: int) -> AsyncIterator[None]:
        """Start the client hosts, and enter the context at time 0 of the stall traces."""
        raise_descriptor_limit()
        # A child process does not search the working directory for the `experiments` package.
        os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
        loop, client_count = asyncio.get_running_loop(), len(self._links)
        listener = await loop.create_server(self._create_connection, host.LOOPBACK_ADDRESS, 0)
        with contextlib.ExitStack() as stack:
            stack.callback(listener.close)
            for index in range(host_count):
                clients = list(range(index, client_count, host_count))
                config = host.HostConfig(self._workload, listener.sockets[0].getsockname()[1], clients)
                child = start_child(f"host-{index}", f"{host.__name__}:serve_host", config)
                stack.enter_context(child.socket)
                stack.callback(child.kill)
            async with asyncio.timeout(STARTUP_TIMEOUT_S):
                while len(self._connections) < client_count:
                    await self._wait_for_event()
            gc.freeze()
            self._trace_origin = time.monotonic() + TRACE_START_DELAY_S
            for connection in self._connections.values():
                connection.send(host.StartTrace(self._trace_origin))
            await asyncio.sleep(-self.get_trace_time())
            yield

    def get_trace_time(self) -> float:
        return time.monotonic() - self._trace_origin

    def get_availability(self) -> np.ndarray:
        return self._is_available

    async def wait_for_late_reply(self) -> None:
        await self._wait_for_event()

    async def run_forward(self, clients: np.ndarray, quotas: np.ndarray) -> None:
        weights = memoryview(self._codec.encode_weights())
        await self._run_round_trip(
            clients, lambda client: host.Forward(weights, int(self._used_counts[client]), int(quotas[client]))
        )

    async def run_backward(self, clients: np.ndarray, quotas: np.ndarray) -> None:
        start_s, offsets = time.monotonic(), np.concatenate([[0], quotas.cumsum()])
        replies, batch_size = [self._activations[client] for client in clients.tolist()], int(offsets[-1])
        activations = b"".join(reply.activations for reply in replies)
        inputs = decode_tensor(activations, torch.float32, (batch_size, CUT_SIZE)).requires_grad_()
        labels = decode_tensor(b"".join(reply.labels for reply in replies), torch.int64, (batch_size,))
        self.model.zero_grad()
        self._task.compute_loss(self.model[1](inputs), labels).backward()
        gradients, offsets = encode_tensor(inputs.grad), offsets * inputs.grad[0].nbytes
        self.training_s += time.monotonic() - start_s
        await self._run_round_trip(
            clients, lambda client: host.Backward(gradients[offsets[client] : offsets[client + 1]])
        )

    def commit_step(self, quotas: np.ndarray) -> None:
        """Step both optimizers. A discarded backward phase therefore needs no rollback."""
        start_s, parameters = time.monotonic(), list(self.model[0].parameters())
        replies = [self._gradients[client] for client in np.flatnonzero(quotas).tolist()]
        total = torch.from_numpy(sum(np.frombuffer(reply.values, np.float32) for reply in replies))
        for parameter, values in zip(parameters, total.split([p.numel() for p in parameters]), strict=True):
            parameter.grad = values.view_as(parameter)
        for optimizer, scheduler in zip(self._optimizers, self._schedulers, strict=True):
            optimizer.step()
            scheduler.step()
        self._used_counts += quotas
        self.training_s += time.monotonic() - start_s

    async def _run_round_trip(self, clients: np.ndarray, build_request: Callable[[int], Message]) -> None:
        """Send to the most distant clients first, which hides the sending time of the other requests."""
        assert self._is_available[clients].all()
        sent_s = self.get_trace_time()
        self._is_available[clients], self._awaited_clients = False, set(clients.tolist())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._timeout_s if self._timeout_s < np.inf else None):
                for client in sorted(self._awaited_clients, key=lambda c: -self._links[c].one_way_delay_s):
                    self._connections[client].send(build_request(client))
                # Statistics only: a timeout is false if the stall trace does not explain it.
                modelled_s = compute_reply_times(self._links, clients, sent_s) - sent_s
                while self._awaited_clients:
                    await self._wait_for_event()
                self.overheads_s.append(self.get_trace_time() - sent_s - modelled_s.max())
        self._awaited_clients.clear()
        is_timed_out = ~self._is_available[clients]
        self.round_trip_count += 1
        self.timeout_count += int(is_timed_out.sum())
        self.false_timeout_count += int((is_timed_out & (modelled_s <= self._timeout_s)).sum())

    async def _wait_for_event(self) -> None:
        if self._has_lost_connection:
            raise GpslError("a client's connection closed; see the error output of its host process")
        self._has_event.clear()
        await self._has_event.wait()

    def _create_connection(self) -> Connection:
        def handle_hello(hello: host.Hello) -> None:
            self._connections[hello.client] = connection
            connection.decoder = msgspec.msgpack.Decoder(host.Activations | host.Gradient)
            connection.on_message = lambda reply: self._handle_reply(hello.client, reply)
            self._has_event.set()

        def handle_close(_: Exception | None) -> None:
            self._has_lost_connection = True
            self._has_event.set()

        connection = Connection(msgspec.msgpack.Decoder(host.Hello), handle_hello, handle_close)
        return connection

    def _handle_reply(self, client: int, reply: Any) -> None:
        """A late reply only makes its client available: its slots are already deferred."""
        self._is_available[client] = True
        if client in self._awaited_clients:
            self._awaited_clients.remove(client)
            (self._activations if isinstance(reply, host.Activations) else self._gradients)[client] = reply
        if not self._awaited_clients:
            self._has_event.set()
