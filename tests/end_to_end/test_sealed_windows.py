"""A real leader dies between a window's seal and its commit, and then the window's data or clients change."""

import contextlib

import pytest

from gpsl.client.connection.protocol import ClientProtocol
from gpsl.ledger import commands
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from tests.cli.harness import run_gpsl
from tests.end_to_end.cluster import BATCH_SIZE, Cluster
from tests.end_to_end.test_misbehaving_clients import replace_client
from tests.training.tasks import CLASSES, ClientDataset

pytestmark = pytest.mark.slow

SAMPLE_COUNTS = [60, 300, 10, 10, 10, 1]
"""Client 1 runs in this process and holds the keys."""
WINDOW, BOUNDARY_WINDOW = 5, 24


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), replica_count=1) as cluster:
        yield cluster


@contextlib.contextmanager
def kill_leader_at_seal(cluster, monkeypatch, window):
    send, lost_keys = ClientProtocol._send, []

    def send_earlier_keys(protocol, message):
        is_lost = isinstance(message, wire.SumKey) and message.window >= window
        return lost_keys.append(message) if is_lost else send(protocol, message)

    with replace_client(cluster):
        try:
            with monkeypatch.context() as patch:
                patch.setattr(ClientProtocol, "_send", send_earlier_keys)
                settings = {"departure_timeout_s": 10, "max_drop_fraction": 0.5}
                cluster.start_run({"sample_counts": SAMPLE_COUNTS}, cluster=settings, epochs=2)
                cluster.poll_until(lambda: lost_keys)
                cluster.processes.kill_replica(0)
                cluster.sleep(0.5)
            cluster.processes.start_replica(0)
            yield
        finally:
            cluster.call_leader(api.StopRun())


def patch_samples(monkeypatch, transform):
    get_item = ClientDataset.__getitem__
    monkeypatch.setattr(ClientDataset, "__getitem__", lambda *arguments: transform(*get_item(*arguments)))


@pytest.mark.parametrize("window", [WINDOW, BOUNDARY_WINDOW])
def test_lost_client_holds_the_run_until_the_operator_drops_the_sealed_samples(cluster, monkeypatch, window):
    with kill_leader_at_seal(cluster, monkeypatch, window):
        cluster.act_on_clients("kill", [0])
        status = cluster.wait_for_block()
        assert "no answer from '0'" in status.leader.blocked_reason and not status.run.dropped_samples
        loss = cluster.accept_loss()
        cluster.call_leader(api.AcceptLoss(loss))  # A repeated request drops nothing more.
        cluster.act_on_clients("start", [0])
        result = cluster.finish_run()
    (discard,) = result.list_commands(commands.DiscardSealedWindows)
    assert 0 < discard.sample_count <= 4 * BATCH_SIZE
    assert (
        sum(drop.sample_count for drop in result.audit.drops if drop.kind == "discard")
        == discard.sample_count
    )


def test_drop_prints_the_discarded_samples_of_all_clients(cluster, monkeypatch):
    with kill_leader_at_seal(cluster, monkeypatch, WINDOW), cluster.freeze_clients([0]):
        cluster.wait_until(lambda _: True)
        output = run_gpsl("clients", "drop", "0", "--bundle", cluster.directory.bundles / "operator").stdout
        (discard,) = cluster.finish_run().list_commands(commands.DiscardSealedWindows)
    assert f"their {discard.sample_count} samples are dropped" in output


def test_corrected_labels_apply_after_the_sealed_window(cluster, monkeypatch):
    with kill_leader_at_seal(cluster, monkeypatch, WINDOW):
        patch_samples(monkeypatch, lambda features, label: (features, (label + 1) % CLASSES))
        assert cluster.finish_run().audit.dropped_samples == 0


def test_replaced_inputs_hold_the_run_until_they_are_restored(cluster, monkeypatch):
    with kill_leader_at_seal(cluster, monkeypatch, WINDOW):
        with monkeypatch.context() as patch:
            patch_samples(patch, lambda features, label: (features + 1, label))
            assert "other activations or labels" in cluster.wait_for_block().leader.blocked_reason
        assert cluster.finish_run().audit.dropped_samples == 0


@pytest.mark.parametrize("learning_rate_factor", [1.0, 0.5])
def test_continuation_discards_a_sealed_window_only_if_its_sum_changes(
    cluster, monkeypatch, learning_rate_factor
):
    with kill_leader_at_seal(cluster, monkeypatch, WINDOW):
        with cluster.freeze_clients([0]):
            cluster.wait_until(lambda _: True)
            cluster.call_leader(api.PauseRun(None))
            cluster.call_leader(api.ContinueRun(cluster.run_id, 3, None, learning_rate_factor))
        result = cluster.finish_run()
    assert len(result.list_commands(commands.DiscardSealedWindows)) == (learning_rate_factor != 1)
