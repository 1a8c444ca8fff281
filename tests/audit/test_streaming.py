"""The audit's result does not depend on its segments and buffers, and its memory not on the run's length."""

import errno
import tracemalloc

import numpy as np
import pytest

from gpsl.audit import spill
from gpsl.audit.checks import absence_statistics, span_statistics
from gpsl.audit.ledger_file import read_ledger
from gpsl.audit.replay import segments
from gpsl.audit.report.page import render_report
from gpsl.audit.run import audit_entries
from gpsl.errors import GpslError
from gpsl.sampling.draws import draw_block
from gpsl.storage import records
from tests.audit.calibration import build_honest_run
from tests.audit.recorded_run import RecordedRun, get_verdict


def minimize_buffers(monkeypatch, window_count=1, byte_count=700):
    monkeypatch.setattr(segments, "MAX_SEGMENT_WINDOWS", window_count)
    monkeypatch.setattr(spill, "BUFFER_BYTES", byte_count)
    monkeypatch.setattr(records, "BLOCK_BYTES", byte_count)


def audit_and_report(directory):
    result, history = audit_entries(read_ledger(directory / "ledger"), directory / "records")
    return result, render_report(result, history)


@pytest.mark.parametrize("seed", range(12))
def test_segments_do_not_change_the_result(tmp_path, monkeypatch, seed):
    run, generator = build_honest_run(seed), np.random.default_rng(seed)
    longest = max(run.records.values(), key=len)
    if seed % 2:
        del longest[len(longest) // 2 :]
    generator.shuffle(longest)
    run.write_files(tmp_path)
    expected = audit_and_report(tmp_path)
    minimize_buffers(monkeypatch, 1 + seed % 3)
    assert audit_and_report(tmp_path) == expected


def test_head_sample_that_a_later_segment_repeats_fails(tmp_path, monkeypatch):
    minimize_buffers(monkeypatch)
    run = RecordedRun([100], 8, window_steps=1, epochs=2).commit_windows()
    boundary, later = run.records[0][12], run.records[0][20]
    later.indices = boundary.indices[-4:] + later.indices[4:]
    assert (
        "of epoch 1 is in step 21 and in an earlier one" in get_verdict(run.audit(tmp_path), "P2").details[0]
    )


def test_memory_grows_by_less_than_100_bytes_a_step(tmp_path, monkeypatch):
    minimize_buffers(monkeypatch, 64, 2**13)
    monkeypatch.setattr(span_statistics, "_CHUNK_ROWS", 2**12)
    monkeypatch.setattr(absence_statistics, "_CHUNK_SLOTS", 2**12)
    monkeypatch.setattr("gpsl.ledger.chain.PAGE_LINKS", 64)
    # pathlib interns file names. A resize of the interpreter's table of interned strings allocates 7.7 MB.
    monkeypatch.setattr("sys.intern", str)
    peak_bytes = []
    for step_count in (1024, 4096):
        run = RecordedRun(
            [150_000] * 2, 64, window_steps=1, max_steps=step_count, draw=lambda *a: draw_block(*a)[:8192]
        )
        run.commit_windows().write_files(tmp_path)
        tracemalloc.start()
        try:
            assert audit_and_report(tmp_path)[0].passed
            peak_bytes.append(tracemalloc.get_traced_memory()[1])
        finally:
            tracemalloc.stop()
    assert peak_bytes[1] - peak_bytes[0] < 100 * (4096 - 1024)


def test_full_temporary_directory_is_named(monkeypatch):
    def raise_full_disk(**_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(spill.tempfile, "TemporaryFile", raise_full_disk)
    with pytest.raises(GpslError, match="No space left on device; set TMPDIR"):
        spill.SpillArray(np.uint8).append_items(bytes(spill.BUFFER_BYTES))
