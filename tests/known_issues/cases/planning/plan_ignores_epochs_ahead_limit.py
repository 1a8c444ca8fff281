"""For a frozen run in shifts, `gpsl plan` ignores that a client uploads at most 4 epochs ahead, and is several times short.

Promise: P6 (`plan` predicts the time; "It can be 16% short, or off by 2 with outages").

Two clinics are online in alternating shifts of 15 s, which the workload's `[[off_periods]]` describe. The client half is
frozen, the store holds the whole run, and the run has 24 epochs. The script runs those shifts on a real cluster, by
starting and stopping the clients. With `--control`, the run has 2 epochs.

Expected: the run takes at most twice the plan's `train_s`.
Observed: the plan has 15 s (2 shifts), and the run takes 97 s (7 shifts), because each shift trains 4 epochs. With real
shifts of 12 hours, that is 3 days instead of half a day. The control takes 21 s.

Cause: `_Prefetch` (src/gpsl/planning/prefetch_timing.py:99) limits a client's lead only by the store's size. The
coordinator also limits it to `MAX_EPOCHS_AHEAD` (src/gpsl/replica/coordinator/epoch/recorder.py:144).
"""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


class Deployment(contextlib.ExitStack):
    """The replicas "0", "1", ... and the clients `client_names`, as separate processes in a temporary directory."""

    def __init__(self, settings, client_names, task_source, replica_count=1):
        super().__init__()
        self.processes, self.client_names = {}, client_names
        self.replica_names = [str(index) for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.kill_process(name) for name in list(self.processes)])
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        replica_tables = "".join(
            f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {self.reserve_port()}\npeer_port = {self.reserve_port()}\n'
            for _ in self.replica_names
        )
        self.write_file("cluster.toml", f'[training]\ntask = "case_task:CaseTask"\n{settings}\n{replica_tables}')
        self.write_file("clients.csv", "\n".join(["name", *client_names]))
        self.write_file("case_task.py", task_source)
        for name in client_names:
            (self.directory / "data" / name).mkdir(parents=True)
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def reserve_port(self):
        reservation = self.enter_context(socket.socket())
        for port in random.sample(range(23000, 24000), 1000):
            with contextlib.suppress(OSError):
                reservation.bind(("127.0.0.1", port))
                break
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return reservation.getsockname()[1]

    def write_file(self, relative_path, text):
        """Replace the file atomically."""
        (path := self.directory / relative_path).parent.mkdir(parents=True, exist_ok=True)
        (temporary_path := path.with_name(".partial")).write_text(text)
        temporary_path.replace(path)

    def read_file(self, relative_path):
        return path.read_text() if (path := self.directory / relative_path).exists() else ""

    def run_command(self, *arguments):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        options = {"stdin": subprocess.DEVNULL, "capture_output": True, "text": True, "timeout": 170}
        return subprocess.run(command, cwd=self.directory, env=self.environment, **options)

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self, key):
        """Return the value of `key` in `gpsl status --json`, or {} if it is null."""
        return json.loads(self.run_command("status", "--json").stdout or "{}").get(key) or {}

    def start_process(self, name, *options, working_directory=".", environment=None):
        """Start a replica or a client. Its output is appended to `NAME.log`."""
        root = self.directory
        if name in self.client_names:
            arguments = ["client", "--bundle", root / "bundles/clients" / name, "--data-dir", root / "data" / name]
        else:
            arguments = ["coordinator", "--bundle", root / "bundles/replicas" / name, "--listen-host", "127.0.0.1"]
        command = [sys.executable, "-P", "-m", "gpsl", *arguments, "--state-dir", root / "state" / name, *options]
        with (root / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                command,
                cwd=root / working_directory,
                env=self.environment | (environment or {}),
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def stop_process(self, name):
        self.processes[name].terminate()
        self.processes[name].wait()
        self.kill_process(name)

    def kill_process(self, name):
        process = self.processes.pop(name)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def wait_until(condition, timeout_s, interval_s=1):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return bool(is_true)


def require_condition(condition, timeout_s, description, interval_s=1):
    if not wait_until(condition, timeout_s, interval_s):
        raise RuntimeError(f"timeout after {timeout_s} s: {description}")


TASK_SOURCE = """
import torch
from torch import nn

import gpsl


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 8).requires_grad_(False)

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        inputs = torch.randn(640, 8, generator=torch.Generator().manual_seed(ord(client.client_id[0])))
        dataset = torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())
        dataset.sample_ids = [f"image-{index}" for index in range(640)]
        return dataset
"""
SHIFT_S = 15


def run_case(is_control):
    settings = f"batch_size = 32\nepochs = {2 if is_control else 24}\nmax_prefetch_bytes = {2**30}"
    with Deployment(settings, ["a", "b"], TASK_SOURCE) as deployment:
        off_periods = "".join(
            f"[[off_periods]]\nclients = [{client}]\nstart_s = {start_s}\nduration_s = {SHIFT_S}\nperiod_s = {2 * SHIFT_S}\n"
            for client, start_s in ((0, SHIFT_S), (1, 0))
        )
        deployment.write_file("population.toml", f"[population]\nsample_counts = [640, 640]\n{off_periods}")
        options = ["--population", "population.toml", "--iterations", 0, "--json"]
        planned_s = json.loads(deployment.check_command("plan", "cluster.toml", *options))["train_s"]
        deployment.start_process("0")
        deployment.check_command("run", "start", "cluster.toml", "--no-check", "--timeout", 90)
        started_at = time.monotonic()
        for shift_index in range(20):
            deployment.start_process(name := "ab"[shift_index % 2])
            remaining_s = started_at + (shift_index + 1) * SHIFT_S - time.monotonic()
            is_finished = wait_until(lambda: deployment.get_status("run").get("phase") == "finished", remaining_s)
            elapsed_s = time.monotonic() - started_at
            print(f"shift {shift_index + 1}: {deployment.get_status('run').get('committed_steps')} steps")
            if is_finished:
                print(f"the plan has {planned_s:.1f} s, and the run took {elapsed_s:.1f} s")
                return int(elapsed_s > 2 * planned_s)
            deployment.stop_process(name)
        raise RuntimeError("the run has not finished in 20 shifts")


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
