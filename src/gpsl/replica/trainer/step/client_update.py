"""Updates the client half once for each window, and returns the schedule of the next windows.

In exact training, each window gets one ordinary step of the Task's optimizer.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
import torch

from gpsl.errors import OLD_RUN_REMEDY, TaskError
from gpsl.replica.trainer.optimizers.checks import compute_adam_rate, is_plain_optimizer
from gpsl.replica.trainer.optimizers.parameter_groups import list_optimized_tensors
from gpsl.replica.trainer.stale_update.convergence_meter import ConvergenceMeter
from gpsl.replica.trainer.stale_update.integrated_update import (
    TRIAL_SETTINGS,
    IntegratedUpdate,
    WindowStep,
    choose_update_settings,
)
from gpsl.replica.trainer.stale_update.loss_curvature import LossCurvature
from gpsl.replica.trainer.stale_update.parameter_blocks import Gradients
from gpsl.replica.trainer.state.model_half import ModelHalf
from gpsl.schedule.controller import ControllerState, ScheduleController
from gpsl.schedule.limits import LARGE_CLIENT_REASON, MODIFIED_OPTIMIZER_OBSTACLE
from gpsl.schedule.staleness import MAX_ROUND_FACTOR
from gpsl.settings import PipelineSettings, RateChange, TrainingSettings, WindowSchedule


class WindowPosition(NamedTuple):
    completed_steps: int
    """The number of steps before the window."""
    step_count: int
    delay_windows: int
    """The number of updates that its client-side weights lack."""

    @property
    def is_exact(self) -> bool:
        return self.step_count == 1 and self.delay_windows == 0


class TrainedWindow(NamedTuple):
    """A window whose server-side steps have run."""

    number: int
    position: WindowPosition
    mean_loss: float
    loss_curvature: LossCurvature = LossCurvature()
    has_activation_gradient: bool = True
    """If False, the clients have received zeros, where the unsplit model has no gradients."""


class ClientUpdater:
    """Build a new one whenever the optimizer of `half` is replaced."""

    def __init__(
        self, half: ModelHalf, pipeline: PipelineSettings, total_steps: int, training: TrainingSettings
    ) -> None:
        self._half = half
        self._pipeline = pipeline
        self._training = training
        self._tensor_count = len(list_optimized_tensors(half.optimizer))
        self._controller = ScheduleController(pipeline, total_steps)
        self._loss_curvature = LossCurvature()
        self._meter = ConvergenceMeter()
        self._is_replanned = False
        round_factor = pipeline.round_factor if pipeline.is_automatic else 1.0
        self._settings = choose_update_settings(round_factor)
        self._integrator: IntegratedUpdate | None = None
        if half.optimizer and half.has_plain_optimizer and pipeline.is_integrated:
            self._integrator = IntegratedUpdate(half.model, half.optimizer, training.max_gradient_norm)
        self._restrict_schedule()

    @property
    def needs_loss_curvature(self) -> bool:
        return self._integrator is not None

    @property
    def is_in_trial(self) -> bool:
        """Whether a trial still awaits its verdict."""
        return self._controller.open_trial is not None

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
            if gradients and self._integrator:
                failure = self._integrate_window(self._integrator, window, used_gradients, rate_sums)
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
            "loss_curvature": list(self._loss_curvature),
            "meter": vars(self._meter),
            "integrator": self._integrator.save_state() if self._integrator else {},
        }

    def load_state(self, tree: dict[str, Any]) -> None:
        controller, saved = self._controller, tree["controller"]
        self._is_replanned = "peak_rate" not in saved  # An earlier release chose the committed schedule.
        if "integrator" in tree:
            controller.state = msgspec.convert(saved, ControllerState)
            self._loss_curvature = LossCurvature(*tree["loss_curvature"])
            self._meter = ConvergenceMeter(**tree["meter"])
            if self._integrator:
                self._integrator.load_state(tree["integrator"])
        else:  # State format 2 has the statistics of another update and schedule.
            controller.state.client_training_steps = saved["client_training_steps"]
            if saved["mode"] == "exact":
                controller.state.exact_reason = saved["reason"]
        if controller.state.exact_reason and tree.get("initial_state"):
            raise TaskError(f"gpsl 0.2.0 has reset only one half after a failed trial, so {OLD_RUN_REMEDY}")
        self._restrict_schedule()

    def apply_rate_change(self, change: RateChange) -> None:
        # If only an entering client has changed the horizon, an open trial keeps its plan and its verdict.
        if not (self.is_in_trial and change.previous_training == self._training):
            self._controller.handle_continuation(change.completed_steps, change.previous_total_steps)
        self._is_replanned = True

    def _restrict_schedule(self) -> None:
        """Correct what the committed limits of an automatic schedule do not reflect."""
        if not self._pipeline.is_automatic:
            return
        state = self._controller.state
        if not self._training.client_training_fraction:  # Release 0.2.0 stored a last step for every run.
            state.client_training_steps = None
        if self._pipeline.is_integrated and not self._half.has_plain_optimizer:
            state.exact_reason = f"exact training, because {MODIFIED_OPTIMIZER_OBSTACLE}"
        if self._pipeline.client_update == "integrated" and self._pipeline.round_factor >= MAX_ROUND_FACTOR:
            state.exact_reason = LARGE_CLIENT_REASON  # Release 0.3.0 gave such a half stale windows.
        if state.exact_reason:
            state.trial = None
            if self._pipeline.client_update != "integrated":  # Otherwise the integrator has the moments.
                self._integrator = None

    def _integrate_window(
        self,
        integrator: IntegratedUpdate,
        window: TrainedWindow,
        gradients: Gradients,
        rate_sums: list[float],
    ) -> str | None:
        """Return why the trial has failed, if it has."""
        controller, (completed_steps, step_count, delay_windows) = self._controller, window.position
        optimizer = self._half.optimizer
        assert optimizer
        if not is_plain_optimizer(optimizer) or len(list_optimized_tensors(optimizer)) != self._tensor_count:
            raise TaskError(
                "the client-side optimizer got a hook or a parameter during the run, which the integrated "
                "update would omit; add it in build_client_optimizer, or set training.window_steps = 1"
            )
        controller.state.peak_rate = max(controller.state.peak_rate, compute_adam_rate(optimizer))
        self._loss_curvature, trial = (
            self._loss_curvature.add_sample(window.loss_curvature),
            controller.open_trial,
        )
        step = WindowStep(
            completed_steps - controller.state.ramp_start_step,
            step_count,
            max(delay_windows + 1, controller.get_training_schedule(completed_steps).pipeline_depth),
            rate_sums,
            self._loss_curvature.get_ratio(self._training.batch_size, window.mean_loss),
            TRIAL_SETTINGS if controller.state.trial else self._settings,
            controller.get_update_scale(completed_steps + step_count / 2),
            needs_reports=trial is not None,
        )
        if self._half.has_builder_hooks:
            gradients = self._half.apply_builder_hooks(gradients)
        reports = integrator.apply_gradients(gradients, step)
        if trial:
            self._meter.add_window(reports, window.mean_loss, step_count)
            if trial.is_segment_complete(completed_steps + step_count):
                return trial.finish_segment(self._meter.finish_segment())
        return None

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
