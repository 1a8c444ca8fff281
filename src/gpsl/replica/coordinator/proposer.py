"""The leader's view of the state, including the entries that it has proposed."""

import itertools
from collections import deque
from collections.abc import Callable, Sequence

from gpsl.consensus.interface import Propose, ReplicateBlobs
from gpsl.ledger.commands import Command, encode_valid_record
from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.environment import Environment
from gpsl.transport.shared_buffer import Blob


class Proposer:
    """Within one term, proposals commit in order or not at all, so each may build on the ones before it."""

    def __init__(
        self, term: int, committed: ClusterState, environment: Environment, term_nonce: int = 0
    ) -> None:
        self.term = term
        self.ids = itertools.count((term << 32) + term_nonce % 2**31)
        """Numbers attempts and requests. No other leader uses the same numbers.

        Masks depend on them, so they must also differ if a restore of all replicas repeats the term.
        """
        self.committed = committed
        self.proposed = ClusterState.decode_snapshot(committed.encode_snapshot())
        self._environment = environment
        self._pending: deque[list[Callable[[], None]]] = deque()

    @property
    def is_idle(self) -> bool:
        """Whether the proposed state equals the committed one."""
        return not self._pending

    def propose(self, command: Command, blobs: Sequence[Blob] = (), operator: str = "") -> None:
        payload = encode_valid_record(command, self._environment.get_time(), operator)
        effects = self.proposed.apply_command(command, payload)
        self._pending.append([])
        self._environment.send_to_consensus(
            Propose(self.term, payload, list(blobs), list(effects.released_blobs))
        )

    def replicate_blobs(self, blobs: Sequence[Blob]) -> None:
        """Replicate blobs before their entry is proposed, unless other entries are pending: that gains
        nothing, and a hung consensus process must not accumulate blobs."""
        if self.is_idle:
            self._environment.send_to_consensus(ReplicateBlobs(self.term, list(blobs)))

    def call_when_committed(self, callback: Callable[[], None]) -> None:
        """Call `callback` once everything proposed so far has committed; never, if the term ends first."""
        if self._pending:
            self._pending[-1].append(callback)
        else:
            callback()

    def handle_commit(self) -> None:
        for callback in self._pending.popleft():
            callback()
