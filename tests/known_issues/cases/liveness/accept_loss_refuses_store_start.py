"""With a row store, `gpsl run accept-loss` cannot start a run without a clinic that has never reported.

Promises: O4 ("The first epoch needs every report, or `accept-loss`") and R4. docs/reference/offline-clients.md, for the start:
"`gpsl run accept-loss` starts without the others."

A run has frozen client layers, `max_prefetch_bytes` and default timeouts. Clients a and b have uploaded their first epoch, and
client c never starts. The operator repeats `accept-loss` for 60 s. `--control` sets `departure_timeout_s = 10`.

Expected: `accept-loss` exits with 0, and the run trains without c.
Observed: it exits with 1, "the drop guard holds nothing", and the run stays at step 0. That lasts for the store's default
`departure_timeout_s` of 24 hours. `gpsl status` names c as awaited, but no remedy.

Cause: src/gpsl/cli/run.py:112 needs a `guarded_loss`, which `Membership.check_timeouts`
(src/gpsl/replica/coordinator/membership/departures.py:223) sets only after a client's whole timeout has expired.
"""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


class Deployment(contextlib.ExitStack):
    """Replicas and clients as separate processes on loopback. Each host has its own working directory."""

    def __init__(self, settings, task_source, client_names="ab", replica_count=1):
        super().__init__()
        self.processes, self.client_names, self.task_source = {}, list(client_names), task_source
        self.replica_names = [f"replica{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: self.stop_processes(*self.processes, signal_number=signal.SIGKILL))
        self.environment = os.environ | {"NO_PROXY": "*", "no_proxy": "*", "GPSL_BUNDLE": "bundles/operator"}
        self.client_ports, self.listen_host = [], "127.0.0.1"
        tables = [self.build_replica_table() for _ in self.replica_names]
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text("\n".join(['[training]\ntask = "case_task:CaseTask"', settings, *tables]))
        for name in [".", *self.replica_names, *client_names]:
            self.install_task(name)
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def build_replica_table(self):
        reservations = [self.enter_context(socket.socket()) for _ in range(2)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        client_port, peer_port = (reservation.getsockname()[1] for reservation in reservations)
        self.client_ports.append(client_port)
        return f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {client_port}\npeer_port = {peer_port}\n'

    def install_task(self, host):
        (self.directory / host).mkdir(exist_ok=True)
        (self.directory / host / "case_task.py").write_text(self.task_source)

    def run_command(self, *arguments, timeout_s=120):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(
            command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=timeout_s
        )

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def get_section(self, *keys):
        """Return a nested object of `gpsl status --json`, or an empty one if it is null."""
        section = self.get_status()
        for key in keys:
            section = section.get(key) or {}
        return section

    def start_process(self, name, *arguments, host="."):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.directory / host, env=self.environment, stdout=log_file, stderr=log_file, process_group=0
            )

    def start_replica(self, name, *options):
        bundle = f"../bundles/replicas/{name.removeprefix('replica')}"
        options = ["--state-dir", "state", "--listen-host", self.listen_host, "--gateways", 1, *options]
        self.start_process(name, "coordinator", "--bundle", bundle, *options, host=name)

    def start_client(self, name, *options, host=None):
        host = host or name
        options = ["--state-dir", "state", "--data-dir", self.directory / name, *options]
        self.start_process(host, "client", "--bundle", f"../bundles/clients/{name}", *options, host=host)

    def start_processes(self, *names):
        for name in names:
            (self.start_client if name in self.client_names else self.start_replica)(name)

    def stop_processes(self, *names, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal_number)
        for process in processes:
            process.wait()


def wait_until(condition, timeout_s):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return bool(is_true)


def require_condition(condition, timeout_s, description):
    if not wait_until(condition, timeout_s):
        raise TimeoutError(f"no {description} within {timeout_s} s")


TASK_SOURCE = """
import torch
from torch import nn

import gpsl


def build_dataset(seed, row_count):
    inputs = torch.randn(row_count, 8, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 16).requires_grad_(False)

    def build_server_model(self):
        return nn.Linear(16, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(ord(client.data_dir.name), 320)
"""


def run_case(is_control):
    settings = "batch_size = 16\nmax_prefetch_bytes = 100_000_000" + "\n[cluster]\ndeparture_timeout_s = 10" * is_control
    with Deployment(settings, TASK_SOURCE, "abc") as deployment:
        deployment.start_processes("replica0", "a", "b")
        deployment.check_command("run", "start", "cluster.toml", "--no-check", "--timeout", 90)
        require_condition(
            lambda: [entry["client"] for entry in deployment.get_section("leader").get("awaited", [])] == ["c"],
            90,
            "report of a and b",
        )
        results = []

        def accept_loss():
            results.append(deployment.run_command("run", "accept-loss"))
            return results[-1].returncode == 0

        has_started = wait_until(accept_loss, 60) and wait_until(lambda: deployment.get_section("run")["committed_steps"], 30)
        print(f"accept-loss: exit code {results[-1].returncode}, {' '.join((results[-1].stdout + results[-1].stderr).split())}")
        print(deployment.run_command("status").stdout)
        return int(not has_started)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
