"""Makes an operator's requests linearizable: a leader answers once a majority has confirmed its term."""

import math
from collections import deque
from collections.abc import Callable

from gpsl.consensus.interface import ConfirmLeadership
from gpsl.replica.coordinator.environment import Environment


class ReadBarrier:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._read_id = 0
        self._callbacks: deque[tuple[int, Callable[[], None]]] = deque()

    def call_when_confirmed(self, callback: Callable[[], None]) -> None:
        self._read_id += 1
        self._callbacks.append((self._read_id, callback))
        self._environment.send_to_consensus(ConfirmLeadership(self._read_id))

    def release_reads(self, last_read_id: float = math.inf) -> None:
        """Call the confirmed callbacks. The default is for a replica that no longer answers as the leader."""
        while self._callbacks and self._callbacks[0][0] <= last_read_id:
            self._callbacks.popleft()[1]()

    def discard_reads(self) -> None:
        self._callbacks.clear()
