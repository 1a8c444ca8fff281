"""Reads the inputs that a run's use logs record, which may differ from those that its inventories hashed."""

import contextlib
from pathlib import Path

import numpy as np

from gpsl.client.datasets.use_log import USE_LOGS_DIRECTORY_NAME
from gpsl.sampling.draws import Array
from gpsl.storage.records import RECORD_HEADER

_RECORD_DTYPE = np.dtype(
    [("header", f"V{RECORD_HEADER.size}"), ("version", "u1"), ("index", "<u4"), ("keys", "<u8", 2)]
)
"""Format 1 of `gpsl.client.datasets.use_log`. The keys are those of the input and of the label."""


def read_used_input_keys(state_directory: Path, run_name: str) -> Array:
    """No checksum is verified, because the key of a damaged record matches no sample."""
    parts = [np.zeros(0, "<u8")]
    for path in (state_directory / USE_LOGS_DIRECTORY_NAME / run_name).glob("*-*"):
        with contextlib.suppress(FileNotFoundError):
            records = np.fromfile(path, _RECORD_DTYPE, path.stat().st_size // _RECORD_DTYPE.itemsize)
            parts.append(records["keys"][:, 0].copy())
    return np.concatenate(parts)
