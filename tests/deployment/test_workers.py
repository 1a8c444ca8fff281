"""`gpsl worker` on a live cluster whose Task arrives as a package, and who may connect as a worker."""

import socket
import ssl
from unittest import mock

import pytest

from gpsl.errors import GpslError
from gpsl.transport.tls import Credentials, build_client_context, get_peer_identity
from tests.cli.harness import LOOPBACK, Deployment, scrape_metrics, wait_until
from tests.deployment.test_task_delivery import list_task_options, start_client, write_task


def receive_first_bytes(bundle_directory, port):
    context = build_client_context(Credentials.from_directory(bundle_directory))
    with socket.create_connection((LOOPBACK, port), 60) as stream, context.wrap_socket(stream) as tls_stream:
        try:
            return tls_stream.recv(1)
        except (ConnectionError, ssl.SSLError):
            return b""


@pytest.mark.slow
def test_workers_join_and_leave_a_run(tmp_path, monkeypatch):
    write_task(tmp_path, "sharded")
    with Deployment(tmp_path, 1, ["slow"]) as deployment:
        port, run_operator = deployment.reserve_port(), deployment.run_operator
        deployment.start_replica(0, "--worker-port", str(port))
        start_client(deployment, "slow")
        deployment.wait_for_leader()
        settings = "--set=training.trainer_shards=2", "--set=training.epochs=100000"
        run_operator("run", "start", *list_task_options(deployment, "sharded", 4), *settings, "--no-check")
        run_operator("run", "wait", "--step", 2)
        assert "Workers: none, so the leader computes all shards" in run_operator("status").stdout

        assert receive_first_bytes(deployment.bundles / "worker", port)
        for directory in ("clients/slow", "operator", "replicas/0"):
            assert not receive_first_bytes(deployment.bundles / directory, port)

        deployment.start_worker("equal", "--replica", f"{LOOPBACK}:{port}")
        monkeypatch.setenv("ATEN_CPU_CAPABILITY", "default")
        deployment.start_worker("different", "--replica", f"{LOOPBACK}:{port}")
        wait_until(lambda: "it refuses this worker: its build is" in deployment.read_log("different"))
        wait_until(lambda: scrape_metrics(deployment.metrics_ports[0])["gpsl_workers"] == 1)
        run_operator("run", "wait", "--step", deployment.get_status()["run"]["committed_steps"] + 10)
        assert "Workers: 1" in run_operator("status").stdout
        assert deployment.read_log(0).count(
            "has joined"
        ) == 1 and "lost the worker" not in deployment.read_log(0)

        for name in ("equal", "different"):
            deployment.processes[name].terminate()
            assert deployment.processes[name].wait(60) == 0
        wait_until(lambda: deployment.get_status()["worker_count"] == 0)
        run_operator("run", "wait", "--step", deployment.get_status()["run"]["committed_steps"] + 5)


def test_worker_certificate_is_refused_on_the_other_ports():
    subject = [[("organizationalUnitName", "worker")], [("userId", "worker")]]
    transport = mock.Mock(get_extra_info=lambda _: {"subject": subject, "serialNumber": "01"})
    with pytest.raises(GpslError, match="only on the worker port"):
        get_peer_identity(transport)
