"""The lookup answers from what has committed, and names the evidence that it lacks."""

import os
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from gpsl.audit.sample_lookup import find_sample_uses, format_lookup
from gpsl.client.records import write_invalidated_range
from gpsl.client.worker import ClientWorker
from gpsl.ledger import commands
from gpsl.ledger.chain import LINK_BYTES, MAGIC
from gpsl.ledger.commands import InvalidatedWindowRange, PositionRange, PositionSet
from gpsl.ledger.state import ClientEntry, summarize_run
from gpsl.protocol import client_messages as wire
from gpsl.protocol.stored_rows import RowProgress
from gpsl.replica.coordinator.abandonment import plan_successor
from gpsl.replica.coordinator.membership.gateway_updates import MembershipFeed
from gpsl.replica.gateway.core import Gateway
from gpsl.replica.messages import gateway_messages as local
from gpsl.storage.records import encode_record, iterate_records
from tests.audit.recorded_run import RecordedRun
from tests.audit.test_stored_windows import build_run as build_stored_run
from tests.client.test_recheck import upload_epoch
from tests.client.test_row_uploads import (
    SAMPLE_COUNT,
    ChangingSamples,
    list_indices,
    start_uploader,
    upload_ranks,
)
from tests.client.test_worker import start_worker
from tests.ledger.chains import MemoryChain
from tests.replica.gateway.test_gateway import TERM, build_join, connect_client
from tests.simulations.cluster.model import FINGERPRINT
from tests.simulations.cluster.transport import MemoryArena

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


def start_gateway(run, feed):
    (chain := MemoryChain()).content = run.links
    gateway = Gateway(lambda _: None, lambda _: chain, MemoryArena())
    gateway.handle_command(local.Roster([ClientEntry(name, [1]) for name in run.names], 300.0))
    gateway.handle_command(
        local.Leadership(
            TERM,
            run.run_id,
            run.state.settings,
            FINGERPRINT,
            run.state.link_count,
            previous_run_id=run.cluster.get_previous_run_id(),
            membership=feed.take_update(run.state),
            last_training_run_ids=run.cluster.find_last_training_runs(),
        )
    )
    return gateway


def build_current_join(run):
    return replace(
        build_join(), run_id=run.run_id, link_count=run.state.link_count, chain_hash=run.state.chain_hash
    )


@pytest.mark.parametrize("case", ["open session", "new session", "new leader"])
def test_links_without_their_withdrawal_show_no_use(tmp_path, case):
    """The dropped client stops after each message of its session in turn."""
    run, feed = RecordedRun([40, 40], 8, window_steps=1).commit_windows(2), MembershipFeed()
    gateway, join, run.chains[1] = start_gateway(run, feed), build_current_join(run), bytes(run.links)
    channel = connect_client(gateway, join, "clinic-1") if case == "open session" else None
    run.load_window()
    index = int(np.frombuffer(run.records[1][-1].indices, "<u4")[0])
    run.depart_client(1)
    run.attempt -= 1  # The attempt continues.
    run.commit_windows().write_files(tmp_path)
    gateway.handle_command(local.ChainExtended(run.state.link_count, True, feed.take_update(run.state)))
    gateway = start_gateway(run, MembershipFeed()) if case == "new leader" else gateway
    directory = run.get_run_directory(tmp_path, 1)
    for message in (channel or connect_client(gateway, join, "clinic-1")).messages:
        if isinstance(message, wire.RowsWithdrawn):
            write_invalidated_range(directory, message.invalidated_range)
        elif isinstance(message, wire.ChainUpdate):
            run.chains[1] = run.chains[1][: message.first_index * LINK_BYTES] + message.links
            run.write_commits(tmp_path)
        assert not find_sample_uses(str(index), tmp_path, directory.parent).is_trained
    assert run.chains[1] == run.links


def open_announced_worker(directory, run, name="clinic-0"):
    messages = connect_client(start_gateway(run, MembershipFeed()), build_current_join(run), name).messages
    announcement = next(message for message in messages if isinstance(message, wire.Announcement))
    source, records_directory = start_worker(directory / "other")._source, directory / "records" / name
    return ClientWorker(source.engine, announcement, source.context, directory, records_directory, b"", False)


def look_up_unused_index(directory, name="clinic-0"):
    return format_lookup(find_sample_uses("99", directory, directory / "records" / name))


@pytest.mark.parametrize("case", ["restart", "state loss", "new client"])
def test_state_loss_within_a_run_makes_the_use_unknown(tmp_path, case):
    run = RecordedRun([32, 32], 8, window_steps=1).commit_windows(2)
    if case == "restart":
        run.write_files(tmp_path)
    elif case == "new client":
        del run.state.max_sample_counts[0]
    open_announced_worker(tmp_path, run)
    run.write_files(tmp_path)
    assert ("use is unknown" in look_up_unused_index(tmp_path)) == (case == "state loss")


@pytest.mark.parametrize("has_later_run", [False, True])
@pytest.mark.parametrize("is_restored", [False, True])
def test_records_from_a_backup_make_the_use_unknown(tmp_path, is_restored, has_later_run):
    run = RecordedRun([32, 32], 8, window_steps=1).commit_windows(2)
    run.write_files(tmp_path)
    run.commit_windows()
    if not is_restored:
        run.write_files(tmp_path)
    if has_later_run:
        run.cluster.applied_index = 1  # It orders the runs.
        run = RecordedRun([32, 32], 8, previous=run).commit_windows(1)
        run.write_files(tmp_path)
    open_announced_worker(tmp_path, run).record_past_use(wire.PastUse(run.cluster.find_last_uses(0)))
    assert ("use is unknown" in look_up_unused_index(tmp_path)) == is_restored


@pytest.mark.parametrize("case", ["evaluation", "absence", "lost run"])
def test_only_a_run_with_the_client_needs_its_records(tmp_path, case):
    (first := RecordedRun([32], 8).commit_windows()).write_files(tmp_path)
    first.cluster.applied_index = 1  # It orders the runs.
    second = RecordedRun([32], 8, previous=first).commit_windows()
    second.state.settings = replace(second.state.settings, is_evaluation=case == "evaluation")
    if case == "absence":
        second.state.max_sample_counts.clear()
    first.cluster.applied_index = 2
    open_announced_worker(tmp_path, RecordedRun([32], 8, previous=second))
    assert ("use is unknown" in look_up_unused_index(tmp_path)) == (case == "lost run")


def test_records_after_a_state_loss_merge_with_the_former_ones(tmp_path):
    run = RecordedRun([32], 8, window_steps=1).commit_windows()
    records, run.records[0] = run.records[0][2:], run.records[0][:2]
    open_announced_worker(tmp_path, run)._records.append_record(*records)
    run.write_files(tmp_path)
    (run.get_run_directory(tmp_path, 0) / "lost-records").unlink()
    lookups = [find_sample_uses(str(index), tmp_path, tmp_path / "records/clinic-0") for index in range(32)]
    assert all(lookup.is_trained and not lookup.missing_files for lookup in lookups)


def test_record_of_a_discarded_attempt_does_not_replace_the_committed_one(tmp_path):
    run = RecordedRun([32], 8, window_steps=1).commit_windows(2)
    run.load_window()
    run.write_files(tmp_path)
    run.attempt += 1
    run.commit_windows(1)
    open_announced_worker(tmp_path, run).record_past_use(wire.PastUse(run.cluster.find_last_uses(0)))
    assert "use is unknown" in look_up_unused_index(tmp_path)


@pytest.mark.parametrize("lost_fraction", [0, 0.3, 0.7, 1])
def test_upload_records_from_a_backup_are_marked_as_incomplete(tmp_path, lost_fraction):
    run = build_stored_run(epochs=2)
    del run.uploads[0][round((1 - lost_fraction) * 2 / 3 * len(run.uploads[0])) if lost_fraction else 10**6 :]
    run.write_files(tmp_path)
    for name in ("clinic-0", "clinic-3", "clinic-4"):
        use = wire.PastUse(run.cluster.find_last_uses(run.names.index(name)))
        open_announced_worker(tmp_path, run, name).record_past_use(use)
        lookup = find_sample_uses("0", tmp_path, tmp_path / "records" / name)
        assert bool(lookup.incomplete_runs) == (name == "clinic-0" and lost_fraction > 0)


def test_client_that_was_offline_at_the_end_of_a_run_learns_of_its_use_in_the_next(tmp_path):
    def look_up_states():
        lookups = (
            find_sample_uses(str(index), tmp_path, tmp_path / "records" / "clinic-0") for index in indices
        )
        return {upload.state for lookup in lookups for upload in lookup.uploads if not upload.epoch}

    (first := build_stored_run()).write_files(tmp_path)
    indices = np.frombuffer(first.uploads[0][20].indices, "<u4").tolist()
    assert look_up_states() == {"untrained"}
    first.cluster.applied_index = 1  # It orders the runs.
    second = RecordedRun(first.sample_counts, 32, previous=first)
    for _ in range(2):
        open_announced_worker(tmp_path, second).record_past_use(
            wire.PastUse([], second.cluster.final_progress[0])
        )
    assert look_up_states() == {"trained"}
    assert len(list(first.get_run_directory(tmp_path, 0).glob("progress-*"))) == 1
    assert first.audit(tmp_path).passed


def test_progress_record_states_the_links_of_a_truncated_chain(tmp_path):
    run = build_stored_run()
    run.write_files(tmp_path)
    open_announced_worker(tmp_path, run).record_progress(RowProgress(run.state.step_count, 0, None, [], []))
    assert run.audit(tmp_path).passed
    run.chains[0] = bytes(run.links[:-LINK_BYTES])
    result = run.audit(tmp_path)
    assert (result.status, result.unverified_clients) == ("unverified", ["clinic-0"])


def test_denial_names_the_last_step_of_the_records(tmp_path):
    run = RecordedRun([32, 32], 8, window_steps=1).commit_windows(2)
    run.write_files(tmp_path)
    run.commit_windows()
    assert f"the records end at step 2 of run {run.run_id.hex()}" in look_up_unused_index(tmp_path)


@pytest.mark.parametrize("is_restored", [False, True])
def test_lookup_does_not_deny_the_use_of_a_substitute_that_a_backup_lacks(tmp_path, is_restored):
    run = RecordedRun([500, 300, 200], 8).commit_windows(2)
    run.load_window()
    backup = list(run.records[0])
    run.depart_client(2)
    run.attempt -= 1  # The attempt continues.
    run.commit_windows(1)
    before, after = (np.frombuffer(record.indices, "<u4") for record in run.records[0][-2:])
    run.records[0] = backup if is_restored else [*backup[:-1], run.records[0][-1]]
    run.write_files(tmp_path)
    open_announced_worker(tmp_path, run).record_past_use(wire.PastUse(run.cluster.find_last_uses(0)))
    lookup = find_sample_uses(str(np.setdiff1d(after, before)[0]), tmp_path, tmp_path / "records/clinic-0")
    assert (lookup.is_trained, "use is unknown" in format_lookup(lookup)) == (not is_restored, is_restored)


def test_superseded_upload_of_the_last_epoch_is_not_reported_as_unused(tmp_path):
    run = build_stored_run()
    uploads = [record for record in run.uploads[0] if record.epoch == 1]
    run.uploads[0][:0] = [replace(record, list_digest=bytes(32)) for record in uploads]
    index = str(run.get_order(0, run.state.epoch.allocations[0])[0])
    run.write_files(tmp_path)
    use = wire.PastUse([], run.state.build_final_progress(0))
    open_announced_worker(tmp_path, run).record_past_use(use)
    lookup = find_sample_uses(index, tmp_path, tmp_path / "records" / "clinic-0")
    states = {item.state for item in lookup.uploads if item.epoch == 1}
    assert states == {"trained"}


@pytest.mark.parametrize("has_returned", [False, True])
def test_successor_of_a_failed_trial_expects_records_only_of_its_own_members(has_returned):
    trial, feed = RecordedRun([40, 40], 8, window_steps=1).commit_windows(2), MembershipFeed()
    trial.depart_client(1)
    pipeline = replace(trial.pipeline, trial=True)
    trial.state.initialization = replace(trial.state.initialization, pipeline=pipeline)
    trial.append(plan_successor(trial.state, "the trial has failed"))
    successor = trial.cluster.run
    assert feed.take_update(successor).member_clients == []
    for client in range(1 + has_returned):
        trial.append(commands.RecordHoldings({client: 40}))
        assert feed.take_update(successor).member_clients == [client]
    assert sorted(MembershipFeed().take_update(successor).member_clients) == list(range(1 + has_returned))
    trial.cluster.past_runs.append(summarize_run(successor))
    expected = {0: successor.run_id, 1: successor.run_id if has_returned else trial.run_id}
    assert trial.cluster.find_last_training_runs() == expected


@pytest.mark.parametrize("is_complete", [False, True])
def test_merge_without_the_last_file_before_a_loss_makes_the_use_unknown(tmp_path, is_complete):
    run = RecordedRun([32], 8, window_steps=1).commit_windows(2)
    worker = open_announced_worker(tmp_path, run)
    worker.record_past_use(wire.PastUse(run.cluster.find_last_uses(0)))
    worker._records.append_record(*run.commit_windows().records[0][2:])
    del run.records[0][1 + is_complete :]
    run.write_files(tmp_path)
    directory = run.get_run_directory(tmp_path, 0)
    (directory / "lost-records").unlink()
    assert (directory / "samples-500000").exists()
    assert ("use is unknown" in look_up_unused_index(tmp_path)) != is_complete


@pytest.mark.parametrize("suffixed_name", ["progress-000000", "progress-000001"])
def test_merged_progress_file_with_a_suffix_keeps_the_answers(tmp_path, suffixed_name):
    indices = run_changing_epoch(tmp_path)
    expected = [look_up_index(tmp_path, index) for index in indices]
    (path,) = tmp_path.glob("records/*/progress-*")
    header, *records = map(encode_record, iterate_records(path.read_bytes()))
    path.write_bytes(b"".join([header, *records[1:]]))
    path.with_name(f"{suffixed_name}.old").write_bytes(header + records[0])
    assert [look_up_index(tmp_path, index) for index in indices] == expected
