"""The metrics are those of a plain validation loop, and validation leaves the trainer unchanged."""

import itertools
from unittest.mock import Mock

import pytest
import torch

import gpsl
from gpsl.client.passes.engine import ClientEngine
from gpsl.model.tensors import encode_tensor, get_row_type
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.trainer.core import Trainer
from gpsl.replica.trainer.engine import TrainingEngine
from gpsl.replica.trainer.evaluation.evaluator import Evaluator
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings
from tests.replica.trainer.test_trainer import CPU

DROPOUT = torch.nn.Dropout()


class Server(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.scale, self.dropout = torch.nn.Parameter(torch.ones(())), DROPOUT

    def forward(self, inputs):
        self.penalty = inputs.mean()
        return (self.scale * self.dropout(inputs)).squeeze()


class RegressionTask(gpsl.Task):
    def __init__(self):
        torch.set_num_threads(self.config.get("threads", 1))

    def build_client_model(self):
        return torch.nn.Linear(1, 1)

    def build_server_model(self):
        self.server = Server()
        return self.server

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 0.1)

    def compute_loss(self, outputs, labels):
        if labels.max() == -2:
            return torch.tensor(torch.nan)
        return (outputs - labels.clamp_(min=0)).abs().mean() + self.server.penalty

    def compute_metrics(self, outputs, labels):
        if labels.max() > 1 or not labels.any():
            raise ValueError
        return {"label_sum": labels.sum(), "caf\udce9": 0}

    def load_dataset(self, client):
        return []


def run_evaluation(client_rows, further_requests=(), **config):
    """`client_rows` has each client's activations and labels."""
    settings = RunSettings(TrainingSettings(2, task=f"{__name__}:RegressionTask"), task=config)
    layout = ClientEngine(settings, CPU).measure_layout(torch.zeros(2, 1), torch.zeros(2))
    engine = TrainingEngine(settings, CPU)
    engine.initialize_state(PipelineSettings(), 1, None)
    evaluator, state = Evaluator(settings, engine.model, CPU), engine.encode_state()
    requests = [messages.BeginEvaluation(1, layout, b"", 1)]
    for client, rows in enumerate(client_rows):
        requests.append(messages.EvaluateRows(1, client, *map(encode_tensor, torch.tensor(rows).float())))
    requests += further_requests
    replies = [
        evaluator.handle_request(r, lambda _: state) for r in (*requests, messages.FinishEvaluation(1, 0, []))
    ]
    for reply in replies:
        assert not isinstance(reply, messages.EvaluationFailed), reply.detail
    return replies[-1].result


def test_each_batch_has_its_own_auxiliary_loss_and_may_have_one_row():
    result = run_evaluation([([1, 3, 5], [1, 1, 1]), ([11], [1])])
    assert result.metrics["loss"] == pytest.approx(4 + 5)
    assert [client.metrics["loss"] for client in result.clients] == pytest.approx([2 + 3, 10 + 11])


def test_rows_with_another_label_type_replace_the_earlier_ones():
    activations, labels = torch.tensor([1.0, 3.0, 5.0]), torch.ones(3, dtype=torch.int64)
    rows = map(encode_tensor, (activations, labels))
    result = run_evaluation([([11], [1])], [messages.EvaluateRows(1, 0, *rows, get_row_type(labels), True)])
    assert (result.sample_count, result.metrics["loss"]) == (3, pytest.approx(2 + 3))


def test_auxiliary_loss_may_have_a_term_for_each_sample(monkeypatch):
    def forward(self, inputs):
        self.penalty = inputs.flatten()
        return self.penalty

    monkeypatch.setattr(Server, "forward", forward)
    monkeypatch.setattr(RegressionTask, "compute_loss", lambda self, x, _: (x + self.server.penalty).mean())
    assert run_evaluation([([1, 3, 5, 7], [1, 1, 1, 1])]).metrics["loss"] == 8


def test_batch_without_a_defined_loss_leaves_the_pooled_loss():
    assert run_evaluation([([1, 3], [1, 1]), ([5, 5], [-2, -2])]).metrics["loss"] == 1 + 2


@pytest.mark.parametrize(("activation", "label"), [(9, -2), (torch.nan, -2), (9, -3)])
def test_undefined_batch_loss_with_an_auxiliary_output_for_each_sample(monkeypatch, activation, label):
    """The label -2 is ignored, and -3 is invalid."""

    def forward(self, inputs):
        self.penalty = inputs.flatten()
        return self.penalty

    def compute_loss(self, outputs, labels):
        if labels.min() == -3:
            raise ValueError
        return (outputs + self.server.penalty)[labels >= 0].mean()

    monkeypatch.setattr(Server, "forward", forward)
    monkeypatch.setattr(RegressionTask, "compute_loss", compute_loss)
    result = run_evaluation([([1, 3, activation], [1, 1, label]), ([5, 7], [1, 1])])
    if label == -3:
        assert (result.sample_count, result.missing_clients) == (2, [0])
    else:
        assert (result.sample_count, result.metrics.get("loss")) == (5, 8 if activation == 9 else None)


def test_any_exception_of_a_task_is_reported(monkeypatch):
    monkeypatch.setattr(
        RegressionTask, "build_server_model", Mock(side_effect=type("CustomExit", (BaseException,), {}))
    )
    replies, settings = [], RunSettings(TrainingSettings(task=f"{__name__}:RegressionTask"))
    Trainer(CPU, replies.append, None, None).handle_request(messages.Prepare(b"run", settings))
    assert "CustomExit" in replies[0].detail


def test_metrics_get_the_original_labels_and_valid_names():
    metrics = run_evaluation([([0, 0], [-1, -1])]).metrics
    assert metrics == {"loss": 0, "label_sum": -2, r"caf\udce9": 0}


def test_only_the_client_with_an_invalid_label_is_left_out():
    result = run_evaluation([([0, 0], [1, 0]), ([0, 0], [1, 2]), ([0, 0], [0, 0])])
    assert (result.missing_clients, result.sample_count, result.metrics["label_sum"]) == ([1], 4, 1)


def test_shared_layer_and_thread_count_are_unchanged():
    run_evaluation([([0, 0], [1, 0])], threads=2)
    assert DROPOUT.training and torch.get_num_threads() == 1


@pytest.mark.parametrize("initial_entries", [{}, {"scale": 0}])
def test_loss_keeps_the_dict_entries_of_the_forward_pass(monkeypatch, initial_entries):
    def build_server_model(self):
        self.server, self.cache = Server(), dict(initial_entries)
        self.server.register_forward_hook(lambda module, *_: self.cache.update(scale=2 * module.scale))
        return self.server

    def compute_loss(self, outputs, _):
        self.cache["loss"] = self.cache["scale"] * outputs.max()
        return self.cache["loss"]

    monkeypatch.setattr(RegressionTask, "build_server_model", build_server_model)
    monkeypatch.setattr(RegressionTask, "compute_loss", compute_loss)
    monkeypatch.setattr(RegressionTask, "compute_metrics", lambda self, *_: self.cache)
    assert run_evaluation([[[1, 2, 3, 4], [1] * 4]]).metrics == {"loss": 8, "scale": 2}


@pytest.mark.parametrize("initial_entries", [{}, {"scale": 0}])
def test_loss_keeps_the_dict_that_the_forward_pass_assigns(monkeypatch, initial_entries):
    def build_server_model(self):
        self.server, self.cache = Server(), dict(initial_entries)
        self.server.register_forward_hook(lambda x, *_: setattr(self, "cache", {"scale": 2 * x.scale}))
        return self.server

    def compute_loss(self, outputs, _):
        self.cache["loss"] = self.cache["scale"] * outputs.max()
        return self.cache["loss"]

    monkeypatch.setattr(RegressionTask, "build_server_model", build_server_model)
    monkeypatch.setattr(RegressionTask, "compute_loss", compute_loss)
    monkeypatch.setattr(RegressionTask, "compute_metrics", lambda self, *_: self.cache)
    assert run_evaluation([[[1, 2, 3, 4], [1] * 4]]).metrics == {"loss": 8, "scale": 2}


def test_pooled_metrics_are_computed_without_gradients(monkeypatch):
    def compute_metrics(self, outputs, _):
        return {"scaled": (self.server.scale * outputs).numpy().mean()}

    monkeypatch.setattr(RegressionTask, "compute_metrics", compute_metrics)
    assert run_evaluation([[[1, 3], [1, 1]]]).metrics["scaled"] == 2


def test_in_place_change_of_a_large_attribute_fails_the_evaluation(monkeypatch):
    monkeypatch.setattr(RegressionTask, "__init__", lambda self: setattr(self, "counts", torch.zeros(2**15)))
    monkeypatch.setattr(RegressionTask, "compute_loss", lambda self, *_: self.counts.add_(1)[0])
    with pytest.raises(AssertionError, match=r"validation changed self.counts"):
        run_evaluation([[[1, 3], [1, 1]]])


def test_loss_starts_from_the_committed_state_dict(monkeypatch):
    def load_state_dict(self, state):
        self.counts = state["counts"]

    monkeypatch.setattr(RegressionTask, "__init__", lambda self: setattr(self, "counts", torch.zeros(2**15)))
    monkeypatch.setattr(RegressionTask, "state_dict", lambda self: {"counts": self.counts})
    monkeypatch.setattr(RegressionTask, "load_state_dict", load_state_dict)
    monkeypatch.setattr(RegressionTask, "compute_loss", lambda self, *_: self.counts.add_(1)[0])
    assert run_evaluation([[[1, 2, 3, 4], [1] * 4], [[5, 6], [1, 1]]]).metrics["loss"] == 1


def test_loss_starts_from_the_committed_position_of_an_iterator(monkeypatch):
    def load_state_dict(self, state):
        self.counter, self.step = itertools.count(state["step"]), state["step"]

    def compute_loss(self, *_):
        self.step = next(self.counter) + 1
        return torch.tensor(float(self.step))

    monkeypatch.setattr(RegressionTask, "__init__", lambda self: load_state_dict(self, {"step": 3}))
    monkeypatch.setattr(RegressionTask, "state_dict", lambda self: {"step": self.step})
    monkeypatch.setattr(RegressionTask, "load_state_dict", load_state_dict)
    monkeypatch.setattr(RegressionTask, "compute_loss", compute_loss)
    assert run_evaluation([[[1, 2, 3, 4], [1] * 4], [[5, 6], [1, 1]]]).metrics["loss"] == 4


def test_metric_that_is_none_is_omitted(monkeypatch):
    monkeypatch.setattr(RegressionTask, "compute_metrics", lambda *_: {"f1": 0, "threshold": None})
    result = run_evaluation([[[1, 3], [1, 1]]])
    assert (set(result.metrics), result.non_finite_metrics) == ({"loss", "f1"}, ["threshold"])


@pytest.mark.parametrize("convert", [int, torch.tensor])
@pytest.mark.parametrize("get_owner", [lambda task: task, lambda task: task.server], ids=["task", "model"])
@pytest.mark.parametrize("direction", [1, -1])
def test_loss_that_counts_its_calls_starts_from_the_committed_count(
    monkeypatch, convert, get_owner, direction
):
    def build_server_model(self):
        self.server = Server()
        get_owner(self).call_count = convert(0)
        return self.server

    def compute_loss(self, outputs, _):
        get_owner(self).call_count += 1
        return outputs.max() * get_owner(self).call_count

    monkeypatch.setattr(RegressionTask, "build_server_model", build_server_model)
    monkeypatch.setattr(RegressionTask, "compute_loss", compute_loss)
    monkeypatch.setattr(
        RegressionTask, "compute_metrics", lambda self, *_: {"count": get_owner(self).call_count}
    )
    result = run_evaluation([[[1, 2, 3, 4], [1] * 4], [[5, 6], [1, 1]]][::direction])
    assert result.metrics == {"loss": 6, "count": 1}


@pytest.mark.parametrize("direction", [1, -1])
def test_output_that_is_none_in_some_batches_is_refused(monkeypatch, direction):
    monkeypatch.setattr(Server, "forward", lambda _, x: (x, x[x > 4] if x.max() > 4 else None))
    monkeypatch.setattr(RegressionTask, "compute_loss", lambda _, outputs, __: outputs[0].mean())
    monkeypatch.setattr(
        RegressionTask, "compute_metrics", lambda _, x, __: {"sum": 0 if x[1] is None else x[1].sum()}
    )
    with pytest.raises(AssertionError, match="cannot concatenate"):
        run_evaluation([[[1, 2, 3, 5, 6, 7][::direction], [1] * 6]])


def test_array_of_a_loss_is_restored_together_with_its_total(monkeypatch):
    def initialize_task(self):
        self.total, self.counts = 0, torch.zeros(1).numpy()

    def compute_loss(self, outputs, _):
        self.total += len(outputs)
        self.counts += len(outputs)
        return self.counts[0] / self.total

    monkeypatch.setattr(RegressionTask, "__init__", initialize_task)
    monkeypatch.setattr(RegressionTask, "compute_loss", compute_loss)
    assert run_evaluation([[[1, 2, 3, 4], [1] * 4], [[5, 6], [1, 1]]]).metrics["loss"] == 1


def test_attribute_may_have_a_dtype_that_numpy_lacks(monkeypatch):
    def initialize_task(self):
        self.projection = torch.ones(2).to(torch.float8_e4m3fn)

    monkeypatch.setattr(RegressionTask, "__init__", initialize_task)
    assert run_evaluation([[[1, 3], [1, 1]]]).metrics["loss"] == 3


def test_cache_of_a_loss_is_restored_together_with_its_key(monkeypatch):
    def initialize_task(self):
        self.row_count, self.cache = 2, {"weights": torch.ones(2)}

    def compute_loss(self, outputs, _):
        if self.row_count != len(outputs):
            self.row_count, self.cache["weights"] = len(outputs), torch.ones(len(outputs))
        return outputs @ self.cache["weights"]

    monkeypatch.setattr(RegressionTask, "__init__", initialize_task)
    monkeypatch.setattr(RegressionTask, "compute_loss", compute_loss)
    result = run_evaluation([[[1, 2, 3, 4], [1] * 4], [[5, 6], [1, 1]]])
    assert [x.metrics.get("loss") for x in (result, *result.clients)] == [21, 10, 11]


def test_probes_add_no_penalty_to_the_loss_of_the_next_batch(monkeypatch):
    def build_server_model(self):
        def record_penalty(_, __, outputs):
            self.penalties.append(outputs.mean())
            return outputs, outputs

        self.server, self.penalties = Server(), []
        self.server.register_forward_hook(record_penalty)
        return self.server

    def compute_loss(self, *_):
        penalties, self.penalties = self.penalties, []
        return sum(penalties)

    monkeypatch.setattr(RegressionTask, "build_server_model", build_server_model)
    monkeypatch.setattr(RegressionTask, "compute_loss", compute_loss)
    assert run_evaluation([[[1, 2, 3, 4], [1] * 4], [[5, 6], [1, 1]]]).metrics["loss"] == 3.5


def test_loss_may_replace_the_list_to_which_the_forward_pass_appends(monkeypatch):
    def build_server_model(self):
        self.server, self.penalties = Server(), []
        self.server.register_forward_hook(lambda _, __, outputs: self.penalties.append(outputs.mean()))
        return self.server

    def compute_loss(self, *_):
        penalties, self.penalties = self.penalties, []
        return sum(penalties)

    monkeypatch.setattr(RegressionTask, "build_server_model", build_server_model)
    monkeypatch.setattr(RegressionTask, "compute_loss", compute_loss)
    assert run_evaluation([[[1, 2, 3, 4], [1] * 4], [[5, 6], [1, 1]]]).metrics["loss"] == 3.5


def test_model_that_observes_its_inputs_gives_equal_metrics_in_any_reply_order(monkeypatch):
    def run_forward_pass(self, inputs):
        self.penalty = max(getattr(self, "penalty", 0), inputs.max())
        return inputs.squeeze() / self.penalty

    monkeypatch.setattr(Server, "forward", run_forward_pass)
    client_rows = [[[1, 2], [1, 1]], [[5, 6], [1, 1]]]
    assert run_evaluation(client_rows).metrics == run_evaluation(client_rows[::-1]).metrics


@pytest.mark.parametrize("count_length", [1, 2**15])
def test_loss_may_write_to_a_buffer_through_its_data(monkeypatch, count_length):
    def build_server_model(self):
        self.server = Server()
        self.server.register_buffer("call_count", torch.zeros(count_length))
        return self.server

    monkeypatch.setattr(RegressionTask, "build_server_model", build_server_model)
    monkeypatch.setattr(
        RegressionTask, "compute_loss", lambda self, *_: self.server.call_count.data.add_(1)[0]
    )
    assert run_evaluation([[[1, 2, 3, 4], [1] * 4], [[5, 6], [1, 1]]]).metrics["loss"] == 1


def test_repeated_losses_do_not_accumulate_in_a_dict_of_the_forward_pass(monkeypatch):
    def build_server_model(self):
        self.server, self.cache = Server(), {}
        self.server.register_forward_hook(lambda *_: setattr(self, "cache", {"scale": 2, "total": 0}))
        return self.server

    def compute_loss(self, outputs, _):
        self.cache["total"] += self.cache["scale"] * outputs.max()
        return self.cache["total"]

    monkeypatch.setattr(RegressionTask, "build_server_model", build_server_model)
    monkeypatch.setattr(RegressionTask, "compute_loss", compute_loss)
    result = run_evaluation([[[1, 2, 3, 4], [1] * 4]])
    assert [x.metrics["loss"] for x in (result, *result.clients)] == [8, 8]
