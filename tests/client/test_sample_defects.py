"""A defective sample is reported alone, and the rows of a reply have the layout that it states."""

import contextlib
import itertools

import msgspec
import numpy as np
import pytest
import torch
from torch.utils.data import TensorDataset

from gpsl.client.datasets import sample_loader
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.engine import ClientEngine
from gpsl.deployment.cluster_file import ClusterFile
from gpsl.errors import TaskError
from gpsl.ledger.layout import RowType
from gpsl.model.task import ClientContext, Task
from gpsl.model.tensors import WeightsCodec
from gpsl.protocol import client_messages as wire
from gpsl.settings import TrainingSettings
from tests.cli.image_task import IMAGE_SIZE, TASK_NAME, ImageTask
from tests.client.test_sample_identity import NumberedSamples, get_numbers, open_epoch, request_rows
from tests.client.test_worker import run_validation, start_worker

DEFECTIVE_NUMBERS = range(3, 100, 10)


class RandomlyFailingSamples(NumberedSamples):
    def __init__(self, is_raising):
        super().__init__(range(100))
        self.is_raising = is_raising

    def __getitem__(self, index):
        inputs, number = super().__getitem__(index)
        divisor = int(torch.rand(()) < 0.5 or number not in DEFECTIVE_NUMBERS)
        return inputs * (1 / divisor) if self.is_raising else inputs / divisor, number


@pytest.mark.parametrize("is_raising", [False, True])
def test_sample_whose_augmentation_fails_is_reported_alone(tmp_path, is_raising):
    worker = start_worker(tmp_path, load_dataset=lambda _: RandomlyFailingSamples(is_raising))
    assert SampleLoader(RandomlyFailingSamples(is_raising), worker._engine).check_row(3) is None
    reply = request_rows(worker, open_epoch(worker, 1, head_count=100), range(100), is_head=True)
    assert isinstance(reply, wire.UnreadableSamples) and reply.burst_size == 0
    excluded = open_epoch(worker, 1).excluded
    assert len(excluded) == len(reply.rows) and set(excluded) <= set(DEFECTIVE_NUMBERS)


@pytest.mark.parametrize("is_raising", [False, True])
def test_validation_skips_a_sample_whose_augmentation_fails(tmp_path, is_raising):
    (samples := RandomlyFailingSamples(is_raising)).is_held_out = True
    reply = run_validation(start_worker(tmp_path, load_validation_dataset=lambda _: samples))
    assert set() < set(range(100)).difference(get_numbers(reply)) <= set(DEFECTIVE_NUMBERS)
    assert np.isfinite(np.frombuffer(reply.activations, np.float32)).all()


@pytest.mark.parametrize("index", [0, 7])
@pytest.mark.parametrize("row_count", [1, 10])
def test_transposed_sample_is_reported_alone(tmp_path, monkeypatch, index, row_count):
    monkeypatch.setattr(ImageTask, "build_client_model", lambda _: torch.nn.Identity())
    samples = [(torch.rand((8, 4) if number == index else (4, 8)), number) for number in range(10)]
    worker = start_worker(tmp_path, load_dataset=lambda _: samples)
    allocation = open_epoch(worker, 0)
    replies = [request_rows(worker, allocation, range(i, i + row_count)) for i in range(0, 10, row_count)]
    (report,) = (reply for reply in replies if isinstance(reply, wire.UnreadableSamples))
    assert (len(report.rows), report.detail) == (1, "SampleShapeError")


def test_replies_state_the_dtype_of_their_labels(tmp_path):
    inputs = torch.rand(10, IMAGE_SIZE**2)
    worker = start_worker(
        tmp_path,
        load_dataset=lambda _: TensorDataset(inputs[:5], torch.zeros(5).double()),
        load_validation_dataset=lambda _: TensorDataset(inputs[5:], torch.zeros(5).long()),
    )
    assert request_rows(worker, open_epoch(worker, 0), [0]).layout.label == RowType("float64", ())
    assert run_validation(worker).layout.label == RowType("int64", ())


def test_augmentation_draws_independently_from_numpy_and_pytorch(tmp_path):
    class Draws(NumberedSamples):
        def __getitem__(self, index):
            return super().__getitem__(index)[0], 2 * np.random.randint(4) + int(torch.randint(2, ()))

    worker = start_worker(tmp_path, load_dataset=lambda _: Draws(range(200)))
    assert set(get_numbers(request_rows(worker, open_epoch(worker, 0), range(200)))) == set(range(8))


def test_load_dataset_of_a_new_run_draws_independently_from_numpy_and_pytorch():
    training = TrainingSettings(task=TASK_NAME)
    engine = ClientEngine(ClusterFile(training).get_run_settings(), torch.device("cpu"))
    engine.task.load_dataset = lambda _: np.random.randint(2, size=64) == torch.randint(2, (64,)).numpy()
    assert not DatasetSource(engine, ClientContext("0"), 0).load_training_dataset(0).all()


@pytest.mark.parametrize(("nonzero_count", "expected"), [(12, 1000), (1, 0)])
def test_label_magnitude_ignores_zeros_and_a_single_value(tmp_path, nonzero_count, expected):
    dataset = TensorDataset(torch.rand(60, IMAGE_SIZE**2), 1000.0 * (torch.arange(60) < nonzero_count))
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    assert worker.take_inventory(wire.InventoryRequest(1, 0, None, [])).label_magnitude == expected


@pytest.mark.parametrize("period", [50, 1000])
def test_label_magnitude_covers_very_sparse_labels(tmp_path, period):
    inputs = torch.rand(4000, IMAGE_SIZE**2)
    inputs[1::10] = torch.nan
    dataset = TensorDataset(inputs, 1000.0 * (torch.arange(4000) % period == 7))
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    worker._engine.departure_timeout_s = 1e6
    assert worker.take_inventory(wire.InventoryRequest(1, 0, None, [])).label_magnitude == 1000


@pytest.mark.parametrize(("label", "is_refused"), [(1000.0, True), (10.0, False), (1000, False)])
def test_each_label_is_compared_with_the_limit_if_too_few_are_nonzero(tmp_path, label, is_refused):
    dataset = TensorDataset(torch.rand(60, IMAGE_SIZE**2), label * (torch.arange(60) < 2))
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    allocation = msgspec.structs.replace(open_epoch(worker, 0), max_label_magnitude=100.0)
    replies = [request_rows(worker, allocation, [position]) for position in range(60)]
    assert sum(isinstance(reply, wire.InputOutlier) for reply in replies) == 2 * is_refused


class MergingLayer(torch.nn.Linear):
    """Like a LoRA layer, it adds an adapter to its weight in evaluation mode."""

    def train(self, mode=True):
        self.weight.data += self.training - mode
        return super().train(mode)

    def forward(self, inputs):
        return super().forward(inputs) + self.training * inputs.sum(1, keepdim=True)


def test_validation_uses_the_weights_that_eval_has_merged(tmp_path, monkeypatch):
    monkeypatch.setattr(ImageTask, "build_client_model", lambda _: MergingLayer(3, 2))
    engine, model, inputs = start_worker(tmp_path)._engine, MergingLayer(3, 2), torch.rand(4, 3)
    for _ in range(2):
        activations = engine.run_validation(memoryview(WeightsCodec(model).encode_weights()), inputs)
        assert np.allclose(
            np.frombuffer(activations, np.float32), model(inputs).flatten().tolist(), atol=1e-6
        )


@pytest.mark.parametrize(
    ("large_rows", "expected"), [(slice(5, None, 12), 3000), ([5], 1), ([5, 17], 1)], ids=["8%", "one", "two"]
)
def test_input_magnitude_covers_a_zero_inflated_column_but_no_single_value(tmp_path, large_rows, expected):
    inputs = torch.rand(204, IMAGE_SIZE**2)
    inputs[large_rows, 0] = 3000
    inputs[::29, 0] = 1  # The rows of the content probes.
    worker = start_worker(tmp_path, load_dataset=lambda _: TensorDataset(inputs, torch.ones(204)))
    worker._engine.departure_timeout_s = 1e6
    inventory = worker.take_inventory(wire.InventoryRequest(1, 0, None, []))
    assert (inventory.input_magnitude, inventory.probe_magnitude) == (expected, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fewer than 3 probed inputs are large")
def test_input_magnitude_covers_a_rarely_nonzero_column(tmp_path):
    inputs = torch.ones(4000, IMAGE_SIZE**2)
    inputs[5::400, 0] = 3000
    worker = start_worker(tmp_path, load_dataset=lambda _: TensorDataset(inputs, torch.ones(4000)))
    assert worker.take_inventory(wire.InventoryRequest(1, 0, None, [])).input_magnitude == 3000


def test_input_magnitude_is_probed_again_only_if_the_data_has_changed(tmp_path):
    inputs, loaded_rows = torch.rand(204, IMAGE_SIZE**2), []
    inputs[5::12, 0] = 3000

    class CountingDataset(TensorDataset):
        has_fixed_order = True  # Otherwise each inventory hashes all samples.

        def __getitem__(self, index):
            loaded_rows.append(index)
            return super().__getitem__(index)

    worker = start_worker(tmp_path, load_dataset=lambda _: CountingDataset(inputs.clone(), torch.ones(204)))
    worker._engine.task.load_validation_dataset = Task.load_validation_dataset.__get__(worker._engine.task)
    worker._engine.departure_timeout_s = 1e6
    assert worker.take_inventory(wire.InventoryRequest(1, 0, None, [])).input_magnitude == 3000
    loaded_rows.clear()
    assert worker.take_inventory(wire.InventoryRequest(2, 1, None, [])).input_magnitude == 3000
    assert len(set(loaded_rows)) < len(inputs) and len(loaded_rows) <= 150
    inputs /= 1000
    assert worker.take_inventory(wire.InventoryRequest(3, 2, None, [])).input_magnitude == 3


def test_chunks_keep_their_labels_if_load_batch_reuses_a_buffer(tmp_path):
    label_buffer = torch.zeros(100, dtype=torch.int64)

    class BufferedSamples(NumberedSamples):
        def load_batch(self, indices):
            label_buffer[: len(indices)] = torch.from_numpy(indices.astype(np.int64))
            return torch.stack([self[index][0] for index in indices]), label_buffer[: len(indices)]

    worker = start_worker(tmp_path, load_dataset=lambda _: BufferedSamples(range(100)))
    reply = request_rows(worker, open_epoch(worker, 0), range(100))
    assert sorted(get_numbers(reply)) == list(range(100))


class CutoutSamples(TensorDataset):
    def __init__(self, is_in_place):
        super().__init__(torch.rand(10, IMAGE_SIZE**2), torch.arange(10))
        self.is_in_place = is_in_place

    def __getitem__(self, index):
        inputs, label = super().__getitem__(index)
        inputs = inputs if self.is_in_place else inputs.clone()
        inputs[torch.randint(len(inputs), (2,))] = 0
        return inputs, label


@pytest.mark.parametrize("chunk_bytes", [1, sample_loader.CHUNK_BYTES])
def test_augmentation_of_a_stored_sample_is_refused_only_in_place(tmp_path, monkeypatch, chunk_bytes):
    monkeypatch.setattr(sample_loader, "CHUNK_BYTES", chunk_bytes)
    engine = start_worker(tmp_path)._engine
    assert SampleLoader(CutoutSamples(is_in_place=False), engine).layout
    with pytest.raises(TaskError, match="in-place augmentation"):
        SampleLoader(CutoutSamples(is_in_place=True), engine)


def test_in_place_augmentation_of_a_cached_dataset_is_refused_again(tmp_path):
    engine, dataset = start_worker(tmp_path)._engine, CutoutSamples(is_in_place=True)
    with contextlib.suppress(TaskError):
        SampleLoader(dataset, engine)
    with pytest.raises(TaskError, match="in-place augmentation"):
        SampleLoader(dataset, engine)


class RenormalizedSamples(TensorDataset):
    """As under a repeated in-place normalization, the last bits cycle with `period` loads."""

    def __init__(self, period):
        super().__init__(torch.ones(10, IMAGE_SIZE**2), torch.arange(10))
        self.errors = itertools.cycle(torch.arange(period) * torch.finfo().eps)

    def __getitem__(self, index):
        inputs, label = super().__getitem__(index)
        return inputs.fill_(1 + next(self.errors)), label


@pytest.mark.parametrize("period", [2, 3, 4])
def test_in_place_normalization_is_refused_although_it_changes_only_the_rounding(tmp_path, period):
    with pytest.raises(TaskError, match="clone a sample before"):
        SampleLoader(RenormalizedSamples(period), start_worker(tmp_path)._engine)


def test_in_place_erasure_is_refused_beside_a_large_column(tmp_path):
    class ErasedSamples(TensorDataset):
        def __getitem__(self, index):
            inputs, label = super().__getitem__(index)
            inputs[0], inputs[torch.randint(1, len(inputs), (2,))] = 250_000, 0
            return inputs, label

    dataset = ErasedSamples(torch.ones(10, IMAGE_SIZE**2), torch.arange(10))
    with pytest.raises(TaskError, match="in-place augmentation"):
        SampleLoader(dataset, start_worker(tmp_path)._engine)
