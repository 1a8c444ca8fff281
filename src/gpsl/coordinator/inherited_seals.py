"""Seals for the planned windows of release 0.3.0, which read gradient sums without a record in the ledger.

Each client of that release stored up to which window it had sent a gradient. A window that lacks the gradient
of one of its clients has given no sum, and neither has a later one, so these are unsealed again.
"""

import itertools

from gpsl.coordinator.proposer import Proposer
from gpsl.ledger.commands import UNKNOWN_ATTEMPT, SealWindow
from gpsl.ledger.run_state import RunState

UNSEALED_RELEASE = "0.3.0"


def seal_inherited_windows(proposer: Proposer) -> None:
    """Call it before any other proposal of a term that changes rows."""
    run = proposer.proposed.run
    if not (run and run.epoch and run.build and run.build.release == UNSEALED_RELEASE):
        return
    if run.is_finished or run.sealed_windows or run.discarded_sample_count:
        return
    training, cursor = run.settings.training, None
    last_step = run.step_count + (1 if run.opening else run.get_remaining_samples() // training.batch_size)
    for plan, (start, stop) in zip(
        run.planned_windows, itertools.pairwise(run.list_planned_steps()), strict=True
    ):
        step_count = min(stop, last_step, training.max_steps or stop) - start
        if step_count <= 0 or not plan.trains_client:
            return
        if not run.opening:
            if (
                selection := run.epoch.schedule.select_samples(step_count * training.batch_size, cursor)
            ) is None:
                return
            cursor = selection.end
        proposer.propose(SealWindow(run.first_unsealed_window, UNKNOWN_ATTEMPT, step_count, b"", b""))


def find_unsummed_window(run: RunState, client: int, gradient_window_count: int) -> int | None:
    """Return the first inherited window from `gradient_window_count` on that has a row of `client`."""
    if all(seal.attempt != UNKNOWN_ATTEMPT for seal in run.sealed_windows):
        return None
    for seal, selection in zip(run.sealed_windows, run.select_sealed_samples(), strict=False):
        is_unanswered = seal.attempt == UNKNOWN_ATTEMPT and seal.window_index >= gradient_window_count
        if is_unanswered and client in selection.clients:
            return seal.window_index
    return None
