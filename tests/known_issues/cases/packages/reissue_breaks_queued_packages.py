"""After `gpsl reissue` and `gpsl run sign-task`, every queued run with a package fails when it starts.

Promises: O11 ("Every remedy keeps runs and roster"), F11 ("`sign-task` repairs a reissue or restore") and E2 (the
queue needs no operator's host).

The delivered run `first` is paused, and the delivered run `second` is queued. The operator replaces all bundles as in
docs/guides/maintenance.md, including `gpsl run sign-task`, and resumes.

Expected: both runs finish, or `sign-task` names the queued run that still needs a signature.
Observed: `first` finishes. `second` then pauses at step 0 with "no valid signature of this cluster's operator", and
holds the queue. No command can sign it while it is queued. `--control` restarts all hosts with their old bundles.

Cause: `renew_signature` (src/gpsl/cli/run.py:141) and `SignPackage`
(src/gpsl/replica/coordinator/operator/operations.py:169) cover only the current run. Each entry of
`ClusterState.queued_runs` keeps the signature of the old CA.
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


class Deployment(contextlib.ExitStack):
    """Replicas and clients as separate processes on loopback. Each host has its own working directory."""

    def __init__(self, settings, client_names="ab", replica_count=1, python=sys.executable):
        super().__init__()
        self.processes, self.client_names, self.python = {}, list(client_names), python
        self.replica_names = [f"replica{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: self.stop_processes(*self.processes))
        self.bundle_directory, self.client_options = self.directory / "bundles", []
        self.environment = os.environ | {"NO_PROXY": "*", "no_proxy": "*"}
        tables = [self.build_replica_table() for _ in self.replica_names]
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text("\n".join(['[training]\ntask = "case_task:CaseTask"', settings, *tables]))
        for name in [*self.replica_names, *client_names]:
            (self.directory / name).mkdir()
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def build_replica_table(self):
        reservations = [self.enter_context(socket.socket()) for _ in range(2)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        client_port, peer_port = (reservation.getsockname()[1] for reservation in reservations)
        return f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {client_port}\npeer_port = {peer_port}\n'

    def write_package(self, source):
        """Write the directory for `--task-dir package`, and a policy that accepts signed packages."""
        (self.directory / "package").mkdir(exist_ok=True)
        (self.directory / "package" / "case_task.py").write_text(source)
        (self.directory / "policy.toml").write_text('task_source = "signed"')
        self.client_options = ["--policy", self.directory / "policy.toml"]

    def run_command(self, *arguments, timeout_s=120):
        command = [self.python, "-P", "-m", "gpsl", *map(str, arguments)]
        environment = self.environment | {"GPSL_BUNDLE": str(self.bundle_directory / "operator")}
        return subprocess.run(command, cwd=self.directory, env=environment, capture_output=True, text=True, timeout=timeout_s)

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def get_runs(self):
        """Return the rows of `gpsl run list` by name."""
        return {row["name"]: row for row in json.loads(self.run_command("run", "list", "--json").stdout or "[]")}

    def start_processes(self, *names):
        for name in names:
            if name in self.client_names:
                arguments = ["client", "--bundle", self.bundle_directory / "clients" / name, *self.client_options]
                arguments += ["--data-dir", self.directory / name]
            else:
                bundle = self.bundle_directory / "replicas" / name.removeprefix("replica")
                arguments = ["coordinator", "--bundle", bundle, "--listen-host", "127.0.0.1", "--gateways", "1"]
            command = [self.python, "-P", "-m", "gpsl", *arguments, "--state-dir", self.directory / name / "state"]
            with (self.directory / f"{name}.log").open("a") as log_file:
                self.processes[name] = subprocess.Popen(
                    command, cwd=self.directory / name, env=self.environment, stdout=log_file, stderr=log_file
                )

    def stop_processes(self, *names):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.terminate()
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
        return nn.Linear(8, 16)

    def build_server_model(self):
        return nn.Linear(16, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(ord(client.data_dir.name), 100)

    def load_validation_dataset(self, client):
        return build_dataset(1000 + ord(client.data_dir.name), 200)
"""


def has_loaded_task(deployment):
    """Return whether the leader has loaded the Task, or has failed to."""
    status = deployment.get_status()
    return status.get("leader_id") is not None and "loading" not in status["replicas"][0]["problem"]


def has_queue_settled(deployment):
    runs = deployment.get_runs()
    return runs["second"]["phase"] == "finished" or any(row["phase"] == "paused" for row in runs.values())


def run_case(is_control):
    with Deployment("batch_size = 16") as deployment:
        deployment.write_package(TASK_SOURCE)
        deployment.start_processes("replica0", "a", "b")
        start_arguments = ["run", "start", "cluster.toml", "--task-dir", "package", "--no-check", "--timeout", 90]
        deployment.check_command(*start_arguments, "--name", "first", "--pause-at", 5, "--wait")
        deployment.check_command(*start_arguments, "--name", "second", "--queue")

        if not is_control:
            deployment.check_command("reissue", "--output-dir", "new-bundles")
            deployment.bundle_directory = deployment.directory / "new-bundles"
        deployment.stop_processes("replica0", "a", "b")
        deployment.start_processes("replica0", "a", "b")
        require_condition(lambda: has_loaded_task(deployment), 60, "leader")
        if not is_control:
            result = deployment.run_command("run", "sign-task", "cluster.toml", "--task-dir", "package")
            if "queue" in result.stdout + result.stderr:
                print("sign-task has covered or named the queued run")
                return 0
            result.check_returncode()
        deployment.check_command("run", "resume")

        require_condition(lambda: has_queue_settled(deployment), 100, "end of the queue")
        runs = deployment.get_runs()
        for row in runs.values():
            print(f"{row['name']}: phase {row['phase']}, problem {row['problem']}")
        if runs["first"]["phase"] != "finished":
            raise RuntimeError("the run `first` has not finished")
        return int(runs["second"]["phase"] != "finished")


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
