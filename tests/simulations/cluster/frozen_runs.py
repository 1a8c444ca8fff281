"""Runs in which no window has a backward phase."""

import contextlib
import dataclasses
from unittest.mock import patch

from msgspec.structs import replace

from gpsl.replica.coordinator.epoch import publisher
from gpsl.settings import WindowSchedule
from tests.simulations.cluster import model, trainer
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.scenario import add_operations, draw_scenario
from tests.simulations.cluster.simulation import run_scenario


@contextlib.contextmanager
def freeze_client_half():
    def choose_schedule(seed, *_):
        return WindowSchedule(1 + seed % 3, 1 + seed % 4, trains_client=False)

    with (
        patch.object(model, "choose_schedule", choose_schedule),
        patch.object(trainer, "TENSOR_SIZES", replace(trainer.TENSOR_SIZES, client_gradient_bytes=0)),
    ):
        yield


def run_with_store(seed, is_tracing=False):
    """Run `seed` with `max_prefetch_bytes` and validation. Call it within `freeze_client_half`."""
    scenario = add_operations(draw_scenario(seed), seed)
    runs = [replace(run, training=replace(run.training, max_prefetch_bytes=2**22)) for run in scenario.runs]
    scenario = dataclasses.replace(scenario, runs=runs, has_validation=True)
    with patch.object(publisher, "PUBLICATION_DELAY_S", 0.0):
        return run_scenario(seed, scenario, ClusterFaultInjector, is_tracing)
