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


class Lineage(NamedTuple):
    run_names: frozenset[str] = frozenset()
    """The runs that may have trained the weights."""
    history_names: frozenset[str] = frozenset()
    """Those of them whose split histories cover all."""


def find_lineage(origins: Mapping[str, RunOrigin], exported_name: str) -> Lineage:
    """`origins` has the earlier runs by name. `exported_name` is the weights' own run, if that is known."""
    training_names = frozenset(name for name, origin in origins.items() if not origin.is_evaluation)
    origin = origins.get(exported_name)
    if origin is None or not origin.has_history:
        return Lineage(training_names, training_names)
    source_names = origin.source_names
    if source_names is None:
        source_names = frozenset(name for name in training_names if origins[name].source_names is None)
    run_names = source_names | (training_names & {exported_name})
    is_covered = origin.has_inherited and not origin.is_evaluation
    return Lineage(run_names, frozenset([exported_name]) if is_covered else run_names)
