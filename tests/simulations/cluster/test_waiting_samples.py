"""The data of a connected client changes while a window or an inventory round waits for another client."""

from dataclasses import replace

import pytest
from msgspec.structs import replace as replace_settings

from gpsl.errors import DataError
from gpsl.replica.coordinator.epoch import opener
from gpsl.replica.coordinator.step.seals import Seals
from gpsl.replica.coordinator.step.window_state import WindowState
from gpsl.sampling import build_sample_order
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.reference import Sample
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.cluster.worker import HashWorker

TRAINING = TrainingSettings(batch_size=16, seed=1, window_steps=1, pipeline_depth=2)
HELD_WINDOW = 2
HOLD_S = 320.0
"""Just above the recheck interval."""


def run_with_injector(injectors, training=TRAINING):
    class RecordedInjector(NoFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self.clients = simulation.clients
            injectors.append(self)

        def _corrupt_samples(self):
            pass

    settings = RunSettings(training, ClusterSettings(departure_timeout_s=3600.0))
    return run_scenario(1, replace(SCENARIO, runs=[settings], unreadable_samples=[]), RecordedInjector)


@pytest.mark.parametrize(
    "state", [WindowState.COLLECTING_ROWS, WindowState.COLLECTING_GRADIENTS, WindowState.AWAITING_KEY]
)
def test_sample_that_is_deleted_while_its_window_waits_is_dropped(monkeypatch, state):
    """The simulation checks that no window gives two sums."""
    injectors, deleted_samples = [], []

    def delete_sample(window):
        if deleted_samples or window is None or window.state is not state:
            return
        (faults,), selection = injectors, window.selection
        awaited = {window.key_holder} if state is WindowState.AWAITING_KEY else window.missing_clients
        if len(awaited) == 1:
            faults._pause_client(faults.clients[min(awaited)], HOLD_S)
            client = faults.clients[min(window.rows.assignments.keys() - awaited)]
            order = build_sample_order(client.sample_count, TRAINING.get_order_seed(), 0, client.index)
            index = int(order[selection.positions[selection.clients == client.index][0]])
            client.unreadable_indices.add(index)
            faults._simulation.scenario.unreadable_samples.append((client.index, index))
            deleted_samples.append(Sample(0, client.index, index))

    def advance_windows(seals, pipeline, may_seal, method=Seals.advance_windows):
        method(seals, pipeline, may_seal)
        delete_sample(pipeline.windows.get(HELD_WINDOW))

    monkeypatch.setattr(Seals, "advance_windows", advance_windows)
    run = run_with_injector(injectors).history.run
    assert deleted_samples[0] not in run.used_samples and run.dropped_count == 1 and run.is_finished


@pytest.mark.parametrize("has_problem", [False, True])
def test_epoch_has_the_samples_that_a_client_adds_while_its_inventory_waits(monkeypatch, has_problem):
    """Another client is slow, or fails once and retries within `MAX_UNCONFIRMED_AGE_S`."""
    injectors, take_inventory, counts, failing_clients = [], HashWorker.take_inventory, [], []

    def add_samples_after_inventory(worker, request):
        if worker._client in failing_clients:
            failing_clients.clear()
            raise DataError("the labels file is missing")
        inventory = take_inventory(worker, request)
        if request.epoch == 1 and not counts:
            other = next(client for client in injectors[0].clients if client is not worker._client)
            if has_problem:
                monkeypatch.setattr(opener, "MAX_UNCONFIRMED_AGE_S", 3600.0)
                failing_clients.append(other)
            else:
                injectors[0]._pause_client(other, 20.0)
            worker._client.sample_count += 8
            counts.extend(client.sample_count for client in injectors[0].clients)
        return inventory

    monkeypatch.setattr(HashWorker, "take_inventory", add_samples_after_inventory)
    run = run_with_injector(injectors, replace_settings(TRAINING, epochs=2)).history.run
    assert sum(sample.epoch == 1 for sample in run.used_samples) == sum(counts)
