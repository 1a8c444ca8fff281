"""A deployment on loopback. Each node is a `gpsl` process; short commands run in the test's process."""

import contextlib
import http.client
import io
import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple
from unittest import mock

from prometheus_client.parser import text_string_to_metric_families

from gpsl.cli.main import main
from tests.cli.image_task import CLASSES, TASK_NAME

LOOPBACK = "127.0.0.1"
TIMEOUT_S = 180
REPOSITORY_ROOT = Path(__file__).parents[2]


class CommandResult(NamedTuple):
    stdout: str
    stderr: str


def run_gpsl(*arguments, exit_code=0):
    """Run one command, and assert its `exit_code` unless that is None."""
    streams = [io.TextIOWrapper(io.BytesIO(), "utf-8", write_through=True) for _ in range(2)]
    actual_exit_code = None
    with (
        mock.patch.object(sys, "argv", ["gpsl", *map(str, arguments)]),
        mock.patch.object(signal, "signal"),
        mock.patch("gpsl.cli.main.isolate_loggers"),  # `caplog` listens at the root logger.
        mock.patch("gpsl.logs.configure_logging"),
        contextlib.redirect_stdout(streams[0]),
        contextlib.redirect_stderr(streams[1]),
    ):
        try:
            main()
        except SystemExit as error:
            actual_exit_code = error.code
    result = CommandResult(*(stream.buffer.getvalue().decode() for stream in streams))
    assert exit_code in (actual_exit_code, None), result.stdout + result.stderr
    return result


def run_gpsl_process(*arguments, exit_code=0):
    """Like `run_gpsl`, in a new process."""
    command = [sys.executable, "-m", "gpsl", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, cwd=REPOSITORY_ROOT, timeout=TIMEOUT_S)
    assert exit_code in (result.returncode, None), result.stdout + result.stderr
    return CommandResult(result.stdout, result.stderr)


def wait_until(condition):
    """Return the first true result of `condition`."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT_S} s"
        time.sleep(0.2)
    return result


def scrape_metrics(port):
    connection = http.client.HTTPConnection(LOOPBACK, port)
    connection.request("GET", "/metrics")
    text = connection.getresponse().read().decode()
    connection.close()
    families = text_string_to_metric_families(text)
    return {family.name: family.samples[0].value for family in families if family.samples}


class Deployment(contextlib.ExitStack):
    """Runs `gpsl init` in `directory`. On exit, it kills the nodes that still run."""

    def __init__(self, directory, replica_count, client_names):
        super().__init__()
        self.directory = directory
        self.cluster_file = directory / "cluster.toml"
        self.bundles = directory / "bundles"
        self.processes = {}
        self.metrics_ports = [self.reserve_port() for _ in range(replica_count)]
        replica_tables = "".join(
            f'[[replicas]]\nhost = "{LOOPBACK}"\n'
            f"client_port = {self.reserve_port()}\npeer_port = {self.reserve_port()}\n"
            for _ in range(replica_count)
        )
        self.cluster_file.write_text(
            f'[training]\ntask = "{TASK_NAME}"\nbatch_size = 8\ncheckpoint_interval_steps = 10\n'
            f"automatic_schedule = true\n[task]\nclasses = {CLASSES}\nlearning_rate = 0.02\n"
            f"[cluster]\nelection_timeout_ms = 1000\n{replica_tables}"
        )
        clients_file = directory / "clinics.csv"
        clients_file.write_text("\n".join(["name", *client_names]), encoding="utf-8")
        self.init_result = run_gpsl(
            "init", self.cluster_file, "--clients", clients_file, "--output-dir", self.bundles
        )

    def reserve_port(self):
        """Bind without listening: a node can then listen on the port, and nothing else is assigned it."""
        reservation = self.enter_context(socket.socket())
        reservation.bind((LOOPBACK, 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return reservation.getsockname()[1]

    def run_operator(self, *arguments, exit_code=0):
        with mock.patch.dict(os.environ, GPSL_BUNDLE=str(self.bundles / "operator")):
            return run_gpsl(*arguments, exit_code=exit_code)

    def run_operator_process(self, *arguments):
        return run_gpsl_process(*arguments, "--bundle", self.bundles / "operator")

    def get_status(self):
        return json.loads(self.run_operator("status", "--json", exit_code=None).stdout)

    def get_clients(self):
        clients = json.loads(self.run_operator("clients", "list", "--json").stdout)
        return {client["name"]: client for client in clients}

    def wait_for_leader(self):
        """Wait until a leader has committed the roster, and return its index."""

        def find_status():
            status = self.get_status()
            return status["leader_id"] is not None and status["registered_clients"] and status

        return wait_until(find_status)["leader_id"]

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def get_state_directory(self, node):
        return self.directory / "state" / str(node)

    def read_log(self, node):
        return (self.directory / f"{node}.log").read_text()

    def start_replica(self, index, *options):
        self._start_node(
            index,
            "coordinator",
            *("--bundle", self.bundles / "replicas" / str(index), "--listen-host", LOOPBACK),
            *("--metrics", f"{LOOPBACK}:{self.metrics_ports[index]}"),
            *options,
        )

    def start_client(self, name, *options):
        self._start_node(
            name,
            "client",
            *("--bundle", self.bundles / "clients" / name, "--data-dir", self.get_data_directory(name)),
            *options,
        )

    def start_worker(self, name, *options):
        self._start_node(name, "worker", "--bundle", self.bundles / "worker", *options)

    def kill_node(self, node):
        os.killpg(self.processes[node].pid, signal.SIGKILL)
        self.processes[node].wait()

    def terminate_nodes(self, *nodes):
        """Send SIGTERM to each main process, which must exit with 0 and leave no process in its group."""
        for node in nodes:
            self.processes[node].terminate()
        for node in nodes:
            assert self.processes[node].wait(TIMEOUT_S) == 0, self.read_log(node)
            assert not _is_group_running(self.processes[node]), f"node {node} left a process behind"

    def _start_node(self, node, *arguments):
        command = [sys.executable, "-m", "gpsl", *arguments, "--state-dir", self.get_state_directory(node)]
        with (self.directory / f"{node}.log").open("ab") as log_file:
            self.processes[node] = process = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, cwd=REPOSITORY_ROOT, start_new_session=True
            )
        self.callback(process.wait)
        self.callback(process.kill)


def _is_group_running(process):
    try:
        os.killpg(process.pid, 0)
    except ProcessLookupError:
        return False
    return True
