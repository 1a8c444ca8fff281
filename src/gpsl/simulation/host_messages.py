"""The messages between the launcher and its client hosts."""

from typing import Literal

import msgspec

from gpsl.simulation.workload import Workload
from gpsl.transport.framing import Message

ClientAction = Literal["start", "kill", "freeze", "unfreeze", "depart"]


class HostConfig(msgspec.Struct):
    workload: Workload
    output_directory: str
    replica_addresses: list[tuple[str, int]]
    data_directories: list[str] | None
    device: str
    forked_hosts: list[tuple[str, int, str]] = []
    """The name, socket descriptor and log path of each further host that this one starts."""
    core_count: int = 1
    """Each host's share of the machine."""


class ActOnClients(Message):
    action: ClientAction
    clients: list[int]


class SetPartitionedReplicas(Message):
    replicas: set[int]


class Acknowledgement(Message):
    """Sent once the host is ready, and after each command."""


class TaskFailed(Message):
    detail: str


HostCommand = ActOnClients | SetPartitionedReplicas
HostEvent = Acknowledgement | TaskFailed
