"""Turns an operator's requests into proposals. Every request may be repeated after a failover."""

import contextlib
from collections import Counter
from collections.abc import Callable, Collection

from gpsl.errors import GpslError
from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership.departures import build_departure, is_excluded_by_operator
from gpsl.replica.coordinator.membership.registration import check_registration
from gpsl.replica.coordinator.operator.continuation import plan_continuation
from gpsl.replica.coordinator.operator.run_requests import (
    find_queued_run,
    plan_reopening,
    propose_deletion,
    propose_signature,
    propose_start,
)
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.run_leader import RunLeader
from gpsl.replica.coordinator.step.row_changes import build_invalidated_range
from gpsl.replica.coordinator.step.seals import count_unchanged_windows, plan_discard
from gpsl.settings import check_cluster_changes
from gpsl.training_hours import check_hours


def propose_change(
    request: api.ChangeRequest,
    operator: str,
    proposer: Proposer,
    run_leader: RunLeader | None,
    on_proposed: Callable[[GpslError | None], None],
) -> None:
    """Propose what `request` asks for. `on_proposed` gets the reason for refusing it, if any."""

    def propose_commands() -> None:
        try:
            with run_leader.track_operator_commands() if run_leader else contextlib.nullcontext():
                _propose_once(request, operator, proposer, run_leader)
        except GpslError as error:
            on_proposed(error)
        else:
            on_proposed(None)

    if run_leader and _may_change_windows(request):
        run_leader.changes.submit_change(propose_commands, is_from_operator=True)
    else:
        propose_commands()


def _may_change_windows(request: api.ChangeRequest) -> bool:
    if isinstance(request, api.AcceptLoss):
        return bool(request.loss.absent_clients or request.loss.sealed_attempt)
    return isinstance(request, api.DropClients | api.RevokeClient | api.PauseRun)


def _count_kept_windows(run: RunState, clients: list[int]) -> int:
    """Count the oldest sealed windows whose rows survive the departure of `clients`."""
    if not clients:
        return len(run.sealed_windows)
    departures = [build_departure(run, client, "operator", False) for client in clients]
    return count_unchanged_windows(run, commands.DepartClients(departures, build_invalidated_range(run)))


def _discard_sealed_windows(
    clients: list[int], operator: str, proposer: Proposer, run_leader: RunLeader | None
) -> None:
    """Discard the sealed windows, from the first whose rows the departure of `clients` changes."""
    run = proposer.proposed.run
    assert run
    kept_count = _count_kept_windows(run, clients)
    if kept_count < len(run.sealed_windows):
        if run_leader:
            run_leader.changes.discard_sealed_windows(run.sealed_windows[0].attempt, operator, kept_count)
        else:
            proposer.propose(plan_discard(run, kept_count), operator=operator)


def _exclude_clients(
    clients: list[int],
    reason: commands.DepartureReason,
    operator: str,
    proposer: Proposer,
    run_leader: RunLeader | None,
    request_id: bytes = b"",
) -> None:
    run = proposer.proposed.run
    assert run
    clients = [client for client in clients if not is_excluded_by_operator(run.departures.get(client))]
    _discard_sealed_windows(clients, operator, proposer, run_leader)
    if run_leader:
        run_leader.membership.record_max_sample_counts()
    if departures := [build_departure(run, c, reason, False) for c in clients]:
        invalidated_range = (
            run_leader.changes.build_invalidated_range() if run_leader else build_invalidated_range(run)
        )
        command = commands.DepartClients(departures, invalidated_range, request_id=request_id)
        _propose_row_change(command, operator, proposer, run_leader)


def _propose_row_change(
    command: commands.Command, operator: str, proposer: Proposer, run_leader: RunLeader | None
) -> None:
    if run_leader:
        run_leader.changes.propose_change(command, operator)
    else:
        proposer.propose(command, operator=operator)


def _propose_once(
    request: api.ChangeRequest, operator: str, proposer: Proposer, run_leader: RunLeader | None
) -> None:
    """The id is stored even if `request` changes nothing now, because its repetition could."""
    request_id = request.request_id if isinstance(request, api.IdentifiedRequest) else b""
    if request_id in proposer.proposed.request_ids:
        return
    _propose_commands(request, request_id, operator, proposer, run_leader)
    if request_id and request_id not in proposer.proposed.request_ids:
        proposer.propose(commands.RecordRequest(request_id=request_id), operator=operator)


def _propose_commands(
    request: api.ChangeRequest,
    request_id: bytes,
    operator: str,
    proposer: Proposer,
    run_leader: RunLeader | None,
) -> None:
    state = proposer.proposed
    run = state.run if state.run and not state.run.is_finished else None
    match request:
        case api.ContinueRun() if state.suspended_run and _is_for_run(request, state.suspended_run):
            reopening = plan_reopening(request, state)
            continuation = plan_continuation(state.suspended_run, request, _list_revoked_clients(state))
            proposer.propose(reopening, operator=operator)
            _propose_continuation(continuation, operator, proposer, None)  # `run_leader` is the evaluation's.
        case api.StopRun() if (
            request.run_id and state.suspended_run and _is_for_run(request, state.suspended_run)
        ):
            proposer.propose(commands.StopRun(is_for_suspended_run=True), operator=operator)
        case api.SignPackage() if find_queued_run(request, state):
            propose_signature(request, operator, proposer)
        case api.RunRequest() if not _is_for_run(request, state.run):
            is_ended = any(past.run_id.hex() == request.run_id for past in state.past_runs)
            if is_ended and isinstance(request, api.ContinueRun):
                raise GpslError(
                    "the run was stopped or deleted, or another run has ended its continuation; to train its "
                    "model further, pass its export to `gpsl run start --initial-weights`"
                )
            if not (is_ended and isinstance(request, api.StopRun)):
                raise GpslError("another run has started since this command began; see `gpsl status`")
        case api.StartRun():
            propose_start(request, operator, proposer)
        case api.DeleteRun():
            propose_deletion(request, operator, proposer)
        case api.ContinueRun():
            continuation = plan_continuation(state.run, request, _list_revoked_clients(state))
            _propose_continuation(continuation, operator, proposer, run_leader)
        case api.ChangeSettings() if state.run and not state.run.is_stopped:  # A finished run may continue.
            _propose_settings(request, state.run, operator, proposer)
        case api.ChangeSettings() if state.suspended_run:  # Its evaluation has ended.
            _propose_settings(request, state.suspended_run, operator, proposer)
        case api.SignPackage() if state.run:
            propose_signature(request, operator, proposer)
        case api.RegisterClients():
            check_registration(state, request)
            registration = commands.RegisterClients(
                request.certificates,
                request.revokes_others,
                lifts_drop=request.purpose == "admit",
                expires_at=request.expires_at,
                request_id=request_id,
            )
            proposer.propose(registration, operator=operator)
            if run_leader:
                for client in _find_clients(proposer, [name for name, _ in request.certificates]):
                    run_leader.membership.offer_return(client)
        case api.RevokeClient():
            (client,) = _find_clients(proposer, [request.name])
            revocation = commands.RevokeClient(client, is_always_listed=True, request_id=request_id)
            proposer.propose(revocation, operator=operator)
            if run:
                _exclude_clients([client], "revoked", operator, proposer, run_leader)
        case api.StopRun() if state.run:  # A finished run could still continue.
            if not state.run.is_stopped:
                proposer.propose(commands.StopRun(), operator=operator)
        case _ if run is None:
            raise GpslError("no run is in progress")
        case api.DropClients():
            _exclude_clients(
                _find_clients(proposer, request.names), "operator", operator, proposer, run_leader, request_id
            )
        case api.AcceptLoss():
            if run_leader is None:
                raise GpslError("the leader has just changed; see `gpsl status`, and repeat this command")
            _accept_loss(request, operator, proposer, run_leader)
        case api.AcceptInputs():
            proposer.propose(commands.AcceptInputs(_find_clients(proposer, request.names)), operator=operator)
        case api.AcceptBuild() if run.build and run.build.task_digest and not request.build.task_digest:
            raise GpslError(f"replica {request.replica_id} has not loaded the Task; see `gpsl status`")
        case api.AcceptBuild():
            build = commands.RecordBuild(
                run.step_count, request.replica_id, request.build, True, request_id=request_id
            )
            proposer.propose(build, operator=operator)
        case api.PauseRun():
            step = run.step_count if request.step is None else request.step
            error = run.error if step <= run.step_count else ""  # Only a resumption clears it.
            proposer.propose(commands.PauseRun(step, error, request_id=request_id), operator=operator)
        case api.ResumeRun():
            proposer.propose(commands.PauseRun(None, request_id=request_id), operator=operator)


def _propose_settings(request: api.ChangeSettings, run: RunState, operator: str, proposer: Proposer) -> None:
    values = check_cluster_changes({"cluster": request.values})
    change = commands.ChangeSettings(values, run is not proposer.proposed.run, request_id=request.request_id)
    cluster = change.update_settings(run.settings).cluster
    if values.get("training_hours") or "time_zone" in values:
        check_hours(cluster.training_hours, cluster.time_zone)
    if cluster != run.settings.cluster:
        proposer.propose(change, operator=operator)


def _list_revoked_clients(state: ClusterState) -> list[int]:
    return [client for client, entry in enumerate(state.clients) if not entry.serials]


def _propose_continuation(
    continuation: commands.ContinueRun, operator: str, proposer: Proposer, run_leader: RunLeader | None
) -> None:
    _propose_row_change(continuation, operator, proposer, run_leader)
    exclude_revoked_clients(proposer, run_leader)
    depart_leaving_clients(proposer, run_leader)


def _is_for_run(request: api.RunRequest, run: RunState | None) -> bool:
    if run is None or request.run_id is None:
        return True
    return request.run_id in (run.run_id.hex(), run.predecessor and run.predecessor.run_id)


def exclude_revoked_clients(
    proposer: Proposer, run_leader: RunLeader | None, newly_revoked_clients: Collection[int] = ()
) -> None:
    """A revocation has no departure yet if the run had finished, or if a failover lost that entry.

    The run may await `newly_revoked_clients` although they have never reported to it.
    """
    state = proposer.proposed
    if (run := state.run) is None or run.is_finished:
        return
    candidates = {*run.max_sample_counts, *run.departures, *newly_revoked_clients}
    clients = [c for c in sorted(candidates) if not state.clients[c].serials]
    if clients := [c for c in clients if not is_excluded_by_operator(run.departures.get(c))]:
        _exclude_clients(clients, "revoked", "", proposer, run_leader)


def depart_leaving_clients(proposer: Proposer, run_leader: RunLeader | None) -> None:
    """Apply the announcements that a continued run got while it was finished."""
    run = proposer.proposed.run
    if run and run.leaving_clients and not (run.is_finished or run.sealed_windows):
        departures = [build_departure(run, c, "announced", True) for c in sorted(run.leaving_clients)]
        _propose_row_change(
            commands.DepartClients(departures, build_invalidated_range(run)), "", proposer, run_leader
        )


def _accept_loss(request: api.AcceptLoss, operator: str, proposer: Proposer, run_leader: RunLeader) -> None:
    run, inventory, loss = proposer.proposed.run, run_leader.opener.inventory, request.loss
    assert run
    absent_clients = _find_clients(proposer, loss.absent_clients)
    run_leader.suspended_losses = []
    run_leader.changes.discard_sealed_windows(loss.sealed_attempt, operator)
    _discard_sealed_windows(absent_clients, operator, proposer, run_leader)
    missing_sample_counts = {
        _find_clients(proposer, [name])[0]: count for name, count in loss.missing_sample_counts.items()
    }
    for name, count in loss.retried_sample_counts.items():
        run_leader.reports.end_retries(_find_clients(proposer, [name])[0], count)
    # How many more samples the held clients cannot read is known only at the end of the epoch.
    held_counts = {
        c: run.max_sample_counts.get(c, 0) for c in _find_clients(proposer, loss.unreadable_clients)
    }
    departing_clients = [
        c for c in absent_clients if run.is_present(c) or run.departures[c].reason in commands.GUARDED_REASONS
    ]
    if missing_sample_counts or held_counts or departing_clients:
        counts = Counter(run.accepted_unreadable_counts) | Counter(run.get_unreadable_counts())
        unreadable_counts = dict(counts) | held_counts if missing_sample_counts or held_counts else {}
        request_id = b"" if departing_clients else request.request_id  # Only the last entry may carry it.
        acceptance = commands.AcceptLoss(missing_sample_counts, unreadable_counts, request_id=request_id)
        proposer.propose(acceptance, operator=operator)
    run_leader.membership.presence.offline_clients.update(absent_clients)  # A round awaits departed ones too.
    if departing_clients:
        sample_counts = inventory.get_sample_counts() if inventory else {}
        run_leader.membership.accept_absences(departing_clients, sample_counts, operator, request.request_id)


def _find_clients(proposer: Proposer, names: list[str]) -> list[int]:
    indices = proposer.proposed.get_client_indices()
    if unknown_names := [name for name in names if name not in indices]:
        raise GpslError(f"no client is named {unknown_names[0]!r}; `gpsl clients list` shows the names")
    return sorted({indices[name] for name in names})
