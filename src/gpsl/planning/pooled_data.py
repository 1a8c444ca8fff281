"""The samples of all clients of a workload in one process, in the batches that a cluster would draw."""

import itertools
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves, tree_map

from gpsl.client.datasets.dataset_layers import copy_wrappers
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.fingerprints import compute_signature
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.engine import ClientEngine
from gpsl.client.shared_task import ClientScope, SharedTask
from gpsl.errors import DataError
from gpsl.ledger.layout import Layout
from gpsl.model.loading import convert_task_errors
from gpsl.model.randomness import preserve_generators
from gpsl.model.task import ClientContext
from gpsl.planning.readable_rows import Batch, load_readable_rows
from gpsl.sampling import iterate_batches
from gpsl.sampling.draws import Array
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import Workload
from gpsl.working_directory import RestoringDirectory

MAX_BLOCK_BYTES = 2**26
"""Consecutive batches load together, because a batch has only a few samples of each client."""

_Draw = tuple[int, Array, Array]
"""A pass over the data, and the clients and indices of one batch's samples in that pass."""


def list_client_contexts(sample_counts: Array, data_directories: Sequence[Path]) -> list[ClientContext]:
    """Return a context for each client.

    Each of `data_directories` is one client, whatever the number of `sample_counts`.
    """
    directories: Sequence[Path | None] = data_directories or [None] * len(sample_counts)
    counts = sample_counts.tolist() if len(sample_counts) == len(directories) else [None] * len(directories)
    return [
        ClientContext(str(client), 0, directory, count)
        for client, (directory, count) in enumerate(zip(directories, counts, strict=True))
    ]


class PooledData:
    def __init__(self, workload: Workload, data_directories: Sequence[Path], engine: ClientEngine) -> None:
        self._training = workload.training
        self._length = workload.length
        self._engine = engine
        self.sample_counts = build_population(workload.population, workload.training.seed).sample_counts
        """The population's. Rehearsal data may have other clients and fewer samples."""
        contexts = list_client_contexts(self.sample_counts, data_directories)
        self._sources = [DatasetSource(engine, context, client) for client, context in enumerate(contexts)]
        with (shared_task := SharedTask()).suspend_clients():
            engine.share_task(shared_task)
        self._scopes = [ClientScope(shared_task, RestoringDirectory()) for _ in contexts]
        self._epoch_row_counts: dict[int, int] = {}
        self._newest_loaders: dict[int, list[SampleLoader]] = {}
        self._begin_epoch(0)
        if not (layouts := [loader.layout for loader in self._loaders if loader.layout]):
            raise DataError("no client has a readable sample")
        self.layout: Layout = layouts[0]

    def iterate_pool_sizes(self) -> Iterator[int]:
        """Yield the population's size in each epoch. It changes in proportion to the datasets."""
        counts = self._epoch_row_counts
        for epoch in range(self._training.epochs):
            if epoch not in counts:
                self._load_datasets(epoch)
            yield max(1, self._length.pool_size * counts[epoch] // counts[0])

    def iterate_training_batches(self) -> Iterator[Batch]:
        """Yield batches without end, from as many epochs of the data as that takes."""
        batch_size, blocks = self._training.batch_size, self._iterate_blocks()
        rows, start = next(blocks), 0
        while True:
            while (remaining_count := len(rows[1]) - start) < batch_size:
                parts = [_select_rows(rows, slice(start, None))] if remaining_count else []
                rows, start = _concatenate_batches([*parts, next(blocks)]), 0
            yield _select_rows(rows, slice(start, start + batch_size))
            start += batch_size

    def iterate_validation_batches(self) -> Iterator[tuple[int, Layout, Batch]]:
        """Yield each batch with the index of its client, and the layout that the client would report."""
        with convert_task_errors("load_validation_dataset"):
            for client, source in enumerate(self._sources):
                with self._scopes[client]:
                    if (dataset := source.load_validation_dataset()) is None:
                        continue
                    loader = SampleLoader(dataset, self._engine)
                for start in range(0, loader.row_count, loader.chunk_size):
                    rows = np.arange(start, min(start + loader.chunk_size, loader.row_count))
                    with self._scopes[client]:
                        if not (batch := load_readable_rows(loader, rows, "validation", start)[1]):
                            continue
                        loader.check_labels(batch[1])
                    yield client, loader.layout or self._engine.measure_layout(*batch), batch

    def _load_datasets(self, epoch: int) -> list[SampleLoader]:
        fingerprints: dict[SampleLoader, Array] = {}
        with convert_task_errors("load_dataset"), preserve_generators():
            for source, scope in zip(self._sources, self._scopes, strict=True):
                with scope:
                    loader = SampleLoader(source.load_training_dataset(epoch), self._engine)
                    loader.dataset = copy_wrappers(loader.dataset)
                    fingerprints[loader] = compute_signature(loader)
            for client, (loader, initial) in enumerate(fingerprints.items()):
                with self._scopes[client]:
                    current = compute_signature(loader)
                if (current != initial)[current.any(axis=1)].any():
                    raise DataError(
                        f"load_dataset for another client changed the samples of client {client}; "
                        "return datasets that share no object which that method changes"
                    )
        loaders = list(fingerprints)
        self._epoch_row_counts[epoch] = sum(loader.row_count for loader in loaders)
        self._newest_loaders = {epoch: loaders}
        return loaders

    def _begin_epoch(self, epoch: int) -> None:
        self._epoch, self._loaders = epoch, self._newest_loaders.get(epoch) or self._load_datasets(epoch)
        self.row_counts = [loader.row_count for loader in self._loaders]

    def _iterate_blocks(self) -> Iterator[Batch]:
        """Yield the readable samples of endless passes. An epoch of a larger population takes several."""
        pool_size = self._length.pool_size
        pass_size = min(sum(self.row_counts), pool_size)
        row_counts, block_steps, block_indices = None, 1, itertools.count()
        for pass_index in itertools.count():
            if (epoch := min(pass_index * pass_size // pool_size, self._training.epochs)) != self._epoch:
                self._begin_epoch(epoch)
            if row_counts != self.row_counts:
                row_counts = self.row_counts
                passes = itertools.groupby(self._iterate_draws(pass_index), key=lambda draw: draw[0])
            draws, has_rows = next(passes)[1], False
            while block := [draw[1:] for draw in itertools.islice(draws, block_steps)]:
                clients, indices = map(np.concatenate, zip(*block, strict=True))
                with convert_task_errors("loading a batch"), preserve_generators():
                    rows = self._load_rows(clients, indices, next(block_indices))
                if rows:
                    has_rows = True
                    yield rows
                    block_bytes = sum(leaf.nbytes for leaf in tree_leaves(rows) if torch.is_tensor(leaf))
                    step_bytes = block_bytes * self._training.batch_size // len(rows[1])
                    block_steps = min(max(MAX_BLOCK_BYTES // step_bytes, 1), 1024)
            if not has_rows:
                raise DataError(f"no client has a readable sample in epoch {epoch}")

    def _iterate_draws(self, first_pass_index: int) -> Iterator[_Draw]:
        batch_size, seed = self._training.batch_size, self._training.get_order_seed() + first_pass_index
        if (row_count := sum(self.row_counts)) < batch_size:
            raise DataError(f"the data has {row_count} samples, fewer than batch_size = {batch_size}")
        for clients, indices, passes in iterate_batches(self.row_counts, batch_size, sys.maxsize, seed):
            for pass_index in range(passes[0], passes[-1] + 1):
                mask = passes == pass_index
                yield pass_index, clients[mask], indices[mask]

    def _load_rows(self, clients: Array, indices: Array, block_index: int) -> Batch | None:
        order = np.argsort(clients, kind="stable")
        parts, loaded_rows = [], []
        for rows in np.split(order, np.flatnonzero(np.diff(clients[order])) + 1):
            client = int(clients[rows[0]])
            with self._scopes[client]:
                readable, batch = load_readable_rows(
                    self._loaders[client], indices[rows], block_index, client
                )
            if batch:
                parts.append(batch)
                loaded_rows.append(rows[readable])
        if not parts:
            return None
        inverse_order = torch.from_numpy(np.argsort(np.concatenate(loaded_rows)))
        return _select_rows(_concatenate_batches(parts), inverse_order)


def _is_string_column(value: Any) -> bool:
    """`default_collate` returns strings as a list or tuple with one item for each row."""
    return type(value) in (list, tuple) and bool(value) and isinstance(value[0], str | bytes)


def _concatenate_batches(parts: list[Batch]) -> Batch:
    def concatenate_columns(*columns: Any) -> Any:
        first = columns[0]
        return type(first)(itertools.chain(*columns)) if _is_string_column(first) else torch.cat(columns)

    return tree_map(concatenate_columns, *parts, is_leaf=_is_string_column) if len(parts) > 1 else parts[0]


def _select_rows(batch: Batch, rows: slice | torch.Tensor) -> Batch:
    def select_items(column: Any) -> Any:
        if _is_string_column(column) and not isinstance(rows, slice):
            return type(column)(column[row] for row in rows.tolist())
        return column[rows]

    selected: Batch = tree_map(select_items, batch, is_leaf=_is_string_column)
    return selected
