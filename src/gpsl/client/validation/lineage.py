"""Decides which runs may have trained a run's initial weights. It does no I/O.

Ids, groups, overlapping subsets and pixel digests all use the same `Lineage`. Rules:
- Random weights have none.
- An export that `gpsl evaluate` recognizes has its own run, and the lineage of that run's initial weights.
- Any other file has all earlier training runs.
"""

from collections.abc import Mapping
from typing import NamedTuple


class RunOrigin(NamedTuple):
    """What a client has stored of one run."""

    is_evaluation: bool
    has_history: bool
    source_names: frozenset[str] | None
    """`Lineage.run_names` of its initial weights. None if 0.5.0 or an earlier release has stored the run."""
    has_inherited: bool
    """Whether its history includes those of its sources. It does not with `is_held_out`."""
    previous_names: frozenset[str] = frozenset()
    """The run before it in the ledger, if the client's records name it."""


class Lineage(NamedTuple):
    run_names: frozenset[str] = frozenset()
    """The runs that may have trained the weights."""
    history_names: frozenset[str] = frozenset()
    """Those of them whose split histories cover all."""


def find_lineage(origins: Mapping[str, RunOrigin], exported_name: str, has_sources: bool = True) -> Lineage:
    """`origins` has the earlier runs by name. `exported_name` is the weights' own run, if that is known.

    `has_sources` is False if the ledger shows that this run began from random weights.
    """
    training_names = frozenset(name for name, origin in origins.items() if not origin.is_evaluation)
    origin = origins.get(exported_name)
    if origin is None or not origin.has_history:
        return Lineage(training_names, training_names)
    source_names = origin.source_names if has_sources else frozenset()
    if source_names is None:
        source_names = frozenset(name for name in training_names if origins[name].source_names is None)
        source_names -= _find_later_names(origins, exported_name)
    run_names = source_names | (training_names & {exported_name})
    is_covered = origin.has_inherited and not origin.is_evaluation
    return Lineage(run_names, frozenset([exported_name]) if is_covered else run_names)


def _find_later_names(origins: Mapping[str, RunOrigin], run_name: str) -> set[str]:
    """Return the runs whose `previous_names` lead to `run_name`."""
    names = {run_name}
    while added_names := {name for name, origin in origins.items() if origin.previous_names & names} - names:
        names |= added_names
    return names - {run_name}
