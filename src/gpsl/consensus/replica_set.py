"""The replicas of a cluster, and the steps that change them. Each step is one log entry.

    stable -> learning -> joining -> joint -> leaving -> stable

| Phase    | A quorum is a majority of      | Recovery polls           |
| -------- | ------------------------------ | ------------------------ |
| stable   | the voters                     | the voters               |
| learning | the old voters                 | the old voters           |
| joining  | the old voters                 | the old and new voters   |
| joint    | the old, and of the new voters | the old and new voters   |
| leaving  | the new voters                 | the old and new voters   |

- A replica uses the last set in its log, committed or not. A leader appends one only after the previous one
  and an entry of its own term have committed. This much is Raft's joint consensus.
- A replica that lost its disk finds the terms in which it voted only at the candidates. So a replica is
  polled from one committed step before it can campaign until one committed step after.
- An id is never reused, so a removed replica's certificate names no replica of any later set. A replica with
  another address is another replica.
"""

import re
from collections.abc import Callable, Collection, Sequence
from typing import Annotated, Literal, Self

import msgspec
from msgspec.structs import replace

from gpsl.errors import ConfigurationError

Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]
Phase = Literal["stable", "learning", "joining", "joint", "leaving"]

_HOST_PATTERN = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_.-]*|[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]*")


class ReplicaAddress(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Clients and operators connect to `client_port`, and the other replicas to `peer_port`."""

    host: str
    client_port: Port = 7400
    peer_port: Port = 7401

    def __post_init__(self) -> None:
        if not _HOST_PATTERN.fullmatch(self.host):
            raise ValueError(f"host {self.host!r} must be a host name or IP address without scheme or port")


class ReplicaSet(msgspec.Struct, frozen=True):
    version: int
    """Version 0 is only in the bundles. Each later one is in the log."""
    phase: Phase
    addresses: dict[int, ReplicaAddress]
    """By replica id."""
    voter_ids: tuple[int, ...]
    target_ids: tuple[int, ...]
    """The voters at the end of the change, in the operator's order."""
    next_id: int
    earlier_voter_ids: tuple[tuple[int, ...], ...] = ()
    """The voters of each earlier set of which no replica had been removed when this change began."""

    @classmethod
    def from_addresses(cls, addresses: Sequence[ReplicaAddress]) -> Self:
        ids = tuple(range(len(addresses)))
        return cls(0, "stable", dict(enumerate(addresses)), ids, ids, len(ids))

    def find_quorum_value(self, get_value: Callable[[int], int]) -> int:
        """Return the highest value that a quorum has reached. `get_value` takes a replica id."""
        groups = (self.voter_ids, self.target_ids) if self.phase == "joint" else (self.voter_ids,)
        return min(sorted(map(get_value, ids))[(len(ids) - 1) // 2] for ids in groups)

    def is_quorum(self, replica_ids: Collection[int]) -> bool:
        return bool(self.find_quorum_value(replica_ids.__contains__))

    def is_voter(self, replica_id: int) -> bool:
        return replica_id in self.voter_ids or (self.phase == "joint" and replica_id in self.target_ids)

    def is_removed(self, replica_id: int) -> bool:
        """An id from `next_id` on may belong to a later set."""
        return replica_id < self.next_id and replica_id not in self.addresses

    def get_polled_ids(self) -> set[int]:
        return set(self.voter_ids if self.phase == "learning" else self.addresses)

    def get_client_addresses(self) -> dict[int, tuple[str, int]]:
        return {i: (address.host, address.client_port) for i, address in self.addresses.items()}

    def supersedes(self, other: Self) -> bool:
        """Release 0.2.0 changed the replicas without a new version."""
        if self.version == other.version:
            return self.get_client_addresses() != other.get_client_addresses()
        return self.version > other.version

    def describe_voters(self) -> str:
        voters, target = (", ".join(map(str, ids)) for ids in (self.voter_ids, self.target_ids))
        return voters if voters == target else f"{voters}, changing to {target}"

    def has_target(self, addresses: Sequence[ReplicaAddress]) -> bool:
        return tuple(map(self._find_id, addresses)) == self.target_ids

    def plan_change(self, addresses: Sequence[ReplicaAddress]) -> Self | None:
        """Return the next step toward the replicas at `addresses`, or None if the leader's steps come first.

        A change can be replaced by another one until the phase "joint".
        """
        if self.has_target(addresses) or self.phase in ("joint", "leaving"):
            return None
        if self.phase == "joining":
            return replace(self, version=self.version + 1, phase="leaving", target_ids=self.voter_ids)
        added = dict(enumerate((a for a in addresses if self._find_id(a) is None), self.next_id))
        known = replace(self, addresses=self.addresses | added)
        target_ids = tuple(i for i in map(known._find_id, addresses) if i is not None)
        earlier_sets = dict.fromkeys([*self.earlier_voter_ids, tuple(sorted(self.voter_ids))])
        earlier_voter_ids = tuple(ids for ids in earlier_sets if set(ids) <= set(self.voter_ids))
        if len(target_ids) > len(self.voter_ids):
            _check_growth(earlier_voter_ids, target_ids)
        return replace(
            self,
            version=self.version + 1,
            phase="learning",
            addresses={i: known.addresses[i] for i in sorted({*self.voter_ids, *target_ids})},
            target_ids=target_ids,
            next_id=self.next_id + len(added),
            earlier_voter_ids=earlier_voter_ids,
        )

    def advance_change(self) -> Self:
        successor, target_ids = replace(self, version=self.version + 1), self.target_ids
        match self.phase:
            case "learning":
                return replace(successor, phase="joining")
            case "joining":
                return replace(successor, phase="joint")
            case "joint":
                return replace(successor, phase="leaving", voter_ids=target_ids)
        assert self.phase == "leaving"
        return replace(successor, phase="stable", addresses={i: self.addresses[i] for i in target_ids})

    def _find_id(self, address: ReplicaAddress) -> int | None:
        ids = {replace(known, host=known.host.lower()): i for i, known in self.addresses.items()}
        return ids.get(replace(address, host=address.host.lower()))


def select_latest_set(first: ReplicaSet, *others: ReplicaSet | None) -> ReplicaSet:
    return max([first, *filter(None, others)], key=lambda replicas: replicas.version)


def _check_growth(earlier_voter_ids: Sequence[tuple[int, ...]], target_ids: tuple[int, ...]) -> None:
    """Check that a new replica set keeps recovery safe.

    One replica, or a minority, may come back with old disks. It must not be a complete earlier set.
    """
    for ids in earlier_voter_ids:
        max_count = 1 if len(ids) == 1 else 2 * len(ids)
        if set(ids) <= set(target_ids) and len(target_ids) > max_count:
            raise ConfigurationError(
                f"the cluster has consisted of only replica {', '.join(map(str, ids))}. As a part of "
                f"{len(target_ids)} replicas, that set could form a second cluster from old disks. List at "
                f"most {max_count}, or give replica {ids[-1]} another host or other ports"
            )
