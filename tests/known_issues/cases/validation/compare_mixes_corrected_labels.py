"""After a clinic corrects labels, `gpsl run compare` reports a significant difference between two equal models.

Promise: E8 (`compare` gives B minus A on common samples; departures and new data do not shift it).

The operator compares a run with the evaluation of its own export. In between, the clinic corrects 60 of its 300 validation labels, which
clinic-administrator.md lists as a routine task. The samples have ids, as those of every `ImageDataset` do.
Expected: a difference of 0, as without ids, where a relabelled sample is not common. Observed: A is scored against the
old labels and B against the new ones, and the interval excludes 0. No output mentions the changed labels.

Cause: with ids, `ResultKeys.compute_keys` (src/gpsl/client/validation/result_keys.py:33-37) ignores the label, and
`compare_evaluations` (src/gpsl/planning/comparison/comparison.py:39) never compares the two runs' stored labels.
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path


class Deployment(contextlib.ExitStack):
    def __init__(self, settings, client_names, replica_count=1):
        super().__init__()
        self.processes, self.client_names = {}, list(client_names)
        self.replica_names = [f"replica{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.stop_process(name) for name in list(self.processes)])
        replica_tables = "".join(
            f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {self.reserve_port()}\npeer_port = {self.reserve_port()}\n'
            for _ in self.replica_names
        )
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text(f'[training]\ntask = "case_task:CaseTask"\n{settings}\n{replica_tables}')
        for name in [*self.replica_names, *client_names]:
            (self.directory / name).mkdir()
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def reserve_port(self):
        reservation = self.enter_context(socket.socket())
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return reservation.getsockname()[1]

    def write_module(self, file_name, source):
        for host in [".", *self.replica_names, *self.client_names]:
            (self.directory / host / file_name).write_text(source)

    def run_command(self, *arguments, timeout_s=150):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(
            command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=timeout_s
        )

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_json(self, *arguments):
        return json.loads(self.check_command(*arguments, "--json"))

    def start_process(self, name, *options):
        if name in self.replica_names:
            bundle = f"../bundles/replicas/{self.replica_names.index(name)}"
            arguments = ["coordinator", "--bundle", bundle, "--listen-host", "127.0.0.1"]
        else:
            arguments = ["client", "--bundle", f"../bundles/clients/{name}", "--data-dir", self.directory / name]
        command = [sys.executable, "-P", "-m", "gpsl", *arguments, "--state-dir", self.directory / name / "state"]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                [*command, *options], cwd=self.directory / name, env=self.environment, stdout=log_file, stderr=log_file
            )

    def start_all(self):
        for name in [*self.replica_names, *self.client_names]:
            self.start_process(name)

    def stop_process(self, name):
        if process := self.processes.pop(name, None):
            process.terminate()
            process.wait()


TASK_SOURCE = """
import torch
from torch import nn

import gpsl


def create_dataset(name, row_count, wrong_label_count=0):
    inputs = torch.randn(row_count, 8, generator=torch.Generator().manual_seed(row_count))
    labels = (inputs[:, 0] > 0) ^ (torch.arange(row_count) < wrong_label_count)
    dataset = torch.utils.data.TensorDataset(inputs, labels.long())
    dataset.sample_ids = [f"{name}-{index}" for index in range(row_count)]
    return dataset


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Linear(8, 16), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(16, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.03)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return create_dataset("training", 960)

    def load_validation_dataset(self, client):
        return create_dataset("validation", 300, int((client.data_dir / "wrong_label_count").read_text()))
"""


def run_case(is_control):
    with Deployment("batch_size = 32", "a") as deployment:
        deployment.write_module("case_task.py", TASK_SOURCE)
        (count_path := deployment.directory / "a" / "wrong_label_count").write_text("60")
        deployment.start_all()
        deployment.check_command("run", "start", "cluster.toml", "--name", "before", "--wait", "--timeout", 90)
        deployment.check_command("export", "--output", "model.safetensors")
        count_path.write_text("60" if is_control else "0")
        deployment.check_command("evaluate", "cluster.toml", "--weights", "model.safetensors", "--yes", "--name", "after")
        result = deployment.run_command("run", "compare", "before", "after", "--json")
        if "label" in result.stderr:
            print(result.stderr)
            return 0
        pooled = json.loads(result.stdout)["pooled"]
        print(f"{pooled['sample_count']} common samples: {pooled['metrics']}")
        return int(any(abs(metric["difference"]) > 1e-4 for metric in pooled["metrics"].values()))


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
