"""Maps the keys of a split history to those of a `ConcatDataset` whose parts have other positions now.

A key is the hash of an id plus the offset of its part. A history stores a `PartRecord` for each part.
A part has moved only if its images, or the id and input of one of its probes, are at another offset and no
longer at its own. So growth and a changed transform leave the keys as they are.
"""

import contextlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from torch.utils.data import ConcatDataset

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.row_reader import PART_PROBE_KEY, RowReader
from gpsl.client.datasets.sample_keys import KeyedPart
from gpsl.client.datasets.sample_search import HASH_BYTES, compute_fingerprints
from gpsl.client.validation.key_sets import find_members, sort_distinct_keys
from gpsl.sampling.draws import Array

PROBES_PER_PART = 4
MAX_LOADED_PARTS = 32
"""Only the last parts have input probes, because every insertion or removal moves those."""


class PartRecord(msgspec.Struct, frozen=True, array_like=True):
    offset: int
    has_images: bool
    """An image's id has its directory, so the id alone identifies it."""
    id_probes: tuple[int, ...]
    """The lowest hashes of the part's ids."""
    input_probes: tuple[bytes, ...] = ()
    """Each is one of `id_probes`, followed by the digest of that sample's input."""


class ProbedParts(NamedTuple):
    parts: Sequence[KeyedPart] = ()
    records: tuple[PartRecord, ...] = ()


class KeyMapping(NamedTuple):
    former_keys: Array
    current_keys: Array
    is_distinct: Array
    """Whether no other part has the current key."""


def probe_keyed_parts(source: DatasetSource, parts: Sequence[KeyedPart]) -> ProbedParts:
    probed_rows = [np.argsort(part.id_hashes)[:PROBES_PER_PART].tolist() for part in parts]
    loaded = [index for index, part in enumerate(parts) if not part.has_images][-MAX_LOADED_PARTS:][::-1]
    input_probes = defaultdict[int, list[bytes]](list)
    if loaded:
        reader = RowReader(ConcatDataset([parts[index].dataset for index in loaded]), source.engine)
        reader.on_load = source.on_load
        first_rows = [0, *reader.dataset.cumulative_sizes]
        samples = {
            first_row + row: (index, row)
            for rank in range(PROBES_PER_PART)  # A timeout then leaves a probe for most parts.
            for index, first_row in zip(loaded, first_rows, strict=False)
            for row in probed_rows[index][rank : rank + 1]
        }
        with contextlib.suppress(Exception):  # A `Subset` may exclude the sample, so it must fail no epoch.
            fingerprints = compute_fingerprints(
                reader, [*samples], reader.probe_timeout_s, key=PART_PROBE_KEY
            )
            for reader_row, fingerprint in fingerprints.items():
                index, row = samples[reader_row]
                input_probes[index].append(parts[index].id_hashes[row].tobytes() + fingerprint[:HASH_BYTES])
    records = (
        PartRecord(part.offset, part.has_images, (*part.id_hashes[rows].tolist(),), (*input_probes[index],))
        for index, (part, rows) in enumerate(zip(parts, probed_rows, strict=True))
    )
    return ProbedParts(parts, tuple(records))


def map_moved_keys(former: Sequence[PartRecord], current: ProbedParts) -> KeyMapping | None:
    """Return None unless a part has moved. The result omits the parts that are not recognized.

    Without `former`, the history is one of 0.5.0, which has the `summed_offset` of each current part.
    """
    parts = current.parts
    if former:
        offsets = _find_former_offsets(former, current)
    else:
        offsets = {index: part.summed_offset for index, part in enumerate(parts)}
    if all(parts[index].offset == offset for index, offset in offsets.items()):
        return None
    hashes = [sort_distinct_keys(part.id_hashes) for part in parts]
    keys = [part_hashes + np.uint64(part.offset) for part_hashes, part in zip(hashes, parts, strict=True)]
    all_keys = np.sort(np.concatenate(keys))
    current_keys = np.concatenate([keys[index] for index in offsets])
    return KeyMapping(
        np.concatenate([hashes[index] + np.uint64(offset) for index, offset in offsets.items()]),
        current_keys,
        ~find_members(current_keys, all_keys[1:][all_keys[1:] == all_keys[:-1]]),
    )


def _find_former_offsets(former: Sequence[PartRecord], current: ProbedParts) -> dict[int, int]:
    """Return the former offset of each recognized current part by its index, or none if no part has moved."""
    parts = current.parts
    if not parts or tuple(former) == current.records:
        return {}
    id_probes = np.array([probe for record in former for probe in record.id_probes], np.uint64)
    hashes = np.concatenate([part.id_hashes for part in parts])
    part_indices = np.repeat(np.arange(len(parts)), [len(part.id_hashes) for part in parts])
    is_probe = find_members(hashes, id_probes)
    id_owners = _find_sole_owners(
        zip(hashes[is_probe].tolist(), part_indices[is_probe].tolist(), strict=True)
    )
    former_owners, input_owners = (
        _find_sole_owners((probe, index) for index, x in enumerate(records) for probe in x.input_probes)
        for records in (former, current.records)
    )
    claims, id_claims = defaultdict[int, list[int]](list), defaultdict[int, list[int]](list)
    has_moved_part = False
    for record in former:
        owners = {input_owners[x] for x in record.input_probes if x in former_owners and x in input_owners}
        is_identified = bool(owners) or record.has_images
        owners = owners or {id_owners[probe] for probe in record.id_probes if probe in id_owners}
        owners = {index for index in owners if parts[index].offset == record.offset} or owners
        if len(owners) == 1:
            (claims if is_identified else id_claims)[index := owners.pop()].append(record.offset)
            has_moved_part |= is_identified and parts[index].offset != record.offset
    if not has_moved_part:
        return {}
    recognized = {index: offsets[0] for index, offsets in (id_claims | claims).items() if len(offsets) == 1}
    return recognized | {x: parts[x].offset for x, offsets in claims.items() if parts[x].offset in offsets}


def _find_sole_owners(pairs: Iterable[tuple[int | bytes, int]]) -> dict[int | bytes, int]:
    """`pairs` have a probe and a part's index. Return the index for each probe that only one part has."""
    owners = defaultdict[int | bytes, set[int]](set)
    for probe, index in pairs:
        owners[probe].add(index)
    return {probe: min(indices) for probe, indices in owners.items() if len(indices) == 1}
