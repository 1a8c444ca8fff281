"""A labels file is read only when it is complete, and its later changes are tracked."""

import copy
import os
import pickle
import subprocess
import sys
import time
from unittest import mock

import pytest

from gpsl.data import ImageDataset, file_writes, labels_file
from gpsl.data.image_files import UnreadableImageError
from gpsl.data.labels import read_labels
from gpsl.errors import ConfigurationError
from tests.cli.image_task import CLASSES, replace_labels, write_images, write_labels


@pytest.fixture
def rows(tmp_path, monkeypatch):
    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)
    monkeypatch.setattr(file_writes, "WRITE_TIMEOUT_S", 0.0)
    monkeypatch.setattr(file_writes, "POLL_INTERVAL_S", 0.0)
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
def test_rows_are_removed_and_restored_at_their_indices(tmp_path, rows, copy_dataset):
    dataset = copy_dataset(ImageDataset(tmp_path, CLASSES))
    versions = [dataset.get_sample_versions([index]) for index in range(4)]
    replace_labels(tmp_path, [["added.png", 1, 1], [rows[1][0], 1, 0], *rows[2:]])
    assert dataset[0][1][0] == 0  # Consecutive loads must be equal.
    assert list_labels(dataset) == [None, 0, 0, 0]
    assert [dataset.get_sample_versions([i]) == versions[i] for i in range(4)] == [False, True, True, True]
    replace_labels(tmp_path, rows)
    assert list_labels(dataset) == [0] * 4


@pytest.mark.parametrize("new_rows", [None, [["image-000.png", "maybe", 0]]])
def test_missing_or_invalid_file_changes_nothing(tmp_path, rows, new_rows):
    dataset = ImageDataset(tmp_path, CLASSES)
    replace_labels(tmp_path, new_rows) if new_rows else (tmp_path / "labels.csv").rename(tmp_path / "moved")
    assert list_labels(dataset) == [0] * 4
    replace_labels(tmp_path, rows[1:])
    assert list_labels(dataset) == [None, 0, 0, 0]


def test_task_may_write_several_tables_to_one_path(tmp_path, rows):
    dataset = ImageDataset(tmp_path, CLASSES)
    write_labels(tmp_path / "labels.csv", [[rows[0][0], 1, 0]])
    assert [list_labels(ImageDataset(tmp_path, CLASSES)), list_labels(dataset)] == [[1], [0] * 4]
    assert not dataset.get_labels_file().has_new_version()


def test_update_is_repeated_after_an_io_error(tmp_path, rows):
    dataset = ImageDataset(tmp_path, CLASSES)
    replace_labels(tmp_path, rows[1:])
    with mock.patch("gpsl.data.csv_table.open", create=True, side_effect=OSError(5, "I/O error")):
        assert list_labels(dataset) == [0] * 4
    assert list_labels(dataset) == [None, 0, 0, 0]


def test_correction_is_counted_and_changes_no_loaded_label(tmp_path, rows):
    with labels_file.track_labels_files() as files:
        first = ImageDataset(tmp_path, CLASSES)
    first.labels.sub_(1)
    replace_labels(tmp_path, [["added.png", 1, 1], [rows[1][0], 1, 0], *rows[2:]])
    assert list_labels(first) == [None, -1, -1, -1] and labels_file.count_corrections(files) == 1
    assert ImageDataset(tmp_path, CLASSES).labels[:, 0].tolist() == [1, 1, 0, 0]
    replace_labels(tmp_path, [rows[0], [rows[1][0], 1, 0], *rows[2:]])
    assert list_labels(first) == [-1] * 4 and labels_file.count_corrections(files) == 2


@pytest.mark.parametrize(("csv_prefix", "id_prefix"), [("export/", ""), ("", "./")])
def test_row_is_removed_after_the_task_has_rewritten_its_path(tmp_path, rows, csv_prefix, id_prefix):
    prefixed_rows = [[csv_prefix + name, *labels] for name, *labels in rows]
    replace_labels(tmp_path, prefixed_rows)
    dataset = ImageDataset(tmp_path, CLASSES)
    dataset.sample_ids = [id_prefix + name for name, *_ in reversed(rows)]
    replace_labels(tmp_path, prefixed_rows[1:])
    assert list_labels(dataset) == [0, 0, 0, None]


def rewrite_labels(directory, rows, age_s):
    """Another process rewrites `labels.csv` in place, which the client has first observed `age_s` ago."""
    write_labels(directory / "labels.tmp", rows)
    subprocess.run(["cp", "labels.tmp", "labels.csv"], cwd=directory, check=True)
    monitor = file_writes.get_write_monitor(directory / "labels.csv")
    monitor.measure_age_s()
    monitor._changed_at -= age_s


@pytest.mark.parametrize("clock_offset_s", [-600, 600])
def test_file_servers_clock_does_not_change_the_wait(tmp_path, rows, monkeypatch, clock_offset_s):
    dataset = ImageDataset(tmp_path, CLASSES)
    rewrite_labels(tmp_path, rows[:1], 0)
    os.utime(tmp_path / "labels.csv", (time.time() + clock_offset_s,) * 2)
    assert list_labels(dataset) == [0] * 4
    monkeypatch.setattr(labels_file, "time", mock.Mock(monotonic=lambda: time.monotonic() + 300))
    monkeypatch.setattr(labels_file, "_updates_allowed_at", 0.0)
    assert list_labels(dataset) == [0, None, None, None]


@pytest.mark.parametrize(
    ("removed_index", "age_s", "is_removed"), [(3, 60, False), (3, 600, True), (0, 3, False), (0, 60, True)]
)
def test_removal_in_place_waits_for_an_invisible_writer(tmp_path, rows, removed_index, age_s, is_removed):
    dataset = ImageDataset(tmp_path, CLASSES)
    rewrite_labels(tmp_path, rows[:removed_index] + rows[removed_index + 1 :], age_s)
    assert (list_labels(dataset)[removed_index] is None) == is_removed
    rewrite_labels(tmp_path, rows, 3)
    assert list_labels(dataset) == [0] * 4


@pytest.mark.parametrize("restores_row", [False, True])
def test_append_restarts_the_wait_only_if_it_restores_a_row(tmp_path, rows, monkeypatch, restores_row):
    dataset = ImageDataset(tmp_path, CLASSES)
    rewrite_labels(tmp_path, rows[2:], 3)
    dataset.get_labels_file().observe_rewrite()
    assert not dataset.get_labels_file().is_removed(rows[0][0])
    monkeypatch.setattr(labels_file, "time", mock.Mock(monotonic=lambda: time.monotonic() + 29))
    monkeypatch.setattr(labels_file, "_updates_allowed_at", 0.0)
    rewrite_labels(tmp_path, [*rows[2:], rows[1] if restores_row else ["added.png", 1, 1]], 3)
    assert list_labels(dataset) == ([0] * 4 if restores_row else [None, None, 0, 0])


@pytest.mark.parametrize("removes_other_row", [False, True])
def test_repeated_export_restarts_the_wait_only_if_it_lacks_other_rows(
    tmp_path, rows, monkeypatch, removes_other_row
):
    dataset = ImageDataset(tmp_path, CLASSES)
    rewrite_labels(tmp_path, rows[1:], 3)
    assert list_labels(dataset) == [0] * 4
    monkeypatch.setattr(labels_file, "time", mock.Mock(monotonic=lambda: time.monotonic() + 29))
    monkeypatch.setattr(labels_file, "_updates_allowed_at", 0.0)
    rewrite_labels(tmp_path, rows[1 + removes_other_row :], 3)
    assert list_labels(dataset) == ([0] * 4 if removes_other_row else [None, 0, 0, 0])


def test_file_that_was_renamed_while_the_client_was_idle_applies_to_its_next_request(
    tmp_path, rows, monkeypatch
):
    dataset = ImageDataset(tmp_path, CLASSES)
    write_labels(tmp_path / "labels.tmp", rows[1:])
    subprocess.run(["mv", "labels.tmp", "labels.csv"], cwd=tmp_path, check=True)
    dataset.get_labels_file().observe_rewrite()
    monkeypatch.setattr(file_writes, "time", mock.Mock(monotonic=lambda: time.monotonic() + 35))
    assert list_labels(dataset) == [None, 0, 0, 0]


def test_file_of_this_process_is_read_at_once(tmp_path, rows, monkeypatch):
    monkeypatch.setattr(file_writes, "MIN_FILE_AGE_S", 600.0)
    ImageDataset(tmp_path, CLASSES)
    write_labels(tmp_path / "generated.csv", rows)
    assert len(ImageDataset(tmp_path, CLASSES, labels_file="generated.csv")) == len(rows)


def test_no_writer_blocks_the_loads_indefinitely(tmp_path, rows, monkeypatch):
    monkeypatch.setattr(file_writes, "MIN_FILE_AGE_S", 600.0)
    monkeypatch.setattr(file_writes, "_has_other_writer", lambda _: True)
    ImageDataset(tmp_path, CLASSES)
    rewrite_labels(tmp_path, [*rows, ["added.png", 1, 1]], 0)
    assert len(ImageDataset(tmp_path, CLASSES)) == 5
    rewrite_labels(tmp_path, rows, 0)
    with pytest.raises(ConfigurationError, match="still being written"):
        ImageDataset(tmp_path, CLASSES)
    monkeypatch.setattr(file_writes, "MAX_WRITE_DURATION_S", 0.0)
    assert len(ImageDataset(tmp_path, CLASSES)) == 4


@pytest.mark.parametrize("age_s", [0, -3600])
def test_file_that_has_just_changed_is_not_read(tmp_path, rows, monkeypatch, age_s):
    monkeypatch.setattr(file_writes, "MIN_FILE_AGE_S", 600.0)
    dataset = ImageDataset(tmp_path, CLASSES)
    replace_labels(tmp_path, rows[:2], age_s)
    assert list_labels(dataset) == [0] * 4
    with pytest.raises(ConfigurationError, match="still being written"):
        ImageDataset(tmp_path, CLASSES)
    monkeypatch.setattr(file_writes, "MIN_FILE_AGE_S", 0.0)
    assert list_labels(dataset) == [0, 0, None, None]


def test_file_that_changes_during_the_read_is_read_again(tmp_path, rows, monkeypatch):
    def read_table():
        table = read_labels(tmp_path / "labels.csv", tmp_path, CLASSES)
        if len(table.paths) < len(rows):
            replace_labels(tmp_path, rows)
        return table

    monkeypatch.setattr(file_writes, "WRITE_TIMEOUT_S", 600.0)
    replace_labels(tmp_path, rows[:2])
    assert len(file_writes.WriteMonitor(tmp_path / "labels.csv").wait_for_read(read_table)[0].paths) == len(
        rows
    )


@pytest.mark.skipif(sys.platform != "linux", reason="needs /proc")
@pytest.mark.parametrize(("mode", "age_s", "is_read"), [("a", 60, False), ("a", 3600, True), ("r", 60, True)])
def test_file_that_another_process_is_writing_is_not_read(tmp_path, rows, monkeypatch, mode, age_s, is_read):
    monkeypatch.setattr(file_writes, "MIN_OPEN_FILE_AGE_S", 1800.0)
    replace_labels(tmp_path, rows, age_s)
    with (tmp_path / "labels.csv").open(mode):
        dataset = ImageDataset(tmp_path, CLASSES)  # A Task may keep its own temporary file open.
    replace_labels(tmp_path, rows[1:], age_s)
    command = ["sh", "-c", f"exec 3{'>>' if mode == 'a' else '<'}labels.csv; echo; cat"]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        assert list_labels(dataset) == [None if is_read else 0, 0, 0, 0]
    assert list_labels(dataset) == [None, 0, 0, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a complete file with fewer rows")
def test_export_that_pauses_for_ten_minutes_removes_no_row(tmp_path, rows):
    dataset = ImageDataset(tmp_path, CLASSES)
    rewrite_labels(tmp_path, rows[:2], 600)
    assert list_labels(dataset) == [0] * 4
