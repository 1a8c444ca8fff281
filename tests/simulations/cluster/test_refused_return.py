"""A departed client without its old sample list refuses each return, and still enters the next epoch."""

from dataclasses import replace

import pytest

from gpsl.client.connection.protocol import ClientProtocol
from gpsl.ledger import commands
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.membership.departures import Membership
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401

GROWN_SAMPLE_COUNT = 200
SEED_COUNT = 3
TIMEOUT_S = 30
SETTINGS = RunSettings(
    TrainingSettings(batch_size=16, epochs=2, window_steps=1, pipeline_depth=1),
    ClusterSettings(departure_timeout_s=TIMEOUT_S, max_drop_fraction=1),
)


class WipedClientInjector:
    """Client 0 comes back with more samples and an empty disk, and reconnects when the next epoch opens."""

    def __init__(self, simulation):
        self._cluster, self._client = simulation.cluster, simulation.clients[0]
        self._other_client = simulation.clients[1]

    def handle_proposal(self, payload):
        match commands.decode_record(payload).command:
            case commands.OpenEpoch(epoch=0):
                self._cluster.scheduler.schedule(0.0, self._kill_client)
            case commands.DepartClients():
                self._other_client.process.stalled_until = self._cluster.scheduler.now + TIMEOUT_S / 2
                self._client.saved_sample_counts.clear()
                self._client.sample_count = GROWN_SAMPLE_COUNT
                self._cluster.scheduler.schedule(0.0, self._client.start)
            case commands.OpenEpoch(epoch=1):
                self._cluster.scheduler.schedule(0.0, self._kill_client)
                self._cluster.scheduler.schedule(0.5, self._client.start)

    def clear_faults(self):
        pass

    def _kill_client(self):
        self._client.mark_disturbed(TIMEOUT_S)
        self._client.kill(resets_connections=True)


def check_seed(seed):
    scenario = replace(SCENARIO, sample_counts=[5, 50, 50, 50], runs=[SETTINGS], max_return_fraction=1.0)
    simulation = run_scenario(seed, scenario, WipedClientInjector)
    samples = [sample for sample in simulation.history.run.used_samples if sample.client == 0]
    assert [sample.epoch for sample in samples if sample.epoch < 2] == [1] * GROWN_SAMPLE_COUNT
    assert simulation.coverage["entries: DepartClients"] == 1


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_refused_return_does_not_block_the_next_epoch(seed, monkeypatch):
    offers, accept_return = [], ClientProtocol._accept_return
    monkeypatch.setattr(
        ClientProtocol, "_accept_return", lambda *args: offers.append(args) or accept_return(*args)
    )
    check_seed(seed)
    assert offers


def test_offer_to_a_client_of_the_pending_epoch_is_detected(monkeypatch):
    def offer_return_always(self, client):
        if allocation := self._get_returnable_allocation(client):
            self._sessions.send_request(client, wire.ReturnOffer(allocation))

    monkeypatch.setattr(Membership, "offer_return", offer_return_always)
    with pytest.raises(AssertionError):
        for seed in range(SEED_COUNT):
            check_seed(seed)
