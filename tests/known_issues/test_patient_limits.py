"""Open bugs of docs/known-issues.md, in the patients of DICOM files and in corrected patients."""

import pytest

from gpsl.data import dicom_patients
from gpsl.protocol import client_messages as wire
from tests.cli.image_task import write_labels
from tests.client.test_patient_changes import (
    Clinic,
    count_rows_skipped_by_correction,
    create_wrapping_clinic,
    load_split,
    remove_update_interval,  # noqa: F401
    start_splitting_worker,
)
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


def derive_groups(images):
    images.sample_groups = [f"site-{patient}" for patient in images.sample_groups]
    return images


def filter_and_rewrite_ids(images):
    images.sample_ids = [str(images.directory / path) for path in images.sample_ids[:-1]]
    images.labels, images.sample_groups = images.labels[:-1], images.sample_groups[:-1]
    return images


@pytest.mark.parametrize("wrap_images", [derive_groups, filter_and_rewrite_ids])
def test_corrected_patient_applies_to_rewritten_ids_or_groups(tmp_path, wrap_images):
    assert count_rows_skipped_by_correction(create_wrapping_clinic(tmp_path, wrap_images)) == 3


def test_corrected_patient_applies_to_task_ids_after_a_repeated_load(tmp_path):
    clinic = Clinic(tmp_path, "stored split")
    validation = load_split(tmp_path)[1]
    worker = clinic.worker = start_worker(
        tmp_path,
        load_dataset=lambda _: load_split(tmp_path)[0],
        load_validation_dataset=lambda _: validation,
        get_sample_ids=lambda side: [f"north/{side.dataset.sample_ids[index]}" for index in side.indices],
    )
    open_epoch(worker, 0)
    assert count_rows_skipped_by_correction(clinic) == 3
    worker._source.call_load_dataset(0, 0)  # As after a corrected label.
    assert clinic.count_validated_rows() == len(clinic.validation_paths) - 3
