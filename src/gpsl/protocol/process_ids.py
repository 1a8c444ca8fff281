"""`Join.process_id`: 31 bits that identify a state directory on a running host, and 32 random bits.

A client locks its state directory. So of two processes with equal upper bits, the earlier one has exited,
even if bytes of its connection still arrive. In release 0.5.0, all bits are random.
"""

import hashlib
import secrets

_RANDOM_BIT_COUNT = 32


def create_process_id(directory_identity: bytes) -> int:
    directory_id = int.from_bytes(hashlib.sha256(directory_identity).digest()[:4]) >> 1
    return directory_id << _RANDOM_BIT_COUNT | secrets.randbits(_RANDOM_BIT_COUNT)


def may_run_together(first_id: int, second_id: int) -> bool:
    """Upper bits of 0 identify no directory."""
    directory_id = first_id >> _RANDOM_BIT_COUNT
    return first_id != second_id and not (directory_id and directory_id == second_id >> _RANDOM_BIT_COUNT)
