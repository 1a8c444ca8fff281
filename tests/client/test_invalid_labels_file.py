"""The open epochs keep their last valid rows while `labels.csv` is missing or invalid."""

import pytest
import torch

from gpsl.errors import DatasetLoadError
from gpsl.protocol.stored_rows import RowsInvalidated
from tests.cli.image_task import load_images, replace_labels
from tests.client.test_label_changes import (  # noqa: F401
    DATASET_KINDS,
    Clinic,
    TableReader,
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


def write_invalid_labels(clinic):
    replace_labels(clinic.directory, [[name, "O", 0] for name in clinic.labels])


@pytest.mark.parametrize("is_missing", [False, True])
@pytest.mark.parametrize("kind", ["plain", "split", "subclass", "wrapper_with_own_table"])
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


@pytest.mark.parametrize("kind", ["module", "array", "file"])
def test_kept_dataset_gets_no_target_from_the_table_of_another_epoch(tmp_path, kind):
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
    if kind == "file":  # The client cannot restore it.
        with pytest.raises(DatasetLoadError, match="line 2"):
            compute_activations(worker, allocation, 0)
    else:
        for position, name in enumerate(names):
            check_targets(clinic, "own_table", name, compute_activations(worker, allocation, position)[1])
