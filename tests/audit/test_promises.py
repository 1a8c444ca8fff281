"""The audit passes correct histories, and names the promise that a changed history breaks."""

import subprocess
import sys

import msgspec
import numpy as np
import pytest

from gpsl.audit import parallel
from gpsl.audit.checks import client_evidence
from gpsl.audit.ledger_file import read_ledger, write_ledger
from gpsl.audit.replay.history import extract_run
from gpsl.audit.result import Findings
from gpsl.audit.run import audit_run, format_audit
from gpsl.consensus.interface import Entry
from gpsl.errors import GpslError
from gpsl.ledger import commands
from gpsl.ledger.chain import LINK_BYTES, encode_link
from gpsl.sampling.draws import draw_block
from gpsl.settings import RunSettings
from tests.audit.recorded_run import RecordedRun, compute_digest, get_verdict
from tests.audit.test_streaming import minimize_buffers

COUNTS = [1500, 0, 1, 60, 700, 12, 300]


@pytest.fixture(autouse=True, params=[False, True], ids=["one_segment", "many_segments"])
def is_segmented(request, monkeypatch):
    if request.param:
        minimize_buffers(monkeypatch)
    return request.param


def start_run(**settings):
    return RecordedRun(COUNTS, 32, **settings)


def build_run(**settings):
    return start_run(**settings).commit_windows()


def assert_violation(result, promise, text):
    verdict = get_verdict(result, promise)
    assert not result.passed
    assert verdict.status == "failed"
    assert any(text in detail for detail in verdict.details), verdict.details


def find_entries(run, command_type):
    return [
        index
        for index, entry in enumerate(run.entries)
        if entry.payload and isinstance(commands.decode_record(entry.payload).command, command_type)
    ]


def replace_command(run, index, **changes):
    record = commands.decode_record(run.entries[index].payload)
    payload = commands.encode_record(msgspec.structs.replace(record.command, **changes), record.time)
    run.entries[index] = msgspec.structs.replace(run.entries[index], payload=payload)


def erase_entry(run, index):
    run.entries[index] = msgspec.structs.replace(run.entries[index], payload=b"")


def remove_last_row(record):
    """Return the row's encoded offset."""
    offset = record.offsets[-4:]
    record.offsets, record.indices, record.labels = (
        record.offsets[:-4],
        record.indices[:-4],
        record.labels[:-8],
    )
    epoch, digest, row_count = record.segments[-1]
    record.segments[-1] = (epoch, digest, row_count - 1)
    return offset


def append_forked_link(links, weights_digest):
    return links + encode_link(links[-32:], 10**6, 1, weights_digest, bytes(32))


def test_departures_returns_and_unreadable_samples_are_accounted(tmp_path):
    run = start_run(epochs=2).commit_windows(2)
    run.load_window()
    run.depart_client(3, "no_contact")
    run.commit_windows(2)
    run.drop_samples(0, [400, 401])
    run.readmit_client(3)
    run.commit_windows(3)
    lost_samples = int(run.state.epoch.sampler.get_remaining_counts()[4])
    run.depart_client(4)
    result = run.commit_windows().audit(tmp_path)

    assert result.passed and result.is_finished
    assert [(drop.kind, drop.client, drop.step) for drop in result.drops[:4]] == [
        ("departure", "clinic-3", 8),
        ("unreadable", "clinic-0", 16),
        ("return", "clinic-3", 16),
        ("departure", "clinic-4", 28),
    ]
    assert result.dropped_samples == lost_samples + 2
    assert result.epoch_losses == run.state.get_epoch_losses()
    assert [(epoch.used + epoch.dropped, epoch.is_closed) for epoch in result.epochs[:2]] == [
        (2573, True)
    ] * 2
    assert [decile.dropped for decile in result.deciles] == [0, 0, 0, 0, lost_samples, 2]
    assert "departure (no_contact), client 'clinic-3'" in format_audit(result)


def test_epochs_that_a_client_misses_or_shrinks_in_are_reported_against_its_holdings(tmp_path):
    run = RecordedRun([100, 300, 400], batch_size=8, window_steps=200, epochs=3).commit_windows(1)
    run.depart_client(0)
    run.open_epoch(absent_clients=[0])
    run.commit_windows(1)
    run.sample_counts[2] = 200
    run.open_epoch(absent_clients=[0])
    run.commit_windows(2)
    result = run.audit(tmp_path)

    assert result.passed and result.epoch_losses == run.state.get_epoch_losses()
    assert [(epoch.registered, epoch.dropped) for epoch in result.epochs] == [
        (800, 0),
        (800, 100),
        (800, 300),
    ]
    assert result.dropped_samples == 400
    assert (
        "epoch index 2 lacks 300 of 800 registered samples (37.5%); "
        "by client size decile (1 is the smallest): 2: 100%, 9: 50%"
    ) in format_audit(result)


def test_class_that_becomes_unreadable_in_mid_epoch_passes(tmp_path):
    """Client 0 loses the storage of its odd samples, which are all of class 1."""
    run = RecordedRun(
        [20_000, 20_000], 64, get_labels=lambda client, indices: indices.astype("<i8") % 2 * (1 - client)
    )
    run.commit_windows(60)
    order = run.get_order(0, run.state.epoch.allocations[0])
    unused_positions = range(run.state.epoch.sampler.positions[0], len(order))
    run.drop_samples(0, [position for position in unused_positions if order[position] % 2])
    result = run.commit_windows().audit(tmp_path)
    assert result.passed, format_audit(result)
    assert any(entry.family == "class" for entry in result.statistics)


def test_run_whose_clients_all_departed_is_unfinished(tmp_path):
    run = RecordedRun([100, 300], batch_size=8).commit_windows(2)
    run.depart_client(0)
    run.depart_client(1)
    assert not run.state.is_finished and not run.audit(tmp_path).is_finished


def test_several_processes_give_the_same_result(tmp_path, monkeypatch, is_segmented):
    if is_segmented:
        minimize_buffers(monkeypatch, 50)
    run = RecordedRun([40] * 100, batch_size=8).commit_windows()
    remove_last_row(run.records[3][0])
    run.records[70][0].weights_version += 1
    del run.records[99]
    expected = run.audit(tmp_path)
    assert (expected.status, expected.unverified_clients) == ("failed", ["clinic-3", "clinic-99"])
    monkeypatch.setattr(parallel, "MIN_PARALLEL_ROWS", 0)
    monkeypatch.setattr(client_evidence, "ROWS_PER_JOB", 50)
    monkeypatch.setattr(parallel, "count_usable_cores", lambda: 2)
    assert run.audit(tmp_path) == expected


def test_overlapping_returns_across_many_blocks_pass(tmp_path):
    def draw_short_block(*arguments):
        return draw_block(*arguments)[:100]

    run = RecordedRun([9000, 300, 300, 300], 16, draw=draw_short_block)
    for client in [1, 2, 3, 1, 3, 2]:
        run.depart_client(client)
        run.commit_windows(10)
        run.readmit_client(client)
    result = run.commit_windows().audit(tmp_path)
    assert result.passed and result.dropped_samples == 0


def test_a_departure_voids_the_boundary_step(tmp_path):
    run = start_run(window_steps=80).commit_windows(1)
    run.open_epoch()
    run.load_window()
    run.depart_client(0)
    run.open_epoch(absent_clients=[0])
    result = run.commit_windows().audit(tmp_path)
    assert result.passed and result.committed_steps == 81 and result.dropped_samples > 0
    assert [epoch.absent_clients for epoch in result.epochs] == [[], ["clinic-0"]]


def test_duplicate_records_and_chains_of_other_lengths_pass(tmp_path):
    run = start_run().commit_windows(5)
    ledger_copy = list(run.entries)
    run.commit_windows(5)
    run.entries = ledger_copy
    run.records[0] += run.records[0]
    run.chains[4] = run.links[:-7]
    result = run.audit(tmp_path)
    assert result.passed and not result.is_finished and result.committed_steps == 20


def test_each_run_of_a_ledger_is_audited_by_id(tmp_path):
    first = build_run(max_steps=10)
    first.write_files(tmp_path)
    assert build_run(previous=first).audit(tmp_path).committed_steps == 81
    result = audit_run(tmp_path / "ledger", tmp_path / "records", first.run_id)
    assert result.passed and result.is_finished and result.committed_steps == 10
    with pytest.raises(GpslError, match="no run 00"):
        audit_run(tmp_path / "ledger", tmp_path / "records", b"\0")


def test_run_id_prefix_must_match_one_run():
    run_ids = [b"\xab" + bytes([index]) * 15 for index in (0x10, 0x20)]
    payloads = [commands.encode_record(commands.StartRun(run_id, RunSettings()), 0) for run_id in run_ids]
    entries = [Entry(index + 1, 1, payload) for index, payload in enumerate(payloads)]
    assert [extract_run(entries, prefix, Findings()).start.run_id for prefix in ("ab1", "ab2")] == run_ids
    with pytest.raises(GpslError, match="several runs start with ab"):
        extract_run(entries, "ab", Findings())


@pytest.mark.parametrize("lost_record_count", [1, 1000])
def test_missing_records_leave_the_client_unverified(tmp_path, lost_record_count):
    run = build_run()
    del run.records[4][:lost_record_count]
    result = run.audit(tmp_path)
    assert not result.passed and result.unverified_clients == ["clinic-4"]
    assert {verdict.status for verdict in result.verdicts} == {"unverified"}
    assert "'clinic-4'" in format_audit(result)


def test_a_run_without_steps_is_unverified(tmp_path):
    assert start_run().audit(tmp_path).status == "unverified"


def test_repeated_sample_fails(tmp_path, is_segmented):
    run = build_run()
    first, second = run.records[0][:2]
    second.indices = first.indices[:4] + second.indices[4:]
    text = "is in step 5 and in an earlier one" if is_segmented else "is in steps 1 and 5"
    assert_violation(run.audit(tmp_path), "P2", text)


def test_repeated_sample_within_a_step_fails(tmp_path):
    run = build_run()
    record = run.records[0][0]
    record.indices = record.indices[:4] * 2 + record.indices[8:]
    assert_violation(run.audit(tmp_path), "P1", "step 1 has a sample of client 'clinic-0' twice")


def test_head_that_repeats_the_tail_fails(tmp_path):
    run = build_run()
    record = run.records[0][-1]
    assert len(record.segments) == 2
    record.indices = record.indices[:-4] + record.indices[:4]
    assert_violation(run.audit(tmp_path), "P1", "repeats a sample of its tail")


def test_unregistered_sample_fails(tmp_path):
    run = build_run()
    run.records[2][0].indices = np.uint32(1).tobytes()
    assert_violation(run.audit(tmp_path), "P2", "unregistered sample")


def test_uncommitted_sample_list_fails(tmp_path):
    run = build_run()
    run.records[2][0].segments = [(0, bytes(32), 1)]
    assert_violation(run.audit(tmp_path), "P2", "sample list that it did not commit")


def test_retry_with_other_samples_fails(tmp_path):
    run = build_run()
    first = run.records[0][0]
    run.records[0].append(msgspec.structs.replace(first, indices=first.indices[4:] + first.indices[:4]))
    assert_violation(run.audit(tmp_path), "P1", "two different sets of samples")


def test_short_batch_fails(tmp_path):
    run = build_run()
    remove_last_row(run.records[0][2])
    assert_violation(run.audit(tmp_path), "P1", "left 1 of its slots unfilled, first in step 12")


def test_short_boundary_step_fails(tmp_path):
    run = build_run()
    replace_command(run, find_entries(run, commands.OpenEpoch)[1], head_slots=bytes(2 * 18))
    assert_violation(run.audit(tmp_path), "P1", "13 tail and 18 head samples")


def test_slot_filled_by_another_client_fails(tmp_path):
    run = build_run()
    first, second = run.records[0][0], run.records[4][0]
    first.offsets, second.offsets = (
        second.offsets[:4] + first.offsets[4:],
        first.offsets[:4] + second.offsets[4:],
    )
    assert_violation(run.audit(tmp_path), "P4", "slots that the logged draws give to other clients")


def test_gap_in_a_chain_fails(tmp_path):
    run = build_run()
    run.chains[0] = run.links[: 3 * LINK_BYTES] + run.links[4 * LINK_BYTES :]
    assert_violation(run.audit(tmp_path), "P3", "'clinic-0' differs from the ledger's at link 3")


def test_gap_in_the_committed_windows_fails(tmp_path):
    run = build_run()
    erase_entry(run, find_entries(run, commands.CommitWindow)[3])
    assert_violation(run.audit(tmp_path), "P3", "expected window 3")


def test_gap_in_the_log_fails(tmp_path):
    run = build_run()
    del run.entries[0]
    assert_violation(run.audit(tmp_path), "P3", "ledger entry 2")


def test_forked_chain_fails(tmp_path):
    run = build_run()
    run.chains[3] = append_forked_link(run.links[: 5 * LINK_BYTES], compute_digest("fork"))
    assert_violation(run.audit(tmp_path), "P3", "'clinic-3' differs from the ledger's at link 5")


def test_fork_after_the_ledger_copy_fails(tmp_path):
    run = start_run().commit_windows(5)
    run.chains = {client: append_forked_link(run.links, compute_digest(client)) for client in (0, 3)}
    assert_violation(run.audit(tmp_path), "P3", "differs from another client's at link 6")


def test_commit_that_a_finished_ledger_lacks_fails(tmp_path):
    run = build_run()
    run.chains[0] = append_forked_link(run.links, compute_digest("lost"))
    assert_violation(run.audit(tmp_path), "P3", "1 commits after the last one")


@pytest.mark.parametrize(
    ("changes", "text"),
    [
        ({"link_count": 4}, "version 4 before its commit"),
        ({"weights_digest": bytes(32)}, "other weights than the committed ones"),
        ({"weights_version": 3, "weights_digest": compute_digest(3)}, "instead of version 4"),
    ],
)
def test_uncommitted_weights_fail_in_an_obsolete_attempt_too(tmp_path, changes, text):
    run = build_run()
    run.records[0].append(msgspec.structs.replace(run.records[0][5], attempt=0, **changes))
    assert_violation(run.audit(tmp_path), "P3", text)


def swap_two_batches(undrawn_counts, seed, epoch, block):
    slots = draw_block(undrawn_counts, seed, epoch, block)
    slots[:64] = np.roll(slots[:64], 32)
    return slots


def build_run_with_numpy(version, **settings):
    run = start_run(epochs=2, **settings)
    run.append(commands.RecordBuild(0, 0, commands.Build("1", "2", "x86", True, "cpu", {"numpy": version})))
    return run.commit_windows()


def test_logged_draw_with_two_swapped_batches_fails(tmp_path):
    result = build_run_with_numpy(np.__version__, draw=swap_two_batches).audit(tmp_path)
    assert_violation(result, "P5", "block 0 of epoch 0 is not the draw that the seed determines")


@pytest.mark.parametrize(
    ("version", "draw", "has_note"),
    [(np.__version__, draw_block, False), ("1.0", draw_block, False), ("1.0", swap_two_batches, True)],
)
def test_only_the_leaders_numpy_version_can_refute_a_draw(tmp_path, version, draw, has_note):
    result = build_run_with_numpy(version, draw=draw).audit(tmp_path)
    assert result.passed
    assert ("does not repeat the logged draws" in str(get_verdict(result, "P5").details)) == has_note


def test_window_before_its_block_fails(tmp_path):
    run = build_run()
    index = find_entries(run, commands.DrawBlock)[0]
    block, window = run.entries[index : index + 2]
    run.entries[index : index + 2] = (
        Entry(1, block.index, window.payload),
        Entry(1, window.index, block.payload),
    )
    assert_violation(run.audit(tmp_path), "P4", "before block 0 of epoch 0 is logged")


@pytest.mark.parametrize("command_type", [commands.DepartClients, commands.DropSamples])
def test_silent_drop_fails(tmp_path, command_type):
    run = start_run().commit_windows(3)
    run.depart_client(3)
    run.drop_samples(0, [1000])
    run.commit_windows()
    erase_entry(run, find_entries(run, command_type)[0])
    result = run.audit(tmp_path)
    assert_violation(result, "P4", "neither used nor dropped on record")
    assert_violation(result, "P4", "other samples than the logged draws name")
    assert get_verdict(result, "P2").status == "failed"


def test_understated_drop_fails(tmp_path):
    run = start_run().commit_windows(3)
    run.change_membership(commands.DepartClients([commands.Departure(4, "announced", 12, 5, True)]))
    assert_violation(run.commit_windows().audit(tmp_path), "P4", "records 5 dropped samples")


def test_client_omitted_from_an_epoch_fails(tmp_path):
    run = start_run(window_steps=80, epochs=2).commit_windows(1)
    run.open_epoch(absent_clients=[5])
    assert_violation(run.commit_windows().audit(tmp_path), "P4", "omits 'clinic-5' without a departure")


def test_client_that_a_restored_revocation_excludes_may_be_omitted(tmp_path):
    run = start_run(window_steps=80, epochs=2).commit_windows(1)
    run.append(commands.RestoreRevocations([], [5]))
    run.open_epoch(absent_clients=[5])
    assert get_verdict(run.commit_windows().audit(tmp_path), "P4").status == "passed"


def test_return_with_too_many_skipped_slots_fails(tmp_path):
    run = start_run()
    run.depart_client(4)
    run.commit_windows(3)
    run.drop_missed_samples = lambda _: None
    run.readmit_client(4)
    assert_violation(run.commit_windows().audit(tmp_path), "P4", "over 1% of the remaining")


def test_ledger_file_round_trips_and_detects_damage(tmp_path):
    entries, path = [Entry(1, 1, b""), Entry(2, 2, b"payload", (b"a",), (b"b",))], tmp_path / "ledger"
    write_ledger(path, entries)
    assert list(read_ledger(path)) == entries
    content = path.read_bytes()
    for damaged in (content[:-8], content.replace(b"payload", b"Payload"), content.replace(b"-1\n", b"-2\n")):
        path.write_bytes(damaged)
        with pytest.raises(GpslError, match=r"truncated or corrupt|not a ledger file"):
            list(read_ledger(path))


def test_audit_does_not_import_the_code_that_it_checks():
    code = "import sys, gpsl.audit.run, gpsl.audit.report.page; print(*sys.modules)"
    modules = subprocess.run(
        [sys.executable, "-c", code], capture_output=True, text=True, check=True
    ).stdout.split()
    assert {"torch", "gpsl.sampling", "gpsl.ledger.run_state", "gpsl.ledger.state"}.isdisjoint(modules)


def test_stopped_run_is_not_called_finished(tmp_path, tmp_path_factory):
    run = build_run(max_steps=10)
    assert "10 steps, finished" in format_audit(run.audit(tmp_path))
    run.append(commands.ContinueRun(b"id", 1, 20, 20, 1.0, False))
    run.append(commands.StopRun())
    assert "10 steps, stopped" in format_audit(run.audit(tmp_path_factory.mktemp("stopped")))


def test_run_that_was_stopped_after_its_end_is_finished(tmp_path):
    run = build_run(max_steps=10)
    run.append(commands.StopRun())
    assert "10 steps, finished" in format_audit(run.audit(tmp_path))


def test_large_clients_are_read_in_separate_jobs():
    row_counts = [0, 100_000, 100_000, 3_000_000, 3_000_000, 10, 0]
    assert client_evidence.divide_clients(row_counts) == [range(4), range(4, 5), range(5, 7)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="NumPy's draws may differ between its versions")
def test_swapped_batches_fail_with_another_numpy_version(tmp_path):
    assert not build_run_with_numpy("1.0", draw=swap_two_batches).audit(tmp_path).passed
