import numpy as np
import pytest

from gpsl.coordinator.memory import MAX_WINDOW_ACTIVATION_BYTES, TensorSizes, estimate_in_flight_bytes
from gpsl.coordinator.tuning import choose_pipeline_settings
from gpsl.errors import ConfigurationError
from gpsl.settings import PipelineSettings, TrainingSettings

SAMPLE_COUNTS = np.full(900, 33_333)
MLP_SIZES = TensorSizes(136, 16_512, 16_512, 320_000)
RESNET_SIZES = TensorSizes(802_824, 38_000, 38_000, 130_000_000)


def choose_settings(total_steps=117_188, sizes=MLP_SIZES, is_scale_invariant=True, **training):
    return choose_pipeline_settings(
        TrainingSettings(**training), total_steps, SAMPLE_COUNTS, sizes, is_scale_invariant
    )


def test_explicit_values_are_kept():
    settings = choose_settings(window_steps=128, pipeline_depth=16, window_ramp_steps=7, client_lr_power=0.0)
    assert settings == PipelineSettings(128, 16, 7, 0.0)


def test_explicit_window_has_no_ramp_by_default():
    assert choose_settings(window_steps=32).window_ramp_steps == 0


def test_synchronous_settings_use_current_weights_at_every_step():
    settings = choose_settings(window_steps=1, pipeline_depth=1)
    assert [settings.get_window_steps(step) for step in (0, 1, 100_000)] == [1, 1, 1]
    assert [settings.get_weights_version(window) for window in (0, 1, 9)] == [0, 1, 9]


def test_estimate_counts_every_term():
    sizes = TensorSizes(sample_bytes=1, client_weight_bytes=100, client_gradient_bytes=10_000, state_bytes=7)
    window_bytes = 2 * 4 * 8 + 100 + 2 * 10_000 + 7
    assert estimate_in_flight_bytes(4, 3, 8, np.array([5, 0, 9]), sizes) == 3 * window_bytes


@pytest.mark.parametrize("batch_size", [1, 64, 256, 8192])
def test_participant_estimate_is_close_to_sampled_mean(batch_size):
    generator = np.random.default_rng(0)
    counts = generator.lognormal(8, 1.5, 900).astype(np.int64)
    sampled_mean = (generator.multivariate_hypergeometric(counts, batch_size, size=100) > 0).sum(1).mean()
    estimate = estimate_in_flight_bytes(1, 1, batch_size, counts, TensorSizes(0, 0, 1, 0))
    assert estimate == pytest.approx(sampled_mean, rel=0.02, abs=1)


@pytest.mark.parametrize("limit_gib", [1, 4, 64, 1024])
@pytest.mark.parametrize("explicit", [{}, {"window_steps": 1}, {"pipeline_depth": 1}])
def test_automatic_values_fit_both_limits(limit_gib, explicit):
    settings = choose_settings(sizes=RESNET_SIZES, max_in_flight_bytes=limit_gib * 2**30, **explicit)
    window_steps, depth = settings.window_steps, settings.pipeline_depth
    assert (
        estimate_in_flight_bytes(window_steps, depth, 256, SAMPLE_COUNTS, RESNET_SIZES) <= limit_gib * 2**30
    )
    assert window_steps * 256 * RESNET_SIZES.sample_bytes <= MAX_WINDOW_ACTIVATION_BYTES
    assert (settings.max_staleness_steps > 1) or limit_gib == 1


def test_memory_limit_is_inclusive():
    required_bytes = estimate_in_flight_bytes(4, 8, 256, SAMPLE_COUNTS, RESNET_SIZES)
    explicit = {"sizes": RESNET_SIZES, "window_steps": 4, "pipeline_depth": 8}
    assert choose_settings(max_in_flight_bytes=required_bytes, **explicit).max_staleness_steps == 32
    with pytest.raises(ConfigurationError, match=f"need {required_bytes:,} bytes.*Raise training.max_in_f"):
        choose_settings(max_in_flight_bytes=required_bytes - 1, **explicit)


def test_window_above_frame_limit_is_refused():
    with pytest.raises(ConfigurationError, match=r"802,824 bytes per sample.*reduce training.window_steps"):
        choose_settings(sizes=RESNET_SIZES, window_steps=6, max_in_flight_bytes=2**50)


def test_single_step_above_memory_limit_names_batch_size():
    with pytest.raises(ConfigurationError, match=r"reduce training.batch_size"):
        choose_settings(sizes=RESNET_SIZES, max_in_flight_bytes=2**28)


@pytest.mark.parametrize(
    ("total_steps", "is_scale_invariant", "expected"),
    [
        (1_150, True, PipelineSettings(2, 8, 144, 1.0, 64)),
        (5_000, True, PipelineSettings(9, 8, 79, 0.82, 64)),
        (117_188, True, PipelineSettings(228, 8, 65, 0.63, 64)),
        (1_150, False, PipelineSettings(4, 1, 256, 1.0, 2)),
        (5_000, False, PipelineSettings(19, 1, 256, 1.0, 2)),
        (117_188, False, PipelineSettings(256, 1, 256, 1.0, 2)),
    ],
)
def test_automatic_settings_are_those_that_passed_the_accuracy_gate(
    total_steps, is_scale_invariant, expected
):
    assert choose_settings(total_steps, is_scale_invariant=is_scale_invariant) == expected


@pytest.mark.parametrize("total_steps", [1, 127, 128, 511, 512, 1_024, 5_000, 200_000, 10**9])
def test_automatic_staleness_is_bounded_by_run_length(total_steps):
    settings = choose_settings(total_steps)
    assert 1 <= settings.max_staleness_steps <= min(max(1, total_steps // 64), 2048)
    assert 0.5 <= settings.client_lr_power <= 1
    assert settings.get_window_steps(total_steps // 4) == settings.window_steps
    settings = choose_settings(total_steps, is_scale_invariant=False)
    assert 1 <= settings.window_steps <= min(max(1, total_steps // 256), 256)
    assert (settings.pipeline_depth, settings.client_lr_power, settings.get_window_steps(255)) == (1, 1, 1)


@pytest.mark.parametrize(
    ("pool_size", "is_scale_invariant", "expected_shape"),
    [(58_880, True, (7, 8)), (58_880, False, (57, 1)), (256, True, (1, 1)), (256, False, (1, 1))],
)
def test_automatic_staleness_is_bounded_by_epoch_length(pool_size, is_scale_invariant, expected_shape):
    settings = choose_pipeline_settings(
        TrainingSettings(), 46_000, np.array([pool_size]), MLP_SIZES, is_scale_invariant
    )
    assert (settings.window_steps, settings.pipeline_depth) == expected_shape


@pytest.mark.parametrize("is_scale_invariant", [False, True])
@pytest.mark.parametrize(
    ("explicit", "expected"),
    [
        ({"window_steps": 256, "pipeline_depth": 16}, PipelineSettings(256, 16, 0, 0.5, 1)),
        ({"window_steps": 32, "pipeline_depth": 4}, PipelineSettings(32, 4, 0, 0.56, 1)),
        ({"window_steps": 8}, PipelineSettings(8, 2, 0, 0.76, 1)),
        ({"pipeline_depth": 2}, PipelineSettings(228, 2, 33, 0.6, 1)),
    ],
)
def test_explicit_window_or_depth_is_independent_of_the_optimizer(explicit, expected, is_scale_invariant):
    assert choose_settings(is_scale_invariant=is_scale_invariant, **explicit) == expected


@pytest.mark.parametrize("shape", [(1, 1), (3, 2), (5, 4)])
def test_memory_limit_reduces_depth_before_window_length(shape):
    limit = estimate_in_flight_bytes(*shape, 256, SAMPLE_COUNTS, RESNET_SIZES)
    settings = choose_settings(sizes=RESNET_SIZES, max_in_flight_bytes=limit)
    assert (settings.window_steps, settings.pipeline_depth) == shape


def test_one_explicit_value_leaves_the_remaining_staleness_to_the_other():
    assert choose_settings(pipeline_depth=8).window_steps == 57
    assert choose_settings(window_steps=128).pipeline_depth == 2
    assert choose_settings(window_steps=1_000).pipeline_depth == 1
    assert choose_settings(total_steps=100, pipeline_depth=8).window_steps == 1


def test_deep_pipeline_scales_learning_rate_with_square_root():
    assert choose_settings(window_steps=128, pipeline_depth=16).client_lr_power == 0.5
