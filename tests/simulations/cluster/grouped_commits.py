"""Frozen runs without explicit windows, whose commits cover as many windows as the timing gives."""

import contextlib
import dataclasses
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from gpsl.schedule import commit_timing
from gpsl.settings import ClusterSettings, WindowSchedule
from tests.simulations.cluster import model, trainer
from tests.simulations.cluster.prefetch import (
    STORE_SIZES,
    OffPeriodInjector,
    StoreFaultInjector,
    check_stores_are_empty,
    finish_client_layers,
    set_store_size,
)
from tests.simulations.cluster.run_checker import require
from tests.simulations.cluster.scenario import add_operations, draw_scenario
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.unreadable_samples import NoFaultInjector, draw_dense_scenario


@contextlib.contextmanager
def freeze_without_schedule(random):
    with (
        finish_client_layers(random.choice([1, 2, 5])),
        patch.object(model, "choose_schedule", lambda *_: None),
        patch.object(trainer, "TENSOR_SIZES", replace(trainer.TENSOR_SIZES, client_gradient_bytes=0)),
        patch.object(commit_timing, "COMMIT_INTERVAL_FACTOR", random.choice([1.0, 3.0, 30.0])),
    ):
        yield


def remove_explicit_windows(scenario):
    runs = [
        replace(run, training=replace(run.training, window_steps=None, pipeline_depth=None))
        for run in scenario.runs
    ]
    return dataclasses.replace(scenario, runs=runs)


def run_with_grouped_commits(seed, is_tracing=False, **options):
    random = Random(f"grouped {seed}")
    scenario = add_operations(random.choice([draw_scenario, draw_dense_scenario])(seed), seed)
    scenario = set_store_size(dataclasses.replace(scenario, **options), random.choice(STORE_SIZES))
    with freeze_without_schedule(random):
        simulation = run_scenario(seed, remove_explicit_windows(scenario), StoreFaultInjector, is_tracing)
        check_stores_are_empty(simulation)
    return simulation


def compare_with_explicit_windows(seed, is_tracing=False):
    """Check P6 against an undisturbed run that commits each window. Return the disturbed `Simulation`."""
    random, scenario = Random(f"grouped {seed}"), add_operations(draw_dense_scenario(seed), seed)
    scenario = dataclasses.replace(
        scenario,
        initial_client_count=len(scenario.sample_counts),
        failing_clients=[],
        continuation_count=0,
        runs=[replace(scenario.runs[0], cluster=ClusterSettings(departure_timeout_s=36.0))],
    )
    with freeze_without_schedule(random):
        grouped_scenario = set_store_size(remove_explicit_windows(scenario), random.choice(STORE_SIZES[1:]))
        simulation = run_scenario(seed, grouped_scenario, OffPeriodInjector, is_tracing)
        with patch.object(model, "choose_schedule", lambda *_: WindowSchedule(2, 3, trains_client=False)):
            expected = run_scenario(seed, scenario, NoFaultInjector, is_tracing).history.run
    actual = simulation.history.run
    require(list(actual.used_samples) == list(expected.used_samples), "P6: the groups changed the batches")
    require(
        actual.reference.states[-1] == expected.reference.states[-1], "P6: the groups changed the weights"
    )
    return simulation
