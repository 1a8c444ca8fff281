"""The weekly hours that clients declare in their `Hello`.

Rules:
- A client's timers are suspended outside its hours.
- A run whose steps need the clients at the same time pauses if their hours and its own never overlap.
"""

import functools
import logging
from datetime import datetime

from gpsl.errors import ConfigurationError
from gpsl.ledger.run_state import RunState
from gpsl.replica.coordinator.run_leader import RunLeader
from gpsl.replica.messages.gateway_messages import ClientProfile
from gpsl.training_hours import TrainingHours, have_overlap

logger = logging.getLogger(__name__)

MAX_NAMED_CLIENTS = 10

_HoursKey = tuple[str, str]
"""The text of the hours, and their time zone."""


class ClientHours:
    def __init__(self) -> None:
        self._keys: dict[int, _HoursKey] = {}
        self._next_starts: dict[int, datetime] = {}
        """For each client that is outside its hours."""
        self._updated_second: int | None = None
        self._overlapping_keys: set[_HoursKey] = set()

    def add_profile(self, profile: ClientProfile) -> None:
        key = profile.training_hours, profile.time_zone
        self._keys.pop(profile.client, None)
        try:
            if profile.training_hours and _parse_hours(key):
                self._keys[profile.client] = key
        except ConfigurationError as error:
            logger.warning("the hours of client %d are ignored: %s", profile.client, error)

    def describe_absences(self) -> dict[int, str]:
        return {
            client: f"outside its policy's training_hours until {start:%a %Y-%m-%d %H:%M %z}"
            for client, start in self._next_starts.items()
        }

    def apply_hours(self, leader: RunLeader) -> None:
        """Call it before each tick of `leader`."""
        if (now := int(leader.environment.get_wall_time())) != self._updated_second:
            starts = {key: _parse_hours(key).find_next_start(now) for key in set(self._keys.values())}
            self._next_starts = {
                client: start for client, key in self._keys.items() if (start := starts[key])
            }
            self._updated_second = now
            if self._keys and _needs_clients_together(leader.run):
                self._check_overlap(leader, now)
        leader.membership.timers.suspended_clients = self._next_starts.keys()

    def _check_overlap(self, leader: RunLeader, now: float) -> None:
        run, roster = leader.run, leader.proposer.proposed.clients
        names = {
            key: roster[client].name
            for client, key in sorted(self._keys.items())
            if roster[client].serials and run.is_present(client)
        }
        keys = {*names, (run.settings.cluster.training_hours, run.settings.cluster.time_zone)}
        if keys <= self._overlapping_keys or have_overlap(list(map(_parse_hours, keys)), now):
            self._overlapping_keys = keys
            return
        examples = [f"{name!r} has {text} in {zone}" for (text, zone), name in names.items()]
        leader.fail_run(
            "each step needs its clients at the same time, but their training_hours and the run's never "
            f"overlap: {'; '.join(examples[:MAX_NAMED_CLIENTS])}. Change the hours, or drop clients"
        )


def _needs_clients_together(run: RunState) -> bool:
    """Rows can be uploaded ahead only for windows without a backward phase."""
    is_prefetched = run.settings.training.max_prefetch_bytes and not (
        run.schedule and run.schedule.trains_client
    )
    return not (run.is_paused or run.is_finished or run.settings.is_evaluation or is_prefetched)


@functools.lru_cache(4096)
def _parse_hours(key: _HoursKey) -> TrainingHours:
    return TrainingHours(*key, table="")
