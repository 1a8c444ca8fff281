"""What a client knows of a run's commits, without I/O.

Rules:
- The *history* is the client's record of the steps. It grows only by the next link, so it has no gaps.
- After a consistency proof from its last link, the client follows the newest links in a second segment, the
  *head*. That only identifies committed weights and binds later leaders, until the history reaches it.
- A skipped link enters the history only with a proof that it leads to the head.
- A segment keeps its newest links, and replaces the others with a `ChainPrefix`.
"""

from typing import Protocol

from gpsl.ledger import chain
from gpsl.ledger.chain import LINK_BYTES, ChainError, ChainPrefix, ChainStore
from gpsl.ledger.merkle import Frontier, ProofError
from gpsl.protocol.chain_messages import (
    ChainProof,
    ConsistencyProof,
    HistoryLinks,
    InclusionProof,
    ProvenLinks,
)

HISTORY_NAME = "chain"
HEAD_NAME = "chain-head"
MAX_SEGMENT_BLOCKS = 32
MAX_PROVEN_VERSIONS = 4096


class SegmentStorage(Protocol):
    """Named segments of one run's chain. Each change is atomic."""

    def open_segment(self, name: str) -> ChainStore | None:
        """Return the valid part of the segment, or None if it does not exist."""

    def replace_segment(self, name: str, prefix: ChainPrefix, links: bytes) -> ChainStore: ...

    def delete_segment(self, name: str) -> None: ...


class _Segment:
    """A prefix and the verified links after it."""

    def __init__(self, storage: SegmentStorage, name: str, store: ChainStore, run_id: bytes) -> None:
        self._storage, self._name, self.store = storage, name, store
        self.link_count, self.chain_hash = store.prefix.link_count, store.prefix.chain_hash or run_id
        self._leaves: list[bytes] = []
        """The Merkle leaves of the blocks after the prefix."""
        for links in chain.iterate_pages(store, self.link_count, store.get_link_count()):
            self._count_links(links)
        if len(self._leaves) >= MAX_SEGMENT_BLOCKS:
            self._compact_links()

    def compute_frontier(self) -> Frontier:
        return self.store.prefix.frontier.append_leaves(self._leaves)

    def append_links(self, links: bytes) -> None:
        link_count = chain.count_valid_links(self.chain_hash, links)
        if link_count * LINK_BYTES != len(links):
            raise ChainError(f"the leader's commits do not extend the {self.link_count} that this client saw")
        if links:
            self.store.write_links(self.link_count, links)
            self._count_links(links)
            if len(self._leaves) >= MAX_SEGMENT_BLOCKS:
                self._compact_links()

    def rewrite_links(self, prefix: ChainPrefix) -> None:
        """Store `prefix` and the links after it."""
        links = self.store.read_links(prefix.link_count, self.link_count - prefix.link_count)
        self.store = self._storage.replace_segment(self._name, prefix, links)

    def _count_links(self, links: bytes) -> None:
        self._leaves += chain.extract_leaves(self.link_count, links)
        self.link_count += len(links) // LINK_BYTES
        self.chain_hash = links[-chain.HASH_BYTES :]

    def _compact_links(self) -> None:
        old, stop = self.store.prefix, chain.get_first_retained_index(self.link_count)
        leaves = self._leaves[: chain.count_blocks(stop - old.link_count)]
        attempt_starts = chain.find_attempt_starts(self.store, stop)
        self.rewrite_links(ChainPrefix(stop, leaves[-1], old.frontier.append_leaves(leaves), attempt_starts))
        del self._leaves[: len(leaves)]


class ClientChain:
    def __init__(self, run_id: bytes, storage: SegmentStorage) -> None:
        self._run_id, self._storage = run_id, storage
        history = storage.open_segment(HISTORY_NAME) or storage.replace_segment(
            HISTORY_NAME, ChainPrefix(), b""
        )
        self._history = self._head = _Segment(storage, HISTORY_NAME, history, run_id)
        """The oldest and the newest segment of the chain. They are the same segment unless links were
        skipped."""
        self._proven_digests: dict[int, bytes] = {}
        """The weights digests of the latest inclusion proofs, by version."""
        if head := storage.open_segment(HEAD_NAME):
            self._head = _Segment(storage, HEAD_NAME, head, run_id)
            self._merge_segments()

    @property
    def link_count(self) -> int:
        """The length of the longest chain that the client has accepted."""
        return self._head.link_count

    @property
    def chain_hash(self) -> bytes:
        return self._head.chain_hash

    def get_first_skipped_index(self) -> int | None:
        """Return the next link that the history needs, or None if it is complete."""
        return (
            self._history.link_count
            if self._history.link_count < self._head.store.prefix.link_count
            else None
        )

    def append_links(self, first_index: int, links: bytes) -> None:
        head = self._head
        if first_index == head.link_count - 1 and links[:LINK_BYTES].endswith(head.chain_hash):
            links = links[LINK_BYTES:]  # A session starts with the client's last link.
        elif first_index != head.link_count:
            raise ChainError(f"link {first_index} does not continue the {head.link_count} links seen")
        head.append_links(links)
        if head is not self._history:
            self._merge_segments()  # A full disk may have interrupted the merge.

    def apply_proof(self, proof: ChainProof) -> None:
        """Raise `ChainError`, and change nothing, if `proof` is invalid."""
        try:
            match proof:
                case ConsistencyProof():
                    self._skip_links(proof)
                case InclusionProof():
                    self._add_proven_digest(proof)
                case HistoryLinks():
                    self._extend_history(proof)
        except ProofError as error:
            raise ChainError(f"the leader's proof is malformed: {error}") from error

    def check_weights(self, version: int, digest: bytes) -> None:
        if digest != (self._proven_digests.get(version) or self._read_weights_digest(version)):
            raise ChainError(f"the weights of version {version} are not the committed ones")

    def check_upload_weights(self, version: int, digest: bytes) -> None:
        """Like `check_weights`, but accept any version 0 for the uploads before the chain begins."""
        if version or self.link_count:
            self.check_weights(version, digest)

    def restore_segments(self) -> None:
        """Store the open segments again, after their directory was deleted."""
        for segment in dict.fromkeys([self._head, self._history]):
            segment.rewrite_links(segment.store.prefix)

    def _read_weights_digest(self, version: int) -> bytes | None:
        head = self._head
        if head.store.prefix.link_count <= version < head.link_count:
            return head.store.read_links(version, 1)[chain.WEIGHTS_DIGEST_SLICE]
        return None

    def _skip_links(self, proof: ConsistencyProof) -> None:
        frontier = self._head.compute_frontier()
        is_at_block_end = chain.get_block_start(frontier.leaf_count) == self.link_count
        frontier = frontier.append_range(proof.block_count - 1, proof.skipped_hashes)
        frontier = frontier.append_leaves([proof.last_leaf])
        if not is_at_block_end or frontier.compute_root() != proof.root:
            raise ChainError(
                f"the leader's proof does not extend the {self.link_count} commits that this client saw"
            )
        prefix = ChainPrefix(chain.get_block_start(proof.block_count), proof.last_leaf, frontier)
        store = self._storage.replace_segment(HEAD_NAME, prefix, b"")
        self._head = _Segment(self._storage, HEAD_NAME, store, self._run_id)

    def _add_proven_digest(self, proof: InclusionProof) -> None:
        version, digests = proof.first_index, self._proven_digests
        if (digest := self._read_weights_digest(version)) is None:
            earlier = Frontier().append_range(chain.count_blocks(version), proof.earlier_hashes)
            self._check_inclusion(proof, proof.previous_hash, earlier)
            digest = proof.links[chain.WEIGHTS_DIGEST_SLICE]
        digests.pop(version, None)
        digests[version] = digest
        if len(digests) > MAX_PROVEN_VERSIONS:
            del digests[next(iter(digests))]

    def _extend_history(self, page: HistoryLinks) -> None:
        history = self._history
        if page.first_index < history.link_count:
            return  # The answer to a repeated request.
        if page.first_index > history.link_count:
            raise ChainError(f"link {page.first_index} does not continue the {history.link_count} links seen")
        self._check_inclusion(page, history.chain_hash, history.compute_frontier())
        history.append_links(page.links)
        self._merge_segments()

    def _check_inclusion(self, proof: ProvenLinks, previous_hash: bytes, earlier: Frontier) -> None:
        """`earlier` covers the blocks before that of the first link."""
        leaves, expected = chain.extract_leaves(proof.first_index, proof.links), self._head.compute_frontier()
        if not (
            leaves
            and proof.links.endswith(leaves[-1])
            and chain.count_valid_links(previous_hash, proof.links) * LINK_BYTES == len(proof.links)
            and earlier.append_leaves(leaves).append_range(expected.leaf_count, proof.later_hashes)
            == expected
        ):
            raise ChainError(
                f"the leader's link {proof.first_index} is not among the {self.link_count} accepted ones"
            )

    def _merge_segments(self) -> None:
        history, head = self._history, self._head
        if history.link_count >= head.store.prefix.link_count:
            link_count = max(head.link_count - history.link_count, 0)
            history.append_links(head.store.read_links(history.link_count, link_count))
            self._storage.delete_segment(HEAD_NAME)
            self._head = history
