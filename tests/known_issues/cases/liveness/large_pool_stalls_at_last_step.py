"""A frozen run on 30 million samples without ids commits nothing for over 130 s before its last step.

The clients' datasets have `load_batch`, and client c is dropped after the first window.
Expected: the run finishes, as at 35be9fda. Observed: it stays at step 111,730, under a healthy leader.

The cause is not proven. That step needs the next epoch's inventory. `--control`, which drops no client, was not run.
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

SAMPLE_COUNTS = {"a": 14_300_000, "b": 14_300_000, "c": 1_400_000}
MAX_COMMIT_GAP_S = 130
TASK_SOURCE = """
import torch

import gpsl


class Dataset(torch.utils.data.Dataset):
    def __init__(self, sample_count):
        self.sample_count = sample_count

    def __len__(self):
        return self.sample_count

    def load_batch(self, indices):
        indices = torch.as_tensor(indices.astype("int64"))
        return torch.stack([indices % 7, indices % 5], 1).float(), indices % 2


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return torch.nn.Linear(2, 2).requires_grad_(False)

    def build_server_model(self):
        return torch.nn.Linear(2, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.001)

    def compute_loss(self, outputs, labels):
        return torch.nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return Dataset(self.config[client.client_id])
"""


class Cluster:
    """Runs three replicas and three clients on loopback, in a temporary directory."""

    def __init__(self, stack):
        self.directory, self.processes = Path(stack.enter_context(tempfile.TemporaryDirectory())), {}
        stack.callback(lambda: [self.kill_process(name) for name in list(self.processes)])
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*"}
        lines = ['training.task = "case_task:CaseTask"', *(f"task.{k} = {v}" for k, v in SAMPLE_COUNTS.items())]
        for _ in range(3):
            lines += ["[[replicas]]", 'host = "127.0.0.1"']
            for key in ("client_port", "peer_port"):
                reservation = stack.enter_context(socket.socket())
                reservation.bind(("127.0.0.1", 0))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                lines.append(f"{key} = {reservation.getsockname()[1]}")
        (self.directory / "cluster.toml").write_text("\n".join(lines))
        (self.directory / "case_task.py").write_text(TASK_SOURCE)
        (self.directory / "clients.csv").write_text("\n".join(["name", *SAMPLE_COUNTS]))
        self.run_command("init", "cluster.toml", "--clients", "clients.csv")
        for index in range(3):
            self.start_replica(index)
        for name in SAMPLE_COUNTS:
            self.start_process(name, "client", "--bundle", f"bundles/clients/{name}", "--records-dir", f"records/{name}")

    def run_command(self, *arguments, check=True):
        command = [sys.executable, "-m", "gpsl", *map(str, arguments)]
        result = subprocess.run(command, cwd=self.directory, env=self.environment, capture_output=True, text=True)
        if check and result.returncode:
            print(f"setup failed: gpsl {arguments} exited with {result.returncode}: {result.stderr}")
            sys.exit(2)
        return result

    def start_process(self, name, *arguments):
        self.kill_process(name)
        command = [sys.executable, "-m", "gpsl", *arguments, "--state-dir", f"state-{name}"]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.directory, env=self.environment, stderr=log_file, process_group=0
            )

    def kill_process(self, name):
        if process := self.processes.pop(name, None):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def start_replica(self, index):
        options = ["--gateways", "1", "--listen-host", "127.0.0.1"]
        self.start_process(index, "coordinator", "--bundle", f"bundles/replicas/{index}", *options)

    def get_run_status(self):
        """Return None without a leader that answers."""
        result = self.run_command("status", "--json", check=False)
        return None if result.returncode else json.loads(result.stdout)["run"]


def run_case(stack, is_control):
    cluster = Cluster(stack)
    cluster.run_command("run", "start", "cluster.toml", "--no-check", "--timeout", 120, "--pause-at", 1, "--wait")
    if not is_control:
        cluster.run_command("clients", "drop", "c")
    started_at = committed_at = time.monotonic()
    cluster.run_command("run", "resume", "--timeout", 5, check=False)
    step_count = 256
    while time.monotonic() < committed_at + MAX_COMMIT_GAP_S:
        run, elapsed_s = cluster.get_run_status(), round(time.monotonic() - started_at)
        if run and run["phase"] == "finished":
            print(f"the run finished after {elapsed_s} s")
            return 0
        if run and run["committed_steps"] > step_count:
            step_count, committed_at = run["committed_steps"], time.monotonic()
        for index in range(3):
            if cluster.processes[index].poll() is not None:
                log_line = (cluster.directory / f"{index}.log").read_text().splitlines()[-1]
                print(f"replica {index} exited after {elapsed_s} s, and is restarted: {log_line}")
                cluster.start_replica(index)
        time.sleep(2)
    print(f"FAULT: no step after {step_count} has committed for {MAX_COMMIT_GAP_S} s")
    print(cluster.run_command("status", check=False).stdout)
    return 1


if __name__ == "__main__":
    with contextlib.ExitStack() as exit_stack:
        sys.exit(run_case(exit_stack, "--control" in sys.argv))
