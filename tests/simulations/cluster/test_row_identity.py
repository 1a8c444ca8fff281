"""No step or evaluation uses a stored row that depends on replaced code, settings or limits."""

import pytest

from gpsl.ledger import commands
from gpsl.replica.coordinator.epoch import publisher
from tests.simulations.cluster.row_identity import (
    OPERATIONS,
    compare_operations_without_store,
    run_with_operations,
    summarize_result,
)
from tests.simulations.cluster.test_frozen_runs import use_frozen_client_half  # noqa: F401
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_offline_clients import SHIFT_S, run_timetable
from tests.simulations.cluster.worker import HashWorker


@pytest.mark.parametrize("operation", OPERATIONS)
def test_operation_has_the_same_result_with_and_without_a_store(operation):
    expected, actual = (summarize_result(run_with_operations(0, {4: operation}, size)) for size in (0, 10**6))
    assert actual == expected
    assert actual[-1] == [1] * (operation == "lower_input_ratio")


@pytest.mark.parametrize("seed", range(4))
def test_random_operations_have_the_same_result_with_and_without_a_store(seed):
    compare_operations_without_store(seed)


@pytest.mark.parametrize("seed", range(3))
def test_withdrawal_among_random_operations_has_the_same_result_with_and_without_a_store(seed):
    assert compare_operations_without_store(seed, has_withdrawal=True).coverage["entries: DropSamples"]


def test_no_row_is_requested_before_its_limits_are_known(monkeypatch):
    upload_rows, limits = HashWorker.upload_rows, set()

    def record_limit(worker, request, link_count):
        limits.add(request.allocation.max_input_magnitude)
        return upload_rows(worker, request, link_count)

    monkeypatch.setattr(publisher, "PUBLICATION_DELAY_S", 1000.0)
    monkeypatch.setattr(HashWorker, "upload_rows", record_limit)
    run_timetable([[(0, 1000)]] * 3, epochs=2)
    assert limits == {100.0, 50.0}


def test_slightly_lower_median_needs_no_second_shift(monkeypatch):
    take_inventory = HashWorker.take_inventory

    def report_lower_magnitude(worker, request):
        inventory = take_inventory(worker, request)
        inventory.input_magnitude = 1 - request.epoch / 10
        return inventory

    monkeypatch.setattr(HashWorker, "take_inventory", report_lower_magnitude)
    shifts = [[(0, SHIFT_S)], [(SHIFT_S, 2 * SHIFT_S)], [(2 * SHIFT_S, 3 * SHIFT_S)]]
    _, records = run_timetable(shifts, epochs=3)
    assert not any(isinstance(record.command, commands.DepartClients) for record in records)
    assert records[-1].time < 3 * SHIFT_S
