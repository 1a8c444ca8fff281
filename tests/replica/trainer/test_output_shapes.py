"""Common models whose outputs, losses or random numbers are not simply one row for each sample."""

import itertools
import math
from unittest.mock import patch

import pytest
import torch
from torch import nn
from torch.nn.utils.rnn import pack_padded_sequence

import gpsl
from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import GpslError, TaskError
from gpsl.model.loading import load_task
from gpsl.model.tensors import encode_tensor
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.trainer.evaluation import evaluation_model
from gpsl.replica.trainer.evaluation.grouped_loss import MAX_GROUP_ROWS, compute_grouped_loss
from gpsl.settings import RunSettings, TrainingSettings
from tests.replica.trainer.test_trainer import BATCH_SIZE, CPU, TrainerFailedError
from tests.training.tasks import CLASSES, CUT, ConfigurableTask
from tests.training.test_late_changes import build_run


def compute_pairwise_loss(scores, labels):
    assert len(labels) <= MAX_GROUP_ROWS, "the loss of all rows would need quadratic memory"
    return ((scores @ scores.T) * (labels[:, None] == labels)).mean()


cross_entropy = nn.functional.cross_entropy
RECIPES = {
    "scalar": (lambda x: (x, x.square().mean()), lambda x, y: cross_entropy(x[0], y) + x[1]),
    "time-major": (lambda x: torch.stack([x, 2 * x]), lambda x, y: cross_entropy(x.sum(0), y)),
    "square": (lambda x: torch.stack([x] * BATCH_SIZE), lambda x, y: cross_entropy(x.sum(0), y)),
    "pair": (lambda x: (x, torch.stack([x, x])), lambda x, y: cross_entropy(x[0] + x[1][1], y)),
    "flat time-major": (lambda x: torch.cat([x, 2 * x]), lambda x, y: cross_entropy(x, y.repeat(2))),
    "flat batch-major": (
        lambda x: torch.stack([x, 2 * x], 1).flatten(0, 1),
        lambda x, y: cross_entropy(x, y.repeat_interleave(2)),
    ),
    "noisy flat time-major": (
        lambda x: torch.cat([x.repeat(8, 1), 100 * torch.randn(8 * len(x), 1)], 1),
        lambda x, y: cross_entropy(x[:, :-1], y.repeat(8)),
    ),
    "temperature": (
        lambda x: (x, torch.tensor(2.0)),
        lambda x, y: cross_entropy(x[0] / x[1], y, weight=10.0 ** torch.arange(CLASSES)),
    ),
    "pairwise": (lambda x: x, compute_pairwise_loss),
    "sum": (lambda x: x, lambda x, y: cross_entropy(x, y, reduction="sum")),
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


@pytest.mark.parametrize(
    "recipe", ["time-major", "square", "pair", "flat time-major", "flat batch-major", "noisy flat time-major"]
)
def test_output_that_is_not_batch_first_is_refused_before_the_first_step(recipe):
    run = build_run(RecipeTask, recipe=recipe)
    with expect_refusal():
        run.train_window(run.batches[:1])


def test_validation_loss_with_a_scalar_output_is_the_mean_of_a_plain_loop():
    run = build_run(RecipeTask, recipe="scalar")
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


@pytest.mark.parametrize(
    ("recipe", "row_count", "tolerance"),
    [
        ("pairwise", 128, 1e-5),
        ("pairwise", 2100, 1e-2),
        ("temperature", 128, 1e-5),
        ("temperature", 2100, 1e-5),
        ("sum", 2100, 1e-5),
    ],
)
def test_loss_of_sorted_clients_is_pooled_in_any_reply_order(recipe, row_count, tolerance):
    run = build_run(RecipeTask, recipe=recipe)
    run.train_window(run.batches[:1])
    evaluator, task = run.trainer._evaluator, run.engine.task
    model = nn.ModuleDict({"client": task.build_client_model(), "server": task.build_server_model()})
    model.load_state_dict(run.get_weights())
    inputs, labels = map(torch.cat, zip(*run.batches, strict=True))
    rows = labels.argsort()[torch.arange(2 * row_count) * len(labels) // (2 * row_count)]
    inputs, labels, losses = inputs[rows], labels[rows], set()
    for clients in ([0, 1], [1, 0]):
        weights, _ = evaluator.load_state(run.state, run.layout)
        for client in clients:
            activations = run.engine.run_validation(weights, inputs.chunk(2)[client])
            evaluator.add_rows(client, activations, labels.chunk(2)[client].numpy().data.cast("B"))
        losses.add(evaluator.compute_metrics([0, 1])[1]["loss"])
    outputs = model.server(model.client(inputs))
    if recipe == "pairwise":
        expected = ((outputs @ outputs.T) * (labels[:, None] == labels)).mean()
    else:
        expected = task.compute_loss(outputs, labels)
    assert list(losses) == [pytest.approx(expected.item(), rel=tolerance)]


@pytest.mark.parametrize("options", [{"weight": torch.tensor([1.0, 99.0])}, {"ignore_index": 0}])
def test_grouped_loss_is_close_to_a_weighted_mean_of_sorted_rows(options):
    scores = torch.randn(20_000, 2, generator=torch.Generator().manual_seed(0)) + torch.tensor([2, 0])
    labels = (torch.arange(20_000) < 200).long()
    loss = compute_grouped_loss(lambda x: cross_entropy(scores[x], labels[x], **options).item(), 20_000)
    assert loss == pytest.approx(cross_entropy(scores, labels, **options).item(), rel=0.01)


def test_grouped_loss_omits_a_group_without_labels_but_not_a_divergence():
    assert compute_grouped_loss(lambda rows: 2.0 if 7 in rows else math.nan, 20_000) == 2
    assert math.isnan(compute_grouped_loss(lambda rows: math.nan if 7 in rows else 2.0, 20_000))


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


FORWARD_FUNCTIONS = {
    "causal": lambda x, dropout: x.cumsum(0),
    "causal with dropout": lambda x, dropout: dropout(x.cumsum(0)),
    "causal with constant noise": lambda x, dropout: x.cumsum(0) + torch.randn_like(x),
    "causal in training": lambda x, dropout: dropout(x.cumsum(0) if dropout.training else x),
    "causal indices with noise": lambda x, dropout: (x > 0).cumsum(0) + torch.randn_like(x),
    "causal indices in training": lambda x, dropout: dropout(
        ((x > 0).cumsum(0) if dropout.training else x > 0).float()
    ),
    "swap noise": lambda x, dropout: torch.where(dropout(torch.ones_like(x)) > 0, x, x.roll(1, 0)),
    "bfloat16 rounding": lambda x, dropout: (x.bfloat16() + x.max() - x.max()).float(),
    "Poisson noise": lambda x, dropout: torch.poisson(5 * x.abs()),
    "dropout of selected elements": lambda x, dropout: x.masked_scatter(x > 0, dropout(x[x > 0])),
}


class FunctionEncoder(nn.Module):
    def __init__(self, name):
        super().__init__()
        self.name, self.dropout, self.linear = name, nn.Dropout(0.3), nn.Linear(8, 8)

    def forward(self, inputs):
        return self.linear(FORWARD_FUNCTIONS[self.name](inputs, self.dropout))


class FunctionTask(ConfigurableTask):
    def build_client_model(self):
        return FunctionEncoder(self.config["name"])


def check_forward_function(name):
    inputs = torch.randn(3, 8, generator=torch.Generator().manual_seed(0))
    settings = RunSettings(TrainingSettings(task=f"{__name__}:FunctionTask"), task={"name": name})
    engine = ClientEngine(settings, CPU)
    engine.check_model(inputs[[0, 1]], inputs[[0, 2]])
    return engine._model


@pytest.mark.parametrize(
    "name",
    [
        "causal",
        "causal with dropout",
        "causal with constant noise",
        "causal in training",
        "swap noise",
        "causal indices with noise",
        "causal indices in training",
    ],
)
def test_causal_mixing_and_mixing_by_a_dropout_mask_are_refused(name):
    with pytest.raises(TaskError, match="other samples"):
        check_forward_function(name)


@pytest.mark.parametrize("name", ["Poisson noise", "dropout of selected elements"])
def test_previous_row_may_shift_the_random_numbers(name):
    model = check_forward_function(name)
    assert all(layer.training and not layer._forward_hooks for layer in model.modules())


@pytest.mark.xfail(strict=True, raises=TaskError, reason="the tolerance is below the rounding of bfloat16")
def test_rounding_that_depends_on_the_batch_is_no_mixing():
    assert check_forward_function("bfloat16 rounding").training


class RecurrentEncoder(nn.Module):
    def __init__(self, batch_first, has_tokens):
        super().__init__()
        self.embedding = nn.Embedding(9, 4) if has_tokens else nn.Identity()
        self.lstm = nn.LSTM(4, 8, num_layers=2, batch_first=batch_first, dropout=0.3)

    def forward(self, inputs):
        states = self.lstm(self.embedding(inputs))[0][:, -1]
        return nn.functional.dropout(states, 0.3, self.training or inputs.is_floating_point())


class RecurrentTask(ConfigurableTask):
    def build_client_model(self):
        return RecurrentEncoder(self.config["batch_first"], self.config["has_tokens"])


@pytest.mark.parametrize("has_tokens", [False, True])
def test_lstm_with_dropout_needs_batch_first(has_tokens):
    inputs = torch.arange(15).view(3, 5) % 9 if has_tokens else torch.arange(60.0).view(3, 5, 4).sin()
    training = TrainingSettings(task=f"{__name__}:RecurrentTask")
    engine, mixing_engine = (
        ClientEngine(RunSettings(training, task={"batch_first": x, "has_tokens": has_tokens}), CPU)
        for x in (True, False)
    )
    engine.check_model(inputs[[0, 1]], inputs[[0, 2]])
    with pytest.raises(TaskError, match="other samples"):
        mixing_engine.check_model(inputs[[0, 1]], inputs[[0, 2]])


FLATTEN_FUNCTIONS = {
    "batch-major": lambda x: x.flatten(0, 1),
    "time-major": lambda x: x.transpose(0, 1).flatten(0, 1),
    "two segments": lambda x: torch.cat([x[:, :12].flatten(0, 1), x[:, 12:].flatten(0, 1)]),
}


@pytest.mark.parametrize("batch_rows", [[[0, 1, 2, 3], [4, 5, 0]], [[0], [1], [2]], [[0, 0], [0, 0, 1, 1]]])
@pytest.mark.parametrize(
    ("order", "positions"),
    [
        *itertools.product(
            ["batch-major", "time-major"], [range(2, 17), range(10, 17), [16], [8], [0], range(0, 17, 4), []]
        ),
        ("two segments", range(17)),
    ],
)
def test_flattened_output_is_refused_if_samples_differ_at_few_positions(
    monkeypatch, order, positions, batch_rows
):
    flatten, steps = FLATTEN_FUNCTIONS[order], torch.arange(17)
    mask = torch.isin(steps, torch.tensor(positions))[:, None]
    offsets = torch.randn(17, CLASSES, generator=torch.Generator().manual_seed(0))
    recipe = (
        lambda x: flatten(20 * x[:, None] * mask + offsets),
        lambda x, y: cross_entropy(x, flatten((y[:, None] + steps) % CLASSES)),
    )
    assert_refused(monkeypatch, recipe, batch_rows)


PAIRWISE_FUNCTIONS = {
    "matrix": lambda x: x @ x.T,
    "two views": lambda x: torch.cat([x, 2 * x]) @ torch.cat([x, 2 * x]).T,
    "further negatives": lambda x: x @ torch.cat([x, -x]).T,
    "flattened": lambda x: (x @ x.T).flatten(),
    "heads": lambda x: torch.stack([x @ x.T] * 2),
}


@pytest.mark.parametrize("batch_rows", [[[0, 1, 2], [3, 4, 5]], [[0], [1, 2, 3, 4]]])
@pytest.mark.parametrize("name", PAIRWISE_FUNCTIONS)
def test_pairwise_output_is_refused(monkeypatch, name, batch_rows):
    recipe = PAIRWISE_FUNCTIONS[name], lambda x, _: x.square().sum()
    assert_refused(monkeypatch, recipe, batch_rows)


def pack_sequences(sequences, lengths):
    return pack_padded_sequence(sequences, lengths, batch_first=True, enforce_sorted=False).data


def build_mask(lengths):
    return torch.arange(6) < lengths[:, None]


SELECT_FUNCTIONS = {
    "packed": pack_sequences,
    "time-major mask": lambda x, lengths: x.transpose(0, 1)[build_mask(lengths).T],
    "time-major prefix": lambda x, lengths: x[:, : lengths.max()].transpose(0, 1).flatten(0, 1),
    "batch-major prefix": lambda x, lengths: x[:, : lengths.max()].flatten(0, 1),
    "trimmed": lambda x, lengths: x[:, : lengths.max()],
    "trimmed time-major": lambda x, lengths: x[:, : lengths.max()].transpose(0, 1),
    "batch-major mask": lambda x, lengths: x[build_mask(lengths)],
}


def build_evaluator(run_model, compute_loss):
    run = build_run(RecipeTask, recipe="sum")
    evaluator = run.trainer._evaluator
    (layer := nn.Linear(CUT, CLASSES)).forward = run_model
    vars(task := load_task(run.settings)).update(build_server_model=lambda: layer, compute_loss=compute_loss)
    with patch.object(evaluation_model, "load_task", return_value=task):
        evaluator.load_state(run.state, run.layout)
    return evaluator


def evaluate_sequences(name, batch_lengths):
    """Return the evaluator. The first activation of a sample is its length."""
    select_rows, steps = SELECT_FUNCTIONS[name], torch.arange(6)

    def run_model(rows):
        return select_rows((rows[:, None, :CLASSES] * (1 + steps[:, None])).sin(), rows[:, 0].long())

    def compute_loss(outputs, labels):
        targets = select_rows((labels[:, None] + steps) % CLASSES, labels)
        return cross_entropy(outputs.flatten(0, -2), targets.flatten())

    evaluator = build_evaluator(run_model, compute_loss)
    labels = torch.tensor(list(itertools.chain(*batch_lengths)))
    rows = torch.randn(len(labels), CUT, generator=torch.Generator().manual_seed(0))
    rows[:, 0], counts = labels, list(map(len, batch_lengths))
    for batch in zip(rows.split(counts), labels.split(counts), strict=True):
        evaluator.add_rows(0, *map(encode_tensor, batch))
    return evaluator


@pytest.mark.parametrize(
    "batch_lengths",
    [
        [[3, 6, 2, 4], [5, 1, 3]],
        [[3, 2, 4], [6, 1, 4, 2], [5]],
        [[6, 6, 2, 6], [3, 1]],
        [[3, 1, 2], [6, 4]],
        [[1, 5, 3], [1], [1, 1]],
    ],
)
@pytest.mark.parametrize("name", SELECT_FUNCTIONS)
def test_output_is_refused_if_the_row_count_varies_between_samples(name, batch_lengths):
    with expect_refusal():
        evaluate_sequences(name, batch_lengths).compute_metrics([0])


@pytest.mark.parametrize("batch_lengths", [[[4], [6, 1, 3, 2]], [[2], [5], [3]]])
@pytest.mark.parametrize("name", SELECT_FUNCTIONS)
def test_refused_output_may_begin_with_a_single_sample(name, batch_lengths):
    with expect_refusal():
        evaluate_sequences(name, batch_lengths).compute_metrics([0])


@pytest.mark.parametrize(
    "batch_lengths",
    [[[4, 4, 4, 4], [6, 2, 1, 3]], [[1], [6, 2, 1, 3], [5]], [[4, 4], [2]], [[1, 1], [3, 1]]],
)
@pytest.mark.parametrize("name", SELECT_FUNCTIONS)
def test_output_length_may_first_vary_in_a_later_batch(name, batch_lengths):
    with expect_refusal():
        evaluate_sequences(name, batch_lengths).compute_metrics([0])


def sort_rows(scores):
    return scores[order := scores[:, 0].argsort()], order


SORTED_RECIPES = {
    "indices": (sort_rows, lambda x, y: cross_entropy(x[0], y[x[1]])),
    "noisy rows": (
        lambda x: (sort_rows(x)[0] + 1e-6 * torch.randn_like(x), sort_rows(x)[1]),
        lambda x, y: cross_entropy(x[0], y[x[1]]),
    ),
    "shuffled": (
        lambda x: (x[order := torch.randperm(len(x))], order),
        lambda x, y: cross_entropy(x[0], y[x[1]]),
    ),
    "keys": (lambda x: (sort_rows(x)[0], x[:, 0]), lambda x, y: cross_entropy(x[0], y[x[1].argsort()])),
}


@pytest.mark.parametrize("name", SORTED_RECIPES)
def test_output_is_refused_if_the_model_sorts_its_batch(monkeypatch, name):
    assert_refused(monkeypatch, SORTED_RECIPES[name], [[0, 1, 2], [3, 4, 5]])


def test_large_sorted_output_is_refused(monkeypatch):
    recipe = (
        lambda x: (sort_rows(x)[0][..., None].repeat(1, 1, 2**17), x[:, 0]),
        lambda x, y: cross_entropy(x[0][..., 0], y[x[1].argsort()]),
    )
    assert_refused(monkeypatch, recipe, [[0, 1, 2], [3, 4, 5]])


@pytest.mark.parametrize("name", ["indices", "keys"])
def test_probes_leave_the_activations_of_an_in_place_model_unchanged(monkeypatch, name):
    def build_in_place_model(self):
        layer = build_server_model(self)
        layer.register_forward_pre_hook(lambda _, inputs: inputs[0].add_(1))
        return layer

    build_server_model = RecipeTask.build_server_model
    monkeypatch.setattr(RecipeTask, "build_server_model", build_in_place_model)
    assert_refused(monkeypatch, SORTED_RECIPES[name], [[0, 1, 2], [3, 4, 5]])


@pytest.mark.parametrize("later_labels", [[0, 1, 0], [1, 0, 1, 1]])
@pytest.mark.parametrize("returns_none", [False, True])
def test_indices_may_select_no_row_of_the_first_batch(later_labels, returns_none):
    def run_model(rows):
        if returns_none and not rows[:, 0].any():
            return None, None
        return rows[indices := torch.where(rows[:, 0] > 0)[0], :CLASSES], indices

    def compute_loss(outputs, labels):
        return cross_entropy(outputs[0], labels[outputs[1]])

    evaluator = build_evaluator(run_model, compute_loss)
    labels = torch.tensor([0, 0, 0, 0, *later_labels])
    rows = torch.randn(len(labels), CUT, generator=torch.Generator().manual_seed(0))
    rows[:, 0] = labels
    with expect_refusal():
        for batch in zip(rows.split(4), labels.split(4), strict=True):
            evaluator.add_rows(0, *map(encode_tensor, batch))
        evaluator.compute_metrics([0])


def test_sort_indices_may_begin_with_a_single_sample(monkeypatch):
    assert_refused(monkeypatch, SORTED_RECIPES["indices"], [[0], [1, 2, 3, 4]])


def test_sorted_output_without_indices_may_begin_with_equal_keys(monkeypatch):
    assert_refused(monkeypatch, SORTED_RECIPES["keys"], [[0, 0], [1, 2, 3], [4, 5]])


@pytest.mark.parametrize("is_sorted", [False, True])
@pytest.mark.parametrize("batch_rows", [[[0, 1, 2], [3, 4, 5]], [[0], [1]], [[1], [0]]])
def test_noise_does_not_hide_a_sort(monkeypatch, batch_rows, is_sorted):
    def run_model(x):
        return x, (sort_rows(x)[0] if is_sorted else x) + torch.randn_like(x) * 100

    recipe = run_model, lambda x, y: cross_entropy(x[0], y)
    (assert_refused if is_sorted else assert_metrics_of_one_pass)(monkeypatch, recipe, batch_rows)


@pytest.mark.parametrize("noise_scale", [0, 1])
@pytest.mark.parametrize("column_scale", [1e2, 1e9])
@pytest.mark.parametrize("batch_rows", [[[0, 1, 2], [3, 4, 5]], [[0], [1]]])
def test_large_column_does_not_hide_a_sorted_one(monkeypatch, batch_rows, column_scale, noise_scale):
    def run_model(x):
        columns = [sort_rows(x)[0], column_scale * x.repeat(1, 4), noise_scale * torch.randn_like(x)]
        return torch.cat(columns, 1)

    recipe = run_model, lambda x, y: cross_entropy(x[:, :CLASSES], y[x[:, CLASSES].argsort()])
    assert_refused(monkeypatch, recipe, batch_rows)


CONCATENATED_FUNCTIONS = {
    "classes": lambda x: x.argmax(1),
    "noise": lambda x: torch.randn(len(x), 1),
    "dropout": nn.functional.dropout,
    "rounding": lambda x: x + 1e-3 * len(x),
    "rounded classes": lambda x: (x[:, :1] * torch.arange(100, 300) + 3e-3 * len(x)).floor().long(),
    "parameter": lambda x: torch.arange(5.0),
    "rounded constant": lambda x: torch.tensor([1.0, 1e-4]) + 1e-7 * torch.arange(len(x))[:, None],
}
BATCH_DEPENDENT_FUNCTIONS = {
    "earlier rows": lambda x: x.cumsum(0),
    "count": lambda x: torch.tensor(len(x)),
}


@pytest.mark.parametrize("name", CONCATENATED_FUNCTIONS)
def test_random_rounded_or_constant_output_is_accepted(monkeypatch, name):
    recipe = lambda x: (x, CONCATENATED_FUNCTIONS[name](x)), lambda x, y: cross_entropy(x[0], y)
    assert_metrics_of_one_pass(monkeypatch, recipe, [[0, 1, 2, 3, 4], [5, 0]])


def test_random_integers_are_refused_since_they_may_be_indices(monkeypatch):
    recipe = lambda x: (x, torch.randint(10**6, (len(x), 9))), lambda x, y: cross_entropy(x[0], y)
    assert_refused(monkeypatch, recipe, [[0, 1, 2, 3, 4], [5, 0]])


def test_rounding_may_change_the_predicted_class_of_one_row():
    def run_model(rows):
        scores = rows[:, :CLASSES].clone()
        scores[-1, 1] += 1e-7  # A kernel rounds the last rows of a batch differently.
        return scores, scores.argmax(1)

    evaluator = build_evaluator(run_model, lambda x, y: cross_entropy(x[0], y))
    rows = torch.randn(5, CUT, generator=torch.Generator().manual_seed(0))
    rows[-1] = 0
    evaluator.add_rows(0, encode_tensor(rows), encode_tensor(torch.zeros(5).long()))
    assert "loss" in evaluator.compute_metrics([0])[1]


@pytest.mark.parametrize("name", BATCH_DEPENDENT_FUNCTIONS)
def test_output_that_depends_on_the_order_or_size_of_the_batch_is_refused(monkeypatch, name):
    function = BATCH_DEPENDENT_FUNCTIONS[name]
    recipe = lambda x: (x, function(x)), lambda x, y: cross_entropy(x[0], y) + x[1].square().sum()
    assert_refused(monkeypatch, recipe, [[0, 1, 2], [3, 4, 5]])


COLUMN_FUNCTIONS = {
    "centered": lambda x: x - x.mean(),
    "offset": lambda x: 100 + x - x.mean(),
    "softmax": lambda x: x.softmax(0),
    "rank": lambda x: (x > x.T).sum(1, keepdim=True),
    "maximum": lambda x: (x == x.max()).long(),
    "divided by size": lambda x: x / len(x),
    "size": lambda x: x.long() + len(x),
}


@pytest.mark.parametrize("name", COLUMN_FUNCTIONS)
def test_batch_dependent_column_keeps_the_values_of_a_plain_loop(name):
    for seed in range(6):
        generator = torch.Generator().manual_seed(seed)

        def run_model(x, scale=1000 ** (seed % 2)):
            column = COLUMN_FUNCTIONS[name](x[:, :1])
            return torch.cat([column, (scale * x).repeat(1, 3).to(column.dtype)], 1)

        def compute_loss(outputs, labels):
            return (outputs[:, 0].double() * labels).sin().mean()

        counts = torch.randint(1, 8 if seed else 2, (5,), generator=generator).tolist()
        rows, labels = torch.randn(sum(counts), CUT, generator=generator), 1 + torch.arange(sum(counts))
        evaluator = build_evaluator(run_model, compute_loss)
        for index, batch in enumerate(zip(rows.split(counts), labels.split(counts), strict=True)):
            evaluator.add_rows(index // 2, *map(encode_tensor, batch))
        batches = [batch for reply in rows.split(counts) for batch in reply.split(BATCH_SIZE)]
        outputs = [run_model(x if len(x) > 1 else x.repeat(2, 1))[: len(x)] for x in batches]
        expected = compute_loss(torch.cat(outputs), labels).item()
        assert evaluator.compute_metrics(range(3))[1]["pooled"] == pytest.approx(expected, rel=1e-5), seed


@pytest.mark.parametrize("has_autocast", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_rounding_of_a_packed_lstm_is_accepted(seed, has_autocast):
    torch.manual_seed(seed)
    lstm, head = nn.LSTM(CUT, 64, 2), nn.Linear(64, CLASSES)

    def run_model(x):
        sequences = (x[None] * torch.arange(1, 9)[:, None, None]).sin()
        packed = nn.utils.rnn.pack_padded_sequence(
            sequences, (x[:, 0].abs() * 99).long() % 8 + 1, enforce_sorted=False
        )
        with torch.autocast("cpu", enabled=has_autocast):
            return 100 * head(lstm(packed)[1][0][-1])

    evaluator = build_evaluator(run_model, lambda x, y: cross_entropy(x, y))
    for client in range(12):
        evaluator.add_rows(client, encode_tensor(torch.randn(9, CUT)), encode_tensor(torch.zeros(9).long()))
    assert "loss" in evaluator.compute_metrics([0])[1]


def test_bfloat16_rounding_before_a_float32_layer_is_accepted():
    torch.manual_seed(0)
    head = nn.Linear(CUT, CLASSES)

    def run_model(x):
        """Like the kernel of a packed layer, this rounds in a way that depends on the other rows."""
        scale = x.abs().max()
        return head((x * scale).bfloat16().float() / scale)

    evaluator = build_evaluator(run_model, lambda x, y: cross_entropy(x, y))
    for client in range(12):
        evaluator.add_rows(client, encode_tensor(torch.randn(9, CUT)), encode_tensor(torch.zeros(9).long()))
    assert "loss" in evaluator.compute_metrics([0])[1]


@pytest.mark.parametrize("has_selection", [False, True])
def test_collected_outputs_fail_the_evaluation_before_they_exhaust_the_memory(monkeypatch, has_selection):
    monkeypatch.setattr("gpsl.replica.trainer.evaluation.validation_rows.MEMORY_CHECK_BYTES", 2**10)
    monkeypatch.setattr(
        "gpsl.replica.trainer.evaluation.validation_rows.measure_available_bytes", lambda: 2**16
    )
    evaluator = build_evaluator(lambda x: x[:, :1].repeat(1, 1000), lambda x, y: cross_entropy(x, y))
    evaluator._rows.has_selection = has_selection
    rows = encode_tensor(torch.randn(4, CUT)), encode_tensor(torch.zeros(4).long())
    replies = [
        evaluator.handle_request(messages.EvaluateRows(1, client, *rows, None, True), None)
        for client in range(5)
    ]
    assert all(isinstance(reply, messages.RowsEvaluated) for reply in replies[:4])
    assert "exceeds the leader's available memory" in replies[4].detail and evaluator._rows is None


@pytest.mark.parametrize("first_lengths", [[0, 1, 0, 0], [0, 0, 0, 0], [1, 0]])
def test_mask_may_select_at_most_one_row_of_the_first_batch(monkeypatch, first_lengths):
    def select_rows(sequences, lengths):
        rows = sequences[build_mask(lengths)]
        return rows + 1e-6 * len(rows) if rows.is_floating_point() else rows  # As a kernel's rounding.

    monkeypatch.setitem(SELECT_FUNCTIONS, "rare", select_rows)
    with expect_refusal():
        evaluate_sequences("rare", [first_lengths, [1, 0, 1, 1], [0, 1]]).compute_metrics([0])


def assert_metrics_of_one_pass(monkeypatch, recipe, batch_rows):
    monkeypatch.setitem(RECIPES, "custom", recipe)
    run = build_run(RecipeTask, recipe="custom")
    run.train_window(run.batches[:1])
    evaluator, task, (inputs, labels) = run.trainer._evaluator, run.engine.task, run.batches[0]
    model = nn.ModuleDict({"client": task.build_client_model(), "server": task.build_server_model()})
    model.load_state_dict(run.get_weights())
    weights, _ = evaluator.load_state(run.state, run.layout)
    for client, rows in enumerate(batch_rows):
        activations = run.engine.run_validation(weights, inputs[rows])
        evaluator.add_rows(client, activations, labels[rows].numpy().data.cast("B"))
    for clients in (range(len(batch_rows)), [0]):
        rows = [row for client in clients for row in batch_rows[client]]
        expected = task.compute_loss(model.server(model.client(inputs[rows])), labels[rows]).item()
        metrics = evaluator.compute_metrics(clients)[1]
        assert metrics == pytest.approx({"loss": expected, "pooled": expected}, rel=1e-5)
    return evaluator


def expect_refusal():
    return pytest.raises((TaskError, TrainerFailedError), match=r"or define Task\.select_metric_inputs")


def assert_refused(monkeypatch, recipe, batch_rows):
    with expect_refusal():
        assert_metrics_of_one_pass(monkeypatch, recipe, batch_rows)
