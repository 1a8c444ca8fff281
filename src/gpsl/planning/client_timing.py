"""The clients of the timing model: their links, processors, stalls and outages, as arrays."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from gpsl.planning.outages import Outages
from gpsl.simulation.population import build_population
from gpsl.simulation.slow_start import CongestionWindows
from gpsl.simulation.stalls import build_link_profiles
from gpsl.simulation.workload import Workload

Floats = NDArray[np.floating[Any]]
Indices = NDArray[np.int64]


class Resource:
    """One first-in, first-out server, or one for each client."""

    def __init__(self, server_count: int = 1) -> None:
        self.free_at_s = np.zeros(server_count)
        self.busy_s = np.zeros(server_count)

    def serve_work(self, ready_s: Any, duration_s: Any, weight: float, servers: Indices | int = 0) -> Any:
        """Return when the work ends. It stands for `weight` pieces of work in `busy_s`."""
        self.free_at_s[servers] = end_s = np.maximum(self.free_at_s[servers], ready_s) + duration_s
        self.busy_s[servers] += weight * duration_s
        return end_s

    def serve_urgent_work(self, ready_s: Any, duration_s: Any, weight: float, servers: Indices) -> Any:
        """The work ends as if the queue were empty, and delays what is queued later."""
        self.serve_work(ready_s, duration_s, weight, servers)
        return ready_s + duration_s


class Clients:
    """The clients' links, stalls and processors, as arrays."""

    def __init__(self, workload: Workload) -> None:
        population = build_population(workload.population, workload.training.seed)
        self.shares = population.sample_counts / workload.population.pool_size
        self._links = build_link_profiles(workload, population)
        self._delays_s = np.array([link.one_way_delay_s for link in self._links])
        self._upload_s_per_byte = np.array([1 / (link.bytes_per_s or np.inf) for link in self._links])
        self._download_s_per_byte = 1 / np.array(
            [link.downlink_bytes_per_s or np.inf for link in self._links]
        )
        self._has_slow_start = workload.network.slow_start_after_idle
        self._download_windows = CongestionWindows(2 * self._delays_s, self._download_s_per_byte)
        self._upload_windows = CongestionWindows(2 * self._delays_s, self._upload_s_per_byte)
        self.outages = Outages(workload)
        count = len(self._links)
        self._running_periods_s = np.zeros((2, count))
        self.downlinks, self.processors, self.uplinks = Resource(count), Resource(count), Resource(count)
        self.download_bytes, self.upload_bytes = np.zeros(count), np.zeros(count)

    def answer_requests(
        self,
        sent_s: float,
        clients: Indices,
        request_bytes: Any,
        work_s: Any,
        reply_bytes: Any,
        weight: float,
        is_backward: bool,
        scheduled_s: float = 0.0,
    ) -> Floats:
        """Return when each reply arrives. A shared processor would end the work at `scheduled_s`."""
        self.download_bytes[clients] += request_bytes
        self.upload_bytes[clients] += reply_bytes
        delays_s = self._delays_s[clients]
        download_s = request_bytes * self._download_s_per_byte[clients]
        upload_s = reply_bytes * self._upload_s_per_byte[clients]
        if self._has_slow_start:
            download_s += self._download_windows.send_bytes(sent_s, clients, request_bytes)
            upload_s += self._upload_windows.send_bytes(sent_s, clients, reply_bytes)
        times_s = self.downlinks.serve_work(sent_s, download_s, weight, clients) + delays_s
        times_s = self.processors.serve_work(self._skip_stalls(times_s, clients), work_s, weight, clients)
        times_s = np.maximum(times_s, scheduled_s + delays_s)
        if not is_backward:  # A gradient overtakes the activations of later windows.
            times_s = np.maximum(times_s, self.uplinks.free_at_s[clients])
        upload = self.uplinks.serve_urgent_work if is_backward else self.uplinks.serve_work
        times_s = upload(self._skip_stalls(times_s, clients), upload_s, weight, clients)
        return np.asarray(times_s + delays_s)

    def measure_idle_times(self, sent_s: float, clients: Indices) -> Floats:
        """Return the seconds from each client's last computation to the arrival of a request."""
        idle_s = sent_s + self._delays_s[clients] - self.processors.free_at_s[clients]
        return np.asarray(np.maximum(idle_s, 0))

    def find_nearest_client(self, clients: Indices) -> int:
        return int(clients[self._delays_s[clients].argmin()])

    def answer_key_request(self, sent_s: float, client: int) -> float:
        """Return when the key of a window's sum arrives. It needs no computation."""
        delay_s = self._delays_s[client]
        return float(self._skip_stalls(np.array([sent_s + delay_s]), np.array([client]))[0] + delay_s)

    def _skip_stalls(self, times_s: Floats, clients: Indices) -> Floats:
        from_s, until_s = self._running_periods_s[:, clients]
        for index in np.flatnonzero((times_s < from_s) | (times_s >= until_s)).tolist():
            client, time_s = int(clients[index]), float(times_s[index])
            link = self._links[client]
            if (resume_s := link.get_resume_time(time_s)) > time_s:
                times_s[index] = self.outages.limit_wait(client, self.shares[client], time_s, resume_s)
            self._running_periods_s[:, client] = link.get_running_period()
        return times_s
