"""The open epochs of an `ImageDataset` keep their last valid rows while `labels.csv` is invalid."""

import contextlib
import csv

import pytest
import torch
from torch.utils.data import ConcatDataset

from gpsl.errors import DatasetLoadError
from gpsl.protocol.stored_rows import RowsInvalidated
from tests.cli.image_task import load_images, replace_labels, write_images
from tests.client.test_label_changes import (  # noqa: F401
    DATASET_KINDS,
    Clinic,
    TableReader,
    Wrapper,
    add_numbers,
    check_targets,
    compute_activations,
    create_table_store,
    list_names,
    remove_time_limits,
    upload_targets,
)
from tests.client.test_recheck import list_changed_ranges
from tests.client.test_sample_identity import open_epoch
from tests.client.test_worker import start_worker

IS_OUTAGE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the failed load is an outage")


def write_invalid_labels(clinic):
    replace_labels(clinic.directory, [[name, "O", 0] for name in clinic.labels])


def upload_epochs(worker, epoch_count):
    allocations = []
    for epoch in range(epoch_count):
        allocations.append(allocation := open_epoch(worker, epoch, allocations[-1] if allocations else None))
        upload_targets(worker, allocation, range(allocation.sample_count))
    return allocations


@pytest.mark.parametrize(
    ("kind", "is_missing"),
    [
        ("plain", False),
        ("split", False),
        ("parts", False),
        pytest.param("subclass", False, marks=IS_OUTAGE),
        pytest.param("wrapper_with_own_table", False, marks=IS_OUTAGE),
        pytest.param("plain", True, marks=IS_OUTAGE),
    ],
)
def test_deleted_image_is_withdrawn_from_all_open_epochs(tmp_path, kind, is_missing):
    def check_stored_rows():
        for allocation, names, stored_targets in epochs:
            for start, stop in list_changed_ranges(worker, allocation):
                worker.handle_invalidation(RowsInvalidated(allocation.epoch, [(start, stop)]))
                stored_targets |= upload_targets(worker, allocation, range(start, stop))
            for rank, name in enumerate(names):
                check_targets(clinic, kind, name, stored_targets[rank])

    clinic, epochs, allocation = Clinic(tmp_path, 0), [], None
    worker = start_worker(
        tmp_path, epochs=4, load_dataset=lambda _: DATASET_KINDS[kind](load_images(tmp_path, "labels.csv"))
    )
    for epoch in range(3):
        names = list_names(worker, allocation := open_epoch(worker, epoch, allocation), tmp_path)
        epochs.append((allocation, names, upload_targets(worker, allocation, range(len(names)))))
    del clinic.labels[names[0]]
    (tmp_path / names[0]).unlink()
    (tmp_path / "labels.csv").unlink() if is_missing else write_invalid_labels(clinic)
    check_stored_rows()
    clinic.labels[names[1]] ^= 1
    clinic.write_tables()
    check_stored_rows()


@pytest.mark.parametrize("kind", ["module", "list", "file"])
def test_open_epoch_gets_no_target_from_the_table_of_another_epoch(tmp_path, kind):
    def load_dataset(_):
        store_table((images := add_numbers(load_images(tmp_path, "labels.csv"))).labels.float())
        return TableReader(images, get_table)

    path = tmp_path / "table.pt"
    file_store = lambda table: torch.save(table, path), lambda: torch.load(path)
    store_table, get_table = file_store if kind == "file" else create_table_store(kind)
    clinic, worker = Clinic(tmp_path, 0), start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    names = list_names(worker, allocation := open_epoch(worker, 0), tmp_path)
    clinic.labels[min(clinic.spare_names)] = 1
    clinic.write_tables()
    open_epoch(worker, 1, allocation)
    write_invalid_labels(clinic)
    with pytest.raises(DatasetLoadError, match="line 2"):
        compute_activations(worker, allocation, 0)
    clinic.write_tables()
    for position, name in enumerate(names):
        check_targets(clinic, "own_table", name, compute_activations(worker, allocation, position)[1])


@pytest.mark.parametrize("has_invalid_part", [False, True])
def test_outage_of_one_part_withdraws_no_stored_row(tmp_path, has_invalid_part):
    directories = [tmp_path / "local", tmp_path / "share"]
    for seed, (directory, row_count) in enumerate(zip(directories, (60, 6), strict=True)):
        directory.mkdir()
        replace_labels(directory, rows := write_images(directory, directory.name, row_count, seed))
        if seed == 0:
            invalid_rows = [[name, "O", 0] for name, *_ in rows]
    worker = start_worker(
        tmp_path,
        epochs=3,
        load_dataset=lambda _: ConcatDataset([load_images(path, "labels.csv") for path in directories]),
    )
    allocations = upload_epochs(worker, 2)
    directories[1].rename(tmp_path / "unmounted")
    if has_invalid_part:
        replace_labels(directories[0], invalid_rows)
    assert [list_changed_ranges(worker, allocation) for allocation in allocations] == [[], []]


@pytest.mark.parametrize("has_wrapper", [False, True])
def test_failed_load_with_partial_output_withdraws_no_stored_row(tmp_path, has_wrapper):
    """The Task rebuilds a file for each row: a target that its wrapper reads, or the image itself."""

    class TargetReader(Wrapper):
        def __getitem__(self, index):
            (tmp_path / f"{self.images.sample_ids[index]}.target").stat()
            return self.images[index]

    def load_dataset(_):
        for name in contents:
            (tmp_path / f"{name}{suffix}").unlink(missing_ok=True)
        for name, label, _ in list(csv.reader((tmp_path / "labels.csv").read_text().splitlines()))[1:]:
            if label == "O" and has_wrapper:
                break
            int(label)
            (tmp_path / f"{name}{suffix}").write_bytes(contents[name])
        images = load_images(tmp_path, "labels.csv")
        return TargetReader(images) if has_wrapper else images

    clinic, suffix = Clinic(tmp_path, 0), ".target" * has_wrapper
    contents = {name: (tmp_path / name).read_bytes() for name in clinic.labels}
    allocations = upload_epochs(worker := start_worker(tmp_path, epochs=3, load_dataset=load_dataset), 2)
    clinic.labels[list(clinic.labels)[-4]] = "O"
    clinic.write_tables()
    assert [list_changed_ranges(worker, allocation) for allocation in allocations] == [[], []]


def test_invalid_part_lets_no_other_part_train_its_former_labels(tmp_path):
    directories, tables = [tmp_path / "invalid", tmp_path / "corrected"], []
    for seed, directory in enumerate(directories):
        directory.mkdir()
        tables.append([name for name, *_ in write_images(directory, directory.name, 12, seed)])
        replace_labels(directory, [[name, 1 - seed, 0] for name in tables[-1]])
    worker = start_worker(
        tmp_path,
        load_dataset=lambda _: ConcatDataset([load_images(path, "labels.csv") for path in directories]),
    )
    positions = range((allocation := open_epoch(worker, 0)).sample_count)
    for directory, names, label in zip(directories, tables, ("O", 1), strict=True):
        replace_labels(directory, [[name, label, 0] for name in names])
    for position in positions:
        with contextlib.suppress(DatasetLoadError):  # The client may wait for the repair.
            assert compute_activations(worker, allocation, position)[1] == [1, 0]
    replace_labels(directories[0], [[name, 1, 0] for name in tables[0]])
    assert all(compute_activations(worker, allocation, position)[1] == [1, 0] for position in positions)
