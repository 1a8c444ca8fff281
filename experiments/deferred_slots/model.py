"""A discrete-event model of the cluster, which runs a whole reference epoch in about a minute."""

import numpy as np

from gpsl.simulation.stalls import LinkProfile


def compute_reply_times(links: list[LinkProfile], clients: np.ndarray, sent_s: float) -> np.ndarray:
    """Return when the replies to requests sent at `sent_s` arrive, if only delays and stalls cost time."""
    selected = [links[client] for client in clients.tolist()]
    return np.array(
        [link.get_resume_time(sent_s + link.one_way_delay_s) + link.one_way_delay_s for link in selected]
    )


class ModelCluster:
    """A `policy.Cluster` on a simulated clock. A server-side pass costs `step_s`, and a reply `reply_s`."""

    def __init__(self, links: list[LinkProfile], timeout_s: float, step_s: float, reply_s: float) -> None:
        self.now_s = 0.0
        self.round_trip_count = 0
        self._links, self._timeout_s, self._step_s, self._reply_s = links, timeout_s, step_s, reply_s
        self._available_from_s = np.zeros(len(links))

    def get_availability(self) -> np.ndarray:
        return self._available_from_s <= self.now_s

    async def wait_for_late_reply(self) -> None:
        self.now_s = float(self._available_from_s[~self.get_availability()].min())

    async def run_forward(self, clients: np.ndarray, quotas: np.ndarray) -> None:
        self._run_round_trip(clients)

    async def run_backward(self, clients: np.ndarray, quotas: np.ndarray) -> None:
        self.now_s += self._step_s
        self._run_round_trip(clients)

    def commit_step(self, quotas: np.ndarray) -> None:
        """The model has no weights, and `step_s` includes the time of the commit."""

    def _run_round_trip(self, clients: np.ndarray) -> None:
        reply_times_s = compute_reply_times(self._links, clients, self.now_s) + self._reply_s
        self._available_from_s[clients] = reply_times_s
        self.now_s = float(min(reply_times_s.max(), self.now_s + self._timeout_s))
        self.round_trip_count += 1
