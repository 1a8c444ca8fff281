"""Determines which side to upgrade when an operator and a replica do not understand each other.

Within one protocol version, messages only gain fields and enum values. So a reply with unknown content
comes from a newer replica, and a reply that lacks a required field from an older one.
"""

import re

import msgspec

from gpsl.errors import GpslError
from gpsl.protocol.client_messages import Refusal
from gpsl.protocol.error_codes import PEER_TOO_NEW, PEER_TOO_OLD

_UNKNOWN_CONTENT = re.compile(r"Object contains unknown field|Invalid enum value")
_MISSING_CONTENT = re.compile(r"Object missing required field|Expected `array` of at least length")


class VersionMismatchError(GpslError):
    def __init__(self, replica: int, is_replica_newer: bool, evidence: str) -> None:
        age, side = ("a newer", "on this host") if is_replica_newer else ("an older", "on the replicas")
        super().__init__(
            f"replica {replica} runs {age} gpsl than this host; upgrade gpsl {side} ({evidence})"
        )


def check_version(replica: int, outcome: object) -> None:
    """Raise `VersionMismatchError` if `outcome`, a reply or a connection's error, shows another version."""
    if isinstance(outcome, Refusal) and outcome.code in (PEER_TOO_OLD, PEER_TOO_NEW):
        raise VersionMismatchError(replica, outcome.code == PEER_TOO_OLD, outcome.detail)
    if isinstance(outcome, Exception) and isinstance(outcome.__cause__, msgspec.ValidationError):
        evidence = str(outcome.__cause__)
        if _UNKNOWN_CONTENT.match(evidence):
            raise VersionMismatchError(replica, True, evidence)
        if _MISSING_CONTENT.match(evidence):
            raise VersionMismatchError(replica, False, evidence)
