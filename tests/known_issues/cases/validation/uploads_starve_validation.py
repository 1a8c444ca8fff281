"""With frozen client layers, a client validates only when it has nothing to upload, so evaluations omit it.

Promises: V1 and V10 (the newest checkpoint is validated, pooled over the clients), V13 (only a client that fails or
does not answer is missing). With early stopping also S4: healthy clients time out.

Client a is healthy and connected, and needs about 90 s to load its epoch, as a large clinic needs hours. Client b is
small. Each has 50 validation samples. `departure_timeout_s` is 15 s, and stands for the default of 300 s.
Expected: the first checkpoint's evaluation has all 100 samples, as it has with trainable client layers (`--control`).
Observed: it expires after the timeout, and lists a as missing. That repeats for each checkpoint while a uploads, so
these results lack the largest clinics. With early stopping, training instead waits until a has filled the store. With
300 simulated clients and a timeout of 3 s, all of them then departed as `no_progress`, and the run paused.

Cause: a validation job has the lowest priority (src/gpsl/client/connection/protocol.py:63), and `_run_jobs`
(client/connection/runner.py:105) runs only the most urgent job. The leader keeps two requests for later rows open at
each client (replica/coordinator/prefetch/uploads.py:37), so a client that limits the upload rate is never idle.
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
    """One replica and one `gpsl client` process for each of `client_names`, in a temporary directory."""

    def __init__(self, settings, client_names, task_source):
        super().__init__()
        self.processes, self.client_names = {}, client_names
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.stop_process(name) for name in list(self.processes)])
        reservations = [self.enter_context(socket.socket()) for _ in range(2)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.client_port, peer_port = (reservation.getsockname()[1] for reservation in reservations)
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        (self.directory / "case_task.py").write_text(task_source)
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text(
            f'[training]\ntask = "case_task:CaseTask"\n{settings}\n'
            f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {self.client_port}\npeer_port = {peer_port}\n'
        )
        for name in client_names:
            (self.directory / name).mkdir()
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def run_command(self, *arguments):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=120)

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_run_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}").get("run") or {}

    def start_process(self, name):
        if name == "replica":
            arguments = ["coordinator", "--bundle", "bundles/replicas/0", "--listen-host", "127.0.0.1"]
        else:
            arguments = ["client", "--bundle", f"bundles/clients/{name}", "--data-dir", self.directory / name]
        command = [sys.executable, "-P", "-m", "gpsl", *arguments, "--state-dir", f"state-{name}"]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.directory, env=self.environment, stdout=log_file, stderr=log_file, process_group=0
            )

    def start_all(self):
        for name in ["replica", *self.client_names]:
            self.start_process(name)

    def stop_process(self, name):
        if process := self.processes.pop(name, None):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def wait_until(condition, timeout_s):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return bool(is_true)


TASK_SOURCE = """
import time

import torch
from torch import nn

import gpsl


class CaseDataset(torch.utils.data.Dataset):
    has_fixed_order = True

    def __init__(self, sample_count, is_held_out):
        self.sample_count, self.is_held_out = sample_count, is_held_out

    def __len__(self):
        return self.sample_count

    def __getitem__(self, index):
        time.sleep(0.001)
        return torch.tensor([index % 3, index % 5, index % 7, 6.0]) / 6, index % 2


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(4, 32).requires_grad_(not self.config["is_frozen"])

    def build_server_model(self):
        return nn.Linear(32, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return CaseDataset(80_000 if client.data_dir.name == "a" else 1000, is_held_out=False)

    def load_validation_dataset(self, client):
        return CaseDataset(50, is_held_out=True)
"""


def run_case(is_control):
    settings = (
        "batch_size = 64\ncheckpoint_interval_steps = 20\n[cluster]\ndeparture_timeout_s = 15\n"
        f"[task]\nis_frozen = {json.dumps(not is_control)}"
    )
    with Deployment(settings, "ab", TASK_SOURCE) as deployment:
        deployment.start_all()
        deployment.check_command("run", "start", "cluster.toml", "--timeout", 90)
        if not wait_until(lambda: deployment.get_run_status().get("evaluation"), 200):
            raise RuntimeError("no evaluation has completed")
        run = deployment.get_run_status()
        evaluation = run["evaluation"]
        print(
            f"at step {run['committed_steps']}, the evaluation of step {evaluation['step']} has "
            f"{evaluation['sample_count']} of 100 samples; missing clients: {evaluation['missing_clients']}"
        )
        return int(evaluation["sample_count"] != 100)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
