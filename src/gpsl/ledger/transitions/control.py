"""Pauses, continues and stops a run, and changes its learning-rate horizon."""

import msgspec

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.ledger.transitions.inventories import discard_inventories
from gpsl.settings import RateChange


def set_pause_step(run: RunState, step: int | None, error: str) -> None:
    run.pause_step, run.error = step, error


def stop_run(run: RunState) -> None:
    run.is_interrupted |= not run.is_finished
    run.is_stopped = True


def continue_run(run: RunState, command: commands.ContinueRun) -> None:
    # A run may have finished months ago, and the epoch after its last one is listed without checks.
    discard_inventories(run, 0 if run.is_finished else run.settings.training.epochs)
    if run.is_finished and run.latest_checkpoint not in run.checkpoints:
        run.checkpoints.append(run.latest_checkpoint)
    _begin_rate_change(run)
    settings = command.update_settings(run.settings)
    run.has_changed_rates &= run.window_count < run.continued_window_limit  # Its seals may have ended.
    if run.sealed_windows:
        run.has_changed_rates |= command.learning_rate_factor != run.learning_rate_factor
        run.has_changed_rates |= command.total_steps != run.total_steps
    if run.pending_epoch and run.pending_epoch.extended_total_steps and settings != run.settings:
        run.pending_epoch = msgspec.structs.replace(
            run.pending_epoch, extended_total_steps=command.total_steps
        )
    run.settings = settings
    run.total_steps, run.learning_rate_factor = command.total_steps, command.learning_rate_factor
    run.continued_window_limit = run.first_unsealed_window
    if command.replans_windows:
        del run.planned_windows[1:]
    run.pause_step, run.error, run.last_epoch_counts = None, "", None
    if run.early_stopping:
        run.early_stopping.restart_count(run.step_count)
        if run.evaluation and run.evaluation.is_partial:
            run.evaluation = None  # Training waits for a complete one.


def replace_task(run: RunState) -> None:
    """Discard what the clients have derived from the Task's former code or settings."""
    discard_inventories(run, 0)
    run.validation_uploads, run.validation_row_count = {}, 0
    run.continued_window_limit = run.first_unsealed_window
    run.has_changed_rates |= bool(run.sealed_windows)


def extend_horizon(run: RunState, total_steps: int | None) -> None:
    if total_steps:
        assert run.initialization and run.schedule and not run.sealed_windows
        _begin_rate_change(run)
        run.total_steps = total_steps
        pipeline = run.initialization.pipeline
        has_verdict = pipeline.may_abandon_run and not run.schedule.awaits_verdict
        has_last_step = has_verdict or pipeline.client_training_steps is not None
        if has_last_step and not run.planned_windows[-1].trains_client:
            del run.planned_windows[1:]  # The client layers train in a share of the added steps.


def _begin_rate_change(run: RunState) -> None:
    run.rate_change = run.rate_change or RateChange(
        run.step_count, run.total_steps, run.learning_rate_factor, run.settings.training
    )
