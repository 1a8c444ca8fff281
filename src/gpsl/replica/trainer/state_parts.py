"""Stores the large trees of a state in parts, and keeps the last state's parts in shared memory.

Rules:
- A tree's tensors are cut into slices. Each slice is compared with the one at its index in the last state,
  because `_version` misses fused optimizers, BatchNorm and assignments to `data`.
- A part whose slices are all unchanged belongs to the new state too, and is neither copied nor hashed again.
- The other slices are copied into new parts. The changed, the unchanged and the frozen ones share no part.
- The training thread waits only for the comparison and the copy. Other threads hash the new parts.
  With a GPU it waits for neither, because they read a download that overlaps the next steps.

See journal/decisions/state-parts.md.
"""

import contextlib
import hashlib
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

from gpsl.model.state.codec import FlatTree, Location, Snapshot, list_locations, remove_optimizer_state
from gpsl.parallel_memory import THREAD_COUNT, copy_bytes, have_equal_bytes, map_in_parallel
from gpsl.storage.blobs import BlobError
from gpsl.transport.buffer_pool import BufferPool, PooledBuffer
from gpsl.transport.shared_buffer import MAX_INLINE_BYTES, Blob, Content, StateWithParts, build_blob

MIN_PART_BYTES = 16 * 2**20
"""A part ends with the slice that reaches this size."""
MAX_SLICE_BYTES = 4 * 2**20
MIN_SLICE_BYTES = 2**10
"""A smaller tensor stays in the index, as do all tensors of a tree within `MAX_INLINE_BYTES`."""

T = TypeVar("T")
_Locations = dict[str, list[Location]]
_store_thread = ThreadPoolExecutor(1, "part-store")
_hash_threads = ThreadPoolExecutor(THREAD_COUNT, "part-hash")


@dataclass(eq=False)
class _Part:
    buffer: PooledBuffer
    digest: Future[bytes] = field(default_factory=Future)


class _Slice(NamedTuple):
    part: _Part
    offset: int
    byte_count: int

    @property
    def content(self) -> memoryview:
        return self.part.buffer.view[self.offset : self.offset + self.byte_count]


class _StoredTree(NamedTuple):
    flat_tree: FlatTree
    values: list[bytes | int]
    """For each value of `flat_tree`, its bytes or the count of its slices."""
    slices: list[_Slice]
    new_parts: list[_Part]


class PartStore:
    def __init__(self, read_blob: Callable[[bytes], bytes]) -> None:
        """`read_blob` verifies the digest, and is called from several threads."""
        self._read_blob = read_blob
        self._last_slices: dict[str, list[_Slice]] = {}
        """By tree, those of the state that was last saved or loaded."""
        self._finished_parts: set[_Part] = set()
        """Those of the state that was last finished or loaded."""
        self._preloaded_parts: dict[bytes, _Part] = {}
        self._last_job: Future[Any] | None = None
        self._pools: defaultdict[str, BufferPool] = defaultdict(
            lambda: BufferPool(MIN_PART_BYTES + MAX_SLICE_BYTES)
        )

    @property
    def has_jobs(self) -> bool:
        return not (self._last_job is None or self._last_job.done())

    def submit_job(self, job: Callable[[], T]) -> Future[T]:
        """Jobs run in order, in one thread. They may call `store_slices` and `finish_state`."""
        self._last_job = future = _store_thread.submit(job)
        return future

    def forget_states(self) -> None:
        """All parts of the next state will be new."""
        self._wait_for_jobs()
        self._last_slices, self._finished_parts, self._preloaded_parts = {}, set(), {}

    def read_state(self, digest: bytes) -> StateWithParts:
        """Return a state for an evaluation. Only the parts that are not in memory come from the disk."""
        index = remove_optimizer_state(whole_index := self._read_blob(digest))
        keys = {key for locations in list_locations(index).values() for key, _, _ in locations}
        # A part may end with an optimizer's slices, so only `whole_index` gives its size.
        trees = list_locations(whole_index).items()
        parts = self._read_parts({name: [x for x in locations if x[0] in keys] for name, locations in trees})
        return StateWithParts(index, {key: part.buffer.content for key, part in parts.items()})

    def load_state(self, digest: bytes) -> StateWithParts:
        """Return a whole state, which the next snapshot follows."""
        index = self._read_blob(digest)
        parts = self._read_parts(trees := list_locations(index))
        self._last_slices = {
            name: [_Slice(parts[key], offset, byte_count) for key, offset, byte_count in locations]
            for name, locations in trees.items()
        }
        self._finished_parts, self._preloaded_parts = set(parts.values()), {}
        return StateWithParts(index, {key: part.buffer.content for key, part in parts.items()})

    def preload_state(self, digest: bytes) -> Iterator[None]:
        """Keep only the parts of that state, and read the missing ones on one core. Yield before each."""
        # A follower may apply an entry before its blobs have arrived. Only a load must report an error.
        with contextlib.suppress(BlobError, OSError, MemoryError):
            parts, buffers = self._find_parts(list_locations(self._read_blob(digest)))
            self.forget_states()
            self._preloaded_parts = parts
            for key, buffer in buffers.items():
                yield
                parts[key] = self._read_part(key, buffer)

    def store_slices(
        self, name: str, sources: list[memoryview], is_frozen: list[bool]
    ) -> tuple[list[_Slice], list[_Part]]:
        """Return the slices and the new parts. `is_frozen` separates slices before any comparison could."""
        previous = self._last_slices.get(name, [])
        pairs = list(zip(previous, sources, strict=False))
        is_unchanged = map_in_parallel(lambda pair: have_equal_bytes(pair[0].content, pair[1]), pairs)
        is_unchanged += [False] * (max(len(previous), len(sources)) - len(pairs))
        changed_parts = {
            old.part for old, is_equal in zip(previous, is_unchanged, strict=False) if not is_equal
        }
        slices: dict[int, _Slice] = {}
        classes: defaultdict[tuple[bool, bool], list[int]] = defaultdict(list)
        for index in range(len(sources)):
            if is_unchanged[index] and previous[index].part not in changed_parts:
                slices[index] = previous[index]
            else:
                classes[is_unchanged[index], is_frozen[index]].append(index)

        sizes = list(map(len, sources))
        groups = [group for indices in classes.values() for group in _group_slices(indices, sizes)]
        buffers = self._pools[name].allocate_buffers([sum(sizes[i] for i in group) for group in groups])
        new_parts = list(map(_Part, buffers))
        for part, group in zip(new_parts, groups, strict=True):
            offsets = itertools.accumulate((sizes[index] for index in group), initial=0)
            slices |= {i: _Slice(part, offset, sizes[i]) for i, offset in zip(group, offsets, strict=False)}
        copied_indices = list(itertools.chain(*groups))
        map_in_parallel(lambda index: copy_bytes(slices[index].content, sources[index]), copied_indices)
        for part in new_parts:
            part.digest = _hash_threads.submit(_hash_buffer, part.buffer)
        self._last_slices[name] = [slices[index] for index in range(len(sources))]
        return self._last_slices[name], new_parts

    def finish_state(self, parts: set[_Part]) -> set[_Part]:
        """Return those of `parts` that the previous state lacks."""
        previous_parts, self._finished_parts = self._finished_parts, parts
        return parts - previous_parts

    def _wait_for_jobs(self) -> None:
        if self._last_job:
            self._last_job.exception()
            self._last_job = None

    def _find_parts(self, trees: _Locations) -> tuple[dict[bytes, _Part], dict[bytes, PooledBuffer]]:
        """Return the parts of `trees` that are in memory, and a buffer for each of the others."""
        self._wait_for_jobs()
        last_parts = self._finished_parts | _collect_parts(self._last_slices.values())
        known_parts = self._preloaded_parts | {part.digest.result(): part for part in last_parts}
        parts: dict[bytes, _Part] = {}
        buffers: dict[bytes, PooledBuffer] = {}
        for name, locations in trees.items():
            sizes: dict[bytes, int] = defaultdict(int)
            for key, offset, byte_count in locations:
                if key in known_parts:
                    parts[key] = known_parts[key]
                else:
                    sizes[key] = max(sizes[key], offset + byte_count)
            if sizes:
                buffers |= dict(
                    zip(sizes, self._pools[name].allocate_buffers(list(sizes.values())), strict=True)
                )
        return parts, buffers

    def _read_parts(self, trees: _Locations) -> dict[bytes, _Part]:
        parts, buffers = self._find_parts(trees)
        read_parts = map_in_parallel(lambda key: self._read_part(key, buffers[key]), list(buffers))
        return parts | dict(zip(buffers, read_parts, strict=True))

    def _read_part(self, digest: bytes, buffer: PooledBuffer) -> _Part:
        copy_bytes(buffer.view, self._read_blob(digest))
        (part := _Part(buffer)).digest.set_result(digest)
        return part


class StoredSnapshot(Snapshot):
    def __init__(self, store: PartStore) -> None:
        super().__init__()
        self._store = store
        self._stored_trees: dict[str, Future[_StoredTree]] = {}
        self.may_have_parts = False

    def add_tree(self, name: str, tree: Any) -> None:
        flat_tree = FlatTree(tree)
        is_large = flat_tree.byte_count > MAX_INLINE_BYTES
        if not (is_large or flat_tree.is_on_device):
            self._trees[name] = flat_tree.encode_inline()
            return
        self._trees[name] = b""
        self.may_have_parts |= is_large
        frozen_names = tree.get("frozen_names", ()) if isinstance(tree, dict) else ()
        frozen_ids = {id(tree["model"].get(key)) for key in frozen_names}
        finish_read = flat_tree.begin_read()

        def store_tree() -> _StoredTree:
            values: list[bytes | int] = []
            sources, is_frozen = [], []
            for value, content in zip(flat_tree.values, finish_read(), strict=True):
                if len(content) < MIN_SLICE_BYTES or not is_large:
                    values.append(bytes(content))
                    continue
                starts = range(0, len(content), MAX_SLICE_BYTES)
                values.append(len(starts))
                sources += [content[start : start + MAX_SLICE_BYTES] for start in starts]
                is_frozen += [id(value) in frozen_ids] * len(starts)
            flat_tree.release_values()
            return _StoredTree(flat_tree, values, *self._store.store_slices(name, sources, is_frozen))

        self._stored_trees[name] = job = self._store.submit_job(store_tree)
        if not flat_tree.is_on_device:
            job.result()

    def list_new_parts(self) -> list[Blob]:
        """Wait for the hashes. Any thread may call this."""
        parts = [part for job in list(self._stored_trees.values()) for part in job.result().new_parts]
        return [Blob(part.digest.result(), part.buffer.content) for part in parts]

    def finish_state(self) -> Callable[[], tuple[Blob, list[Blob]]]:
        """Call this in the order of the commits. Any thread may then call the result.

        It returns the index and all parts. Those that the previous state has too are without content.
        """
        if not (self._stored_trees or self._store.has_jobs):
            self._store.finish_state(set())
            return lambda: self._build_blobs(set())
        slices = (job.result().slices for job in self._stored_trees.values())
        added_parts = self._store.submit_job(lambda: self._store.finish_state(_collect_parts(slices)))
        return lambda: self._build_blobs(added_parts.result())

    def build_state(self) -> StateWithParts:
        """Return the state for use in this process. A load must precede the next commit."""
        index, parts = self._build_blobs(
            _collect_parts(job.result().slices for job in self._stored_trees.values())
        )
        return StateWithParts(memoryview(index.content), dict(parts))

    def _build_blobs(self, added_parts: set[_Part]) -> tuple[Blob, list[Blob]]:
        contents: dict[bytes, Content] = {}
        for name, job in self._stored_trees.items():
            flat_tree, values, slices, _ = job.result()
            locations = [(item.part.digest.result(), item.offset, item.byte_count) for item in slices]
            contents |= dict.fromkeys(digest for digest, _, _ in locations)
            remaining = iter(locations)
            self._trees[name] = flat_tree.encode_locations(
                list(itertools.islice(remaining, x)) if isinstance(x, int) else x for x in values
            )
        contents |= {part.digest.result(): part.buffer.content for part in added_parts}
        return build_blob([self.encode_state()]), list(itertools.starmap(Blob, contents.items()))


def _collect_parts(trees: Iterable[list[_Slice]]) -> set[_Part]:
    return {item.part for slices in trees for item in slices}


def _group_slices(indices: list[int], sizes: Sequence[int]) -> Iterator[list[int]]:
    group, byte_count = [], 0
    for index in indices:
        group.append(index)
        byte_count += sizes[index]
        if byte_count >= MIN_PART_BYTES or index == indices[-1]:
            yield group
            group, byte_count = [], 0


def _hash_buffer(buffer: PooledBuffer) -> bytes:
    return hashlib.sha256(buffer.view).digest()
