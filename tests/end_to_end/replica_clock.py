"""Lets a test control the clocks of real replicas through a file, so that no result depends on host speed.

After `allow_timeouts`, the departure timers stop while a timer that the test has not listed is at
`MAX_TIMEOUT_FRACTION` of `departure_timeout_s`. A starved client then delays the expected timeouts, instead
of timing out too. If the leader never resets that client's timer, the expected timeouts never occur.
The timers do not see a pause of the starved leader either, which would restart the expired ones.
"""

import os
import socket
from pathlib import Path

import msgspec

from gpsl.replica import process
from gpsl.replica.coordinator.membership.departures import SUSPECT_FRACTION
from gpsl.replica.coordinator.membership.timeouts import MIN_TICK_LIMIT_S, ClientTimers

MAX_TIMEOUT_FRACTION = SUSPECT_FRACTION / 2
"""With one more tick, a timer stays below the fraction at which the drop guard counts its client."""


class ClockState(msgspec.Struct):
    is_controlled: bool = False
    no_contact: frozenset[int] = frozenset()
    no_progress: frozenset[int] = frozenset()
    wall_offset_s: float = 0.0


class ReplicaClock:
    def __init__(self, simulation_directory):
        self._path = simulation_directory / "replica-clock.json"

    def allow_timeouts(self, no_contact=(), no_progress=()):
        """Replace the clients that may time out. Those in `no_progress` must keep sending heartbeats."""
        self._update_state(
            is_controlled=True, no_contact=frozenset(no_contact), no_progress=frozenset(no_progress)
        )

    def set_wall_offset(self, offset_s):
        self._update_state(wall_offset_s=offset_s)

    def reset_state(self):
        self._path.unlink(missing_ok=True)

    def read_state(self):
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=ClockState)
        except FileNotFoundError:
            return ClockState()

    def _update_state(self, **fields):
        staged_path = self._path.with_suffix(".new")
        staged_path.parent.mkdir(exist_ok=True)
        staged_path.write_bytes(msgspec.json.encode(msgspec.structs.replace(self.read_state(), **fields)))
        staged_path.replace(self._path)


def has_late_client(timers, state, timeout_s):
    limit_s = MAX_TIMEOUT_FRACTION * timeout_s
    silent_clients = timers._silence.find_expired_clients(timers._elapsed_s, limit_s)
    late_clients = silent_clients | (timers.find_awaited_clients(limit_s) - state.no_progress)
    return bool(late_clients - state.no_contact)


async def serve_replica(config: process.ReplicaConfig, parent_socket: socket.socket):
    """The entry point of the replicas of a `ClockedCluster`."""
    # The trainer and the gateways get the search path without the repository's root.
    os.environ["PYTHONPATH"] = os.environ["PYTHONPATH"].partition(os.pathsep)[2]
    clock = ReplicaClock(Path(config.state_directory).parents[1])
    advance_time, get_wall_time = ClientTimers.advance_time, process._ReplicaProcess.get_wall_time

    def advance_controlled_time(timers, now, awaited_clients, timeout_s):
        state = clock.read_state()
        if state.is_controlled:
            max_tick_s = 0.0 if has_late_client(timers, state, timeout_s) else MIN_TICK_LIMIT_S
            timers._last_tick = max(timers._last_tick, now - max_tick_s)
        advance_time(timers, now, awaited_clients, timeout_s)

    ClientTimers.advance_time = advance_controlled_time
    process._ReplicaProcess.get_wall_time = lambda self: (
        get_wall_time(self) + clock.read_state().wall_offset_s
    )
    await process.serve_replica(config, parent_socket)
