"""Summarizes the samples behind a chunk's rows, so that a recheck can tell whether they have changed."""

from typing import Any

import torch

from gpsl.client.datasets.sample_versions import hash_sample_versions
from gpsl.client.passes.chunks import Chunk
from gpsl.client.passes.inputs import hash_batch


def compute_version_checksum(chunk: Chunk, salt: bytes) -> bytes | None:
    return hash_sample_versions(chunk.data.loader.dataset, chunk.dataset_rows, salt)


def compute_content_checksum(
    chunk: Chunk, unreadable_rows: tuple[int, ...], batch: tuple[Any, torch.Tensor] | None, salt: bytes
) -> bytes:
    """`batch` has the inputs and labels of the samples of `chunk` outside the offsets `unreadable_rows`."""
    failures = [chunk.data.is_unreadable(int(chunk.indices[row])) for row in unreadable_rows]
    return hash_batch(failures, batch, salt)
