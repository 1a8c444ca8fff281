"""Keeps the inventories of the epochs that have not begun.

A client's inventories cover consecutive epochs from `RunState.next_epoch_index` on. Each refers to the sample
list before it, so a change of one list discards the later inventories.
"""

from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState


def record_inventory(run: RunState, command: commands.RecordInventory) -> None:
    inventories, inventory = run.inventories.setdefault(command.client, []), command.inventory
    index = inventory.allocation.epoch - run.next_epoch_index
    assert 0 <= index <= len(inventories) and not (index == 0 and run.opening)
    if index < len(inventories) and inventories[index].allocation.digest == inventory.allocation.digest:
        inventories[index] = inventory
    else:
        inventories[index:] = [inventory]
    if command.split_summary:
        run.split_summaries[command.client] = command.split_summary


def record_unreadable_head(run: RunState, command: commands.VoidOpening) -> None:
    if command.indices and (inventories := run.inventories.get(command.client)):
        indices = tuple(sorted({*inventories[0].unreadable_indices, *command.indices}))
        inventories[0] = replace(inventories[0], unreadable_indices=indices)


def consume_inventories(run: RunState) -> None:
    """Remove the inventories of the epoch that has just begun."""
    assert run.epoch
    run.inventories = {
        client: later
        for client, (first, *later) in run.inventories.items()
        if later
        and (allocation := run.epoch.get_allocation(client))
        and allocation.digest == first.allocation.digest
    }


def discard_inventories(run: RunState, first_epoch: int) -> None:
    count = first_epoch - run.next_epoch_index
    run.inventories = {client: items[:count] for client, items in run.inventories.items() if count > 0}
