"""Keeps the inventories of the epochs that have not begun, and the uploads that depend on them.

A client's inventories cover consecutive epochs from `RunState.next_epoch_index` on. Each refers to the sample
list before it, so a change of one list discards the later inventories.
"""

from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState


def record_inventory(run: RunState, command: commands.RecordInventory) -> None:
    inventories, inventory = run.inventories.setdefault(command.client, []), command.inventory
    index = inventory.allocation.epoch - run.next_epoch_index
    assert 0 <= index <= len(inventories) and not (index == 0 and run.pending_epoch)
    if index < len(inventories) and inventories[index].allocation.digest == inventory.allocation.digest:
        inventories[index] = inventory
    else:
        inventories[index:] = [inventory]
        _discard_validation_uploads(run, command.client, inventory.allocation.epoch)
    if command.split_summary:
        run.split_summaries[command.client] = command.split_summary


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
    for client, inventories in run.inventories.items():
        if allocation := run.epoch.get_allocation(client):
            _replace_limits(inventories, allocation)


def discard_inventories(run: RunState, first_epoch: int) -> None:
    count = first_epoch - run.next_epoch_index
    run.inventories = {client: items[:count] for client, items in run.inventories.items() if count > 0}


def publish_weights(run: RunState, command: commands.PublishWeights) -> None:
    assert not (run.publication or run.initialization)
    run.publication = command
    for inventories in run.inventories.values():
        _replace_limits(inventories, command)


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


def _replace_limits(
    inventories: list[commands.RecordedInventory], source: commands.Allocation | commands.PublishWeights
) -> None:
    for index, inventory in enumerate(inventories):
        allocation = replace(
            inventory.allocation,
            max_input_magnitude=source.max_input_magnitude,
            max_label_magnitude=source.max_label_magnitude,
        )
        inventories[index] = replace(inventory, allocation=allocation)
