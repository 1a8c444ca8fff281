"""The drop guard's limits, on the replicated state alone."""

import pytest

from gpsl.ledger import commands
from gpsl.replica.coordinator.membership.drop_guard import (
    check_departures,
    check_opening,
    check_unreadable_samples,
)
from tests.audit.recorded_run import RecordedRun

SAMPLE_COUNTS = [10_000, *[1000] * 9, *[20] * 30]
"""40 clients with 19,600 samples. The default limits are 2 clients and 980 samples."""


@pytest.fixture
def run():
    return RecordedRun(SAMPLE_COUNTS, batch_size=8, epochs=3)


@pytest.mark.parametrize(("clients", "is_held"), [([10, 11], False), ([10, 11, 12], True), ([1], True)])
def test_departures_count_as_clients_and_with_their_full_holdings(run, clients, is_held):
    run.commit_windows(100)
    assert bool(check_departures(run.state, clients)) == is_held


@pytest.mark.parametrize(
    ("reason", "is_held"),
    [(reason, reason in commands.GUARDED_REASONS) for reason in commands.DepartureReason.__args__],
)
def test_earlier_departures_count_in_later_epochs_unless_ordered_or_announced(run, reason, is_held):
    for client in (10, 11):
        run.depart_client(client, reason)
    sample_counts = {client: count for client, count in enumerate(SAMPLE_COUNTS) if client not in (10, 11)}
    assert check_opening(run.state, sample_counts, []) is None
    assert bool(check_opening(run.state, sample_counts | {12: 10}, [])) == is_held


@pytest.mark.parametrize(
    ("counts", "is_held"),
    [
        ({10: 5}, False),
        ({10: 6}, True),
        ({1: 50}, False),
        ({1: 51}, True),
        (dict.fromkeys(range(40), 5), False),
        ({0: 500} | dict.fromkeys(range(1, 10), 50) | dict.fromkeys(range(10, 40), 2), True),
    ],
)
def test_unreadable_samples_count_against_their_client_and_the_pool(run, counts, is_held):
    assert bool(check_unreadable_samples(run.state, 1, counts)) == is_held


def test_losses_of_different_kinds_add_up():
    run = RecordedRun([10_000, 300], batch_size=8)
    assert not check_unreadable_samples(run.state, 0, {0: 300}) and not check_departures(run.state, [1])
    run.drop_samples(0, list(range(300)))
    assert "600 of 10300 samples" in check_departures(run.state, [1]).reason


def test_list_that_shrinks_a_little_in_each_epoch_is_compared_with_its_largest_size():
    run = RecordedRun([1000], batch_size=8, window_steps=125, epochs=3).commit_windows(1)
    assert check_opening(run.state, {0: 960}, []) is None
    run.sample_counts = [960]
    run.commit_windows(1)
    assert check_opening(run.state, {0: 920}, []).missing_sample_counts == {0: 80}
    run.append(commands.AcceptLoss({0: 80}, {}))
    assert check_opening(run.state, {0: 920}, []) is None
    assert check_opening(run.state, {0: 800}, [])


def test_accepted_unreadable_samples_are_limited_to_their_count_in_later_epochs():
    run = RecordedRun([1000], batch_size=8, window_steps=125, epochs=3)
    run.append(commands.AcceptLoss({}, {0: 1000}))
    assert check_unreadable_samples(run.state, 0, {0: 900}) is None
    run.drop_samples(0, list(range(200)))
    run.commit_windows(2)
    assert check_unreadable_samples(run.state, 0, {0: 200}) is None
    assert check_unreadable_samples(run.state, 0, {0: 300})
    run.commit_windows(1)  # The storage was back for that whole epoch.
    assert check_unreadable_samples(run.state, 0, {0: 200})


def test_samples_that_enter_the_next_epoch_are_no_loss_of_the_current_one():
    run = RecordedRun([1000, 1000, 30], batch_size=64, window_steps=31, epochs=2).commit_windows(1)
    run.sample_counts = [1200, 1200, 300]
    run.open_epoch()
    assert check_unreadable_samples(run.state, 0, {0: 1}) is None
    assert check_unreadable_samples(run.state, 0, {0: 51})
    assert check_departures(run.state, [2]) is None


@pytest.mark.parametrize(("clients", "is_held"), [([10], False), ([10, 11, 12], True), ([1], True)])
def test_departure_before_the_first_epoch_counts_against_all_holdings(run, clients, is_held):
    run.state.epoch = None
    assert bool(check_departures(run.state, clients)) == is_held


@pytest.mark.parametrize(
    ("reason", "is_held"), [("no_contact", True), ("announced", False), ("accepted", False)]
)
def test_missed_samples_count_after_a_return_until_a_loss_is_accepted(reason, is_held):
    run = RecordedRun([9200, 400, 400], batch_size=8).commit_windows(1)
    run.depart_client(1, reason)
    assert run.commit_windows(150).readmit_client(1)
    assert not check_departures(run.state, [2]) and not check_unreadable_samples(run.state, 0, {0: 250})
    assert bool(check_unreadable_samples(run.state, 0, {0: 400})) == is_held
    run.append(commands.AcceptLoss({}, {}))
    assert not check_unreadable_samples(run.state, 0, {0: 400})


def test_departure_is_held_for_the_missed_samples_of_a_returned_client():
    run = RecordedRun([9200, 500, 300], batch_size=8).commit_windows(1)
    run.depart_client(1, "no_contact")
    assert run.commit_windows(150).readmit_client(1)
    run.append(commands.ChangeSettings({"max_drop_fraction": 0.03}))
    loss = check_departures(run.state, [2])
    assert "missed by returned clients" in loss.reason and loss.absent_clients == [2]
    run.append(commands.AcceptLoss({}, {}))
    assert check_departures(run.state, [2]) is None
