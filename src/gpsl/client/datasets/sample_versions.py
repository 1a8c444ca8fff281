"""Reads the versions that a dataset declares for its samples. A correction gives a sample a new version."""

import hashlib
import logging
from typing import Any

from torch.utils.data import Dataset

from gpsl.client.datasets.dataset_layers import iterate_base_rows
from gpsl.client.datasets.sample_errors import raise_if_host_error
from gpsl.client.passes.inputs import CHECKSUM_BYTES
from gpsl.model.loading import convert_task_errors
from gpsl.sampling.draws import Array

logger = logging.getLogger(__name__)


def hash_sample_versions(source: Dataset[Any], rows: Array, salt: bytes) -> bytes | None:
    """Return a checksum that needs no load, or None if the dataset has no versions of `rows`.

    `get_sample_versions` may raise for a deleted file. The load then tells which sample is unreadable.
    """
    digest = hashlib.sha256(salt + (rows < 0).tobytes())
    for dataset, base_rows in iterate_base_rows(source, rows[rows >= 0]):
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


def _has_sample_versions(dataset_type: type) -> bool:
    """A subclass that loads its samples differently may read data that the inherited method omits."""
    for base in dataset_type.__mro__:
        if "get_sample_versions" in vars(base):
            return True
        if "__getitem__" in vars(base) or "load_batch" in vars(base):
            break
    return False
