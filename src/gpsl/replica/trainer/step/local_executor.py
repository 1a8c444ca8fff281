"""Runs the whole step in the trainer's process, and replays it if the model is small."""

import functools
from collections.abc import Callable
from typing import Any

import torch

from gpsl.replica.trainer.cpu.captured_step import CapturedPass, EagerPass, PassResult
from gpsl.replica.trainer.cpu.fused_step import ReplayedStep
from gpsl.replica.trainer.cpu.native_burst import WindowRows
from gpsl.replica.trainer.cpu.scheduler_guard import SchedulerGuard
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.step.executor import BatchPreparer, CurvatureCallback, StepExecutor
from gpsl.settings import TrainingSettings


class LocalExecutor(StepExecutor):
    def __init__(
        self,
        model: SplitModel,
        training: TrainingSettings,
        device: torch.device,
        prepare_batch: BatchPreparer,
    ) -> None:
        super().__init__(model, training, device, prepare_batch)
        self._replayed_step = ReplayedStep(model.server.optimizer) if model.server.optimizer else None
        self._scheduler_guard: SchedulerGuard | None = None
        self._passes = {
            needs_input_gradient: CapturedPass(
                functools.partial(self._run_eager_pass, needs_input_gradient),
                prepare_batch,
                (model.server.model, self._compute_loss, self._transform),
                self._parameters,
            )
            for needs_input_gradient in (False, True)
        }

    def run_pass(
        self,
        rows: torch.Tensor,
        labels: torch.Tensor,
        needs_input_gradient: bool,
        on_curvature: CurvatureCallback | None = None,
    ) -> PassResult:
        if on_curvature:
            return super().run_pass(rows, labels, needs_input_gradient, on_curvature)
        return self._passes[needs_input_gradient].run_pass(rows, labels)

    def update_weights(self, needs_input_gradient: bool, is_checked: bool = False) -> None:
        self._server.clip_gradients()
        if self._replayed_step and (is_checked or self._passes[needs_input_gradient].is_replaying):
            if self._replayed_step.try_step(is_checked):
                return
            for parameter in self._parameters:
                if parameter.grad is not None:  # The optimizer may keep it, and the next replay reuses it.
                    parameter.grad = parameter.grad.clone()
        self._step_optimizer()

    def check_burst(self, needs_input_gradient: bool) -> EagerPass | None:
        server, guard = self._server, self._scheduler_guard
        if (guard and guard.is_refused) or not (self._replayed_step and self._replayed_step.is_current):
            return None
        if not (server.optimizer and (replay := self._passes[needs_input_gradient].check_replay())):
            return None
        run_pass, pass_guard = replay
        if not (guard and guard.pass_guard is pass_guard):
            guard = self._scheduler_guard = SchedulerGuard(server.scheduler, server.optimizer, pass_guard)
        return run_pass if guard.check_isolation() else None

    def run_native_burst(
        self, rows: WindowRows, steps: range, max_duration_s: float, step_scheduler: Callable[[int], None]
    ) -> list[float]:
        burst = self._passes[rows.gradients is not None].native_burst
        adam_steps = self._replayed_step and self._replayed_step.list_native_steps()
        if not (burst and adam_steps) or self._training.max_gradient_norm:
            return []
        return burst.run_steps(rows, steps, max_duration_s, adam_steps, step_scheduler)

    def _run_model(self, inputs: torch.Tensor) -> Any:
        return self._server.model(inputs)
