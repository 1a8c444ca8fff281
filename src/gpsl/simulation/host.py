"""A client host: runs many real clients in one process, each with its own certificate and directory."""

import asyncio
import gc
import os
import socket
from pathlib import Path

import msgspec

from gpsl.client.connection.runner import ClientConfig, ClientRunner, ComputeResources
from gpsl.client.policy import ClientPolicy
from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.errors import TaskError
from gpsl.heap import retain_freed_memory
from gpsl.logs import configure_logging
from gpsl.model.loading import select_device
from gpsl.model.task import ClientContext
from gpsl.processes import exit_with_parent, run_event_loop
from gpsl.simulation import host_messages as messages
from gpsl.simulation.directory import SimulationDirectory
from gpsl.simulation.links import HostNetwork, SimulatedLink
from gpsl.simulation.population import build_population
from gpsl.simulation.stalls import build_link_profiles
from gpsl.transport.connection import Connection, attach_local_socket
from gpsl.transport.tls import Credentials


def serve_hosts(config: messages.HostConfig, launcher_socket: socket.socket) -> None:
    """Fork `config.forked_hosts`, which saves each the import of PyTorch. Then serve as one host."""
    sockets, parent_id = [socket.socket(fileno=host[1]) for host in config.forked_hosts], os.getpid()
    own_socket = launcher_socket
    for (name, _, log_path), host_socket in zip(config.forked_hosts, sockets, strict=True):
        if os.fork() == 0:
            exit_with_parent(parent_id)
            with open(log_path, "ab") as log_file:
                for descriptor in (1, 2):
                    os.dup2(log_file.fileno(), descriptor)
            configure_logging(name)
            own_socket = host_socket
            break
    for other_socket in {launcher_socket, *sockets} - {own_socket}:
        other_socket.close()  # The launcher detects a host's exit by the end of its socket.
    run_event_loop(_serve_host(config, own_socket))


async def _serve_host(config: messages.HostConfig, launcher_socket: socket.socket) -> None:
    """Serve until the launcher closes the socket."""
    retain_freed_memory()
    host = _Host(config)
    await attach_local_socket(launcher_socket, host.launcher)
    gc.freeze()
    host.launcher.send(messages.Acknowledgement())
    await host.closed.wait()


class _Host:
    def __init__(self, config: messages.HostConfig) -> None:
        self.closed = asyncio.Event()
        self.launcher = Connection(
            msgspec.msgpack.Decoder(messages.HostCommand), self._handle_command, lambda _: self.closed.set()
        )
        self._config = config
        self._directory = SimulationDirectory(Path(config.output_directory))
        self._population = build_population(config.workload.population, config.workload.training.seed)
        workload = msgspec.structs.replace(config.workload, off_periods=())  # The launcher applies those.
        self._profiles = build_link_profiles(workload, self._population)
        policy = ClientPolicy(max_loader_processes=config.core_count if config.core_count > 1 else 0)
        self._resources = ComputeResources(select_device(config.device), policy=policy)
        self._network = HostNetwork()
        self._links: dict[int, SimulatedLink] = {}
        self._runners: dict[int, ClientRunner] = {}
        self._departures: set[asyncio.Task[None]] = set()

    def _handle_command(self, command: messages.HostCommand) -> None:
        match command:
            case messages.SetPartitionedReplicas():
                self._network.partitioned_replicas = command.replicas
            case messages.ActOnClients():
                for client in command.clients:
                    self._act_on_client(command.action, client)
        self.launcher.send(messages.Acknowledgement())

    def _act_on_client(self, action: messages.ClientAction, client: int) -> None:
        if client not in self._links:
            self._links[client] = SimulatedLink(self._profiles[client], self._network)
        if action in ("freeze", "unfreeze"):
            self._links[client].freeze_count += 1 if action == "freeze" else -1
        elif action == "depart":
            # As with `gpsl client --leave`, a new process announces, so other faults cannot prevent it.
            self._act_on_client("kill", client)
            self._runners[client] = runner = self._start_client(
                client, SimulatedLink(self._profiles[client], self._network)
            )
            runner.protocol.announce_departure()
            self._departures.add(task := asyncio.create_task(_stop_after_departure(runner)))
            task.add_done_callback(self._departures.discard)
        else:
            if client in self._runners:
                self._runners.pop(client).stop()
            if action == "start":
                self._runners[client] = self._start_client(client, self._links[client])

    def _start_client(self, client: int, link: SimulatedLink) -> ClientRunner:
        config, name = self._config, str(client)
        data_directory = Path(config.data_directories[client]) if config.data_directories else None
        client_config = ClientConfig(
            ClientContext(name, 0, data_directory, int(self._population.sample_counts[client])),
            Credentials.from_directory(self._directory.bundles / "clients" / name),
            ReplicaSet.from_addresses([ReplicaAddress(*address) for address in config.replica_addresses]),
            config.workload.training.task,
            self._directory.get_client_state(client),
            self._directory.records / name,
            syncs_records=config.workload.simulation.client_fsync,
        )

        def report_failure(error: Exception) -> None:
            if isinstance(error, TaskError):
                self.launcher.send(messages.TaskFailed(f"client {name}: {error}"))

        return ClientRunner(client_config, self._resources, link, report_failure)


async def _stop_after_departure(runner: ClientRunner) -> None:
    await runner.has_left.wait()
    runner.stop()
