import pytest

from tests.simulations.consensus import planted_bugs
from tests.simulations.consensus.checker import CHANGE_KINDS, SafetyViolation
from tests.simulations.consensus.simulation import (
    run_backfill_seed,
    run_change_seed,
    run_host_seed,
    run_read_error_seed,
    run_seed,
    run_staging_seed,
)


@pytest.mark.parametrize(
    "first_seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in (25, 50, 75))]
)
def test_random_faults_break_neither_safety_nor_liveness(first_seed):
    for seed in range(first_seed, first_seed + 25):
        assert run_seed(seed).committed_entries


def test_random_faults_break_nothing_while_blobs_are_staged():
    for seed in range(8):
        assert run_staging_seed(seed).committed_entries


def test_random_faults_break_nothing_while_followers_skip_entries(caplog):
    for seed in range(20):
        assert run_backfill_seed(seed).committed_entries
    assert "skipping log entries" in caplog.text


@pytest.mark.slow
@pytest.mark.parametrize("plant_bug", [planted_bugs.assume_other_holders, planted_bugs.recover_without_blobs])
def test_counting_copies_detects_a_planted_bug(plant_bug, monkeypatch):
    plant_bug(monkeypatch)
    with pytest.raises(SafetyViolation, match="replicas hold"):
        for seed in range(2000):
            run_backfill_seed(seed)


def test_read_errors_break_neither_safety_nor_liveness():
    for seed in range(20):
        assert run_read_error_seed(seed).committed_entries


def test_replaced_hosts_break_neither_safety_nor_liveness():
    for seed in range(20):
        assert run_host_seed(seed).committed_entries


@pytest.mark.slow
def test_replaced_hosts_detect_a_missing_fence(monkeypatch):
    planted_bugs.admit_earlier_incarnations(monkeypatch)
    with pytest.raises(SafetyViolation):
        for seed in range(500):
            run_host_seed(seed)


def test_random_faults_break_nothing_while_the_replicas_change():
    assert {kind for seed in range(24) for kind in run_change_seed(seed).count_changes()} == {*CHANGE_KINDS}


@pytest.mark.slow
@pytest.mark.parametrize(
    "plant_bug",
    [
        planted_bugs.count_learners,
        planted_bugs.skip_joint_consensus,
        planted_bugs.poll_only_the_new_voters,
        planted_bugs.forget_replicas_at_restart,
    ],
)
def test_replica_changes_detect_a_planted_bug(plant_bug, monkeypatch):
    plant_bug(monkeypatch)
    with pytest.raises(AssertionError):
        for seed in range(500):
            run_change_seed(seed)


def test_a_seed_replays_exactly(capsys):
    results = [(run_seed(7, is_tracing=True).committed_entries, capsys.readouterr().out) for _ in range(2)]
    assert results[0] == results[1]


@pytest.mark.slow
@pytest.mark.parametrize(
    "plant_bug",
    [
        planted_bugs.acknowledge_before_log_fsync,
        planted_bugs.acknowledge_before_blob_write,
        planted_bugs.skip_blob_directory_fsync,
        planted_bugs.skip_pack_directory_fsync,
        planted_bugs.discard_records_behind_a_gap,
        planted_bugs.skip_recovery,
        planted_bugs.confirm_reads_without_a_majority,
    ],
)
def test_random_faults_detect_a_planted_bug(plant_bug, monkeypatch):
    plant_bug(monkeypatch)
    with pytest.raises(AssertionError):
        for seed in range(2000):
            run_seed(seed)
