"""Finds the parts of a `ConcatDataset` again after they were reordered, inserted or removed.

An id begins with the index of its part, such as `1/`, and so names a sample only together with its list.
A part is recognized by the inputs of a few of its samples, or else by ids that no other part has.
"""

import heapq
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import Any

from torch.utils.data import ConcatDataset, Subset

from gpsl.client.datasets.row_reader import PART_PROBE_KEY, RowReader
from gpsl.client.datasets.sample_search import compute_input_digests
from gpsl.model.task import find_sample_ids

MAX_PROBES_PER_PART = 8
MAX_PROBED_PARTS = 256
"""More parts have one probe each, or none if their ids are distinct."""

PartProbes = dict[str, dict[str, bytes]]
"""The input digests of a few samples, by the prefix of their part and the rest of their id."""


class DatasetParts:
    def __init__(self, ids: Iterable[str], prefixes: Collection[str]) -> None:
        """Each of `ids` begins with at most one of `prefixes`."""
        self.indices: dict[str, dict[str, int]] = {prefix: {} for prefix in prefixes}
        """The index in `ids` of each sample, by the prefix of its part and the rest of its id."""
        for index, sample_id in enumerate(ids):
            length = 0
            while sample_id[:length] not in self.indices and (length := sample_id.find("/", length) + 1):
                pass
            self.indices.get(sample_id[:length], {})[sample_id[length:]] = index
        counts = Counter(name for names in self.indices.values() for name in names)
        self.has_shared_ids = len(counts) < counts.total()

    def select_probes(self) -> dict[str, dict[str, int]]:
        """Return a few of each part's `indices`. Parts with equal ids select the same ones."""
        count = min(MAX_PROBES_PER_PART, MAX_PROBED_PARTS // len(self.indices)) or int(self.has_shared_ids)
        return {
            prefix: {name: indices[name] for name in heapq.nsmallest(count, indices, _hash_name)}
            for prefix, indices in self.indices.items()
        }


def find_dataset_parts(dataset: Any, ids: Sequence[str] | None) -> DatasetParts | None:
    """Return None unless `ids`, which are those of the rows of `dataset`, begin with the index of a part."""
    if ids is None or (prefixes := _list_prefixes(dataset)) == [""]:
        return None
    return DatasetParts(ids, prefixes) if list(ids) == find_sample_ids(dataset) else None


def probe_parts(reader: RowReader, probed_rows: dict[str, dict[str, int]]) -> PartProbes:
    all_rows = [row for rows in probed_rows.values() for row in rows.values()]
    digests = compute_input_digests(reader, all_rows, PART_PROBE_KEY)
    return {
        prefix: {name: digests[row] for name, row in rows.items() if row in digests}
        for prefix, rows in probed_rows.items()
    }


def match_parts(
    former: DatasetParts, probes: PartProbes, current: DatasetParts, reader: RowReader
) -> tuple[dict[str, str], bool]:
    """Map the prefix of each `former` part that remains to its `current` one, whose rows `reader` loads.

    Also return whether that is certain. If it is not, the doubtful parts keep their prefixes.
    """
    owners = defaultdict[str, list[str]](list)
    for prefix, indices in current.indices.items():
        for name in indices:
            owners[name].append(prefix)
    has_shared_ids = former.has_shared_ids or current.has_shared_ids
    matches = _match_contents(probes, current, owners, reader) if has_shared_ids else {}
    taken = set(matches.values())
    candidates = {
        prefix: {owner for name in names for owner in owners.get(name, ())} - taken
        for prefix, names in former.indices.items()
        if prefix not in matches
    }
    claim_counts = Counter(owner for prefixes in candidates.values() for owner in prefixes)
    has_same_parts = former.indices.keys() == current.indices.keys() and all(
        map(str.__eq__, matches, matches.values())
    )
    is_certain = True
    for prefix, prefixes in candidates.items():
        if len(prefixes) == 1 and claim_counts[min(prefixes)] == 1:
            matches[prefix] = min(prefixes)
        elif prefixes and (has_same_parts or not taken):  # Otherwise its inputs are in no part.
            is_certain &= (has_same_parts or not has_shared_ids) and prefix in prefixes
            matches.update([(prefix, prefix)] if prefix in prefixes else [])
    return matches, is_certain


def _match_contents(
    probes: PartProbes, current: DatasetParts, owners: dict[str, list[str]], reader: RowReader
) -> dict[str, str]:
    digests: dict[int, bytes | None] = {}

    def measure_agreement(former_prefix: str, prefix: str) -> float:
        """Return the fraction of the readable probes whose inputs are equal."""
        indices, expected = current.indices.get(prefix, {}), probes[former_prefix]
        rows = {indices[name]: digest for name, digest in expected.items() if name in indices}
        unread_rows = [row for row in rows if row not in digests]
        digests.update(
            dict.fromkeys(unread_rows) | compute_input_digests(reader, unread_rows, PART_PROBE_KEY)
        )
        results = [digests[row] == digest for row, digest in rows.items() if digests[row]]
        return sum(results) / max(len(results), 1)

    matches = {prefix: prefix for prefix in probes if measure_agreement(prefix, prefix) == 1}
    pairs = [
        (-measure_agreement(former_prefix, prefix), former_prefix != prefix, former_prefix, prefix)
        for former_prefix in probes.keys() - matches.keys()
        for prefix in {owner for name in probes[former_prefix] for owner in owners.get(name, ())}
        - matches.keys()
    ]
    taken = set(matches)
    for score, _, former_prefix, prefix in sorted(pairs):
        if -score > 0.5 and former_prefix not in matches and prefix not in taken:
            matches[former_prefix] = prefix
            taken.add(prefix)
    return matches


def _list_prefixes(dataset: Any) -> list[str]:
    """Return the prefixes that `find_sample_ids` gives to the ids of the base datasets."""
    if hasattr(dataset, "sample_ids") or type(dataset) not in (Subset, ConcatDataset):
        return [""]
    if type(dataset) is Subset:
        return _list_prefixes(dataset.dataset)
    return [
        f"{index}/{prefix}" for index, part in enumerate(dataset.datasets) for prefix in _list_prefixes(part)
    ]


def _hash_name(name: str) -> tuple[int, str]:
    return zlib.crc32(name.encode(errors="surrogatepass")), name
