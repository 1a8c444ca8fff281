"""A patient that is corrected, or becomes readable, after a load changes the validation rows or the split."""

import subprocess

import pytest
from torch.utils.data import ConcatDataset, Dataset

import gpsl
from gpsl.data import dicom_patients, labels_file
from gpsl.errors import DataError
from gpsl.protocol import client_messages as wire
from tests.cli.image_task import load_images, write_images, write_labels
from tests.client.test_recheck import list_changed_ranges, remove_time_limit  # noqa: F401
from tests.client.test_sample_identity import open_epoch, request_rows
from tests.client.test_validation_recheck import upload_validation_rows
from tests.client.test_worker import WEIGHTS, finish_job, start_worker
from tests.data.test_patients import write_dicom

SPLIT_KINDS = ["two files", "split", "stored split"]


@pytest.fixture(autouse=True)
def remove_update_interval(monkeypatch):
    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)


def replace_patients(path, patient_by_path):
    """Another process replaces the file, since a dataset ignores the writes of its own."""
    rows = "".join(f"{name},{patient},0,1\n" for name, patient in patient_by_path.items())
    (temporary_path := path.with_suffix(".tmp")).write_text("path,patient_id,left,right\n" + rows)
    subprocess.run(["touch", "-d", "1 hour ago", temporary_path], check=True)
    subprocess.run(["mv", temporary_path, path], check=True)


def load_split(directory):
    return gpsl.split_dataset(load_images(directory, "labels.csv"), 0.3)


class Clinic:
    """Each patient has three images. Epoch 0 is open."""

    def __init__(self, directory, split_kind):
        self.directory, self.split_kind = directory, split_kind
        rows = write_images(directory, "image", 60, seed=0)
        self.patients = {name: f"P{index // 3}" for index, (name, *_) in enumerate(rows)}
        replace_patients(directory / "labels.csv", self.patients)
        self.training_paths, self.validation_paths = (
            [side.dataset.sample_ids[index] for index in side.indices] for side in load_split(directory)
        )
        self.validation_patient = self.patients[self.validation_paths[0]]
        if split_kind == "two files":
            validation = {path: self.patients.pop(path) for path in self.validation_paths}
            replace_patients(directory / "validation.csv", validation)
            self.write_patients({})
        self.worker = self.create_worker()
        open_epoch(self.worker, 0)

    def create_worker(self):
        sides = []

        def load_dataset(_):
            sides[:] = load_split(self.directory)
            return sides[0]

        def load_validation_dataset(_):
            return (sides if self.split_kind == "stored split" else load_split(self.directory))[1]

        if self.split_kind == "two files":
            return start_worker(self.directory)
        return start_worker(
            self.directory, load_dataset=load_dataset, load_validation_dataset=load_validation_dataset
        )

    def restart_worker(self):
        summary, self.worker = self.worker.split_summary, self.create_worker()
        self.worker.split_summary = summary

    def write_patients(self, changes):
        replace_patients(self.directory / "labels.csv", self.patients | changes)

    def write_invalid_file(self):
        self.write_patients({self.training_paths[1]: "P0,not a label"})

    def count_validated_rows(self):
        context = wire.SplitContext(5, self.worker.split_summary)
        request = wire.ValidationRequest(1, 0, WEIGHTS, 0, 100, split_context=context)
        reply = finish_job(self.worker.run_validation(request))
        return reply.total_rows - reply.skipped_count


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("split_kind", SPLIT_KINDS)
def test_evaluation_skips_the_corrected_patient_of_a_trained_image(tmp_path, split_kind, is_restarted):
    clinic = Clinic(tmp_path, split_kind)
    assert clinic.count_validated_rows() == len(clinic.validation_paths)
    clinic.write_patients({clinic.training_paths[0]: clinic.validation_patient})
    if is_restarted:
        clinic.restart_worker()
    assert [clinic.count_validated_rows() for _ in range(2)] == [len(clinic.validation_paths) - 3] * 2


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("split_kind", SPLIT_KINDS)
def test_corrected_patient_withdraws_the_validation_upload_once(tmp_path, split_kind, is_restarted):
    clinic = Clinic(tmp_path, split_kind)
    allocation = upload_validation_rows(clinic.worker, 100)
    for changes, expected in ({}, []), ({clinic.training_paths[0]: clinic.validation_patient}, [(0, 5)]):
        clinic.write_patients(changes)
        if is_restarted:
            clinic.restart_worker()
        assert list_changed_ranges(clinic.worker, allocation) == expected
    assert list_changed_ranges(clinic.worker, upload_validation_rows(clinic.worker, 100)) == []


def test_added_or_removed_training_row_causes_no_load_and_no_upload(tmp_path):
    clinic = Clinic(tmp_path, "two files")
    load_count = clinic.worker._engine.load_count
    allocation = upload_validation_rows(clinic.worker, 100)
    del clinic.patients[clinic.training_paths[0]]
    clinic.write_patients({write_images(tmp_path, "added", 1, seed=1)[0][0]: "P100"})
    assert list_changed_ranges(clinic.worker, allocation) == []
    assert clinic.count_validated_rows() == len(clinic.validation_paths)
    assert clinic.worker._engine.load_count == load_count


@pytest.mark.parametrize("split_kind", ["two files", "stored split"])
def test_corrected_patient_causes_no_load_dataset_call(tmp_path, split_kind):
    clinic = Clinic(tmp_path, split_kind)
    load_count, row_count = clinic.worker._engine.load_count, len(clinic.validation_paths)
    clinic.write_patients({clinic.training_paths[0]: clinic.validation_patient})
    assert clinic.count_validated_rows() == row_count - 3
    clinic.write_invalid_file()
    assert clinic.count_validated_rows() == row_count - 3
    assert clinic.worker._engine.load_count == load_count


def test_stored_split_skips_a_validation_image_only_for_a_trained_patient(tmp_path):
    clinic = Clinic(tmp_path, "stored split")
    for patient, skipped_count in ("P100", 0), (clinic.patients[clinic.training_paths[0]], 1):
        clinic.write_patients({clinic.validation_paths[0]: patient})
        assert clinic.count_validated_rows() == len(clinic.validation_paths) - skipped_count


def test_corrected_patient_applies_to_a_dataset_with_rewritten_paths(tmp_path):
    def load_with_absolute_paths(file_name):
        dataset = load_images(tmp_path, file_name)
        dataset.sample_ids = [str(tmp_path / path) for path in dataset.sample_ids]
        return dataset

    clinic = Clinic(tmp_path, "two files")
    clinic.worker = start_worker(
        tmp_path,
        load_dataset=lambda _: load_with_absolute_paths("labels.csv"),
        load_validation_dataset=lambda _: load_with_absolute_paths("validation.csv"),
    )
    open_epoch(clinic.worker, 0)
    clinic.write_patients({clinic.training_paths[0]: clinic.validation_patient})
    assert clinic.count_validated_rows() == len(clinic.validation_paths) - 3


class SelectedImages(Dataset):
    """The first `row_count` rows of `images`, with their ids and groups."""

    def __init__(self, images, row_count):
        self.images = images
        self.sample_ids, self.sample_groups = images.sample_ids[:row_count], images.sample_groups[:row_count]

    def __len__(self):
        return len(self.sample_ids)

    def __getitem__(self, index):
        return self.images[index]


def omit_last_row(images):
    return SelectedImages(images, len(images) - 1)


def add_unwrapped_part(wrapper):
    directory = wrapper.images.directory / f"other-{len(wrapper)}"
    if not directory.exists():
        directory.mkdir()
        rows = write_images(directory, "other", 1, seed=len(wrapper))
        replace_patients(directory / "labels.csv", {rows[0][0]: directory.name})
    return ConcatDataset([wrapper, load_images(directory, "labels.csv")])


def wrap_first_part(images):
    return add_unwrapped_part(SelectedImages(images, len(images)))


def create_wrapping_clinic(directory, wrap_images):
    clinic = Clinic(directory, "two files")
    for file_name in "labels.csv", "validation.csv":  # It may write files, which a Task's load must not.
        wrap_images(load_images(directory, file_name))
    clinic.worker = start_worker(
        directory,
        load_dataset=lambda _: wrap_images(load_images(directory, "labels.csv")),
        load_validation_dataset=lambda _: wrap_images(load_images(directory, "validation.csv")),
    )
    open_epoch(clinic.worker, 0)
    return clinic


def count_rows_skipped_by_correction(clinic):
    row_count = clinic.count_validated_rows()
    clinic.write_patients({clinic.training_paths[0]: clinic.validation_patient})
    return row_count - clinic.count_validated_rows()


@pytest.mark.parametrize("wrap_images", [omit_last_row, wrap_first_part])
def test_corrected_patient_applies_to_a_wrapper(tmp_path, wrap_images):
    clinic = create_wrapping_clinic(tmp_path, wrap_images)
    load_count = clinic.worker._engine.load_count
    assert count_rows_skipped_by_correction(clinic) == 3
    assert clinic.worker._engine.load_count == load_count


def test_corrected_patient_of_an_unselected_image_skips_nothing(tmp_path):
    clinic = create_wrapping_clinic(tmp_path, omit_last_row)
    clinic.write_patients({clinic.training_paths[-1]: clinic.validation_patient})
    assert clinic.count_validated_rows() == len(clinic.validation_paths) - 1


@pytest.mark.parametrize("wrap_images", [omit_last_row, wrap_first_part])
def test_corrected_validation_patient_of_a_wrapper_withdraws_the_upload_once(tmp_path, wrap_images):
    clinic = create_wrapping_clinic(tmp_path, wrap_images)
    allocation = upload_validation_rows(clinic.worker, 100)
    assert list_changed_ranges(clinic.worker, allocation) == []
    patients = {path: f"P{index // 3 + 100}" for index, path in enumerate(clinic.validation_paths)}
    patients[clinic.validation_paths[0]] = clinic.patients[clinic.training_paths[0]]
    replace_patients(tmp_path / "validation.csv", patients)
    assert list_changed_ranges(clinic.worker, allocation) == [(0, 5)]
    assert list_changed_ranges(clinic.worker, upload_validation_rows(clinic.worker, 100)) == []


def test_restart_after_an_added_training_row_keeps_the_upload(tmp_path):
    clinic = Clinic(tmp_path, "two files")
    allocation = upload_validation_rows(clinic.worker, 100)
    del clinic.patients[clinic.training_paths[0]]
    clinic.write_patients({write_images(tmp_path, "added", 1, seed=1)[0][0]: "P100"})
    clinic.restart_worker()
    assert list_changed_ranges(clinic.worker, allocation) == []
    assert clinic.count_validated_rows() == len(clinic.validation_paths)


def test_correction_withdraws_the_upload_after_a_restart_with_an_invalid_file(tmp_path):
    clinic = Clinic(tmp_path, "two files")
    allocation = upload_validation_rows(clinic.worker, 100)
    clinic.write_invalid_file()
    clinic.restart_worker()
    assert list_changed_ranges(clinic.worker, allocation) == []
    clinic.write_patients({clinic.training_paths[0]: clinic.validation_patient})
    open_epoch(clinic.worker, 0)
    assert list_changed_ranges(clinic.worker, allocation) == [(0, 5)]


def start_splitting_worker(directory):
    worker = start_worker(
        directory,
        load_dataset=lambda _: load_split(directory)[0],
        load_validation_dataset=lambda _: load_split(directory)[1],
    )
    return worker


@pytest.mark.parametrize("has_empty_files", [False, True])
def test_restart_without_some_dicom_files_loads_again_only_when_they_are_restored(
    tmp_path, monkeypatch, has_empty_files
):
    paths = [f"{index:03d}.dcm" for index in range(90)]
    for index, path in enumerate(paths):
        write_dicom(tmp_path / path, f"P{index // 3}")
    write_labels(tmp_path / "labels.csv", [[path, 0, 1] for path in paths])
    allocation = open_epoch(start_splitting_worker(tmp_path), 0)
    committed_rows = set(load_split(tmp_path)[0].indices)
    monkeypatch.setattr(dicom_patients, "_cache", {})
    for path in paths:
        (tmp_path / path).rename(tmp_path / f"{path}.moved")
        if has_empty_files:
            (tmp_path / path).touch()
    moved_rows = sorted(committed_rows - set(load_split(tmp_path)[0].indices))
    restored_path, deleted_path = (paths[row] for row in moved_rows[:2])
    for path in set(paths) - {restored_path, deleted_path}:
        (tmp_path / f"{path}.moved").rename(tmp_path / path)
    worker, positions = start_splitting_worker(tmp_path), range(allocation.sample_count)

    def count_unreadable_rows():
        reply = request_rows(worker, allocation, positions)
        assert isinstance(reply, wire.UnreadableSamples)
        return len(reply.rows), worker._engine.load_count

    first = count_unreadable_rows()
    assert first[0] == 2 and count_unreadable_rows() == first
    (tmp_path / f"{restored_path}.moved").rename(tmp_path / restored_path)
    with pytest.raises(DataError, match="DICOM files were unavailable"):
        count_unreadable_rows()
    second = count_unreadable_rows()
    assert second[0] == 1 and count_unreadable_rows() == second


def rewrite_ids_of_wrapped_part(images):
    wrapper = SelectedImages(images, len(images))
    wrapper.sample_ids = [f"north/{path}" for path in wrapper.sample_ids]
    return add_unwrapped_part(wrapper)


def test_corrected_patient_applies_to_a_wrapped_part_with_rewritten_ids(tmp_path):
    assert (
        count_rows_skipped_by_correction(create_wrapping_clinic(tmp_path, rewrite_ids_of_wrapped_part)) == 3
    )


def test_evaluation_skips_the_patient_of_a_wrapped_part_without_groups(tmp_path):
    def load_dataset(_):
        images = load_images(tmp_path, "labels.csv")
        wrapper = SelectedImages(images, len(images))
        del wrapper.sample_groups
        return add_unwrapped_part(wrapper)

    clinic = Clinic(tmp_path, "two files")
    clinic.write_patients({clinic.training_paths[0]: clinic.validation_patient})
    load_dataset(None)  # It writes the files of the other part.
    clinic.worker = start_worker(tmp_path, load_dataset=load_dataset)
    open_epoch(clinic.worker, 0)
    assert clinic.count_validated_rows() == len(clinic.validation_paths) - 3
