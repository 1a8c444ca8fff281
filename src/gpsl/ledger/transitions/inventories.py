"""Keeps the inventories of the epochs that have not begun, and the uploads that depend on them.

A client's inventories cover consecutive epochs from `RunState.next_epoch_index` on. Each refers to the sample
list before it, so a change of one list discards the later inventories.

An epoch's input limits are known only when it opens, and rows that were checked against a higher limit are
then uploaded again. So an inventory has the current limits divided by a margin, which a small decrease of the
clients' median stays within. A client whose inputs exceed those limits loses its whole margin, because each
intermediate limit would reveal more about its largest input.
"""

import math

from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState

MAX_LIMIT_MARGIN = 2.0


def record_inventory(run: RunState, command: commands.RecordInventory) -> None:
    inventory = command.inventory
    index = inventory.allocation.epoch - run.next_epoch_index
    assert index >= 0 and not (index == 0 and run.pending_epoch)
    if command.split_summary:
        run.split_summaries[command.client] = command.split_summary
    if index > len(run.inventories.get(command.client, ())):
        return  # Release 0.5.0 kept the earlier inventories through a change of the Task.
    inventories = run.inventories.setdefault(command.client, [])
    inventory = _replace_limits(run, command.client, inventory, inventory.allocation)
    if index < len(inventories) and inventories[index].allocation.digest == inventory.allocation.digest:
        inventories[index] = inventory
    else:
        inventories[index:] = [inventory]
        _discard_validation_uploads(run, command.client, inventory.allocation.epoch)


def record_unreadable_head(run: RunState, command: commands.VoidOpening) -> None:
    if command.indices and (inventories := run.inventories.get(command.client)):
        indices = tuple(sorted({*inventories[0].unreadable_indices, *command.indices}))
        inventories[0] = replace(inventories[0], unreadable_indices=indices)


def consume_inventories(run: RunState) -> None:
    """Remove the inventories of the epoch that has just begun."""
    assert run.epoch
    for client in list(run.validation_uploads):
        recorded, allocation = run.get_inventory(client, run.epoch.index), run.epoch.get_allocation(client)
        if not (recorded and allocation and recorded.allocation.digest == allocation.digest):
            _discard_validation_uploads(run, client, run.epoch.index)
    run.inventories = {
        client: later
        for client, (first, *later) in run.inventories.items()
        if later and (member := run.epoch.get_allocation(client)) and member.digest == first.allocation.digest
    }
    for client in run.inventories:
        _apply_current_limits(run, client)


def reduce_limit_margin(run: RunState, client: int) -> None:
    run.clients_without_margin.add(client)
    _apply_current_limits(run, client)


def discard_inventories(run: RunState, first_epoch: int) -> None:
    count, run.recounts = first_epoch - run.next_epoch_index, {}
    run.inventories = {client: items[:count] for client, items in run.inventories.items() if count > 0}


def publish_weights(run: RunState, command: commands.PublishWeights) -> None:
    assert not (run.publication or run.initialization)
    run.publication = command
    for client, inventories in run.inventories.items():
        inventories[:] = [_replace_limits(run, client, inventory, command) for inventory in inventories]


def set_validation_uploads(run: RunState, client: int, uploads: list[commands.ValidationUpload]) -> None:
    previous = run.validation_uploads.pop(client, [])
    run.validation_row_count -= sum(upload.allocation.sample_count for upload in previous)
    run.validation_row_count += sum(upload.allocation.sample_count for upload in uploads)
    if uploads:
        run.validation_uploads[client] = uploads


def _discard_validation_uploads(run: RunState, client: int, epoch: int) -> None:
    """Discard those that were compared with another sample list of `epoch`."""
    uploads = run.validation_uploads.get(client, ())
    set_validation_uploads(
        run, client, [upload for upload in uploads if upload.last_allocation.epoch < epoch]
    )


def _apply_current_limits(run: RunState, client: int) -> None:
    if run.epoch and (allocation := run.epoch.get_allocation(client)):
        inventories = run.inventories[client]
        inventories[:] = [_replace_limits(run, client, inventory, allocation) for inventory in inventories]


def _replace_limits(
    run: RunState,
    client: int,
    inventory: commands.RecordedInventory,
    source: commands.Allocation | commands.PublishWeights,
) -> commands.RecordedInventory:
    """Before the first epoch, the limits of `source` have a margin already."""
    has_margin = run.epoch and client not in run.clients_without_margin
    margin = min(MAX_LIMIT_MARGIN, math.sqrt(run.settings.cluster.max_input_ratio)) if has_margin else 1.0
    allocation = replace(
        inventory.allocation,
        max_input_magnitude=source.max_input_magnitude and source.max_input_magnitude / margin,
        max_label_magnitude=source.max_label_magnitude and source.max_label_magnitude / margin,
    )
    return replace(inventory, allocation=allocation)
