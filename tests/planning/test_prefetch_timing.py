"""Off periods, prefetch and expected drops in the timing model."""

import msgspec
import pytest

from gpsl.errors import ConfigurationError
from gpsl.planning import timing
from gpsl.planning.prefetch_timing import estimate_run
from gpsl.planning.recipes import choose_store_bytes
from gpsl.planning.timing import Costs
from gpsl.schedule.windows import WindowPlan
from gpsl.simulation.workload import Workload

ROW_BYTES = 2**20
FROZEN, TRAINED = [WindowPlan(1, 2, trains_client=False)], [WindowPlan(1, 0)]
SHIFTS = [
    {"clients": "modulo:0/2", "duration_s": 500, "period_s": 1000},
    {"clients": "modulo:1/2", "start_s": 500, "duration_s": 500, "period_s": 1000},
]


def estimate_time(
    windows, off_periods=(), store_rows=10_240, timeout_s=300, replicas=3, memory_rows=0, **costs
):
    """The run has 1,024 steps of 10 rows, from 40 equal clients on links of 1 MB/s."""
    document = {
        "training": {
            "batch_size": 10,
            "max_in_flight_bytes": 1 + memory_rows * ROW_BYTES,
            "max_prefetch_bytes": store_rows * ROW_BYTES,
        },
        "cluster": {"departure_timeout_s": timeout_s, "replicas": replicas},
        "population": {"sample_counts": [256] * 40},
        "network": {"bandwidth_mbit_s": 8},
        "off_periods": off_periods,
    }
    return estimate_run(
        msgspec.convert(document, Workload), windows, Costs(stored_row_bytes=ROW_BYTES, **costs)
    )


@pytest.mark.parametrize(
    ("costs", "expected_s"),
    [
        ({"step_s": 1, "client_forward_s": 1}, 1024),
        ({"step_s": 0.1, "client_forward_s": 1}, 256),
        ({"step_s": 0.1, "activation_bytes": 2 * 10**6}, 512),
        ({"activation_bytes": 10**6, "leader_s_per_byte": 1e-7}, 1074),
    ],
    ids=["trainer", "computation", "uplink", "leader"],
)
def test_prefetch_is_bound_by_its_scarcest_resource(costs, expected_s):
    assert estimate_time(FROZEN * 1024, **costs).train_s == pytest.approx(expected_s, rel=0.01)


@pytest.mark.parametrize(("store_rows", "expected_s"), [(10_240, 500 + 102.4), (2560, 4 * 500 + 25.6)])
def test_each_change_of_shift_trains_one_full_store(store_rows, expected_s):
    actual = estimate_time(FROZEN * 1024, SHIFTS, store_rows, step_s=0.1)
    assert (actual.train_s, actual.dropped_samples) == (pytest.approx(expected_s, rel=0.01), 0)


def test_recommended_store_is_the_smallest_that_outlasts_the_outage():
    outage = [{"clients": "all", "start_s": 100, "duration_s": 400}]
    store_bytes, bound_s = choose_store_bytes(
        10_240 * ROW_BYTES,
        lambda size: estimate_time(FROZEN * 1024, outage, size // ROW_BYTES, step_s=1).train_s,
    )
    assert (store_bytes, bound_s) == (4096 * ROW_BYTES, pytest.approx(1024))


@pytest.mark.parametrize(("start_s", "expected_s"), [(100, 1224), (700, 1024)])
def test_outage_costs_time_only_while_the_client_layers_train(start_s, expected_s):
    outage = [{"clients": "all", "start_s": start_s, "duration_s": 200}]
    assert estimate_time(TRAINED * 512 + FROZEN * 512, outage, step_s=1).train_s == pytest.approx(
        expected_s, rel=0.01
    )


@pytest.mark.parametrize("simulated_windows", [100, 2000])
@pytest.mark.parametrize(
    ("clients", "expected_s", "dropped_samples"), [([0], 1024 + 320, 500 / 4), ("modulo:0/2", 1024 + 820, 0)]
)
def test_long_off_period_drops_samples_unless_the_guard_waits(
    monkeypatch, simulated_windows, clients, expected_s, dropped_samples
):
    monkeypatch.setattr(timing, "MAX_SIMULATED_WINDOWS", simulated_windows)
    outage = [{"clients": clients, "start_s": 100, "duration_s": 820}]
    actual = estimate_time(TRAINED * 1024, outage, 0, step_s=1)
    assert (actual.train_s, actual.dropped_samples) == pytest.approx((expected_s, dropped_samples), rel=0.03)
    assert estimate_time(FROZEN * 1024, outage, 0, step_s=1).dropped_samples == pytest.approx(
        dropped_samples, rel=0.05
    )
    assert estimate_time(FROZEN * 1024, outage, step_s=1).dropped_samples == 0


def test_client_that_is_never_online_is_named():
    with pytest.raises(ConfigurationError, match="client 3 off forever"):
        estimate_time(FROZEN * 1024, [table | {"clients": [3]} for table in SHIFTS])


def test_client_that_stops_misses_the_slices_that_the_leader_has_not_taken_yet():
    """The leader takes all rows in 1,024 s, so half of them lack client 0 until it is back."""
    outage = [{"clients": [0], "start_s": 512, "duration_s": 2000}]
    actual = estimate_time(
        FROZEN * 1024,
        outage,
        step_s=0.1,
        activation_bytes=1,
        leader_s_per_byte=0.1,
        timeout_s=9999,
        replicas=1,
    )
    assert actual.train_s == pytest.approx(2512 + 102.4 / 2, rel=0.01)


@pytest.mark.parametrize(("startup_s", "expected_s"), [(1, 1 + 102.4), (7, 506 + 102.4)])
def test_client_that_stops_during_the_startup_delays_the_run(startup_s, expected_s):
    outage = [{"clients": [0], "start_s": 6, "duration_s": 500}]
    actual = estimate_time(FROZEN * 1024, outage, step_s=0.1, startup_s=startup_s, timeout_s=9999)
    assert actual.train_s == pytest.approx(expected_s, rel=0.01)


def test_first_epoch_waits_for_an_inventory_from_each_shift():
    shifts = [
        {"clients": [0], "duration_s": 100},
        {"clients": [1], "start_s": 1, "duration_s": 199},
    ]
    actual = estimate_time(TRAINED * 1024, shifts, step_s=1, startup_s=5)
    assert (actual.startup_s, actual.train_s) == pytest.approx((204, 204 + 1024))


def test_shortened_run_counts_the_traffic_of_a_client_that_it_never_draws(monkeypatch):
    monkeypatch.setattr(timing, "MAX_SIMULATED_WINDOWS", 20)
    document = {"training": {"batch_size": 10}, "population": {"sample_counts": [10, 99_990]}}
    costs = Costs(activation_bytes=1, weight_gradient_bytes=100, activation_gradient_bytes=2, weight_bytes=10)
    actual = estimate_run(msgspec.convert(document, Workload), TRAINED * 10_000, costs)
    assert actual.upload_bytes == pytest.approx([1010, 99_990 + 10**6], rel=0.01)
    assert actual.download_bytes == pytest.approx([120, 2 * 99_990 + 10**5], rel=0.01)


def test_each_change_of_shift_trains_only_the_epochs_that_a_client_may_report_ahead():
    timing = estimate_time(FROZEN * 1024 * 16, SHIFTS, store_rows=10_240 * 16, step_s=0.01)
    assert timing.train_s == pytest.approx(4 * 500 + 41, rel=0.01)


def test_memory_holds_no_rows_before_every_client_has_reported():
    timing = estimate_time(FROZEN * 1024, SHIFTS, store_rows=2560, memory_rows=20_000, step_s=0.1)
    assert timing.train_s == pytest.approx(2 * 500 + 76.8, rel=0.01)
