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
    is_new: bool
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
            self.unwritten_packs.append(UnwrittenPack(number, is_new=number not in self._ages))
            self._ages[number] = 0
            self._former_locations = {blob: n for blob, n in self._former_locations.items() if n != number}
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
        return self.locations.pop(digest, self._former_locations.pop(digest, None))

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
        digests = [digest for digest, number in self.locations.items() if number in expired_numbers]
        return digests, unused_numbers

    def _has_capacity(self, size: int) -> bool:
        if not self.unwritten_packs:
            return False
        pack = self.unwritten_packs[-1]
        return pack.byte_count + size <= self._limits.pack_bytes and len(pack.blobs) < MAX_PACK_BLOBS

    def _get_used_numbers(self) -> set[int]:
        return self._reserved_numbers.union(self.locations.values())
