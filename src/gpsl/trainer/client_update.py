"""Updates the client half once for each window, and returns the schedule of the next windows.

A window of one step on the newest weights always gets one ordinary step of the Task's optimizer.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
import torch

from gpsl.errors import TaskError
from gpsl.settings import PipelineSettings, RateChange, WindowSchedule
from gpsl.trainer.halves import ModelHalf
from gpsl.trainer.orthogonal_update import Gradients, OrthogonalUpdate, is_supported_optimizer
from gpsl.trainer.residual_meter import ResidualMeter
from gpsl.trainer.schedule_controller import ControllerState, ScheduleController, is_round_complete


class WindowPosition(NamedTuple):
    completed_steps: int
    """The number of steps before the window."""
    step_count: int
    delay_windows: int
    """The number of updates that its client-side weights lack."""

    @property
    def is_exact(self) -> bool:
        return self.step_count == 1 and self.delay_windows == 0


class ClientUpdater:
    """Build a new one whenever the optimizer of `half` is replaced."""

    def __init__(
        self, half: ModelHalf, pipeline: PipelineSettings, total_steps: int, batch_size: int
    ) -> None:
        self._half = half
        self._pipeline = pipeline
        self._batch_size = batch_size
        self._controller = ScheduleController(
            pipeline, total_steps, isinstance(half.optimizer, torch.optim.SGD)
        )
        self._meter = ResidualMeter()
        self._peak_rates: list[float] = []
        self._is_replanned = False
        self._orthogonal_update: OrthogonalUpdate | None = None
        if half.optimizer and pipeline.client_update == "orthogonal":
            problem = f"the orthogonal update does not support this {type(half.optimizer).__name__}"
            # `half.optimizer` has the hooks of gpsl and the scheduler, so a new one shows the Task's own.
            if is_supported_optimizer(half.build_checked_optimizer()):
                self._orthogonal_update = OrthogonalUpdate(
                    half.model, half.optimizer, pipeline.client_lr_gain
                )
            elif pipeline.is_automatic:
                self._controller.choose_exact_training(problem)
            else:
                raise TaskError(
                    f"{problem}; use Adam, AdamW or SGD without hooks, or remove training.client_update"
                )

    def get_schedule(self, completed_steps: int) -> WindowSchedule | None:
        """Return None for a frozen half, whose schedule follows from the run's settings."""
        return self._controller.get_schedule(completed_steps) if self._half.optimizer else None

    def apply_window(
        self, window: WindowPosition, gradients: Sequence[torch.Tensor | None] | None, mean_loss: float
    ) -> WindowSchedule | None:
        """Return the new schedule, or None if it is unchanged.

        `gradients` holds each parameter's mean over the window, or is None without a backward phase.
        """
        previous_schedule = None if self._is_replanned else self.get_schedule(window.completed_steps)
        self._is_replanned = False
        if gradients is None or self._half.optimizer is None:
            self._half.advance_scheduler(window.step_count)
        else:
            self._apply_gradients(window, gradients, mean_loss)
        schedule = self.get_schedule(window.completed_steps + window.step_count)
        return None if schedule == previous_schedule else schedule

    def _apply_gradients(
        self, window: WindowPosition, gradients: Sequence[torch.Tensor | None], mean_loss: float
    ) -> None:
        pairs = zip(self._half.parameters, gradients, strict=True)
        used_gradients = {parameter: gradient for parameter, gradient in pairs if gradient is not None}
        update, is_measuring = self._orthogonal_update, self._controller.is_measuring
        if update is None or (window.is_exact and not is_measuring):
            self._step_with_scaled_rate(window, used_gradients)
            return
        directions = update.compute_directions(
            self._clip_gradients(window, used_gradients), window.step_count
        )
        if window.is_exact:
            self._step_with_scaled_rate(window, used_gradients)
        else:
            self._half.advance_scheduler(window.step_count // 2)
            rates = [rate * self._controller.state.rate_factor for rate in self._read_limited_rates(window)]
            # The optimizer's moments stay current, in case that exact training resumes.
            self._step_optimizer(used_gradients, [0.0] * len(rates), math.sqrt(window.step_count))
            update.apply_directions(
                directions, rates, self._peak_rates, window.step_count, window.delay_windows
            )
            self._half.advance_scheduler(window.step_count - window.step_count // 2)
        if is_measuring:
            self._measure_window(
                window, {index: direction.values for index, direction in directions.items()}, mean_loss
            )

    def save_state(self) -> dict[str, Any]:
        return {
            "controller": msgspec.to_builtins(self._controller.state),
            "meter": self._meter.save_state(),
            "peak_rates": self._peak_rates,
            "second_moments": self._orthogonal_update.second_moments if self._orthogonal_update else {},
        }

    def load_state(self, tree: dict[str, Any]) -> None:
        self._controller.state = msgspec.convert(tree["controller"], ControllerState)
        self._meter.load_state(tree["meter"])
        self._peak_rates = tree["peak_rates"]
        if self._orthogonal_update:
            self._orthogonal_update.second_moments = tree["second_moments"]

    def apply_rate_change(self, change: RateChange, factor: float) -> None:
        self._peak_rates = [rate * factor / change.previous_factor for rate in self._peak_rates]
        self._controller.extend_client_training(change.completed_steps, change.previous_total_steps)
        self._is_replanned = True

    def _clip_gradients(self, window: WindowPosition, gradients: Gradients) -> Gradients:
        """The limit is for one step's gradient, whose noise is sqrt(step_count) times that of the mean."""
        if not (max_norm := self._half.max_gradient_norm):
            return gradients
        norm = torch.nn.utils.get_total_norm(gradients.values()).item() * math.sqrt(window.step_count)
        factor = max_norm / max(norm, max_norm)
        return {parameter: gradient * factor for parameter, gradient in gradients.items()}

    def _measure_window(
        self, window: WindowPosition, directions: dict[int, torch.Tensor], mean_loss: float
    ) -> None:
        self._meter.add_window(directions, window.step_count * self._batch_size)
        if is_round_complete(self._meter.window_count, window.delay_windows):
            completed_steps = window.completed_steps + window.step_count
            self._controller.handle_measurement(*self._meter.finish_round(), mean_loss, completed_steps)
            if not self._controller.is_measuring:
                self._meter = ResidualMeter()

    def _step_with_scaled_rate(self, window: WindowPosition, gradients: Gradients) -> None:
        """Step the Task's optimizer at the rate of the window's last step, scaled by the window's length."""
        pipeline, step_count = self._pipeline, window.step_count
        optimizer_steps = min(step_count, pipeline.client_optimizer_steps)
        self._half.advance_scheduler(step_count - 1)
        rates = None
        if not window.is_exact:
            factor = step_count**pipeline.client_lr_power
            rates = [rate * factor / optimizer_steps for rate in self._read_limited_rates(window)]
        for _ in range(optimizer_steps):
            self._step_optimizer(gradients, rates)
        self._half.advance_scheduler(1)

    def _read_limited_rates(self, window: WindowPosition) -> list[float]:
        assert self._half.optimizer
        rates = [float(group["lr"]) for group in self._half.optimizer.param_groups]
        self._peak_rates = list(map(max, rates, self._peak_rates or rates))
        limit = self._controller.get_rate_limit(window.completed_steps + window.step_count / 2)
        return [min(rate, limit * peak) for rate, peak in zip(rates, self._peak_rates, strict=True)]

    def _step_optimizer(self, gradients: Gradients, rates: list[float] | None, scale: float = 1.0) -> None:
        """`rates` replace the parameter groups' own for this step."""
        optimizer = self._half.optimizer
        assert optimizer
        for parameter in self._half.parameters:
            # An optimizer or its hooks may modify a gradient in place, so it gets a copy.
            gradient = gradients.get(parameter)
            parameter.grad = None if gradient is None else torch.empty_like(parameter).copy_(gradient * scale)
        if rates is None:
            optimizer.step()
            return
        own_rates = [group["lr"] for group in optimizer.param_groups]
        for group, rate in zip(optimizer.param_groups, rates, strict=True):
            group["lr"] = rate
        optimizer.step()
        for group, rate in zip(optimizer.param_groups, own_rates, strict=True):
            group["lr"] = rate
