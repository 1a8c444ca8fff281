"""Passes each event of a client's session to the parts of the `RunLeader` that it affects."""

from msgspec.structs import replace

from gpsl.ledger.commands import VALIDATION_EPOCH
from gpsl.protocol import client_messages as wire
from gpsl.protocol import error_codes
from gpsl.protocol.stored_rows import RowsChanged, WindowsChanged, limit_void_positions
from gpsl.replica.coordinator.membership.client_policies import record_policy
from gpsl.replica.coordinator.run_leader import RunLeader
from gpsl.replica.coordinator.step.window import Window
from gpsl.replica.coordinator.step.window_state import (
    MASKED_STATES,
    WindowState,
)
from gpsl.replica.messages import gateway_messages as local
from gpsl.source_code import CODE_MISMATCH

RESTART_MISMATCH = "a sample changed between its forward and its backward pass; the windows are repeated"


def handle_session_event(leader: RunLeader, gateway: int, event: local.SessionEvent) -> None:
    timers = leader.membership.timers
    match event:
        case local.ForwardResult():
            if leader.pipeline and (window := leader.pipeline.add_rows(event)):
                timers.record_rows(event.client, window.spec.window)
                _record_reply(leader, window, event.client)
        case local.BackwardResult():
            if leader.pipeline and (window := leader.pipeline.add_gradient(event, gateway)):
                timers.record_progress(event.client)
                _record_reply(leader, window, event.client)
                leader.membership.problems.pop(event.client, None)
                if event.checksums != window.rows.checksums[event.client]:
                    leader.membership.report_problem(event.client, RESTART_MISMATCH, is_outage=True)
                    leader.discard_speculation()
        case local.NonFiniteGradients() if (
            leader.pipeline and event.training_pass == leader.pipeline.training_pass
        ):
            leader.fail_run(f"the activation gradients of window {event.window} are not finite")
        case local.Contact():
            for client in event.clients:
                timers.record_contact(client)
            for client in event.queued_clients:
                if timers.transfers.record_transfer(client):
                    timers.exclude_wait(client, event.interval_s)
                if leader.evaluation and not leader.pipeline:
                    leader.evaluation.record_transfer(client)
        case local.ClientTraffic():
            leader.activity.handle_traffic(event)
        case local.SessionOpened():
            _open_session(leader, gateway, event)
        case local.SessionRefused():
            timers.record_contact(event.client)
            leader.arbiter.record_conflict(event.client)
        case local.SessionClosed():
            leader.sessions.close_session(event.client, gateway)
        case local.UnreadableResult() if leader.pipeline:
            leader.reports.handle_unreadable_samples(leader.pipeline, event, leader.environment.get_time())
        case local.FromClient() if _may_cause_entry(leader, event.client, event.event):
            leader.background.submit_action(lambda: _handle_client_event(leader, event.client, event.event))
        case local.FromClient():
            _handle_client_event(leader, event.client, event.event)


def _record_reply(leader: RunLeader, window: Window, client: int) -> None:
    duration_s = leader.environment.get_time() - window.phase_started_at
    leader.speed_meter.clients.add_reply(
        window.spec.window, client, window.rows.count_rows(client), duration_s
    )


def _open_session(leader: RunLeader, gateway: int, event: local.SessionOpened) -> None:
    client = event.client
    leader.membership.timers.record_contact(client)  # A restarted client may be refused at first.
    is_new_process = leader.arbiter.is_new_process(client, event.process_id)
    if not leader.arbiter.admit_session(client, gateway, event.process_id, event.refusal_age_s):
        return
    leader.membership.timers.transfers.handle_session_opened(client)
    record_policy(leader.proposer, client, event.policy)
    if leader.membership.problems.get(client, "").startswith(CODE_MISMATCH):
        del leader.membership.problems[client]
    has_new_key = leader.sessions.record_masking_key(client, event.masking_key)
    if has_new_key and _has_masks_in_flight(leader, client):
        leader.discard_speculation()
    _send_past_use(leader, client)  # New uploads would hide that the client has lost earlier records.
    leader.changes.send_invalidated_range(client)
    leader.membership.presence.handle_session_opened(client)
    # A client reconnects after each refusal, and so might never finish a slow inventory.
    needs_inventory = leader.opener.inventory and client in leader.opener.inventory.missing_clients
    if not (needs_inventory and leader.membership.may_refuse_return(client)):
        leader.membership.offer_return(client)
    leader.admissions.handle_session_opened(client)
    leader.prefetcher.handle_session_opened(client)
    leader.lookahead.handle_session_opened(client)
    leader.rechecks.send_progress(client)
    if leader.pipeline:
        leader.pipeline.requests.repeat_requests(client)
        leader.changes.seals.repeat_requests(client, leader.pipeline)
    leader.opener.handle_session_opened(client, is_new_process)
    if leader.evaluation:
        leader.evaluation.handle_session_opened(client)


def _has_masks_in_flight(leader: RunLeader, client: int) -> bool:
    """Return whether an incomplete gradient sum depends on the masking key of `client`."""
    windows = leader.pipeline.windows.values() if leader.pipeline else ()
    return any(
        (w.state is WindowState.COLLECTING_GRADIENTS and client in w.rows.assignments)
        or (w.state in MASKED_STATES and client == w.key_holder)
        for w in windows
    )


def _may_cause_entry(leader: RunLeader, client: int, event: wire.ClientEvent) -> bool:
    if isinstance(event, wire.ValidationReply):
        return leader.lookahead.validation.is_uploading(client, event.evaluation_id)
    return isinstance(event, wire.Inventory) and bool(event.head_candidates)


def _handle_client_event(leader: RunLeader, client: int, event: wire.ClientEvent) -> None:
    match event:
        case wire.Inventory():
            leader.membership.report_validation_problem(client, event.validation_problem)
            leader.admissions.add_inventory(client, event)
            if leader.opener.add_inventory(client, event):
                if client not in leader.arbiter.get_conflicting_clients():
                    leader.membership.report_sample_count(client, event.sample_count)
                leader.membership.presence.offline_clients.discard(client)
                if leader.membership.may_refuse_return(client):
                    leader.membership.offer_return(client)
                leader.membership.timers.record_progress(client)
            elif leader.opener.inventory and leader.opener.inventory.is_superseded(client, event.request_id):
                leader.membership.timers.record_progress(client)  # Its load for this round begins only now.
        case wire.SumKey():
            if leader.changes.seals.add_key(client, event, leader.pipeline):
                leader.membership.timers.record_progress(client)
        case wire.InputOutlier() if leader.pipeline:
            leader.reports.handle_input_outlier(leader.pipeline, client, event, leader.environment.get_time())
        case wire.Leave():
            if event.reason == "sample_list_changed":
                if leader.arbiter.exclude_process(client):
                    return
                leader.membership.timers.record_problem(client)  # If it stays, it reloads in each session.
            inventory = leader.opener.inventory
            if event.reason == "announced" and inventory and client in inventory.inventories:
                leader.discard_round([client])
            else:
                leader.opener.requests.discard_answer(client)
            if event.reason == "announced" and leader.pipeline and leader.changes.repeats_sealed_windows:
                leader.pipeline.requests.repeat_requests(client)  # It has discarded them.
            leader.membership.handle_leave(client, event)
        case RowsChanged() if event.epoch == VALIDATION_EPOCH:
            leader.background.submit_action(lambda: leader.lookahead.replace_validation_rows(client))
        case RowsChanged():
            leader.rechecks.handle_changed_rows(client, event)
        case WindowsChanged():
            leader.rechecks.handle_changed_windows(event)
        case wire.DatasetLoaded() if event.needs_pixel_cache is not None:
            leader.membership.needs_pixel_cache[client] = event.needs_pixel_cache
        case wire.DatasetLoaded():
            timeout_s = leader.run.settings.cluster.departure_timeout_s
            leader.membership.timers.record_load(client, event.duration_s, timeout_s)
            if leader.evaluation:
                leader.evaluation.record_transfer(client)
        case wire.ReturnRequest():
            if event.blocked_s >= leader.run.settings.cluster.departure_timeout_s:
                leader.membership.blocked_clients.add(client)
            leader.membership.request_return(client)
        case wire.Problem():
            leader.membership.report_problem(client, event.detail, event.is_outage)
            leader.membership.timers.record_problem(client)
            if event.code == error_codes.PASS_MISMATCH and leader.reports.allow_new_attempt(client):
                leader.discard_speculation()
        case wire.ValidationReply() if leader.lookahead.validation.handle_reply(client, event):
            pass
        case wire.ValidationReply() if leader.evaluation and leader.evaluation.expects_reply(client, event):
            if problem := leader.evaluation.handle_client_reply(client, event):
                leader.membership.report_problem(client, problem.detail, problem.is_outage)
            if leader.evaluation.is_required and not event.error and (problem is None or problem.is_outage):
                leader.membership.timers.record_progress(client)


def _send_past_use(leader: RunLeader, client: int) -> None:
    state = leader.proposer.committed
    uses, final = state.find_last_uses(client), state.final_progress.get(client)
    if final:
        final = replace(final, void_positions=limit_void_positions(final.void_positions or []))
    if uses or final:
        leader.sessions.send_request(client, wire.PastUse(uses, final))
