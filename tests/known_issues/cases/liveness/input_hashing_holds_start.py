"""With validation data but without sample ids, a client with millions of rows holds the run's start for minutes.

Promises: no hang (listed in the known bugs), and V4 ("training is unaffected" by the validation's admission).

The Task returns two plain `TensorDataset`s: 7,500,000 training rows of 8 floats, and 1,000 validation rows.
Expected: the five steps and their evaluation finish within 120 s, with all validation rows. With `is_held_out = True`
on the validation dataset (`--control`), they take about 15 s.
Observed: the run stays in `starting` for 3 to 6 minutes. The status shows no cause, and the client logs nothing. The
pass is repeated for each epoch and after each restart of the client, and each time no step commits. On a host that
would need over `departure_timeout_s`, the run starts at once, but all validation rows are skipped.

Cause: `OpenEpochs.load_epoch` (src/gpsl/client/datasets/open_epochs.py:161) calls `list_split` on the client's event
loop, which hashes every training input (client/validation/split_listing.py:138). Each chunk of 32 rows seeds all
generators twice and encodes their states twice (client/datasets/sample_keys.py:128). `iterate_chunks`
(sample_keys.py:158) also sorts all earlier durations after each 64 chunks, so the time grows quadratically, and its
estimate omits that part. With `max_prefetch_bytes`, the pass may take 24 hours.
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


TIMEOUT_S = 120
VALIDATION_ROW_COUNT = 1000
TASK_SOURCE = """
import torch
from torch import nn

import gpsl


def build_dataset(row_count, seed):
    inputs = torch.randn(row_count, 8, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 8)

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(7_500_000, seed=1)

    def load_validation_dataset(self, client):
        dataset = build_dataset(1000, seed=2)
        dataset.is_held_out = self.config["is_held_out"]
        return dataset
"""


def run_case(is_control):
    settings = f"max_steps = 5\n[task]\nis_held_out = {json.dumps(is_control)}"
    with Deployment(settings, "a", TASK_SOURCE) as deployment:
        deployment.start_all()
        deployment.check_command("run", "start", "cluster.toml", "--timeout", 90)
        if not wait_until(lambda: "joined run" in (deployment.directory / "a.log").read_text(), 90):
            raise RuntimeError("the client has not joined the run")
        started_at = time.monotonic()
        wait_until(lambda: deployment.get_run_status().get("evaluation"), TIMEOUT_S)
        run = deployment.get_run_status()
        row_count = (run.get("evaluation") or {}).get("sample_count", 0)
        print(
            f"after {time.monotonic() - started_at:.0f} s: phase {run['phase']}, {run['committed_steps']} steps, "
            f"{row_count} of {VALIDATION_ROW_COUNT} validation rows"
        )
        return int(row_count != VALIDATION_ROW_COUNT)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
