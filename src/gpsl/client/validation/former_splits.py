"""Reads the file in which 0.3.0 (format 1) and 0.4.0 (format 2) stored a run's validation split."""

from pathlib import Path
from typing import Literal

import msgspec
from torch.utils.data import Subset

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.fingerprints import compute_fingerprints
from gpsl.client.state_file import StateFile
from gpsl.client.validation.split_listing import SplitListing
from gpsl.sampling.draws import Array

FORMER_SPLITS_DIRECTORY_NAME = "validation-splits"


class Signature(msgspec.Struct, frozen=True, array_like=True):
    row_count: int = 0
    fingerprints: dict[int, bytes] = {}


class FormerSplit(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1, 2]
    training_keys: frozenset[str]
    """Sample ids, or else the indices of a `Subset`."""
    validation_keys: frozenset[str]
    permutation_sizes: list[int]
    training_signature: Signature = Signature()
    validation_signature: Signature = Signature()
    is_random: bool = False

    @property
    def has_validation_samples(self) -> bool:
        return bool(self.validation_keys or self.validation_signature.row_count)

    def has_only_grown(self, source: DatasetSource, listing: SplitListing) -> bool:
        ids = source.get_sample_ids(listing.training_reader.dataset)
        return bool(self.training_keys) and ids is not None and self.training_keys.issubset(map(str, ids))

    def find_admitted_keys(self, source: DatasetSource, listing: SplitListing) -> Array:
        """Return the keys of the validation samples that this split had too."""
        reader, keys = listing.validation_reader, listing.validation.keys
        if reader is None or not len(keys):
            return keys
        if (ids := source.get_sample_ids(reader.dataset)) is not None:
            return keys[[str(sample_id) in self.validation_keys for sample_id in ids]]
        fingerprints = self.validation_signature.fingerprints
        current = zip(
            fingerprints.values(), compute_fingerprints(reader, list(fingerprints))[:, :1], strict=True
        )
        if not all(former.startswith(key.tobytes()) for former, key in current if key.any()):
            return keys[:0]
        if self.validation_keys and isinstance(reader.dataset, Subset):
            return keys[[str(int(index)) in self.validation_keys for index in reader.dataset.indices]]
        return keys if self.format_version == 1 else keys[: self.validation_signature.row_count]


def read_former_split(state_directory: Path, run_name: str, is_synced: bool) -> FormerSplit | None:
    path = state_directory / FORMER_SPLITS_DIRECTORY_NAME / run_name
    return StateFile(path, FormerSplit, is_synced).read_value()
