import random
from unittest import mock

import msgspec
import pytest

from gpsl.planning import outages, timing
from gpsl.planning.timing import Costs, LinearCost, SharedMachine, estimate_timing
from gpsl.schedule.windows import WindowPlan, plan_windows
from gpsl.settings import ClusterSettings, PipelineSettings, WindowSchedule
from gpsl.simulation.population import build_population
from gpsl.simulation.stalls import build_link_profiles
from gpsl.simulation.workload import Workload


def build_workload(sample_counts=(1000,), epochs=1, stalls=(), **network):
    document = {
        "training": {"batch_size": 10, "epochs": epochs},
        "population": {"sample_counts": list(sample_counts)},
        "network": network,
        "stalls": stalls,
    }
    return msgspec.convert(document, Workload)


def estimate(workload, schedule, **costs):
    return estimate_timing(
        workload, plan_windows(workload.length, lambda _: schedule, PipelineSettings()), Costs(**costs)
    )


@pytest.mark.parametrize(
    ("schedule", "costs", "expected_s"),
    [
        (WindowSchedule(1, 1), {}, 100 * 0.3),
        (WindowSchedule(5, 4), {}, 5 * 0.3),
        (WindowSchedule(1, 1, trains_client=False), {}, 100 * 0.1),
        (WindowSchedule(5, 1), {"step_s": 0.01, "window_s": 0.02, "commit_s": 0.03}, 20 * 0.4),
        (WindowSchedule(5, 4), {"step_s": 1}, 100 + 0.3),
        (WindowSchedule(1, 1), {"client_forward_s": 0.01, "client_backward_s": 0.02}, 100 * 0.6),
        (WindowSchedule(1, 8), {"leader_s_per_byte": 1, "state_bytes": 5}, 100 * 2 * 5 + 13 * 0.3),
    ],
)
def test_time_of_one_client_has_its_closed_form(schedule, costs, expected_s):
    actual_s = estimate(build_workload(round_trip_ms=100), schedule, **costs).train_s
    assert actual_s == pytest.approx(expected_s, rel=0.003)


@pytest.mark.parametrize(
    ("changes", "expected_s"),
    [
        ({"hosts": LinearCost(0, 0.1)}, 100 / 2),
        ({"hosts": LinearCost(0, 0.1), "core_count": 1}, 100),
        ({"gateways": LinearCost(1, 0)}, 20 * 4),
        ({"hosts": LinearCost(0, 0.1), "replication": LinearCost(20, 0)}, (100 + 20 * 20) / 4),
        ({"latency": LinearCost(1, 0)}, 20 / 2),
    ],
    ids=["hosts", "one_core", "gateway", "all_cores", "latency"],
)
def test_shared_machine_is_bound_by_its_scarcest_resource(changes, expected_s):
    free = dict.fromkeys(("hosts", "gateways", "trainer", "replication", "latency"), LinearCost(0, 0))
    machine = SharedMachine(**free | {"core_count": 4, "host_count": 2, "gateway_count": 1} | changes)
    costs = Costs(client_forward_s=1e-9, client_backward_s=1e-9)
    actual_s = estimate_timing(build_workload([250] * 4), [WindowPlan(5, 1)] * 20, costs, machine).train_s
    assert actual_s == pytest.approx(expected_s, rel=0.1)


def test_synchronous_window_takes_its_key_from_the_nearest_participant():
    workload = build_workload([500, 500], round_trip_ms=[10, 80])
    links = build_link_profiles(workload, build_population(workload.population, workload.training.seed))
    near_s, far_s = sorted(2 * link.one_way_delay_s for link in links)
    actual_s = estimate(workload, WindowSchedule(5, 1), client_sync_s=0.01).train_s
    assert actual_s == pytest.approx(20 * (2 * far_s + near_s + 0.01))


@pytest.mark.parametrize(("step_s", "slow_step_count"), [(1, 100), (0, 1)])
def test_slow_start_adds_two_round_trips_after_each_idle_period(step_s, slow_step_count):
    costs = {"step_s": step_s, "weight_bytes": 17_000, "weight_gradient_bytes": 34_000}
    workload = build_workload(round_trip_ms=50, slow_start_after_idle=True)
    actual_s = estimate(workload, WindowSchedule(1, 1), **costs).train_s
    assert actual_s == pytest.approx(100 * (step_s + 0.15) + slow_step_count * 0.1)


def test_depth_overlaps_the_two_directions_of_a_link():
    workload = build_workload(bandwidth_mbit_s=8)
    costs = {"activation_bytes": 10**5, "activation_gradient_bytes": 10**5}
    assert estimate(workload, WindowSchedule(1, 1), **costs).train_s == pytest.approx(200)
    assert estimate(workload, WindowSchedule(1, 4), **costs).train_s == pytest.approx(100, rel=0.05)


def test_gradient_does_not_wait_for_the_activations_of_later_windows():
    workload = build_workload(bandwidth_mbit_s=8)
    costs = {"activation_bytes": 10**5, "weight_gradient_bytes": 1, "commit_s": 0.9}
    assert estimate(workload, WindowSchedule(1, 2), **costs).train_s == pytest.approx(100.9, rel=0.001)


def test_stalls_are_those_of_the_simulation():
    workload = build_workload(round_trip_ms=100, stalls=[{"fraction": 0.3}])
    [link] = build_link_profiles(workload, build_population(workload.population, workload.training.seed))
    expected_s = 0.0
    for _ in range(300):
        expected_s = link.get_resume_time(expected_s + 0.05) + 0.05
    assert expected_s > 33
    assert estimate(workload, WindowSchedule(1, 1)).train_s == pytest.approx(expected_s)


@pytest.mark.parametrize(
    ("cluster", "window_count", "expected_s"),
    [
        ({}, 4, 320),
        ({"max_drop_fraction": 0.01}, 4, None),
    ],
    ids=["default", "drop_guard"],
)
def test_outage_costs_the_timeout_that_applies_to_it(cluster, window_count, expected_s):
    """A departure takes `departure_timeout_s` and two heartbeat intervals."""
    outage = {"clients": [1], "fraction": 0.999, "median_ms": 1e9, "max_ms": 1e9}
    workload = build_workload([98_000, 2000], stalls=[outage])
    workload = msgspec.structs.replace(workload, cluster=ClusterSettings(**cluster))
    link = build_link_profiles(workload, build_population(workload.population, workload.training.seed))[1]
    assert link.get_resume_time(0) > 1000
    actual_s = estimate_timing(workload, [WindowPlan(100, 0)] * window_count, Costs()).train_s
    assert actual_s == pytest.approx(expected_s or link.get_resume_time(0))


def build_outage_workload(client_count, stall, seed=1, **cluster):
    workload = build_workload(
        [5000] * 40, stalls=[{"clients": f"random:{client_count}", **stall}], round_trip_ms=50
    )
    training = msgspec.structs.replace(workload.training, batch_size=256, seed=seed)
    return msgspec.structs.replace(workload, training=training, cluster=ClusterSettings(**cluster))


@pytest.mark.parametrize("seed", range(8))
def test_training_waits_until_the_absent_clients_fit_the_drop_guard(seed):
    absent_count, allowed_count = random.Random(seed).choices(range(1, 9), k=2)
    stall = {"fraction": 0.999999, "median_ms": 1e9, "max_ms": 1e9}
    workload = build_outage_workload(absent_count, stall, seed, max_drop_fraction=(allowed_count + 0.5) / 40)
    actual = estimate_timing(workload, [WindowPlan(10, 0, trains_client=False)], Costs())
    if absent_count > allowed_count:
        assert actual.train_s >= actual.drop_guard_s > 10_000
    else:
        assert (actual.train_s, actual.drop_guard_s) == (pytest.approx(320.025), 0)


@pytest.mark.parametrize("plan", [WindowPlan(1, 0), WindowPlan(2, 2), WindowPlan(1, 3, trains_client=False)])
def test_scaled_series_waits_for_the_drop_guard_like_the_full_one(monkeypatch, plan):
    stall = {"fraction": 0.5, "median_ms": 60_000, "sigma": 0.01, "max_ms": 70_000}
    arguments = build_outage_workload(20, stall, departure_timeout_s=10), [plan] * 200, Costs()
    expected = estimate_timing(*arguments)
    assert expected.train_s > 200 * 50 / (plan.delay_windows + 1)
    monkeypatch.setattr(timing, "MAX_SIMULATED_WINDOWS", 20)
    monkeypatch.setattr(outages, "MAX_SIMULATED_OUTAGES", 400)
    actual = estimate_timing(*arguments)
    assert (actual.train_s, actual.drop_guard_s) == pytest.approx(
        (expected.train_s, expected.drop_guard_s), rel=0.15
    )


@pytest.mark.parametrize(
    ("trains_client", "backward_s", "expected_s"),
    [(True, 10, 10 + 1), (True, 1, 2 + 3 + 1), (False, 10, 2 + 4)],
)
def test_server_state_is_copied_and_written_during_the_backward_phase(trains_client, backward_s, expected_s):
    costs = Costs(
        client_backward_s=backward_s / 10,
        snapshot_s=2,
        disk_s_per_byte=1,
        state_bytes=4,
        early_state_bytes=3,
    )
    actual = estimate_timing(build_workload(), [WindowPlan(1, 0, trains_client)] * 5, costs)
    assert (actual.train_s, actual.busy_s["the replicas' disks"]) == pytest.approx((5 * expected_s, 5 * 4))


def test_departure_during_the_backward_phase_repeats_that_phase(monkeypatch):
    def build_links(*arguments):
        links = build_link_profiles(*arguments)
        links[1] = mock.Mock(one_way_delay_s=0, bytes_per_s=None, downlink_bytes_per_s=None)
        links[1].get_resume_time = lambda time_s: time_s if time_s < 1 else 1000
        links[1].get_running_period = lambda: (0, 1)
        return links

    monkeypatch.setattr("gpsl.planning.client_timing.build_link_profiles", build_links)
    monkeypatch.setattr("gpsl.planning.blocked_periods.BlockedPeriods.find_removal_time", lambda *_: 47.0)
    costs = Costs(step_s=0.02, weight_gradient_bytes=7)
    workload = build_workload([98_000, 2000])
    timing = estimate_timing(workload, [WindowPlan(100, 0)] * 2, costs)
    assert timing.train_s == pytest.approx(2 + 45 + 2 + 2)
    assert timing.upload_bytes[0] == 3 * 7


def test_each_direction_of_a_link_has_its_own_bandwidth():
    workload = build_workload(uplinks_mbit_s=[8], downlinks_mbit_s=[80])
    costs = {"activation_bytes": 10**5, "activation_gradient_bytes": 2 * 10**5}
    assert estimate(workload, WindowSchedule(1, 1), **costs).train_s == pytest.approx(100 + 20)


def test_weights_travel_once_for_each_version_and_participant():
    workload = build_workload([999, 1])
    costs = {"activation_gradient_bytes": 1, "weight_bytes": 10**6, "weight_gradient_bytes": 7}
    trained = estimate(workload, WindowSchedule(10, 1), **costs)
    assert trained.download_bytes[0] == pytest.approx(10 * 10**6 + 999, abs=5)
    assert trained.download_bytes[1] < 5 * 10**6
    assert trained.upload_bytes[0] == 10 * 7
    frozen = estimate(workload, WindowSchedule(10, 1, trains_client=False), **costs)
    assert (frozen.download_bytes[0], frozen.upload_bytes[0]) == (10**6, 0)


def test_scaled_series_gives_the_time_and_traffic_of_the_full_one(monkeypatch):
    arguments = build_workload(round_trip_ms=100), WindowSchedule(1, 2)
    expected = estimate(*arguments, activation_bytes=3)
    monkeypatch.setattr(timing, "MAX_SIMULATED_WINDOWS", 30)
    actual = estimate(*arguments, activation_bytes=3)
    assert actual.train_s == pytest.approx(expected.train_s, rel=0.05)
    assert actual.upload_bytes == pytest.approx([3000])


@pytest.mark.parametrize("plan", [WindowPlan(1, 0), WindowPlan(2, 1)])
@pytest.mark.parametrize("seed", [1, 2])
def test_scaled_series_waits_for_the_outages_of_the_full_one(monkeypatch, plan, seed):
    outage = {"clients": "all", "fraction": 0.01, "median_ms": 120_000, "sigma": 1.0, "max_ms": 1_800_000}
    workload = build_workload([2000] * 40, stalls=[outage], round_trip_ms=2000)
    workload = msgspec.structs.replace(
        workload, training=msgspec.structs.replace(workload.training, seed=seed)
    )
    expected_s = estimate_timing(workload, [plan] * 2000, Costs()).train_s
    monkeypatch.setattr(timing, "MAX_SIMULATED_WINDOWS", 40)
    assert estimate_timing(workload, [plan] * 2000, Costs()).train_s == pytest.approx(expected_s, rel=0.05)


def test_pipeline_drains_around_the_step_that_spans_two_epochs():
    windows = plan_windows(
        build_workload([55], epochs=2).length, lambda _: WindowSchedule(2, 3), PipelineSettings()
    )
    epoch = [WindowPlan(2, 0), WindowPlan(2, 1), WindowPlan(1, 2)]
    assert [window._replace(weights_version=0) for window in windows] == [*epoch, WindowPlan(1, 0), *epoch]


@pytest.mark.parametrize(("load_s", "hidden_s"), [(0.02, 0.02), (0.3, 0.1)])
def test_exact_step_loads_its_samples_during_the_previous_key_request_and_commit(load_s, hidden_s):
    workload = build_workload([1000], round_trip_ms=50)
    sample_s = load_s / workload.training.batch_size
    late_s, early_s = (
        estimate(workload, WindowSchedule(1, 1), client_forward_s=sample_s, client_load_s=value).train_s
        for value in (0.0, sample_s)
    )
    assert late_s - early_s == pytest.approx((1000 // workload.training.batch_size - 1) * hidden_s)
