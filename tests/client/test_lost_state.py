"""After a loss of its state or key, a client continues with unchanged data, and repeats no sample."""

import contextlib
import shutil

import msgspec
import pytest
from torch.utils.data import ConcatDataset

from gpsl.client.datasets.sample_list import SampleListChangedError, compute_list_digest
from gpsl.client.worker import ClientWorker
from gpsl.model.task import ClientContext
from gpsl.protocol.stored_rows import RowProgress, RowsInvalidated, StoredRanks
from gpsl.sampling.permutation import build_sample_order
from tests.cli.image_task import write_clinic
from tests.client.test_content_ids import ROW_COUNT, start_table_worker
from tests.client.test_row_uploads import SAMPLE_COUNT, ChangingSamples, start_uploader, upload_ranks
from tests.client.test_sample_identity import NumberedSamples, get_numbers, open_epoch, request_rows
from tests.client.test_sample_order import build_part, delete_state, read_numbers
from tests.client.test_worker import start_worker

NOT_REFUSED = pytest.fail.Exception


def start_dataset_worker(directory, dataset, salt=b"secret"):
    methods = {"load_dataset": lambda _: dataset, "load_validation_dataset": lambda _: None}
    return start_worker(directory, 4, salt=salt, **methods)


def restart_worker(worker, directory, **fields):
    announcement = msgspec.structs.replace(worker._announcement, **fields)
    context = ClientContext("North", 0, directory)
    return ClientWorker(
        worker._engine, announcement, context, directory, directory / "records", b"secret", False
    )


def flip_byte(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def exchange_rows(numbers, first, second):
    numbers[first], numbers[second] = numbers[second], numbers[first]


@pytest.mark.parametrize("offset", [0, 5, 8, 10, 500])
def test_damaged_manifest_repeats_no_sample(tmp_path, offset):
    numbers = list(range(ROW_COUNT))
    allocation = open_epoch(worker := start_table_worker(tmp_path, numbers), 0)
    expected = get_numbers(request_rows(worker, allocation, range(ROW_COUNT)))
    (path,) = tmp_path.glob("sample-orders/*/*.keys")
    flip_byte(path, offset)
    exchange_rows(numbers, 1, 2)
    with pytest.raises(SampleListChangedError):
        request_rows(start_table_worker(tmp_path, numbers), allocation, [50])
    numbers.sort()
    assert (
        get_numbers(request_rows(start_table_worker(tmp_path, numbers), allocation, range(100))) == expected
    )


@pytest.mark.parametrize("is_removed", [True, False])
def test_numbered_files_may_lose_or_correct_a_used_duplicate(tmp_path, is_removed):
    class NumberedFiles(NumberedSamples):
        def __getitem__(self, index):
            if index in missing_rows:
                raise FileNotFoundError
            return super().__getitem__(index)

    dataset, missing_rows = NumberedFiles(range(60)), []
    dataset.sample_ids = [f"scan_{row:04}.npy" for row in range(60)]
    order = build_sample_order(
        60, (worker := start_dataset_worker(tmp_path, dataset))._engine.training.get_order_seed(), 0, 0
    )
    dataset.numbers[order[0]] = dataset.numbers[order[30]]
    request_rows(worker, allocation := open_epoch(worker, 0), [0])
    assert worker._epochs.build_order(allocation).tolist() == order.tolist()
    if is_removed:
        missing_rows.append(order[0])
    else:
        dataset.numbers[order[0]] = 100
    assert get_numbers(request_rows(worker, allocation, [30])) == [order[30]]


@pytest.mark.parametrize("has_ids", [True, False])
def test_inventory_of_a_small_dataset_has_no_unsalted_hash(tmp_path, has_ids):
    def list_hashes(salt, offset):
        dataset = (
            build_named_samples(range(12), offset=offset)
            if has_ids
            else NumberedSamples(range(12), offset=offset)
        )
        hashes = open_epoch(start_dataset_worker(tmp_path / salt, dataset, salt.encode()), 0).content_probes
        return {hashes[:16], hashes[16:]}

    # One hash needs the key, and the other one needs the first input.
    assert len(list_hashes("first", 0) & list_hashes("second", 0)) == 1
    assert list_hashes("first", 0).isdisjoint(list_hashes("second", 1))


@pytest.mark.xfail(strict=True, raises=NOT_REFUSED, reason="such ids equal those of numbered files")
def test_file_names_that_count_the_rows_are_not_trusted(tmp_path):
    def start_numbered_worker():
        dataset = NumberedSamples(numbers)
        dataset.sample_ids = [f"{row:03}.png" for row in range(ROW_COUNT)]
        return start_dataset_worker(tmp_path, dataset)

    numbers = list(range(ROW_COUNT))
    allocation = open_epoch(worker := start_numbered_worker(), 0)
    used, unused = get_numbers(request_rows(worker, allocation, [0])), worker._epochs.build_order(allocation)
    exchange_rows(numbers, used[0], unused[1])
    with pytest.raises(SampleListChangedError):
        request_rows(start_numbered_worker(), allocation, [1])


def build_named_samples(numbers, suffix="", offset=0):
    dataset = NumberedSamples(numbers, offset=offset)
    dataset.sample_ids = [f"{number:04}0{suffix * (number % 2)}.png" for number in numbers]
    return dataset


@pytest.mark.parametrize("row_count", [5, 60, 200])
def test_new_key_without_state_accepts_unchanged_data(tmp_path, row_count):
    numbers = range(0, 2 * row_count, 2)
    allocation = open_epoch(worker := start_dataset_worker(tmp_path, build_named_samples(numbers)), 0)
    expected = read_numbers(worker, allocation, range(5))
    delete_state(tmp_path)
    worker = start_dataset_worker(tmp_path, build_named_samples(numbers), b"new")
    assert read_numbers(worker, allocation, range(5)) == expected


@pytest.mark.parametrize(("row_count", "added_number"), [(60, 7), (60, 41), (200, 7)])
def test_new_key_without_state_refuses_a_replaced_id(tmp_path, row_count, added_number):
    numbers = list(range(0, 2 * row_count, 2))
    allocation = open_epoch(start_dataset_worker(tmp_path, build_named_samples(numbers)), 0)
    numbers[1] = added_number
    datasets = (build_named_samples(numbers, f"-{index}") for index in range(10**4))
    dataset = next(  # Its check byte is the committed one.
        dataset
        for dataset in datasets
        if compute_list_digest(sorted(dataset.sample_ids), b"new")[8] == allocation.digest[8]
    )
    delete_state(tmp_path)
    with pytest.raises(SampleListChangedError):
        request_rows(start_dataset_worker(tmp_path, dataset, b"new"), allocation, [0])


def test_new_key_without_state_refuses_an_exchange_in_a_small_table(tmp_path):
    numbers = list(range(60))
    allocation = open_epoch(start_dataset_worker(tmp_path, NumberedSamples(numbers)), 0)
    delete_state(tmp_path)
    exchange_rows(numbers, 1, 2)
    with pytest.raises(SampleListChangedError):
        request_rows(start_dataset_worker(tmp_path, NumberedSamples(numbers), b"new"), allocation, [0])


@pytest.mark.parametrize("is_restarted_again", [False, True])
def test_lost_upload_records_withdraw_the_rows_of_a_follower_once(tmp_path, is_restarted_again):
    def list_reports(*allocations):
        stored_ranks = [StoredRanks(allocation, [], 0) for allocation in allocations]
        worker.record_progress(RowProgress(0, 0, None, [], stored_ranks))
        return [(report.epoch, report.ranges) for report in worker.find_changed_rows(stored_ranks) if report]

    first = open_epoch(worker := start_uploader(tmp_path, ChangingSamples()), 0)
    upload_ranks(worker, first, range(SAMPLE_COUNT))
    shutil.rmtree(tmp_path / "records")
    for _ in range(1 + is_restarted_again):
        worker = restart_worker(worker, tmp_path, has_been_member=True)
        upload_ranks(worker, first, range(8))
        assert list_reports(first) == [(0, [(0, SAMPLE_COUNT)])]
    worker.handle_invalidation(RowsInvalidated(0, [(0, SAMPLE_COUNT)]))
    second = open_epoch(worker, 1, first)
    assert list_reports(first, second) == []
    worker = restart_worker(worker, tmp_path, has_been_member=True)
    assert list_reports(first, second) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that later records existed")
def test_upload_records_from_a_backup_withdraw_the_changed_rows_of_a_follower(tmp_path):
    allocation = open_epoch(worker := start_uploader(tmp_path, dataset := ChangingSamples()), 0)
    upload_ranks(worker, allocation, range(8))
    shutil.copytree(tmp_path / "records", tmp_path / "backup")
    (part,) = upload_ranks(worker, allocation, range(8, SAMPLE_COUNT))
    shutil.rmtree(tmp_path / "records")
    (tmp_path / "backup").rename(tmp_path / "records")
    dataset.errors[part.indices.cast("I")[0]] = FileNotFoundError()
    worker, stored_ranks = (
        restart_worker(worker, tmp_path, has_been_member=True),
        [StoredRanks(allocation, [], 0)],
    )
    worker.record_progress(RowProgress(0, 0, None, [], stored_ranks))
    assert any(worker.find_changed_rows(stored_ranks))


def test_manifests_of_earlier_runs_are_deleted(tmp_path):
    worker = start_table_worker(tmp_path, range(ROW_COUNT))
    for index in range(1, 5):
        run_ids = {"run_id": bytes([index]), "previous_run_id": bytes([index - 1])}
        worker = restart_worker(worker, tmp_path, **run_ids)
        request_rows(worker, open_epoch(worker, 0), [0])
    assert sorted(path.name for path in (tmp_path / "sample-orders").iterdir()) == ["03", "04"]


def test_slow_dataset_without_its_state_refuses_an_exchange(tmp_path, monkeypatch):
    monkeypatch.setattr("gpsl.client.datasets.fingerprints.MAX_REHASH_S", 0)
    numbers = list(range(ROW_COUNT))
    allocation = open_epoch(worker := start_table_worker(tmp_path, numbers), 0)
    used = get_numbers(request_rows(worker, allocation, range(50)))
    order = worker._epochs.build_order(allocation).tolist()
    delete_state(tmp_path)
    exchange_rows(numbers, used[0], order[50])
    with pytest.raises(SampleListChangedError):
        request_rows(start_table_worker(tmp_path, numbers), allocation, [50])


def test_parts_that_move_and_change_at_once_repeat_no_sample(tmp_path):
    def start_parts_worker(parts, offset):
        datasets = [build_part(part, True, offset) for part in parts]
        for dataset in datasets:
            dataset.sample_ids = [f"{2 * row}.png" for row in range(len(dataset))]
        return start_dataset_worker(tmp_path, ConcatDataset(datasets))

    allocation = open_epoch(worker := start_parts_worker([0, 1, 2], 0), 0)
    numbers = read_numbers(worker, allocation, range(32))
    with contextlib.suppress(SampleListChangedError):
        numbers += read_numbers(start_parts_worker([0, 2, 1], 1), allocation, range(32, 64))
    assert len(set(numbers)) == len(numbers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ids of an ImageDataset are trusted")
def test_image_files_that_exchange_their_names_repeat_no_sample(tmp_path):
    write_clinic(tmp_path, 12, 6, seed=0)
    allocation = open_epoch(worker := start_worker(tmp_path), 0)
    used = request_rows(worker, allocation, [0]).activations
    ids = worker._epochs.data_by_epoch[0].committed_list.manifest.ids
    first, second = (tmp_path / ids[index] for index in worker._epochs.build_order(allocation)[:2])
    first.rename(other := tmp_path / "other")
    second.rename(first)
    other.rename(second)
    with contextlib.suppress(SampleListChangedError):
        assert request_rows(start_worker(tmp_path), allocation, [1]).activations != used
