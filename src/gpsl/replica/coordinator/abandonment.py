"""Replaces a run that its schedule has abandoned.

One entry ends the run and starts its successor, so no failover can separate the two. It takes the place of
the commit with which the trainer returned its decision. If it is lost, the next leader repeats that window.
"""

import hashlib

from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState


def plan_successor(run: RunState, reason: str) -> commands.StartRun:
    """Return the start of a run that cannot be abandoned, with `run`'s settings and operator decisions."""
    departures = [replace(departure, step=0, dropped_samples=0) for departure in run.departures.values()]
    membership = (
        commands.DepartClients(departures),
        commands.AcceptLoss(run.accepted_missing_counts, run.accepted_unreadable_counts),
        commands.AcceptInputs(sorted(run.accepted_input_clients)),
    )
    abandoned_run = commands.AbandonedRun(run.run_id.hex(), run.step_count, reason)
    return commands.StartRun(
        hashlib.sha256(run.run_id).digest()[:16],
        run.settings.derive_successor(),
        run.initial_weights_digest,
        run.pause_step,
        commands.Predecessor(
            abandoned_run, run.max_sample_counts, membership, run.learning_rate_factor, run.build
        ),
    )
