"""`gpsl run compare` ignores the patients of `gpsl.split_dataset(groups=...)`, so its interval is far too narrow.

Promise: E9 (the interval is a paired jackknife over groups by patient, and absent under 10 groups).

The Task splits as validation.md shows: `gpsl.split_dataset(dataset, 0.2, groups=patient_ids)`. The validation data has
under 10 patients, each with 50 nearly equal images. Two runs differ only in `training.seed`.
Expected: no interval, as with the same patients in `sample_groups`. Observed: each image counts as independent, and the
narrow interval presents the noise of a few patients as a significant difference.

Cause: `split_dataset` (src/gpsl/model/dataset_split.py:41) returns plain `Subset`s, which do not keep `groups`. So
`list_group_keys` returns 0 for each row, and `ResultKeys.compute_keys` (src/gpsl/client/validation/result_keys.py:38-43)
derives each sample's group from its own identity.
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


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Linear(8, 16), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(16, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def split_patients(self):
        generator, patients = torch.Generator().manual_seed(0), torch.arange(1500) // 50
        inputs = torch.randn(30, 8, generator=generator)[patients] + 0.01 * torch.randn(1500, 8, generator=generator)
        dataset = torch.utils.data.TensorDataset(inputs, patients % 2)
        dataset.sample_ids = [f"image-{index}" for index in range(1500)]
        patient_ids = [f"patient-{patient}" for patient in patients.tolist()]
        if self.config["has_groups_attribute"]:
            dataset.sample_groups = patient_ids
        return gpsl.split_dataset(dataset, 0.2, groups=patient_ids)

    def load_dataset(self, client):
        return self.split_patients()[0]

    def load_validation_dataset(self, client):
        return self.split_patients()[1]
"""
IMAGES_PER_PATIENT = 50


def run_case(is_control):
    with Deployment(f"batch_size = 32\n[task]\nhas_groups_attribute = {str(is_control).lower()}", "a") as deployment:
        deployment.write_module("case_task.py", TASK_SOURCE)
        deployment.start_all()
        for seed in (1, 2):
            options = "--name", f"seed-{seed}", "--set", f"training.seed={seed}", "--wait", "--timeout", 90
            deployment.check_command("run", "start", "cluster.toml", *options)
        pooled = deployment.get_json("run", "compare", "seed-1", "seed-2")["pooled"]
        print(f"{(patient_count := pooled['sample_count'] // IMAGES_PER_PATIENT)} patients: {pooled['metrics']}")
        if not 0 < patient_count < 10:
            return 2
        return int(any(metric["interval"] for metric in pooled["metrics"].values()))


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
