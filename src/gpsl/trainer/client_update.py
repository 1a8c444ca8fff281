"""Updates the client half once for each window, and returns the schedule of the next windows.

In exact training, each window gets one ordinary step of the Task's optimizer.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
import torch

from gpsl.errors import TaskError
from gpsl.model.state_codec import decode_state
from gpsl.schedule.controller import ControllerState, ScheduleController
from gpsl.settings import PipelineSettings, RateChange, WindowSchedule
from gpsl.trainer.halves import ModelHalf, SplitModel
from gpsl.trainer.natural_update import Gradients, NaturalUpdate, StepSettings
from gpsl.trainer.residual_meter import ResidualMeter

MIN_RESUMED_RATE = 0.01
"""Finished client layers stay so if the scheduler ends below this share of its highest rate."""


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
        self._controller = ScheduleController(pipeline, total_steps)
        self._meter = ResidualMeter()
        self._peak_rates: list[float] = []
        self._initial_state = b""
        """Both halves from before the trial, until it has passed or the model has restarted."""
        self._is_replanned = False
        self._natural_update: NaturalUpdate | None = None
        if half.optimizer and pipeline.client_update == "natural":
            problem = f"the natural-gradient update does not support this {type(half.optimizer).__name__}"
            if half.has_plain_optimizer:
                self._natural_update = NaturalUpdate(half.model, half.optimizer, batch_size)
            elif pipeline.is_automatic:
                self._controller.choose_exact_training(problem)
            else:
                raise TaskError(
                    f"{problem}; use Adam, AdamW or SGD without hooks, or remove training.client_update"
                )

    def keep_initial_state(self, model: SplitModel) -> None:
        """Call this before the first window."""
        if self._controller.may_restart:
            self._initial_state = bytes(model.encode_state())

    def pop_restart_state(self, delay_windows: int) -> memoryview | None:
        """Return the state to load before the first window that follows all those of a failed trial.

        The Task's optimizer can be slow or unstable at the weights that a natural gradient has reached.
        """
        if delay_windows or not (self._initial_state and self._controller.is_exact):
            return None
        state, self._initial_state = self._initial_state, b""
        return memoryview(state)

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
        is_in_failed_trial = self._controller.is_exact and not window.is_exact
        if gradients is None or self._half.optimizer is None or is_in_failed_trial:
            self._half.advance_scheduler(window.step_count)
        else:
            pairs = zip(self._half.parameters, gradients, strict=True)
            used_gradients = {parameter: gradient for parameter, gradient in pairs if gradient is not None}
            if self._natural_update and not self._controller.is_exact:
                self._step_naturally(window, used_gradients, mean_loss)
            else:
                self._step_with_scaled_rate(window, used_gradients)
        completed_steps = window.completed_steps + window.step_count
        if any(
            rate > MIN_RESUMED_RATE * peak
            for rate, peak in zip(self._read_rates(), self._peak_rates, strict=False)
        ):
            self._controller.handle_overrun(completed_steps)
        schedule = self.get_schedule(completed_steps)
        return None if schedule == previous_schedule else schedule

    def save_state(self) -> dict[str, Any]:
        return {
            "controller": msgspec.to_builtins(self._controller.state),
            "meter": vars(self._meter),
            "peak_rates": self._peak_rates,
            "initial_state": self._initial_state,
            "natural_update": self._natural_update.save_state() if self._natural_update else {},
        }

    def load_state(self, tree: dict[str, Any]) -> None:
        self._controller.state = msgspec.convert(tree["controller"], ControllerState)
        self._meter = ResidualMeter(**tree["meter"])
        self._peak_rates, self._initial_state = tree["peak_rates"], tree["initial_state"]
        if self._natural_update:
            self._natural_update.load_state(tree["natural_update"])

    def apply_rate_change(self, change: RateChange) -> None:
        self._controller.extend_client_training(change.completed_steps, change.previous_total_steps)
        self._is_replanned = True

    def _step_naturally(self, window: WindowPosition, gradients: Gradients, mean_loss: float) -> None:
        controller, step_count = self._controller, window.step_count
        assert self._natural_update
        self._half.advance_scheduler(step_count // 2)
        rates = self._read_limited_rates(window)
        self._half.advance_scheduler(step_count - step_count // 2)
        round_windows = max(window.delay_windows + 1, controller.depth)
        scores = self._natural_update.apply_gradients(
            gradients,
            StepSettings(
                step_count, window.delay_windows, round_windows, controller.gain, rates, self._peak_rates
            ),
        )
        if controller.may_restart and window.completed_steps and not all(self._peak_rates):
            controller.choose_exact_training("a trial cannot measure layers whose learning rate is still 0")
        if controller.is_measuring:
            self._meter.add_window(scores, mean_loss, step_count)
            if controller.is_round_complete(self._meter.window_count):
                controller.handle_measurement(
                    *self._meter.finish_round(), window.completed_steps + step_count
                )
        if controller.is_exact:
            self._natural_update.load_state({})
            # The first exact window's activations must already come from the initial weights.
            self._half.load_weights(decode_state(self._initial_state)["client"])
        elif not controller.may_restart:
            self._initial_state = b""
        if not controller.is_measuring:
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

    def _read_rates(self) -> list[float]:
        optimizer = self._half.optimizer
        return [float(group["lr"]) for group in optimizer.param_groups] if optimizer else []

    def _read_limited_rates(self, window: WindowPosition) -> list[float]:
        rates = self._read_rates()
        self._peak_rates = list(map(max, rates, self._peak_rates or rates))
        limit = self._controller.get_rate_limit(window.completed_steps + window.step_count / 2)
        return [min(rate, limit * peak) for rate, peak in zip(rates, self._peak_rates, strict=True)]

    def _step_optimizer(self, gradients: Gradients, rates: list[float] | None) -> None:
        """`rates` replace the parameter groups' own for this step."""
        optimizer = self._half.optimizer
        assert optimizer
        for parameter in self._half.parameters:
            # An optimizer or its hooks may modify a gradient in place, so it gets a copy.
            gradient = gradients.get(parameter)
            parameter.grad = None if gradient is None else torch.empty_like(parameter).copy_(gradient)
        self._half.clip_gradients()
        if rates is None:
            optimizer.step()
            return
        own_rates = [group["lr"] for group in optimizer.param_groups]
        for group, rate in zip(optimizer.param_groups, rates, strict=True):
            group["lr"] = rate
        optimizer.step()
        for group, rate in zip(optimizer.param_groups, own_rates, strict=True):
            group["lr"] = rate
