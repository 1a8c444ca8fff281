"""Turns an operator's request to continue a paused or finished run into a ledger entry."""

from gpsl.errors import GpslError
from gpsl.ledger.commands import ContinueRun
from gpsl.ledger.run_state import RunState
from gpsl.protocol import operator_messages as api


def plan_continuation(run: RunState | None, request: api.ContinueRun) -> ContinueRun | None:
    """Return None for a repeated request. Raise `GpslError` if the run cannot continue so."""
    if run is None or run.epoch is None or run.is_stopped:
        raise GpslError("no run can continue: it must have opened an epoch, and must not be stopped")
    if request.request_id == run.continuation_id:
        return None
    if not (run.is_paused or run.is_finished):
        raise GpslError("the run is training; `gpsl run pause` pauses it first")
    training, total_steps = run.settings.training, run.total_steps
    epochs, max_steps = request.epochs or training.epochs, request.max_steps or training.max_steps
    later_samples = (epochs - 1 - run.epoch.index) * int(run.epoch.schedule.sample_counts.sum())
    remaining_samples = run.get_remaining_samples() + later_samples
    if epochs <= run.epoch.index or remaining_samples == 0:
        raise GpslError(f"epochs = {epochs} leaves no step; pass a larger --epochs")
    if max_steps and max_steps <= run.step_count:
        raise GpslError(f"max_steps = {max_steps} leaves no step; pass a larger --max-steps")
    if (epochs, max_steps) != (training.epochs, training.max_steps):
        total_steps = run.step_count + -(-remaining_samples // training.batch_size)
        total_steps = min(total_steps, max_steps or total_steps)
    factor = request.learning_rate_factor or run.learning_rate_factor
    replans_windows = total_steps > run.total_steps and not run.planned_windows[-1].trains_client
    return ContinueRun(request.request_id, epochs, max_steps, total_steps, factor, replans_windows)
