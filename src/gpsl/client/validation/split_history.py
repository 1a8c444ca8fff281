"""Decides which validation samples cannot have been trained on. It does no I/O.

A history has one generation for each listing of a client's two datasets. A sample that moves into validation
must leave the training data, whatever its keys are before and after. So a listing admits a validation key if:
- it is not a training sample now, and no training list has had its key or its group, and
- every training key that has appeared since its last admission is still there. For a new key that means all.
The second rule is waived where the content of each removed sample is known, and is compared instead.
A group may be assigned after its samples have trained. That withdraws the admissions of its other samples.
"""

import math
from collections.abc import Sequence
from typing import Self

import msgspec
import numpy as np
from msgspec.structs import replace

from gpsl.client.datasets.key_sets import find_members
from gpsl.client.datasets.manifest import UNREADABLE_KEY
from gpsl.client.validation.moved_images import map_moved_keys
from gpsl.client.validation.sample_keys import INPUT_FORMAT, SampleIds
from gpsl.client.validation.split_listing import KeyKind, SplitListing
from gpsl.protocol.validation_skips import SkipCause
from gpsl.sampling.draws import Array

MAX_REMOVED_INPUT_FRACTION = 0.1
"""If more inputs are gone, the transform may have changed, and then no input identifies its sample."""
_TRAINED_DTYPE = np.dtype([("key", "<u8"), ("generation", "<i4"), ("stem", "<u8"), ("format", "u1")])
_ADMITTED_DTYPE = np.dtype([("key", "<u8"), ("generation", "<i4")])


class SplitHistory(msgspec.Struct, frozen=True):
    steps: tuple[int, ...] = ()
    """For each generation, the steps before its training samples can be used."""
    encoded_trained: bytes = b""
    encoded_admitted: bytes = b""
    encoded_groups: bytes = b""
    encoded_listed_keys: bytes = b""
    """The validation keys of the last generation."""
    kind: KeyKind | None = None
    """None until a listing has had validation samples."""
    problem: SkipCause | None = None
    has_all_pixels: bool = True
    """Whether `TrainedImages` has covered all generations."""
    encoded_listed_groups: bytes = b""
    """`_combine_groups` of the validation rows of the last generation. Format 1 lacks it and the rest."""
    patient_digests: tuple[bytes, ...] = ()
    """Those of the last generation's listing, sorted."""

    @classmethod
    def from_unknown_past(cls, training: SampleIds | None) -> Self:
        """Begin after training of which no keys are stored. `training`, if any, contains all its samples."""
        training = training or SampleIds.from_keys(np.array([UNREADABLE_KEY], np.uint64))
        return cls((-1,), _merge_rows(_build_trained_rows(training, 0)), has_all_pixels=False)

    @classmethod
    def from_earlier_runs(cls, histories: Sequence["SplitHistory"], listing: SplitListing) -> Self:
        """Return one generation with everything that `histories` have trained, and what they all admit."""
        if not histories:
            return cls()
        keys = listing.validation.keys
        unlisted = np.setdiff1d(np.concatenate([history._admitted["key"] for history in histories]), keys)
        masks = [
            np.append(history.find_admissible(listing), history._find_still_admitted(unlisted, listing))
            for history in histories
        ]
        trained = np.concatenate([history._trained for history in histories])
        trained["generation"] = 0
        return cls(
            (-1,),
            _merge_rows(trained),
            _merge_rows(_build_admitted_rows(np.append(keys, unlisted)[np.all(masks, axis=0)], 0)),
            np.unique(np.concatenate([history._trained_groups for history in histories])).tobytes(),
            has_all_pixels=all(history.has_all_pixels for history in histories),
        )

    @property
    def has_past(self) -> bool:
        """Whether the first generation is that of `from_earlier_runs` or `from_unknown_past`."""
        return self.steps[:1] == (-1,)

    @property
    def _trained(self) -> Array:
        """Each training key, with the first generation that had it."""
        return np.frombuffer(self.encoded_trained, _TRAINED_DTYPE)

    @property
    def _admitted(self) -> Array:
        """Each validation key, with the last generation that admitted it."""
        return np.frombuffer(self.encoded_admitted, _ADMITTED_DTYPE)

    @property
    def _trained_groups(self) -> Array:
        return np.frombuffer(self.encoded_groups, "<u8")

    def add_listing(self, listing: SplitListing, step: int) -> Self:
        generation, keys, groups = len(self.steps), listing.validation.keys, listing.training_groups
        is_admitted = self.find_admissible(listing) & ~listing.is_overlapping
        history = replace(
            self,
            steps=(*self.steps, step),
            encoded_trained=_merge_rows(self._trained, _build_trained_rows(listing.training, generation)),
            encoded_admitted=_merge_rows(_build_admitted_rows(keys[is_admitted], generation), self._admitted),
            encoded_groups=np.union1d(self._trained_groups, groups[groups != 0]).tobytes(),
            encoded_listed_keys=keys.tobytes(),
            kind=listing.kind if listing.validation_reader else self.kind,
            problem=listing.problem if listing.validation_reader else None,
            encoded_listed_groups=_combine_groups(keys, listing.validation_groups).tobytes(),
            patient_digests=tuple(sorted(listing.patient_digests)),
        )
        return history._withdraw_trained_groups(listing)

    def follow_moved_images(self, listing: SplitListing) -> Self:
        """Return the history with the keys that its images have in `listing`, if both have only images.

        Otherwise the former image keys must count as removed: they may be the only evidence that another
        part has shifted, whose trained samples have new keys.
        """
        formats = self._trained["format"], listing.training.formats, listing.validation.formats
        if self.kind != "base_ids" or any((values <= INPUT_FORMAT).any() for values in formats):
            return self
        trained_keys = map_moved_keys(self._trained["key"], listing)
        admitted_keys = map_moved_keys(self._admitted["key"], listing)
        if (trained_keys == self._trained["key"]).all() and (admitted_keys == self._admitted["key"]).all():
            return self
        trained, admitted = self._trained.copy(), self._admitted.copy()
        trained["key"], admitted["key"] = trained_keys, admitted_keys
        return replace(
            self,
            encoded_trained=_merge_rows(trained[np.argsort(trained["generation"])]),
            encoded_admitted=_merge_rows(admitted[np.argsort(-admitted["generation"])]),
        )

    def add_past_admissions(self, keys: Array) -> Self:
        """`keys` are known to be untrained in the first generation, that of `from_unknown_past`."""
        return replace(self, encoded_admitted=_merge_rows(self._admitted, _build_admitted_rows(keys, 0)))

    def find_admitted(self, keys: Array, step: float) -> Array:
        """Return the mask of the `keys` that the first `step` steps have not trained on."""
        return np.isin(
            keys, self._admitted["key"][self._admitted["generation"] >= self._find_generation(step)]
        )

    def find_trained(self, keys: Array, step: float) -> Array:
        """Return the mask of the `keys` that the first `step` steps have had as training samples."""
        return np.isin(keys, self._trained["key"][self._trained["generation"] <= self._find_generation(step)])

    def _find_generation(self, step: float) -> int:
        """After a restore of the replicas, a later generation may have a lower step."""
        return max((index for index, first in enumerate(self.steps) if first < step), default=-1)

    def has_listed(self, keys: Array) -> bool:
        return bool(np.isin(keys, np.frombuffer(self.encoded_listed_keys, "<u8")).all())

    def has_listed_groups(self, keys: Array, groups: Array) -> bool:
        return bool(
            np.isin(_combine_groups(keys, groups), np.frombuffer(self.encoded_listed_groups, "<u8")).all()
        )

    def has_only_grown(self, training: SampleIds) -> bool:
        return not len(self._list_removed(training))

    def _list_removed(self, training: SampleIds) -> Array:
        return self._trained[~find_members(self._trained["key"], training.keys)]

    def _find_group_generations(self, listing: SplitListing) -> Array:
        """Return, for each validation row, the first generation that had a present member of its group.

        The member may be in either dataset now. The value is inf if no member has been a training sample.
        """
        keys, groups = listing.validation.keys, listing.validation_groups
        if not groups.any() or not len(trained := self._trained):
            return np.full(len(keys), math.inf)
        if listing.has_training_row_keys:
            keys, groups = np.append(keys, listing.training.keys), np.append(groups, listing.training_groups)
        rows = trained[np.searchsorted(trained["key"], keys).clip(max=len(trained) - 1)]
        is_trained = (rows["key"] == keys) & (keys != UNREADABLE_KEY) & (groups != 0)
        distinct_groups, group_indices = np.unique(groups, return_inverse=True)
        generations = np.full(len(distinct_groups), math.inf)
        np.minimum.at(generations, group_indices[is_trained], rows["generation"][is_trained])
        return generations[group_indices[: len(listing.validation.keys)]]

    def _withdraw_trained_groups(self, listing: SplitListing) -> Self:
        generations = self._find_group_generations(listing)
        if not (is_trained := np.isfinite(generations)).any():
            return self
        keys, admitted = listing.validation.keys[is_trained], self._admitted.copy()
        _, rows, indices = np.intersect1d(admitted["key"], keys, return_indices=True)
        admitted["generation"][rows] = np.minimum(
            admitted["generation"][rows], generations[is_trained][indices] - 1
        )
        groups = np.union1d(self._trained_groups, listing.validation_groups[is_trained])
        return replace(self, encoded_admitted=admitted.tobytes(), encoded_groups=groups.tobytes())

    def find_admissible(self, listing: SplitListing) -> Array:
        """Return the mask of the validation rows of `listing` that no generation so far has trained on."""
        is_admissible = self._find_untrained(listing.validation, listing.training)
        is_trained = find_members(listing.training.keys, self._trained["key"])
        present_groups = listing.select_training_groups(is_trained)  # They may be newer than the training.
        is_admissible &= ~listing.find_shared_groups(np.append(self._trained_groups, present_groups))
        is_admissible &= np.isinf(self._find_group_generations(listing))
        if len(is_trained) and is_trained.all():
            is_admissible &= ~listing.is_overlapping  # An overlap of indices shows in no key.
        return is_admissible

    def _find_still_admitted(self, keys: Array, listing: SplitListing) -> Array:
        """Like `find_admissible`, for `keys` that `listing` lacks, so that their groups are unknown."""
        is_untrained = self._find_untrained(SampleIds.from_keys(keys), listing.training)
        return is_untrained & self.find_admitted(keys, math.inf) if self.encoded_groups else is_untrained

    def _find_untrained(self, samples: SampleIds, training: SampleIds) -> Array:
        is_untrained: Array = ~find_members(samples.keys, self._trained["key"]) & (
            samples.keys != UNREADABLE_KEY
        )
        if len(removed := self._list_removed(training)):
            is_current = self._admitted["generation"] >= removed["generation"].max()
            is_kept = np.isin(samples.keys, self._admitted["key"][is_current])
            is_untrained &= is_kept | self._find_comparable(samples, removed)
        return is_untrained

    def _find_comparable(self, samples: SampleIds, removed: Array) -> Array:
        """Return the mask of the `samples` whose content would show that they are `removed` ones."""
        sample_format, is_known = removed["format"][0], self.has_all_pixels
        if sample_format == INPUT_FORMAT:
            is_known = len(removed) <= MAX_REMOVED_INPUT_FRACTION * len(self._trained)
        is_known &= bool(sample_format and (removed["format"] == sample_format).all())
        mask: Array = (samples.formats == sample_format) & ~np.isin(samples.stems, removed["stem"])
        return mask & is_known


def _build_trained_rows(samples: SampleIds, generation: int) -> Array:
    rows = np.empty(len(samples.keys), _TRAINED_DTYPE)
    rows["key"], rows["stem"], rows["format"], rows["generation"] = *samples, generation
    return rows


def _build_admitted_rows(keys: Array, generation: int) -> Array:
    rows = np.empty(len(keys), _ADMITTED_DTYPE)
    rows["key"], rows["generation"] = keys, generation
    return rows


def _combine_groups(keys: Array, groups: Array) -> Array:
    """Return a hash of the key and the group of each row that has a group."""
    hashes: Array = (keys + groups)[groups != 0]
    return hashes


def _merge_rows(*parts: Array) -> bytes:
    """Encode the first row of each key."""
    rows = np.concatenate(parts)
    return bytes(rows[np.unique(rows["key"], return_index=True)[1]].tobytes())
