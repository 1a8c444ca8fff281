"""The interface of one server-side step: its forward and backward pass, and its update of the weights."""

import contextlib
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any

import torch

from gpsl.errors import TaskError
from gpsl.model.batch_transform import apply_batch_transform, get_batch_transform
from gpsl.model.precision import select_precision
from gpsl.replica.trainer.cpu.captured_step import EagerPass, PassResult
from gpsl.replica.trainer.cpu.fused_step import step_optimizer
from gpsl.replica.trainer.cpu.native_burst import WindowRows
from gpsl.replica.trainer.stale_update.loss_curvature import (
    HookDetector,
    LossCurvature,
    measure_loss_curvature,
)
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import TrainingSettings

BatchPreparer = Callable[[torch.Tensor, torch.Tensor], tuple[torch.Tensor, torch.Tensor]]
"""Converts a step's rows and labels into the server model's input format."""
CurvatureCallback = Callable[[LossCurvature], None]


class StepExecutor(ABC):
    """An implementation decides where the server model runs. The loss and the optimizer run in this process.

    The caller seeds PyTorch's generator with the step's seed before each pass.
    """

    def __init__(
        self,
        model: SplitModel,
        training: TrainingSettings,
        device: torch.device,
        prepare_batch: BatchPreparer,
    ) -> None:
        self._server, self._device = model.server, device
        self._parameters = list(model.server.model.parameters())
        """Includes the frozen ones, which a step may unfreeze."""
        self._compute_loss = model.task.compute_loss
        self._transform = get_batch_transform(model.task)
        self._training = training
        self._prepare_batch = prepare_batch

    def begin_step(self, completed_steps: int, rows: torch.Tensor, labels: torch.Tensor) -> None:  # noqa: B027
        """Called before each `run_pass`. Raise `TaskError` if this executor would change the step."""

    def run_pass(
        self,
        rows: torch.Tensor,
        labels: torch.Tensor,
        needs_input_gradient: bool,
        on_curvature: CurvatureCallback | None = None,
    ) -> PassResult:
        """Set the `grad` of the server-side parameters. The next pass may overwrite the result."""
        return self._run_eager_pass(needs_input_gradient, *self._prepare_batch(rows, labels), on_curvature)

    def update_weights(self, needs_input_gradient: bool, is_checked: bool = False) -> None:
        """Clip the last pass's gradients and step the optimizer. `is_checked` is True within a burst."""
        self._server.clip_gradients()
        self._step_optimizer()

    def check_burst(self, needs_input_gradient: bool) -> EagerPass | None:
        """Return a pass that checks nothing, if no step can change the result of any check."""
        return None

    def run_native_burst(
        self, rows: WindowRows, steps: range, max_duration_s: float, step_scheduler: Callable[[int], None]
    ) -> list[float]:
        """After `check_burst`, run the first of `steps` without Python, if possible. Return their losses."""
        return []

    @abstractmethod
    def _run_model(self, inputs: torch.Tensor) -> Any:
        """Return the server model's outputs for the whole batch, with their autograd graph."""

    def _run_eager_pass(
        self,
        needs_input_gradient: bool,
        inputs: torch.Tensor,
        labels: torch.Tensor,
        on_curvature: CurvatureCallback | None = None,
    ) -> PassResult:
        for parameter in self._parameters:
            parameter.grad = None
        # Autograd forbids an in-place first layer on a leaf and on its views, but not on this alias.
        alias = torch.ops.aten._unsafe_view(inputs.requires_grad_(needs_input_gradient), inputs.shape)
        alias, labels = apply_batch_transform(self._transform, alias, labels)
        hook_detector = HookDetector() if on_curvature else None
        with select_precision(self._training, self._device):
            outputs = self._run_model(alias)
            with hook_detector or contextlib.nullcontext():
                loss = self._compute_loss(outputs, labels)
        if not isinstance(loss, torch.Tensor) or loss.numel() != 1:
            raise TaskError("compute_loss must return a tensor with one value, the mean over the batch")
        if on_curvature and hook_detector and not hook_detector.has_hook:
            on_curvature(measure_loss_curvature(loss, outputs))
        if needs_input_gradient or self._server.parameters or loss.requires_grad:
            loss.backward()
        return PassResult(loss.detach(), inputs.grad)

    def _step_optimizer(self) -> None:
        if self._server.optimizer:
            with self._server.wrap_optimizer_step():
                step_optimizer(self._server.optimizer)
