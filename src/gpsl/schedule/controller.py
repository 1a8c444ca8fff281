"""Chooses the window schedule after each commit, from committed values only.

Rules of the automatic schedule:
- It starts with a trial of about 12 rounds, which ends at a low client-side rate.
- From then on, each round's *risk* says how much the client layers still have to learn. At most 1, it allows
  long windows and an early finish of the client layers.
- Above 1, the rest of the run gets more rounds, the more the higher the risk is.
- Above `MAX_RISK`, the trial has failed: the model restarts from its initial state, and trains exactly.

Under any schedule with a last client-side step, the client-side rate falls to 0 there, and later windows have
no backward phase. The constants were measured in journal/automatic-schedule.md.
"""

from typing import Literal

import msgspec
import numpy as np

from gpsl.settings import PipelineSettings, WindowSchedule

MAX_STALENESS_FRACTION = 0.2
STALENESS_PLAN = (
    (0, 0.0025),
    (0.039, 0.0065),
    (0.04, 0.015),
    (0.083, 0.015),
    (0.084, 0.055),
    (0.32, MAX_STALENESS_FRACTION),
)
"""Pairs of the step at which a round starts and its staleness, both as shares of the run."""
RATE_PLAN = ((0.018, 1.0), (0.028, 0.15), (0.07, 0.15), (0.071, 0.7))
"""The same for the client-side rate. At a low rate, overshoot no longer hides what is left to learn."""
DRIFT_FRACTION = 0.04
"""Until this share of the run, every model drifts."""
TRIAL_FRACTION = 0.065
LAST_FAILURE_FRACTION = 0.1
"""After this share of the run, exact training could no longer make up for the steps of the trial."""
EARLY_FINISH_FRACTION = 0.7

RESIDUAL_LIMIT = 0.02
LOW_LOSS = 0.2
"""Below this training loss, the residual's limit falls in proportion to the loss."""
RESIDUAL_FRACTION = 0.055
"""Before this share of the run, the residual's limit is higher, by the cube of the ratio."""
DRIFT_LIMIT = 0.075
MAX_RISK = 2.2

CAUTIOUS_ROUND_COUNT = 128
"""The rounds for the rest of the run are this many times the square of the risk."""
CAUTIOUS_DEPTH = 2
CAUTIOUS_GAIN_FACTOR = 0.3
OVERRUN_FACTOR = 1.25
MIN_STALENESS = 4


class ControllerState(msgspec.Struct):
    client_training_steps: int | None
    """The client layers train for this many steps. None: until the end, at the scheduler's own rate."""
    mode: Literal["fast", "cautious", "exact"] = "fast"
    staleness: int = 1
    reason: str = "a trial measures what the client layers tolerate"
    is_trial_final: bool = False
    """Whether it is too late to restart. That stays so if the run becomes longer."""


class ScheduleController:
    def __init__(self, pipeline: PipelineSettings, total_steps: int) -> None:
        self._pipeline = pipeline
        self._total_steps = total_steps
        self.state = ControllerState(
            pipeline.client_training_steps, staleness=plan_staleness(pipeline, total_steps, 0)
        )
        if not pipeline.is_automatic:
            return
        if pipeline.max_staleness_steps < MIN_STALENESS:
            self.choose_exact_training(
                "a trial needs more steps, more memory, a smaller client half or no early stopping"
            )
        elif last_step := pipeline.client_training_steps:
            self.state.client_training_steps = min(last_step, round(EARLY_FINISH_FRACTION * total_steps))

    @property
    def is_exact(self) -> bool:
        return self.state.mode == "exact" or self._pipeline.max_staleness_steps == 1

    @property
    def is_measuring(self) -> bool:
        return self._pipeline.is_automatic and self.state.mode == "fast"

    @property
    def may_restart(self) -> bool:
        return self.is_measuring and not self.state.is_trial_final

    @property
    def depth(self) -> int:
        depth = self._pipeline.pipeline_depth
        return {"fast": depth, "cautious": min(depth, CAUTIOUS_DEPTH), "exact": 1}[self.state.mode]

    @property
    def gain(self) -> float:
        return self._pipeline.client_lr_gain * (CAUTIOUS_GAIN_FACTOR if self.state.mode == "cautious" else 1)

    def is_round_complete(self, window_count: int) -> bool:
        """A round spans the delay of a full pipeline, and has at least two windows to compare."""
        return window_count >= max(2, self.depth)

    def choose_exact_training(self, reason: str) -> None:
        self.state = ControllerState(None, "exact", reason=f"exact training: {reason}")

    def extend_client_training(self, completed_steps: int, previous_total_steps: int) -> None:
        """In a run that has become longer, the client layers train in the same share of the added steps."""
        last_step, added_steps = self.state.client_training_steps, self._total_steps - previous_total_steps
        if last_step is not None and added_steps > 0:
            share = min(1.0, last_step / previous_total_steps)
            self.state.client_training_steps = max(last_step, completed_steps) + round(share * added_steps)

    def handle_overrun(self, completed_steps: int) -> None:
        """Let finished client layers train again in a run that new samples have made longer than planned."""
        last_step = self.state.client_training_steps
        if self._pipeline.is_automatic and last_step and completed_steps > max(last_step, self._total_steps):
            last_step = round(OVERRUN_FACTOR * completed_steps)
            staleness = max(1, (last_step - completed_steps) // CAUTIOUS_ROUND_COUNT)
            self.state = ControllerState(last_step, "cautious", staleness, "the run is longer than planned")

    def get_rate_limit(self, step: float) -> float:
        """Return the limit on the client-side rate at `step`, as a fraction of the highest rate so far."""
        last_step = self.state.client_training_steps
        limit = 1.0 if last_step is None else min(1.0, max(0.0, 2 * (1 - step / last_step)))
        return min(limit, _interpolate(RATE_PLAN, step / self._total_steps)) if self.is_measuring else limit

    def handle_measurement(
        self, residual_loss: float, drift: float, mean_loss: float, completed_steps: int
    ) -> None:
        state, progress = self.state, completed_steps / self._total_steps
        risk = _compute_risk(residual_loss, drift, mean_loss, progress)
        reason = f"the risk was {risk:.2g} at step {completed_steps:,}"
        state.is_trial_final |= progress >= LAST_FAILURE_FRACTION
        if risk > MAX_RISK and self.may_restart:
            self.choose_exact_training(
                f"the client layers have much to learn, so the model restarted; {reason}"
            )
        elif risk > 1 and progress >= TRIAL_FRACTION:
            round_count = CAUTIOUS_ROUND_COUNT * min(risk, MAX_RISK) ** 2
            staleness = max(1, round((self._total_steps - completed_steps) / round_count))
            last_step = max(self._pipeline.client_training_steps or 0, state.client_training_steps or 0)
            reason = f"the client layers need more rounds; {reason}"
            self.state = ControllerState(last_step or None, "cautious", staleness, reason)
        else:
            state.staleness = plan_staleness(
                self._pipeline, self._total_steps, completed_steps + state.staleness
            )
            if progress >= TRIAL_FRACTION:
                state.reason = f"the client layers have little left to learn; {reason}"

    def get_schedule(self, completed_steps: int) -> WindowSchedule:
        pipeline, state = self._pipeline, self.state
        window_steps, depth, reason = pipeline.window_steps, self.depth, ""
        if pipeline.is_automatic:
            window_steps, reason = min(window_steps, max(1, round(state.staleness / depth))), state.reason
        last_step = state.client_training_steps
        # The first schedule plans all windows in flight, and a later one only the last.
        planned_steps = completed_steps and completed_steps + (depth - 1) * window_steps
        if last_step is None or planned_steps < last_step:
            return WindowSchedule(window_steps, depth, True, reason)
        reason = f"the client layers finish training at step {last_step:,}"
        if completed_steps < last_step:  # A deeper prefetch would run on weights that are not final.
            return WindowSchedule(window_steps, depth, False, reason)
        return WindowSchedule(pipeline.window_steps, max(depth, pipeline.prefetch_depth), False, reason)


def plan_staleness(pipeline: PipelineSettings, total_steps: int, first_step: int) -> int:
    """Return the staleness of the round that starts at `first_step`, while the risk stays at most 1."""
    staleness = round(_interpolate(STALENESS_PLAN, first_step / total_steps) * total_steps)
    return max(1, min(staleness, pipeline.max_staleness_steps))


def _compute_risk(residual_loss: float, drift: float, mean_loss: float, progress: float) -> float:
    residual_limit = RESIDUAL_LIMIT * max(1.0, RESIDUAL_FRACTION / progress) ** 3
    if 0 < mean_loss < LOW_LOSS:
        residual_limit *= mean_loss / LOW_LOSS
    return max(residual_loss / residual_limit, drift / DRIFT_LIMIT if progress >= DRIFT_FRACTION else 0, 0)


def _interpolate(plan: tuple[tuple[float, float], ...], progress: float) -> float:
    shares, values = zip(*plan, strict=True)
    return float(np.interp(progress, shares, values))
