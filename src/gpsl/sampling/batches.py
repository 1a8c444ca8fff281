"""The batches of an undisturbed run, in one process."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from gpsl.sampling.draws import MAX_CLIENTS, MAX_POOL_SAMPLES, SLOT_DTYPE, Array, draw_block, draw_head_slots
from gpsl.sampling.permutation import INDEX_DTYPE, build_sample_order
from gpsl.sampling.sampler import EpochSampler, rank_occurrences


class Batch(NamedTuple):
    """Row i is sample `indices[i]` of client `clients[i]`, and counts against epoch `epochs[i]`."""

    clients: Array
    indices: Array
    epochs: Array


def iterate_batches(
    sample_counts: Sequence[int] | Array, batch_size: int, epochs: int = 1, seed: int = 1
) -> Iterator[Batch]:
    """Yield the batches that a cluster commits with these settings if no client departs."""
    counts = np.asarray(sample_counts, np.int64)
    if len(counts) > MAX_CLIENTS or (counts < 0).any():
        raise ValueError(f"sample_counts must hold at most {MAX_CLIENTS} non-negative values")
    if not 1 <= batch_size <= counts.sum() <= MAX_POOL_SAMPLES:
        raise ValueError(
            f"expected 1 <= batch_size ({batch_size}) <= pool size ({counts.sum()}) <= {MAX_POOL_SAMPLES}"
        )
    starts = np.cumsum(counts) - counts
    tail = Batch(np.empty(0, SLOT_DTYPE), np.empty(0, INDEX_DTYPE), np.empty(0, np.int64))
    for epoch in range(epochs + 1):
        if epoch == epochs and len(tail.clients) == 0:
            return
        eligible_counts = counts - np.bincount(tail.clients, minlength=len(counts))
        head = draw_head_slots(eligible_counts, -len(tail.clients) % batch_size, seed, epoch)
        head_counts = np.bincount(head, minlength=len(counts))
        orders = np.concatenate(
            [
                build_sample_order(
                    count,
                    seed,
                    epoch,
                    client,
                    head_counts[client],
                    tail.indices[tail.clients == client].tolist(),
                )
                for client, count in enumerate(counts.tolist())
            ]
        )
        if len(head):
            indices = orders[starts[head] + rank_occurrences(head)]
            yield Batch(
                *map(np.concatenate, zip(tail, (head, indices, np.full(len(head), epoch)), strict=True))
            )
        if epoch == epochs:
            return
        sampler = EpochSampler.from_counts(counts, head_counts)
        while True:
            row_count = min(batch_size, int(sampler.get_remaining_counts().sum()))
            while (selection := sampler.select_samples(row_count)) is None:
                sequence = sampler.sequence
                sequence.append_block(draw_block(sequence.undrawn_counts, seed, epoch, sequence.block_count))
            sampler.commit_selection(selection)
            indices = orders[starts[selection.clients] + selection.positions]
            batch = Batch(selection.clients, indices, np.full(row_count, epoch))
            if row_count < batch_size:
                tail = batch
                break
            yield batch
