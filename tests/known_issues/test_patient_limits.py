"""Open bugs of the README's known issues, in the patients of DICOM files."""

import pytest

from gpsl.data import dicom_patients
from gpsl.protocol import client_messages as wire
from tests.cli.image_task import write_labels
from tests.client.test_patient_changes import start_splitting_worker
from tests.client.test_sample_identity import open_epoch
from tests.client.test_worker import WEIGHTS, finish_job, start_worker
from tests.data.test_patients import write_dicom

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client has obsolete patients")


def write_patients(directory, labels_file, numbers):
    for number in numbers:
        write_dicom(directory / f"{number}.dcm", f"P{number // 3}")
    write_labels(directory / labels_file, [[f"{number}.dcm", 0, 1] for number in numbers])


def test_inventory_during_an_outage_lists_the_same_samples(tmp_path, monkeypatch):
    write_patients(tmp_path, "labels.csv", range(90))
    expected = open_epoch(start_splitting_worker(tmp_path), 0).digest
    monkeypatch.setattr(dicom_patients, "_cache", {})
    for number in range(30):
        (tmp_path / f"{number}.dcm").unlink()
    assert open_epoch(start_splitting_worker(tmp_path), 0).digest == expected


def test_evaluation_skips_the_patient_of_a_corrected_training_header(tmp_path):
    write_patients(tmp_path, "labels.csv", range(30))
    write_patients(tmp_path, "validation.csv", range(30, 39))
    open_epoch(worker := start_worker(tmp_path), 0)
    write_dicom(tmp_path / "0.dcm", "P10")
    context = wire.SplitContext(5, worker.split_summary)
    request = wire.ValidationRequest(1, 0, WEIGHTS, 0, 100, split_context=context)
    assert finish_job(worker.run_validation(request)).skipped_count == 3
