"""Idle connections to any port of a replica leave descriptors for its files."""

import contextlib
import resource
import socket

import psutil
import pytest

from gpsl.deployment.cluster_file import load_cluster_file
from tests.cli.harness import LOOPBACK, TIMEOUT_S, Deployment, scrape_metrics, wait_until

DESCRIPTOR_LIMIT = 160
MIN_FREE_DESCRIPTORS = 32


@pytest.mark.slow
def test_idle_connections_beyond_the_limit_are_refused_on_every_port(tmp_path):
    with Deployment(tmp_path, 1, ["North"]) as deployment:
        deployment.start_replica(0, "--gateways", "1")
        deployment.wait_for_leader()
        replica = psutil.Process(deployment.processes[0].pid)
        processes = [replica, *replica.children()]
        for process in processes:
            process.rlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
        (address,) = load_cluster_file(deployment.cluster_file).replicas
        with contextlib.ExitStack() as connections:
            for port in (address.client_port, address.peer_port, deployment.metrics_ports[0]):
                for _ in range(DESCRIPTOR_LIMIT):
                    connection = socket.create_connection((LOOPBACK, port), TIMEOUT_S)
                    connections.enter_context(connection)
                assert connection.recv(1) == b""
                assert max(p.num_fds() for p in processes) <= DESCRIPTOR_LIMIT - MIN_FREE_DESCRIPTORS
                assert f"refusing connections to port {port}" in deployment.read_log(0)
        wait_until(lambda: max(process.num_fds() for process in processes) < DESCRIPTOR_LIMIT / 2)
        assert deployment.wait_for_leader() == 0
        assert scrape_metrics(deployment.metrics_ports[0])["gpsl_is_leader"] == 1
