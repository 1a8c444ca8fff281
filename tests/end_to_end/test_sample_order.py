import os

import safetensors.torch
from msgspec.structs import replace

from gpsl.protocol import operator_messages as api
from gpsl.sampling import iterate_batches
from tests.end_to_end.cluster import BATCH_SIZE
from tests.end_to_end.test_training import list_rows


def test_run_from_initial_weights_has_another_sample_order_on_record(cluster):
    def get_settings():
        return cluster.call_leader(api.ListRuns(), api.RunList).runs[-1].settings

    sample_counts = [0, 1, 20, 8, 3, 3]
    first = cluster.train({"sample_counts": sample_counts}, epochs=2)
    cluster.run_id, weights = os.urandom(16), memoryview(safetensors.torch.save(first.weights))
    settings = replace(get_settings(), training=replace(get_settings().training, sample_order_seed=None))
    cluster.call_leader(api.StartRun(cluster.run_id, settings, weights, None))
    steps, training = cluster.finish_run().steps, get_settings().training
    assert steps != first.steps and training.seed == 1
    assert steps == list_rows(iterate_batches(sample_counts, BATCH_SIZE, 2, seed=training.sample_order_seed))
