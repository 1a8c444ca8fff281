"""An epoch uses each sample at most once if its parts move, or if the client loses its state."""

import errno
import itertools
import random
import shutil

import pytest
import torch
from msgspec.structs import replace
from torch.utils.data import ConcatDataset, Subset

from gpsl import split_dataset
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.errors import DataError
from tests.client.test_content_ids import ROW_COUNT, start_table_worker
from tests.client.test_sample_identity import (
    Augmented,
    NumberedSamples,
    get_numbers,
    open_epoch,
    request_rows,
)
from tests.client.test_worker import start_worker

PART_SIZES = {0: 40, 1: 12, 2: 12, 3: 20, 4: 12}


def build_part(part, has_shared_ids, offset=0):
    dataset = NumberedSamples(range(100 * part, 100 * part + PART_SIZES[part]), offset=offset)
    dataset.sample_ids = [f"{number % 100 if has_shared_ids else number}.png" for number in dataset.numbers]
    return dataset


def start_parts_worker(directory, parts, has_shared_ids=True, is_nested=False, offset=0, epochs=4):
    def load_dataset(_):
        datasets = [build_part(part, has_shared_ids, offset) for part in parts]
        dataset = ConcatDataset([datasets[0], ConcatDataset(datasets[1:])] if is_nested else datasets)
        return Subset(dataset, range(len(dataset))[::-1]) if is_nested else dataset

    return start_worker(directory, epochs, load_dataset=load_dataset, load_validation_dataset=lambda _: None)


def read_numbers(worker, allocation, positions):
    """Return None for a sample that is reported as unreadable."""
    replies = (request_rows(worker, allocation, [position]) for position in positions)
    return [get_numbers(reply)[0] if hasattr(reply, "labels") else None for reply in replies]


def delete_state(directory):
    shutil.rmtree(directory)
    directory.mkdir()


@pytest.mark.parametrize("seed", range(12))
def test_positions_keep_their_samples_when_parts_are_reordered_inserted_or_removed(tmp_path, seed):
    generator, options = random.Random(seed), {"has_shared_ids": seed % 3 > 0, "is_nested": seed % 2 > 0}
    allocation = open_epoch(worker := start_parts_worker(tmp_path, [0, 1, 2], **options), 0)
    expected = read_numbers(worker, allocation, range(allocation.sample_count))
    parts = generator.sample([0, *generator.sample([1, 2, 3, 4], 3)], 4)
    actual = read_numbers(start_parts_worker(tmp_path, parts, **options), allocation, range(len(expected)))
    assert actual == [number if number // 100 in parts else None for number in expected]


def test_removed_part_is_missing_although_the_next_one_has_its_ids(tmp_path):
    allocation = open_epoch(worker := start_parts_worker(tmp_path, [0, 1, 2]), 0)
    expected = [None if n // 100 == 1 else n for n in read_numbers(worker, allocation, range(64))]
    assert read_numbers(start_parts_worker(tmp_path, [0, 2]), allocation, range(64)) == expected


def test_new_normalization_is_accepted_unless_the_parts_change_too(tmp_path):
    allocation = open_epoch(worker := start_parts_worker(tmp_path, [0, 1, 2]), 0)
    expected = read_numbers(worker, allocation, range(64))
    assert read_numbers(start_parts_worker(tmp_path, [0, 1, 2], offset=1), allocation, range(64)) == expected
    with pytest.raises(SampleListChangedError):
        request_rows(start_parts_worker(tmp_path, [0, 4, 1, 2], offset=1), allocation, [0])


@pytest.mark.parametrize("new_parts", [[0, 2, 1], [4, 0, 1, 2]])
@pytest.mark.parametrize("is_continued", [False, True])
def test_boundary_samples_are_excluded_under_their_new_ids(tmp_path, new_parts, is_continued):
    parts = [0, 1, 2]
    worker = start_parts_worker(tmp_path, parts)
    previous = open_epoch(worker, 0, head_count=20 * is_continued)
    positions = range(20) if is_continued else range(44, 64)
    expected = read_numbers(worker, previous, positions)
    parts[:] = new_parts
    allocation = open_epoch(worker, int(not is_continued), previous, positions)
    data = worker._epochs.data_by_epoch[allocation.epoch]
    rows = data.current_list.get_rows(torch.tensor(allocation.excluded).numpy())
    assert sorted(data.loader.dataset[row][1] for row in rows) == sorted(expected)


@pytest.mark.parametrize("is_reordered", [False, True])
def test_client_without_its_state_continues_only_with_parts_in_the_same_order(tmp_path, is_reordered):
    allocation = open_epoch(worker := start_parts_worker(tmp_path, [0, 1, 2]), 0)
    expected = read_numbers(worker, allocation, range(64))
    delete_state(tmp_path)
    worker = start_parts_worker(tmp_path, [0, 2, 1] if is_reordered else [0, 1, 2])
    if is_reordered:
        with pytest.raises(SampleListChangedError):
            request_rows(worker, allocation, [0])
    else:
        assert read_numbers(worker, allocation, range(64)) == expected
        assert read_numbers(start_parts_worker(tmp_path, [0, 2, 1]), allocation, range(64)) == expected


@pytest.mark.parametrize("seed", range(8))
def test_client_without_its_state_refuses_any_exchange_of_two_rows(tmp_path, seed):
    generator, numbers = random.Random(seed), list(range(ROW_COUNT - 30 * (seed % 2)))
    options = {"noise": generator.randrange(2)}
    allocation = open_epoch(worker := start_table_worker(tmp_path, numbers, **options), 0)
    used = get_numbers(request_rows(worker, allocation, range(30)))
    delete_state(tmp_path)
    used += get_numbers(
        request_rows(start_table_worker(tmp_path, numbers, **options), allocation, range(30, 60))
    )
    assert len(set(used)) == 60
    first, second = used[0], min(set(numbers) - set(used))
    position = worker._epochs.build_order(allocation).tolist().index(second)
    numbers[first], numbers[second] = second, first
    worker = start_table_worker(tmp_path, numbers, **options)  # The last one has saved the manifest again.
    assert get_numbers(request_rows(worker, allocation, [position])) == [second]
    delete_state(tmp_path)
    with pytest.raises(SampleListChangedError):
        request_rows(start_table_worker(tmp_path, numbers, **options), allocation, [60])


@pytest.mark.parametrize("offset", [1, float("nan")])
def test_changed_sample_is_accepted_after_the_manifest_was_rebuilt(tmp_path, offset):
    samples = [NumberedSamples(range(ROW_COUNT))[row] for row in range(ROW_COUNT)]
    methods = {"load_dataset": lambda _: samples, "load_validation_dataset": lambda _: None}
    allocation = open_epoch(worker := start_worker(tmp_path, **methods), 0)
    expected = read_numbers(worker, allocation, range(ROW_COUNT))
    delete_state(tmp_path)
    request_rows(start_worker(tmp_path, **methods), allocation, [0])
    inputs, label = samples[expected[50]]
    samples[label] = inputs + offset, label
    expected[50] = label if offset == 1 else None
    assert read_numbers(start_worker(tmp_path, **methods), allocation, range(ROW_COUNT)) == expected


def test_transient_read_errors_neither_abort_nor_change_a_pass_over_all_rows(tmp_path, monkeypatch):
    def load_rows(reader, rows, *keys):
        if keys == ("fingerprint",) and len(rows) > 1 and next(failures):
            raise OSError(errno.ETIMEDOUT, "Connection timed out")
        return original_load_rows(reader, rows, *keys)

    numbers, original_load_rows = list(range(ROW_COUNT)), RowReader.load_rows
    expected = open_epoch(start_table_worker(tmp_path, numbers), 0).content_probes
    delete_state(tmp_path)
    monkeypatch.setattr(RowReader, "load_rows", load_rows)
    failures = itertools.cycle([True, True, False])
    allocation = open_epoch(start_table_worker(tmp_path, numbers), 0)
    assert allocation.content_probes == expected
    delete_state(tmp_path)
    assert len(get_numbers(request_rows(start_table_worker(tmp_path, numbers), allocation, [0]))) == 1
    delete_state(tmp_path)
    failures = itertools.repeat(True)
    with pytest.raises(DataError, match="cannot load samples"):
        open_epoch(start_table_worker(tmp_path, numbers), 0)


def test_epoch_that_0_6_0_has_opened_continues_in_the_order_of_its_dataset(tmp_path):
    numbers = list(range(ROW_COUNT))
    allocation = replace(open_epoch(start_table_worker(tmp_path, numbers), 0), content_probes=bytes(23))
    with pytest.raises(SampleListChangedError):
        request_rows(start_table_worker(tmp_path, numbers[1:]), allocation, [0])
    worker = start_table_worker(tmp_path, numbers)
    expected = worker._epochs.build_order(allocation).tolist()
    assert get_numbers(request_rows(worker, allocation, range(ROW_COUNT))) == expected
    assert open_epoch(worker, 1, allocation, [ROW_COUNT - 1]).excluded == (expected[-1],)


@pytest.mark.parametrize("row_count", [20, 200])
def test_client_with_a_new_key_and_no_state_continues_with_unchanged_data(tmp_path, row_count):
    dataset = Augmented(NumberedSamples(range(row_count)), 1)
    methods = {"load_dataset": lambda _: dataset, "load_validation_dataset": lambda _: None}
    allocation = open_epoch(worker := start_worker(tmp_path, **methods), 0)
    expected = read_numbers(worker, allocation, range(5))
    delete_state(tmp_path)
    assert read_numbers(start_worker(tmp_path, salt=b"new", **methods), allocation, range(5)) == expected


def test_borrowed_samples_are_not_guessed_after_a_state_loss_and_an_exchange(tmp_path):
    numbers = list(range(ROW_COUNT))
    previous = open_epoch(start_table_worker(tmp_path, numbers), 4, head_count=5)
    delete_state(tmp_path)
    assert len(open_epoch(start_table_worker(tmp_path, [*numbers, 500]), 4, previous, range(5)).excluded) == 5
    numbers[1], numbers[2] = 2, 1
    with pytest.raises(DataError, match="cannot identify"):
        open_epoch(start_table_worker(tmp_path, numbers), 4, previous, range(5))


@pytest.mark.parametrize("noise", [0, 1])
def test_state_from_a_backup_repeats_no_sample(tmp_path, noise):
    numbers, state = list(range(ROW_COUNT)), tmp_path / "state"
    allocation = open_epoch(worker := start_table_worker(state, numbers, noise=noise), 0)
    request_rows(worker, allocation, range(10))
    shutil.copytree(state, tmp_path / "backup")
    used = get_numbers(request_rows(worker, allocation, range(10, 50)))[0]
    unused = worker._epochs.build_order(allocation)[50].item()
    numbers[used], numbers[unused] = unused, used
    worker = start_table_worker(tmp_path / "backup", numbers, noise=noise)
    assert get_numbers(request_rows(worker, allocation, [50])) == [unused]


def test_skipped_positions_allow_a_correction_and_a_move_of_later_samples(tmp_path):
    numbers = list(range(ROW_COUNT))
    allocation = open_epoch(worker := start_table_worker(tmp_path, numbers), 0)
    request_rows(worker, allocation, range(10))
    order = worker._epochs.build_order(allocation).tolist()
    numbers[order[20]], numbers[order[60]], numbers[order[70]] = 500, order[70], order[60]
    reply = request_rows(start_table_worker(tmp_path, numbers), allocation, range(50, ROW_COUNT))
    assert sorted(get_numbers(reply)) == sorted(order[50:])


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the hash has the position of each part")
@pytest.mark.parametrize("has_shared_ids", [False, True])
def test_inserted_part_keeps_the_split_of_the_others(has_shared_ids):
    def list_validation_numbers(parts):
        _, validation = split_dataset(
            ConcatDataset([build_part(part, has_shared_ids) for part in parts]), 0.3
        )
        return {number for _, number in validation if number < 100}

    assert list_validation_numbers([1, 0]) == list_validation_numbers([0])
