"""Finds the certificates that a revocation from another history of the ledger may have followed.

Revocations have no order across histories. A certificate is provably later than a client's revocation only if
it is the readmission that has amended that revocation, or a successor of it.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from gpsl.ledger.commands import Revocation


def find_unordered_serials(revocations: Sequence[Revocation]) -> set[int]:
    """Return the serial numbers of revoked clients that are not provably later than each revocation."""
    successors: dict[int, set[int]] = defaultdict(set)
    predecessors: dict[int, set[int]] = defaultdict(set)
    readmissions: dict[tuple[bytes, tuple[int, ...]], set[int]] = {
        (item.entry_digest, item.serials): set() for item in revocations if not item.remaining_serials
    }
    for item in revocations:
        readmissions.get((item.entry_digest, item.serials), set()).update(item.remaining_serials)
        for serial in item.serials:
            successors[serial].update(item.remaining_serials)
        for serial in item.remaining_serials:
            predecessors[serial].update(item.serials)
    # A registration of a revoked serial number beside a valid one amends only the revocations of that number.
    reused_serials = {serial for serial, remaining in successors.items() if serial in remaining}
    unordered_serials: set[int] = set()
    for (_, serials), readmitted_serials in readmissions.items():
        earlier_serials = _find_reachable_serials(serials, predecessors)
        later_serials = _find_reachable_serials(readmitted_serials, successors)
        later_serials |= _find_reachable_serials(readmitted_serials, predecessors) & reused_serials
        unordered_serials |= _find_reachable_serials(earlier_serials, successors) - later_serials
    return unordered_serials


def _find_reachable_serials(serials: Iterable[int], edges: dict[int, set[int]]) -> set[int]:
    """The result includes `serials`."""
    reachable_serials = set(serials)
    stack = list(reachable_serials)
    while stack:
        new_serials = edges.get(stack.pop(), set()) - reachable_serials
        reachable_serials |= new_serials
        stack += new_serials
    return reachable_serials
