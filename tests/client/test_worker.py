"""`ClientWorker` on an `ImageDataset`, without a cluster."""

import errno
import os
import random
import subprocess
import sys
import threading
from collections import Counter, deque
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.utils.data import Subset

from gpsl.client.connection.protocol import WindowJob, _describe_kind
from gpsl.client.datasets.sample_list import SAMPLE_LISTS_DIRECTORY_NAME, read_sample_ids
from gpsl.client.passes import pass_cache
from gpsl.client.passes.engine import ClientEngine
from gpsl.client.worker import ClientWorker
from gpsl.data import image_files
from gpsl.data.image_files import load_image
from gpsl.errors import DataError
from gpsl.ledger.chain import LINK_BYTES, MAGIC, encode_link
from gpsl.ledger.commands import Allocation
from gpsl.model.task import ClientContext
from gpsl.model.tensors import WeightsCodec
from gpsl.protocol import client_messages as wire
from gpsl.settings import RunSettings, TrainingSettings
from tests.cli.image_task import (
    CLASSES,
    IMAGE_SIZE,
    TASK_NAME,
    ImageTask,
    build_unsplit_model,
    load_images,
    write_clinic,
    write_labels,
)

SAMPLE_COUNT = 12
WEIGHTS = memoryview(WeightsCodec(build_unsplit_model()[:3]).encode_weights())


@pytest.fixture
def label_rows(tmp_path):
    return write_clinic(tmp_path, SAMPLE_COUNT, 6, seed=0)


@pytest.fixture
def decodings(monkeypatch):
    """The file name of each decoded image, and whether the main thread decoded it."""
    calls = []

    def record_decoding(path, *size, **options):
        calls.append((path.name, threading.current_thread() is threading.main_thread()))
        return load_image(path, *size, **options)

    monkeypatch.setattr(image_files, "load_image", record_decoding)
    return calls


def start_worker(directory, epochs=1, syncs_records=False, salt=b"secret", **task_methods):
    training = TrainingSettings(task=TASK_NAME, epochs=epochs, client_chunk_size=2)
    settings = RunSettings(training, task={"classes": CLASSES}, has_sample_seeds=True)
    engine = ClientEngine(settings, torch.device("cpu"))
    vars(engine.task).update(task_methods)
    announcement = wire.Announcement(1, bytes(16), settings, 0, 0, previous_run_id=b"\x01")
    context = ClientContext("North", 0, directory)
    return ClientWorker(engine, announcement, context, directory, directory / "records", salt, syncs_records)


def start_validation_worker(directory, load_dataset):
    return start_worker(directory, load_dataset=lambda _: [], load_validation_dataset=load_dataset)


def test_records_name_the_previous_run(tmp_path):
    start_worker(tmp_path)
    assert (tmp_path / "records" / bytes(16).hex() / "previous-run-01").is_file()


def commit_allocation(worker):
    inventory = worker.take_inventory(wire.InventoryRequest(1, 0, None, []))
    return Allocation(0, inventory.sample_count, inventory.digest)


def create_work(allocation, positions, window=0, attempt=1):
    rows = np.array(positions, "<u4").data.cast("B")
    spec = wire.WindowSpec(attempt, window, 0, 0, bytes(32))
    request = wire.ForwardRequest(spec, WEIGHTS, allocation, None, rows, rows)
    return WindowJob(request, link_count=1)


def finish_job(job):
    while True:
        try:
            next(job)
        except StopIteration as result:
            return result.value


def get_split_context(worker):
    """`open_epoch` stores the summary that the ledger would hold."""
    return wire.SplitContext(1, getattr(worker, "split_summary", b""))


def run_validation(worker, max_row_bytes=None):
    request = wire.ValidationRequest(1, 0, WEIGHTS, 0, 100, False, max_row_bytes, get_split_context(worker))
    return finish_job(worker.run_validation(request))


@pytest.mark.usefixtures("label_rows")
def test_full_input_cache_keeps_the_oldest_window_of_the_latest_attempt(tmp_path, decodings, monkeypatch):
    monkeypatch.setattr(pass_cache, "GROWTH_BYTES", 4 * IMAGE_SIZE**2 * torch.float32.itemsize)
    worker = start_worker(tmp_path)
    allocation = commit_allocation(worker)
    finish_job(worker.run_forward(create_work(allocation, range(4), window=7, attempt=1)))
    decodings.clear()
    windows = [
        create_work(allocation, range(4 * index, 4 * index + 4), index, attempt=2) for index in range(3)
    ]
    replies = [finish_job(worker.run_forward(job)) for job in windows]
    finish_job(worker.run_backward(windows[0], deque([replies[0].activations])))
    assert Counter(name for name, _ in decodings).most_common(1)[0][1] == 1


@pytest.mark.usefixtures("label_rows")
@pytest.mark.parametrize("part_rows", [1, 3])
def test_gradient_does_not_depend_on_how_its_rows_arrive(tmp_path, part_rows):
    worker = start_worker(tmp_path)
    job = create_work(commit_allocation(worker), range(7))
    rows = finish_job(worker.run_forward(job)).activations
    part_bytes = part_rows * len(rows) // 7
    parts = deque(rows[start:][:part_bytes] for start in range(0, len(rows), part_bytes))
    actual = finish_job(worker.run_backward(job, parts))
    assert actual.gradient == finish_job(worker.run_backward(job, deque([rows]))).gradient


def test_unreadable_samples_are_logged_by_id(tmp_path, label_rows, caplog):
    allocation = commit_allocation(start_worker(tmp_path))
    write_labels(tmp_path / "labels.csv", label_rows[:-1])
    (tmp_path / "image-003.png").write_bytes(b"damaged")
    reply = finish_job(start_worker(tmp_path).run_forward(create_work(allocation, range(SAMPLE_COUNT))))
    assert len(reply.rows) == 2 and "image-0" not in reply.detail
    assert "sample 'image-011.png' is unreadable" in caplog.text
    assert "sample 'image-003.png' is unreadable" in caplog.text


def test_labels_file_without_rows_after_a_restart_is_an_outage(tmp_path, label_rows):
    job = create_work(commit_allocation(start_worker(tmp_path)), range(4))
    write_labels(tmp_path / "labels.csv", [])
    worker = start_worker(tmp_path)
    with pytest.raises(DataError, match="none of the 12 samples"):
        finish_job(worker.run_forward(job))
    write_labels(tmp_path / "labels.csv", label_rows)
    assert isinstance(finish_job(worker.run_forward(job)), wire.ForwardReply)


def test_labels_file_without_rows_before_an_epoch_is_an_outage(tmp_path, label_rows):
    worker = start_worker(tmp_path, epochs=2)
    request = wire.InventoryRequest(2, 1, commit_allocation(worker), [])
    write_labels(tmp_path / "labels.csv", [])
    with pytest.raises(DataError, match="empty, but had 12 samples"):
        worker.take_inventory(request)
    assert worker.take_inventory(wire.InventoryRequest(3, 0, None, [])).sample_count == 0
    write_labels(tmp_path / "labels.csv", label_rows[:5])
    assert worker.take_inventory(request).sample_count == 5


def test_dataset_may_be_empty_in_the_epoch_after_the_last(tmp_path, label_rows):
    worker = start_worker(tmp_path)
    request = wire.InventoryRequest(2, 1, commit_allocation(worker), [11])
    write_labels(tmp_path / "labels.csv", [])
    assert worker.take_inventory(request).sample_count == 0


def test_non_finite_validation_sample_is_skipped_alone(tmp_path):
    inputs, labels = torch.rand(5, IMAGE_SIZE**2), torch.arange(5.0).reshape(5, 1)
    inputs[1, 0], labels[4] = torch.nan, torch.inf
    worker = start_validation_worker(tmp_path, lambda _: list(zip(inputs, labels, strict=True)))
    assert np.frombuffer(run_validation(worker).labels, np.float32).tolist() == [0, 2, 3]


def test_validation_rows_above_the_limit_send_only_their_layout(tmp_path):
    samples = list(zip(torch.rand(5, IMAGE_SIZE**2), torch.zeros(5, 256), strict=True))
    worker = start_validation_worker(tmp_path, lambda _: samples)
    layout = run_validation(worker).layout
    row_bytes = layout.activation.row_bytes + 1024
    assert len(run_validation(worker, row_bytes).labels) == 5 * 1024
    reply = run_validation(worker, row_bytes - 1)
    assert (reply.layout, len(reply.activations), len(reply.labels)) == (layout, 0, 0)


def test_random_validation_subset_is_the_same_in_each_evaluation(tmp_path):
    def load_random_subset(_):
        return [(torch.zeros(IMAGE_SIZE**2), label) for label in torch.randperm(1000)[:4]]

    worker = start_validation_worker(tmp_path, load_random_subset)
    assert run_validation(worker).labels == run_validation(worker).labels


def load_epoch_ids(worker, epoch, state_directory):
    digest = worker.take_inventory(wire.InventoryRequest(epoch, epoch, None, [])).digest
    return read_sample_ids(state_directory / SAMPLE_LISTS_DIRECTORY_NAME, digest)


@pytest.mark.parametrize(
    "shuffle", [torch.randperm, np.random.permutation, lambda n: random.sample(range(n), n)]
)
def test_random_split_keeps_validation_samples_out_of_every_epoch(tmp_path, label_rows, shuffle):
    images, validation_sets = load_images(tmp_path, "labels.csv"), []

    def load_validation_dataset(_):
        validation_sets.append(Subset(images, shuffle(SAMPLE_COUNT)[8:]))
        return validation_sets[-1]

    worker = start_worker(
        tmp_path,
        load_dataset=lambda _: Subset(images, shuffle(SAMPLE_COUNT)[:8]),
        load_validation_dataset=load_validation_dataset,
    )
    run_validation(worker)
    validation_ids = ImageTask().get_sample_ids(validation_sets[0])
    for epoch in range(3):
        assert sorted(load_epoch_ids(worker, epoch, tmp_path) + validation_ids) == [
            row[0] for row in label_rows
        ]


@pytest.mark.parametrize("validation_file", ["validation.csv", "absent.csv"])
def test_random_training_subset_changes_by_epoch_beside_a_fixed_validation_set(
    tmp_path, label_rows, validation_file
):
    worker = start_worker(
        tmp_path,
        load_dataset=lambda _: Subset(load_images(tmp_path, "labels.csv"), torch.randperm(SAMPLE_COUNT)[:6]),
        load_validation_dataset=lambda _: load_images(tmp_path, validation_file),
    )
    assert len({tuple(load_epoch_ids(worker, epoch, tmp_path)) for epoch in range(3)}) == 3


class LabelledIds(dict):
    """Like a pandas Series, it iterates over its values by position, but is indexed by label."""

    def __iter__(self):
        return iter(self.values())


@pytest.mark.parametrize(
    ("attributes", "indices", "expected"),
    [
        ({"sample_ids": LabelledIds({2: "c", 1: "b", 0: "a"})}, [0, 1], ["c", "b"]),
        ({"sample_ids": ["a", "b", "c"]}, torch.tensor([2, 0]), ["c", "a"]),
        ({"sample_ids": ["a", "b", "c"]}, [2, -1], None),
        ({"sample_ids": ["a", "b", "c"]}, ["a", "b"], None),
        ({}, ["a", "b"], None),
    ],
)
def test_subset_selects_sample_ids_by_position(attributes, indices, expected):
    assert ImageTask().get_sample_ids(Subset(SimpleNamespace(**attributes), indices)) == expected


def test_concatenated_datasets_have_distinct_sample_ids(tmp_path, label_rows):
    images, get_sample_ids = load_images(tmp_path, "labels.csv"), ImageTask().get_sample_ids
    parts = [Subset(images, [3]), Subset(images, [3, 1])]
    expected = ["0/image-003.png", "1/image-003.png", "1/image-001.png"]
    assert get_sample_ids(torch.utils.data.ConcatDataset(parts)) == expected
    assert get_sample_ids(torch.utils.data.ConcatDataset([images, [images[0]]])) is None


def test_problem_report_omits_the_text_of_an_os_error():
    error = OSError(errno.ENOENT, "no image for patient-17")
    assert _describe_kind(error) == "FileNotFoundError (No such file or directory)"


@pytest.mark.usefixtures("label_rows")
def test_backward_pass_does_not_import_sympy(tmp_path):
    program = f"""
import pathlib, sys
from {__name__} import *
worker = start_worker(pathlib.Path(sys.argv[1]))
work = create_work(commit_allocation(worker), range(2))
finish_job(worker.run_backward(work, deque([finish_job(worker.run_forward(work)).activations])))
sys.exit("sympy" in sys.modules)
"""
    subprocess.run([sys.executable, "-c", program, tmp_path], check=True)


@pytest.mark.usefixtures("label_rows")
def test_a_deployed_client_syncs_its_links_during_the_pass_and_before_the_reply(tmp_path, monkeypatch):
    worker, synced_sizes = start_worker(tmp_path, syncs_records=True), []
    job, record_synced = create_work(commit_allocation(worker), range(2)), threading.Event()

    def sync_file(descriptor):
        if not os.readlink(f"/proc/self/fd/{descriptor}").endswith("/chain"):
            return record_synced.set()
        assert record_synced.wait(60)
        synced_sizes.append(os.fstat(descriptor).st_size)
        raise OSError(errno.EIO, "the chain's sync has failed")

    monkeypatch.setattr("os.fdatasync", sync_file)
    worker.chain.append_links(0, encode_link(bytes(16), 0, 0, bytes(32), bytes(32)))
    with pytest.raises(OSError, match="the chain's sync has failed"):
        finish_job(worker.run_forward(job))
    assert synced_sizes == [len(MAGIC) + LINK_BYTES]


@pytest.mark.usefixtures("label_rows")
@pytest.mark.parametrize("kind", ["forward", "rows", "validation"])
def test_no_reply_is_sent_until_a_failed_sync_of_links_has_been_repeated(tmp_path, monkeypatch, kind):
    worker, failures = start_worker(tmp_path, syncs_records=True), [OSError(errno.EIO, "sync failed")] * 2
    allocation = commit_allocation(worker)
    row_request = wire.RowRequest(1, 0, bytes(32), WEIGHTS, allocation, 0, 2, 2, 0)
    compute_reply = {
        "forward": lambda: finish_job(worker.run_forward(create_work(allocation, range(2)))),
        "rows": lambda: finish_job(worker.upload_rows(row_request, 1)),
        "validation": lambda: run_validation(worker),
    }[kind]

    def sync_file(descriptor):
        if failures and os.readlink(f"/proc/self/fd/{descriptor}").endswith("/chain"):
            raise failures.pop()

    monkeypatch.setattr("os.fdatasync", sync_file)
    worker.chain.append_links(0, link := encode_link(bytes(16), 0, 0, bytes(32), bytes(32)))
    os.truncate(path := tmp_path / "records" / bytes(16).hex() / "chain", len(MAGIC))
    for _ in range(2):
        with pytest.raises(OSError, match="sync failed"):
            compute_reply()
    assert compute_reply() and path.read_bytes() == MAGIC + link
