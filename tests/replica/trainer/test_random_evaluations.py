"""For any layout, batching and order of replies, the metrics are those of one pass, or are refused."""

import random
import resource

import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy

import gpsl
from gpsl.client.passes.engine import ClientEngine
from gpsl.model.tensors import encode_tensor
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.trainer.engine import TrainingEngine
from gpsl.replica.trainer.evaluation.evaluator import Evaluator
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings
from tests.replica.trainer.test_output_shapes import SELECT_FUNCTIONS
from tests.replica.trainer.test_trainer import CPU

WIDTH, STEPS, MAX_BYTES = 2**12, torch.arange(6), 2**20
MAX_STORED_ROWS = MAX_BYTES // (4 * WIDTH)
LAYOUTS = SELECT_FUNCTIONS | {
    "padded": lambda x, lengths: x,
    "time-major": lambda x, lengths: x.transpose(0, 1),
    "sorted": lambda x, lengths: x[lengths.argsort(stable=True), 0],
    "reversed": lambda x, lengths: x.flip(0)[:, 0],
    "rotated": lambda x, lengths: x.roll(1, 0)[:, 0],
}


class SequenceHead(nn.Module):
    """A sample's first activation is its length. Like a quantization observer, each pass changes state."""

    def __init__(self, layout):
        super().__init__()
        self.layout, self.scale, self.maxima = layout, nn.Parameter(torch.ones(())), []
        self.register_buffer("pass_count", torch.zeros(()))

    def forward(self, rows):
        if self.layout.endswith(" with state"):
            self.scale.data.mul_(2)
            self.pass_count += 1
            self.maxima.append(rows.max().item())
        scale = self.scale + self.pass_count + len(self.maxima)
        scores = scale * (rows[:, None, 1:4] * (1 + STEPS[:, None])).sin()
        return LAYOUTS[self.layout.removesuffix(" with state")](scores, rows[:, 0].long())


class SequenceTask(gpsl.Task):
    """A label has the sample's length and its first class."""

    def build_client_model(self):
        return nn.Linear(1, WIDTH)

    def build_server_model(self):
        return SequenceHead(self.config["layout"])

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 0.1)

    def load_dataset(self, client):
        return []

    def flatten_steps(self, outputs, labels):
        select_rows = LAYOUTS[self.config["layout"].removesuffix(" with state")]
        return outputs.flatten(0, -2), select_rows((labels[:, 1:] + STEPS) % 3, labels[:, 0]).flatten()

    def compute_loss(self, outputs, labels):
        return cross_entropy(*self.flatten_steps(outputs, labels))

    def compute_metrics(self, outputs, labels):
        return {"pooled": self.compute_loss(outputs, labels)}


class SelectingTask(SequenceTask):
    select_metric_inputs = SequenceTask.flatten_steps

    def compute_metrics(self, outputs, labels):
        return {"pooled": cross_entropy(outputs, labels)}


def build_replies(generator, client_lengths):
    """`client_lengths` has the sequence lengths of each reply of each client. Clients interleave randomly."""
    clients = [client for client, replies in enumerate(client_lengths) for _ in replies]
    replies, iterators = [], list(map(iter, client_lengths))
    for client in generator.sample(clients, len(clients)):
        labels = torch.tensor([[length, generator.randrange(3)] for length in next(iterators[client])])
        torch_generator = torch.Generator().manual_seed(generator.getrandbits(32))
        rows = torch.randn(len(labels), WIDTH, generator=torch_generator)
        rows[:, 0] = labels[:, 0]
        replies.append((client, rows, labels))
    return replies


def build_large_replies():
    return build_replies(random.Random(0), [[[3, 6, 2, 4] * 4] * (MAX_STORED_ROWS // 16)] * 2)


class EvaluationDriver:
    def __init__(self, layout, task_class=SequenceTask):
        training = TrainingSettings(
            4, task=f"{__name__}:{task_class.__name__}", max_in_flight_bytes=MAX_BYTES
        )
        settings = RunSettings(training, task={"layout": layout})
        row_layout = ClientEngine(settings, CPU).measure_layout(torch.zeros(2, 1), torch.ones(2, 2).long())
        engine = TrainingEngine(settings, CPU)
        engine.initialize_state(PipelineSettings(), 1, None)
        self.task, self.state = engine.model.task, engine.encode_state()
        self.evaluator = Evaluator(settings, engine.model, CPU)
        self.send_request(messages.BeginEvaluation(1, row_layout, b""))

    def send_request(self, request):
        reply = self.evaluator.handle_request(request, lambda _: self.state)
        if isinstance(reply, messages.EvaluationFailed):
            raise RuntimeError(reply.detail)
        return reply

    def send_rows(self, replies):
        for client, *tensors in replies:
            self.send_request(messages.EvaluateRows(1, client, *map(encode_tensor, tensors)))

    def evaluate_replies(self, replies):
        self.send_rows(replies)
        return self.send_request(messages.FinishEvaluation(1, 0, [])).result

    def compute_expected_loss(self, replies):
        _, rows, labels = zip(*sorted(replies, key=lambda reply: reply[0]), strict=True)
        outputs = self.task.build_server_model()(torch.cat(rows))
        return self.task.compute_loss(outputs, torch.cat(labels)).item()


@pytest.mark.parametrize("layout", [*LAYOUTS, "padded with state", "packed with state"])
def test_metrics_equal_those_of_one_pass_unless_they_are_refused(layout):
    for seed in range(15):
        generator = random.Random(seed)

        def draw_lengths(generator=generator, seed=seed):
            choices = generator.sample(range(1, 7), generator.choice([1, 1, 6]))
            return generator.choices(choices, k=generator.randint(1, 6) if seed % 3 else 1)

        counts = [generator.randint(1, 3) for _ in range(generator.randint(1, 4))]
        replies = build_replies(generator, [[draw_lengths() for _ in range(count)] for count in counts])
        try:
            result = (driver := EvaluationDriver(layout)).evaluate_replies(replies)
        except RuntimeError as error:
            assert "cannot concatenate" in str(error) and not layout.startswith("padded"), seed
            continue
        groups = [replies, *([x for x in replies if x[0] == client] for client in range(len(counts)))]
        for actual, group in zip((result, *result.clients), groups, strict=True):
            expected = driver.compute_expected_loss(group)
            assert actual.metrics == pytest.approx({"loss": expected, "pooled": expected}, rel=1e-5), seed


@pytest.mark.parametrize(
    ("layout", "task_class"), [("padded", SequenceTask), *((layout, SelectingTask) for layout in LAYOUTS)]
)
def test_sample_rows_and_selected_inputs_may_exceed_the_limit(layout, task_class):
    driver, replies = EvaluationDriver(layout, task_class), build_large_replies()
    expected, result = driver.compute_expected_loss(replies), driver.evaluate_replies(replies)
    assert result.metrics == pytest.approx({"loss": expected, "pooled": expected}, rel=1e-5)
    assert result.sample_count == 2 * MAX_STORED_ROWS


@pytest.mark.parametrize("layout", ["packed", "sorted"])
def test_other_layouts_are_refused(layout):
    with pytest.raises(RuntimeError, match=r"cannot concatenate.*select_metric_inputs"):
        EvaluationDriver(layout).evaluate_replies(build_large_replies())


def test_metrics_above_the_available_memory_fail_without_omitting_a_client(monkeypatch):
    layout = "padded"

    def allocate_memory(row_count):
        return torch.empty(2**32 * (row_count > 8), dtype=torch.uint8)  # Its pages are never touched.

    def run_model(scores, lengths, select_rows=LAYOUTS[layout]):
        allocate_memory(len(scores))
        return select_rows(scores, lengths)

    monkeypatch.setitem(LAYOUTS, layout, run_model)
    monkeypatch.setattr("gpsl.host_memory.measure_available_bytes", lambda: 2**30)
    limits = resource.getrlimit(resource.RLIMIT_DATA)
    with pytest.raises(RuntimeError, match=r"available memory.*select_metric_inputs"):
        EvaluationDriver(layout).evaluate_replies(build_replies(random.Random(0), [[[3] * 12], [[3, 2]]]))
    assert resource.getrlimit(resource.RLIMIT_DATA) == limits


def test_selection_omits_a_batch_without_labels_but_not_a_divergence():
    replies = build_replies(random.Random(0), [[[3, 2]], [[0, 0]], [[4]]])
    driver = EvaluationDriver("batch-major mask", SelectingTask)
    first, _, last = (driver.compute_expected_loss([x]) for x in sorted(replies, key=lambda x: x[0]))
    assert driver.evaluate_replies(replies).metrics["loss"] == pytest.approx((2 * first + last) / 3)
    next(rows for client, rows, _ in replies if client == 2)[:, 1] = torch.nan
    result = EvaluationDriver("batch-major mask", SelectingTask).evaluate_replies(replies)
    assert "loss" in result.non_finite_metrics


def test_selection_that_raises_omits_only_that_client():
    replies = build_replies(random.Random(0), [[[3, 2]], [[4, 4]]])
    next(labels for client, _, labels in replies if client == 1)[:, 0] = 1
    result = EvaluationDriver("packed", SelectingTask).evaluate_replies(replies)
    assert (result.missing_clients, result.sample_count) == ([1], 2)
