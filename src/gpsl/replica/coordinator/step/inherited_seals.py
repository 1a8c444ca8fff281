"""Seals for the planned windows of release 0.3.0, which read gradient sums without a record in the ledger.

Rules:
- Each window that may have opened is sealed, and counts as exposed. No client's record can show that it gave
  no sum, because any record may come from a stale backup.
- Where 0.3.0 changed a summed window's rows, it removed the backward phase. A run with such an uncommitted
  window does not continue.
"""

import itertools

from gpsl.errors import GpslError
from gpsl.ledger.commands import UNKNOWN_ATTEMPT, SealWindow
from gpsl.ledger.run_state import RunState
from gpsl.replica.coordinator.proposer import Proposer

UNSEALED_RELEASE = "0.3.0"


def seal_inherited_windows(proposer: Proposer) -> None:
    """Call it before any other proposal of a term that changes rows."""
    run = proposer.proposed.run
    is_unsealed = run and run.epoch and run.build and run.build.release == UNSEALED_RELEASE
    if run and is_unsealed and not (run.is_finished or run.has_skipped_windows or run.discarded_sample_count):
        _seal_opened_windows(proposer, run)


def has_inherited_seals(run: RunState) -> bool:
    return bool(run.sealed_windows) and run.sealed_windows[-1].attempt == UNKNOWN_ATTEMPT


def get_last_sealed_step(run: RunState) -> int:
    return run.step_count + sum(seal.step_count for seal in run.sealed_windows)


def build_discard_error(run: RunState, change: str, alternative: str) -> GpslError:
    """Return the refusal of a `change` that discards nothing once the inherited windows have committed."""
    last_step = get_last_sealed_step(run)
    return GpslError(
        f"gpsl 0.3.0 may have read the gradient sums of steps {run.step_count + 1} to {last_step}, so "
        f"{change} would discard their samples; train them with {_format_resume_command(run)}, "
        f"wait for the pause, and repeat this command. {alternative}"
    )


def _format_resume_command(run: RunState) -> str:
    command = f"`gpsl run resume --pause-at {get_last_sealed_step(run)}`"
    if run.is_finished:  # It has stopped early.
        return f"`gpsl run continue` without options and then {command} (it may pass that step meanwhile)"
    return command


def _seal_opened_windows(proposer: Proposer, run: RunState) -> None:
    assert run.epoch
    training, cursor = run.settings.training, None
    last_step = run.step_count + (
        1 if run.pending_epoch else run.get_remaining_samples() // training.batch_size
    )
    windows = zip(run.planned_windows, itertools.pairwise(run.list_planned_steps()), strict=True)
    for index, (plan, (start, stop)) in enumerate(windows, run.window_count):
        step_count = min(stop, last_step, training.max_steps or stop) - start
        may_have_sum = plan.trains_client and (run.may_open_window(start) or start < run.unpaused_step_limit)
        if run.is_evaluation_due(start) and not run.awaits_evaluation:
            may_have_sum = False  # It waits for the evaluation of a checkpoint that has not committed.
        if step_count <= 0 or not may_have_sum:
            return
        if not run.pending_epoch:
            selection = run.epoch.sampler.select_samples(step_count * training.batch_size, cursor)
            if selection is None:
                return
            cursor = selection.end
        if index == run.first_unsealed_window:
            proposer.propose(SealWindow(index, UNKNOWN_ATTEMPT, step_count, b"", b""))
