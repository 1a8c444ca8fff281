"""A repeated load for corrected labels keeps a Task's own table aligned, and survives a removed row."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from torch.utils.data import Subset

from gpsl.data import labels_file
from gpsl.protocol import client_messages as wire
from tests.cli.image_task import load_images, replace_labels, write_clinic
from tests.client.test_sample_identity import open_epoch, request_rows
from tests.client.test_worker import start_worker


def open_source(tmp_path, monkeypatch, load_dataset):
    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)
    source = start_worker(tmp_path, load_dataset=load_dataset)._source
    source.load_training_dataset(0)
    return source, lambda: source.call_load_dataset(0, 0)[0]


@pytest.mark.parametrize("has_other_rows", [False, True])
def test_task_that_reads_the_table_itself_gets_matching_rows(tmp_path, monkeypatch, has_other_rows):
    def load_dataset(_):
        dataset = load_images(tmp_path, "labels.csv")
        dataset.own_row_count = (tmp_path / "labels.csv").read_bytes().count(b"\n") - header_count
        return dataset

    rows = write_clinic(tmp_path, 12, 6, seed=0)
    replace_labels(tmp_path, rows[1:])
    header_count = (tmp_path / "labels.csv").read_bytes().count(b"\n") - len(rows[1:])
    source, repeat_load = open_source(tmp_path, monkeypatch, load_dataset)
    replace_labels(
        tmp_path, [[name, 1 - first, second] for name, first, second in rows[not has_other_rows :]]
    )
    labels_file.allow_label_updates()
    assert labels_file.count_corrections(source.labels_files) == 1
    assert len(dataset := repeat_load()) == dataset.own_row_count


def test_load_that_reads_every_sample_survives_a_removed_row(tmp_path, monkeypatch):
    def load_dataset(_):
        dataset = load_images(tmp_path, "labels.csv")
        dataset.mean = sum(dataset[index][0].mean() for index in range(len(dataset))) / len(dataset)
        return dataset

    rows = write_clinic(tmp_path, 12, 6, seed=0)
    _, repeat_load = open_source(tmp_path, monkeypatch, load_dataset)
    replace_labels(tmp_path, rows[1:])
    labels_file.allow_label_updates()
    assert len(repeat_load()) == len(rows) - 1


def test_version_of_a_sample_changes_with_its_label(tmp_path):
    rows = write_clinic(tmp_path, 12, 6, seed=0)
    versions = [load_images(tmp_path, "labels.csv").get_sample_versions([0]) for _ in range(2)]
    replace_labels(tmp_path, [[name, 1 - first, second] for name, first, second in rows])
    assert versions[0] == versions[1] != load_images(tmp_path, "labels.csv").get_sample_versions([0])


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_task_that_wraps_the_images_gets_corrections_beside_an_added_row(tmp_path, monkeypatch, is_wrapped):
    def load_dataset(_):
        dataset = load_images(tmp_path, "labels.csv")
        return (type("Pairs", (Subset,), {}) if is_wrapped else Subset)(dataset, range(len(dataset)))

    rows = write_clinic(tmp_path, 12, 6, seed=0)
    replace_labels(tmp_path, rows[1:])
    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)
    allocation = open_epoch(worker := start_worker(tmp_path, load_dataset=load_dataset), 0)

    def request_labels():
        return [request_rows(worker, allocation, [i]).labels.cast("f").tolist() for i in range(len(rows) - 1)]

    expected_labels = [[1 - first, second] for first, second in request_labels()]
    replace_labels(tmp_path, [[name, 1 - first, second] for name, first, second in rows])
    assert request_labels() == expected_labels


@pytest.mark.parametrize("reader", ["thread", "process"])
def test_table_that_a_thread_or_native_code_reads_keeps_matching_rows(tmp_path, monkeypatch, reader):
    def load_dataset(_):
        dataset = load_images(tmp_path, "labels.csv")
        if reader == "thread":
            with ThreadPoolExecutor(1) as executor:
                executor.submit((tmp_path / "labels.csv").read_bytes).result()
        else:
            subprocess.run(["cat", tmp_path / "labels.csv"], check=True, capture_output=True)
        return dataset

    rows = write_clinic(tmp_path, 12, 6, seed=0)
    replace_labels(tmp_path, rows[1:])
    _, repeat_load = open_source(tmp_path, monkeypatch, load_dataset)
    replace_labels(tmp_path, [[name, 1 - first, second] for name, first, second in rows])
    labels_file.allow_label_updates()
    assert len(repeat_load()) == len(rows)


def correct_labels(tmp_path, monkeypatch, load_dataset, excluded_count):
    """Change the first label from 1 to 0, or to -1. Return each sample's first label, or None for a drop."""
    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)
    rows = write_clinic(tmp_path, 12, 6, seed=0)
    replace_labels(tmp_path, [[name, 1, second] for name, _, second in rows])
    allocation = open_epoch(worker := start_worker(tmp_path, load_dataset=load_dataset), 0)
    replace_labels(tmp_path, [[row[0], -(index < excluded_count), row[2]] for index, row in enumerate(rows)])
    replies = [request_rows(worker, allocation, [position]) for position in range(len(rows))]
    return [
        None if isinstance(reply, wire.UnreadableSamples) else reply.labels.cast("f")[0] for reply in replies
    ]


def test_filter_by_label_drops_the_excluded_sample_and_corrects_the_others(tmp_path, monkeypatch):
    def load_dataset(_):
        dataset = load_images(tmp_path, "labels.csv")
        return Subset(dataset, (dataset.labels[:, 0] >= 0).nonzero()[:, 0].tolist())

    labels = correct_labels(tmp_path, monkeypatch, load_dataset, excluded_count=1)
    assert (labels.count(0), labels.count(None)) == (11, 1)


def test_task_that_reads_a_table_itself_gets_corrections_within_the_epoch(tmp_path, monkeypatch):
    def load_dataset(_):
        (tmp_path / "labels.csv").read_bytes()
        return load_images(tmp_path, "labels.csv")

    assert correct_labels(tmp_path, monkeypatch, load_dataset, excluded_count=0) == [0] * 12
