"""Removes clients and samples from the current epoch, and returns clients to it."""

import msgspec
import numpy as np

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.ledger.transitions.control import extend_horizon
from gpsl.ledger.transitions.epochs import update_max_sample_counts, void_opening
from gpsl.ledger.transitions.inventories import set_validation_uploads
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.sampling.sampler import Selection


def depart_clients(run: RunState, command: commands.DepartClients) -> None:
    void_opening(run)
    for departure in command.departures:
        if earlier := run.departures.get(departure.client):
            departure = msgspec.structs.replace(departure, dropped_samples=earlier.dropped_samples)
        run.departures[departure.client] = departure
        run.deferrals.pop(departure.client, None)
        run.leaving_clients.discard(departure.client)
        run.inventories.pop(departure.client, None)
        run.recounts.pop(departure.client, None)
        set_validation_uploads(run, departure.client, [])
        if departure.sample_count is not None:
            update_max_sample_counts(run, {departure.client: departure.sample_count})
        _remove_client(run, departure.client, command.invalidated_range)


def defer_clients(run: RunState, command: commands.DeferClients) -> None:
    void_opening(run)
    for client in command.clients:
        run.deferrals[client] = run.step_count
        _remove_client(run, client, command.invalidated_range)


def record_presence(run: RunState, clients: list[int]) -> None:
    for client in clients:
        run.departures[client] = msgspec.structs.replace(run.departures[client], has_reconnected=True)


def record_leave(run: RunState, command: commands.RecordLeave) -> None:
    if command.is_leaving:
        run.leaving_clients.add(command.client)
    else:
        run.leaving_clients.discard(command.client)


def drop_samples(run: RunState, command: commands.DropSamples) -> None:
    assert run.epoch
    void_opening(run)
    drop_positions(run, command.client, command.positions, command.is_substituted)
    if not command.is_substituted:
        run.gradient_exponents = run.committed_gradient_exponents


def drop_positions(run: RunState, client: int, positions: list[int], is_substituted: bool = True) -> None:
    assert run.epoch
    run.epoch.sampler.drop_samples(client, positions, is_substituted)
    if allocation := run.epoch.get_allocation(client):
        sets = run.void_positions.setdefault(client, [])
        earlier = sets.pop().positions if sets and sets[-1].allocation == allocation else b""
        sets.append(commands.PositionSet(allocation, earlier + np.array(positions, INDEX_DTYPE).tobytes()))


def drop_missed_samples(run: RunState, command: commands.DropMissedSamples) -> None:
    assert run.epoch and command.client in run.departures
    start = int(run.epoch.sampler.positions[command.client])
    run.epoch.sampler.drop_missed_samples(command.client)
    if positions := run.get_passed_positions(command.client):
        run.dropped_positions.setdefault(command.client, []).append(
            msgspec.structs.replace(positions, start=start)
        )
    if run.departures[command.client].reason in commands.GUARDED_REASONS:
        counts = run.epoch.guarded_missed_counts
        counts[command.client] = counts.get(command.client, 0) + command.sample_count


def accept_loss(run: RunState, command: commands.AcceptLoss) -> None:
    run.accepted_missing_counts |= command.missing_sample_counts
    run.accepted_unreadable_counts |= command.unreadable_counts
    if run.epoch:
        run.epoch.guarded_missed_counts.clear()


def accept_inputs(run: RunState, clients: list[int]) -> None:
    run.accepted_input_clients.update(clients)
    for allocations in (epoch.allocations for epoch in (run.epoch, run.pending_epoch) if epoch):
        for client in clients:
            if client < len(allocations) and (allocation := allocations[client]):
                allocations[client] = allocation.remove_limits()
    for client in run.inventories.keys() & clients:
        run.inventories[client] = [
            msgspec.structs.replace(inventory, allocation=inventory.allocation.remove_limits())
            for inventory in run.inventories[client]
        ]


def admit_client(run: RunState, command: commands.AdmitClient) -> None:
    assert run.epoch and not run.pending_epoch
    client, sample_count = command.client, command.allocation.sample_count
    update_max_sample_counts(run, {client: sample_count})
    run.split_summaries |= command.split_summaries
    offsets = np.frombuffer(command.offsets, INDEX_DTYPE)
    run.epoch.add_absent_member(client, command.allocation, offsets, run.max_sample_counts[client])
    run.departures[client] = msgspec.structs.replace(
        run.departures[client], dropped_samples=sample_count, may_return=True
    )
    extend_horizon(run, command.total_steps)


def readmit_client(run: RunState, command: commands.ReadmitClient) -> None:
    assert run.epoch
    void_opening(run)
    extend_horizon(run, command.total_steps)
    run.epoch.sampler.readmit_client(
        command.client,
        np.frombuffer(command.offsets, INDEX_DTYPE),
        run.count_epoch_rows(command.planned_steps),
        command.planned_slots,
        np.frombuffer(command.substituted_slots, INDEX_DTYPE),
    )
    if not command.planned_steps:
        run.gradient_exponents = run.committed_gradient_exponents
    if run.deferrals.pop(command.client, None) is None:
        run.epoch.returned_clients.add(command.client)
        del run.departures[command.client]


def confirm_returns(run: RunState, selection: Selection) -> None:
    """A client that trains but never validates must not cost a timeout in each required evaluation."""
    if run.epoch and run.epoch.returned_clients:
        result = run.evaluation if run.early_stopping else None
        failed_clients = set(result.missing_clients).difference(result.skipped_samples) if result else ()
        run.epoch.returned_clients -= set(selection.clients.tolist()).difference(failed_clients)


def _remove_client(run: RunState, client: int, invalidated_range: commands.InvalidatedWindowRange) -> None:
    run.gradient_exponents = run.committed_gradient_exponents
    if run.epoch and run.epoch.get_allocation(client):
        if run.epoch.sampler.is_active[client] and invalidated_range.attempt:
            run.invalidated_ranges.setdefault(client, []).append(invalidated_range)
        planned_rows = run.count_epoch_rows(invalidated_range.planned_steps)
        run.epoch.sampler.remove_client(client, planned_rows, client in run.deferrals)
