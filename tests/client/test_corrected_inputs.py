"""A client that corrects inputs above `max_input_ratio` continues its epoch."""

import contextlib

import msgspec
import pytest
import torch

from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.protocol import client_messages as wire
from tests.client.test_sample_identity import NumberedSamples
from tests.client.test_worker import start_worker
from tests.replica.coordinator.test_client_data_reports import build_allocations


class SkewedSamples(NumberedSamples):
    """None of the content probes has a large value in the first column."""

    def __init__(self, has_ids, unit):
        super().__init__(range(204), has_ids)
        self.unit, self.sample_ids = unit, [f"sample-{n}" for n in self.numbers] if has_ids else None

    def __getitem__(self, index):
        inputs, number = super().__getitem__(index)
        inputs[0] = self.unit * (1 if number % 12 == 5 and number % 29 else 0.001)
        return inputs, number


@pytest.mark.xfail(strict=True, raises=SampleListChangedError, reason="only the probes identify the rows")
@pytest.mark.parametrize("has_ids", [True, False])
def test_corrected_unit_of_a_skewed_column_is_accepted(tmp_path, has_ids):
    worker = start_worker(tmp_path, load_dataset=lambda _: SkewedSamples(has_ids, 10_000))
    worker._engine.departure_timeout_s = 1e6
    [allocation] = build_allocations(worker.take_inventory(wire.InventoryRequest(1, 0, None, [])))
    worker = start_worker(tmp_path, load_dataset=lambda _: SkewedSamples(has_ids, 1))
    worker.check_allocation(allocation)
    assert worker._epochs.data_by_epoch[0].allocation == allocation


class OneHotSamples(NumberedSamples):
    def __init__(self, numbers):
        super().__init__(numbers)
        self.sample_ids = [f"{row}.png" for row in range(len(numbers))]

    def __getitem__(self, index):
        inputs, number = super().__getitem__(index)
        return torch.eye(len(inputs))[number], number


def test_shifted_table_of_sorted_one_hot_rows_is_refused(tmp_path):
    worker = start_worker(tmp_path, load_dataset=lambda _: OneHotSamples(range(60)))
    [allocation] = build_allocations(worker.take_inventory(wire.InventoryRequest(1, 0, None, [])))
    allocation = msgspec.structs.replace(allocation, max_input_magnitude=100)
    with pytest.raises(SampleListChangedError):
        start_worker(tmp_path, load_dataset=lambda _: OneHotSamples(range(3, 63))).check_allocation(
            allocation
        )


@pytest.mark.parametrize("prefix", ["", "row-"])
def test_reordered_rows_with_row_numbers_as_ids_are_refused(tmp_path, prefix):
    original, reordered = SkewedSamples(False, 10_000), SkewedSamples(False, 1)
    original.sample_ids = reordered.sample_ids = [f"{prefix}{row}" for row in range(len(original))]
    reordered.numbers.reverse()
    worker = start_worker(tmp_path, load_dataset=lambda _: original)
    worker._engine.departure_timeout_s = 1e6
    [allocation] = build_allocations(worker.take_inventory(wire.InventoryRequest(1, 0, None, [])))
    with pytest.raises(SampleListChangedError):
        start_worker(tmp_path, load_dataset=lambda _: reordered).check_allocation(allocation)


@pytest.mark.parametrize(
    ("step", "value", "limit", "is_accepted"),
    [(1, 1, 100, True), (-1, 150, 100, False), (-1, 150, None, False), (1, 150, None, True)],
)
def test_probed_inputs_above_the_limit_may_be_corrected_but_not_replaced(
    tmp_path, step, value, limit, is_accepted
):
    def start_table_worker(step, value):
        samples = [(50 * inputs, number) for inputs, number in NumberedSamples(range(100)[::step])]
        for inputs, _ in samples:
            inputs[:10] = value
        return start_worker(tmp_path, load_dataset=lambda _: samples)

    [allocation] = build_allocations(
        start_table_worker(1, 150).take_inventory(wire.InventoryRequest(1, 0, None, []))
    )
    allocation = msgspec.structs.replace(allocation, max_input_magnitude=limit)
    with contextlib.nullcontext() if is_accepted else pytest.raises(SampleListChangedError):
        start_table_worker(step, value).check_allocation(allocation)
