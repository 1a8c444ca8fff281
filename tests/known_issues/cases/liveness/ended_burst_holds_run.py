"""After a storage outage has ended, one unreadable sample holds a frozen run in the drop guard for ever.

Promises S17 (a held run continues once the cause is gone) and S8 (one unreadable sample is dropped alone).

The client layers are frozen, and `departure_timeout_s` is 5. Half of client a's 400 files are missing for longer than
that, so the drop guard holds the run. All but one are then restored.
Expected: the one sample is dropped on record, since 5 are always allowed, and the run finishes.
Observed: the run stays held, and the status claims that dozens of samples are unreadable. Only `accept-loss`, which lifts
the guard for all of the client's samples, or a failover ends that. With `--control`, the other files are never missing.

Cause: `Prefetcher._accepted_bursts` keeps a client's last accepted burst for the whole term
(replica/coordinator/prefetch/prefetcher.py:292), and `_report_unreadable_rows` (line 299) attaches its size to every
later unreadable row. The guard takes that size as the predicted loss (membership/sample_reports.py:187).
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

from safetensors.numpy import load_file


class Deployment(contextlib.ExitStack):
    """A cluster of `gpsl` processes on loopback. Replicas are named r0, r1 and so on."""

    def __init__(self, settings, client_names, task_source, replica_count=1):
        super().__init__()
        self.processes, self.client_names = {}, list(client_names)
        self.replica_names = [f"r{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: self.stop_processes(*self.processes))
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        replica_tables = "".join(
            f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {self.reserve_port()}\npeer_port = {self.reserve_port()}\n'
            for _ in self.replica_names
        )
        (self.directory / "clients.csv").write_text("\n".join(["name", *self.client_names]))
        (self.directory / "cluster.toml").write_text(f'[training]\ntask = "case_task:CaseTask"\n{settings}\n{replica_tables}')
        for name in [*self.replica_names, *self.client_names]:
            (self.directory / name).mkdir()
        self.write_task(task_source)
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def reserve_port(self):
        reservation = self.enter_context(socket.socket())
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return reservation.getsockname()[1]

    def write_task(self, source):
        for host in [".", *self.replica_names, *self.client_names]:
            (self.directory / host / "case_task.py").write_text(source)

    def run_command(self, *arguments, timeout_s=200):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(
            command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=timeout_s
        )

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self, *keys):
        """Return the value at `keys` in `gpsl status --json`, or None if it has none."""
        value = json.loads(self.run_command("status", "--json").stdout or "{}")
        for key in keys:
            value = (value or {}).get(key)
        return value

    def start_processes(self, *names, options=()):
        for name in names:
            if name in self.replica_names:
                arguments = ["coordinator", "--bundle", f"../bundles/replicas/{name[1:]}"]
                arguments += ["--listen-host", "127.0.0.1", "--gateways", "1"]
            else:
                arguments = ["client", "--bundle", f"../bundles/clients/{name}", "--data-dir", self.directory / name]
            command = [sys.executable, "-P", "-m", "gpsl", *arguments, "--state-dir", self.directory / name / "state"]
            with (self.directory / f"{name}.log").open("a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [*command, *options],
                    cwd=self.directory / name,
                    env=self.environment,
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,
                )

    def stop_processes(self, *names):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.terminate()
        for process in processes:
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def export_weights(self):
        self.check_command("export", "--prefixed", "--output", "export.safetensors")
        return load_file(self.directory / "export.safetensors")


def wait_until(condition, timeout_s):
    """Return whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return bool(is_true)


def require_condition(condition, timeout_s, description):
    if not wait_until(condition, timeout_s):
        raise RuntimeError(f"not within {timeout_s} s: {description}")


TASK_SOURCE = """
import time

import torch
from torch import nn

import gpsl


class FileDataset(torch.utils.data.Dataset):
    \"\"\"Each file that `list.txt` names holds the number of its sample.\"\"\"

    stores_samples = False

    def __init__(self, directory):
        self.directory, self.sample_ids = directory, (directory / "list.txt").read_text().split()

    def __len__(self):
        return len(self.sample_ids)

    def __getitem__(self, index):
        number = int((self.directory / self.sample_ids[index]).read_text())
        return torch.full((4,), float(number)), number % 2


class Recorder(nn.Module):
    \"\"\"Stores the number of each trained sample in a buffer, so that an export has the committed batches.\"\"\"

    def __init__(self, step_duration_s):
        super().__init__()
        self.linear, self.step_duration_s = nn.Linear(4, 2), step_duration_s
        self.register_buffer("step", torch.zeros((), dtype=torch.int64))
        self.register_buffer("batches", torch.zeros(400, 16))

    def forward(self, activations):
        if self.training and len(activations) == 16:
            self.batches[int(self.step)] = activations[:, 0].detach()
            self.step += 1
            time.sleep(self.step_duration_s)
        return self.linear(activations / 1000)


class CaseTask(gpsl.Task):
    def build_client_model(self):
        layer = nn.Linear(4, 4, bias=False).requires_grad_(False)
        layer.weight.copy_(torch.eye(4))
        return layer

    def build_server_model(self):
        return Recorder(self.config.get("step_duration_s", 0))

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return FileDataset(client.data_dir)
"""


def get_sample_path(deployment, number):
    """Client a has the numbers from 1000, client b those from 2000, and so on."""
    return deployment.directory / deployment.client_names[number // 1000 - 1] / f"image-{number}.png"


def write_samples(deployment, sample_count):
    for index, name in enumerate(deployment.client_names, 1):
        numbers = range(1000 * index, 1000 * index + sample_count)
        for number in numbers:
            get_sample_path(deployment, number).write_text(str(number))
        (deployment.directory / name / "list.txt").write_text("\n".join(f"image-{n}.png" for n in numbers))


def list_trained_numbers(deployment):
    """Return an array with the sample numbers of each committed step."""
    weights = deployment.export_weights()
    return weights["server.batches"][: int(weights["server.step"])].astype(int)


def run_case(is_control):
    settings = "batch_size = 16\nwindow_steps = 2\n[cluster]\nreplicas = 1\ndeparture_timeout_s = 5"
    with Deployment(settings, "ab", TASK_SOURCE) as deployment:
        write_samples(deployment, 400)
        get_sample_path(deployment, 1050).unlink()
        outage_numbers = [] if is_control else range(1200, 1400)
        for number in outage_numbers:
            get_sample_path(deployment, number).unlink()
        deployment.start_processes("r0", *"ab")
        deployment.check_command("run", "start", "cluster.toml", "--timeout", 90)
        if not is_control:
            require_condition(lambda: deployment.get_status("leader", "guarded_loss"), 90, "the drop guard holds")
            print(f"during the outage: {deployment.get_status('leader', 'blocked_reason')}")
        for number in outage_numbers:
            get_sample_path(deployment, number).write_text(str(number))

        is_finished = wait_until(lambda: deployment.get_status("run", "phase") == "finished", 60)
        status = deployment.get_status()
        run, reason = status["run"], status["leader"]["blocked_reason"]
        print(f"with 1 missing file: {run['phase']} at step {run['committed_steps']}, {run['dropped_samples']} dropped")
        print(f"blocked_reason: {reason!r}")
        if not (is_finished or reason):
            raise RuntimeError("the run has not finished, but nothing holds it")
        return int(not is_finished)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
