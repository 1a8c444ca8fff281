"""The processes of a simulation on loopback: replicas, client hosts, and proxies for partitions."""

import asyncio
import contextlib
import heapq
import logging
import os
import signal
import socket
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from gpsl.consensus.replica_set import ReplicaAddress
from gpsl.deployment.bundle import load_bundle
from gpsl.deployment.operator import Operator
from gpsl.deployment.provision import provision_cluster
from gpsl.errors import GpslError, TaskError
from gpsl.processes import (
    Child,
    adopt_orphans,
    count_usable_cores,
    read_cpu_time,
    reap_process_group,
    signal_process_group,
    start_child,
)
from gpsl.replica.process import ReplicaConfig
from gpsl.simulation import host_messages as messages
from gpsl.simulation.directory import SimulationDirectory
from gpsl.simulation.population import Population
from gpsl.simulation.process_counts import count_processes
from gpsl.simulation.proxy import FreezableProxy
from gpsl.simulation.workers import SimulatedWorkers
from gpsl.simulation.workload import Workload
from gpsl.transport.connection import Connection, attach_local_socket

logger = logging.getLogger(__name__)

LOOPBACK = "127.0.0.1"
MAX_UNPLANNED_RESTARTS = 3
LEADER_TIMEOUT_S = 120.0
HOST_GROUP_COUNT = 4
"""The hosts of a group are forks of its first. Groups differ in their hash seeds, as real clients do."""


@dataclass(frozen=True)
class LaunchOptions:
    data_directories: list[Path] | None = None
    device: str = "cpu"
    host_count: int | None = None
    gateway_count: int | None = None


class _HostHandle:
    def __init__(self, child: Child, failure: asyncio.Future[GpslError], log_path: Path) -> None:
        self.child = child
        self.connection = Connection(
            msgspec.msgpack.Decoder(messages.HostEvent), self._handle_event, self._handle_close
        )
        self.ready = asyncio.get_running_loop().create_future()
        self._acknowledgements = deque([self.ready])
        self._failure = failure
        self._log_path = log_path

    def send_command(self, command: messages.HostCommand) -> asyncio.Future[None]:
        self._acknowledgements.append(asyncio.get_running_loop().create_future())
        self.connection.send(command)
        return self._acknowledgements[-1]

    def _handle_event(self, event: messages.HostEvent) -> None:
        if isinstance(event, messages.TaskFailed):
            _set_first_result(self._failure, TaskError(event.detail))
        else:
            _set_first_result(self._acknowledgements.popleft(), None)

    def _handle_close(self, _: Exception | None) -> None:
        _set_first_result(self._failure, _describe_exit(self.child, self._log_path))


class LocalCluster:
    def __init__(
        self,
        workload: Workload,
        population: Population,
        directory: SimulationDirectory,
        options: LaunchOptions,
    ) -> None:
        self.directory = directory
        self.replica_count = workload.cluster.replicas
        self.failure: asyncio.Future[GpslError] = asyncio.get_running_loop().create_future()
        """Set when a Task raises in a client, or a process keeps exiting."""
        self.operator: Operator
        self._workload = workload
        self._options = options
        self._stack = contextlib.ExitStack()
        self._ports = [(self._reserve_port(), self._reserve_port()) for _ in range(self.replica_count)]
        self._worker_addresses = [(LOOPBACK, self._reserve_port()) for _ in range(self.replica_count)]
        self.workers = SimulatedWorkers(workload, directory, options.device, self._start_child)
        self._stack.callback(self.workers.close)
        self._replicas: dict[int, Child] = {}
        self._hosts: list[_HostHandle] = []
        self._proxies: dict[tuple[int, int], tuple[FreezableProxy, tuple[str, int]]] = {}
        self._unplanned_restarts = 0
        defaults = count_processes(workload, count_usable_cores())
        self.gateway_count = options.gateway_count or defaults.gateway_count
        self.host_count = min(options.host_count or defaults.host_count, len(population.sample_counts))
        self._host_by_client = _assign_hosts(population, self.host_count)

    def close(self) -> None:
        children = self._list_children()
        for child in children:
            signal_process_group(child, signal.SIGKILL)
        for child in children:
            reap_process_group(child)
        self._replicas.clear()
        self._hosts.clear()
        self._stack.close()

    def report_failure(self, error: GpslError) -> None:
        _set_first_result(self.failure, error)

    async def start(self, absent_clients: set[int], is_resumed: bool) -> None:
        """Start every process. `absent_clients` get a certificate, but are not in the first roster."""
        adopt_orphans()
        self.directory.logs.mkdir(exist_ok=True)
        addresses = [(LOOPBACK, client_port) for client_port, _ in self._ports]
        await self._start_hosts(addresses)
        if not self.directory.bundles.exists():
            self._provision_bundles(absent_clients)
        self.operator = Operator(
            load_bundle(self.directory.bundles / "operator", "operator"), addresses, LEADER_TIMEOUT_S
        )
        if any(fault.targets_replicas and fault.action == "partition" for fault in self._workload.faults):
            await self._start_proxies()
        if is_resumed:  # The run's departure timeouts start with its leader.
            await asyncio.gather(*(host.ready for host in self._hosts))
        for replica in range(self.replica_count):
            self.start_replica(replica)
        await self.workers.start_workers(self._worker_addresses)
        await asyncio.gather(*(host.ready for host in self._hosts))

    def start_replica(self, replica: int) -> None:
        addresses = [ReplicaAddress(LOOPBACK, *ports) for ports in self._ports]
        for (source, peer), (_, (_, proxy_port)) in self._proxies.items():
            if source == replica:
                addresses[peer] = msgspec.structs.replace(addresses[peer], peer_port=proxy_port)
        config = ReplicaConfig(
            str(self.directory.bundles / "replicas" / str(replica)),
            str(self.directory.get_replica_state(replica)),
            self._options.device,
            LOOPBACK,
            self.gateway_count,
            addresses=addresses,
            worker_port=self._worker_addresses[replica][1],
        )
        self._replicas[replica] = self._start_child(
            f"replica-{replica}", "gpsl.replica.process:serve_replica", config, has_own_session=True
        )

    def signal_replica(self, replica: int, signal_number: int) -> None:
        """Signal every process of the replica, if it runs."""
        if child := self._replicas.get(replica):
            signal_process_group(child, signal_number)

    def kill_replica(self, replica: int) -> None:
        self.signal_replica(replica, signal.SIGKILL)
        if child := self._replicas.pop(replica, None):
            reap_process_group(child)
            child.socket.close()

    @property
    def has_exited_replica(self) -> bool:
        return any(child.process.poll() is not None for child in self._replicas.values())

    def read_cpu_times(self) -> defaultdict[str, float]:
        """Return the CPU seconds so far by kind of process, such as `host`. It needs Linux's /proc."""
        groups = {child.process.pid for child in self._list_children()}
        times_s: defaultdict[str, float] = defaultdict(float)
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError, ValueError):  # It has exited, or is the Task's own child.
                if os.getpgid(process_id := int(directory.name)) in groups:
                    arguments = (directory / "cmdline").read_text().split("\0")
                    name = arguments[arguments.index(start_child.__module__) + 1]
                    times_s[name.partition("-")[0]] += read_cpu_time(process_id)
        return times_s

    def restart_exited_replicas(self) -> None:
        """Do what a service manager would, but give up on a replica that keeps failing."""
        for replica, child in list(self._replicas.items()):
            if child.process.poll() is not None:
                error = _describe_exit(child, self._get_log_path(child.name))
                self._unplanned_restarts += 1
                if self._unplanned_restarts > MAX_UNPLANNED_RESTARTS:
                    raise error
                logger.warning("%s; restarting it", error)
                self.kill_replica(replica)
                self.start_replica(replica)

    async def set_partitioned_replicas(self, replicas: set[int]) -> None:
        for pair, (proxy, _) in self._proxies.items():
            proxy.set_frozen(not replicas.isdisjoint(pair))
        command = messages.SetPartitionedReplicas(replicas)
        await asyncio.gather(*(host.send_command(command) for host in self._hosts))

    def act_on_clients(
        self, action: messages.ClientAction, clients: Iterable[int]
    ) -> asyncio.Future[list[None]]:
        """Send the command at once. The result completes when every host has carried it out."""
        groups: dict[int, list[int]] = {}
        for client in clients:
            groups.setdefault(self._host_by_client[client], []).append(client)
        return asyncio.gather(
            *(
                self._hosts[host].send_command(messages.ActOnClients(action, group))
                for host, group in groups.items()
            )
        )

    def _list_children(self) -> list[Child]:
        """Return one of each process group."""
        return [*self._replicas.values(), *{host.child.process: host.child for host in self._hosts}.values()]

    def _provision_bundles(self, absent_clients: set[int]) -> None:
        provision_cluster(
            self.directory.bundles,
            [ReplicaAddress(LOOPBACK, *ports) for ports in self._ports],
            [str(client) for client in range(len(self._host_by_client)) if client not in absent_clients],
            self._workload.training.task,
            self._workload.cluster.election_timeout_ms,
            [str(client) for client in sorted(absent_clients)],
        )

    async def _start_hosts(self, addresses: list[tuple[str, int]]) -> None:
        for indices in np.array_split(range(self.host_count), min(self.host_count, HOST_GROUP_COUNT)):
            await self._start_host_group([f"host-{index}" for index in indices], addresses)

    async def _start_host_group(self, names: list[str], addresses: list[tuple[str, int]]) -> None:
        pairs = {name: socket.socketpair() for name in names[1:]}
        data_directories = self._options.data_directories
        config = messages.HostConfig(
            self._workload,
            str(self.directory.root),
            addresses,
            [str(path) for path in data_directories] if data_directories else None,
            self._options.device,
            [(name, end.fileno(), str(self._get_log_path(name))) for name, (_, end) in pairs.items()],
            count_usable_cores() // self.host_count,
        )
        with contextlib.ExitStack() as stack:
            descriptors = [stack.enter_context(end).fileno() for _, end in pairs.values()]
            first = self._start_child(names[0], "gpsl.simulation.host:serve_hosts", config, descriptors)
        children = [first, *(Child(name, first.process, end) for name, (end, _) in pairs.items())]
        hosts = [_HostHandle(child, self.failure, self._get_log_path(child.name)) for child in children]
        self._hosts += hosts
        for host in hosts:
            self._get_log_path(host.child.name).touch()
            await attach_local_socket(host.child.socket, host.connection)

    async def _start_proxies(self) -> None:
        for source in range(self.replica_count):
            for target in set(range(self.replica_count)) - {source}:
                proxy = FreezableProxy((LOOPBACK, self._ports[target][1]))
                self._proxies[source, target] = proxy, await proxy.start(LOOPBACK)
                self._stack.callback(proxy.close)

    def _start_child(
        self,
        name: str,
        function_name: str,
        config: msgspec.Struct,
        descriptors: Sequence[int] = (),
        has_own_session: bool = False,
    ) -> Child:
        with self._get_log_path(name).open("ab") as log_file:
            return start_child(name, function_name, config, descriptors, log_file, has_own_session)

    def _get_log_path(self, name: str) -> Path:
        return self.directory.logs / f"{name}.log"

    def _reserve_port(self) -> int:
        """Bind without listening: a replica can then listen on the port, and nothing else is assigned it."""
        reservation = self._stack.enter_context(socket.socket())
        reservation.bind((LOOPBACK, 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return int(reservation.getsockname()[1])


def _assign_hosts(population: Population, host_count: int) -> dict[int, int]:
    """Balance the hosts by requests and samples, which cost about the same for a client of mean size."""
    counts = population.sample_counts
    loads = [(0.0, host) for host in range(host_count)]
    host_by_client = {}
    for client in counts.argsort()[::-1].tolist():
        load, host_by_client[client] = heapq.heappop(loads)
        heapq.heappush(loads, (load + 1 + counts[client] / counts.mean(), host_by_client[client]))
    return host_by_client


def _describe_exit(child: Child, log_path: Path) -> GpslError:
    lines = log_path.read_text(errors="replace").splitlines()
    return GpslError(f"{child.name} exited unexpectedly; {log_path} ends with: {' '.join(lines[-2:])[-600:]}")


def _set_first_result(future: asyncio.Future[Any], result: object) -> None:
    if not future.done():
        future.set_result(result)
