"""Loader processes change no result of a dataset, and a dataset that cannot use them still loads."""

import itertools
import os
import pickle
import random
import socket
import time
import zipfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from gpsl.client.datasets import row_reader
from gpsl.client.datasets.sample_loader import SampleLoader, SampleModifiedError
from gpsl.client.loaders import parallel_loads, process_pool
from gpsl.client.loaders.sample_pickling import pickle_sample
from gpsl.client.passes.engine import ClientEngine
from gpsl.data import labels_file
from gpsl.data.image_files import UnreadableImageError
from gpsl.data.pixel_digests import PixelCollector
from gpsl.settings import RunSettings, TrainingSettings
from tests.cli.harness import wait_until
from tests.cli.image_task import CLASSES, IMAGE_SIZE, TASK_NAME, load_images, replace_labels, write_clinic
from tests.client.test_worker import commit_allocation, create_work, finish_job, start_worker

SHAPE = 1, IMAGE_SIZE, IMAGE_SIZE
ROWS = np.arange(40)


@pytest.fixture(autouse=True)
def treat_every_load_as_slow(monkeypatch):
    monkeypatch.setattr(parallel_loads, "MIN_SLOW_LOADS_S", 0.0)
    yield
    parallel_loads.stop_idle_processes(0.0)
    process_pool.reap_processes(kills_all=True)


class LoggedDataset:
    """Appends the process id and the row of each load to a file."""

    stores_samples = False

    def __init__(self, directory, load_input=lambda row: torch.full(SHAPE, float(row))):
        self.log_path, self.load_input = directory / "loads", load_input
        self.sample_ids = [f"{row:03d}.png" for row in ROWS]

    def __len__(self):
        return len(ROWS)

    def __getitem__(self, row):
        with self.log_path.open("a") as file:
            file.write(f"{os.getpid()} {row}\n")
        return self.load_input(row), torch.zeros(len(CLASSES))

    def take_loads(self):
        """Return the rows that this process, and those that the others have loaded since the last call."""
        loads = [tuple(map(int, line.split())) for line in self.log_path.read_text().splitlines()]
        self.log_path.write_text("")
        return ([row for pid, row in loads if (pid == os.getpid()) == is_own] for is_own in (True, False))


class BatchDataset(LoggedDataset):
    def load_batch(self, rows):
        return torch.utils.data.default_collate([self[row] for row in rows.tolist()])


def create_loader(dataset, process_count, has_sample_seeds=True, client_threads=1):
    training = TrainingSettings(task=TASK_NAME, client_threads=client_threads)
    settings = RunSettings(training, task={"classes": CLASSES}, has_sample_seeds=has_sample_seeds)
    engine = ClientEngine(settings, torch.device("cpu"))
    engine.loader_process_count, engine.is_model_checked = process_count, True
    loader = SampleLoader(dataset, engine)
    if isinstance(dataset, LoggedDataset):
        dataset.take_loads()
    return loader


def load_chunks(loader, chunk_size=10):
    loads = [(rows, ("chunk", index)) for index, rows in enumerate(ROWS.reshape(-1, chunk_size))]
    with loader.prefetch_loads(loads):
        return torch.cat([loader.load_checked_rows(rows, *keys)[0] for rows, keys in loads])


def build_augmentation(kind):
    generator = np.random.default_rng()
    draw = {
        "none": lambda row: 0.0,
        "all generators": lambda _: (
            random.random() + np.random.random() + torch.rand(()) + generator.random()
        ),
        "one late sample": lambda row: random.random() if row in (13, 17) else 0.0,
        "large sum": lambda _: torch.rand(200_000).sum(),
    }[kind]
    return lambda row: torch.full(SHAPE, float(row)) + draw(row)


@pytest.mark.parametrize("kind", ["none", "all generators", "one late sample", "large sum"])
@pytest.mark.parametrize(
    ("dataset_class", "has_sample_seeds"),
    [(LoggedDataset, True), (LoggedDataset, False), (BatchDataset, True)],
)
def test_bits_are_equal_for_every_process_count(tmp_path, kind, dataset_class, has_sample_seeds):
    dataset, batches = dataset_class(tmp_path, build_augmentation(kind)), []
    try:
        for process_count in (0, 1, 3):
            batches.append(load_chunks(create_loader(dataset, process_count, has_sample_seeds, 2)))
            own_rows, other_rows = dataset.take_loads()
            assert not process_count or (own_rows, sorted(other_rows)) == ([], ROWS.tolist())
    finally:
        torch.set_num_threads(1)
    assert all(torch.equal(batch, batches[0]) for batch in batches)
    draws = (batches[0][:, 0, 0, 0] - torch.tensor(ROWS)).tolist()
    assert len(set(draws)) == {"none": 1, "one late sample": 3}.get(kind, len(ROWS))


def test_processes_start_within_a_load_and_only_for_slow_samples(tmp_path, monkeypatch):
    monkeypatch.setattr(parallel_loads, "MIN_SLOW_LOADS_S", 3 * parallel_loads.MAX_COUNTED_JOB_S)
    dataset, times = (
        LoggedDataset(tmp_path),
        itertools.accumulate(iter(lambda: duration_s, None), initial=time.monotonic()),
    )
    clock = SimpleNamespace(monotonic=times.__next__)
    monkeypatch.setattr(row_reader, "time", clock)
    duration_s, dataset.load_input = 1e-5, build_augmentation("all generators")
    expected = load_chunks(loader := create_loader(dataset, 2))
    assert list(dataset.take_loads()) == [ROWS.tolist(), []]
    duration_s = 1.0
    assert torch.equal(load_chunks(loader), expected)
    assert next(dataset.take_loads()) == [0, 1, 2, 3]


@pytest.mark.parametrize("convert", [lambda view: view, torch.Tensor.numpy])
@pytest.mark.parametrize(
    "select_view",
    [
        lambda x: x[3],
        lambda x: x[3].permute(2, 0, 1),
        lambda x: x[3, 2:9, ::2].permute(2, 0, 1),
        lambda x: x[3, None, :, :, 0].expand(3, -1, -1),
        lambda x: x[3, 4, 5, 1],
    ],
)
def test_view_keeps_its_strides_and_omits_its_base(convert, select_view):
    view = convert(select_view(base := torch.rand(100, 12, 12, 3)))
    copy = torch.as_tensor(pickle.loads(content := pickle_sample(view)))
    assert torch.equal(copy, torch.as_tensor(view)) and copy.stride() == torch.as_tensor(view).stride()
    assert len(content) < base.nbytes / 20


def test_archive_that_the_dataset_holds_open_has_an_offset_in_each_process(tmp_path):
    with zipfile.ZipFile(tmp_path / "data.zip", "w") as archive:
        for row in ROWS:
            archive.writestr(str(row), bytes([row]) * 10_000)
    with open(tmp_path / "data.zip", "rb", buffering=0) as file:
        offsets = [info.header_offset + 100 for info in zipfile.ZipFile(file).infolist()]

        def read_input(row):
            file.seek(offsets[row])
            time.sleep(0.002)
            return torch.full(SHAPE, float(file.read(1)[0]))

        dataset = LoggedDataset(tmp_path, read_input)
        assert load_chunks(create_loader(dataset, 3))[:, 0, 0, 0].tolist() == ROWS.tolist()
    assert next(dataset.take_loads()) == []


@pytest.mark.parametrize("obstacle", ["connection", "thread", "crash"])
def test_dataset_that_cannot_be_forked_loads_in_the_client(tmp_path, monkeypatch, caplog, obstacle):
    monkeypatch.setattr(parallel_loads, "MIN_STALL_TIMEOUT_S", 0.3)
    (sender, receiver), client_id = socket.socketpair(), os.getpid()
    with sender, receiver, ThreadPoolExecutor(1) as executor:

        def load_input(row):
            if obstacle == "connection":
                sender.send(bytes([row]))
                row = receiver.recv(1)[0]
            elif obstacle == "thread":
                row = executor.submit(int, row).result()
            elif os.getpid() != client_id:
                os._exit(1)
            return torch.full(SHAPE, float(row))

        inputs = load_chunks(create_loader(LoggedDataset(tmp_path, load_input), 2))
    assert inputs[:, 0, 0, 0].tolist() == ROWS.tolist() and "load on one core" in caplog.text


def test_unreadable_sample_raises_its_own_error_and_the_others_load_once(tmp_path):
    dataset = LoggedDataset(tmp_path, lambda row: torch.full(SHAPE, 1 // (row - 5) * 1.0))
    loader, rows = create_loader(dataset, 2), ROWS[1:11]
    with loader.prefetch_loads([(rows, ("chunk",))]):
        with pytest.raises(ZeroDivisionError):
            loader.load_rows(rows, "chunk")
        assert loader.find_unreadable_rows(rows) == {4: "ZeroDivisionError"}
        assert len(loader.load_rows(np.delete(rows, 4), "chunk")[0]) == 9
    counts = Counter(list(dataset.take_loads())[1])
    assert {counts[row] for row in rows if row != 5} == {1} and loader.has_processes


def test_unreadable_rows_of_a_batch_dataset_are_found_in_few_calls(tmp_path, monkeypatch):
    dataset = BatchDataset(tmp_path, lambda row: torch.full(SHAPE, 1 // (row - 5) * 1.0))
    loader, calls, load_batch = create_loader(dataset, 0), [], dataset.load_batch
    dataset.load_batch = lambda rows: calls.append(rows) or load_batch(rows)
    assert loader.find_unreadable_rows(ROWS) == {5: "ZeroDivisionError"}
    assert len(calls) <= 11


@pytest.mark.parametrize("modified_rows", [range(1, 40), [23]])
def test_sample_that_a_loader_process_modifies_is_refused_before_a_wrong_use(tmp_path, modified_rows):
    samples = list(torch.ones(len(ROWS), *SHAPE))
    dataset = LoggedDataset(tmp_path, lambda row: samples[row].mul_(2 if row in is_modified else 1))
    dataset.stores_samples, is_modified = True, []
    loader = create_loader(dataset, 1)
    is_modified += modified_rows
    with pytest.raises(SampleModifiedError):
        for _ in range(2):
            assert load_chunks(loader).max() == 2


def test_result_expires(tmp_path, monkeypatch):
    (path := tmp_path / "value").write_text("1")
    dataset = LoggedDataset(tmp_path, lambda _: torch.full(SHAPE, float(path.read_text())))
    loader = create_loader(dataset, 1)
    with loader.prefetch_rows(ROWS[:4]):
        loader.load_rows(ROWS[:1], "probe")
        wait_until(lambda: dataset.log_path.read_text().count("\n") == 4)
        path.write_text("2")
        assert loader.load_rows(ROWS[1:2], "probe")[0].max() == 1
        monkeypatch.setattr(parallel_loads, "MAX_AGE_S", 0.5)
        time.sleep(0.6)
        assert loader.load_rows(ROWS[2:3], "probe")[0].max() == 2


def test_processes_report_pixel_digests_and_see_a_removed_row(tmp_path, monkeypatch):
    monkeypatch.setattr(labels_file, "MIN_UPDATE_INTERVAL_S", 0.0)
    rows, digest_sets = write_clinic(tmp_path, len(ROWS), 0, seed=0), []
    replace_labels(tmp_path, rows)
    for process_count in (0, 2):
        loader = create_loader(load_images(tmp_path, "labels.csv"), process_count)
        for sizes in ([], [(4, 4)]):
            with PixelCollector(sizes) as digests:
                load_chunks(loader)
            digest_sets.append(digests)
    assert digest_sets[:2] == digest_sets[2:] and list(map(len, digest_sets)) == [len(ROWS)] * 4
    assert loader.has_processes
    replace_labels(tmp_path, rows[:-1])
    labels_file.allow_label_updates()
    with pytest.raises(UnreadableImageError, match="no longer lists"):
        load_chunks(loader)


def test_image_that_changes_after_its_prefetch_is_loaded_again(tmp_path):
    rows = write_clinic(tmp_path, len(ROWS), 0, seed=0)
    loader = create_loader(load_images(tmp_path, "labels.csv"), 1)
    with loader.prefetch_rows(ROWS[:4]):
        loader.load_rows(ROWS[:1], "probe")
        expected, _ = loader.load_rows(ROWS[3:4], "probe")  # The one process has then loaded all four.
        (tmp_path / rows[1][0]).write_bytes((tmp_path / rows[3][0]).read_bytes())
        os.utime(tmp_path / rows[1][0], (0, 0))
        (tmp_path / rows[2][0]).unlink()
        assert torch.equal(loader.load_rows(ROWS[1:2], "probe")[0], expected)
        assert isinstance(loader.check_row(2), UnreadableImageError)


def test_waiting_request_loads_ahead_until_it_is_discarded(tmp_path):
    dataset = LoggedDataset(tmp_path)
    worker = start_worker(tmp_path, load_dataset=lambda _: dataset)
    worker._engine.loader_process_count = 2
    allocation = commit_allocation(worker)
    finish_job(worker.run_forward(create_work(allocation, range(4))))
    dataset.take_loads()
    job = worker.run_forward(create_work(allocation, range(4, 10), window=1))
    wait_until(lambda: dataset.log_path.read_text().count("\n") == 6)
    expected = finish_job(job).activations
    assert list(map(len, dataset.take_loads())) == [0, 6]
    work = create_work(allocation, range(4, 10), window=1)
    work.request = replace(work.request, spec=replace(work.request.spec, attempt=2))
    worker.run_forward(work)
    assert not worker._epochs.data_by_epoch[0].loader._parallel_loads._streams
    assert finish_job(worker.run_forward(work)).activations == expected


def test_deleted_loader_ends_its_processes(tmp_path):
    load_chunks(loader := create_loader(LoggedDataset(tmp_path), 3))
    assert len(process_pool._exit_deadlines) == 3
    del loader
    wait_until(lambda: process_pool.reap_processes() or not process_pool._exit_deadlines)
