"""Applies the integrated update to the client half, and measures its convergence for a trial."""

from typing import Any

from gpsl.errors import TaskError
from gpsl.replica.trainer.optimizers.checks import compute_adam_rate, is_plain_optimizer
from gpsl.replica.trainer.optimizers.parameter_groups import Gradients, list_optimized_tensors
from gpsl.replica.trainer.stale_update.convergence_meter import ConvergenceMeter
from gpsl.replica.trainer.stale_update.integrated_update import (
    TRIAL_SETTINGS,
    IntegratedUpdate,
    WindowStep,
    choose_update_settings,
)
from gpsl.replica.trainer.stale_update.loss_curvature import LossCurvature
from gpsl.replica.trainer.state.model_half import ModelHalf
from gpsl.replica.trainer.step.trained_window import TrainedWindow
from gpsl.schedule.automatic.trial_controller import TrialController
from gpsl.schedule.controller import ScheduleController
from gpsl.settings import PipelineSettings, TrainingSettings


class StaleUpdater:
    def __init__(
        self,
        half: ModelHalf,
        pipeline: PipelineSettings,
        training: TrainingSettings,
        controller: ScheduleController,
    ) -> None:
        self._half = half
        self._batch_size = training.batch_size
        self._controller = controller
        self._tensor_count = len(list_optimized_tensors(half.optimizer))
        self._loss_curvature = LossCurvature()
        self._meter = ConvergenceMeter()
        self._settings = choose_update_settings(pipeline.round_factor if pipeline.is_automatic else 1.0)
        self._integrator: IntegratedUpdate | None = None
        if half.optimizer and half.has_plain_optimizer and pipeline.is_integrated:
            self._integrator = IntegratedUpdate(half.model, half.optimizer, training.max_gradient_norm)

    @property
    def is_enabled(self) -> bool:
        """Whether `apply_window` replaces the step of the Task's optimizer."""
        return self._integrator is not None

    def disable_update(self) -> None:
        self._integrator = None

    def save_state(self) -> dict[str, Any]:
        return {
            "loss_curvature": list(self._loss_curvature),
            "meter": vars(self._meter),
            "integrator": self._integrator.save_state() if self._integrator else {},
        }

    def load_state(self, tree: dict[str, Any]) -> None:
        self._loss_curvature = LossCurvature(*tree["loss_curvature"])
        self._meter = ConvergenceMeter(**tree["meter"])
        if self._integrator:
            self._integrator.load_state(tree["integrator"])

    def apply_window(self, window: TrainedWindow, gradients: Gradients, rate_sums: list[float]) -> str | None:
        """Update the client half. Return the reason to abandon the run, if any."""
        controller, (completed_steps, step_count, delay_windows) = self._controller, window.position
        optimizer = self._half.optimizer
        assert optimizer and self._integrator
        if not is_plain_optimizer(optimizer) or len(list_optimized_tensors(optimizer)) != self._tensor_count:
            raise TaskError(
                "the client-side optimizer got a hook or a parameter during the run, which the integrated "
                "update would omit; add it in build_client_optimizer, or set training.window_steps = 1"
            )
        controller.state.peak_rate = max(controller.state.peak_rate, compute_adam_rate(optimizer))
        self._loss_curvature = self._loss_curvature.add_sample(window.loss_curvature)
        trial = controller.state.trial if isinstance(controller, TrialController) else None
        step = WindowStep(
            completed_steps - controller.state.ramp_start_step,
            step_count,
            max(delay_windows + 1, controller.get_training_schedule(completed_steps).pipeline_depth),
            rate_sums,
            self._loss_curvature.get_ratio(self._batch_size, window.mean_loss),
            TRIAL_SETTINGS if trial else self._settings,
            controller.get_update_scale(completed_steps + step_count / 2),
            needs_reports=controller.is_provisional,
        )
        if self._half.has_builder_hooks:
            gradients = self._half.apply_builder_hooks(gradients)
        reports = self._integrator.apply_gradients(gradients, step)
        if trial and controller.is_provisional:
            self._meter.add_window(reports, window.mean_loss, step_count)
            if trial.is_segment_complete(completed_steps + step_count):
                return trial.finish_segment(self._meter.finish_segment())
        return None
