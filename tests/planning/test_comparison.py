"""The trainer's per-sample results give each Task's own metrics on the samples that two runs share."""

from pathlib import Path

import pytest
import torch

import gpsl
from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import GpslError
from gpsl.ledger.sample_results import GROUP_COUNT, decode_sample_results
from gpsl.ledger.state import PastRun
from gpsl.model.metrics import compute_default_metrics
from gpsl.model.tensors import encode_tensor
from gpsl.planning.comparison import comparison
from gpsl.planning.comparison.comparison import ComparedRun, compare_evaluations
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.trainer.engine import TrainingEngine
from gpsl.replica.trainer.evaluation.evaluator import Evaluator
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings
from tests.replica.trainer.test_trainer import CPU

GENERATOR = torch.Generator().manual_seed(1)
LABELS = (torch.rand(300, 1, generator=GENERATOR) < 0.4).float()
SCORES = {
    name: torch.randn(300, 1, generator=GENERATOR) + scale * LABELS for name, scale in (("a", 0), ("b", 3))
}


class Server(torch.nn.Module):
    def __init__(self, width):
        super().__init__()
        self.scale, self.width = torch.nn.Parameter(torch.ones(())), width

    def forward(self, inputs):
        self.last_pass_count = 1
        return {"logits": self.scale * inputs, "features": inputs.repeat(1, self.width), "scale": self.scale}


class ScoreTask(gpsl.Task):
    def build_client_model(self):
        return torch.nn.Linear(1, 1)

    def build_server_model(self):
        self.server = Server(self.config.get("width", 1))
        return self.server

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 0.1)

    def compute_loss(self, outputs, labels):
        loss = torch.nn.functional.binary_cross_entropy_with_logits(outputs["logits"], labels)
        return loss + self.config.get("penalty", 0) * getattr(self.server, "last_pass_count", 0)

    def load_dataset(self, client):
        return []


class SelectingTask(ScoreTask):
    def select_metric_inputs(self, outputs, labels):
        return outputs["logits"].sum(0) if self.config.get("is_summed") else outputs["logits"], labels


class InlinePool(comparison.WorkerPool):
    def submit_call(self, function, request):
        result = function(request)
        return self._executor.submit(lambda: result)


@pytest.fixture(autouse=True)
def use_inline_pool(monkeypatch):
    monkeypatch.setattr(comparison, "WorkerPool", InlinePool)


def evaluate_scores(
    name, client_rows, keyless_clients=(), task="ScoreTask", patient_size=1, labels=LABELS, **config
):
    """`client_rows` has each client's indices of `SCORES[name]`. Return the run, with or without results."""
    settings = RunSettings(TrainingSettings(16, task=f"{__name__}:{task}"), task=config)
    layout = ClientEngine(settings, CPU).measure_layout(torch.zeros(2, 1), labels[:2])
    engine = TrainingEngine(settings, CPU)
    engine.initialize_state(PipelineSettings(), 1, None)
    evaluator, state = Evaluator(settings, engine.model, CPU), engine.encode_state()
    requests = [messages.BeginEvaluation(1, layout, b"", 1)]
    for client, rows in enumerate(map(list, client_rows)):
        keys = b"".join(bytes([row // patient_size % GROUP_COUNT]) + row.to_bytes(7) for row in rows)
        tensors = encode_tensor(SCORES[name][rows]), encode_tensor(labels[rows])
        requests.append(
            messages.EvaluateRows(1, client, *tensors, None, True, keys * (client not in keyless_clients))
        )
    for request in [*requests, messages.FinishEvaluation(1, 0, [], True)]:
        reply = evaluator.handle_request(request, lambda _: state)
    run = PastRun(b"", settings, 0, [], reply.result, max_sample_counts={0: 50, 1: 7, 2: 20})
    return ComparedRun(run, reply.samples and decode_sample_results(reply.samples.content), None)


def test_metrics_are_those_of_the_common_samples():
    first = evaluate_scores("a", [range(100), range(100, 200), range(200, 300)])
    second = evaluate_scores("b", [range(99, 9, -1), range(100, 200), range(200, 300)], keyless_clients=[2])
    result = compare_evaluations(first, second)
    for subset, clients, rows in (
        (result.pooled, [0, 1], slice(10, 200)),
        (result.smallest_clients, [1], slice(100, 200)),
    ):
        assert (subset.clients, subset.sample_count) == (clients, rows.stop - rows.start)
        expected = [compute_default_metrics(SCORES[name][rows], LABELS[rows])["auroc_mean"] for name in "ab"]
        auroc = subset.metrics["auroc_mean"]
        assert [auroc.a, auroc.b] == pytest.approx(expected) and "loss" in subset.metrics
        assert 0.2 < auroc.interval[0] < auroc.difference < auroc.interval[1]


@pytest.mark.parametrize("options", [{"penalty": 1}, {"task": "SelectingTask", "width": 2000}])
def test_loss_that_the_stored_outputs_do_not_reproduce_is_omitted(options):
    first, second = evaluate_scores("a", [range(50)]), evaluate_scores("b", [range(50)], **options)
    assert list(compare_evaluations(first, second).pooled.metrics) == ["auroc_mean", "auroc_0"]


def test_default_metrics_are_compared_on_a_host_without_the_task(monkeypatch):
    runs = [evaluate_scores(name, [range(50)]) for name in "ab"]
    monkeypatch.delitem(globals(), "ScoreTask")
    result = compare_evaluations(*runs)
    assert list(result.pooled.metrics) == ["auroc_mean", "auroc_0"] and "ScoreTask" in result.task_problems[0]


def test_runs_without_a_common_sample_are_refused():
    with pytest.raises(GpslError, match="no validation sample in common"):
        compare_evaluations(evaluate_scores("a", [range(50)]), evaluate_scores("b", [range(50, 99)]))


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({"width": 2000}, "over 1,024 output and label values"),
        ({"keyless_clients": [0]}, "its policy allows"),
        ({"task": "SelectingTask", "is_summed": True}, "one row for each sample"),
    ],
)
def test_evaluation_succeeds_if_its_samples_cannot_be_stored(options, reason):
    run, results, _ = evaluate_scores("a", [range(50)], **options)
    assert results is None and reason in run.evaluation.samples_problem and "loss" in run.evaluation.metrics


def test_validation_samples_rank_the_clients_if_none_has_a_training_sample():
    sides = [evaluate_scores(name, [range(150), range(150, 250), range(250, 300)]) for name in "ab"]
    for side in sides:
        side.run.max_sample_counts.clear()
    assert compare_evaluations(*sides).smallest_clients.clients == [2]


@pytest.mark.parametrize("task", ["ScoreTask", "SelectingTask"])
def test_samples_with_corrected_labels_are_omitted_and_counted(task):
    labels = torch.cat([1 - LABELS[:40], LABELS[40:]])
    first = evaluate_scores("b", [range(100), range(100, 300)], labels=labels)
    result = compare_evaluations(first, evaluate_scores("b", [range(99, 9, -1), range(100, 300)], task=task))
    assert (result.pooled.sample_count, result.relabeled_count) == (260, 30)
    assert result.pooled.metrics["auroc_mean"].difference == 0
    with pytest.raises(GpslError, match="all 40 common samples have other labels"):
        compare_evaluations(first, evaluate_scores("b", [range(40)], task=task))


class TwoColumnTask(ScoreTask):
    """Its labels have a second column, which neither the loss nor the metrics use."""

    def compute_loss(self, outputs, labels):
        return super().compute_loss(outputs, labels[:, :1])

    def compute_metrics(self, outputs, labels):
        return super().compute_metrics(outputs, labels[:, :1])


def compare_with_two_columns(labels):
    first = evaluate_scores("a", [range(50)])
    second = evaluate_scores(
        "a", [range(50)], task="TwoColumnTask", labels=torch.cat([labels, 1 - labels], 1)
    )
    assert (first.results.label_value_count, second.results.label_value_count) == (1, 2)
    return compare_evaluations(first, second)


def test_labels_of_different_sizes_are_not_compared():
    result = compare_with_two_columns(LABELS)
    assert (result.pooled.sample_count, result.relabeled_count) == (50, None)
    assert result.pooled.metrics["auroc_mean"].difference == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing maps the columns of two Tasks")
def test_corrected_labels_of_different_sizes_are_omitted():
    assert compare_with_two_columns(torch.cat([1 - LABELS[:10], LABELS[10:]])).pooled.sample_count == 40


def test_results_of_format_1_are_compared_without_their_labels():
    current = evaluate_scores("a", [range(50)])
    path = Path(__file__).parents[1] / "compatibility" / "sample_results_1.msgpack"
    former = current._replace(results=decode_sample_results(path.read_bytes()))
    for sides in ((former, current), (current, former)):
        result = compare_evaluations(*sides)
        assert (result.pooled.sample_count, result.relabeled_count) == (50, None)
        assert result.pooled.metrics["auroc_mean"].difference == 0


def test_selected_predictions_do_not_count_as_labels(monkeypatch):
    monkeypatch.setattr(SelectingTask, "select_metric_inputs", lambda _, x, y: (y, x["logits"]))
    monkeypatch.setattr(SelectingTask, "compute_metrics", lambda _, y, x: compute_default_metrics(x, y))
    labels = torch.cat([1 - LABELS[:40], LABELS[40:]])
    first = evaluate_scores("a", [range(300)], task="SelectingTask", labels=labels)
    result = compare_evaluations(first, evaluate_scores("b", [range(300)], task="SelectingTask"))
    assert (result.pooled.sample_count, result.relabeled_count) == (260, 40)


@pytest.mark.parametrize("patient_sizes", [(1, 50), (50, 1)])
def test_patients_of_either_run_decide_the_interval(patient_sizes):
    runs = [evaluate_scores("a", [range(300)], patient_size=size) for size in patient_sizes]
    assert compare_evaluations(*runs).pooled.metrics["auroc_mean"].interval is None
