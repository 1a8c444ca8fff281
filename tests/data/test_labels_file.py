"""A labels file is read only when it is complete, and an existing dataset follows its later changes."""

import copy
import pickle
import subprocess
import sys
from unittest import mock

import pytest

from gpsl.data import ImageDataset, labels_file
from gpsl.data.image_files import UnreadableImageError
from gpsl.data.labels import read_labels
from gpsl.errors import ConfigurationError
from tests.cli.image_task import CLASSES, replace_labels, write_images, write_labels


@pytest.fixture
def rows(tmp_path, monkeypatch):
    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)
    monkeypatch.setattr(labels_file, "WRITE_TIMEOUT_S", 0.0)
    monkeypatch.setattr(labels_file, "POLL_INTERVAL_S", 0.0)
    rows = [[name, 0, 0] for name, *_ in write_images(tmp_path, "image", 4, seed=0)]
    replace_labels(tmp_path, rows)
    return rows


def list_labels(dataset):
    """Return each sample's first label, or None if it is unreadable."""
    labels_file.allow_label_updates()
    labels = []
    for index in range(len(dataset)):
        try:
            labels.append(int(dataset[index][1][0]))
        except UnreadableImageError:
            labels.append(None)
    return labels


@pytest.mark.parametrize("copy_dataset", [copy.copy, copy.deepcopy, lambda d: pickle.loads(pickle.dumps(d))])
def test_rows_are_corrected_removed_and_restored_at_their_indices(tmp_path, rows, copy_dataset):
    dataset = copy_dataset(ImageDataset(tmp_path, CLASSES))
    versions = [dataset.get_sample_versions([index]) for index in range(4)]
    replace_labels(tmp_path, [["added.png", 1, 1], [rows[1][0], 1, 0], *rows[2:]])
    assert dataset[1][1][0] == 0  # Consecutive loads must be equal.
    assert list_labels(dataset) == [None, 1, 0, 0]
    assert [dataset.get_sample_versions([i]) == versions[i] for i in range(4)] == [False, False, True, True]
    assert not dataset.take_reload_request()
    replace_labels(tmp_path, rows)
    assert list_labels(dataset) == [0] * 4


@pytest.mark.parametrize("new_rows", [None, [["image-000.png", "maybe", 0]]])
def test_missing_or_invalid_file_changes_nothing(tmp_path, rows, new_rows):
    dataset = ImageDataset(tmp_path, CLASSES)
    replace_labels(tmp_path, new_rows) if new_rows else (tmp_path / "labels.csv").unlink()
    assert list_labels(dataset) == [0] * 4
    replace_labels(tmp_path, rows[1:])
    assert list_labels(dataset) == [None, 0, 0, 0]


def test_task_may_write_several_tables_to_one_path(tmp_path, rows):
    dataset = ImageDataset(tmp_path, CLASSES)
    write_labels(tmp_path / "labels.csv", [[rows[0][0], 1, 0]])
    assert [list_labels(ImageDataset(tmp_path, CLASSES)), list_labels(dataset)] == [[1], [0] * 4]
    assert not dataset.has_new_labels_file()


def test_update_is_repeated_after_an_io_error(tmp_path, rows):
    dataset = ImageDataset(tmp_path, CLASSES)
    replace_labels(tmp_path, rows[1:])
    with mock.patch("gpsl.data.csv_table.open", create=True, side_effect=OSError(5, "I/O error")):
        assert list_labels(dataset) == [0] * 4
    assert list_labels(dataset) == [None, 0, 0, 0]


@pytest.mark.parametrize("is_in_place", [False, True])
def test_labels_that_the_task_has_modified_need_a_reload(tmp_path, rows, is_in_place):
    dataset = ImageDataset(tmp_path, CLASSES)
    dataset.labels = dataset.labels.sub_(1) if is_in_place else dataset.labels - 1
    replace_labels(tmp_path, [[rows[1][0], 1, 0], *rows[2:]])
    assert list_labels(dataset) == [None, -1, -1, -1]
    assert [dataset.take_reload_request() for _ in range(2)] == [True, False]


@pytest.mark.parametrize("age_s", [0, -3600])
def test_file_that_has_just_changed_is_not_read(tmp_path, rows, monkeypatch, age_s):
    monkeypatch.setattr(labels_file, "MIN_FILE_AGE_S", 600.0)
    dataset = ImageDataset(tmp_path, CLASSES)
    replace_labels(tmp_path, rows[:2], age_s)
    assert list_labels(dataset) == [0] * 4
    with pytest.raises(ConfigurationError, match="still being written"):
        ImageDataset(tmp_path, CLASSES)
    monkeypatch.setattr(labels_file, "MIN_FILE_AGE_S", 0.0)
    assert list_labels(dataset) == [0, 0, None, None]


def test_file_that_changes_during_the_read_is_read_again(tmp_path, rows, monkeypatch):
    def read_table():
        table = read_labels(tmp_path / "labels.csv", tmp_path, CLASSES)
        if len(table.paths) < len(rows):
            replace_labels(tmp_path, rows)
        return table

    monkeypatch.setattr(labels_file, "WRITE_TIMEOUT_S", 600.0)
    replace_labels(tmp_path, rows[:2])
    assert len(labels_file.LabelsFile(tmp_path / "labels.csv", read_table).table.paths) == len(rows)


@pytest.mark.skipif(sys.platform != "linux", reason="needs /proc")
@pytest.mark.parametrize(("mode", "age_s", "is_read"), [("a", 60, False), ("a", 3600, True), ("r", 60, True)])
def test_file_that_another_process_is_writing_is_not_read(tmp_path, rows, monkeypatch, mode, age_s, is_read):
    monkeypatch.setattr(labels_file, "MIN_OPEN_FILE_AGE_S", 1800.0)
    replace_labels(tmp_path, rows, age_s)
    with (tmp_path / "labels.csv").open(mode):
        dataset = ImageDataset(tmp_path, CLASSES)  # A Task may keep its own temporary file open.
    replace_labels(tmp_path, rows[1:], age_s)
    command = ["sh", "-c", f"exec 3{'>>' if mode == 'a' else '<'}labels.csv; echo; cat"]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        assert list_labels(dataset) == [None if is_read else 0, 0, 0, 0]
    assert list_labels(dataset) == [None, 0, 0, 0]
