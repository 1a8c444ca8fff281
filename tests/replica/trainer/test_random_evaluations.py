"""For any layout, batching and order of replies, the metrics are those of one pass on all samples."""

import contextlib
import errno
import os
import random
import resource
import tempfile
from pathlib import Path
from unittest.mock import Mock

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
def test_metrics_equal_those_of_one_pass(layout):
    for seed in range(15):
        generator = random.Random(seed)

        def draw_lengths(generator=generator, seed=seed):
            choices = generator.sample(range(1, 7), generator.choice([1, 1, 6]))
            return generator.choices(choices, k=generator.randint(1, 6) if seed % 3 else 1)

        counts = [generator.randint(1, 3) for _ in range(generator.randint(1, 4))]
        replies = build_replies(generator, [[draw_lengths() for _ in range(count)] for count in counts])
        result = (driver := EvaluationDriver(layout)).evaluate_replies(replies)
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
def test_other_layouts_fail_above_the_limit(layout):
    with pytest.raises(RuntimeError, match=r"max_in_flight_bytes.*select_metric_inputs"):
        EvaluationDriver(layout).evaluate_replies(build_large_replies())


@pytest.mark.parametrize("layout", ["padded", "time-major"])
def test_metrics_above_the_available_memory_fail_without_omitting_a_client(monkeypatch, layout):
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


@pytest.fixture
def list_open_files(monkeypatch, tmp_path):
    """Make every evaluation use a file, and return a function that lists the descriptors of those files."""

    def list_descriptors():
        paths = []
        for path in Path("/proc/self/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                paths += [path] * path.readlink().is_relative_to(tmp_path)
        return paths

    EvaluationDriver("padded")  # PyTorch creates a temporary directory for its first optimizer.
    monkeypatch.setattr("gpsl.replica.trainer.evaluation.activation_store.MAX_MEMORY_BYTES", 1)
    monkeypatch.setattr("gpsl.replica.trainer.evaluation.evaluator.RESERVED_DISK_BYTES", 0)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    return list_descriptors


@pytest.mark.parametrize("ending", ["finish", "failure", "limit"])
def test_activation_file_is_unnamed_encrypted_and_released(list_open_files, tmp_path, ending):
    driver = EvaluationDriver("padded" if ending == "limit" else "packed")
    driver.send_rows(replies := build_large_replies()[:2])
    (path,) = list_open_files()
    content = path.read_bytes()
    assert len(content) > replies[0][1].nbytes and bytes(encode_tensor(replies[0][1][0, :4])) not in content
    assert not any(tmp_path.iterdir())
    if ending == "finish":
        expected = driver.compute_expected_loss(replies)
        assert driver.evaluate_replies([]).metrics["loss"] == pytest.approx(expected)
    elif ending == "failure":
        with pytest.raises(RuntimeError, match="greater than 0"):
            driver.send_rows(build_replies(random.Random(0), [[[0, 1]]]))
    else:
        driver.send_rows(build_large_replies())
    assert not list_open_files()


def test_activations_of_a_client_that_forbids_storage_stay_in_memory(list_open_files):
    driver, replies = EvaluationDriver("packed"), build_large_replies()[:2]
    for client, *tensors in replies:
        driver.send_request(messages.EvaluateRows(1, client, *map(encode_tensor, tensors), allows_disk=False))
    assert not list_open_files()
    assert driver.evaluate_replies([]).metrics["loss"] == pytest.approx(driver.compute_expected_loss(replies))


def test_selection_stores_no_activations(list_open_files):
    (driver := EvaluationDriver("batch-major mask", SelectingTask)).send_rows(build_large_replies()[:2])
    assert not list_open_files() and driver.evaluate_replies([]).sample_count == 32


@pytest.mark.parametrize("cause", ["bytes are free", "No space left"])
def test_full_disk_fails_only_an_evaluation_that_needs_the_activations(monkeypatch, list_open_files, cause):
    if cause == "bytes are free":
        monkeypatch.setattr("gpsl.replica.trainer.evaluation.evaluator.RESERVED_DISK_BYTES", 2**62)
    else:
        error = OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        monkeypatch.setattr(tempfile.SpooledTemporaryFile, "flush", Mock(side_effect=error))
    (driver := EvaluationDriver("padded")).send_rows(replies := build_large_replies()[:2])
    assert not list_open_files()
    assert driver.evaluate_replies([]).metrics["loss"] == pytest.approx(driver.compute_expected_loss(replies))
    with pytest.raises(RuntimeError, match=f"TMPDIR.*{cause}"):
        EvaluationDriver("packed").evaluate_replies(replies)
