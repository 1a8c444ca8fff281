"""Random edits of `labels.csv` give each sample of each kind of dataset its own, current target."""

import gzip
import os
import random

import numpy as np
import pytest
import torch
from PIL import Image
from torch.utils.data import ConcatDataset, Dataset, Subset, random_split

from gpsl import split_dataset
from gpsl.client.prefetch import recheck
from gpsl.data import ImageDataset, labels_file
from gpsl.protocol import client_messages as wire
from gpsl.protocol.stored_rows import RowsInvalidated
from tests.cli.image_task import CLASSES, IMAGE_SIZE, load_images, replace_labels, write_images
from tests.client.test_recheck import list_changed_ranges
from tests.client.test_row_uploads import upload_ranks
from tests.client.test_sample_identity import open_epoch, request_rows
from tests.client.test_worker import start_worker

SEED_COUNT = int(os.environ.get("GPSL_LABEL_SEEDS", "2"))
UNKNOWN = -1


class Clinic:
    """The first target of a sample is its label. The second is its image's number, or 0 for a plain one."""

    def __init__(self, directory, seed):
        self.directory, self.random = directory, random.Random(seed)
        self.spare_names = [name for name, *_ in write_images(directory, "image", 64, seed)]
        self.random.shuffle(self.spare_names)
        self.labels = {self.spare_names.pop(): index % 2 for index in range(48)}
        self.label_history = {}
        self.write_tables()

    def write_tables(self):
        replace_labels(self.directory, [[name, label, 0] for name, label in self.labels.items()])
        numbers = " ".join(str(get_number(name)) for name in sorted(self.labels))
        (self.directory / "numbers.gz").write_bytes(gzip.compress(numbers.encode()))
        for name, label in self.labels.items():
            self.label_history.setdefault(name, set()).add(label)

    def edit_randomly(self, has_unknown_labels):
        for _ in range(self.random.choice([0, 1, 2])):
            self.labels[self.spare_names.pop()] = self.random.randrange(2)
        for name in self.random.sample(sorted(self.labels), self.random.choice([0, 0, 1])):
            del self.labels[name]
            (self.directory / name).unlink()
        for name in self.random.sample(sorted(self.labels), self.random.choice([0, 2, 12])):
            is_unknown = has_unknown_labels and self.random.random() < 0.1
            self.labels[name] = UNKNOWN if is_unknown else int(self.labels[name] != 1)
        self.write_tables()


class Wrapper(Dataset):
    """Has no ids. With `copies_labels`, it reads no label of `images` after its construction."""

    def __init__(self, images, copies_labels=False):
        self.images, self.targets = images, images.labels.float() if copies_labels else None

    def __len__(self):
        return len(self.images)

    def __getitem__(self, index):
        image, labels = self.images[index]
        return image, labels if self.targets is None else self.targets[index]


class CachingWrapper(Wrapper):
    def __getitem__(self, index):
        if index not in (samples := vars(self).setdefault("samples", {})):
            samples[index] = self.images[index]
        return samples[index]


class NumberedImages(ImageDataset):
    def __getitem__(self, index):
        image, labels = super().__getitem__(index)
        return image, torch.tensor([labels[0], self.numbers[index]])


def get_number(name):
    return int(name[6:9]) + 1


def read_numbers(directory):
    return list(map(int, gzip.decompress((directory / "numbers.gz").read_bytes()).split()))


def split_randomly(dataset):
    return random_split(dataset, [0.8, 0.2], torch.Generator().manual_seed(0))[0]


def split_by_id(dataset):
    return split_dataset(dataset, 0.2)[0]


def select_known_labels(images):
    return Subset(images, (images.labels[:, 0] != UNKNOWN).nonzero()[:, 0].tolist())


def add_numbers(images):
    images.labels[:, 1] = torch.tensor(read_numbers(images.directory))
    return images


def create_subclass(images):
    dataset = NumberedImages(images.directory, CLASSES, image_size=IMAGE_SIZE)
    dataset.numbers = read_numbers(images.directory)
    return dataset


def read_headers(images):
    for name in images.sample_ids:
        Image.open(images.directory / name).close()
    return images


def split_by_label(images):
    return Subset(images, images.labels[:, 0].argsort(stable=True)[4:-4].tolist())


def concatenate_halves(images):
    rows = [[row for row, name in enumerate(images.sample_ids) if get_number(name) % 2 == n] for n in (0, 1)]
    return ConcatDataset([Subset(images, part) for part in rows])


def concatenate_copies(images):
    training = split_by_id(images)
    return ConcatDataset([training, Subset(load_images(images.directory, "labels.csv"), training.indices)])


DATASET_KINDS = {
    "plain": lambda images: images,
    "own_table": add_numbers,
    "headers": read_headers,
    "parts": concatenate_halves,
    "subclass": create_subclass,
    "split": split_by_id,
    "split_of_subclass": lambda images: split_by_id(create_subclass(images)),
    "wrapper_of_two_copies": lambda images: Wrapper(concatenate_copies(images)),
    "wrapper": Wrapper,
    "wrapper_with_own_table": lambda images: Wrapper(add_numbers(images), copies_labels=True),
    "wrapper_of_split": lambda images: Wrapper(split_by_id(images)),
    "filter": select_known_labels,
    "filter_and_split": lambda images: split_by_id(select_known_labels(images)),
    "filter_in_wrapper": lambda images: Wrapper(select_known_labels(images)),
}


@pytest.fixture(autouse=True)
def remove_time_limits(monkeypatch):
    monkeypatch.setattr(recheck, "TIME_FRACTION", 1e6)
    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)


def compute_activations(worker, allocation, position):
    """Return the activations and the targets, or None for a drop."""
    reply = request_rows(worker, allocation, [position])
    if isinstance(reply, wire.UnreadableSamples):
        return None
    return bytes(reply.activations), np.frombuffer(reply.labels, np.float32).tolist()


def list_names(worker, allocation, directory):
    """Return the image of each position, which its pixels identify."""
    images = load_images(directory, "labels.csv")
    name_by_order = {get_pixel_order(images[row][0]): name for row, name in enumerate(images.sample_ids)}
    data = worker._epochs.select_epoch(worker._epochs.open_allocation(allocation))
    rows = data.committed_list.get_rows(data.order).tolist()
    return [name_by_order[get_pixel_order(data.loader.dataset[row][0])] for row in rows]


def get_pixel_order(image):
    return tuple(image.flatten().argsort(stable=True).tolist())


def upload_targets(worker, allocation, ranks):
    """Return the targets of each of `ranks`, or None for a drop."""
    (part,) = upload_ranks(worker, allocation, ranks)
    targets = np.frombuffer(part.labels, np.float32).reshape(-1, 2).tolist()
    if len(targets) < len(ranks):
        for row in sorted(part.unreadable_rows):
            targets.insert(row, None)
    return {rank: None if row in part.unreadable_rows else targets[row] for row, rank in enumerate(ranks)}


def check_targets(clinic, kind, name, targets):
    label = clinic.labels.get(name)
    if label is None:
        assert targets is None
    elif label == UNKNOWN:  # The filter drops it, or it keeps a former label.
        assert targets is None or targets[0] in clinic.label_history[name] - {UNKNOWN}
    else:
        has_number = "own_table" in kind or "subclass" in kind
        assert targets == [label, get_number(name) * has_number]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("kind", DATASET_KINDS)
def test_requested_samples_have_their_current_targets(tmp_path, kind, seed):
    clinic = Clinic(tmp_path, 1000 * seed + 500 + len(kind))
    worker = start_worker(
        tmp_path, load_dataset=lambda _: DATASET_KINDS[kind](load_images(tmp_path, "labels.csv"))
    )
    allocation = open_epoch(worker, 0)
    names = list_names(worker, allocation, tmp_path)
    expected_activations = [compute_activations(worker, allocation, i)[0] for i in range(len(names))]
    for _ in range(3):
        clinic.edit_randomly(has_unknown_labels="filter" in kind)
        for position, name in enumerate(names):
            activations, targets = compute_activations(worker, allocation, position) or (None, None)
            assert activations in (None, expected_activations[position])
            check_targets(clinic, kind, name, targets)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("kind", DATASET_KINDS)
def test_stored_rows_of_all_open_epochs_have_their_current_targets(tmp_path, kind, seed):
    clinic = Clinic(tmp_path, 1000 * seed + len(kind))
    worker = start_worker(
        tmp_path, epochs=4, load_dataset=lambda _: DATASET_KINDS[kind](load_images(tmp_path, "labels.csv"))
    )
    epochs, allocation = [], None
    for epoch in range(3):
        allocation = open_epoch(worker, epoch, allocation)
        names = list_names(worker, allocation, tmp_path)
        epochs.append((allocation, names, upload_targets(worker, allocation, range(len(names)))))
    for _ in range(3):
        clinic.edit_randomly(has_unknown_labels="filter" in kind)
        for allocation, names, stored_targets in epochs:
            for start, stop in list_changed_ranges(worker, allocation):
                worker.handle_invalidation(RowsInvalidated(allocation.epoch, [(start, stop)]))
                stored_targets |= upload_targets(worker, allocation, range(start, stop))
            for rank, name in enumerate(names):
                check_targets(clinic, kind, name, stored_targets[rank])


@pytest.mark.parametrize("is_task_attribute", [False, True])
def test_table_outside_the_dataset_gives_no_sample_another_target(tmp_path, is_task_attribute):
    def load_dataset(_):
        state["numbers"] = read_numbers(tmp_path)
        dataset_type = type("Images", (NumberedImages,), {"numbers": property(lambda _: state["numbers"])})
        return split_by_id(dataset_type(tmp_path, CLASSES, image_size=IMAGE_SIZE))

    clinic, worker = Clinic(tmp_path, 0), start_worker(tmp_path, load_dataset=load_dataset)
    state = vars(worker._engine.task) if is_task_attribute else {}
    names = list_names(worker, allocation := open_epoch(worker, 0), tmp_path)
    clinic.labels = dict.fromkeys([*clinic.labels, min(clinic.spare_names)], 1)
    clinic.write_tables()
    replies = {name: compute_activations(worker, allocation, i) for i, name in enumerate(names)}
    assert all(reply[1] == [1, get_number(name)] for name, reply in replies.items() if reply)
    assert all(replies.values())


MODULE_TABLE = None


class TableReader(Wrapper):
    def __init__(self, images, get_table):
        self.images, self.get_table = images, get_table

    def __getitem__(self, index):
        return self.images[index][0], torch.as_tensor(self.get_table()[index])


def create_table_store(kind):
    """Return a function that stores a table, and one that returns it."""
    rows = []
    return {
        "module": (lambda table: globals().update(MODULE_TABLE=table), lambda: MODULE_TABLE),
        "list": (lambda table: rows.__setitem__(slice(None), table.tolist()), lambda: rows),
    }[kind]


@pytest.mark.parametrize("has_correction", [False, True])
@pytest.mark.parametrize("kind", ["module", "list"])
def test_shared_table_keeps_the_targets_of_two_open_epochs(tmp_path, kind, has_correction):
    """Without a correction, the load of epoch 1 overwrites the table."""

    def load_dataset(_):
        store_table((images := add_numbers(load_images(tmp_path, "labels.csv"))).labels.float())
        return TableReader(images, get_table)

    store_table, get_table = create_table_store(kind)
    clinic, worker = Clinic(tmp_path, 0), start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    names = list_names(worker, allocation := open_epoch(worker, 0), tmp_path)
    clinic.labels[min(clinic.spare_names)] = 1
    clinic.labels[names[0]] ^= has_correction
    clinic.write_tables()
    successor = open_epoch(worker, 1, allocation)
    successor_names = list_names(worker, successor, tmp_path)
    for current, current_names in [(allocation, names), (successor, successor_names)] * 2:
        for position, name in enumerate(current_names):
            check_targets(clinic, "own_table", name, compute_activations(worker, current, position)[1])


@pytest.mark.parametrize("kind", ["module", "list"])
def test_validation_after_a_continuation_does_not_shift_a_shared_table(tmp_path, kind):
    """Only one image is positive, and no probe is its neighbour."""

    def load_dataset(_):
        store_table((images := load_images(tmp_path, "labels.csv")).labels.float())
        return TableReader(images, get_table)

    (store_table, get_table), clinic = create_table_store(kind), Clinic(tmp_path, 0)
    first_name, *listed_names = sorted(clinic.labels)
    clinic.labels = {name: int(row == 20) for row, name in enumerate(listed_names)}
    clinic.write_tables()
    methods = {"load_dataset": load_dataset, "load_validation_dataset": lambda _: None}
    worker = start_worker(tmp_path, **methods)
    names = list_names(worker, allocation := open_epoch(worker, 0), tmp_path)
    (successor := start_worker(tmp_path, epochs=2, **methods)).adopt_datasets(worker)
    clinic.labels[first_name] = 0
    clinic.write_tables()
    successor._source.load_validation_dataset()
    for position, name in enumerate(names):
        check_targets(clinic, "plain", name, compute_activations(successor, allocation, position)[1])


def test_removal_of_an_added_row_does_not_reject_corrections(tmp_path):
    clinic = Clinic(tmp_path, 0)
    worker = start_worker(
        tmp_path, load_dataset=lambda _: select_known_labels(load_images(tmp_path, "labels.csv"))
    )
    names = list_names(worker, allocation := open_epoch(worker, 0), tmp_path)
    clinic.labels = dict.fromkeys([*clinic.labels, clinic.spare_names[0]], 1)
    clinic.write_tables()
    worker._epochs.update_labels()
    del clinic.labels[clinic.spare_names[0]]
    clinic.labels[names[0]] = UNKNOWN
    clinic.write_tables()
    assert compute_activations(worker, allocation, 0) is None


@pytest.mark.parametrize("is_redrawn", [False, True])
def test_continued_epoch_without_ids_corrects_the_stored_validation_split(tmp_path, is_redrawn):
    def start_task(**settings):
        def load_dataset(_):
            worker._engine.task.validation = Wrapper(load_images(tmp_path, "labels.csv"))
            return Wrapper(split_randomly(load_images(tmp_path, "labels.csv")))

        worker = start_worker(tmp_path, load_dataset=load_dataset, **settings)
        worker._engine.task.load_validation_dataset = lambda _: worker._engine.task.validation
        return worker

    clinic = Clinic(tmp_path, 0)
    allocation = open_epoch(worker := start_task(), 0)
    (successor := start_task(epochs=2)).adopt_datasets(worker)
    successor.check_allocation(allocation)
    clinic.labels = dict.fromkeys([*clinic.labels, *clinic.spare_names[:is_redrawn]], 1)
    clinic.write_tables()
    successor._epochs.update_labels()
    assert {labels[0].item() for _, labels in successor._source.load_validation_dataset()} == {1}


def test_caching_wrapper_takes_corrections_beside_an_added_row(tmp_path):
    clinic = Clinic(tmp_path, 0)
    worker = start_worker(
        tmp_path, load_dataset=lambda _: CachingWrapper(load_images(tmp_path, "labels.csv"))
    )
    allocation = open_epoch(worker, 0)
    clinic.labels = dict.fromkeys([*clinic.labels, clinic.spare_names.pop()], 1)
    clinic.write_tables()
    assert all(compute_activations(worker, allocation, i)[1][0] == 1 for i in range(allocation.sample_count))


def test_caching_wrapper_keeps_its_samples_through_removed_rows(tmp_path):
    clinic = Clinic(tmp_path, 0)
    worker = start_worker(
        tmp_path, load_dataset=lambda _: CachingWrapper(load_images(tmp_path, "labels.csv"))
    )
    names = list_names(worker, allocation := open_epoch(worker, 0), tmp_path)
    expected_activations = [compute_activations(worker, allocation, i)[0] for i in range(len(names))]
    for removed_name in names[:3]:
        del clinic.labels[removed_name]
        clinic.labels = {name: 1 - label for name, label in clinic.labels.items()}
        clinic.labels[clinic.spare_names.pop()] = 1
        clinic.write_tables()
        for position, name in enumerate(names):
            activations, targets = compute_activations(worker, allocation, position) or (None, None)
            assert activations in (None, expected_activations[position])
            check_targets(clinic, "plain", name, targets)


def test_list_of_loaded_samples_takes_corrections_beside_an_added_row(tmp_path):
    clinic = Clinic(tmp_path, 0)
    worker = start_worker(tmp_path, load_dataset=lambda _: Wrapper(list(load_images(tmp_path, "labels.csv"))))
    allocation = open_epoch(worker, 0)
    clinic.labels = dict.fromkeys([*clinic.labels, clinic.spare_names.pop()], 1)
    clinic.write_tables()
    assert all(compute_activations(worker, allocation, i)[1][0] == 1 for i in range(allocation.sample_count))


def start_task_with_table_file(tmp_path, positive_row, wrap_dataset, is_indexed_by_path=False):
    """One image is positive. Return the clinic, the worker, and a path that precedes all listed ones."""

    def load_dataset(_):
        images = load_images(tmp_path, "labels.csv")
        keys = images.sample_ids if is_indexed_by_path else list(map(str, range(len(images))))
        np.savez(tmp_path / "targets.npz", **dict(zip(keys, images.labels.float().numpy(), strict=True)))
        return wrap_dataset(TableReader(images, lambda: TableFile(keys)))

    class TableFile(list):
        def __getitem__(self, index):
            with np.load(tmp_path / "targets.npz") as file:
                return file[super().__getitem__(index)]

    clinic = Clinic(tmp_path, 0)
    first_name, *listed_names = sorted(clinic.labels)
    clinic.labels = {name: int(row == positive_row) for row, name in enumerate(listed_names)}
    clinic.write_tables()
    return clinic, start_worker(tmp_path, epochs=2, load_dataset=load_dataset), first_name


@pytest.mark.parametrize("positive_row", [10, 20, 30])
@pytest.mark.parametrize("wrap_dataset", [lambda dataset: dataset, split_randomly])
def test_table_in_a_file_shifts_no_rare_target(tmp_path, wrap_dataset, positive_row):
    clinic, worker, first_name = start_task_with_table_file(tmp_path, positive_row, wrap_dataset)
    names = list_names(worker, allocation := open_epoch(worker, 0), tmp_path)
    clinic.labels[first_name] = 0
    clinic.write_tables()
    open_epoch(worker, 1, allocation)
    replies = {name: compute_activations(worker, allocation, i) for i, name in enumerate(names)}
    assert all(reply[1][0] == clinic.labels[name] for name, reply in replies.items() if reply)
    assert all(replies.values()) or wrap_dataset is split_randomly


@pytest.mark.parametrize("split_images", [split_randomly, split_by_label])
def test_redrawn_split_withdraws_only_the_samples_that_it_has_moved(tmp_path, split_images, caplog):
    def load_dataset(_):
        return split_images(create_subclass(load_images(tmp_path, "labels.csv")))

    clinic, worker = Clinic(tmp_path, 0), start_worker(tmp_path, load_dataset=load_dataset)
    names = list_names(worker, allocation := open_epoch(worker, 0), tmp_path)
    clinic.labels = {name: 1 - label for name, label in clinic.labels.items()} | {min(clinic.spare_names): 1}
    clinic.write_tables()
    present_names = worker._engine.task.get_sample_ids(load_dataset(None))
    for position, name in enumerate(names):
        _, targets = compute_activations(worker, allocation, position) or (None, None)
        assert targets == ([clinic.labels[name], get_number(name)] if name in present_names else None)
    assert "use gpsl.split_dataset" in caplog.text


def test_correction_of_a_table_that_is_indexed_by_path_keeps_the_epoch(tmp_path):
    clinic, worker, first_name = start_task_with_table_file(tmp_path, 20, lambda dataset: dataset, True)
    names = list_names(worker, allocation := open_epoch(worker, 0), tmp_path)
    clinic.labels = dict.fromkeys([*clinic.labels, first_name], 0)
    clinic.write_tables()
    for position, name in enumerate(names):
        check_targets(clinic, "plain", name, compute_activations(worker, allocation, position)[1])


@pytest.mark.parametrize("is_allocated", [False, True])
def test_added_row_keeps_the_seeds_of_private_generators(tmp_path, is_allocated):
    class AugmentingWrapper(Wrapper):
        def __init__(self, images):
            super().__init__(images)
            self.generator = np.random.default_rng(1)

        def __getitem__(self, index):
            image, labels = self.images[index]
            return image + torch.tensor(self.generator.normal(0, 1, image.shape)).float(), labels

    def load_dataset(_):
        return AugmentingWrapper(load_images(tmp_path, "labels.csv"))

    clinic, worker = Clinic(tmp_path, 0), start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    allocation = open_epoch(worker, 0)
    expected = compute_activations(worker, allocation, 0) if is_allocated else None
    clinic.labels[min(clinic.spare_names)] = 0
    clinic.write_tables()
    worker._source.call_load_dataset(1, 1)
    actual = compute_activations(worker, allocation, 0)
    assert actual
    if expected:
        np.testing.assert_array_equal(actual[0], expected[0])


def test_reverted_correction_of_a_table_that_is_indexed_by_path_keeps_the_epoch(tmp_path):
    clinic, worker, first_name = start_task_with_table_file(tmp_path, 20, lambda dataset: dataset, True)
    names = list_names(worker, allocation := open_epoch(worker, 0), tmp_path)
    original_labels = clinic.labels | {first_name: 0}
    for labels in (original_labels | {names[0]: 1}, original_labels):
        clinic.labels = labels
        clinic.write_tables()
        for position, name in enumerate(names):
            check_targets(clinic, "plain", name, compute_activations(worker, allocation, position)[1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the former split is not saved")
def test_restart_after_an_added_row_keeps_the_samples_of_a_random_split(tmp_path):
    def load_dataset(_):
        return split_randomly(load_images(tmp_path, "labels.csv"))

    clinic = Clinic(tmp_path, 0)
    allocation = open_epoch(start_worker(tmp_path, load_dataset=load_dataset), 0)
    clinic.labels[clinic.spare_names.pop()] = 0
    clinic.write_tables()
    worker = start_worker(tmp_path, load_dataset=load_dataset)
    assert all(compute_activations(worker, allocation, i) for i in range(allocation.sample_count))


@pytest.mark.parametrize("kind", ["wrapper_with_own_table", "wrapper_of_split"])
def test_continued_epoch_without_ids_takes_corrections(tmp_path, kind):
    def load_dataset(_):
        return DATASET_KINDS[kind](load_images(tmp_path, "labels.csv"))

    clinic, worker = Clinic(tmp_path, 0), start_worker(tmp_path, load_dataset=load_dataset)
    names = list_names(worker, allocation := open_epoch(worker, 0), tmp_path)
    successor = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    successor.adopt_datasets(worker)
    clinic.labels = dict.fromkeys([*clinic.labels, clinic.spare_names.pop()], 1)
    clinic.write_tables()
    for position, name in enumerate(names):
        check_targets(clinic, kind, name, compute_activations(successor, allocation, position)[1])
