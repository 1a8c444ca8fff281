"""The ETA of runs whose staleness grows, with rounds of a known duration."""

import numpy as np
import pytest

from gpsl.schedule import eta
from gpsl.schedule.client_speed import ClientSpeedMeter
from gpsl.schedule.forecast import forecast_windows
from gpsl.schedule.speed import WINDOW_STEPS, Speed, SpeedMeter
from gpsl.schedule.windows import RunLength
from gpsl.settings import PipelineSettings

SAMPLE_COUNTS = np.full(200, 3200)
LENGTH = RunLength(32, 640_000, 20_000)
IS_SLOW = np.arange(200) == 0
RAMP = PipelineSettings(1000, 1, window_ramp_steps=20)


def list_relative_etas(
    pipeline, step_s=0.0, client_s=0.0, leader_s=0.0, stall_s=0.0, fixed_s=0.0, actual=None
):
    """Return the ETAs after the first minute and before the last fifth, divided by the remaining times.

    Clients take `client_s` for a sample and `fixed_s` for a window. `leader_s` delays all for each step.
    """
    rng, meter, now, completed_steps, etas = np.random.default_rng(0), SpeedMeter(), 0.0, 0, []
    for index, window in enumerate(forecast_windows(LENGTH, actual or pipeline)):
        counts = np.bincount(rng.integers(200, size=32 * window.step_count), minlength=200)
        clients = np.flatnonzero(counts)
        times_s = 0.2 + window.step_count * leader_s + (fixed_s + counts * client_s)[clients]
        times_s += stall_s * (rng.random(len(clients)) < 0.003)
        requested_at, now = now, now + times_s.max() + step_s * window.step_count
        for client, duration_s in zip(clients.tolist(), times_s.tolist(), strict=True):
            meter.clients.add_reply(index, client, counts[client], duration_s)
        meter.add_window(index, requested_at, now, window.step_count, step_s)
        completed_steps += window.step_count
        if now > 60 and (speed := meter.estimate_speed(LENGTH, SAMPLE_COUNTS)):
            etas.append((now, eta.estimate_remaining_s(speed, pipeline, completed_steps)))
    ratios = [remaining_s / (now - time) for time, remaining_s in etas if time < 0.8 * now]
    assert len(ratios) > 10
    return np.array(ratios)


@pytest.mark.parametrize(
    "costs", [{"step_s": 0.03}, {"client_s": 0.6 * IS_SLOW}, {"leader_s": 0.03}, {"stall_s": 4}], ids=str
)
def test_eta_of_a_ramp_is_within_a_factor_of_2_for_each_bottleneck(costs):
    ratios = list_relative_etas(RAMP, **costs)
    assert ratios.min() > 0.5 and ratios.max() < 2


def test_slow_client_is_found_while_stalls_dominate_the_rounds():
    assert list_relative_etas(RAMP, client_s=0.6 * IS_SLOW, stall_s=4)[25:] == pytest.approx(1, rel=0.4)


def test_time_per_sample_of_all_clients_is_known_before_the_windows_grow():
    ratios = list_relative_etas(RAMP, client_s=0.6, stall_s=20)
    assert ratios.min() > 0.5 and ratios.max() < 2


def test_time_of_a_slow_client_for_each_window_is_not_extrapolated():
    assert list_relative_etas(RAMP, fixed_s=1 + 4 * IS_SLOW).max() < 1.4


def test_growing_delay_of_a_shared_host_is_no_time_per_sample():
    meter, sizes = ClientSpeedMeter(), 1 + np.arange(200) ** 2 // 500
    for window in range(10):
        for client, size in enumerate(sizes):
            meter.add_reply(window, client, size * (10 + window), 1 if client % 20 else 3 + window)
        meter.finish_window(window)
    assert meter.estimate_step_s(32, 1.0) == 0


def test_run_after_a_failed_trial_has_all_rounds_of_the_ramp():
    pipeline = PipelineSettings(500, 8, is_automatic=True, trial=True, round_factor=1)
    speed = Speed(LENGTH, 10, 56, 0, 0, [1.0] * len(WINDOW_STEPS))
    assert eta.estimate_remaining_s(speed, pipeline, 56) < 30
    window_count = len(list(forecast_windows(LENGTH, pipeline)))
    assert eta.estimate_successor_s(speed, pipeline) == pytest.approx(window_count / 2, abs=1)


def test_eta_follows_a_staleness_below_the_forecast():
    ratios = list_relative_etas(PipelineSettings(400, 1), stall_s=4, actual=PipelineSettings(100, 1))
    assert ratios == pytest.approx(1, rel=0.4)


def test_rest_of_a_long_run_is_extrapolated(monkeypatch):
    monkeypatch.setattr(eta, "MAX_FORECAST_WINDOWS", 10)
    assert list_relative_etas(PipelineSettings(200, 1), step_s=3) == pytest.approx(1)


def test_round_spans_the_pipeline_and_excludes_a_pause():
    meter = SpeedMeter()
    for start in (0, 1000):
        for index in range(9):
            meter.add_window(index, start + index - 4, start + index, 10, 0.0)
        meter.discard_round()
    speed = meter.estimate_speed(LENGTH, SAMPLE_COUNTS)
    assert (speed.round_steps, speed.steps_per_second) == (40, 10)
    assert eta.estimate_remaining_s(speed, PipelineSettings(10, 4), 1000) == pytest.approx(1900)
