import numpy as np
import pytest
from msgspec.structs import replace

from gpsl.errors import ConfigurationError
from gpsl.schedule.limits import choose_pipeline_settings, create_controller
from gpsl.schedule.memory import TensorSizes, estimate_in_flight_bytes
from gpsl.settings import PipelineSettings, TrainingSettings

SAMPLE_COUNTS = np.full(900, 33_333)
MLP_SIZES = TensorSizes(136, 16_512, 16_512, 320_000, 22_542, cut_value_count=32)
RESNET_SIZES = TensorSizes(802_824, 38_000, 38_000, 130_000_000, 11_000_000, cut_value_count=200_704)


def choose_settings(total_steps=117_188, sizes=MLP_SIZES, sample_counts=SAMPLE_COUNTS, **training):
    """The schedule is automatic unless `training` has explicit windows."""
    training.setdefault("automatic_schedule", training.keys().isdisjoint(("window_steps", "pipeline_depth")))
    return choose_pipeline_settings(TrainingSettings(**training), total_steps, sample_counts, sizes)


@pytest.mark.parametrize("sizes", [MLP_SIZES, RESNET_SIZES])
def test_default_is_exact_training_with_the_optimizer_of_the_task(sizes):
    settings = choose_pipeline_settings(TrainingSettings(), 117_188, SAMPLE_COUNTS, sizes)
    assert settings == choose_settings(sizes=sizes, window_steps=1, pipeline_depth=1)
    assert (settings.max_staleness_steps, settings.is_integrated, settings.trial) == (1, False, False)


def test_explicit_values_are_kept():
    settings = choose_settings(window_steps=128, pipeline_depth=16, window_ramp_steps=7, client_lr_power=0.0)
    assert settings == PipelineSettings(128, 16, 7, 0.0)


def test_explicit_window_has_no_ramp_by_default():
    assert choose_settings(window_steps=32).window_ramp_steps == 0


def test_synchronous_settings_use_current_weights_at_every_step():
    settings = choose_settings(window_steps=1, pipeline_depth=1)
    assert [settings.get_window_steps(step) for step in (0, 1, 100_000)] == [1, 1, 1]
    assert settings.max_staleness_steps == 1


def test_estimate_counts_every_term():
    sizes = TensorSizes(sample_bytes=1, client_weight_bytes=100, client_gradient_bytes=10_000, state_bytes=7)
    span_bytes = 4 * 8 + 2 * 20_000
    window_bytes = span_bytes + 4 * span_bytes // 512 + 100 + 7  # Three gateways and the trainer map it.
    assert estimate_in_flight_bytes(4, 3, 8, np.array([5, 0, 9]), sizes) == 3 * window_bytes + 2 * 20_000


@pytest.mark.parametrize("batch_size", [1, 64, 256, 8192])
def test_participant_estimate_is_close_to_sampled_mean(batch_size):
    generator = np.random.default_rng(0)
    counts = generator.lognormal(8, 1.5, 900).astype(np.int64)
    sampled_mean = (generator.multivariate_hypergeometric(counts, batch_size, size=100) > 0).sum(1).mean()
    estimate = estimate_in_flight_bytes(1, 0, batch_size, counts, TensorSizes(0, 0, 1, 0)) / 2
    assert estimate == pytest.approx(sampled_mean, rel=0.02, abs=1)


@pytest.mark.parametrize("limit_gib", [1, 4, 64, 1024])
@pytest.mark.parametrize("explicit", [{}, {"window_steps": 1}, {"pipeline_depth": 1}])
def test_automatic_values_fit_the_memory_limit(limit_gib, explicit):
    settings = choose_settings(sizes=RESNET_SIZES, max_in_flight_bytes=limit_gib * 2**30, **explicit)
    window_steps, depth = settings.window_steps, settings.pipeline_depth
    assert (
        estimate_in_flight_bytes(window_steps, depth, 256, SAMPLE_COUNTS, RESNET_SIZES) <= limit_gib * 2**30
    )
    assert (settings.max_staleness_steps > 1) or limit_gib == 1 or explicit


def test_memory_limit_is_inclusive():
    required_bytes = estimate_in_flight_bytes(4, 8, 256, SAMPLE_COUNTS, RESNET_SIZES)
    explicit = {"sizes": RESNET_SIZES, "window_steps": 4, "pipeline_depth": 8}
    assert choose_settings(max_in_flight_bytes=required_bytes, **explicit).max_staleness_steps == 32
    with pytest.raises(ConfigurationError, match=f"need {required_bytes:,} bytes.*Raise training.max_in_f"):
        choose_settings(max_in_flight_bytes=required_bytes - 1, **explicit)


def test_only_memory_limits_a_window():
    assert choose_settings(sizes=RESNET_SIZES, window_steps=64, max_in_flight_bytes=2**36).window_steps == 64


def test_state_above_its_limit_is_refused_with_any_memory():
    assert choose_settings(sizes=TensorSizes(64, 64, 64, 4 * 2**30), max_in_flight_bytes=2**40)
    with pytest.raises(ConfigurationError, match="5,368,709,120 bytes, above the limit of 4,294,967,296"):
        choose_settings(sizes=TensorSizes(64, 64, 64, 5 * 2**30), max_in_flight_bytes=2**40)


def test_single_step_above_memory_limit_names_batch_size():
    with pytest.raises(ConfigurationError, match=r"reduce training.batch_size"):
        choose_settings(sizes=RESNET_SIZES, max_in_flight_bytes=2**27)


@pytest.mark.parametrize(
    ("total_steps", "expected"), [(1, 1), (9_999, 124), (18_400, 3680), (117_188, 23_432)]
)
def test_automatic_staleness_is_bounded_by_run_length(total_steps, expected):
    settings = choose_settings(total_steps)
    assert settings.is_automatic and (settings.client_update == "integrated") == (expected > 1)
    assert settings.max_staleness_steps == expected


@pytest.mark.parametrize(("pool_size", "expected_shape"), [(117_760, (115, 2)), (256, (1, 1))])
def test_automatic_staleness_is_bounded_by_epoch_length(pool_size, expected_shape):
    settings = choose_settings(46_000, sample_counts=np.array([pool_size]))
    assert (settings.window_steps, settings.pipeline_depth) == expected_shape


def test_larger_client_half_gets_more_rounds_unless_the_server_half_dominates():
    def choose_factor(cut_value_count, server_parameter_count):
        sizes = replace(
            MLP_SIZES, cut_value_count=cut_value_count, server_parameter_count=server_parameter_count
        )
        return choose_settings(sizes=sizes).round_factor

    assert choose_factor(32, 10**4) == 1 < choose_factor(64, 40_000) < choose_factor(128, 40_000)
    assert (
        choose_factor(10**5, 10**7) == 3.5 < choose_factor(10**5, 40_000) < choose_factor(10**5, 30_000) < 8
    )


@pytest.mark.parametrize(
    "options",
    [
        {"trial": False},
        {"early_stopping_metric": "loss"},
        {"max_in_flight_bytes": 2**28},
        {"sizes": replace(MLP_SIZES, server_parameter_count=8255)},
    ],
)
def test_run_without_a_trial_gets_the_ordinary_staleness(options):
    settings = choose_settings(**options)
    assert (settings.trial, settings.max_staleness_steps) == (False, 1464)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"client_update": "optimizer"}, "training.client_update"),
        ({"client_lr_power": 0.5}, "training.client_lr_power"),
        ({"sizes": replace(MLP_SIZES, has_plain_client_optimizer=False)}, "not a plain Adam"),
    ],
)
def test_automatic_schedule_is_exact_without_the_integrated_update(options, cause):
    settings = choose_settings(**options)
    assert (settings.client_update, settings.max_staleness_steps, settings.trial) == ("optimizer", 1, False)
    assert cause in settings.limit_reason


@pytest.mark.parametrize(
    "options",
    [
        {"client_update": "natural"},
        {"client_lr_gain": 5},
        {"client_update": "integrated", "client_lr_power": 1},
    ],
)
def test_update_that_cannot_be_used_is_refused(options):
    with pytest.raises(ConfigurationError, match=r"training.client_update"):
        choose_settings(**options)


def test_exact_training_needs_no_memory_for_the_integrated_update():
    sizes = replace(MLP_SIZES, state_bytes=5 * 2**30, integrator_state_bytes=3 * 2**30)
    assert choose_settings(sizes=sizes).max_staleness_steps == 1
    with pytest.raises(ConfigurationError, match="above the limit"):
        choose_settings(sizes=sizes, window_steps=2)


def test_large_client_half_trains_exactly_where_little_staleness_is_safe():
    sizes = replace(MLP_SIZES, client_gradient_bytes=10**6, server_parameter_count=10**7)
    assert "too short" in choose_settings(2000, sizes).limit_reason
    assert choose_settings(3400, sizes).max_staleness_steps == 12


@pytest.mark.parametrize("server_parameter_count", [19_500, 240_000])
def test_large_client_half_with_a_seventh_of_the_parameters_trains_exactly(server_parameter_count):
    transformer = TensorSizes(3080, 164_000, 164_000, 10**6, server_parameter_count, cut_value_count=768)
    settings = choose_settings(sizes=transformer)
    assert (settings.max_staleness_steps, settings.is_integrated) == (1, False)


@pytest.mark.parametrize(("rate", "staleness"), [(0, 1464), (1e-4, 160), (1e-3, 16), (2e-3, 1)])
def test_rate_limits_the_staleness(rate, staleness):
    pipeline = choose_settings(sizes=replace(MLP_SIZES, client_learning_rate=rate), trial=False)
    schedule = create_controller(pipeline, 117_188).get_schedule(100_000)
    assert schedule.window_steps * schedule.pipeline_depth == staleness
    assert pipeline.is_integrated == (staleness > 1)


@pytest.mark.parametrize("is_sgd", [False, True])
def test_trial_with_ten_times_the_samples_gets_over_twice_the_rounds(is_sgd):
    sizes = replace(MLP_SIZES, has_sgd_client_optimizer=is_sgd)
    small, large = (choose_settings(sizes=sizes, batch_size=batch_size) for batch_size in (256, 2560))
    assert small.trial and large.trial
    assert 2 < large.trial_round_factor / small.trial_round_factor < 3


def test_trial_keeps_its_depth_under_a_memory_limit():
    settings = choose_settings(max_in_flight_bytes=2**29)
    assert (settings.trial, settings.pipeline_depth) == (True, 8)


def test_no_staleness_is_spent_beyond_the_longest_stall():
    sizes = TensorSizes(2**20, 1000, 1000, 1000, 1000)  # A step takes at least 0.2 s at 10 Gbit/s.
    assert 100 < choose_settings(sizes=sizes, max_in_flight_bytes=2**50).max_staleness_steps <= 140


@pytest.mark.parametrize(
    ("explicit", "expected"),
    [
        ({"window_steps": 256, "pipeline_depth": 16}, (256, 16, 0.5)),
        ({"window_steps": 32, "pipeline_depth": 4}, (32, 4, 0.56)),
        ({"window_steps": 8}, (8, 1, 0.76)),
        ({"pipeline_depth": 2}, (1, 2, 1.0)),
    ],
)
def test_explicit_schedule_trains_the_client_layers_to_the_end(explicit, expected):
    settings = choose_settings(**explicit)
    assert (settings.window_steps, settings.pipeline_depth, settings.client_lr_power) == expected
    assert (settings.is_automatic, settings.client_update, settings.client_training_steps) == (
        False,
        "integrated",
        None,
    )


def test_only_memory_limits_the_prefetch_after_the_client_layers_finish():
    explicit = {"window_steps": 512, "pipeline_depth": 8, "client_training_fraction": 0.5}
    settings = choose_settings(max_in_flight_bytes=2**31, **explicit)
    assert settings.client_training_steps == 58_594
    assert 8 < settings.prefetch_depth < 229
    assert choose_settings(max_in_flight_bytes=2**40, **explicit).prefetch_depth == 229


@pytest.mark.parametrize("shape", [(1, 1), (3, 2), (8, 2)])
def test_memory_limit_reduces_depth_before_window_length(shape):
    limit = estimate_in_flight_bytes(*shape, 256, SAMPLE_COUNTS, RESNET_SIZES)
    settings = choose_settings(sizes=RESNET_SIZES, max_in_flight_bytes=limit)
    assert (settings.window_steps, settings.pipeline_depth) == shape


def test_deep_pipeline_scales_learning_rate_with_square_root():
    assert choose_settings(window_steps=128, pipeline_depth=16).client_lr_power == 0.5


@pytest.mark.parametrize("state_gb", [0.1, 0.6, 1.0, 3.0])
def test_large_state_leaves_a_frozen_run_windows_of_several_steps(state_gb):
    sizes = TensorSizes(32_000, 10**6, 0, int(state_gb * 10**9))
    training = TrainingSettings()
    pipeline = choose_pipeline_settings(training, 100_000, SAMPLE_COUNTS, sizes)
    window_bytes = pipeline.window_steps * training.batch_size * sizes.sample_bytes
    assert pipeline.window_steps >= 16 and pipeline.max_staleness_steps >= 4096
    assert 3 * window_bytes + sizes.state_bytes < training.max_in_flight_bytes
