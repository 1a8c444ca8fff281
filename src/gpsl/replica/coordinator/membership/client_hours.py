"""The weekly hours that clients have declared in the ledger.

Rules:
- A client's timers are suspended outside its hours, and at all times if this host cannot tell its hours.
- A run that needs its clients at the same time cannot start or resume if their hours and its own never
  overlap. It pauses if that becomes known only later.
- Any other run needs each client within the run's hours. It cannot start if the two never overlap, and pauses
  once it waits for such a client. An evaluation that does not hold training times that client out.
"""

import functools
import logging
from collections.abc import Container
from datetime import datetime

from gpsl.errors import ConfigurationError, GpslError
from gpsl.ledger.commands import ChangeSettings
from gpsl.ledger.run_state import RunState
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.run_leader import RunLeader
from gpsl.settings import ClusterSettings, check_cluster_changes
from gpsl.training_hours import TrainingHours, have_overlap, is_portable_time_zone

logger = logging.getLogger(__name__)

MAX_NAMED_CLIENTS = 10

_HoursKey = tuple[str, str]
"""The text of the hours, and their time zone."""


class ClientHours:
    def __init__(self) -> None:
        self._next_starts: dict[int, datetime] = {}
        """For each client that is outside its hours."""
        self._unknown_zones: dict[int, str] = {}
        self._unreachable_clients: set[int] = set()
        self._updated_second: int | None = None

    def describe_absences(self) -> dict[int, str]:
        return {
            client: f"it never times out, because the leader cannot resolve its policy's time_zone {zone!r}"
            for client, zone in self._unknown_zones.items()
        } | {
            client: f"outside its policy's training_hours until {start:%a %Y-%m-%d %H:%M %z}"
            + "; they never overlap with the run's" * (client in self._unreachable_clients)
            for client, start in self._next_starts.items()
        }

    def apply_hours(self, leader: RunLeader, has_trainable_client_layers: bool) -> None:
        """Call it before each tick of `leader`."""
        if (now := int(leader.environment.get_wall_time())) != self._updated_second:
            state, run = leader.proposer.proposed, leader.run
            keys = _get_client_keys(state)
            starts = {key: _parse_hours(key).find_next_start(now) for key in set(keys.values())}
            self._next_starts = {client: start for client, key in keys.items() if (start := starts[key])}
            self._unknown_zones = {c: zone for c, (_, zone) in keys.items() if not _is_resolvable(zone)}
            self._unreachable_clients = set(_find_unreachable_clients(state, run.settings.cluster, now))
            self._updated_second = now
            if run.is_paused or run.is_finished:
                problem = ""
            elif _needs_clients_together(run, has_trainable_client_layers):
                problem = _describe_disjoint_hours(state, run, run.settings.cluster, now)
            else:
                clients = leader.find_awaited_clients()[0] - run.departures.keys()
                problem = _describe_unreachable_clients(state, clients, run.settings.cluster, now)
            if problem:
                leader.fail_run(f"{problem}. Change the hours, or drop clients")
        leader.membership.timers.suspended_clients = self._next_starts.keys() | self._unknown_zones.keys()
        leader.unreachable_clients = self._unreachable_clients


def check_requested_hours(request: api.ChangeRequest, state: ClusterState, now: float) -> None:
    """Raise `GpslError` if `request` would let a run train that the hours give no time for a step."""
    run = state.run if state.run and not state.run.is_finished else None
    remedy = "drop clients"
    if isinstance(request, api.StartRun):
        if request.pause_step == 0:
            return
        run, cluster = None, request.settings.cluster
        remedy = "start the run with --pause-at 0 and drop clients"
        # Only the leader's Task shows whether the client layers are frozen.
        if request.settings.training.max_prefetch_bytes or request.settings.is_evaluation:
            if problem := _describe_unreachable_clients(state, range(len(state.clients)), cluster, now):
                alternative = "" if request.settings.is_evaluation else f", or {remedy}"
                raise GpslError(f"{problem}. Change the hours{alternative}")
            return
    elif run is None or not _needs_clients_together(run, False):
        return
    elif isinstance(request, api.ChangeSettings) and not run.is_paused:
        change = ChangeSettings(check_cluster_changes({"cluster": request.values}))
        cluster = change.update_settings(run.settings).cluster
    elif isinstance(request, api.ResumeRun) or (
        isinstance(request, api.PauseRun) and (request.step or 0) > run.step_count
    ):
        cluster = run.settings.cluster
    else:
        return
    TrainingHours(cluster.training_hours, cluster.time_zone)
    if problem := _describe_disjoint_hours(state, run, cluster, now):
        raise GpslError(
            f"{problem}. Change the hours, {remedy}, or use frozen client layers with "
            "training.max_prefetch_bytes"
        )


def _needs_clients_together(run: RunState, has_trainable_client_layers: bool) -> bool:
    """Rows can be uploaded ahead only for windows without a backward phase."""
    trains_client = run.schedule.trains_client if run.schedule else has_trainable_client_layers
    is_prefetched = run.settings.training.max_prefetch_bytes and not trains_client
    return not (is_prefetched or run.settings.is_evaluation)


def _describe_disjoint_hours(
    state: ClusterState, run: RunState | None, cluster: ClusterSettings, now: float
) -> str:
    """Return "" if the hours of `cluster` overlap with those of all clients that `run` counts on."""
    names = {
        key: state.clients[client].name
        for client, key in _get_client_keys(state).items()
        if state.clients[client].serials and (run is None or run.is_present(client))
    }
    keys = frozenset({*names, (cluster.training_hours, cluster.time_zone)})
    if not names or _have_overlap(keys, int(now) // 3600):
        return ""
    return f"each step needs its clients together, but {_format_disjoint_hours(names, cluster)}"


def _describe_unreachable_clients(
    state: ClusterState, clients: Container[int], cluster: ClusterSettings, now: float
) -> str:
    """Return "" if the hours of `cluster` overlap with those of each of `clients`."""
    keys = _find_unreachable_clients(state, cluster, now)
    names = {
        key: state.clients[c].name for c, key in keys.items() if c in clients and state.clients[c].serials
    }
    if not names:
        return ""
    return f"the run needs each client within its own hours, but {_format_disjoint_hours(names, cluster)}"


def _find_unreachable_clients(
    state: ClusterState, cluster: ClusterSettings, now: float
) -> dict[int, _HoursKey]:
    """Return the hours of each client for which they never overlap with those of `cluster`."""
    run_key = cluster.training_hours, cluster.time_zone
    keys = _get_client_keys(state) if cluster.training_hours else {}
    return {
        c: key for c, key in keys.items() if not _have_overlap(frozenset({key, run_key}), int(now) // 3600)
    }


def _format_disjoint_hours(names: dict[_HoursKey, str], cluster: ClusterSettings) -> str:
    examples = [f"{name!r} has {text} in {zone}" for (text, zone), name in names.items()][:MAX_NAMED_CLIENTS]
    if cluster.training_hours:
        examples.append(f"the run has {cluster.training_hours} in {cluster.time_zone}")
    return f"the training_hours never overlap: {'; '.join(examples)}"


def _get_client_keys(state: ClusterState) -> dict[int, _HoursKey]:
    return {
        client: (entry.policy.training_hours, entry.policy.time_zone)
        for client, entry in enumerate(state.clients)
        if entry.policy.training_hours
    }


@functools.lru_cache(4096)
def _have_overlap(keys: frozenset[_HoursKey], unix_hour: int) -> bool:
    return have_overlap(list(map(_parse_hours, keys)), unix_hour * 3600)


@functools.lru_cache(4096)
def _is_resolvable(time_zone: str) -> bool:
    """A client may know a time zone that this host lacks. One of 0.5.0 may name `localtime`."""
    return is_portable_time_zone(time_zone)


@functools.lru_cache(4096)
def _parse_hours(key: _HoursKey) -> TrainingHours:
    if not _is_resolvable(key[1]):
        return TrainingHours("", "")
    try:
        return TrainingHours(*key, table="")
    except ConfigurationError as error:
        logger.warning("a client's hours are ignored: %s", error)
        return TrainingHours("", "")
