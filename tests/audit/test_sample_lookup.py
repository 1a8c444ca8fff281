"""The lookup answers from what has committed, and names the evidence that it lacks."""

import os
import shutil

import numpy as np
import pytest

from gpsl.audit.sample_lookup import find_sample_uses, format_lookup
from gpsl.client.records import write_invalidated_range
from gpsl.ledger.chain import LINK_BYTES, MAGIC
from gpsl.ledger.commands import InvalidatedWindowRange, PositionRange, PositionSet
from gpsl.protocol.stored_rows import RowProgress
from tests.audit.recorded_run import RecordedRun
from tests.client.test_recheck import upload_epoch
from tests.client.test_row_uploads import (
    SAMPLE_COUNT,
    ChangingSamples,
    list_indices,
    start_uploader,
    upload_ranks,
)

TRAINED_RANK, DROPPED_RANK = 10, 11


def look_up_index(directory, index):
    return find_sample_uses(f"{index:03}.png", directory / "sample-lists", directory / "records")


def list_states(directory, indices):
    lookups = (look_up_index(directory, indices[rank]) for rank in (TRAINED_RANK, DROPPED_RANK))
    return [[upload.state for upload in lookup.uploads] for lookup in lookups]


def run_changing_epoch(directory, has_void_positions=True):
    """After their slots, the clinic deletes a trained sample and restores a dropped one."""
    worker = start_uploader(directory, dataset := ChangingSamples())
    dataset.errors[list_indices(worker)[DROPPED_RANK]] = FileNotFoundError()
    allocation, indices = upload_epoch(worker)
    void = [PositionSet(allocation, np.uint32(DROPPED_RANK).tobytes())] if has_void_positions else None
    worker.record_progress(RowProgress(2, 0, PositionRange(allocation, 0, 12), [], [], [], void))
    dataset.errors = {indices[TRAINED_RANK]: FileNotFoundError()}
    upload_ranks(worker, allocation, range(8, 16))
    worker.record_progress(RowProgress(9, 0, PositionRange(allocation, 0, SAMPLE_COUNT), [], [], [], void))
    return indices


@pytest.mark.parametrize(
    ("has_void_positions", "expected"), [(True, [["trained"], ["withdrawn"]]), (False, [["unknown"]] * 2)]
)
def test_upload_after_the_slot_does_not_change_the_answer(tmp_path, has_void_positions, expected):
    indices = run_changing_epoch(tmp_path, has_void_positions)
    assert list_states(tmp_path, indices) == expected
    assert look_up_index(tmp_path, indices[50]).is_trained


def test_progress_shows_a_use_without_an_upload_record(tmp_path):
    indices = run_changing_epoch(tmp_path)
    next(tmp_path.glob("records/*/uploads-*")).unlink()
    assert list_states(tmp_path, indices) == [["trained"], []]


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize("is_missing", [False, True])
def test_damaged_progress_makes_the_use_unknown(tmp_path, is_missing):
    indices = run_changing_epoch(tmp_path)
    (path,) = tmp_path.glob("records/*/progress-*")
    flip_bit(path, -1)
    if is_missing:
        path.with_name("progress-000001").write_bytes(path.read_bytes()[:-1])
        path.unlink()
    assert look_up_index(tmp_path, indices[TRAINED_RANK]).is_trained
    text = format_lookup(look_up_index(tmp_path, indices[50]))
    assert f"{path} was not searched" in text and "unknown" in text and "not used" not in text


CHAIN_FAULTS = {
    "link": lambda path: flip_bit(path, len(MAGIC) + 5),
    "header": lambda path: flip_bit(path, 0),
    "truncated": lambda path: path.write_bytes(path.read_bytes()[: len(MAGIC) + LINK_BYTES]),
    "missing": lambda path: path.unlink(),
}


@pytest.mark.parametrize("fault", CHAIN_FAULTS)
def test_damaged_chain_makes_the_use_unknown(tmp_path, fault):
    RecordedRun([32], 8, window_steps=1).commit_windows().write_files(tmp_path)
    (path,) = tmp_path.glob("records/clinic-0/*/chain")
    assert "not searched" not in format_lookup(find_sample_uses("17", tmp_path, path.parent.parent))
    CHAIN_FAULTS[fault](path)
    text = format_lookup(find_sample_uses("17", tmp_path, path.parent.parent))
    assert f"{path} was not searched" in text and "use is unknown" in text


def test_lost_run_makes_the_use_unknown(tmp_path):
    RecordedRun([32], 8).commit_windows().write_files(tmp_path)
    (directory,) = tmp_path.glob("records/clinic-0/*")
    (directory / "previous-run-abcd").touch()
    (previous := directory.with_name("abcd")).mkdir()
    assert "unknown" not in format_lookup(find_sample_uses("99", tmp_path, directory.parent))
    shutil.rmtree(previous)
    text = format_lookup(find_sample_uses("99", tmp_path, directory.parent))
    assert f"{previous} was not searched" in text and "use is unknown" in text


def test_withdrawal_before_the_next_report_does_not_deny_a_use(tmp_path):
    allocation, indices = upload_epoch(worker := start_uploader(tmp_path, dataset := ChangingSamples()))
    dataset.errors[indices[TRAINED_RANK]] = FileNotFoundError()
    upload_ranks(worker, allocation, range(8, 16))
    text = format_lookup(look_up_index(tmp_path, indices[TRAINED_RANK]))
    assert "a later step may have used it before its row was withdrawn" in text


def test_withdrawal_is_durable(tmp_path, monkeypatch):
    synced_names = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_names.extend(os.listdir(descriptor)))
    write_invalidated_range(tmp_path, InvalidatedWindowRange(2, 3, 1))
    assert synced_names == ["withdrawal-2-3-1"]


@pytest.mark.xfail(strict=True, reason="a new session gets its links before its withdrawals")
def test_links_without_their_withdrawal_show_no_use(tmp_path):
    run = RecordedRun([40, 40], 8, window_steps=1).commit_windows(2)
    run.load_window()
    index = int(np.frombuffer(run.records[1][-1].indices, "<u4")[0])
    run.depart_client(1)
    run.attempt -= 1  # The attempt continues.
    run.commit_windows().write_files(tmp_path)
    assert not find_sample_uses(str(index), tmp_path, tmp_path / "records" / "clinic-1").is_trained
