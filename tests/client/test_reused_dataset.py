"""Each sample gets its own epoch's transform, although `load_dataset` changes a reused object."""

import os
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch
from torch.utils.data import Subset, default_collate

from gpsl import ClientContext
from gpsl.client.datasets.dataset_source import DatasetSource
from tests.client.test_sample_identity import (
    Augmented,
    NumberedSamples,
    get_numbers,
    open_epoch,
    request_rows,
)
from tests.client.test_worker import create_work, finish_job, run_validation, start_worker


class EpochSamples(NumberedSamples):
    """Only `changed_numbers` depend on the epoch in `state`."""

    def __init__(self, state, changed_numbers):
        super().__init__(range(100), has_ids=True)
        self.state, self.changed_numbers = state, changed_numbers

    def __getitem__(self, index):
        inputs, number = super().__getitem__(index)
        return torch.roll(inputs, self.state["epoch"] * (number in self.changed_numbers)), number


def start_epoch_worker(directory, reused_object, changed_numbers, validation_numbers):
    cached = EpochSamples({}, changed_numbers)

    def load_dataset(client):
        cached.state["epoch"] = client.epoch
        state = cached.state if reused_object == "transform" else dict(cached.state)
        dataset = cached if reused_object == "dataset" else EpochSamples(state, changed_numbers)
        wrapper = Augmented(Subset(dataset, range(100)), 0)
        wrapper.sample_ids = dataset.sample_ids
        return wrapper

    return start_worker(
        directory,
        2,
        load_dataset=load_dataset,
        load_validation_dataset=lambda _: NumberedSamples(validation_numbers),
    )


@pytest.mark.parametrize(
    ("reused_object", "changed_numbers"),
    [("dataset", range(100)), ("dataset", [3]), ("transform", range(100)), ("transform", [3])],
)
def test_reused_object_gives_the_activations_of_new_datasets(tmp_path, reused_object, changed_numbers):
    def iterate_replies(reused_object):
        validation_numbers = list(range(200, 210))
        arguments = tmp_path / reused_object, reused_object, changed_numbers, validation_numbers
        worker = start_epoch_worker(*arguments)
        first = open_epoch(worker, 0)
        second = open_epoch(worker, 1, first, [99])
        for current_worker in (worker, start_epoch_worker(*arguments)):
            for allocation in (first, second, first, second):
                yield request_rows(current_worker, allocation, range(100))
            validation_numbers.append(validation_numbers[-1] + 1)  # The split's check loads epoch 0.
            run_validation(current_worker)
            yield request_rows(current_worker, second, range(100))

    for reply, expected in zip(iterate_replies(reused_object), iterate_replies("none"), strict=True):
        assert reply.activations == expected.activations


def test_transform_that_another_client_changed_first_keeps_its_epoch(tmp_path):
    worker = start_epoch_worker(tmp_path, "transform", range(100), range(200, 210))
    first = open_epoch(worker, 0)
    expected = request_rows(worker, first, range(100)).activations
    DatasetSource(worker._engine, ClientContext("other"), 99).load_training_dataset(1)
    open_epoch(worker, 1, first, [99])
    assert request_rows(worker, first, range(100)).activations == expected


def test_shared_transform_that_stores_its_last_draw_causes_no_further_call(tmp_path):
    class RecordingSamples(Augmented):
        def __getitem__(self, index):
            self.state["last_draw"] = index, torch.rand(()).item()
            return super().__getitem__(index)

    def load_dataset(client):
        epochs.append(client.epoch)
        state["dataset"] = dataset = RecordingSamples(NumberedSamples(range(100)), 1)
        dataset.state = state
        return dataset

    epochs, state = [], {}
    worker = start_worker(tmp_path, 2, load_dataset=load_dataset)
    first = open_epoch(worker, 0)
    second = open_epoch(worker, 1, first, range(96, 100), head_count=4)
    epochs.clear()
    request_boundary_rows(worker, first, second)
    assert not epochs


def request_boundary_rows(worker, first, second, window=0):
    job = create_work(first, [96, 97, 98, 99, 0, 1, 2, 3], window)
    job.request.head_allocation, job.request.revision = second, 1
    return finish_job(worker.run_forward(job))


def test_boundary_step_calls_no_load_dataset_although_it_is_repeated(tmp_path):
    replies = []
    for reused_object in ("none", "dataset"):
        worker = start_epoch_worker(tmp_path / reused_object, reused_object, range(100), range(200, 210))
        first = open_epoch(worker, 0)
        second = open_epoch(worker, 1, first, range(96, 100), head_count=4)
        task = worker._engine.task
        task.load_dataset = Mock(wraps=task.load_dataset)
        replies += [request_boundary_rows(worker, first, second) for _ in range(2)]
        assert task.load_dataset.call_count == 0
    assert len({bytes(reply.activations) for reply in replies}) == 1


class ResizedSamples(NumberedSamples):
    epoch, corrupt_number = 0, None

    def __getitem__(self, index):
        inputs, number = super().__getitem__(index)
        if number == self.corrupt_number:
            raise ValueError("corrupt")
        return inputs[:, None].repeat(1, 2 + self.epoch), number


@pytest.mark.parametrize("corrupt_row", [0, 7])
def test_corrupt_sample_of_a_boundary_step_is_reported_alone(tmp_path, corrupt_row):
    dataset = ResizedSamples(range(100), has_ids=True)

    def load_dataset(client):
        dataset.epoch = client.epoch
        return dataset

    worker = start_worker(tmp_path, 2, load_dataset=load_dataset)
    worker._engine._model.register_forward_pre_hook(lambda _, arguments: arguments[0].amax(2))
    first = open_epoch(worker, 0)
    second = open_epoch(worker, 1, first, range(96, 100), head_count=4)
    dataset.corrupt_number = get_numbers(request_boundary_rows(worker, first, second))[corrupt_row]
    reply = request_boundary_rows(worker, first, second, window=1)
    assert (reply.rows, reply.burst_size) == ([corrupt_row], 0)


def test_boundary_batches_do_not_share_the_buffer_of_load_batch(tmp_path, monkeypatch):
    def load_batch(dataset, indices):
        inputs, labels = default_collate([dataset[int(index)] for index in indices])
        return inputs, buffer[: len(labels)].copy_(labels)

    buffer = torch.zeros(100, dtype=torch.int64)
    monkeypatch.setattr(Augmented, "load_batch", load_batch, raising=False)
    worker = start_epoch_worker(tmp_path, "dataset", range(100), range(200, 210))
    first = open_epoch(worker, 0)
    second = open_epoch(worker, 1, first, range(96, 100), head_count=4)
    assert len(set(get_numbers(request_boundary_rows(worker, first, second)))) == 8


def list_calls_after_restart(directory):
    def load_dataset(client):
        calls.append(client.epoch)
        return NumberedSamples(range(80))

    def load_validation_dataset(_):
        calls.append("validation")
        return NumberedSamples(range(80, 100))

    def report_load(_):
        if calls[-1] != "report":  # The samples of the checks are reported too.
            calls.append("report")

    for epoch in range(2):
        calls = []
        worker = start_worker(
            directory, 2, load_dataset=load_dataset, load_validation_dataset=load_validation_dataset
        )
        worker._source.on_load, worker._engine.has_independent_seeds = report_load, True
        open_epoch(worker, epoch)
        calls_at_opening = list(calls)
        assert run_validation(worker).total_rows == 20
    return calls_at_opening


def test_restarted_client_loads_the_training_data_first(tmp_path):
    assert list_calls_after_restart(tmp_path)[0] != "validation"


def test_restarted_client_reports_each_load(tmp_path):
    calls = list_calls_after_restart(tmp_path)
    assert [call for call in calls[::2] if call != "validation"] == [0, 1]
    assert calls[1::2] == ["report"] * len(calls[::2])


def test_shared_transform_that_changes_one_sample_keeps_its_epoch(tmp_path):
    worker = start_epoch_worker(tmp_path, "transform", [3], range(200, 210))
    first = open_epoch(worker, 0)
    expected = request_rows(worker, first, range(100)).activations
    open_epoch(worker, 1)
    assert request_rows(worker, first, range(100)).activations == expected


def test_shared_probability_of_a_rare_augmentation_keeps_its_epoch(tmp_path):
    class RareNoise:
        probability = 0.0

        def __call__(self, inputs):
            return inputs + (torch.rand(()) < self.probability)

    class TransformedSamples(NumberedSamples):
        def __getitem__(self, index):
            inputs, number = super().__getitem__(index)
            return self.transform(inputs), number

    def load_dataset(client):
        noise.probability = 0.05 * client.epoch
        dataset = TransformedSamples(range(200))
        dataset.transform = lambda inputs: noise(inputs)
        return dataset

    noise = RareNoise()
    worker = start_worker(tmp_path, 2, load_dataset=load_dataset)
    first = open_epoch(worker, 0)
    expected = request_rows(worker, first, range(200)).activations
    open_epoch(worker, 1, first, [199])
    assert request_rows(worker, first, range(200)).activations == expected


def test_shared_transform_that_rarely_stores_its_parameters_causes_no_further_call(tmp_path):
    class RecordingSamples(NumberedSamples):
        def __getitem__(self, index):
            if self.epoch:  # The probes of epoch 0 do not restore the parameters.
                self.state["parameters"] = torch.rand(()).item()
            return super().__getitem__(index)

    def load_dataset(client):
        epochs.append(client.epoch)
        dataset = RecordingSamples(range(100))
        dataset.state, dataset.epoch = state, client.epoch
        return dataset

    epochs, state = [], {"parameters": None}
    worker = start_worker(tmp_path, 2, load_dataset=load_dataset)
    first = open_epoch(worker, 0)
    second = open_epoch(worker, 1, first, range(96, 100), head_count=4)
    epochs.clear()
    request_boundary_rows(worker, first, second)
    assert not epochs


def test_global_epoch_that_changes_one_sample_keeps_its_epoch(tmp_path, monkeypatch):
    class GlobalEpochSamples(NumberedSamples):
        def __getitem__(self, index):
            inputs, number = super().__getitem__(index)
            return inputs + (number == 3) * int(os.environ["EPOCH"]), number

    def load_dataset(client):
        monkeypatch.setenv("EPOCH", str(client.epoch))
        return GlobalEpochSamples(range(100))

    worker = start_worker(tmp_path, 2, load_dataset=load_dataset)
    first = open_epoch(worker, 0)
    expected = request_rows(worker, first, range(100)).activations
    open_epoch(worker, 1)
    assert request_rows(worker, first, range(100)).activations == expected


def test_file_that_changes_one_sample_keeps_its_epoch(tmp_path):
    epoch_path = tmp_path / "epoch.txt"

    class FileEpochSamples(NumberedSamples):
        def __getitem__(self, index):
            inputs, number = super().__getitem__(index)
            return inputs + (number == 3) * int(epoch_path.read_text()), number

    def load_dataset(client):
        epoch_path.write_text(str(client.epoch))
        return FileEpochSamples(range(100))

    worker = start_worker(tmp_path, 2, load_dataset=load_dataset)
    first = open_epoch(worker, 0)
    expected = request_rows(worker, first, range(100)).activations
    open_epoch(worker, 1)
    assert request_rows(worker, first, range(100)).activations == expected


def test_transform_that_simulated_clients_share_keeps_its_epoch(tmp_path):
    transform = SimpleNamespace(epoch=0)

    class TransformedSamples(NumberedSamples):
        def __getitem__(self, index):
            inputs, number = super().__getitem__(index)
            return inputs + (number == 3) * self.transform.epoch, number

    def load_dataset(client):
        dataset = TransformedSamples(range(100))
        dataset.transform, transform.epoch = transform, client.epoch
        return dataset

    worker = start_worker(tmp_path, 2, load_dataset=load_dataset)
    other_source = DatasetSource(worker._engine, ClientContext("other"), 99)
    first = open_epoch(worker, 0)
    expected = request_rows(worker, first, range(100)).activations
    other_source.load_training_dataset(1)
    open_epoch(worker, 1, first, range(100))
    assert request_rows(worker, first, range(100)).activations == expected
