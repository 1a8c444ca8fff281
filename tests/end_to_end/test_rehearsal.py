"""A rehearsal against the real cluster whose result it predicts."""

import msgspec
import pytest

from gpsl.model.export import read_state_dicts
from gpsl.model.task import prefix_state_dicts
from gpsl.planning.local_run import LocalRun
from gpsl.simulation.workload import Workload
from tests.end_to_end.cluster import BATCH_SIZE, SAMPLE_COUNTS
from tests.training.reference import assert_weights_close
from tests.training.tasks import TASK_NAME

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")

TRAINING = {"window_steps": 4, "pipeline_depth": 3}
SETTINGS = {
    "two_epochs": {"epochs": 2},
    "less_staleness": {"pipeline_depth": 2},
    "quantization": {"activation_dtype": "qint4"},
    "gradient_quantization": {"gradient_dtype": "qint4"},
    "moving_average": {"ema_decay": 0.9},
    "mixed_precision": {"mixed_precision": True},
    "sample_order": {"sample_order_seed": 7},
}


def rehearse_training(training):
    """Return the exported weights."""
    training = training | {"task": TASK_NAME, "batch_size": BATCH_SIZE}
    document = {"training": training, "population": {"sample_counts": SAMPLE_COUNTS}}
    run = LocalRun(msgspec.convert(document, Workload))
    list(run.train_windows())
    return prefix_state_dicts(*read_state_dicts(run.engine.encode_state()))


@pytest.mark.parametrize("name", SETTINGS)
def test_rehearsal_equals_a_real_run(cluster, name):
    training = TRAINING | SETTINGS[name]
    expected = cluster.train(**training)
    assert_weights_close(rehearse_training(training), expected.weights)
    with pytest.raises(AssertionError, match="not close"):  # A rehearsal that ignored the setting would fail.
        assert_weights_close(rehearse_training(TRAINING), expected.weights)
