"""A client's files may be deleted, damaged or of an earlier release, and its Task may fork."""

import shutil
import subprocess
import sys

import pytest
import torch

from gpsl.client.datasets import open_epochs
from gpsl.client.datasets.sample_list import SAMPLE_LISTS_DIRECTORY_NAME, read_sample_ids
from gpsl.client.records import read_client_names, read_invalidated_ranges, read_sample_records
from gpsl.client.validation.split_store import SPLIT_HISTORIES_DIRECTORY_NAME
from gpsl.errors import DataError
from gpsl.ledger.chain import ChainFile, encode_link
from gpsl.ledger.commands import InvalidatedWindowRange
from tests.cli.image_task import write_clinic, write_labels
from tests.client.test_sample_identity import (
    NumberedSamples,
    get_numbers,
    open_epoch,
    request_rows,
)
from tests.client.test_worker import commit_allocation, create_work, finish_job, start_worker

RUN_NAME = bytes(16).hex()


def test_deleted_records_directory_is_created_again(tmp_path, caplog):
    worker = start_worker(tmp_path, load_dataset=lambda _: NumberedSamples(range(10)))
    allocation, run_directory = open_epoch(worker, 0), tmp_path / "records" / RUN_NAME
    worker.chain.append_links(0, encode_link(bytes(16), 0, 0, bytes(32), bytes(32)))
    request_rows(worker, allocation, [0])
    shutil.rmtree(tmp_path / "records")
    worker.record_invalidated_range(InvalidatedWindowRange(1, 2, 3))
    request_rows(worker, allocation, [1])
    assert (
        read_invalidated_ranges(run_directory) == [InvalidatedWindowRange(1, 2, 3)]
        and "deleted or moved" in caplog.text
    )
    assert [len(records) for _, records in read_sample_records(run_directory)] == [2]
    assert ChainFile(run_directory / "chain").get_link_count() == 1


def test_replaced_host_saves_its_sample_list_under_the_committed_digest(tmp_path):
    def start_host(name, sample_count):
        dataset = NumberedSamples(range(sample_count), has_ids=True)
        return start_worker(tmp_path / name, salt=name.encode(), load_dataset=lambda _: dataset)

    allocation = open_epoch(start_host("old", 10), 0)
    for sample_count in (10, 11):
        reply = request_rows(start_host("new", sample_count), allocation, range(10))
        assert sorted(get_numbers(reply)) == list(range(10))
    directory = tmp_path / "new" / SAMPLE_LISTS_DIRECTORY_NAME
    assert read_sample_ids(directory, allocation.digest) == list("0123456789")
    (directory / allocation.digest.hex()).rename(directory / bytes(32).hex())
    assert read_sample_ids(directory, bytes(32)) is None


def test_replaced_host_accepts_grown_data_beside_a_random_validation_subset(tmp_path):
    def start_host(sample_count):
        return start_worker(
            tmp_path / str(sample_count),
            load_dataset=lambda _: NumberedSamples(range(sample_count)),
            load_validation_dataset=lambda _: NumberedSamples(500 + torch.randperm(100)[:10]),
        )

    assert open_epoch(start_host(31), 1, open_epoch(start_host(30), 0)).sample_count == 31


@pytest.mark.parametrize(
    ("salt", "numbers"), [(b"secret", [*range(20), 205, *range(20, 30)]), (b"renewed", range(34))]
)
def test_replaced_host_finds_its_borrowed_samples_in_grown_data(tmp_path, salt, numbers):
    worker = start_worker(tmp_path / "old", load_dataset=lambda _: NumberedSamples(range(30), True))
    allocation = open_epoch(worker, 1, head_count=9)
    borrowed = get_numbers(request_rows(worker, allocation, range(9), is_head=True))
    worker = start_worker(
        tmp_path / "new", 2, salt=salt, load_dataset=lambda _: NumberedSamples(numbers, True)
    )
    assert {sorted(numbers, key=str)[i] for i in open_epoch(worker, 1, allocation).excluded} == set(borrowed)


def test_damaged_split_is_named_and_kept(tmp_path):
    worker = start_worker(tmp_path, syncs_records=True, load_dataset=lambda _: NumberedSamples(range(10)))
    open_epoch(worker, 0)
    (path := tmp_path / SPLIT_HISTORIES_DIRECTORY_NAME / RUN_NAME).write_bytes(b"damaged")
    with pytest.raises(DataError, match=f"cannot read {SPLIT_HISTORIES_DIRECTORY_NAME}/{RUN_NAME}"):
        open_epoch(worker, 1)
    assert path.read_bytes() == b"damaged"


def test_signal_to_a_forked_worker_does_not_stop_the_client():
    program = """
import asyncio, multiprocessing, threading
from datetime import datetime
from unittest.mock import Mock
from gpsl.client import daemon
from gpsl.processes import run_event_loop

async def terminate_worker():
    daemon._lock_state_directory = Mock()
    daemon._start_runner = lambda *_: Mock(needs_restart=asyncio.Event())
    client = asyncio.create_task(daemon.serve_client(Mock(), Mock(restart_state=None), datetime(3000, 1, 1)))
    await asyncio.sleep(0)
    worker = multiprocessing.get_context("fork").Process(target=threading.Event().wait)
    worker.start()
    worker.terminate()
    worker.join(60)
    worker.kill()  # It never exits by itself.
    await asyncio.sleep(0.1)
    assert worker.exitcode == -15 and not client.done()

run_event_loop(terminate_worker())
"""
    subprocess.run([sys.executable, "-c", program], check=True)


def test_unreadable_record_file_is_named_and_skipped(tmp_path, caplog):
    write_clinic(tmp_path, 4, 1, seed=0)
    worker = start_worker(tmp_path)
    finish_job(worker.run_forward(create_work(commit_allocation(worker), [0])))
    (path := tmp_path / "records" / "earlier-run" / "samples-000000").mkdir(parents=True)
    assert read_client_names(tmp_path / "records") == {"North"}
    assert f"cannot read {path}" in caplog.text


@pytest.mark.parametrize("is_repeated", [True, False])
def test_missing_rows_are_reloaded_for_a_repeated_request_or_after_an_interval(
    tmp_path, monkeypatch, is_repeated
):
    monkeypatch.setattr(open_epochs, "MIN_RELOAD_INTERVAL_S", 3600)
    rows = write_clinic(tmp_path, 24, 1, seed=0)
    allocation = commit_allocation(start_worker(tmp_path))
    write_labels(tmp_path / "labels.csv", rows[12:])
    (worker := start_worker(tmp_path)).check_allocation(allocation)
    data = worker._epochs.data_by_epoch[0]
    write_labels(tmp_path / "labels.csv", rows)

    def request_window(window):
        return finish_job(worker.run_forward(create_work(allocation, range(24), window)))

    assert all(request_window(window).burst_size for window in range(3))
    assert worker._epochs.data_by_epoch[0] is data
    if not is_repeated:
        data.reload_at = 0
        assert request_window(3).burst_size
    assert request_window(2 if is_repeated else 4).activations
