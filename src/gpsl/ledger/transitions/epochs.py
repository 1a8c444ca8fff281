"""Opens a run's epochs."""

import numpy as np

from gpsl.ledger import commands
from gpsl.ledger.commands import Allocation, get_sample_counts
from gpsl.ledger.epoch import Epoch
from gpsl.ledger.run_state import RunState
from gpsl.ledger.transitions.control import extend_horizon
from gpsl.ledger.transitions.inventories import consume_inventories
from gpsl.sampling.draws import SLOT_DTYPE


def update_max_sample_counts(run: RunState, sample_counts: dict[int, int]) -> None:
    run.max_sample_counts |= {
        c: max(count, run.max_sample_counts.get(c, 0)) for c, count in sample_counts.items()
    }
    run.inherited_clients = run.inherited_clients.difference(sample_counts)


def open_epoch(run: RunState, command: commands.OpenEpoch) -> None:
    is_provisional = command.epoch >= run.settings.training.epochs
    run.provisional_epoch_index = command.epoch if is_provisional else None
    run.total_steps = command.total_steps or run.total_steps
    assert run.pending_epoch is None and command.epoch == run.next_epoch_index and not run.deferrals
    assert run.get_remaining_samples() < run.settings.training.batch_size
    run.pending_epoch = command
    run.split_summaries |= command.split_summaries
    update_max_sample_counts(run, get_sample_counts(command.allocations))
    if not command.head_slots:
        begin_pending_epoch(run)
        extend_horizon(run, command.extended_total_steps)


def void_opening(run: RunState, is_tail_discarded: bool = False) -> None:
    """Cancel the pending `OpenEpoch`, if any, because the rows of its boundary step have changed."""
    if run.pending_epoch:
        assert run.epoch
        run.epoch.is_tail_discarded = is_tail_discarded
        run.pending_epoch, run.gradient_exponents = None, run.committed_gradient_exponents


def append_block(run: RunState, command: commands.DrawBlock) -> None:
    run.provisional_epoch_index = None  # Ledgers before format 4 have no `ReopenEpoch`.
    assert run.epoch and command.epoch == run.epoch.index
    assert command.block == run.epoch.sampler.sequence.block_count
    run.epoch.sampler.sequence.append_block(np.frombuffer(command.slots, SLOT_DTYPE))


def begin_pending_epoch(run: RunState) -> None:
    assert run.pending_epoch
    run.closed_epoch_losses = run.get_epoch_losses()
    _drop_remaining_positions(run)
    unreadable_counts = run.get_unreadable_counts()
    for client in run.accepted_unreadable_counts.keys() - run.departures.keys():
        count = min(run.accepted_unreadable_counts[client], unreadable_counts.get(client, 0))
        run.accepted_unreadable_counts[client] = count
    if run.epoch and run.pending_epoch.epoch == run.settings.training.epochs:
        run.last_epoch_counts = counts = run.epoch.count_samples()
        counts.used = counts.total - counts.dropped  # The boundary step has used the tail.
        run.provisional_epoch_index = run.pending_epoch.epoch
    _set_epoch(run, run.pending_epoch.epoch, run.pending_epoch.allocations)
    _end_departures(run, run.pending_epoch.allocations)
    consume_inventories(run)
    run.pending_epoch = None


def reopen_epoch(run: RunState, command: commands.ReopenEpoch) -> None:
    assert run.epoch and run.is_epoch_provisional
    previous, run.recounts = run.epoch, {}
    run.provisional_epoch_index, run.total_steps = None, command.total_steps or run.total_steps
    update_max_sample_counts(run, get_sample_counts(command.allocations))
    run.split_summaries |= command.split_summaries
    for client, allocation in enumerate(command.allocations):
        passed = run.get_passed_positions(client)
        if allocation and passed and passed.allocation.digest != allocation.digest:
            run.replaced_positions.setdefault(client, []).append(passed)
            # An empty range keeps the new order in every later report, for the client's lookup.
            run.dropped_positions.setdefault(client, []).append(commands.PositionRange(allocation, 0, 0))
    for sets in run.void_positions.values():  # The new sampler has no void slots.
        sets[:] = [entry for entry in sets if entry.allocation.epoch != previous.index]
    _set_epoch(run, previous.index, command.merge_allocations(previous.allocations))
    _end_departures(run, command.allocations)
    for client in filter(previous.get_allocation, run.departures):
        run.epoch.sampler.is_active[client] = False


def _drop_remaining_positions(run: RunState) -> None:
    """Record what the departed clients have left unused in the epoch that closes."""
    for client in run.departures if run.epoch else ():
        passed = run.get_passed_positions(client)
        allocation = passed.allocation if passed else Allocation(run.next_epoch_index - 1, 0, b"")
        dropped = commands.PositionRange(allocation, passed.stop if passed else 0, allocation.sample_count)
        run.dropped_positions.setdefault(client, []).append(dropped)


def _set_epoch(run: RunState, index: int, allocations: list[Allocation | None]) -> None:
    seed = run.settings.training.get_order_seed()
    run.epoch = Epoch.from_allocations(index, allocations, seed, run.max_sample_counts, run.departures)


def _end_departures(run: RunState, allocations: list[Allocation | None]) -> None:
    members = get_sample_counts(allocations)
    run.departures = {client: d for client, d in run.departures.items() if client not in members}
