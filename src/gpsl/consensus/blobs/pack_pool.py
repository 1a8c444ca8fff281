"""Which pack holds which blob, and which packs may be overwritten or deleted. See `gpsl.storage.packs`."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from gpsl.consensus.environment import Limits
from gpsl.consensus.recovery.stored_state import StoredState
from gpsl.storage.files import Buffer
from gpsl.storage.packs import MAX_PACK_BLOBS


@dataclass
class UnwrittenPack:
    number: int
    previous_bytes: int | None
    """See `write_pack`."""
    blobs: dict[bytes, Sequence[Buffer]] = field(default_factory=dict)
    byte_count: int = 0


class PackPool:
    def __init__(self, state: StoredState, limits: Limits) -> None:
        self._limits = limits
        self.locations = state.blob_locations
        """The pack number of each blob that has no durable file of its own. That pack is in use."""
        self._former_locations: dict[bytes, int] = {}
        """The pack from which each blob moved to its own file. It may be overwritten, but is not deleted:
        a backup of an idle replica that listed the directory before the move has no other copy."""
        self.content_sizes: dict[int, int] = {}
        """For each pack that this process has written, the offset from which it has only zeros."""
        self._unerased_numbers = set(state.pack_numbers)
        """The packs that may have bytes of a removed blob."""
        self.unwritten_packs: list[UnwrittenPack] = []
        # For each pack file, the garbage collections since it was written.
        self._ages = dict.fromkeys(state.pack_numbers, 0)
        # These may hold released blobs that a restart needs until a checkpoint covers `_start_index`,
        # or intact copies of blobs whose read has failed.
        self._reserved_numbers = set(state.pack_numbers)
        self._start_index = state.committed.index

    def add_blob(self, digest: bytes, chunks: Sequence[Buffer]) -> bool:
        """Add a blob to an unwritten pack. Return False if it is too large, or if every pack is in use."""
        size = sum(map(len, chunks))
        if size > self._limits.pack_bytes:
            return False
        if not self._has_capacity(size):
            used_numbers = self._get_used_numbers()
            number = next((n for n in range(self._limits.pack_count) if n not in used_numbers), None)
            if number is None:
                return False
            self.unwritten_packs.append(UnwrittenPack(number, self.content_sizes.pop(number, None)))
            self._ages[number] = 0
            self._unerased_numbers.discard(number)
            self.forget_moved_blobs(number)
        pack = self.unwritten_packs[-1]
        pack.blobs[digest] = chunks
        pack.byte_count += size
        self.locations[digest] = pack.number
        return True

    def move_blob(self, digest: bytes) -> None:
        """Call this once the blob's own file is durable."""
        if digest in self.locations:
            self._former_locations[digest] = self.locations.pop(digest)

    def remove_blob(self, digest: bytes) -> int | None:
        """Return the number of the pack that has a copy, if any."""
        former_number, number = self._former_locations.pop(digest, None), self.locations.pop(digest, None)
        self._unerased_numbers.update(n for n in (former_number, number) if n is not None)
        return former_number if number is None else number

    def forget_moved_blobs(self, number: int) -> None:
        self._former_locations = {blob: n for blob, n in self._former_locations.items() if n != number}

    def take_erasures(self) -> dict[int, set[bytes]]:
        """Return each expired pack that stays and has bytes of a removed blob, with the blobs to keep."""
        numbers = [
            number
            for number in sorted(self._unerased_numbers - self._get_used_numbers())
            if self._ages[number] > self._limits.pack_lifetime
        ]
        self._unerased_numbers.difference_update(numbers)
        return {number: {b for b, n in self._former_locations.items() if n == number} for number in numbers}

    def reserve_pack(self, digest: bytes) -> None:
        """Call this after a failed read of the blob."""
        if (number := self.remove_blob(digest)) is not None:
            self._reserved_numbers.add(number)

    def restore_location(self, digest: bytes, number: int) -> bool:
        """Return False if the pack may have been overwritten since the blob was read from it."""
        if number in self._reserved_numbers:
            self.locations[digest] = number
        return number in self._reserved_numbers

    def expire_packs(self, checkpoint_index: int, has_failed_reads: bool) -> tuple[list[bytes], list[int]]:
        """Return the blobs that must move out of expired packs, and the expired packs to delete."""
        if checkpoint_index >= self._start_index and not has_failed_reads:
            self._reserved_numbers.clear()
        self._ages = {number: age + 1 for number, age in self._ages.items()}
        expired_numbers = {number for number, age in self._ages.items() if age > self._limits.pack_lifetime}
        unused_numbers = sorted(
            expired_numbers - self._get_used_numbers() - {*self._former_locations.values()}
        )
        for number in unused_numbers:
            del self._ages[number]
            self.content_sizes.pop(number, None)
            self._unerased_numbers.discard(number)
        digests = [digest for digest, number in self.locations.items() if number in expired_numbers]
        return digests, unused_numbers

    def _has_capacity(self, size: int) -> bool:
        if not self.unwritten_packs:
            return False
        pack = self.unwritten_packs[-1]
        return pack.byte_count + size <= self._limits.pack_bytes and len(pack.blobs) < MAX_PACK_BLOBS

    def _get_used_numbers(self) -> set[int]:
        return self._reserved_numbers.union(self.locations.values())
