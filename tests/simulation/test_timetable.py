import asyncio
import math
from types import SimpleNamespace

import pytest

from gpsl.settings import load_toml
from gpsl.simulation import faults
from gpsl.simulation.population import build_population
from gpsl.simulation.timetable import Timetable
from gpsl.simulation.workload import OffPeriod, PopulationSettings, Workload
from tests.end_to_end.command import REPOSITORY_ROOT, Simulation

OFF_PERIODS = [
    {"clients": [0], "duration_s": 3},
    {"clients": [1], "start_s": 4, "duration_s": 2, "period_s": 6},
]


def build_timetable(*off_periods):
    return Timetable(off_periods, build_population(PopulationSettings(900, 9000), seed=1))


def list_changes(timetable, change_count):
    changes, time_s = [], 0.0
    while len(changes) < change_count and math.isfinite(time_s):
        changes.append((time_s, timetable.get_off_clients(time_s)))
        time_s = timetable.get_next_change(time_s)
    return changes


def test_client_is_off_in_the_union_of_its_periods():
    timetable = build_timetable(
        OffPeriod(clients=[0], duration_s=2), OffPeriod(clients=[0, 1], start_s=1, duration_s=3)
    )
    assert list_changes(timetable, 10) == [(0, {0}), (1, {0, 1}), (2, {0, 1}), (4, set())]
    assert (timetable.get_cycle_end(1), timetable.get_cycle_end(9)) == (4, 9)


def test_adjacent_periods_have_no_rounding_gap():
    timetable = build_timetable(
        OffPeriod(clients=[0], duration_s=0.1, period_s=0.3),
        OffPeriod(clients=[1], start_s=0.1, duration_s=0.2, period_s=0.3),
    )
    assert [clients for _, clients in list_changes(timetable, 1000)] == [{0}, {1}] * 500
    assert timetable.get_cycle_end(7) == 7.3


def test_shifts_workload_has_exactly_one_shift_online():
    workload = load_toml(REPOSITORY_ROOT / "workloads/shifts.toml", Workload)
    changes = list_changes(build_timetable(*workload.off_periods), 9)
    assert [(time_s, set(range(900)) - clients) for time_s, clients in changes] == [
        (20 * index, set(range(index % 3, 900, 3))) for index in range(9)
    ]


def test_injector_stops_and_restarts_clients_at_the_times_of_the_timetable(monkeypatch):
    clock, actions = SimpleNamespace(now=100.0), []

    async def advance_clock(delay_s):
        clock.now += delay_s
        if len(actions) == 5:
            raise EOFError

    async def act_on_clients(action, clients):
        if clients:
            actions.append((clock.now - 100, action, clients))
            clock.now += 0.5  # The duration of an action must not delay the next change.

    monkeypatch.setattr(faults, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(faults, "asyncio", SimpleNamespace(sleep=advance_clock))
    workload = SimpleNamespace(faults=[], off_periods=[OffPeriod(**period) for period in OFF_PERIODS])
    population = build_population(PopulationSettings(3, 30), seed=1)
    injector = faults.FaultInjector(workload, population, SimpleNamespace(act_on_clients=act_on_clients))
    assert injector.off_clients == {0}
    with pytest.raises(EOFError):
        asyncio.run(injector.follow_timetable())
    assert actions == [
        (3, "start", [0]),
        (4, "kill", [1]),
        (6, "start", [1]),
        (10, "kill", [1]),
        (12, "start", [1]),
    ]


@pytest.mark.slow
def test_simulation_with_off_periods_drops_only_the_unreadable_samples(tmp_path):
    population = {"sample_counts": [300, 200, 300], "unreadable_fraction": 0.005}
    simulation = Simulation(
        tmp_path,
        off_periods=OFF_PERIODS,
        training={"task": None, "seed": 1},
        population=population,
        network={"round_trip_ms": 150},
    )
    simulation.main_module = "tests.simulation.stepped_timetable"
    summary, _ = simulation.run_to_end()
    assert "3 s: off periods stop 0 clients and restart 1" in simulation.output
    assert "10 s: off periods stop 1 clients and restart 0" in simulation.output
    assert summary["startup_seconds"] > 3 and summary["max_commit_gap_seconds"] > 1.5
    clients = build_population(PopulationSettings(**population), seed=1)
    expected_count = sum(len(clients.draw_unreadable_indices(client)) for client in range(3))
    assert summary["dropped_samples"] == expected_count > 0
