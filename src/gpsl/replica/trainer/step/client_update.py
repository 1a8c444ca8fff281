"""Updates the client half once for each window, and returns the schedule of the next windows.

In exact training, each window gets one ordinary step of the Task's optimizer.
"""

from collections.abc import Sequence
from typing import Any

import msgspec
import torch

from gpsl.errors import TaskError
from gpsl.replica.trainer.optimizers.parameter_groups import Gradients
from gpsl.replica.trainer.stale_update.updater import StaleUpdater
from gpsl.replica.trainer.state.model_half import ModelHalf
from gpsl.replica.trainer.step.trained_window import TrainedWindow, WindowPosition
from gpsl.schedule.limits import create_controller
from gpsl.settings import PipelineSettings, RateChange, TrainingSettings, WindowSchedule


class ClientUpdater:
    """Build a new one whenever the optimizer of `half` is replaced."""

    def __init__(
        self, half: ModelHalf, pipeline: PipelineSettings, total_steps: int, training: TrainingSettings
    ) -> None:
        self._half = half
        self._pipeline = pipeline
        self._training = training
        self._controller = create_controller(pipeline, total_steps)
        self._stale_updater = StaleUpdater(half, pipeline, training, self._controller)
        self._is_replanned = False
        self._restrict_schedule()

    @property
    def needs_loss_curvature(self) -> bool:
        return self._stale_updater.is_enabled

    @property
    def is_provisional(self) -> bool:
        """Whether the schedule may still abandon the run."""
        return self._controller.is_provisional

    def get_schedule(self, completed_steps: int) -> WindowSchedule | None:
        """Return None for a frozen half, whose schedule follows from the run's settings."""
        return self._controller.get_schedule(completed_steps) if self._half.optimizer else None

    def apply_window(
        self, window: TrainedWindow, gradients: Sequence[torch.Tensor | None] | None
    ) -> WindowSchedule | None:
        """Return the new schedule, or None if it is unchanged.

        `gradients` holds each parameter's mean over the window, or is None without a backward phase.
        """
        position, failure = window.position, None
        previous_schedule = None if self._is_replanned else self.get_schedule(position.completed_steps)
        if self._is_replanned:
            self._controller.state.replanned_step = position.completed_steps + position.step_count
        self._is_replanned = False
        pairs = zip(self._half.parameters, gradients, strict=True) if gradients else ()
        used_gradients = {
            parameter: gradient
            for parameter, gradient in pairs
            if gradient is not None and window.has_activation_gradient
        }
        with self._half.apply_window_rates(position.step_count) as rate_sums:
            if gradients and self._stale_updater.is_enabled:
                failure = self._stale_updater.apply_window(window, used_gradients, rate_sums)
            elif gradients:
                self._step_with_scaled_rate(position, used_gradients)
        completed_steps = position.completed_steps + position.step_count
        if failure := failure or self._controller.finish_window(completed_steps, rate_sums):
            return WindowSchedule(1, 1, reason=failure, abandons_run=True)
        schedule = self.get_schedule(completed_steps)
        return None if schedule == previous_schedule else schedule

    def save_state(self) -> dict[str, Any]:
        return {
            "controller": msgspec.to_builtins(self._controller.state),
            **self._stale_updater.save_state(),
        }

    def load_state(self, tree: dict[str, Any]) -> None:
        self._controller.load_state(tree["controller"])
        self._stale_updater.load_state(tree)
        self._is_replanned = False
        self._restrict_schedule()

    def apply_rate_change(self, change: RateChange) -> None:
        # If only an entering client has changed the horizon, a provisional schedule keeps its plan.
        if not (self.is_provisional and change.previous_training == self._training):
            self._controller.handle_continuation(change.completed_steps, change.previous_total_steps)
        self._is_replanned = True

    def _restrict_schedule(self) -> None:
        is_exact = self._controller.restrict_schedule(self._training, self._half.has_plain_optimizer)
        if is_exact and self._pipeline.client_update != "integrated":  # Otherwise that has the moments.
            self._stale_updater.disable_update()

    def _step_with_scaled_rate(self, window: WindowPosition, gradients: Gradients) -> None:
        """Step the Task's optimizer at the rate of the window's last step, scaled by the window's length."""
        factor = 1.0
        # A stored run that has become exact has no `client_lr_power` that suits its planned windows.
        if not (window.is_exact or self._controller.state.exact_reason):
            scale = self._controller.get_update_scale(window.completed_steps + window.step_count / 2)
            factor = scale * window.step_count**self._pipeline.client_lr_power
        self._step_optimizer(gradients, factor)

    def _step_optimizer(self, gradients: Gradients, factor: float) -> None:
        """`factor` multiplies the groups' rates for this step. A rate that a hook changes stays changed."""
        optimizer = self._half.optimizer
        assert optimizer
        self._half.assign_gradients(gradients)
        self._half.clip_gradients()
        if factor == 1:
            self._run_step(optimizer)
            return
        rates = [(group, group["lr"], float(group["lr"]) * factor) for group in optimizer.param_groups]
        for group, _, scaled_rate in rates:
            group["lr"] = scaled_rate
        self._run_step(optimizer)
        for group, own_rate, scaled_rate in rates:
            group["lr"] = group["lr"] / factor if factor and group["lr"] != scaled_rate else own_rate

    def _run_step(self, optimizer: torch.optim.Optimizer) -> None:
        try:
            with self._half.wrap_optimizer_step():
                optimizer.step()
        except RuntimeError as error:
            if "SparseAdam does not support dense gradients" not in str(error):
                raise
            raise TaskError(
                "SparseAdam cannot train the client half: the sum of the clients' gradients is dense, also "
                "with sparse=True, and does not show which rows a batch used; return Adam or Adagrad from "
                "build_client_optimizer"
            ) from error
