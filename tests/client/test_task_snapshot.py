"""A snapshot of a Task's variables leaves the Task usable."""

import io
import types

import torch

from gpsl.client.datasets.task_snapshot import TaskSnapshots
from gpsl.data.labels_file import hash_tables
from tests.client.test_label_changes import Clinic, load_images, split_randomly
from tests.client.test_sample_identity import open_epoch, request_rows
from tests.client.test_worker import start_worker


def test_tensor_is_restored_and_stays_resizable():
    task, snapshots = types.SimpleNamespace(table=torch.arange(4.0)), TaskSnapshots()
    snapshot = snapshots.create_snapshot(task, 1)
    with snapshots.track_changes(task, 1):
        task.table.zero_()
    snapshots.restore_snapshot(snapshot)
    assert task.table.tolist() == [0, 1, 2, 3]
    assert task.table.untyped_storage().resizable()


def test_table_that_one_load_opens_twice_has_the_same_hash():
    file = types.SimpleNamespace(table_digest=b"rows")
    assert hash_tables([file, file]) == hash_tables([file])


def test_file_that_a_rejected_load_has_closed_is_not_restored(tmp_path):
    class ArchiveReader:
        def __init__(self, images):
            self.images = images

        def __len__(self):
            return len(self.images)

        def __getitem__(self, index):
            archives[0].seek(0)
            return self.images[index]

    def load_dataset(_):
        archives[0].close()
        archives[0] = io.BytesIO()
        return split_randomly(ArchiveReader(load_images(tmp_path, "labels.csv")))

    archives, clinic = [io.BytesIO()], Clinic(tmp_path, 0)
    worker = start_worker(tmp_path, epochs=2, load_dataset=load_dataset)
    allocation = open_epoch(worker, 0)
    clinic.labels[min(clinic.labels)] ^= 1
    clinic.labels[min(clinic.spare_names)] = 1
    clinic.write_tables()
    open_epoch(worker, 1, allocation)
    assert request_rows(worker, allocation, range(allocation.sample_count)).labels
