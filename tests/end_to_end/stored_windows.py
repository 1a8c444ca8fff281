"""Reconstructs the windows that were filled from the row store, without the audit's code."""

import functools
from unittest.mock import patch

import numpy as np

from gpsl.client.upload_records import read_upload_records
from gpsl.ledger import commands
from gpsl.ledger.state import ClusterState
from gpsl.ledger.transitions import progress
from gpsl.sampling import build_sample_order
from gpsl.sampling.ranks import compute_row_checksum


def list_uploaded_samples(records_directory, run_id):
    """Return `epoch << 48 | client << 32 | index` for each uploaded row."""
    parts = [np.empty(0, np.int64)]
    for directory in records_directory.glob(f"*/{run_id.hex()}"):
        for record in (record for _, records in read_upload_records(directory) for record in records):
            indices = np.delete(np.frombuffer(record.indices, "<u4"), record.unreadable_rows).astype(np.int64)
            parts.append(record.epoch << 48 | int(directory.parent.name) << 32 | indices)
    return np.concatenate(parts)


def read_stored_windows(entries, records_directory, run_id):
    """Return their samples by window and attempt. Assert that they were uploaded, and read from the store."""
    state, windows = ClusterState(), {}

    @functools.cache
    def get_order(client, allocation):
        keys = allocation.sample_count, state.run.settings.training.get_order_seed(), allocation.epoch, client
        order = build_sample_order(*keys, allocation.head_count, allocation.excluded, allocation.head_indices)
        return allocation.epoch << 48 | client << 32 | order.astype(np.int64)

    with patch.object(progress, "digest_samples", wraps=progress.digest_samples) as digest_samples:
        for payload in filter(None, (entry.payload for entry in entries)):
            command, run = commands.decode_record(payload).command, state.run
            is_stored = getattr(command, "row_checksum", None) is not None and run.run_id == run_id
            previous, tail_count = (run.epoch, run.get_remaining_samples()) if is_stored else (None, 0)
            state.apply_command(command, payload)
            if is_stored:
                clients, positions, *_ = digest_samples.call_args.args[0]
                offsets, samples = np.arange(len(clients)), np.empty(len(clients), np.int64)
                for epoch, is_in_epoch in (
                    (previous, offsets < tail_count),
                    (run.epoch, offsets >= tail_count),
                ):
                    for client in np.unique(clients[is_in_epoch]).tolist():
                        rows = is_in_epoch & (clients == client)
                        samples[rows] = get_order(client, epoch.allocations[client])[positions[rows]]
                offsets += command.first_checksum_offset
                assert command.row_checksum == compute_row_checksum(offsets, clients, samples % 2**32)
                windows[command.window, command.attempt] = samples
    assert np.isin(
        np.concatenate(list(windows.values())), list_uploaded_samples(records_directory, run_id)
    ).all()
    return windows
