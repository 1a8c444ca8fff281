"""Departures, returns, outages, unreadable samples and changed sample lists on real processes."""

import json

import pytest

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.sampling import iterate_batches
from tests.end_to_end.cluster import BATCH_SIZE, CLIENT_COUNT, SAMPLE_COUNTS, assert_same_result

RANDOM_TASK = {"is_random": True, "optimizer": "adamw", "scheduler": "cosine"}
DEPARTURE_TIMEOUT_S = 4


def depart_client(cluster, client):
    cluster.act_on_clients("depart", [client])
    status = cluster.wait_until(lambda status: str(client) in [d.client for d in status.run.departures])
    return next(d for d in status.run.departures if d.client == str(client))


def assert_complete(result, epoch, clients, sample_counts=SAMPLE_COUNTS):
    for client in clients:
        assert result.list_indices(epoch, client) == list(range(sample_counts[client]))


@pytest.mark.slow
def test_departure_drops_only_that_client_and_is_independent_of_restarts(cluster):
    results = []
    for restarted_clients in ([], [0, 2]):
        cluster.act_on_clients("start", [1])
        cluster.start_run(RANDOM_TASK, pause_step=10, epochs=2)
        departure = depart_client(cluster, 1)
        cluster.resume_run(30)
        cluster.act_on_clients("start", restarted_clients)
        cluster.resume_run()
        results.append(result := cluster.finish_run())
        assert (departure.reason, departure.step) == ("announced", 10)
        assert len(result.list_indices(0, 1)) + departure.dropped_samples == SAMPLE_COUNTS[1]
        assert [epoch.dropped for epoch in result.audit.epochs[:2]] == [
            departure.dropped_samples,
            SAMPLE_COUNTS[1],
        ]
        assert departure.dropped_samples > 0
        assert not any(client == 1 for step in result.steps[10:] for _, client, _ in step)
        for epoch in (0, 1):
            assert_complete(result, epoch, [0, 2, 3, 4, 5])
    assert_same_result(*results)


def test_return_within_one_percent_restores_every_sample(cluster):
    sample_counts = [1200, 100, 300, 0, 0, 0]
    cluster.start_run({"sample_counts": sample_counts}, pause_step=10, window_steps=10)
    depart_client(cluster, 1)
    cluster.resume_run(20)
    cluster.act_on_clients("start", [1])
    assert cluster.wait_until(lambda status: not status.run.departures).run.dropped_samples == 0
    cluster.resume_run()
    result = cluster.finish_run()
    (readmission,) = result.list_commands(commands.ReadmitClient)
    assert readmission.offsets
    assert_complete(result, 0, range(CLIENT_COUNT), sample_counts)


def test_return_beyond_one_percent_drops_only_the_missed_samples(cluster):
    cluster.start_run(pause_step=4, epochs=2)
    departure = depart_client(cluster, 1)
    cluster.resume_run(20)
    cluster.act_on_clients("start", [1])
    cluster.wait_until(lambda status: not status.run.departures)
    cluster.resume_run()
    result = cluster.finish_run()
    (drop,), (readmission,) = map(result.list_commands, (commands.DropMissedSamples, commands.ReadmitClient))
    assert not readmission.offsets
    assert 0 < result.audit.dropped_samples == drop.sample_count < departure.dropped_samples
    assert len(result.list_indices(0, 1)) == SAMPLE_COUNTS[1] - drop.sample_count
    assert_complete(result, 1, range(CLIENT_COUNT))


@pytest.mark.slow
@pytest.mark.parametrize("pause_step", [48, 50, 51])
def test_departure_of_the_largest_client_around_the_boundary_step(cluster, pause_step):
    cluster.start_run(pause_step=pause_step, epochs=2)
    depart_client(cluster, 0)
    cluster.resume_run()
    result = cluster.finish_run()
    assert not any(client == 0 for step in result.steps[pause_step:] for _, client, _ in step)
    for epoch in (0, 1):
        assert_complete(result, epoch, range(1, CLIENT_COUNT))


def test_pool_below_the_batch_size_waits_and_continues_after_a_return(cluster):
    sample_counts = [61, 3, 2, 0, 0, 0]
    cluster.start_run({"sample_counts": sample_counts}, pause_step=2, epochs=2)
    depart_client(cluster, 0)
    cluster.resume_run()
    status = cluster.wait_until(lambda status: status.leader.blocked_reason)
    assert "5 samples, too few for batch_size = 8" in status.leader.blocked_reason
    assert status.run.committed_steps == 2
    cluster.act_on_clients("start", [0])
    assert_complete(cluster.finish_run(), 1, range(CLIENT_COUNT), sample_counts)


@pytest.mark.slow
def test_outage_shorter_than_the_timeout_delays_and_names_the_clients(cluster):
    expected = cluster.train(RANDOM_TASK)
    cluster.start_run(RANDOM_TASK, pause_step=10, cluster={"departure_timeout_s": 24, "max_drop_fraction": 1})
    with cluster.freeze_clients([1, 2, 3]):
        cluster.resume_run()
        status = cluster.wait_until(lambda s: s.leader.awaited and s.leader.awaited[0].waiting_s > 2)
        assert {awaited.client for awaited in status.leader.awaited} <= {"1", "2", "3"}
        assert status.run.committed_steps == 10
    result = cluster.finish_run()
    assert not result.list_departures()
    assert_same_result(result, expected)


@pytest.mark.slow
@pytest.mark.parametrize("resolution", ["return", "operator_drop"])
def test_long_outage_of_the_smallest_clients_trips_the_drop_guard(cluster, resolution):
    """The two clients hold under 5% of the samples, and go silent at different times."""
    sample_counts = [240, 60, 50, 40, 9, 8]
    settings = {"departure_timeout_s": DEPARTURE_TIMEOUT_S}
    cluster.clock.allow_timeouts()
    cluster.start_run({"sample_counts": sample_counts}, pause_step=2, cluster=settings)
    with cluster.freeze_clients([4]):
        cluster.resume_run()
        cluster.sleep(DEPARTURE_TIMEOUT_S / 8)
        with cluster.freeze_clients([5]):
            cluster.clock.allow_timeouts(no_contact=[4, 5])
            status = cluster.wait_until(lambda s: len(s.leader.timed_out_clients) == 2 or s.run.departures)
            assert not status.run.departures
            assert status.leader.timed_out_clients == ["4", "5"]
            assert "drop guard: 2 of 6 clients with 17 of 407 samples" in status.leader.blocked_reason
            if resolution == "operator_drop":
                cluster.call_leader(api.DropClients(["4", "5"]))
            cluster.clock.allow_timeouts()
    result = cluster.finish_run()
    departures = [(departure.client, departure.reason) for departure in result.list_departures()]
    assert departures == ([] if resolution == "return" else [(4, "operator"), (5, "operator")])
    assert len(result.list_indices(0, 4) + result.list_indices(0, 5)) + result.audit.dropped_samples == 17
    assert_complete(result, 0, range(4), sample_counts)


def test_nobody_is_dropped_when_an_outage_that_tripped_the_guard_ends_gradually(cluster):
    settings = {"departure_timeout_s": DEPARTURE_TIMEOUT_S}
    cluster.clock.allow_timeouts()
    cluster.start_run({"sample_counts": [240, 60, 50, 40, 9, 8]}, pause_step=2, cluster=settings)
    with cluster.freeze_clients([4]):
        with cluster.freeze_clients([5]):
            cluster.clock.allow_timeouts(no_contact=[4, 5])
            cluster.resume_run()
            cluster.wait_until(lambda status: len(status.leader.timed_out_clients) == 2)
            cluster.clock.allow_timeouts()
        cluster.wait_until(lambda status: not status.leader.blocked_reason)
    assert not cluster.finish_run().list_departures()


@pytest.mark.slow
def test_one_small_silent_client_departs_after_the_timeout(cluster):
    cluster.clock.allow_timeouts()
    cluster.start_run(pause_step=2, cluster={"departure_timeout_s": DEPARTURE_TIMEOUT_S})
    cluster.act_on_clients("kill", [4])
    cluster.clock.allow_timeouts(no_contact=[4])
    cluster.resume_run()
    result = cluster.finish_run()
    (departure,) = result.list_departures()
    assert (departure.client, departure.reason) == (4, "no_contact")
    assert len(result.list_indices(0, 4)) + departure.dropped_samples == SAMPLE_COUNTS[4]
    assert_complete(result, 0, [0, 1, 2, 3, 5])


@pytest.mark.parametrize(
    "rows",
    [
        [(0, 0), (20, 3), (20, 4), (49, 7)],
        pytest.param([(50, 0)], marks=pytest.mark.slow),
        pytest.param([(50, 7)], marks=pytest.mark.slow),
        [(50, 1), (50, 5)],
        pytest.param([(50, 0), (50, 1), (50, 2)], marks=pytest.mark.slow),
    ],
    ids=["full_steps", "tail", "head", "tail_and_head", "whole_tail"],
)
def test_unreadable_sample_costs_one_sample_in_each_epoch(cluster, rows):
    """`rows` are step and row indices of the undisturbed run, whose boundary step has a tail of 3 rows."""
    batches = list(iterate_batches(SAMPLE_COUNTS, BATCH_SIZE, epochs=2))
    assert batches[50].epochs.tolist() == [0] * 3 + [1] * 5
    unreadable = {}
    for step, row in rows:
        unreadable.setdefault(str(batches[step].clients[row]), []).append(int(batches[step].indices[row]))
    result = cluster.train({"unreadable": unreadable}, epochs=2)
    assert result.audit.dropped_samples == 2 * len(rows)
    assert not result.list_departures()
    assert "private-file" not in repr(result.commands[1:])
    for client, count in enumerate(SAMPLE_COUNTS):
        expected = [index for index in range(count) if index not in unreadable.get(str(client), ())]
        assert result.list_indices(0, client) == result.list_indices(1, client) == expected


@pytest.fixture
def overrides_path(tmp_path):
    path = tmp_path / "overrides.json"
    path.write_text("{}")
    return path


def test_sample_that_becomes_unreadable_in_the_head_is_replaced(cluster, overrides_path):
    cluster.start_run({"overrides_path": str(overrides_path)}, pause_step=10, epochs=2)
    boundary = list(iterate_batches(SAMPLE_COUNTS, BATCH_SIZE, epochs=2))[50]
    client, index = int(boundary.clients[-1]), int(boundary.indices[-1])
    overrides_path.write_text(json.dumps({"unreadable": {client: [index]}}))
    cluster.resume_run()
    result = cluster.finish_run()
    assert [void.client for void in result.list_commands(commands.VoidOpening)] == [client]
    assert_complete(result, 0, range(CLIENT_COUNT))
    assert result.list_indices(1, client) == [i for i in range(SAMPLE_COUNTS[client]) if i != index]
    assert result.audit.dropped_samples == 1


@pytest.mark.parametrize("defect", ["unreadable", pytest.param("non_finite", marks=pytest.mark.slow)])
def test_client_whose_only_sample_is_unreadable_costs_that_sample(cluster, defect):
    cluster.start_run({defect: {"0": [17], "5": [0]}}, epochs=2)
    status = cluster.wait_until(lambda s: s.leader.client_problems or s.run.phase == "finished")
    assert not status.leader.client_problems
    result = cluster.finish_run()
    assert result.audit.dropped_samples == 4
    assert_complete(result, 1, range(1, 5))


@pytest.mark.parametrize("has_ids", [pytest.param(False, marks=pytest.mark.slow), True])
def test_added_samples_enter_at_the_next_epoch(cluster, overrides_path, has_ids):
    config = {"overrides_path": str(overrides_path), "has_ids": has_ids, "scheduler": "one_cycle"}
    cluster.start_run(config, pause_step=10, epochs=2, cluster={"max_drop_fraction": 0.2})
    new_counts = [240, 160, *SAMPLE_COUNTS[2:]]
    overrides_path.write_text(json.dumps({"sample_counts": new_counts}))
    cluster.act_on_clients("start", [1])
    cluster.resume_run()
    result = cluster.finish_run()
    assert not result.list_departures() and len(result.list_indices(0, 1)) == SAMPLE_COUNTS[1]
    assert_complete(result, 1, range(CLIENT_COUNT), new_counts)


@pytest.mark.slow
def test_unreadable_dataset_is_an_outage_and_drops_no_sample(cluster, overrides_path):
    config = RANDOM_TASK | {"overrides_path": str(overrides_path)}
    expected = cluster.train(config)
    cluster.start_run(config, pause_step=10, cluster={"departure_timeout_s": 24})
    overrides_path.write_text(json.dumps({"unreadable": {"1": list(range(SAMPLE_COUNTS[1]))}}))
    cluster.act_on_clients("start", [1])
    cluster.resume_run()
    status = cluster.wait_until(lambda status: status.leader.client_problems)
    assert list(status.leader.client_problems) == ["1"]
    assert "private-file" not in status.leader.client_problems["1"]
    overrides_path.write_text("{}")
    assert_same_result(cluster.finish_run(), expected)
