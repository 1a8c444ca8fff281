"""Summarizes the samples behind a chunk's rows, so that a recheck can tell whether they have changed."""

import hashlib
import logging
from typing import Any

import torch
from torch.utils.data import Dataset

from gpsl.client.datasets.dataset_layers import iterate_base_rows
from gpsl.client.datasets.sample_loader import raise_if_host_error
from gpsl.client.passes.chunks import Chunk
from gpsl.client.passes.inputs import CHECKSUM_BYTES, hash_batch
from gpsl.model.loading import convert_task_errors
from gpsl.sampling.draws import Array

logger = logging.getLogger(__name__)


def compute_version_checksum(chunk: Chunk, salt: bytes) -> bytes | None:
    return hash_sample_versions(chunk.data.loader.dataset, chunk.dataset_rows, salt)


def hash_sample_versions(source: Dataset[Any], rows: Array, salt: bytes) -> bytes | None:
    """Return a checksum that needs no load, or None if the dataset has no versions of `rows`.

    `get_sample_versions` may raise for a deleted file. The load then tells which sample is unreadable.
    """
    digest = hashlib.sha256(salt + (rows < 0).tobytes())
    try:
        groups = list(iterate_base_rows(source, rows[rows >= 0]))
    except (LookupError, TypeError, ValueError):  # A `Subset` has an invalid index, which the load reports.
        return None
    for dataset, base_rows in groups:
        if not _has_sample_versions(type(dataset)):
            return None
        try:
            versions = dataset.get_sample_versions(base_rows)
        except Exception as error:
            raise_if_host_error(error)
            logger.debug("get_sample_versions raised %r, so the samples are loaded", error)
            return None
        with convert_task_errors("get_sample_versions"):
            digest.update(versions)
    return digest.digest()[:CHECKSUM_BYTES]


def compute_content_checksum(
    chunk: Chunk, unreadable_rows: tuple[int, ...], batch: tuple[Any, torch.Tensor] | None, salt: bytes
) -> bytes:
    """`batch` has the inputs and labels of the samples of `chunk` outside the offsets `unreadable_rows`."""
    failures = [chunk.data.is_unreadable(int(chunk.indices[row])) for row in unreadable_rows]
    return hash_batch(failures, batch, salt)


def _has_sample_versions(dataset_type: type) -> bool:
    """A subclass that loads its samples differently may read data that the inherited method omits."""
    for base in dataset_type.__mro__:
        if "get_sample_versions" in vars(base):
            return True
        if "__getitem__" in vars(base) or "load_batch" in vars(base):
            break
    return False
