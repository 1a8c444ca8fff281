"""A clinic is left out of validation if one of its batches has only ignored labels and the loss has an auxiliary head.

Promises: V1 (results are pooled and per client) and V8 (with an auxiliary loss, `loss` is the weighted mean of the
batches). V12 too: with early stopping, the run pauses at its first checkpoint.

The server model keeps the logits of an auxiliary head in an attribute, and `compute_loss` adds their cross-entropy with
`ignore_index = -1`. Each of three clinics has 65 validation samples, so its last batch of 32 has one. At clinic a, that
sample has the label -1. Neither the loss nor the metrics raise for any batch of any clinic.

Expected: the run finishes, and its evaluations cover 195 samples of three clinics.
Observed: the run pauses at step 10 with "the metrics raise for the clients that `gpsl run metrics` lists as missing".
No log names an error. Without early stopping, every result lacks clinic a, so it is partial.

Cause: src/gpsl/replica/trainer/evaluation/pooled_metrics.py:125 uses the batches' mean only if no batch's loss is NaN.
Otherwise line 130 calls `compute_loss` on all rows, while the model holds the auxiliary logits of the two-row pass of
line 45. That raises a shape error, and evaluator.py:157 blames the clinic and removes it.

`--control` gives the label -1 to the clinic's first sample instead, so every batch has a known label.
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
    def __init__(self, settings, client_names):
        super().__init__()
        self.processes, self.client_names = {}, client_names
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.stop_process(name) for name in list(self.processes)])
        reservations = [self.enter_context(socket.socket()) for _ in range(2)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        client_port, peer_port = (reservation.getsockname()[1] for reservation in reservations)
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text(
            f'[training]\ntask = "case_task:CaseTask"\n{settings}\n'
            f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {client_port}\npeer_port = {peer_port}\n'
        )
        for name in ["replica", *client_names]:
            (self.directory / name).mkdir()
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def write_module(self, file_name, source, hosts=None):
        for host in hosts or [".", "replica", *self.client_names]:
            (self.directory / host / file_name).write_text(source)

    def run_command(self, *arguments):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=300)

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def start_process(self, name, *options):
        if name == "replica":
            arguments = ["coordinator", "--bundle", "../bundles/replicas/0", "--listen-host", "127.0.0.1"]
        else:
            arguments = ["client", "--bundle", f"../bundles/clients/{name}", "--data-dir", self.directory / name]
        command = [sys.executable, "-P", "-m", "gpsl", *arguments, "--state-dir", self.directory / name / "state"]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                [*command, *options], cwd=self.directory / name, env=self.environment, stdout=log_file, stderr=log_file
            )

    def start_all(self):
        for name in ["replica", *self.client_names]:
            self.start_process(name)

    def stop_process(self, name):
        if process := self.processes.pop(name, None):
            process.terminate()
            process.wait()


TASK_SOURCE = """
import torch
from torch import nn
from torch.nn import functional

import gpsl

IGNORED_INDEX = {ignored_index}


class Classifier(nn.Module):
    def __init__(self):
        super().__init__()
        self.hidden, self.head, self.auxiliary_head = nn.Linear(16, 16), nn.Linear(16, 2), nn.Linear(16, 2)

    def forward(self, inputs):
        self.auxiliary_logits = self.auxiliary_head(inputs)
        return self.head(self.hidden(inputs).relu())


def build_dataset(sample_count, seed):
    inputs = torch.randn(sample_count, 8, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Linear(8, 16), nn.ReLU())

    def build_server_model(self):
        self.classifier = Classifier()
        return self.classifier

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        auxiliary_loss = functional.cross_entropy(self.classifier.auxiliary_logits, labels, ignore_index=-1)
        return functional.cross_entropy(outputs, labels, ignore_index=-1) + 0.4 * auxiliary_loss

    def load_dataset(self, client):
        return build_dataset(320, ord(client.data_dir.name))

    def load_validation_dataset(self, client):
        dataset = build_dataset(65, 1000 + ord(client.data_dir.name))
        if client.data_dir.name == "a":
            dataset.tensors[1][IGNORED_INDEX] = -1
        return dataset
"""
SETTINGS = 'batch_size = 32\ncheckpoint_interval_steps = 10\nearly_stopping_metric = "accuracy"'


def run_case(is_control):
    with Deployment(SETTINGS, "abc") as deployment:
        deployment.write_module("case_task.py", TASK_SOURCE.format(ignored_index=0 if is_control else 64))
        deployment.start_all()
        result = deployment.run_command("run", "start", "cluster.toml", "--wait", "--timeout", 180)
        run = deployment.get_status()["run"]
        if run["committed_steps"] < 10:
            raise RuntimeError(f"the run did not reach its first checkpoint: {' '.join(result.stderr.split())}")
        metrics = deployment.run_command("run", "metrics", "--json")
        evaluation = json.loads(metrics.stdout or "{}")
        client_names = [client["name"] for client in evaluation.get("clients", ())]
        print(f"exit code {result.returncode}, phase {run['phase']}, {run['committed_steps']} steps")
        print(f"message: {' '.join(result.stderr.split())[-300:]}")
        print(f"{evaluation.get('sample_count')} validation samples of the clients {client_names}")
        return int(run["phase"] != "finished" or evaluation.get("sample_count") != 195)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
