"""The trainer and the client engine in one process, against plain PyTorch."""

import numpy as np
import pytest
import torch
from torch.utils.data import default_collate

import gpsl
from gpsl.client.passes.engine import ClientEngine
from gpsl.errors import TaskError
from gpsl.model.export import read_state_dicts
from gpsl.model.state.codec import decode_state
from gpsl.model.task import prefix_state_dicts
from gpsl.model.tensors import WeightsCodec, encode_tensor
from gpsl.protocol.fixed_point import GradientFormat, encode_sum
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.messages.window_buffer import WindowBuffer, WindowShape, WindowSpan
from gpsl.replica.trainer.core import Trainer
from gpsl.replica.trainer.state.finiteness import are_finite
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings
from gpsl.transport.arena import Arena
from gpsl.transport.shared_buffer import StateWithParts
from tests.training.reference import (
    assert_weights_close,
    split_into_windows,
    train_pipelined,
    train_unsplit,
)
from tests.training.tasks import OPTIMIZERS, SCHEDULERS, TASK_NAME, VARIANTS, build_task

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")

CPU = torch.device("cpu")
ARENA = Arena.create()
DIGEST = bytes(32)
"""Names the last state of a `SplitRun`."""
BATCH_SIZE = 6
STEP_COUNT = 12
WINDOW_LENGTHS = [1, 2, 3, 3, 1, 2]


class TrainerFailedError(Exception):
    pass


class SplitRun:
    """Takes the place of the coordinator and of one client."""

    def __init__(self, config, pipeline=None, activation_dtype="float32", task_name=TASK_NAME, **options):
        training = TrainingSettings(BATCH_SIZE, task=task_name, activation_dtype=activation_dtype, **options)
        self.settings = RunSettings(training, task=config)
        self.pipeline = pipeline or PipelineSettings()
        self.engine = ClientEngine(self.settings, CPU)
        self.batches = build_batches(config)
        self.layout = self.engine.measure_layout(*self.batches[0])
        self.replies, self.attempt, self.completed_steps = [], 0, 0
        self.replace_trainer()
        (initialized,) = self.send_request(messages.Initialize(0, self.pipeline, STEP_COUNT, None))
        self.versions = []
        self.commit_state(initialized)
        self.restore_state()

    def send_request(self, request):
        self.replies.clear()
        self.trainer.handle_request(request)
        while self.trainer.has_work:
            self.trainer.run_next_step()
        if self.replies and isinstance(self.replies[-1], messages.TrainerFailed):
            raise TrainerFailedError(self.replies[-1].detail)
        return list(self.replies)

    def build_trainer(self, device):
        def collect_reply(reply):
            if isinstance(reply := reply() if callable(reply) else reply, messages.EarlyStateParts):
                self.early_parts = reply.parts
            else:
                self.replies.append(reply)

        return Trainer(device, collect_reply, ARENA, self.read_blob)

    def read_blob(self, digest):
        if not isinstance(self.state, StateWithParts):
            return self.state
        return self.state.index_blob if digest == DIGEST else self.state.parts[digest]

    def commit_state(self, reply):
        self.versions.append(memoryview(reply.weights.content))
        parts = {key: bytes(content or self.state.parts[key]) for key, content in reply.state_parts}
        index = memoryview(reply.state.content)
        self.state = StateWithParts(index, parts) if parts else index

    def replace_trainer(self):
        self.trainer = self.build_trainer(CPU)
        (prepared,) = self.send_request(messages.Prepare(b"run", self.settings))
        self.sizes = prepared.gradient_sizes

    def restore_state(self):
        self.attempt += 1
        plan = messages.RunPlan(self.pipeline, STEP_COUNT, self.layout)
        self.send_request(messages.Restore(self.attempt, plan, DIGEST))

    def train_server(self, batches):
        """Return the weights, and each batch's inputs, random key and activation gradients."""
        window = len(self.versions) - 1
        version = max(0, window + 1 - self.pipeline.pipeline_depth)
        weights = self.versions[version]
        chunks = [(inputs, (window, 0, index)) for index, (inputs, _) in enumerate(batches)]
        activations = b"".join(self.engine.run_forward(weights, *chunk) for chunk in chunks)
        labels = b"".join(encode_tensor(labels) for _, labels in batches)
        sum_bytes = GradientFormat(self.sizes, 8, ()).encoded_bytes
        span = WindowSpan(0, WindowShape(self.layout, len(batches) * BATCH_SIZE, 1, sum_bytes))
        self.buffer = WindowBuffer(ARENA, span)
        self.buffer.activations.flat = np.frombuffer(activations, np.uint8)
        self.buffer.labels.flat = np.frombuffer(labels, np.uint8)
        (_,) = self.send_request(
            messages.TrainWindow(self.attempt, window, self.completed_steps, span, version, weights=weights)
        )
        parts = np.split(self.buffer.activation_gradients.flatten(), len(batches))
        return weights, [(*chunk, part.data) for chunk, part in zip(chunks, parts, strict=True)]

    def train_window(self, batches):
        weights, chunks = self.train_server(batches)
        first, *others = (self.engine.run_backward(weights, *chunk, self.layout) for chunk in chunks)
        gradient = sum(others, first)
        gradient_format = GradientFormat(self.sizes, 8, (0,) * len(self.sizes), len(batches))
        words, gradient_format = encode_sum(encode_tensor(gradient), gradient_format)
        self.buffer.gradient_sums[0] = np.frombuffer(words, np.uint8)
        (reply,) = self.send_request(
            messages.ApplyGradient(self.attempt, len(self.versions) - 1, [0], gradient_format)
        )
        self.commit_state(reply)
        self.completed_steps += len(batches)

    def train_windows(self, lengths=(1,) * STEP_COUNT, before_window=lambda run: None):
        for window in split_into_windows(self.batches, lengths):
            before_window(self)
            self.train_window(window)
        return self.get_weights()

    def get_weights(self):
        return prefix_state_dicts(*read_state_dicts(self.state))


def build_batches(config):
    task = build_task(config | {"is_random": False})
    dataset = task.load_dataset(gpsl.ClientContext("0", sample_count=STEP_COUNT * BATCH_SIZE))
    steps = np.arange(len(dataset)).reshape(STEP_COUNT, BATCH_SIZE).tolist()
    return [default_collate([dataset[index] for index in indices]) for indices in steps]


def fail_over(run):
    run.replace_trainer()
    run.restore_state()


def discard_speculative_window(run):
    run.train_server(run.batches[:2])
    run.restore_state()


@pytest.mark.parametrize("variant", VARIANTS)
def test_synchronous_training_with_failovers_equals_the_unsplit_model(variant):
    config = {"variant": variant, "scheduler": "cosine"}
    config["optimizer"] = "sgd" if variant == "sparse_embedding" else "momentum"
    run = SplitRun(config)
    initial_weights = run.get_weights()
    weights = run.train_windows(before_window=fail_over)
    assert_weights_close(weights, train_unsplit(build_task(config), run.batches))
    assert max((weights[key] - initial_weights[key]).abs().max() for key in weights) > 1e-3


@pytest.mark.parametrize(
    ("optimizer", "scheduler"),
    [(optimizer, "one_cycle") for optimizer in OPTIMIZERS if optimizer != "adamw"]
    + [("adamw", scheduler) for scheduler in SCHEDULERS],
)
def test_pipelined_training_equals_the_reference_and_restores_exactly(optimizer, scheduler):
    config = {"optimizer": optimizer, "scheduler": scheduler}
    pipeline = PipelineSettings(3, 2, client_lr_power=0.5)
    run = SplitRun(config, pipeline)
    weights = run.train_windows(WINDOW_LENGTHS)
    windows = split_into_windows(run.batches, WINDOW_LENGTHS)
    assert_weights_close(weights, train_pipelined(build_task(config), windows, 2, 0.5))
    assert_weights_close(SplitRun(config, pipeline).train_windows(WINDOW_LENGTHS, fail_over), weights, 0)


@pytest.mark.parametrize(("depth", "client_lr_power"), [(1, 0.5), (3, 0.5), (2, 1.0)])
def test_tolerance_distinguishes_other_update_rules(depth, client_lr_power):
    config = {"optimizer": "adamw"}
    run = SplitRun(config, PipelineSettings(3, 2, client_lr_power=0.5))
    windows = split_into_windows(run.batches, WINDOW_LENGTHS)
    expected = train_pipelined(build_task(config), windows, depth, client_lr_power)
    with pytest.raises(AssertionError):
        assert_weights_close(run.train_windows(WINDOW_LENGTHS), expected)


@pytest.mark.parametrize("disturb", [fail_over, discard_speculative_window])
def test_dropout_and_batch_norm_are_bit_identical_after_a_restore(disturb):
    config = {"variant": "cnn", "is_random": True, "optimizer": "adamw", "scheduler": "sequential"}
    expected = SplitRun(config, PipelineSettings(3, 2)).train_windows(WINDOW_LENGTHS)
    actual = SplitRun(config, PipelineSettings(3, 2)).train_windows(WINDOW_LENGTHS, disturb)
    assert_weights_close(actual, expected, 0)


def test_backward_pass_uses_the_dropout_mask_of_its_forward_pass():
    run = SplitRun({"variant": "parameterless_server", "is_random": True})
    weights, inputs = run.versions[0], torch.eye(16)
    bias = run.get_weights()["client.1.bias"]

    def compute_forward_mask(key):
        outputs = torch.frombuffer(
            bytearray(run.engine.run_forward(weights, inputs, key)), dtype=torch.float32
        )
        return (outputs.view(16, 4) != bias).any(dim=1).tolist()

    mask = compute_forward_mask((5, 1, 0))
    assert all(compute_forward_mask(key) != mask for key in [(6, 1, 0), (5, 2, 0), (5, 1, 1)])
    gradient = run.engine.run_backward(
        weights, inputs, (5, 1, 0), encode_tensor(torch.ones(16, 4)), run.layout
    )
    assert (gradient[:16] != 0).tolist() == mask


@pytest.mark.parametrize("activation_dtype", ["float16", "bfloat16"])
def test_16_bit_activations_halve_the_rows_and_approximate_float32(activation_dtype):
    run = SplitRun({"optimizer": "momentum"}, activation_dtype=activation_dtype)
    assert run.layout.activation.row_bytes == run.layout.activation_gradient.row_bytes == 2 * 8
    expected = train_unsplit(build_task({"optimizer": "momentum"}), run.batches)
    assert_weights_close(run.train_windows(), expected, 2e-3)


@pytest.mark.parametrize(
    ("depth", "lengths", "expected_version"), [(1, [11, 1], 2), (1, [6, 6], 1), (3, [1] * 12, 9)]
)
def test_validation_and_export_use_the_client_half_that_the_server_half_trained_on(
    depth, lengths, expected_version
):
    """After a synchronous step, that is the newest, as in ordinary training."""
    run = SplitRun({}, PipelineSettings(11, depth))
    run.train_windows(lengths, fail_over)
    (model := build_task({}).build_client_model()).load_state_dict(read_state_dicts(run.state)[0])
    assert WeightsCodec(model).encode_weights() == run.versions[expected_version]
    (reply,) = run.send_request(messages.BeginEvaluation(1, run.layout, run.state))
    assert reply.weights == run.versions[expected_version]
    assert reply.weights_version == (None if expected_version == len(lengths) else expected_version)


def test_requests_of_a_discarded_attempt_are_ignored():
    run = SplitRun({})
    run.train_server(run.batches[:1])
    run.restore_state()
    assert run.send_request(messages.ApplyGradient(run.attempt - 1, 0, [0], None)) == []
    assert run.send_request(messages.TrainWindow(run.attempt - 1, 1, 1, None)) == []
    assert_weights_close(run.train_windows(), train_unsplit(build_task({}), run.batches))


def test_diverging_training_fails_and_leaves_a_finite_state():
    run = SplitRun({"variant": "linear_regression", "learning_rate": 50.0})
    with pytest.raises(TrainerFailedError, match="not finite"):
        run.train_windows()
    assert all(tensor.isfinite().all() for tensor in run.get_weights().values())


@pytest.mark.parametrize("dtype", [torch.float16, torch.float32, torch.complex64])
def test_values_whose_sum_overflows_are_finite(dtype):
    values = torch.full((4,), torch.finfo(dtype).max, dtype=dtype)
    assert are_finite([values, values.to_sparse(), values[0], None])
    for value in (torch.inf, -torch.inf, torch.nan):
        values[0] = value
        assert not any(are_finite([tensor]) for tensor in (values, values.to_sparse(), values[0]))


@pytest.mark.parametrize("scheduler", ["one_cycle", "cosine"])
def test_rate_stays_at_its_final_value_beyond_the_horizon(scheduler):
    """Clients that join, and samples that are added, extend a run beyond `total_steps`."""
    run, rates = SplitRun({"scheduler": scheduler}), []

    def record_rates(run):
        fail_over(run)
        trees = decode_state(run.state)
        rates.append([trees[half]["optimizer"]["param_groups"][0]["lr"] for half in ("client", "server")])

    for _ in range(2):
        run.train_windows(before_window=record_rates)
    assert rates[STEP_COUNT - 2] != rates[STEP_COUNT - 1]
    assert rates[STEP_COUNT:] == [rates[STEP_COUNT - 1]] * STEP_COUNT


def test_client_model_that_changes_a_buffer_is_refused():
    """Nothing carries a client's buffers back, so the run would silently differ from plain PyTorch."""
    with pytest.raises(TaskError, match="_u"):
        SplitRun({"variant": "client_spectral_norm"})
