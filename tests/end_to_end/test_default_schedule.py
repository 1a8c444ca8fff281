"""Without schedule settings, `gpsl simulate` trains the model of a plain PyTorch loop."""

import pytest

from gpsl.sampling import iterate_batches
from tests.end_to_end.cluster import BATCH_SIZE
from tests.end_to_end.command import Simulation
from tests.training.reference import assert_weights_close, load_batches, train_unsplit
from tests.training.tasks import build_task

SAMPLE_COUNTS = [2400, 700, 100]
DEFAULT = {"window_steps": None, "pipeline_depth": None}
CONFIG = {"sample_counts": SAMPLE_COUNTS, "optimizer": "adamw", "scheduler": "cosine", "learning_rate": 0.001}


def assert_equals_plain_pytorch(directory, config, training):
    population = {"sample_counts": SAMPLE_COUNTS}
    _, result = Simulation(directory, training=training, task=config, population=population).run_to_end()
    task = build_task(config)
    batches = load_batches(task, iterate_batches(SAMPLE_COUNTS, BATCH_SIZE))
    assert_weights_close(result.weights, train_unsplit(task, batches))


@pytest.mark.parametrize("config", [{}, pytest.param({"variant": "frozen_client"}, marks=pytest.mark.slow)])
def test_default_schedule_equals_plain_pytorch(tmp_path, config):
    assert_equals_plain_pytorch(tmp_path, CONFIG | config, DEFAULT)


@pytest.mark.slow
def test_automatic_schedule_differs_on_the_same_run(tmp_path):
    with pytest.raises(AssertionError, match="not close"):
        assert_equals_plain_pytorch(tmp_path, CONFIG, DEFAULT | {"automatic_schedule": True})
