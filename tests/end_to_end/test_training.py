"""A real cluster against the sampling library and plain PyTorch."""

import pytest

from gpsl.ledger import commands
from gpsl.sampling import iterate_batches
from tests.end_to_end.cluster import BATCH_SIZE, SAMPLE_COUNTS
from tests.training.reference import (
    assert_weights_close,
    list_window_lengths,
    load_batches,
    split_into_windows,
    train_pipelined,
    train_unsplit,
)
from tests.training.tasks import TRAINER_METHOD_NAMES, VARIANTS, build_task

WIRE_VARIANTS = ("cnn", "frozen_client", "parameterless_client", "sparse_embedding", "dict_inputs")
"""These differ in their messages. test_trainer.py trains every variant without a cluster."""


def list_rows(batches):
    return [
        list(zip(b.epochs.tolist(), b.clients.tolist(), b.indices.tolist(), strict=True)) for b in batches
    ]


@pytest.mark.parametrize(
    ("sample_counts", "epochs"),
    [
        ([0, 1, 48, 20, 11, 0], 3),
        ([0, 1, 48, 20, 11, 1], 3),
        pytest.param([0, 1, 48, 20, 10, 0], 3, marks=pytest.mark.slow),
        ([2, 1, 0, 1, 3, 1], 3),
        pytest.param([2, 1, 0, 1, 4, 1], 9, marks=pytest.mark.slow),
        pytest.param([0, 0, 0, 0, 0, 15], 9, marks=pytest.mark.slow),
    ],
    ids=["remainder_0", "remainder_1", "remainder_7", "pool_of_b", "pool_of_b_plus_1", "one_client"],
)
def test_cluster_commits_the_batches_of_the_library(cluster, sample_counts, epochs):
    result = cluster.train({"sample_counts": sample_counts}, epochs=epochs, seed=5, window_steps=3)
    assert result.steps == list_rows(iterate_batches(sample_counts, BATCH_SIZE, epochs, seed=5))
    assert len(result.steps) == -(-epochs * sum(sample_counts) // BATCH_SIZE)


def test_windows_span_slot_blocks(cluster):
    sample_counts = [42_000, 1, 0, 20_000, 5_000, 3_001]
    result = cluster.train({"sample_counts": sample_counts}, batch_size=5000, window_steps=3)
    assert len(result.list_commands(commands.DrawBlock)) == 2
    assert result.steps == list_rows(iterate_batches(sample_counts, 5000))


@pytest.mark.parametrize(
    "variant",
    [pytest.param(name, marks=[pytest.mark.slow] * (name not in WIRE_VARIANTS)) for name in VARIANTS],
)
def test_synchronous_run_equals_plain_pytorch(cluster, variant):
    config = {"variant": variant, "sample_counts": [0, 1, 30, 9, 7, 4], "scheduler": "cosine"}
    config["optimizer"] = "sgd" if variant == "sparse_embedding" else "adamw"
    result = cluster.train(config, epochs=2, window_steps=1, pipeline_depth=1)
    task = build_task(config)
    batches = load_batches(task, iterate_batches(config["sample_counts"], BATCH_SIZE, epochs=2))
    assert_weights_close(result.weights, train_unsplit(task, batches))


@pytest.mark.parametrize(
    ("config", "window_steps", "depth", "ramp_steps", "client_lr_power", "chunk_size"),
    [
        ({"optimizer": "adamw", "scheduler": "sequential"}, 6, 3, 5, 0.5, None),
        ({"optimizer": "momentum", "scheduler": "one_cycle", "variant": "cnn"}, 4, 2, 0, 1.0, 3),
        pytest.param(
            {"scheduler": "multi_step", "has_ids": True}, 1, 7, 0, 0.5, None, marks=pytest.mark.slow
        ),
        pytest.param({"optimizer": "adamw"}, 64, 4, 0, 0.0, 1, marks=pytest.mark.slow),
    ],
    ids=["ramp", "cnn_in_chunks", "depth_only", "window_longer_than_an_epoch"],
)
def test_pipelined_run_equals_the_reference(
    cluster, config, window_steps, depth, ramp_steps, client_lr_power, chunk_size
):
    result = cluster.train(
        config,
        epochs=2,
        window_steps=window_steps,
        pipeline_depth=depth,
        window_ramp_steps=ramp_steps,
        client_lr_power=client_lr_power,
        client_chunk_size=chunk_size,
    )
    lengths = list_window_lengths(sum(SAMPLE_COUNTS), BATCH_SIZE, 2, window_steps, ramp_steps)
    assert [commit.step_count for commit in result.list_commands(commands.CommitWindow)] == lengths
    task = build_task(config | {"sample_counts": SAMPLE_COUNTS})
    windows = split_into_windows(load_batches(task, iterate_batches(SAMPLE_COUNTS, BATCH_SIZE, 2)), lengths)
    assert_weights_close(result.weights, train_pipelined(task, windows, depth, client_lr_power))


def test_frozen_client_layers_prefetch_the_epoch_and_equal_plain_pytorch(cluster):
    config = {"variant": "frozen_client", "sample_counts": SAMPLE_COUNTS}
    result = cluster.train(config, window_steps=2, pipeline_depth=None)
    schedule = result.list_commands(commands.InitializeRun)[0].get_schedule()
    assert not schedule.trains_client
    assert 2 * schedule.pipeline_depth >= sum(SAMPLE_COUNTS) // BATCH_SIZE
    task = build_task(config)
    batches = load_batches(task, iterate_batches(SAMPLE_COUNTS, BATCH_SIZE))
    assert_weights_close(result.weights, train_unsplit(task, batches))


@pytest.mark.parametrize("activation_dtype", ["float16", "bfloat16"])
def test_16_bit_activations_approximate_float32(cluster, activation_dtype):
    expected = cluster.train(max_steps=15)
    actual = cluster.train(max_steps=15, activation_dtype=activation_dtype)
    assert len(actual.steps) == 15
    assert_weights_close(actual.weights, expected.weights, 2e-3)
    assert not actual.weights["server.0.weight"].equal(expected.weights["server.0.weight"])


@pytest.mark.parametrize(
    ("config", "training", "cause"),
    [
        *(({"failing_method": name}, {}, f"injected failure in {name}") for name in TRAINER_METHOD_NAMES),
        ({"variant": "client_batch_norm"}, {}, "GroupNorm"),
        ({"variant": "exiting_loss"}, {}, "SystemExit: 3"),
        ({"variant": "mismatched_cut"}, {}, "shapes cannot be multiplied"),
        ({"variant": "linear_regression", "learning_rate": 50.0}, {}, "not finite"),
        ({}, {"max_in_flight_bytes": 1000}, "max_in_flight_bytes"),
    ],
)
def test_failing_task_pauses_the_run_with_its_cause(cluster, config, training, cause):
    cluster.start_run(config, **training)
    error = cluster.wait_until(lambda status: status.run.phase == "finished").run.error
    assert cause in error
    assert "Traceback" not in error
