"""The audit of a client that enters an epoch after its opening."""

import numpy as np
import pytest

from gpsl.audit.replay import run_replay as replay
from gpsl.audit.run import format_audit
from gpsl.replica.coordinator.membership import readmission
from gpsl.sampling.draws import draw_admission_offsets
from tests.audit.recorded_run import RecordedRun
from tests.audit.test_promises import assert_violation


def open_epoch_without_client(sample_counts=(1500, 1500, 3380, 20)):
    run = RecordedRun(sample_counts, 32, epochs=2)
    run.depart_client(2)
    while run.state.get_remaining_samples() >= 32:
        run.commit_windows(1)
    run.open_epoch(absent_clients=[2])
    return run.commit_windows(3)


def admit_and_audit(run, directory):
    run.admit_client(2)
    while not run.readmit_client(2):
        run.commit_windows(1)
    return run.commit_windows().audit(directory)


@pytest.mark.parametrize("window_count", [0, 1])
def test_admission_after_a_departure_passes(tmp_path, window_count):
    run = open_epoch_without_client()
    run.depart_client(3)
    result = admit_and_audit(run.commit_windows(window_count), tmp_path)
    assert result.passed, format_audit(result)


def test_audit_derives_the_arguments_of_the_draw_after_a_return(tmp_path, monkeypatch):
    run, calls = open_epoch_without_client([40_000, 900, 300]), []
    run.depart_client(1)
    assert run.commit_windows(3).readmit_client(1).planned_slots
    monkeypatch.setattr(
        readmission, "draw_admission_offsets", lambda *a: calls.append(a[:2]) or draw_admission_offsets(*a)
    )
    monkeypatch.setattr(replay, "is_missed_count_plausible", lambda *a: calls.append(a[2:]))
    admit_and_audit(run, tmp_path)
    assert len(calls) == 2 and calls[0] == calls[1]


@pytest.mark.parametrize(
    ("change_offsets", "promise", "text"),
    [
        (lambda offsets: offsets[::2] // 2, "P4", "a uniform draw"),
        (lambda offsets: np.arange(3380), "P4", "a uniform draw"),
        (lambda offsets: np.arange(len(offsets)), "P5", "client 'clinic-2'"),
    ],
    ids=["too many missed", "none missed", "all first"],
)
def test_biased_admission_fails(tmp_path, monkeypatch, change_offsets, promise, text):
    monkeypatch.setattr(
        readmission, "draw_admission_offsets", lambda *a: change_offsets(draw_admission_offsets(*a))
    )
    assert_violation(admit_and_audit(open_epoch_without_client(), tmp_path), promise, text)


def test_second_admitted_client_gets_its_share_of_the_later_rows(tmp_path):
    run = RecordedRun([2000, 2000, 12_000, 2000], 32, epochs=2)
    for client in (2, 3):
        run.depart_client(client)
    while run.state.get_remaining_samples() >= 32:
        run.commit_windows(1)
    run.open_epoch(absent_clients=[2, 3])
    while run.state.epoch.index == 0 or run.state.get_remaining_samples() > 1000:
        run.commit_windows(1)
    for client in (2, 3):
        run.admit_client(client)
        assert run.readmit_client(client)
    counts = run.state.epoch.sampler.get_remaining_counts()
    assert counts[3] == pytest.approx(counts[:2].mean(), rel=0.15)
    result = run.commit_windows().audit(tmp_path)
    assert result.passed, format_audit(result)
