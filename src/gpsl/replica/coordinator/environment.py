"""Everything that the coordinator's logic needs from outside. A process or a simulation supplies it."""

from collections.abc import Iterator
from typing import Protocol

from gpsl.consensus.interface import ApplicationMessage, Entry
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.replica.messages.gateway_messages import GatewayCommand
from gpsl.replica.messages.trainer_messages import TrainerRequest


class Environment(Protocol):
    """Messages to one destination arrive in order."""

    @property
    def gateway_count(self) -> int: ...

    @property
    def bundle_replicas(self) -> ReplicaSet: ...

    def read_cpu_time(self, process_name: str) -> float:
        """Return the CPU seconds of the process "consensus", "trainer" or "gateway-N"."""

    def get_time(self) -> float:
        """Return the Unix time. It never decreases, and ignores a correction of the host's clock."""

    def get_wall_time(self) -> float:
        """Return the Unix time by the host's clock, which may jump."""

    def send_to_consensus(self, message: ApplicationMessage) -> None: ...
    def send_to_trainer(self, request: TrainerRequest) -> None:
        """Send `request` to the trainer.

        Each `Prepare` gets a new process. Of the earlier requests, it answers only `EndTrainingPass`.
        """

    def send_to_gateway(self, gateway: int, command: GatewayCommand) -> None: ...
    def free_arena_pages(self, offset: int, byte_count: int) -> None: ...
    def read_blob(self, digest: bytes) -> bytes: ...
    def read_task_file(self, path: str) -> bytes: ...
    def hash_task_file(self, path: str) -> bytes: ...
    def read_entries(self, first_index: int, last_index: int | None) -> Iterator[Entry]: ...
    def write_links(self, run_id: bytes, first_index: int, links: bytes) -> None:
        """Write to a run's chain, before a gateway handles any later command that reads it."""

    def rebuild_chain(self, run_id: bytes, first_index: int, last_index: int) -> None:
        """Like `write_links`, but replace the chain with the links of these log entries."""


def broadcast_command(environment: Environment, command: GatewayCommand) -> None:
    for gateway in range(environment.gateway_count):
        environment.send_to_gateway(gateway, command)
