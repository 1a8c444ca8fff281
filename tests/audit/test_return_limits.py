"""The limits of overlapping returns and of repeated returns, which the audit checks too."""

import numpy as np
import pytest

from gpsl.audit.run import format_audit
from gpsl.replica.coordinator.membership import readmission
from gpsl.sampling import returns
from tests.audit.recorded_run import RecordedRun
from tests.audit.test_promises import assert_violation

SMALL_CLIENT, LARGE_CLIENT, WINDOW_ROWS = 0, 1, 64


def start_run(window_count=0, seed=0):
    """The large client's slots in the planned windows are about 2% of the later ones."""
    run = RecordedRun([40, 1200, 4000, 2760], 16, pipeline_depth=12, seed=seed)
    return run.commit_windows(window_count)


def depart_and_readmit_clients(run, clients):
    for client in clients:
        run.depart_client(client)
    return [run.readmit_client(client) for client in clients]


def test_second_of_two_returns_is_within_the_limit(tmp_path):
    run = start_run(2)
    depart_and_readmit_clients(run, [SMALL_CLIENT, LARGE_CLIENT])
    result = run.commit_windows().audit(tmp_path)
    assert result.passed and result.dropped_samples == 0, format_audit(result)


def test_audit_counts_the_slots_of_kept_windows(tmp_path):
    run = start_run(2)
    run.depart_client(LARGE_CLIENT)
    steps = run.state.list_planned_steps()
    run.change_membership(readmission._plan_return(run.state, LARGE_CLIENT, steps, run.append_block))
    assert_violation(run.commit_windows().audit(tmp_path), "P4", "over 1% of the remaining")


@pytest.mark.parametrize("missed_window_count", [0, 1])
def test_large_client_returns_into_kept_windows_unless_it_has_missed_a_slot(tmp_path, missed_window_count):
    run = start_run(2)
    depart_and_readmit_clients(run, [SMALL_CLIENT])
    run.depart_client(LARGE_CLIENT)
    run.commit_windows(missed_window_count).readmit_client(LARGE_CLIENT)
    result = run.commit_windows().audit(tmp_path)
    assert result.passed and bool(result.dropped_samples) == missed_window_count, format_audit(result)


def test_kept_windows_count_toward_the_total_of_returns():
    run, kept_steps = start_run(), []
    for _ in range(2):
        kept_steps.append(depart_and_readmit_clients(run, [SMALL_CLIENT])[0].planned_steps)
        run.commit_windows(12)
    assert kept_steps == [48, 0]  # 768 of 8,000 rows, and 768 of 7,232, would add up to 20.2%.


@pytest.mark.parametrize("remove_client", [RecordedRun.defer_client, RecordedRun.depart_client])
def test_audit_adds_up_the_deferrals_of_a_client(tmp_path, monkeypatch, remove_client):
    monkeypatch.setattr(returns, "MAX_TOTAL_FRACTION", 1.0)
    run = start_run()
    for _ in range(2):
        remove_client(run, SMALL_CLIENT)
        run.commit_windows(2).readmit_client(SMALL_CLIENT)
        run.commit_windows(12)
    assert_violation(run.audit(tmp_path), "P4", "deferrals of client 'clinic-0' add up to")


def run_with_outages(run, clients, probability, generator):
    """Depart `clients` at random, and readmit each at random."""
    state = run.state
    while state.get_remaining_samples() > 2 * WINDOW_ROWS:
        for client in clients:
            if client in state.departures:
                if generator.random() > probability:
                    run.readmit_client(client)
            elif generator.random() < probability:
                run.depart_client(client)
        run.commit_windows(1)
    run.commit_windows()


@pytest.mark.parametrize("seed", range(4))
def test_random_outages_keep_every_limit(tmp_path, seed):
    run = RecordedRun([40, 100, 200, 460, 1200, 6000], 16, pipeline_depth=2 + 3 * seed, seed=seed)
    run_with_outages(run, range(5), 0.1, np.random.default_rng(seed))
    result = run.audit(tmp_path)
    assert result.passed, format_audit(result)
    assert sum(drop.kind == "return" for drop in result.drops) > 10


def count_rows_after(run, client, step):
    return sum(len(record.indices) // 4 for record in run.records[client] if record.completed_steps >= step)


@pytest.mark.parametrize("misses_opening", [False, True])
@pytest.mark.parametrize(
    ("client", "window_count", "is_restored"),
    [(0, 10, True), (0, 35, False), (0, 70, False), (1, 1, True), (1, 12, False)],
    ids=["small", "share", "late", "large", "over 1%"],
)
def test_client_that_is_back_rejoins_with_a_bounded_share(
    tmp_path, client, window_count, is_restored, misses_opening
):
    run = RecordedRun([400, 4000, 35_600], 100, epochs=1 + misses_opening)
    if misses_opening:
        run.commit_windows(100).depart_client(client)
        run.open_epoch([client])
    else:
        run.depart_client(client)
    step = run.commit_windows(window_count).state.step_count
    if misses_opening:
        run.admit_client(client)
    assert run.readmit_client(client)
    result = run.commit_windows().audit(tmp_path)
    assert result.passed and (result.dropped_samples == 0) == is_restored, format_audit(result)
    assert result.epoch_losses == run.state.get_epoch_losses()
    share = count_rows_after(run, client, step) / (100 * (run.state.step_count - step))
    assert 0.8 < share / (run.sample_counts[client] / 40_000) < 1.25


def test_audit_rejects_a_return_that_raises_a_share_by_more_than_a_quarter(tmp_path, monkeypatch):
    monkeypatch.setattr(returns, "MAX_TOTAL_FRACTION", 1.0)
    run = RecordedRun([100, 39_900], 100)
    run.depart_client(0)
    run.commit_windows(50).readmit_client(0)
    assert_violation(run.commit_windows().audit(tmp_path), "P4", "client 'clinic-0' add up to")
