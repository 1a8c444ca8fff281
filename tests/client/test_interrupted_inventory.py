"""The pass over a dataset without ids stops with the client's hours, and continues after a restart."""

import contextlib
import errno
from collections import Counter
from types import MethodType
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch.utils.data import default_collate

from gpsl.client.connection.protocol import ClientProtocol
from gpsl.client.datasets import fingerprints
from gpsl.client.datasets.interruption import HoursEndedError
from gpsl.client.datasets.key_sets import find_members, sort_distinct_keys
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.errors import DataError
from gpsl.model.task import Task
from gpsl.protocol import client_messages as wire
from gpsl.protocol.validation_skips import describe_skips
from tests.client.test_sample_identity import NumberedSamples, get_numbers, open_epoch
from tests.client.test_sample_order import delete_state
from tests.client.test_worker import WEIGHTS, create_work, finish_job, start_worker

ROW_COUNT, LOADS_PER_PERIOD = 2000, 900


@pytest.fixture(autouse=True)
def use_fixed_chunks(monkeypatch):
    monkeypatch.setattr(fingerprints, "MAX_FAST_CHUNK_S", 0)


class Site:
    """A client whose hours end after a number of sample loads."""

    def __init__(self, directory):
        self.directory, self.numbers, self.load_counts = directory, list(range(ROW_COUNT)), Counter()
        self.remaining_loads, self.failing_row, self.offset_by_row = float("inf"), None, Counter()
        self.restart_worker()

    def restart_worker(self):
        site = self

        class CountedSamples(NumberedSamples):
            def __getitem__(self, index):
                site.load_counts[index] += 1
                site.remaining_loads -= 1
                if index == site.failing_row:
                    raise OSError(errno.EIO, "Input/output error")
                inputs, label = super().__getitem__(index)
                return inputs + site.offset_by_row[index], label

        self.worker = start_worker(
            self.directory,
            load_dataset=lambda _: CountedSamples(self.numbers),
            load_validation_dataset=lambda _: NumberedSamples(range(-20, 0)),
        )
        self.worker._source.interruptions._is_within_hours = lambda: self.remaining_loads > 0

    def run_period(self, load_count=LOADS_PER_PERIOD, request=lambda worker: open_epoch(worker, 0)):
        """Return None if the hours end first."""
        self.remaining_loads = load_count
        try:
            return request(self.worker) or True
        except HoursEndedError:
            return None


def test_inventory_loads_most_samples_once(tmp_path):
    open_epoch((site := Site(tmp_path)).worker, 0)
    assert np.median(list(site.load_counts.values())) == 1 and len(site.load_counts) == ROW_COUNT


def test_inventory_is_interrupted_only_once_and_has_the_same_result(tmp_path):
    site = Site(tmp_path)
    site.numbers[5] = -3
    assert site.run_period() is None and site.remaining_loads == 0
    assert (allocation := site.run_period())
    assert "skips 1 of 20" in describe_skips(site.worker.split_summary, bytes(16))
    delete_state(tmp_path)
    site.restart_worker()
    assert site.run_period(float("inf")) == allocation


@pytest.mark.parametrize("has_moved_rows", [False, True])
def test_pass_continues_after_each_restart_unless_rows_have_moved(tmp_path, monkeypatch, has_moved_rows):
    monkeypatch.setattr(fingerprints, "MIN_SAVE_INTERVAL_S", 0)
    monkeypatch.setattr(fingerprints, "SAVE_INTERVAL_FACTOR", 0)
    site, period_count = Site(tmp_path), 1
    while not (allocation := site.run_period()):
        period_count += 1
        assert period_count <= 6
        if has_moved_rows and period_count == 2:
            site.numbers.reverse()
        site.restart_worker()
    assert period_count >= 3 + has_moved_rows
    delete_state(tmp_path)
    site.restart_worker()
    assert site.run_period(float("inf")) == allocation


@pytest.mark.parametrize("changed_row", [7, 100, 333])
def test_row_that_changed_during_the_first_interruption_is_hashed_again(tmp_path, changed_row):
    site = Site(tmp_path)
    assert site.run_period() is None
    site.numbers[changed_row] = -3
    allocation = site.run_period(float("inf"))
    assert "skips 1 of 20" in describe_skips(site.worker.split_summary, bytes(16))
    delete_state(tmp_path)
    site.restart_worker()
    site.worker.check_allocation(allocation)


@pytest.mark.parametrize("change", ["in the open dataset", "after a reload", "after a restart"])
def test_row_that_changed_after_its_hashing_is_not_validated_once_it_has_trained(tmp_path, change):
    (site := Site(tmp_path)).numbers[104] = -3
    site.offset_by_row[104] = 1
    allocation, summary = site.run_period(float("inf")), site.worker.split_summary
    site.offset_by_row.clear()
    if change == "after a reload":
        site.worker._epochs.release_dataset()
    elif change == "after a restart":
        site.restart_worker()
    site.remaining_loads = float("inf")
    assert -3 in get_numbers(finish_job(site.worker.run_forward(create_work(allocation, range(ROW_COUNT)))))
    context = wire.SplitContext(ROW_COUNT, summary)
    reply = finish_job(
        site.worker.run_validation(wire.ValidationRequest(1, 0, WEIGHTS, 0, 70, split_context=context))
    )
    assert sorted(get_numbers(reply)) == [*range(-20, -3), -2, -1] and reply.skipped_count == 1


@pytest.mark.parametrize("random_row", [0, 1, 31])
def test_row_keys_do_not_depend_on_the_chunk(tmp_path, random_row):
    class AugmentedSamples(NumberedSamples):
        def __getitem__(self, index):
            inputs, label = super().__getitem__(index)
            return inputs + torch.rand(()) if index == random_row else inputs, label

    reader = RowReader(AugmentedSamples(range(32)), Site(tmp_path).worker._engine)
    assert np.array_equal(
        fingerprints.RowHasher(reader).hash_rows(np.arange(32)),
        fingerprints.compute_fingerprints(reader, range(32)),
    )


def test_pass_calls_load_batch_with_whole_batches(tmp_path):
    batch_sizes = []

    class Table(NumberedSamples):
        def load_batch(self, rows):
            batch_sizes.append(len(rows))
            return default_collate([self[row] for row in rows.tolist()])

    worker = start_worker(tmp_path, load_dataset=lambda _: Table(range(ROW_COUNT)))
    worker._engine.training = replace(worker._engine.training, client_chunk_size=100)
    task = worker._engine.task
    task.load_validation_dataset = MethodType(Task.load_validation_dataset, task)
    assert open_epoch(worker, 0).sample_count == ROW_COUNT
    assert batch_sizes.count(1) < ROW_COUNT // 2


def test_failed_inventory_leaves_no_hashes_for_corrected_data(tmp_path):
    (site := Site(tmp_path)).failing_row = 1501
    with pytest.raises(DataError):
        open_epoch(site.worker, 0)
    site.failing_row, site.numbers[7] = None, -3
    open_epoch(site.worker, 0)
    assert "skips 1 of 20" in describe_skips(site.worker.split_summary, bytes(16))


def test_pass_after_a_state_loss_continues_and_reads_the_present_rows(tmp_path):
    allocation = open_epoch((site := Site(tmp_path)).worker, 0)
    delete_state(tmp_path)
    site.restart_worker()
    results = [site.run_period(request=lambda worker: worker.check_allocation(allocation)) for _ in range(2)]
    assert results == [None, True]
    delete_state(tmp_path)
    site.numbers[700], site.numbers[701] = 701, 700
    site.restart_worker()
    with pytest.raises(SampleListChangedError):
        site.run_period(float("inf"), lambda worker: worker.check_allocation(allocation))


def test_interruption_ends_the_session_without_a_failure():
    client = ClientProtocol("clinic", environment := Mock(get_time=lambda: 0.0), Mock())
    client.leader, worker = 0, Mock(take_inventory=Mock(side_effect=HoursEndedError))
    client._begin_inventory(worker, wire.InventoryRequest(1, 0, None, []))
    assert list(environment.schedule_job.call_args.args[1]) == [] and client.leader is None
    assert not environment.send.called and not environment.report_failure.called


def test_chunks_grow_while_they_are_fast_and_cover_each_row_once(monkeypatch):
    monkeypatch.setattr(fingerprints, "MAX_FAST_CHUNK_S", 1)
    monkeypatch.setattr(fingerprints, "time", clock := Mock(monotonic=lambda: clock.now, now=0))
    chunks = []
    for rows in fingerprints.iterate_chunks(10_000, float("inf"), 1024):
        chunks.append(rows)
        clock.now += 2 * (rows[0] > 3000)
    assert np.array_equal(np.concatenate(chunks), np.arange(10_000))
    assert max(map(len, chunks)) == 1024 and len(chunks[-2]) == fingerprints.CHUNK_ROWS


@pytest.mark.parametrize("row_duration_s", [0, 1e-4])
def test_overhead_of_the_first_chunks_does_not_make_a_dataset_slow(monkeypatch, row_duration_s):
    monkeypatch.setattr(fingerprints, "MAX_FAST_CHUNK_S", 0.02)
    monkeypatch.setattr(fingerprints, "time", clock := Mock(monotonic=lambda: clock.now, now=0))
    with pytest.raises(fingerprints.SlowDatasetError) if row_duration_s else contextlib.nullcontext():
        for rows in fingerprints.iterate_chunks(1_000_000, 40, 1024):
            clock.now += 0.005 + len(rows) * row_duration_s
    assert clock.now < 5


@pytest.mark.parametrize("seed", range(20))
def test_set_operations_equal_those_of_numpy(seed):
    generator = np.random.default_rng(seed)
    keys, members = (~generator.integers(9, size=generator.integers(8), dtype=np.uint64) for _ in range(2))
    assert np.array_equal(find_members(keys, members), np.isin(keys, members))
    assert sort_distinct_keys(keys).tobytes() == np.unique(keys).tobytes()
