"""Fires a workload's `[[faults]]` and `[[off_periods]]` on a running `LocalCluster`.

Replica and client failures strike at full load. For `depart` and `join`, the run is paused at the fault's
step until the change has committed, so that a membership event has the same step in every run.
"""

import asyncio
import contextlib
import logging
import math
import shutil
import signal
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

from gpsl.client.connection.chain import HEAD_NAME, HISTORY_NAME
from gpsl.deployment.bundle import load_bundle
from gpsl.deployment.operator import RequestFailedError
from gpsl.errors import ConfigurationError
from gpsl.protocol import operator_messages as api
from gpsl.simulation.cluster import LocalCluster
from gpsl.simulation.population import Population
from gpsl.simulation.timetable import Timetable
from gpsl.simulation.workload import Fault, Workload

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.02
MEMBERSHIP_ACTIONS = ("depart", "join")


class FaultInjector:
    def __init__(self, workload: Workload, population: Population, cluster: LocalCluster) -> None:
        self.fired_count = 0
        self.has_permanent_replica_fault = False
        self.recoveries: set[asyncio.Task[None]] = set()
        """The faults that will still end."""
        self._workload = workload
        self._cluster = cluster
        self._client_count = len(population.sample_counts)
        self._faults = dict(sorted(enumerate(workload.faults), key=lambda item: item[1].at_step))
        self._clients = {
            index: population.select_clients(fault.target, index)
            for index, fault in self._faults.items()
            if fault.targets_clients
        }
        self.absent_clients = {
            client
            for index, fault in self._faults.items()
            if fault.action == "join"
            for client in self._clients[index]
        }
        self._active = {kind: Counter[int]() for kind in ("kill", "pause", "partition")}
        self._timetable = Timetable(workload.off_periods, population)
        self._timetable_origin = time.monotonic()
        self.off_clients = self._timetable.get_off_clients(0)
        """The clients that are in an off period."""
        self._stopped_clients = Counter([*self.absent_clients, *self.off_clients])

    async def follow_timetable(self) -> None:
        """Stop and restart the clients for their off periods, whose times count from this call."""
        self._timetable_origin, time_s = time.monotonic(), 0.0
        while math.isfinite(time_s := self._timetable.get_next_change(time_s)):
            await asyncio.sleep(self._timetable_origin + time_s - time.monotonic())
            previous, self.off_clients = self.off_clients, self._timetable.get_off_clients(time_s)
            stopping, returning = sorted(self.off_clients - previous), sorted(previous - self.off_clients)
            logger.info(
                "%g s: off periods stop %d clients and restart %d", time_s, len(stopping), len(returning)
            )
            running = [client for client in stopping if not self._stopped_clients[client]]
            self._stopped_clients.update(stopping)
            await self._cluster.act_on_clients(
                "kill", running
            )  # First, so that adjacent shifts never overlap.
            await self._restart_clients(returning)

    def get_timetable_cycle_end(self, since: float) -> float:
        """Return the monotonic time from which the off periods only repeat what they did after `since`."""
        return self._timetable_origin + self._timetable.get_cycle_end(since - self._timetable_origin)

    def get_pause_step(self) -> int | None:
        """Return the step of the next membership fault."""
        return next(
            (fault.at_step for fault in self._faults.values() if fault.action in MEMBERSHIP_ACTIONS), None
        )

    async def start_clients(self, committed_steps: int, pause_step: int | None) -> None:
        """Start the clients. For a resumed run, past faults are over, except permanent ones on clients.

        A membership fault is past only once the run's `pause_step` has moved beyond it.
        """
        self._cluster.act_on_clients("start", set(range(self._client_count)) - set(+self._stopped_clients))
        for index, fault in list(self._faults.items()):
            is_pending = pause_step is not None and fault.at_step >= pause_step
            if fault.at_step <= committed_steps and not (is_pending and fault.action in MEMBERSHIP_ACTIONS):
                del self._faults[index]
                if fault.targets_clients and fault.duration_s is None:
                    await self._fire_client_fault(index, fault)

    async def fire_faults(self) -> None:
        """Return when every fault has fired or the run has ended."""
        copies = [
            (fault.at_step // 2, -1, index)
            for index, fault in self._faults.items()
            if fault.action == "restore_old_disk"
        ]
        for step, kind, index in sorted(
            [*copies, *((fault.at_step, 0, index) for index, fault in self._faults.items())]
        ):
            status = await self._cluster.operator.wait_for_step(step)
            assert status.run
            if status.run.committed_steps < step:
                return
            if kind < 0:
                self._copy_disks(index)
                continue
            fault = self._faults.pop(index)
            if fault.targets_replicas:
                await self._fire_replica_fault(index, fault, status)
            elif fault.targets_workers:
                self._schedule_recovery(fault, self._cluster.workers.fire_fault(fault))
            else:
                await self._fire_client_fault(index, fault)
            self.fired_count += 1
            if fault.action in MEMBERSHIP_ACTIONS:
                await self.resume_run()

    async def resume_run(self) -> None:
        step = self.get_pause_step()
        with contextlib.suppress(RequestFailedError):  # The run has finished.
            await self._cluster.operator.call_leader(
                api.ResumeRun() if step is None else api.PauseRun(step), api.Done
            )

    async def _fire_replica_fault(self, index: int, fault: Fault, status: api.ReplicaStatus) -> None:
        replicas = await self._select_replicas(fault, status)
        logger.info(
            "step %d: %s %s (replica %s)",
            fault.at_step,
            fault.action,
            fault.target,
            ", ".join(map(str, replicas)),
        )
        cluster, kind = self._cluster, fault.action if fault.action in self._active else "kill"
        self._active[kind].update(replicas)
        self.has_permanent_replica_fault |= fault.duration_s is None
        if kind == "partition":
            await cluster.set_partitioned_replicas(set(+self._active[kind]))
        else:
            for replica in replicas:
                cluster.signal_replica(replica, signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        for replica in replicas if kind == "kill" else ():
            cluster.kill_replica(replica)
            self._replace_disk(index, fault, cluster.directory.get_replica_state(replica))

        async def recover() -> None:
            self._active[kind].subtract(replicas)
            if kind == "partition":
                await cluster.set_partitioned_replicas(set(+self._active[kind]))
            for replica in replicas:
                if kind == "kill" and not self._active[kind][replica]:
                    cluster.start_replica(replica)
                elif kind == "pause" and not self._active[kind][replica]:
                    cluster.signal_replica(replica, signal.SIGCONT)

        self._schedule_recovery(fault, recover)

    async def _select_replicas(self, fault: Fault, status: api.ReplicaStatus | None) -> list[int]:
        replicas = range(self._cluster.replica_count)
        if fault.target == "all_replicas":
            return list(replicas)
        while True:
            healthy = [
                replica
                for replica in replicas
                if not any(active[replica] for active in self._active.values())
            ]
            if status and status.leader_id in healthy:
                candidates = [r for r in healthy if (r == status.leader_id) == (fault.target == "leader")]
                if candidates:
                    return candidates[:1]
            if len(healthy) <= 1 and fault.target == "follower" and not self.recoveries:
                raise ConfigurationError(
                    f"the fault at step {fault.at_step} finds no follower without an active fault"
                )
            await asyncio.sleep(POLL_INTERVAL_S)
            status = await self._cluster.operator.get_leader_status()

    async def _fire_client_fault(self, index: int, fault: Fault) -> None:
        cluster, clients = self._cluster, self._clients[index]
        logger.info(
            "step %d: %s %d clients (%s)", fault.at_step, fault.action, len(clients), str(fault.target)[:60]
        )
        if fault.action in ("pause", "partition"):
            await cluster.act_on_clients("freeze", clients)
            self._schedule_recovery(fault, lambda: cluster.act_on_clients("unfreeze", clients))
        elif fault.action == "join":
            await self._join_clients([client for client in clients if client in self.absent_clients])
        else:
            self._stopped_clients.update(clients)
            if fault.action == "depart":
                registered = [client for client in clients if client not in self.absent_clients]
                await cluster.act_on_clients("depart", registered)
                await self._wait_for_departures(registered)
            else:
                await cluster.act_on_clients("kill", clients)
                for path in self._list_client_disks(clients):
                    self._replace_disk(index, fault, path)
            self._schedule_recovery(fault, lambda: self._restart_clients(clients))

    async def _join_clients(self, clients: list[int]) -> None:
        self.absent_clients.difference_update(clients)
        bundles = self._cluster.directory.bundles / "clients"
        identities = [load_bundle(bundles / str(client), "client").identity for client in clients]
        request = api.RegisterClients([(identity.name, identity.serial) for identity in identities])
        await self._cluster.operator.call_leader(request, api.Done)
        await self._restart_clients(clients)

    async def _restart_clients(self, clients: list[int]) -> None:
        self._stopped_clients.subtract(clients)
        await self._cluster.act_on_clients(
            "start", [client for client in clients if not self._stopped_clients[client]]
        )

    async def _wait_for_departures(self, clients: list[int]) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._workload.cluster.departure_timeout_s):
                while True:
                    run = (await self._cluster.operator.wait_for_step(0)).run
                    assert run
                    if run.phase == "finished" or set(map(str, clients)) <= {
                        d.client for d in run.departures
                    }:
                        return
                    await asyncio.sleep(POLL_INTERVAL_S)

    def _schedule_recovery(self, fault: Fault, recover: Callable[[], Awaitable[object]]) -> None:
        async def recover_later(delay_s: float) -> None:
            await asyncio.sleep(delay_s)
            await recover()

        if fault.duration_s is not None:
            self.recoveries.add(task := asyncio.create_task(recover_later(fault.duration_s)))
            task.add_done_callback(self.recoveries.discard)

    def _list_client_disks(self, clients: list[int]) -> Iterator[Path]:
        directory = self._cluster.directory
        for client in clients:
            yield directory.get_client_state(client)
            for path in (directory.records / str(client)).glob(f"*/{HISTORY_NAME}"):
                yield from (path, path.with_name(HEAD_NAME))

    def _copy_disks(self, index: int) -> None:
        cluster, directory = self._cluster, self._cluster.directory
        for path in self._list_client_disks(self._clients.get(index, [])):
            _copy_path(path, directory.get_old_copy(index, path))
        for replica in () if index in self._clients else range(cluster.replica_count):
            path = directory.get_replica_state(replica)
            cluster.signal_replica(replica, signal.SIGSTOP)  # The copy is what a crash would leave.
            _copy_path(path, directory.get_old_copy(index, path))
            if not self._active["pause"][replica]:
                cluster.signal_replica(replica, signal.SIGCONT)

    def _replace_disk(self, index: int, fault: Fault, path: Path) -> None:
        if fault.action in ("wipe_disk", "restore_old_disk"):
            if path.name in (HISTORY_NAME, HEAD_NAME):  # The audit still checks what the client saw.
                _copy_path(path, path.with_name(f"{path.name}-before-fault-{index}"))
            _copy_path(self._cluster.directory.get_old_copy(index, path), path)


def _copy_path(source: Path, target: Path) -> None:
    """Replace `target` with `source`, or with nothing if `source` does not exist."""
    if target.is_dir():
        shutil.rmtree(target)
    target.unlink(missing_ok=True)
    target.parent.mkdir(parents=True, exist_ok=True)
    if source.is_dir():
        with contextlib.suppress(shutil.Error):  # A deletion that was under way when the process stopped.
            shutil.copytree(source, target)
    elif source.exists():
        shutil.copyfile(source, target)
