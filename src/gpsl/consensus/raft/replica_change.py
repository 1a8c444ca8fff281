"""When a leader takes the next step of a change of the replicas. Times are in election timeouts."""

from collections.abc import Mapping

from gpsl.consensus.environment import Clock, PeriodicTimer
from gpsl.consensus.log import ReplicatedLog

MAX_LAG = 1.0


class ChangeGate:
    """Holds a change back until the new voters can commit without delay, so that training does not stop."""

    def __init__(self, log: ReplicatedLog, clock: Clock) -> None:
        self._log = log
        self._timer = PeriodicTimer(clock, MAX_LAG)
        self._required_index = 0

    def poll_readiness(self, match_indices: Mapping[int, int]) -> bool:
        """`match_indices` has the replicas that respond and could lead. Call this on every tick."""
        log, replicas = self._log, self._log.replicas
        if self._timer.poll_expiry():
            self._required_index = log.commit_index
        required_index = max(self._required_index, log.replicas_index)
        current_ids = {i for i in replicas.target_ids if match_indices.get(i, 0) >= required_index}
        added_ids = set(replicas.target_ids).difference(replicas.voter_ids)
        return added_ids <= current_ids and 2 * len(current_ids) > len(replicas.target_ids)
