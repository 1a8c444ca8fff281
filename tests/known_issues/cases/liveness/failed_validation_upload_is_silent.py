"""A validation upload that fails in a short outage is neither repeated nor reported, so the final evaluation waits for
an offline clinic.

Promises: R1 and R15 (stored validation rows spare an evaluation the client), and S12 (an I/O error is retried).

Client a uploads its training rows while b is offline. Its validation files raise EIO for 5 s, just when it uploads
those. It stays connected for 30 s more, while the status counts it as uploaded, and then goes offline. Client b starts,
and the run trains to its end. With `--control` there is no error.
With `--oversized` there is none either, but the validation rows of a exceed half of the store.

Expected: the upload is repeated, so that the evaluation completes, or the status says that rows of client a are
missing.
Observed: neither the status nor the replica's log mentions the failure, and the evaluation waits for a, by default for
24 hours.

Cause: `ValidationUploader.handle_reply` deletes a failed upload without a log line or a status, and `_attempted_epochs`
prevents another one in that session (src/gpsl/replica/coordinator/prefetch/validation_uploads.py:98 and :64). Lines 156
and 183 are equally silent for an oversized and a malformed upload.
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
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return reservation.getsockname()[1]

    def write_file(self, relative_path, text):
        """Replace the file atomically."""
        (path := self.directory / relative_path).parent.mkdir(parents=True, exist_ok=True)
        (temporary_path := path.with_name(".partial")).write_text(text)
        temporary_path.replace(path)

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

    def start_run(self, *options):
        return self.check_command("run", "start", "cluster.toml", "--no-check", "--timeout", 150, *options)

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
        inputs = torch.randn(640, 8, generator=torch.Generator().manual_seed(ord(client.data_dir.name)))
        return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())
"""
TASK_SOURCE += """
    def load_validation_dataset(self, client):
        return ValidationDataset(client.data_dir)


class ValidationDataset(torch.utils.data.Dataset):
    is_held_out = True

    def __init__(self, directory):
        self.directory = directory

    def __len__(self):
        return 20_000 if (self.directory / "oversized").exists() else 100

    def __getitem__(self, index):
        if index >= 50 and (self.directory / "outage").exists():
            (self.directory / "failed").touch()
            raise OSError(5, "Input/output error")
        return torch.randn(8, generator=torch.Generator().manual_seed(index)), index % 2
"""
OUTAGE_DURATION_S, ONLINE_DURATION_S = 5, 30


def get_prefetch_status(deployment):
    return deployment.get_status("leader").get("prefetch") or {}


def is_failure_reported(deployment):
    text = deployment.run_command("status").stdout
    return bool(deployment.get_status("leader")["client_problems"]) or "validation" in text.lower()


def run_case(is_control):
    fault = None if is_control else "oversized" if "--oversized" in sys.argv else "outage"
    with Deployment("batch_size = 32\nmax_prefetch_bytes = 1_000_000", "ab", TASK_SOURCE) as deployment:
        if fault:
            deployment.write_file(f"data/a/{fault}", "")
        deployment.start_process("0")
        deployment.start_process("a")
        deployment.start_run()
        require_condition(lambda: get_prefetch_status(deployment).get("uploaded_client_count"), 90, "the upload of client a")
        if fault == "outage":
            require_condition((deployment.directory / "data/a/failed").exists, 30, "the I/O error")
            time.sleep(OUTAGE_DURATION_S)
            (deployment.directory / "data/a/outage").unlink()
        deadline = time.monotonic() + ONLINE_DURATION_S
        wait_until(lambda: time.monotonic() > deadline, ONLINE_DURATION_S + 1)
        is_reported = is_failure_reported(deployment)
        deployment.stop_process("a")
        deployment.start_process("b")
        require_condition(lambda: deployment.get_status("run")["committed_steps"] == 40, 60, "the last step")
        is_evaluated = wait_until(lambda: deployment.get_status("run")["evaluation"], 60, 2)
        metrics = json.loads(deployment.check_command("run", "metrics", "--json")) if is_evaluated else {"clients": []}
        names = [client["name"] for client in metrics["clients"]]
        print(f"reported: {is_reported}; phase {deployment.get_status('run')['phase']}; evaluated clients: {names}")
        return int("a" not in names and not is_reported)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
