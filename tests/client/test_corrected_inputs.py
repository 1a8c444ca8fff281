"""A client that corrects inputs above `max_input_ratio` continues its epoch."""

import contextlib

import pytest

from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.protocol import client_messages as wire
from tests.client.test_sample_identity import NumberedSamples
from tests.client.test_worker import start_worker
from tests.replica.coordinator.test_client_data_reports import build_allocations


class SkewedSamples(NumberedSamples):
    """None of the 8 probed samples has a large value in the first column."""

    def __init__(self, has_ids, unit):
        super().__init__(range(204), has_ids)
        self.unit, self.sample_ids = unit, [f"sample-{n}" for n in self.numbers] if has_ids else None

    def __getitem__(self, index):
        inputs, number = super().__getitem__(index)
        inputs[0] = self.unit * (1 if number % 12 == 5 and number % 29 else 0.001)
        return inputs, number


@pytest.mark.parametrize("has_ids", [True, False])
def test_corrected_unit_of_a_skewed_column_is_accepted(tmp_path, has_ids):
    worker = start_worker(tmp_path, load_dataset=lambda _: SkewedSamples(has_ids, 10_000))
    worker._engine.departure_timeout_s = 1e6
    [allocation] = build_allocations(worker.take_inventory(wire.InventoryRequest(1, 0, None, [])))
    worker = start_worker(tmp_path, load_dataset=lambda _: SkewedSamples(has_ids, 1))
    worker.check_allocation(allocation)
    assert worker._epochs.data_by_epoch[0].allocation == allocation


@pytest.mark.parametrize(("step", "value", "is_accepted"), [(1, 1, True), (-1, 150, True), (-1, 1, False)])
def test_inputs_without_ids_may_be_corrected_or_reordered_but_not_both(tmp_path, step, value, is_accepted):
    def start_table_worker(step, value):
        samples = [(50 * inputs, number) for inputs, number in NumberedSamples(range(100)[::step])]
        for inputs, _ in samples:
            inputs[:10] = value
        return start_worker(tmp_path, load_dataset=lambda _: samples)

    [allocation] = build_allocations(
        start_table_worker(1, 150).take_inventory(wire.InventoryRequest(1, 0, None, []))
    )
    with contextlib.nullcontext() if is_accepted else pytest.raises(SampleListChangedError):
        start_table_worker(step, value).check_allocation(allocation)
