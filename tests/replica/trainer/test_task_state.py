"""Tasks that keep modules or generators of their own either train correctly or are refused."""

import random

import numpy as np
import pytest
import torch
from torch import nn

from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import TaskError
from gpsl.model.loading import load_task
from gpsl.replica.messages import trainer_messages as messages
from gpsl.settings import RunSettings, TrainingSettings
from tests.replica.trainer.test_trainer import CPU, DIGEST, STEP_COUNT, SplitRun, TrainerFailedError
from tests.training.reference import assert_weights_close
from tests.training.tasks import CLASSES, CUT, FEATURES, TASK_NAME, VARIANTS, ClientDataset, ConfigurableTask


def build_network():
    layers = [nn.Linear(FEATURES, CUT), nn.Tanh(), nn.BatchNorm1d(CUT), nn.Dropout(0.2)]
    return nn.Sequential(*layers, nn.Linear(CUT, CLASSES))


class SlicingTask(ConfigurableTask):
    """Builds its network once, as a Task that splits a pretrained model does."""

    def __init__(self):
        super().__init__()
        self.network = build_network()
        self.constants = torch.rand(1).item(), np.random.random(), random.random()

    def build_client_model(self):
        return self.network[:2]

    def build_server_model(self):
        return self.network[2:]


class CachingTask(SlicingTask):
    """All instances share `cached_network`."""

    cached_network = None

    def __init__(self):
        super().__init__()
        self.network = self.cached_network


class TiedHalvesTask(SlicingTask):
    def __init__(self):
        super().__init__()
        if self.config["shared_tensor"] == "weight":
            self.network[4].tied = self.network[0].weight
        else:
            self.network[0].register_buffer("running_mean", self.network[2].running_mean)


class FragileMetricsTask(ConfigurableTask):
    def compute_metrics(self, outputs, labels):
        return {"inverse": 1 / (len(labels) - 1)}


def start_run(task_class, **config):
    return SplitRun(config, task_name=f"{__name__}:{task_class.__name__}")


def train_with_evaluations(run):
    """Begin an evaluation of the initial state before every window. Return the weights and the replies."""
    request, replies = messages.BeginEvaluation(1, run.layout, DIGEST), []
    weights = run.train_windows(before_window=lambda run: replies.extend(run.send_request(request)))
    assert len(replies) == STEP_COUNT
    return weights, replies


def test_metric_that_fails_for_one_client_keeps_the_other_results():
    run = start_run(FragileMetricsTask)
    run.send_request(messages.BeginEvaluation(1, run.layout, DIGEST))
    for client, row_count in enumerate([1, 2]):
        rows = (bytes(row_count * kind.row_bytes) for kind in (run.layout.activation, run.layout.label))
        run.send_request(messages.EvaluateRows(1, client, *map(memoryview, rows)))
    (reply,) = run.send_request(messages.FinishEvaluation(1, 0, []))
    assert reply.result.metrics["inverse"] == 0.5
    assert [(c.sample_count, c.metrics.get("inverse")) for c in reply.result.clients] == [(1, None), (2, 1)]


def test_evaluation_does_not_change_a_network_that_the_constructor_built():
    weights, replies = train_with_evaluations(start_run(SlicingTask))
    assert all(isinstance(reply, messages.EvaluationBegun) for reply in replies)
    assert weights["server.2.num_batches_tracked"] == STEP_COUNT
    assert_weights_close(weights, start_run(SlicingTask).train_windows(), 0)


def test_evaluation_of_modules_that_all_instances_share_fails_and_does_not_change_them(monkeypatch):
    def start_caching_run():
        torch.manual_seed(0)
        monkeypatch.setattr(CachingTask, "cached_network", build_network())
        run = start_run(CachingTask)
        run.engine = start_run(SlicingTask).engine  # A client is another process, with modules of its own.
        return run

    weights, replies = train_with_evaluations(start_caching_run())
    assert all("modules of its own" in reply.detail for reply in replies)
    assert_weights_close(weights, start_caching_run().train_windows(), 0)


def test_seed_determines_the_random_values_of_the_constructor():
    def load_values(seed):
        task = load_task(RunSettings(TrainingSettings(seed=seed, task=f"{__name__}:SlicingTask")))
        return [*task.constants, task.network[0].weight.tolist()]

    assert load_values(1) == load_values(1)
    assert all(first != second for first, second in zip(load_values(1), load_values(2), strict=True))


@pytest.mark.parametrize("name", ["weight", "running_mean"])
def test_tensor_in_both_halves_is_refused(name):
    with pytest.raises(TrainerFailedError, match=f"'0.{name}' is also in the server model"):
        start_run(TiedHalvesTask, shared_tensor=name)


@pytest.mark.parametrize("variant", ["mlp", "tuple_inputs", "named_tuple_inputs", "dict_inputs"])
def test_dataset_that_creates_an_unseeded_generator_for_each_sample_is_refused(variant):
    engine = ClientEngine(RunSettings(TrainingSettings(task=TASK_NAME), task={"variant": variant}), CPU)
    build_item = VARIANTS[variant].build_item
    assert SampleLoader(ClientDataset(0, 8, build_item, True, ()), engine).layout

    def build_augmented_item(features, label):
        return build_item(features + np.random.default_rng().normal(), label)

    with pytest.raises(TaskError, match="different inputs from the same random state"):
        SampleLoader(ClientDataset(0, 8, build_augmented_item, False, ()), engine)


def test_loss_with_a_value_for_each_sample_is_refused():
    with pytest.raises(TrainerFailedError, match="compute_loss must return a tensor with one value"):
        SplitRun({"variant": "unreduced_loss"}).train_windows()
