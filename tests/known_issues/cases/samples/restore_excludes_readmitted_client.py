"""After a restore, a client that was readmitted since the backup is revoked again, and the next run silently omits it.

Promises: O14 (the signed `revocations.json` copies keep the roster's revocations and their replacements through a
restore) and B11 (a loss of samples is never silent). docs/guides/maintenance.md tells the operator to check `gpsl
clients list`.

Client b is revoked, the replica is backed up, and `gpsl clients add b` readmits b with a new bundle. The replica's
state directory is then restored, with the current bundles, whose `revocations.json` has the readmission. Client b runs
and connects. With `--control` there is no restore.

Expected: the run trains b too, or `gpsl run start` or `gpsl status` names b.
Observed: the run finishes with 20 steps instead of 40 and no dropped sample, and neither command names b.

Cause: a copy's readmission only replaces a valid certificate, so it has no effect if the restored ledger has the
revocation already (`_restore_revocations`, src/gpsl/ledger/state.py:223).
"""

import contextlib
import json
import os
import shutil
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
        return nn.Linear(8, 8)

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        inputs = torch.randn(640, 8, generator=torch.Generator().manual_seed(ord(client.data_dir.name[0])))
        return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())
"""
CLIENT_NAME = "bremen"


def run_case(is_control):
    with Deployment("batch_size = 32", ["a", CLIENT_NAME], TASK_SOURCE) as deployment:
        root = deployment.directory
        deployment.start_process("0")
        deployment.start_process("a")
        deployment.check_command("clients", "revoke", CLIENT_NAME, "--timeout", 90)
        deployment.stop_process("0")
        shutil.copytree(root / "state/0", root / "backup")
        deployment.start_process("0")
        shutil.rmtree(root / "bundles/clients" / CLIENT_NAME)
        deployment.check_command("clients", "add", CLIENT_NAME, "--output-dir", f"bundles/clients/{CLIENT_NAME}", "--timeout", 60)
        deployment.start_process(CLIENT_NAME)
        require_condition(lambda: "started" in deployment.read_file(f"{CLIENT_NAME}.log"), 60, "the client's start")
        deployment.check_command("clients", "list")
        if not is_control:
            deployment.stop_process("0")
            shutil.rmtree(root / "state/0")
            (root / "backup").rename(root / "state/0")
            deployment.start_process("0")
        result = deployment.run_command("run", "start", "cluster.toml", "--no-check", "--wait", "--timeout", 90)
        is_named = CLIENT_NAME in result.stdout + result.stderr + deployment.run_command("status").stdout
        run = deployment.get_status("run")
        if not (is_named or run.get("phase") == "finished"):
            raise RuntimeError(f"the run has not finished: {result.stderr}")
        print(
            f"{run.get('committed_steps')} steps, {run.get('dropped_samples')} dropped samples; the client is named: {is_named}"
        )
        return int(run.get("committed_steps") != 40 and not is_named)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
