"""A client host of the running system: many clients, each with its own model, link and TCP connection."""

import asyncio
import gc
import socket
from typing import Any

import msgspec
import numpy as np
import torch

from gpsl.model.loading import load_task
from gpsl.model.task import ClientContext
from gpsl.model.tensors import WeightsCodec, decode_tensor, encode_tensor
from gpsl.settings import RunSettings
from gpsl.simulation.links import HostNetwork, SimulatedLink
from gpsl.simulation.stalls import build_link_profiles
from gpsl.simulation.synthetic import SyntheticTask, build_task_config
from gpsl.simulation.workload import Workload
from gpsl.transport.framing import Message

LOOPBACK_ADDRESS = "127.0.0.1"


class HostConfig(msgspec.Struct):
    workload: Workload
    port: int
    clients: list[int]


class Hello(Message):
    client: int


class StartTrace(Message):
    """Time 0 of every stall trace, on the machine's monotonic clock."""

    origin: float


class Forward(Message):
    weights: memoryview
    first_index: int
    sample_count: int


class Activations(Message):
    activations: memoryview
    labels: memoryview


class Backward(Message):
    activation_gradients: memoryview


class Gradient(Message):
    values: memoryview


class Client:
    """Keeps the graph of its last forward pass, because a timeout elsewhere repeats the backward phase."""

    def __init__(self, task: SyntheticTask, index: int, link: SimulatedLink, network: HostNetwork) -> None:
        self._dataset, self._network = task.load_dataset(ClientContext(str(index))), network
        self._model = task.build_client_model()
        self._codec, self._parameters = WeightsCodec(self._model), list(self._model.parameters())
        self.connection = link.create_connection(0, self._handle_message, lambda _: None)
        self.connection.decoder = msgspec.msgpack.Decoder(StartTrace | Forward | Backward)
        self.connection.on_open = lambda: self.connection.send(Hello(index))

    def _handle_message(self, message: Any) -> None:
        match message:
            case StartTrace():
                self._network.trace_origin = message.origin
            case Forward():
                self._codec.load_weights(message.weights)
                indices = message.first_index + np.arange(message.sample_count)
                inputs, labels = self._dataset.load_batch(indices)
                self._outputs = self._model(inputs)
                self.connection.send(Activations(encode_tensor(self._outputs), encode_tensor(labels)))
            case Backward():
                upstream = decode_tensor(message.activation_gradients, torch.float32, self._outputs.shape)
                gradients = torch.autograd.grad(self._outputs, self._parameters, upstream, retain_graph=True)
                self.connection.send(Gradient(encode_tensor(torch.cat([part.ravel() for part in gradients]))))


async def serve_host(config: HostConfig, parent_socket: socket.socket) -> None:
    """Serve until the server process closes `parent_socket`."""
    torch.set_num_threads(1)
    task, network = load_task(RunSettings(task=build_task_config(config.workload))), HostNetwork()
    profiles, loop = build_link_profiles(config.workload, task.population), asyncio.get_running_loop()
    # The first backward pass with explicit gradients imports modules for longer than the timeout.
    torch.ones(1, requires_grad=True).backward(torch.ones(1))
    for index in config.clients:
        client = Client(task, index, SimulatedLink(profiles[index], network), network)
        await loop.create_connection(lambda client=client: client.connection, LOOPBACK_ADDRESS, config.port)
    gc.freeze()
    parent_socket.setblocking(False)
    await loop.sock_recv(parent_socket, 1)
