"""The `gpsl worker` processes of a simulation, and the faults that target them."""

import logging
import signal
from collections.abc import Awaitable, Callable

from gpsl.errors import ConfigurationError
from gpsl.processes import Child, reap_process_group, signal_process_group
from gpsl.replica.trainer.shards.worker import WorkerConfig
from gpsl.simulation.directory import SimulationDirectory
from gpsl.simulation.proxy import FreezableProxy
from gpsl.simulation.workload import Fault, Workload
from gpsl.transport.dialing import Address

logger = logging.getLogger(__name__)


class SimulatedWorkers:
    def __init__(
        self,
        workload: Workload,
        directory: SimulationDirectory,
        device: str,
        start_child: Callable[[str, str, WorkerConfig], Child],
    ) -> None:
        self._workload, self._directory, self._device = workload, directory, device
        self._start_child = start_child
        self._configs: list[WorkerConfig] = []
        self._children: dict[int, Child] = {}
        self._proxies: list[list[FreezableProxy]] = []
        self._faulty_workers: set[int] = set()

    def close(self) -> None:
        for worker in list(self._children):
            self._kill_worker(worker)
        for proxies in self._proxies:
            for proxy in proxies:
                proxy.close()

    async def start_workers(self, addresses: list[Address]) -> None:
        """`addresses` has each replica's worker port."""
        has_proxies = any(x.targets_workers and x.action == "partition" for x in self._workload.faults)
        for worker in range(self._workload.simulation.workers):
            self._proxies.append(proxies := list(map(FreezableProxy, addresses)) if has_proxies else [])
            own_addresses = [await proxy.start(addresses[0][0]) for proxy in proxies] or addresses
            bundle, state = self._directory.bundles / "worker", self._directory.get_worker_state(worker)
            self._configs.append(WorkerConfig(str(bundle), str(state), own_addresses, self._device))
            self._start_worker(worker)

    def fire_fault(self, fault: Fault) -> Callable[[], Awaitable[None]]:
        """Return the function that ends the fault. The target "worker" is the first one without a fault."""
        workers = [worker for worker in range(len(self._configs)) if worker not in self._faulty_workers]
        if not workers:
            raise ConfigurationError(
                f"the fault at step {fault.at_step} finds no worker without an active fault"
            )
        workers = workers[:1] if fault.target == "worker" else workers
        logger.info("step %d: %s worker %s", fault.at_step, fault.action, ", ".join(map(str, workers)))
        self._faulty_workers.update(workers)
        self._set_fault(fault, workers, True)

        async def end_fault() -> None:
            self._faulty_workers.difference_update(workers)
            self._set_fault(fault, workers, False)

        return end_fault

    def _set_fault(self, fault: Fault, workers: list[int], is_active: bool) -> None:
        for worker in workers:
            if fault.action == "partition":
                for proxy in self._proxies[worker]:
                    proxy.set_frozen(is_active)
            elif fault.action == "pause":
                signal_process_group(self._children[worker], signal.SIGSTOP if is_active else signal.SIGCONT)
            elif is_active:
                self._kill_worker(worker)
            else:
                self._start_worker(worker)

    def _start_worker(self, worker: int) -> None:
        self._children[worker] = self._start_child(
            f"worker-{worker}", f"{WorkerConfig.__module__}:serve_worker", self._configs[worker]
        )

    def _kill_worker(self, worker: int) -> None:
        signal_process_group(child := self._children.pop(worker), signal.SIGKILL)
        reap_process_group(child)
        child.socket.close()
