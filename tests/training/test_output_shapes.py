"""Common models whose outputs, losses or random numbers are not simply one row for each sample."""

import pytest
import torch
from torch import nn

import gpsl
from gpsl.client.engine import ClientEngine
from gpsl.errors import GpslError, TaskError
from gpsl.settings import RunSettings, TrainingSettings
from tests.training.tasks import CLASSES, CUT, ConfigurableTask
from tests.training.test_late_changes import build_run
from tests.training.test_trainer import BATCH_SIZE, CPU


def compute_pairwise_loss(scores, labels):
    assert len(labels) <= 3 * BATCH_SIZE, "the loss of all rows would need quadratic memory"
    return ((scores @ scores.T) * (labels[:, None] == labels)).mean()


cross_entropy = nn.functional.cross_entropy
RECIPES = {
    "scalar": (lambda x: (x, x.square().mean()), lambda x, y: cross_entropy(x[0], y) + x[1]),
    "time-major": (lambda x: torch.stack([x, 2 * x]), lambda x, y: cross_entropy(x.sum(0), y)),
    "square": (lambda x: torch.stack([x] * BATCH_SIZE), lambda x, y: cross_entropy(x.sum(0), y)),
    "pair": (lambda x: (x, torch.stack([x, x])), lambda x, y: cross_entropy(x[0] + x[1][1], y)),
    "pairwise": (lambda x: x, compute_pairwise_loss),
}


class RecipeTask(ConfigurableTask):
    load_validation_dataset = ConfigurableTask.load_dataset

    def build_server_model(self):
        layer = nn.Linear(CUT, CLASSES)
        layer.register_forward_hook(lambda _, __, scores: RECIPES[self.config["recipe"]][0](scores))
        return layer

    def compute_loss(self, outputs, labels):
        return RECIPES[self.config["recipe"]][1](outputs, labels)

    def compute_metrics(self, outputs, labels):
        return {} if self.config["recipe"] == "pairwise" else {"pooled": self.compute_loss(outputs, labels)}


@pytest.mark.parametrize("recipe", RECIPES)
def test_validation_loss_is_the_mean_of_a_plain_loop(recipe):
    run = build_run(RecipeTask, recipe=recipe)
    run.train_window(run.batches[:1])
    evaluator, task = run.trainer._evaluator, run.engine.task
    model = nn.ModuleDict({"client": task.build_client_model(), "server": task.build_server_model()})
    model.load_state_dict(run.get_weights())
    weights, _ = evaluator.load_state(run.state, run.layout)
    row_counts, expected = [BATCH_SIZE] * 3 + [4, 1], 0
    for (inputs, labels), count in zip(run.batches, row_counts, strict=False):
        activations = run.engine.run_validation(weights, inputs[:count])
        evaluator.add_rows(0, activations, labels[:count].numpy().data.cast("B"))
        loss = task.compute_loss(model.server(model.client(inputs[:count])), labels[:count])
        expected += loss.item() * count / sum(row_counts)
    metrics = evaluator.compute_metrics([0])[1]
    assert metrics == pytest.approx(dict.fromkeys({"loss", *metrics}, expected), rel=1e-5)


class SizedModel(nn.Module):
    def __init__(self, read_size):
        super().__init__()
        self.stem, self.head, self.read_size = nn.Linear(3, 4), nn.Linear(8, 2), read_size

    def forward(self, inputs):
        return self.head(self.stem(inputs).view(self.read_size(inputs), -1))


@pytest.mark.parametrize(
    "read_size", [lambda x: x.size(0), lambda x: x.size(dim=0), lambda x: x.size()[0], lambda x: x.shape[0]]
)
def test_code_after_the_cut_may_read_the_batch_size(read_size):
    model, inputs = SizedModel(read_size), torch.randn(5, 2, 3)
    client, server = gpsl.split_model(model, "stem")
    torch.testing.assert_close(server(client(inputs)), model(inputs))


@pytest.mark.parametrize("read_size", [lambda x: x.size(1), lambda x: x.shape[-1], lambda x: x.shape])
def test_code_after_the_cut_may_read_no_other_size(read_size):
    with pytest.raises(GpslError, match="skip connection"):
        gpsl.split_model(SizedModel(read_size), "stem")


class PackedEncoder(nn.Module):
    def __init__(self, mixes_samples):
        super().__init__()
        self.embedding, self.mixes_samples = nn.Embedding(9, 4), mixes_samples
        self.lstm = nn.LSTM(4, 8, num_layers=2, batch_first=True, dropout=0.3)

    def forward(self, tokens):
        packed = nn.utils.rnn.pack_padded_sequence(self.embedding(tokens), (tokens > 0).sum(1), True, False)
        states = self.lstm(packed)[1][0][-1]
        return states - states.mean(0) if self.mixes_samples else states


class PackedTask(ConfigurableTask):
    def build_client_model(self):
        return PackedEncoder(self.config["mixes_samples"])


def test_dropout_of_packed_sequences_is_no_mixing():
    tokens, training = (
        torch.tensor([[1, 2, 3, 0], [4, 0, 0, 0], [5, 6, 7, 8]]),
        TrainingSettings(task=f"{__name__}:PackedTask"),
    )
    engine, mixing_engine = (
        ClientEngine(RunSettings(training, task={"mixes_samples": x}), CPU) for x in (False, True)
    )
    engine.check_model(tokens[[0, 1]], tokens[[0, 2]])
    assert engine._model.lstm.training
    with pytest.raises(TaskError, match="other samples"):
        mixing_engine.check_model(tokens[[0, 1]], tokens[[0, 2]])
