"""Each sample gets its own epoch's transform, although `load_dataset` changes a reused object."""

import pytest
import torch
from torch.utils.data import Subset

from tests.client.test_sample_identity import Augmented, NumberedSamples, open_epoch, request_rows
from tests.client.test_worker import run_validation, start_worker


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
    [("dataset", range(100)), ("dataset", [3]), ("transform", range(100))],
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
