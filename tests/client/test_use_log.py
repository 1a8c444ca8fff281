"""Without ids, an epoch uses each sample once or the client departs, whatever happens to the order."""

import contextlib
import random
from unittest.mock import Mock

import msgspec
import pytest
import torch
from torch.utils.data import ConcatDataset, Subset, default_collate

from gpsl import ClientContext, split_dataset
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.client.worker import ClientWorker
from gpsl.data import image_dataset
from gpsl.errors import DataError, TaskError
from gpsl.storage.records import iterate_records
from tests.cli.image_task import write_clinic
from tests.client.test_sample_identity import (
    Augmented,
    NumberedSamples,
    get_numbers,
    open_epoch,
    request_rows,
)
from tests.client.test_worker import run_validation, start_worker

ROW_COUNT = 100


def start_table_worker(directory, numbers, id_prefix=None, offset=0, noise=0):
    def load_dataset(_):
        dataset = Augmented(NumberedSamples(numbers, offset=offset), noise)
        if id_prefix is not None:
            dataset.sample_ids = [f"{id_prefix}{row + 1}" for row in range(len(numbers))]
        return dataset

    return start_worker(directory, 4, load_dataset=load_dataset, load_validation_dataset=lambda _: None)


def use_half_of_an_epoch(directory):
    """Return the allocation, and an order in which a used and an unused sample have exchanged rows."""
    numbers = list(range(ROW_COUNT))
    allocation = open_epoch(worker := start_table_worker(directory, numbers), 0)
    used = set(get_numbers(request_rows(worker, allocation, range(50))))
    first, second = (min(rows - {0}) for rows in (used, set(numbers) - used))
    numbers[first], numbers[second] = second, first
    return allocation, numbers


@pytest.mark.parametrize("seed", range(24))
def test_restarts_on_reordered_data_repeat_and_omit_no_sample(tmp_path, seed):
    generator = random.Random(seed)
    numbers = generator.choices(range(generator.choice([10, 10**4])), k=ROW_COUNT)
    options = {"id_prefix": generator.choice([None, None, "", "row-"]), "noise": generator.randrange(2)}
    worker, used, is_reordered = start_table_worker(tmp_path, list(numbers), **options), [], False
    allocation = open_epoch(worker, 0)
    try:
        for start in range(0, ROW_COUNT, 25):
            used += get_numbers(request_rows(worker, allocation, range(start, start + 25)))
            for _ in range(seed % 3):
                i, j = generator.sample(range(ROW_COUNT), 2)
                numbers[i], numbers[j], is_reordered = numbers[j], numbers[i], True
            worker = start_table_worker(tmp_path, list(numbers), offset=generator.randrange(2), **options)
    except SampleListChangedError:
        assert is_reordered and all(used.count(number) <= numbers.count(number) for number in used)
    else:
        assert sorted(used) == sorted(numbers)


def test_duplicates_are_loaded_again_in_batches_which_show_a_move(tmp_path):
    class BatchSamples(NumberedSamples):
        def load_batch(self, indices):
            batch_sizes.append(len(indices))
            return default_collate([NumberedSamples(numbers)[index] for index in indices])

    numbers, batch_sizes = [*range(5)] * 100, []
    dataset = BatchSamples(numbers)
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    worker._engine.training = msgspec.structs.replace(worker._engine.training, client_chunk_size=100)
    request_rows(worker, allocation := open_epoch(worker, 0), range(100))
    batch_sizes.clear()
    request_rows(worker, allocation, range(100, 200))
    assert batch_sizes.count(1) < 40
    numbers.sort()
    with pytest.raises(SampleListChangedError):
        request_rows(worker, allocation, range(200, 300))


@pytest.mark.parametrize("is_reordered", [False, True])
def test_next_inventory_does_not_make_a_request_load_all_used_duplicates(tmp_path, is_reordered):
    class CountedSamples(NumberedSamples):
        def __getitem__(self, index):
            loaded_indices.append(index)
            return NumberedSamples(numbers)[index]

    numbers, loaded_indices = [*range(5)] * 400, []
    dataset = CountedSamples(numbers)
    worker = start_worker(tmp_path, 2, load_dataset=lambda _: dataset, load_validation_dataset=lambda _: None)
    allocation = open_epoch(worker, 0)
    for start in range(0, 1900, 50):
        request_rows(worker, allocation, range(start, start + 50))
    open_epoch(worker, 1)
    loaded_indices.clear()
    if is_reordered:
        numbers.sort()
        with pytest.raises(SampleListChangedError):
            request_rows(worker, allocation, range(1900, 1950))
    else:
        request_rows(worker, allocation, range(1900, 1950))
        assert len(loaded_indices) < 500


@pytest.mark.xfail(strict=True, raises=SampleListChangedError, reason="it equals a move of that sample")
def test_used_duplicate_that_becomes_unreadable_is_no_move(tmp_path):
    class FailingSamples(NumberedSamples):
        def __getitem__(self, index):
            if index in unreadable_indices:
                raise ValueError("corrupt file")
            return super().__getitem__(index)

    unreadable_indices, dataset = [], FailingSamples([7] * ROW_COUNT)
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    request_rows(worker, allocation := open_epoch(worker, 0), range(8))
    unreadable_indices.append(worker._epochs.build_order(allocation)[7])
    assert len(get_numbers(request_rows(worker, allocation, range(8, 16)))) == 8


def test_departed_client_returns_only_with_the_former_order(tmp_path):
    allocation, numbers = use_half_of_an_epoch(tmp_path)
    worker = start_table_worker(tmp_path, numbers)
    with pytest.raises(SampleListChangedError, match="would be used twice"):
        request_rows(worker, allocation, range(50, 100))
    with pytest.raises(SampleListChangedError, match="would be used twice"):
        worker.check_allocation(allocation)
    numbers.sort()
    worker.check_allocation(allocation)
    assert len(get_numbers(request_rows(worker, allocation, range(50, 100)))) == 50


@pytest.mark.parametrize("suffix", [b"torn", bytes(100)])
def test_log_continues_after_an_interrupted_write(tmp_path, suffix):
    worker = start_table_worker(tmp_path, range(ROW_COUNT))
    request_rows(worker, open_epoch(worker, 0), [99])
    (path,) = tmp_path.glob("used-samples/*/*")
    path.write_bytes(path.read_bytes() + suffix)
    allocation, numbers = use_half_of_an_epoch(tmp_path)
    with pytest.raises(SampleListChangedError):
        request_rows(start_table_worker(tmp_path, numbers), allocation, range(50, 100))


@pytest.mark.parametrize("kind", ["plain", "rare augmentation", "load_batch"])
def test_sample_has_the_same_digest_in_a_large_chunk_as_alone(tmp_path, kind):
    class Samples(NumberedSamples):
        def __getitem__(self, index):
            inputs, number = super().__getitem__(index)
            return inputs + (kind == "rare augmentation" and random.random() < 0.1), number

    class BatchSamples(Samples):
        def load_batch(self, indices):
            return default_collate([self[index] for index in indices])

    dataset = (BatchSamples if "batch" in kind else Samples)([*range(50)] * 2)
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    worker._engine.training = msgspec.structs.replace(worker._engine.training, client_chunk_size=50)
    used = get_numbers(request_rows(worker, allocation := open_epoch(worker, 0), range(50)))
    for position in range(50, ROW_COUNT):
        used += get_numbers(request_rows(worker, allocation, [position]))
    (path,) = tmp_path.glob("used-samples/*/*")
    assert len({bytes(entry[-16:]) for entry in iterate_records(path.read_bytes())}) == len(set(used)) == 50


def test_validation_load_that_separates_rows_from_their_ids_is_refused(tmp_path):
    dataset = NumberedSamples(range(ROW_COUNT))
    dataset.sample_ids = [f"{number}.png" for number in dataset.numbers]
    worker = start_worker(
        tmp_path, load_dataset=lambda _: dataset, load_validation_dataset=lambda _: dataset.numbers.reverse()
    )
    with pytest.raises(DataError, match="but not their ids"):
        open_epoch(worker, 0)


def test_evaluation_fails_if_an_inventory_shuffles_its_rows(tmp_path):
    base = NumberedSamples(range(ROW_COUNT), has_ids=True)

    def load_dataset(_):
        random.shuffle(base.numbers)
        return split_dataset(base, 0.2)[0]

    def run_interrupted_validation(request):
        next(job := ClientWorker.run_validation(worker, request))
        open_epoch(worker, 1, allocation, [0])
        return job

    worker = start_worker(
        tmp_path, 2, load_dataset=load_dataset, load_validation_dataset=lambda _: split_dataset(base, 0.2)[1]
    )
    allocation = open_epoch(worker, 0)
    assert get_numbers(run_validation(worker))
    worker.run_validation = run_interrupted_validation
    with pytest.raises(DataError, match="reordered the validation samples"):
        run_validation(worker)


def test_only_the_logs_of_the_open_epochs_are_kept(tmp_path):
    worker = start_table_worker(tmp_path, range(ROW_COUNT))
    for epoch in range(4):
        request_rows(worker, open_epoch(worker, epoch), [0])
    assert sorted(path.name[0] for path in tmp_path.glob("used-samples/*/*")) == ["2", "3"]


def test_corrected_input_and_label_are_no_reordering(tmp_path):
    samples = [NumberedSamples(range(ROW_COUNT))[row] for row in range(ROW_COUNT)]
    allocation = open_epoch(worker := start_worker(tmp_path, load_dataset=lambda _: samples), 0)
    first, second, *_ = get_numbers(request_rows(worker, allocation, range(50)))
    samples[first], samples[second] = (samples[first][0], -1), (samples[second][0] + 1, -2)
    worker = start_worker(tmp_path, load_dataset=lambda _: samples)
    assert get_numbers(request_rows(worker, allocation, range(ROW_COUNT)))[:2] == [-1, -2]


@pytest.mark.parametrize(
    ("id_format", "has_log"),
    [
        *(
            (text, True)
            for text in ("{}", "row-{:04}", "{}_train", "{}@site-3", "{:.1f}", "{}0", "({}, 2)", "a.csv:{}")
        ),
        *((text, False) for text in ("{}.png", "img_{:04}.JPEG", "{}.nii.gz", "1.2.840.{0}.{0}.1")),
    ],
)
def test_row_numbers_are_recognized_below_wrappers(tmp_path, id_format, has_log):
    base = NumberedSamples(range(ROW_COUNT))
    base.sample_ids = list(map(id_format.format, range(ROW_COUNT)))
    worker = start_worker(tmp_path, load_dataset=lambda _: ConcatDataset([Subset(base, range(99, 0, -3))]))
    request_rows(worker, open_epoch(worker, 0), [0])
    assert (tmp_path / "used-samples").exists() == has_log


def test_dataset_with_both_declarations_loads_each_row_once(tmp_path):
    class DeclaredSamples(NumberedSamples):
        has_fixed_order, stores_samples = True, False

        def __getitem__(self, index):
            loaded_rows.append(index)
            return super().__getitem__(index)

    loaded_rows = []
    worker = start_worker(tmp_path, load_dataset=lambda _: DeclaredSamples(range(ROW_COUNT)))
    allocation = open_epoch(worker, 0)
    loaded_rows.clear()
    request_rows(worker, allocation, range(ROW_COUNT))
    assert sorted(loaded_rows) == list(range(ROW_COUNT))


@pytest.mark.parametrize("seed", range(16))
def test_cached_dataset_that_changes_in_place_uses_each_sample_once_with_its_transform(tmp_path, seed):
    generator, epoch_path = random.Random(seed), tmp_path / "epoch.txt"
    has_ids, is_simulated = seed % 2, seed // 2 % 2
    swap_count, changed_numbers = generator.choice([0, 3, 200]), generator.sample(range(ROW_COUNT), 3)
    order = dict(enumerate(range(ROW_COUNT)))

    class CachedSamples(NumberedSamples):
        def __getitem__(self, index):
            inputs, number = super().__getitem__(order[index])
            # Only ids can identify a sample that has moved while another client has changed its content.
            is_changed = number in changed_numbers and (has_ids or not (is_simulated and swap_count))
            return inputs, number + ROW_COUNT * (int(epoch_path.read_text()) + 1 if is_changed else 0)

    def load_dataset(client):
        epoch_path.write_text(str(client.epoch))
        order.update(enumerate(range(ROW_COUNT)) if client.client_id != "other" and not has_ids else ())
        for _ in range(swap_count * (client.client_id != "other")):
            i, j = random.sample(range(ROW_COUNT), 2)
            order[i], order[j] = order[j], order[i]
        dataset.sample_ids = [f"{number}.png" for number in order.values()] if has_ids else None
        return dataset

    dataset = CachedSamples(range(ROW_COUNT))
    worker = start_worker(tmp_path, 3, load_dataset=load_dataset, load_validation_dataset=lambda _: None)
    other_source = DatasetSource(worker._engine, ClientContext("other"), 1) if is_simulated else None
    allocation = open_epoch(worker, 0)
    for epoch in range(2):
        labels = get_numbers(request_rows(worker, allocation, range(60)))
        if other_source:
            other_source.load_training_dataset(epoch + 1)
        previous, allocation = allocation, open_epoch(worker, epoch + 1, allocation, range(60, 100))
        labels += get_numbers(request_rows(worker, previous, range(60, 100)))
        assert sorted(label % ROW_COUNT for label in labels) == list(range(ROW_COUNT))
        assert {label // ROW_COUNT for label in labels} <= {0, epoch + 1}


IN_PLACE_CHANGES = [
    lambda inputs: inputs.add_(torch.randn_like(inputs)),
    lambda inputs: inputs.index_fill_(0, torch.randint(len(inputs), (4,)), 0),
    lambda inputs: inputs.neg_(),
    lambda inputs: torch.from_numpy(inputs.numpy().__imul__(0.5)) + 1,
]


@pytest.mark.parametrize("seed", range(12))
def test_in_place_change_of_any_row_is_refused_until_a_restart(tmp_path, seed):
    changed_row, is_validation = random.Random(seed).randrange(12, ROW_COUNT), seed % 3 == 2
    stored = torch.stack([NumberedSamples(range(ROW_COUNT))[row][0] for row in range(ROW_COUNT)])

    class StoredSamples(NumberedSamples):
        def __getitem__(self, index):
            return IN_PLACE_CHANGES[seed % 4](stored[index]) if index == changed_row else stored[index], index

    datasets = [StoredSamples(range(ROW_COUNT)), NumberedSamples(range(200, 220))]
    for dataset in datasets if seed % 3 else ():
        dataset.sample_ids = [f"{number}.png" for number in dataset.numbers]
    worker = start_worker(
        tmp_path,
        load_dataset=lambda _: datasets[is_validation],
        load_validation_dataset=lambda _: datasets[not is_validation],
    )
    for _ in range(3):
        with pytest.raises(TaskError, match="in-place augmentation"):
            request_rows(worker, open_epoch(worker, 0), range(len(datasets[is_validation])))
            assert is_validation
            run_validation(worker)


@pytest.mark.parametrize("change", IN_PLACE_CHANGES)
def test_rare_in_place_change_is_refused_in_a_slow_cache(tmp_path, monkeypatch, change):
    (path := tmp_path / "sample").write_text("1")
    cache, loaded_rows = {}, []

    class CachedSamples(NumberedSamples):
        def __getitem__(self, index):
            loaded_rows.append(index)
            if index not in cache:
                cache[index] = super().__getitem__(index)[0] * int(path.read_text())
            return change(cache[index]) if index == 177 else cache[index], index

    monkeypatch.setattr("time.monotonic", lambda: 0.1 * len(loaded_rows))
    worker = start_worker(tmp_path, load_dataset=lambda _: CachedSamples(range(1000)))
    with pytest.raises(TaskError, match="in-place augmentation"):
        request_rows(worker, open_epoch(worker, 0), range(1000))


@pytest.mark.parametrize("changed_row", [None, 77])
def test_wrapper_of_image_files_is_compared_in_all_rows_but_decodes_once(tmp_path, monkeypatch, changed_row):
    write_clinic(tmp_path, ROW_COUNT, 6, seed=0)
    images, labels = start_worker(tmp_path)._source.load_training_dataset(0), torch.ones(ROW_COUNT, 1)

    class SmoothedSamples(Augmented):
        sample_ids = images.sample_ids

        def __getitem__(self, index):
            labels[index] *= 0.9 if index == changed_row else 1
            return self.subset[index][0].add_(random.random()), labels[index]

    worker = start_worker(tmp_path, load_dataset=lambda _: SmoothedSamples(images, 0))
    allocation = open_epoch(worker, 0)
    monkeypatch.setattr(image_dataset, "load_image", load_image := Mock(wraps=image_dataset.load_image))
    with pytest.raises(TaskError, match="in-place augmentation") if changed_row else contextlib.nullcontext():
        request_rows(worker, allocation, range(ROW_COUNT))
        assert load_image.call_count == ROW_COUNT
