"""With content ids, an epoch uses each sample once, whatever happens to the order of the dataset."""

import contextlib
import random
import weakref
from unittest.mock import Mock

import msgspec
import pytest
import torch
from torch.utils.data import Subset, default_collate

from gpsl import ClientContext, split_dataset
from gpsl.client.datasets import fingerprints
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.client.worker import ClientWorker
from gpsl.data import image_files
from gpsl.errors import DataError, TaskError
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


def start_table_worker(directory, numbers, offset=0, noise=0):
    def load_dataset(_):
        return Augmented(NumberedSamples(numbers, offset=offset), noise)

    return start_worker(directory, 4, load_dataset=load_dataset, load_validation_dataset=lambda _: None)


@pytest.mark.parametrize("seed", range(16))
def test_restarts_on_reordered_data_keep_the_sample_of_each_position(tmp_path, seed):
    generator, noise = random.Random(seed), seed % 2
    numbers = generator.choices(range(generator.choice([10, 10**4])), k=ROW_COUNT)
    worker, used = start_table_worker(tmp_path, list(numbers), noise=noise), []
    allocation = open_epoch(worker, 0)
    expected = [numbers[index] for index in worker._epochs.build_order(allocation)]
    for start in range(0, ROW_COUNT, 25):
        used += get_numbers(request_rows(worker, allocation, range(start, start + 25)))
        for _ in range(generator.choice([1, 100])):
            i, j = generator.sample(range(ROW_COUNT), 2)
            numbers[i], numbers[j] = numbers[j], numbers[i]
        worker = start_table_worker(tmp_path, [*numbers, *range(-start, 0)], noise=noise)
    assert used == expected


@pytest.mark.parametrize("kind", ["plain", "rare augmentation", "load_batch", "dictionary"])
def test_rows_that_move_in_a_loaded_dataset_are_located_again(tmp_path, kind):
    class Samples(NumberedSamples):
        def __getitem__(self, index):
            inputs, number = super().__getitem__(index)
            inputs = inputs + (kind == "rare augmentation" and random.random() < 0.1)
            return {"image": inputs, "name": str(number)} if kind == "dictionary" else inputs, number

    class BatchSamples(Samples):
        def load_batch(self, indices):
            return default_collate([self[index] for index in indices])

    dataset = (BatchSamples if "batch" in kind else Samples)([*range(50)] * 2)
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    if kind == "dictionary":
        worker._engine.is_model_checked = True
        worker._engine._model.register_forward_pre_hook(lambda _, inputs: inputs[0]["image"])
    worker._engine.training = msgspec.structs.replace(worker._engine.training, client_chunk_size=25)
    used = get_numbers(request_rows(worker, allocation := open_epoch(worker, 0), range(50)))
    dataset.numbers.sort()
    used += get_numbers(request_rows(worker, allocation, range(50, ROW_COUNT)))
    assert sorted(used) == dataset.numbers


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
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    assert len(get_numbers(request_rows(worker, allocation, range(8, 16)))) == 8


def test_new_normalization_is_accepted_only_in_the_former_order(tmp_path):
    numbers = list(range(ROW_COUNT))
    allocation = open_epoch(worker := start_table_worker(tmp_path, numbers), 0)
    expected = get_numbers(request_rows(worker, allocation, range(ROW_COUNT)))
    numbers[1], numbers[2] = 2, 1
    worker = start_table_worker(tmp_path, numbers, offset=1)
    with pytest.raises(SampleListChangedError, match="have other inputs"):
        request_rows(worker, allocation, range(ROW_COUNT))
    with pytest.raises(SampleListChangedError, match="have other inputs"):
        worker.check_allocation(allocation)
    numbers.sort()
    worker.check_allocation(allocation)
    assert get_numbers(request_rows(worker, allocation, range(ROW_COUNT))) == expected


class CountedSamples(NumberedSamples):
    stores_samples, load_count = False, 0

    def __getitem__(self, index):
        self.load_count += 1
        return super().__getitem__(index)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_next_manifest_of_a_slow_dataset_hashes_only_the_new_samples(tmp_path, monkeypatch, is_restarted):
    monkeypatch.setattr(fingerprints, "MAX_REHASH_S", 0)
    dataset = CountedSamples(range(3000))
    previous = open_epoch(worker := start_worker(tmp_path, 2, load_dataset=lambda _: dataset), 0)
    dataset.numbers[1], dataset.numbers[2], dataset.load_count = 2, 1, 0
    dataset.numbers += range(3000, 3100)
    worker = start_worker(tmp_path, 2, load_dataset=lambda _: dataset) if is_restarted else worker
    allocation = open_epoch(worker, 1, previous, [0])
    assert dataset.load_count < 1500
    worker._epochs.data_by_epoch[1].loader.chunk_size = 500
    assert sorted(get_numbers(request_rows(worker, allocation, range(3100)))) == list(range(3100))


def test_sample_that_changes_with_every_load_is_reported_after_one_pass(tmp_path):
    class UnseededSamples(CountedSamples):
        def __getitem__(self, index):
            inputs, label = super().__getitem__(index)
            return inputs + self.load_count * (index == 37), label

    dataset = UnseededSamples(range(ROW_COUNT))
    allocation = open_epoch(worker := start_worker(tmp_path, load_dataset=lambda _: dataset), 0)
    dataset.load_count = 0
    with pytest.raises(DataError, match="differs between two loads"):
        request_rows(worker, allocation, range(ROW_COUNT))
    assert dataset.load_count < 4 * ROW_COUNT


def test_dataset_that_is_too_slow_to_hash_is_refused_with_the_remedy(tmp_path, monkeypatch):
    dataset = CountedSamples(range(100_000))
    monkeypatch.setattr(fingerprints, "time", Mock(monotonic=lambda: dataset.load_count))
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    with pytest.raises(DataError, match=r"self\.sample_ids = .*self\.has_fixed_order = True"):
        open_epoch(worker, 0)
    assert dataset.load_count < 500
    dataset.has_fixed_order = True
    assert open_epoch(worker, 0).sample_count == 100_000


@pytest.mark.parametrize("has_cycle", [False, True])
@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("is_shared", [False, True])
def test_dataset_that_opens_only_once_trains_and_validates(tmp_path, is_shared, has_ids, has_cycle):
    class Database(NumberedSamples):
        def __init__(self, name):
            if name in open_databases:
                raise RuntimeError(f"{name} is already open in this process")
            super().__init__(range(50), has_ids)
            open_databases[name], self.cycle = self, has_cycle and self

    def run_interleaved_validation(request):
        next(job := ClientWorker.run_validation(worker, request))
        numbers.extend(get_numbers(request_rows(worker, allocation, range(20, 40))))
        return job

    open_databases = weakref.WeakValueDictionary()
    worker = start_worker(
        tmp_path,
        3,
        load_dataset=lambda _: Subset(Database("first"), range(40)),
        load_validation_dataset=lambda _: Subset(Database("first" if is_shared else "second"), range(40, 50)),
    )
    worker.run_validation, allocation = run_interleaved_validation, None
    for epoch in range(2):
        allocation = open_epoch(worker, epoch, allocation, [39] * epoch)
        numbers = get_numbers(request_rows(worker, allocation, range(20)))
        assert get_numbers(run_validation(worker)) == list(range(40, 50))
        assert sorted(numbers) == list(range(40))
    assert worker._source.is_exclusive == is_shared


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


def test_only_the_manifests_of_the_open_epochs_are_kept(tmp_path):
    worker = start_table_worker(tmp_path, range(ROW_COUNT))
    for epoch in range(4):
        request_rows(worker, open_epoch(worker, epoch), [0])
    assert sorted(path.name[0] for path in tmp_path.glob("sample-orders/*/*.keys")) == ["2", "3"]


def test_corrected_input_and_label_are_no_reordering(tmp_path):
    samples = [NumberedSamples(range(ROW_COUNT))[row] for row in range(ROW_COUNT)]
    allocation = open_epoch(worker := start_worker(tmp_path, load_dataset=lambda _: samples), 0)
    first, second, *_ = get_numbers(request_rows(worker, allocation, range(50)))
    samples[first], samples[second] = (samples[first][0], -1), (samples[second][0] + 1, second)
    worker = start_worker(tmp_path, load_dataset=lambda _: samples)
    assert get_numbers(request_rows(worker, allocation, range(ROW_COUNT)))[:2] == [-1, second]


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
    monkeypatch.setattr(image_files, "load_image", load_image := Mock(wraps=image_files.load_image))
    with pytest.raises(TaskError, match="in-place augmentation") if changed_row else contextlib.nullcontext():
        request_rows(worker, allocation, range(ROW_COUNT))
        assert load_image.call_count == ROW_COUNT
