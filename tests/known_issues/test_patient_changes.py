"""Other patient ids redraw a split, and a restarted client has no copy of the former one."""

import pytest

from gpsl import split_dataset
from tests.cli.image_task import load_images
from tests.client.test_label_changes import Clinic, compute_activations
from tests.client.test_sample_identity import open_epoch
from tests.client.test_worker import start_worker

OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the former split is not saved")


@pytest.mark.parametrize("adds_column", [False, pytest.param(True, marks=OPEN_BUG)])
def test_restart_after_an_added_patient_column_keeps_the_samples_of_the_epoch(tmp_path, adds_column):
    def load_dataset(_):
        return split_dataset(load_images(tmp_path, "labels.csv"), 0.25)[0]

    Clinic(tmp_path, 0)
    allocation = open_epoch(start_worker(tmp_path, load_dataset=load_dataset), 0)
    if adds_column:
        header, *rows = (tmp_path / "labels.csv").read_text().splitlines()
        lines = [f"{header},patient_id", *(f"{row},P{index}" for index, row in enumerate(rows))]
        (tmp_path / "new.csv").write_text("\n".join(lines) + "\n")
        (tmp_path / "new.csv").replace(tmp_path / "labels.csv")
    worker = start_worker(tmp_path, load_dataset=load_dataset)
    assert all(compute_activations(worker, allocation, i) for i in range(allocation.sample_count))
