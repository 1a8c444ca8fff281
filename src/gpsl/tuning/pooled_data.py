"""The samples of all clients of a workload in one process, in the batches that a cluster would draw."""

import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves, tree_map

from gpsl.client.dataset_source import DatasetSource
from gpsl.client.engine import ClientEngine
from gpsl.client.sample_loader import SampleLoader
from gpsl.errors import DataError
from gpsl.ledger.layout import Layout
from gpsl.model.loading import convert_task_errors
from gpsl.model.randomness import preserve_generators
from gpsl.model.task import ClientContext
from gpsl.sampling import iterate_batches
from gpsl.sampling.draws import Array
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import Workload

MAX_BLOCK_BYTES = 2**26
"""Consecutive batches load together, because a batch has only a few samples of each client."""

Batch = tuple[Any, torch.Tensor]


def list_client_contexts(sample_counts: Array, data_directories: Sequence[Path]) -> list[ClientContext]:
    """With directories, each is one client, whatever the number of `sample_counts`."""
    directories: Sequence[Path | None] = data_directories or [None] * len(sample_counts)
    counts = sample_counts.tolist() if len(sample_counts) == len(directories) else [None] * len(directories)
    return [
        ClientContext(str(client), 0, directory, count)
        for client, (directory, count) in enumerate(zip(directories, counts, strict=True))
    ]


class PooledData:
    def __init__(self, workload: Workload, data_directories: Sequence[Path], engine: ClientEngine) -> None:
        self._training = workload.training
        self._total_steps = workload.length.total_steps
        self._engine = engine
        self.sample_counts = build_population(workload.population, workload.training.seed).sample_counts
        """The population's. Rehearsal data may have other clients and fewer samples."""
        contexts = list_client_contexts(self.sample_counts, data_directories)
        self._sources = [DatasetSource(engine, context, client) for client, context in enumerate(contexts)]
        with convert_task_errors("load_dataset"):
            self._loaders = [
                SampleLoader(source.load_training_dataset(0), engine) for source in self._sources
            ]
        self.row_counts = [loader.row_count for loader in self._loaders]
        if not (layouts := [loader.layout for loader in self._loaders if loader.layout]):
            raise DataError("no client has a readable sample")
        self.layout: Layout = layouts[0]

    def iterate_training_batches(self) -> Iterator[Batch]:
        """Yield a batch for each of the run's steps, from as many epochs of the data as that takes."""
        training, row_counts = self._training, np.array(self.row_counts)
        if row_counts.sum() < training.batch_size:
            raise DataError(
                f"the data has {row_counts.sum()} samples, fewer than batch_size = {training.batch_size}"
            )
        epoch_count = -(-self._total_steps * training.batch_size // int(row_counts.sum()))
        batches = itertools.islice(
            iterate_batches(row_counts, training.batch_size, epoch_count, training.get_order_seed()),
            self._total_steps,
        )
        block_steps = 1
        for block_index in itertools.count():
            if not (block := list(itertools.islice(batches, block_steps))):
                return
            clients, indices, _ = map(np.concatenate, zip(*block, strict=True))
            with convert_task_errors("loading a batch"), preserve_generators():
                rows = self._load_rows(clients, indices, block_index)
            for start in range(0, len(clients), training.batch_size):
                yield _select_rows(rows, slice(start, start + training.batch_size))
            block_bytes = sum(leaf.nbytes for leaf in tree_leaves(rows) if isinstance(leaf, torch.Tensor))
            block_steps = min(max(MAX_BLOCK_BYTES * len(block) // block_bytes, 1), 1024)

    def iterate_validation_batches(self) -> Iterator[Batch]:
        with convert_task_errors("load_validation_dataset"):
            for source in self._sources:
                if (dataset := source.load_validation_dataset()) is not None:
                    loader = SampleLoader(dataset, self._engine)
                    for start in range(0, loader.row_count, loader.chunk_size):
                        rows = np.arange(start, min(start + loader.chunk_size, loader.row_count))
                        yield loader.load_rows(rows, "validation", start)

    def _load_rows(self, clients: Array, indices: Array, block_index: int) -> Batch:
        order = np.argsort(clients, kind="stable")
        parts = []
        for rows in np.split(order, np.flatnonzero(np.diff(clients[order])) + 1):
            client = int(clients[rows[0]])
            with self._loaders[client].prefetch_rows(indices[rows]):
                parts.append(self._loaders[client].load_rows(indices[rows], block_index, client))
        grouped = tree_map(lambda *tensors: torch.cat(tensors), *parts)
        return _select_rows(grouped, torch.from_numpy(np.argsort(order)))


def _select_rows(batch: Batch, rows: slice | torch.Tensor) -> Batch:
    selected: Batch = tree_map(lambda tensor: tensor[rows], batch)
    return selected
