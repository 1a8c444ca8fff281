from types import SimpleNamespace

from gpsl.schedule.speed import WINDOW_STEPS, Speed
from gpsl.schedule.windows import RunLength
from gpsl.settings import PipelineSettings, WindowSchedule
from gpsl.simulation.progress import describe_speed, format_rate


def test_low_rate_is_not_rounded_to_zero():
    assert [format_rate(rate) for rate in (0.0123, 1234.56)] == ["0.012 steps/s", "1,234.6 steps/s"]


def test_eta_without_a_backward_phase_follows_the_measured_rate():
    speed = Speed(RunLength(256, 30_000_000, 117_188), 250.0, 768, 1e-4, 1e-4, [3.0] * len(WINDOW_STEPS))
    run = SimpleNamespace(
        pipeline=PipelineSettings(256, 458),
        schedule=WindowSchedule(256, 458, trains_client=False),
        phase="training",
        committed_steps=87_188,
    )
    status = SimpleNamespace(run=run, leader=SimpleNamespace(speed=speed))
    assert describe_speed(status) == ["250.0 steps/s", "ETA 0:02:00"]
