"""Describes the coordinator's state to operators, and its commands to the log."""

from collections.abc import Iterator, Mapping

import msgspec
import numpy as np

from gpsl.errors import GpslError
from gpsl.ledger import commands
from gpsl.ledger.run_state import Checkpoint, RunState
from gpsl.ledger.state import ClusterState, PastRun, summarize_run
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.protocol.validation_skips import describe_skips
from gpsl.replica.coordinator.evaluation import find_unevaluated_checkpoint
from gpsl.replica.coordinator.membership.drop_guard import GuardedLoss
from gpsl.replica.coordinator.operator.remedies import (
    NO_REMEDY,
    describe_lost_commits,
    describe_remedy,
    find_remedy,
)
from gpsl.replica.coordinator.run_leader import RunLeader
from gpsl.replica.messages.gateway_messages import ClientProfile
from gpsl.schedule.windows import RunLength

MAX_LISTED_CLIENTS = 20


def build_run_status(state: ClusterState, run: RunState, is_off_hours: bool) -> api.RunStatus:
    counts, losses = run.get_epoch_counts(), run.get_epoch_losses()
    unreadable_counts = counts.unreadable.tolist() if counts else []
    return api.RunStatus(
        run_id=run.run_id.hex(),
        name=run.settings.name,
        phase=_get_phase(run, is_off_hours),
        error=run.error,
        is_stopped=run.is_stopped,
        pause_step=run.pause_step,
        sample_order_seed=run.settings.training.get_order_seed(),
        committed_steps=run.step_count,
        total_steps=None if run.settings.is_evaluation else run.total_steps or None,
        epoch=run.epoch.index if run.epoch else None,
        mean_loss=run.mean_loss,
        pipeline=run.initialization.pipeline if run.initialization else None,
        schedule=run.schedule,
        build=run.build,
        dropped_samples=sum(loss.dropped_samples for loss in losses),
        discarded_samples=run.discarded_sample_count,
        departures=[
            api.DepartureStatus(state.clients[client].name, d.reason, d.step, d.dropped_samples, d.detail)
            for client, d in run.departures.items()
        ],
        unreadable_samples={
            state.clients[client].name: count for client, count in enumerate(unreadable_counts) if count
        },
        dropped_by_size_decile=losses[-1].dropped_by_size_decile if losses else [],
        epoch_losses=losses,
        early_stopping=run.early_stopping
        and msgspec.structs.replace(run.early_stopping, best_evaluation=None, ranking=None),
        empty_clients=[
            state.clients[client].name for client, count in run.max_sample_counts.items() if not count
        ],
        learning_rate_factor=run.learning_rate_factor,
        predecessor=run.predecessor,
        checkpoint_steps=[checkpoint.step for checkpoint in run.checkpoints],
        evaluation=run.evaluation and msgspec.structs.replace(run.evaluation, clients=[]),
        validation_skips={
            state.clients[client].name: text for client, text in _describe_all_skips(run).items()
        },
    )


def _describe_all_skips(run: RunState) -> dict[int, str]:
    counts = run.evaluation.skipped_samples if run.evaluation else {}
    descriptions = {
        client: describe_skips(run.split_summaries.get(client, b""), run.run_id, counts.get(client, 0))
        for client in sorted(run.split_summaries.keys() | counts.keys())
    }
    return {client: description for client, description in descriptions.items() if description}


def build_leader_status(state: ClusterState, leader: RunLeader, has_validation: bool) -> api.LeaderStatus:
    assert state.run
    awaited_clients, waiting_s = leader.find_awaited_clients()
    names = [client.name for client in state.clients]
    losses = [
        leader.changes.seals.guarded_loss,
        leader.membership.guarded_loss,
        leader.opener.guarded_loss,
        *leader.suspended_losses,
        *leader.reports.get_guarded_losses(),
    ]
    guarded_losses = sorted(filter(None, losses), key=lambda loss: not loss.sealed_attempt)
    blocking_clients = {*awaited_clients, *(c for loss in guarded_losses for c in loss.absent_clients)}
    lost_commits = "" if state.run.is_stopped else describe_lost_commits(leader, blocking_clients)
    if lost_commits:
        guarded_losses = []
    blocked_reasons = [
        lost_commits,
        guarded_losses[0].reason if guarded_losses else "",
        leader.opener.pool_problem,
        _describe_outliers([names[client] for client in leader.reports.get_outlier_clients()]),
    ]
    conflicts = dict.fromkeys(leader.arbiter.get_conflicting_clients(), wire.SECOND_PROCESS_DETAIL)
    problems = leader.lookahead.validation.get_problems() | leader.membership.problems | conflicts
    remedy = NO_REMEDY if guarded_losses or lost_commits else find_remedy(leader, awaited_clients, waiting_s)
    max_sample_counts = np.array(list(state.run.max_sample_counts.values()))
    length = RunLength(
        state.run.settings.training.batch_size, int(max_sample_counts.sum()), state.run.total_steps
    )
    return api.LeaderStatus(
        connected_clients=len(leader.sessions),
        awaited_count=len(awaited_clients),
        awaited=[
            api.AwaitedClient(names[client], waiting_s)
            for client in sorted(awaited_clients)[:MAX_LISTED_CLIENTS]
        ],
        blocked_reason=". ".join(filter(None, blocked_reasons)),
        outage_clients=[
            names[c] for c in leader.membership.problems if c in leader.membership.outage_clients
        ],
        guarded_loss=_merge_losses(guarded_losses, names) if guarded_losses else None,
        timed_out_clients=[names[client] for client in leader.membership.guarded_clients],
        client_problems={names[client]: detail for client, detail in problems.items()},
        is_evaluating=has_validation and find_unevaluated_checkpoint(state.run) is not None,
        slowest_clients=[
            api.SlowClient(names[client], *msgspec.structs.astuple(activity))
            for client, activity in commands.rank_activities(leader.activity.get_totals(), MAX_LISTED_CLIENTS)
        ],
        decoding_clients=[
            names[c] for c, is_needed in leader.membership.needs_pixel_cache.items() if is_needed
        ],
        resumes_at=leader.resumes_at,
        speed=leader.speed_meter.estimate_speed(length, max_sample_counts),
        prefetch=_build_prefetch_status(leader, names),
        remedy=describe_remedy(state.run, remedy),
        validation_problems={names[c]: text for c, text in leader.membership.validation_problems.items()},
        optional_loss=remedy.loss and _merge_losses([remedy.loss], names),
    )


def describe_expired_clients(state: ClusterState, leader: RunLeader, wall_time: float) -> dict[str, str]:
    """Cover the clients without a session all of whose certificates have expired, unless they are dropped."""
    problems = {}
    for client, entry in enumerate(state.clients):
        departure = leader.run.departures.get(client)
        if client in leader.sessions or (departure and departure.is_exclusion):
            continue
        if entry.serials and all(serial in entry.expiries for serial in entry.serials):
            expiry = max(entry.expiries[serial] for serial in entry.serials)
            if expiry.timestamp() < wall_time:
                problems[entry.name] = (
                    f"its certificate expired on {expiry:%Y-%m-%d}; `gpsl clients renew` issues a new bundle"
                )
    return problems


def _build_prefetch_status(leader: RunLeader, names: list[str]) -> api.PrefetchStatus | None:
    meter, store, copy = leader.lead_meter, leader.prefetcher.store, leader.prefetcher.copier.status
    if meter.lead_steps is None:
        return None
    clients = [
        api.LimitingClient(names[c], steps, c in leader.sessions) for steps, c in meter.limiting_clients
    ]
    return api.PrefetchStatus(
        meter.lead_steps,
        clients,
        store.disk_bytes,
        store.memory_bytes,
        store.disk.problem,
        copy.backup_id,
        copy.copied_bytes,
        copy.uncopied_bytes,
        meter.uploaded_client_count,
        copy.awaited_ids,
        copy.lost_at_step,
    )


def list_clients(
    state: ClusterState, leader: RunLeader | None, profiles: Mapping[int, ClientProfile] = {}
) -> api.ClientList:
    epoch = state.run.epoch if state.run else None
    counts = state.run.get_epoch_counts() if state.run else None
    activities = leader.activity.get_totals() if leader else {}
    rows = []
    for client, entry in enumerate(state.clients):
        row = api.ClientStatus(
            entry.name, "not_member", leader is not None and client in leader.sessions, 0, 0, 0
        )
        if counts and client < len(counts.total):
            row.sample_count, row.used_samples, row.dropped_samples = (
                int(column[client]) for column in (counts.total, counts.used, counts.dropped)
            )
        elif state.run and (inventory := state.run.get_inventory(client, state.run.next_epoch_index)):
            row.sample_count = inventory.allocation.sample_count
        if epoch and epoch.get_allocation(client):
            row.state = "member"
        row.certificate_expires_at, row.policy = entry.get_expiry(), entry.policy
        if profile := profiles.get(client):
            row.release, row.task_digest = profile.release, profile.task_digest
            row.protocol_version = profile.protocol_version
        if activity := activities.get(client):
            row.waited_s, row.uploaded_bytes, row.downloaded_bytes = msgspec.structs.astuple(activity)
        if state.suspended_run and (departure := state.suspended_run.departures.get(client)):
            row.is_dropped_from_suspended_run = departure.is_exclusion
        if not entry.serials:
            row.state = "revoked"
        elif state.run and client in state.run.departures:
            row.state = "departed"
        rows.append(row)
    return api.ClientList(rows)


def list_runs(state: ClusterState) -> api.RunList:
    runs = [*state.past_runs, *([summarize_run(state.run)] if state.run else [])]
    queued_runs = [PastRun(start.run_id, start.settings, 0, [], None) for start in state.queued_runs]
    return api.RunList(runs, queued_runs)


def find_last_state(state: ClusterState, run_id: bytes) -> Checkpoint:
    if not (state.run and state.run.run_id == run_id and state.run.initialization) or state.run.is_deleted:
        raise GpslError(f"run {run_id.hex()} is not the current run, or has no committed state")
    return state.run.latest_checkpoint


def describe_command(
    state: ClusterState, command: commands.Command, earlier_departures: set[int]
) -> Iterator[str]:
    """Yield a log line for each event of an applied command that an operator should know of.

    `earlier_departures` has the clients that were departed before the command.
    """
    if (run := state.run) and not isinstance(command, commands.StartRun | commands.ReopenRun):
        for client in sorted(earlier_departures.difference(run.departures)):
            yield f"client {state.clients[client].name!r} returned after step {run.step_count}"
    match command:
        case commands.InitializeRun():
            yield f"the schedule starts at {command.get_schedule()}"
        case commands.CommitWindow() if command.schedule and state.run:
            yield f"after step {state.run.step_count}, the schedule is {command.schedule}"
        case commands.DepartClients():
            for departure in command.departures:
                yield (
                    f"client {state.clients[departure.client].name!r} departed after step {departure.step} "
                    f"({departure.reason}{departure.detail and ': '}{departure.detail}); "
                    f"{departure.dropped_samples} samples dropped"
                )
        case commands.DiscardSealedWindows():
            yield (
                f"{command.sample_count} samples dropped after step {command.step}, because their gradient "
                "sum may have been read and their windows cannot be repeated unchanged"
            )
        case commands.AdmitClient():
            name = state.clients[command.client].name
            yield f"client {name!r} enters epoch {command.allocation.epoch} after step {command.step}"
        case commands.DropMissedSamples():
            name = state.clients[command.client].name
            yield f"client {name!r} is back too late for {command.sample_count} samples, which stay dropped"
        case commands.DropSamples():
            yield (
                f"client {state.clients[command.client].name!r} cannot read "
                f"{len(command.positions)} of its samples "
                f"({command.detail}); dropped after step {command.step}"
            )
        case commands.AcceptLoss():
            for client in sorted(command.missing_sample_counts | command.unreadable_counts):
                yield f"an operator accepts a loss of samples of client {state.clients[client].name!r}"
        case commands.AcceptInputs():
            for client in command.clients:
                yield f"an operator accepts the inputs of client {state.clients[client].name!r}"
        case commands.OpenEpoch() if run and command.epoch != run.provisional_epoch_index:
            pool_size = sum(commands.get_sample_counts(command.allocations).values())
            missing_count = sum(run.max_sample_counts.values()) - pool_size
            yield from _describe_opening(state, command.epoch, command.allocations, missing_count)
        case commands.ReopenEpoch() if run and (epoch := run.epoch):
            missing_count = epoch.measure_loss().dropped_samples
            yield from _describe_opening(state, epoch.index, epoch.allocations, missing_count)
        case commands.StartRun() if command.predecessor:
            yield f"{command.predecessor.run}; run {command.run_id.hex()} starts without a trial"
        case commands.RecordRecoveryLoss():
            yield str(command)
        case commands.QueueRun():
            yield f"run {command.start.run_id.hex()} is queued"
        case commands.ReopenRun():
            yield f"an operator returns to run {command.run_id.hex()}"
        case commands.DeleteRun():
            yield f"run {command.run_id.hex()} is deleted"
        case commands.ContinueRun():
            yield (
                f"the run continues with epochs = {command.epochs} and {command.learning_rate_factor:g} "
                "times the Task's learning rates"
            )
        case commands.ChangeSettings():
            yield f"an operator sets {command}"
        case commands.RevokeCertificates():
            name = state.clients[command.client].name
            yield f"client {name!r} uses a new certificate, so its earlier ones are revoked"
        case commands.RestoreRevocations():
            yield f"{len(command.revocations)} revocations that the ledger had lost are in effect again"
            for client in command.revoked_clients:
                yield f"client {state.clients[client].name!r} is revoked"
        case commands.RevokeClient():
            yield f"client {state.clients[command.client].name!r} is revoked"
        case commands.PauseRun() if command.error:
            yield f"the run is paused after step {command.step}: {command.error}"
        case commands.RecordEvaluation() if command.error:
            yield f"the evaluation of step {command.step} failed: {command.error}"


def _describe_opening(
    state: ClusterState, epoch_index: int, allocations: list[commands.Allocation | None], missing_count: int
) -> Iterator[str]:
    if missing_count:
        yield f"epoch {epoch_index} opens without {missing_count} samples that clients had reported"
    for entry, allocation in zip(state.clients, allocations, strict=False):
        if allocation and not allocation.sample_count:
            yield f"client {entry.name!r} has no training samples in epoch {epoch_index}"


def _merge_losses(losses: list[GuardedLoss], names: list[str]) -> api.GuardedLoss:
    return api.GuardedLoss(
        [names[client] for client in sorted({c for loss in losses for c in loss.absent_clients})],
        {names[client]: count for loss in losses for client, count in loss.missing_sample_counts.items()},
        [names[client] for client in sorted({c for loss in losses for c in loss.unreadable_clients})],
        max(loss.sealed_attempt for loss in losses),
        {names[client]: count for loss in losses for client, count in loss.retried_sample_counts.items()},
    )


def _describe_outliers(names: list[str]) -> str:
    if not names:
        return ""
    return (
        f"the labels or the inputs of {', '.join(map(repr, names[:MAX_LISTED_CLIENTS]))} exceed "
        "max_input_ratio; training waits until they are fixed, or for `gpsl clients drop NAME` or "
        "`gpsl clients accept-inputs NAME`"
    )


def _get_phase(run: RunState, is_off_hours: bool) -> api.RunPhase:
    if run.is_finished:
        return "stopped" if run.is_interrupted else "finished"
    if run.is_paused:
        return "paused"
    if is_off_hours:
        return "off_hours"
    if run.epoch is None:
        return "starting"
    return "evaluating" if run.settings.is_evaluation else "training"
