"""Chooses the window schedule after each commit, from committed values only.

Rules of the automatic schedule:
- It starts exact. After each round of windows it compares the *risk* with `MAX_RISK`. The risk is what the
  client layers still have to learn, times the share of the run that is over: an early loss can be made up.
- Well below the limit, the staleness grows. Above the limit, it halves.
- If it is less than `MIN_STALENESS` and cannot grow, the rest of the run is exact.
- The client-side rate falls while the rounds overshoot.
- Once the client layers have stopped advancing, they finish early, unless the optimizer is SGD.

Under any schedule with a last client-side step, the client-side rate falls to 0 there, and later windows have
no backward phase. The constants were measured in journal/automatic-schedule.md.
"""

import msgspec

from gpsl.settings import PipelineSettings, WindowSchedule

MAX_RISK = 0.025
LONG_RUN_STEPS = 100_000
LOW_LOSS = 0.4
"""Below this training loss, the residual counts in proportion to the loss."""
DRIFT_WEIGHT = 4.0
RATE_DECREASE = 0.7
RATE_INCREASE = 1.4
MIN_RATE_FACTOR = 0.05
MIN_STALENESS = 4
PROBE_FRACTION = 1 / 256
"""The staleness is at most the number of completed steps, or this share of the run."""
SETTLED_ROUND_COUNT = 2
EARLIEST_FINISH_FRACTION = 0.65


def get_length_factor(total_steps: int) -> float:
    """Return the factor on the risk limit. A short run cannot make up for as much."""
    return min(1.0, total_steps / LONG_RUN_STEPS)


def is_round_complete(window_count: int, delay_windows: int) -> bool:
    """A round spans the delay of its last window, and has at least two windows to compare."""
    return window_count > max(1, delay_windows)


class ControllerState(msgspec.Struct):
    client_training_steps: int | None
    """The client layers train for this many steps. None: until the end, at the scheduler's own rate."""
    staleness: int = 1
    reason: str = "measuring what the client layers tolerate"
    is_exact: bool = False
    """Whether the rest of the run is ordinary training."""
    settled_rounds: int = 0
    rate_factor: float = 1.0
    """It falls after each round that overshoots, and recovers after each that advances."""


class ScheduleController:
    def __init__(self, pipeline: PipelineSettings, total_steps: int, is_sgd: bool = False) -> None:
        self._pipeline = pipeline
        self._is_sgd = is_sgd
        self._total_steps = total_steps
        self.state = ControllerState(pipeline.client_training_steps)
        if pipeline.is_automatic and pipeline.max_staleness_steps < MIN_STALENESS:
            self.choose_exact_training(
                "the run has too few steps, samples for each client-side parameter, or memory for staleness"
            )

    @property
    def is_measuring(self) -> bool:
        return self._pipeline.is_automatic and not self.state.is_exact

    def choose_exact_training(self, reason: str) -> None:
        self.state = ControllerState(None, reason=f"exact training: {reason}", is_exact=True)

    def extend_client_training(self, completed_steps: int, previous_total_steps: int) -> None:
        """In a run that has become longer, the client layers train in the same share of the added steps."""
        last_step, added_steps = self.state.client_training_steps, self._total_steps - previous_total_steps
        if last_step is not None and added_steps > 0:
            share = min(1.0, last_step / previous_total_steps)
            self.state.client_training_steps = max(last_step, completed_steps) + round(share * added_steps)

    def get_rate_limit(self, step: float) -> float:
        """Return the limit on the client-side rate at `step`, as a fraction of the highest rate so far."""
        last_step = self.state.client_training_steps
        return 1.0 if last_step is None else min(1.0, max(0.0, 2 * (1 - step / last_step)))

    def handle_measurement(
        self, residual_loss: float, drift: float, mean_loss: float, completed_steps: int
    ) -> None:
        state, max_staleness = self.state, self._pipeline.max_staleness_steps
        max_risk = MAX_RISK * get_length_factor(self._total_steps)
        if state.staleness > self._pipeline.pipeline_depth:
            change = RATE_INCREASE if drift > 0 else RATE_DECREASE
            state.rate_factor = min(1.0, max(MIN_RATE_FACTOR, state.rate_factor * change))
        if 0 < mean_loss < LOW_LOSS:
            residual_loss *= LOW_LOSS / mean_loss
        risk = max(residual_loss, DRIFT_WEIGHT * drift) * min(1.0, completed_steps / self._total_steps)
        is_settled = drift < 0 and state.staleness == max_staleness and risk <= max_risk
        state.settled_rounds = state.settled_rounds + 1 if is_settled else 0
        if state.settled_rounds >= SETTLED_ROUND_COUNT and state.client_training_steps and not self._is_sgd:
            last_step = max(2 * completed_steps, round(EARLIEST_FINISH_FRACTION * self._total_steps))
            state.client_training_steps = min(state.client_training_steps, last_step)
        reason = f"the risk was {risk:.2g} at step {completed_steps:,}, and its limit is {max_risk:.2g}"
        if risk > max_risk:
            state.staleness, state.reason = state.staleness // 2, reason
        elif risk < max_risk / 2:
            limit = min(max_staleness, max(completed_steps, int(PROBE_FRACTION * self._total_steps)))
            staleness = min(limit, state.staleness * (4 if risk < max_risk / 16 else 2))
            if staleness > state.staleness:
                state.staleness, state.reason = staleness, reason
        if risk >= max_risk / 2 and state.staleness < MIN_STALENESS:
            self.choose_exact_training(f"the client layers have much to learn; {reason}")

    def get_schedule(self, completed_steps: int) -> WindowSchedule:
        pipeline, state = self._pipeline, self.state
        window_steps, depth, reason = pipeline.window_steps, pipeline.pipeline_depth, ""
        if pipeline.is_automatic:
            depth = min(depth, state.staleness)
            window_steps, reason = min(window_steps, round(state.staleness / depth)), state.reason
        last_step = state.client_training_steps
        # The first schedule plans all windows in flight, and a later one only the last.
        planned_steps = completed_steps and completed_steps + (depth - 1) * window_steps
        if last_step is None or planned_steps < last_step:
            return WindowSchedule(window_steps, depth, True, reason)
        reason = f"the client layers finish training at step {last_step:,}"
        if completed_steps < last_step:  # A deeper prefetch would run on weights that are not final.
            return WindowSchedule(window_steps, depth, False, reason)
        return WindowSchedule(pipeline.window_steps, max(depth, pipeline.prefetch_depth), False, reason)
