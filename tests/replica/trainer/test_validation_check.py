"""Validation works on what training accepts, or the Task is refused before the first step."""

from unittest import mock

import pytest
import torch
from torch import nn

from gpsl.model.determinism import require_deterministic_kernels
from gpsl.model.tensors import encode_tensor
from gpsl.replica.messages import trainer_messages as messages
from tests.replica.trainer.test_restore import Autocast
from tests.replica.trainer.test_state_rule import FIRST_STEP, LateStateTask, start_run
from tests.replica.trainer.test_trainer import DIGEST, SplitRun, TrainerFailedError, build_batches
from tests.training.tasks import CLASSES, CUT, VARIANTS, ConfigurableTask, Variant

OUTPUT_BUILDERS = {
    "tensor": lambda scores: scores,
    "dict": lambda scores: {"logits": scores, "attentions": None},
    "number": lambda scores: {"logits": scores, "penalty": scores.mean().item()},
}
METRICS = {
    "undefined": lambda scores: 1 / 0,
    "wrong_shape": lambda scores: (scores @ scores).mean(),
    "top_k": lambda scores: scores[:, 0].topk(1000).values.mean(),
    "top_k_classes": lambda scores: scores.topk(CLASSES + 1).values.mean(),
    "absent_class_min": lambda scores: scores[scores > 1e6].min(),
    "absent_class_quantile": lambda scores: torch.quantile(scores[scores > 1e6], 0.95),
    "absent_class_key": lambda scores: {0: scores.mean()}[1],
    "absent_class_text_key": lambda scores: {"0.0": scores.mean()}["1.0"],
    "absent_class_stack": lambda scores: torch.stack(list(scores[scores > 1e6])).mean(),
    "class_name": lambda scores: {"benign": scores.mean()}["malignant"],
    "wrong_key": lambda scores: {"logits": scores}["logit"],
    "vector": lambda scores: scores.mean(0),
    "precision": lambda scores: scores[:0].mean(),
}


class Head(nn.Linear):
    def __init__(self, output_kind):
        super().__init__(CUT, CLASSES)
        self.output_kind = output_kind

    def forward(self, inputs):
        return OUTPUT_BUILDERS[self.output_kind](super().forward(inputs))


class ValidatedTask(ConfigurableTask):
    load_validation_dataset = ConfigurableTask.load_dataset

    def build_client_model(self):
        model = super().build_client_model()
        return Autocast(model) if self.training_settings.mixed_precision else model

    def build_server_model(self):
        return Head(self.config.get("output", "tensor"))

    def compute_loss(self, outputs, labels):
        return super().compute_loss(outputs["logits"] if "output" in self.config else outputs, labels)

    def compute_metrics(self, outputs, labels):
        if name := self.config.get("metric"):
            return {name: METRICS[name](outputs)}
        return super().compute_metrics(outputs, labels)


def train_first_step(config, **options):
    run = SplitRun(config, task_name=f"{__name__}:ValidatedTask", **options)
    run.train_window(run.batches[:1])
    return run


def evaluate_first_batch(run):
    inputs, labels = run.batches[0]
    (begun,) = run.send_request(messages.BeginEvaluation(1, run.layout, DIGEST))
    activations = run.engine.run_validation(begun.weights, inputs)
    run.send_request(messages.EvaluateRows(1, 0, activations, encode_tensor(labels)))
    (finished,) = run.send_request(messages.FinishEvaluation(1, 0, []))
    return finished.result


@pytest.mark.parametrize(("config", "options"), [({"output": "dict"}, {}), ({}, {"mixed_precision": True})])
def test_validation_equals_that_of_the_exported_model(config, options):
    run = train_first_step(config, **options)
    task, (inputs, labels) = run.engine.task, run.batches[0]
    model = nn.ModuleDict({"client": task.build_client_model(), "server": Head("tensor")})
    model.load_state_dict(run.get_weights())
    with torch.autocast("cpu", torch.bfloat16, enabled=bool(options)):
        scores = model.server(model.client(inputs)).float()
    loss, accuracy = nn.functional.cross_entropy(scores, labels), (scores.argmax(1) == labels).float().mean()
    assert evaluate_first_batch(run).metrics == pytest.approx(
        {"loss": loss.item(), "accuracy": accuracy.item()}
    )


@pytest.mark.parametrize(
    ("config", "message"),
    [
        ({"output": "number"}, "returned float for 6 samples"),
        ({"metric": "wrong_shape"}, "validation on the first batch failed"),
        ({"metric": "top_k_classes"}, "k out of range"),
        ({"metric": "vector"}, "compute_metrics to numbers"),
    ],
)
def test_task_whose_validation_fails_is_refused_before_the_first_step(config, message):
    with pytest.raises(TrainerFailedError, match=message):
        train_first_step(config)


def test_metric_may_need_class_indices_if_the_training_labels_are_soft(monkeypatch):
    def build_soft_batches(config):
        return [(x, nn.functional.one_hot(y, CLASSES).float()) for x, y in build_batches(config)]

    def compute_metrics(self, outputs, labels):
        return {"accuracy": (outputs.argmax(1) == labels).float().mean()}

    monkeypatch.setattr("tests.replica.trainer.test_trainer.build_batches", build_soft_batches)
    monkeypatch.setattr(ValidatedTask, "compute_metrics", compute_metrics)
    assert train_first_step({}).completed_steps == 1


@pytest.mark.parametrize("row_sum", [1, 2])
def test_metric_that_always_raises_is_refused_for_label_vectors(monkeypatch, row_sum):
    def build_vector_batches(config):
        return [(x, row_sum * nn.functional.one_hot(y, CLASSES).float()) for x, y in build_batches(config)]

    monkeypatch.setattr("tests.replica.trainer.test_trainer.build_batches", build_vector_batches)
    monkeypatch.setattr(ValidatedTask, "compute_metrics", lambda _, outputs, __: {"x": (outputs > 0).mean()})
    with pytest.raises(TrainerFailedError, match="validation on the first batch"):
        train_first_step({})


@pytest.mark.parametrize("metric", ["undefined", "top_k", *(name for name in METRICS if "absent" in name)])
def test_metric_may_be_undefined_on_the_first_batch(metric):
    assert train_first_step({"metric": metric}).completed_steps == 1


def test_metric_may_read_the_name_of_an_absent_class():
    assert train_first_step({"metric": "class_name"}).completed_steps == 1


def test_wrong_key_of_a_metric_is_logged_before_the_first_step(caplog):
    train_first_step({"metric": "wrong_key"})
    assert "KeyError: 'logit'" in caplog.text


@pytest.mark.parametrize("case", ["list", "teacher", "large_array"])
def test_validation_depends_only_on_the_committed_state(case):
    run = start_run(LateStateTask, case=case)
    run.train_window(run.batches[:FIRST_STEP])
    expected = evaluate_first_batch(run).metrics
    run.train_server(run.batches[:2])
    assert [evaluate_first_batch(run).metrics for _ in range(FIRST_STEP)] == [expected] * FIRST_STEP


def test_mode_of_a_gpu_refuses_a_nondeterministic_kernel(monkeypatch):
    """`put_` has no deterministic kernel on the CPU either."""

    def compute_loss(outputs, labels):
        require_deterministic_kernels(torch.device("cuda"))  # A CPU trainer resets the mode at each restore.
        return outputs.mean() * torch.zeros(CLASSES).put_(labels, labels.float()).sum()

    monkeypatch.setitem(VARIANTS, "custom", Variant(compute_loss=compute_loss))
    monkeypatch.setattr(torch.backends, "cudnn", mock.Mock())
    try:
        with pytest.raises(TrainerFailedError, match="put_ has no deterministic kernel"):
            SplitRun({"variant": "custom"}).train_windows()
    finally:
        torch.use_deterministic_algorithms(False)


def test_evaluation_names_a_metric_that_is_nan():
    result = evaluate_first_batch(train_first_step({"metric": "precision"}))
    assert (list(result.metrics), result.non_finite_metrics) == (["loss"], ["precision"])


def test_trainer_releases_the_rows_of_an_unfinished_evaluation():
    run = train_first_step({})
    run.send_request(messages.BeginEvaluation(1, run.layout, DIGEST))
    assert run.trainer._evaluator._rows
    assert run.send_request(messages.EndEvaluation()) == [] and run.trainer._evaluator._rows is None
    assert evaluate_first_batch(run).sample_count == len(run.batches[0][1])


def test_validation_leaves_an_object_that_both_instances_hold_unchanged(monkeypatch):
    def compute_loss(self, outputs, labels):
        self.counts["calls"] += 1
        return nn.functional.cross_entropy(outputs, labels)

    def initialize_task(self):
        ConfigurableTask.__init__(self)
        self.counts = shared_counts

    shared_counts = {"calls": 0}
    monkeypatch.setattr(ValidatedTask, "__init__", initialize_task)
    monkeypatch.setattr(ValidatedTask, "compute_loss", compute_loss)
    run = train_first_step({})
    run.train_server(run.batches[:2])
    expected = dict(shared_counts)
    evaluate_first_batch(run)
    assert shared_counts == expected
