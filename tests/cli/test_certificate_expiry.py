"""The operator learns of an expiring certificate from the status, the client list and the metrics."""

import asyncio
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest

from gpsl.cli.status import format_expiries
from gpsl.client import daemon
from gpsl.deployment import certificates
from gpsl.deployment.bundle import read_bundle_file
from tests.cli.harness import Deployment, run_gpsl, scrape_metrics, wait_until
from tests.cli.image_task import write_clinic


def fetch_expiry_metric(deployment):
    metrics = scrape_metrics(deployment.metrics_ports[0])
    return datetime.fromtimestamp(metrics["gpsl_certificate_expiry_timestamp_seconds"], UTC)


@pytest.mark.slow
def test_expiry_is_reported_until_the_client_uses_its_renewed_bundle(tmp_path):
    with mock.patch.object(certificates, "CLIENT_VALIDITY", timedelta(days=20)):
        deployment = Deployment(tmp_path, 1, ["North", "South"])
    with deployment:
        old_bundle, new_bundle = (deployment.bundles / "clients" / name for name in ("North", "North@2"))
        old_expiry = read_bundle_file(old_bundle).expires_at
        ca_expiry = read_bundle_file(deployment.bundles / "operator").expires_at
        data_directory = deployment.get_data_directory("North")
        write_clinic(data_directory, 8, 2, 0)
        deployment.start_replica(0)
        deployment.start_client("North")
        deployment.wait_for_leader()
        wait_until(lambda: fetch_expiry_metric(deployment) == old_expiry)
        absent_client = deployment.get_clients()["South"]
        assert datetime.fromisoformat(absent_client["certificate_expires_at"]) == old_expiry
        deployment.run_operator("clients", "revoke", "South")

        deployment.run_operator("clients", "renew", "North")
        run_gpsl("client", "--check", "--bundle", new_bundle, "--data-dir", data_directory)
        assert f"valid until {old_expiry:%Y-%m-%d}" in deployment.run_operator("status").stdout
        assert f"{old_expiry:%Y-%m-%d}" in deployment.run_operator("clients", "list").stdout

        deployment.terminate_nodes("North")
        deployment.start_client("North", "--bundle", new_bundle)
        new_expiry = read_bundle_file(new_bundle).expires_at
        wait_until(lambda: fetch_expiry_metric(deployment) == new_expiry)
        assert "valid until" not in deployment.run_operator("status").stdout
        expiries = deployment.get_status()["certificate_expiry"]
        assert {key: datetime.fromisoformat(text) for key, text in expiries.items()} == {
            "ca": ca_expiry,
            "first_client": new_expiry,
        }

        deployment.run_operator("clients", "revoke", "North")
        wait_until(lambda: fetch_expiry_metric(deployment) == ca_expiry)
        deployment.terminate_nodes(0)


@pytest.mark.slow
def test_expiry_of_an_absent_client_survives_a_restart_of_the_leader(tmp_path):
    with Deployment(tmp_path, 1, ["North"]) as deployment:
        expiry = read_bundle_file(deployment.bundles / "clients" / "North").expires_at
        write_clinic(deployment.get_data_directory("North"), 8, 2, 0)
        deployment.start_replica(0)
        deployment.start_client("North")
        deployment.wait_for_leader()
        wait_until(lambda: fetch_expiry_metric(deployment) == expiry)
        deployment.terminate_nodes("North", 0)
        deployment.start_replica(0)
        deployment.wait_for_leader()
        assert datetime.fromisoformat(deployment.get_status()["certificate_expiry"]["first_client"]) == expiry
        wait_until(lambda: fetch_expiry_metric(deployment) == expiry)  # The metrics follow at the next tick.


def test_running_client_logs_that_its_certificate_has_expired(caplog, monkeypatch):
    async def serve_until_logged():
        expires_at = datetime.now(UTC) + timedelta(seconds=0.2)
        serving = asyncio.create_task(
            daemon.serve_client(mock.Mock(), mock.Mock(restart_state=None), expires_at)
        )
        while "gpsl clients renew" not in caplog.text:
            assert not serving.done()
            await asyncio.sleep(0.01)
        assert datetime.now(UTC) >= expires_at

    monkeypatch.setattr(daemon, "_lock_state_directory", mock.Mock())
    monkeypatch.setattr(daemon, "_start_runner", lambda *_: mock.Mock(needs_restart=asyncio.Event()))
    asyncio.run(asyncio.wait_for(serve_until_logged(), 30))


def test_expiring_ca_needs_a_reissue_instead_of_a_renewal():
    expiry = datetime.now(UTC) + timedelta(days=20)
    (line,) = format_expiries(expiry, expiry)
    assert "gpsl reissue" in line
