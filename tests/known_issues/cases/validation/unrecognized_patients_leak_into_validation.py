"""Validation counts images of trained patients, without a warning, for three ordinary forms of patient ids.

Promises: V2 (`split_dataset` keeps a group on one side) and V3 (evaluations skip every group that may have been trained
on). docs/reference/image-data.md admits all three.

Each clinic has 40 patients with 4 DICOM images each, and the Task calls `gpsl.split_dataset(ImageDataset(...), 0.25)`.
- `column`: the patient column is named "Patient Number".
- `rounded`: a spreadsheet has rounded the 12-digit ids of the older half of the rows, as in `1.23457E+11`.
- `dicom`: the CSV has no patient column, and each file has its PatientID.
With `--control` every clinic has an intact `patient_id` column.

Expected: no validated image belongs to a trained patient, or the clinic is refused or warned about its patient ids.
Observed: most validated images of each clinic belong to a trained patient. No image is skipped, and no log has a
warning.

Cause: `find_patient_column` knows four names, and is silent without a match (src/gpsl/data/patients.py:13-21).
`normalize_group` takes `1.23457E+11` for an id (src/gpsl/model/dataset_split.py:62). `ImageDataset` reads no PatientID.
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

import numpy as np
import pydicom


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

    def start_all(self):
        for name in [*self.replica_names, *self.client_names]:
            self.start_process(name)

    def start_run(self, *options):
        return self.check_command("run", "start", "cluster.toml", "--no-check", "--timeout", 150, *options)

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
import json
from pathlib import Path

import torch
from torch import nn

import gpsl
from gpsl.data import ImageDataset, compute_masked_bce_loss


def load_split(client):
    dataset = ImageDataset(client.data_dir, ["Mass", "Effusion"], image_size=16)
    subsets = gpsl.split_dataset(dataset, 0.25)
    paths = [[dataset.sample_ids[index] for index in subset.indices] for subset in subsets]
    Path(f"split-{client.data_dir.name}.json").write_text(json.dumps(paths))
    return subsets


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Flatten(), nn.Linear(256, 8), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return compute_masked_bce_loss(outputs, labels)

    def load_dataset(self, client):
        return load_split(client)[0]

    def load_validation_dataset(self, client):
        return load_split(client)[1]
"""
CLIENT_NAMES = ["column", "rounded", "dicom"]


def write_dicom(path, patient_id, generator):
    dataset = pydicom.Dataset()
    dataset.SOPClassUID, dataset.SOPInstanceUID = pydicom.uid.SecondaryCaptureImageStorage, pydicom.uid.generate_uid()
    dataset.PatientID = str(patient_id)
    dataset.set_pixel_data(generator.integers(0, 256, (16, 16), np.uint8), "MONOCHROME2", 8)
    dataset.save_as(path, enforce_file_format=True)


def write_clinic(deployment, name, variant):
    generator = np.random.default_rng(CLIENT_NAMES.index(name))
    column_name = {"column": "Patient Number", "dicom": "site"}.get(variant, "patient_id")
    rows = [f"path,{column_name},Mass,Effusion"]
    for patient, patient_id in enumerate(generator.integers(10**11, 10**12, 40).tolist()):
        for visit in range(4):
            write_dicom(deployment.directory / "data" / name / f"{patient}_{visit}.dcm", patient_id, generator)
            cell = "main" if variant == "dicom" else f"{patient_id:.5E}" if variant == "rounded" and visit < 2 else patient_id
            rows.append(f"{patient}_{visit}.dcm,{cell},{patient % 2},{patient // 2 % 2}")
    deployment.write_file(f"data/{name}/labels.csv", "\n".join(rows) + "\n")


def count_leaked_images(deployment, name, validated_count):
    """Return a lower bound on the validated images of trained patients."""
    training_paths, validation_paths = json.loads(deployment.read_file(f"split-{name}.json"))
    trained_patients = {path.partition("_")[0] for path in training_paths}
    held_out_count = sum(path.partition("_")[0] not in trained_patients for path in validation_paths)
    return max(0, validated_count - held_out_count)


def has_patient_warning(deployment, name):
    lines = deployment.read_file(f"{name}.log").lower().splitlines()
    return any("patient" in line and ("warning" in line or "error" in line) for line in lines)


def has_run_settled(deployment):
    return deployment.get_status("run").get("evaluation") or deployment.get_status("leader").get("client_problems")


def run_case(is_control):
    with Deployment("batch_size = 64", CLIENT_NAMES, TASK_SOURCE) as deployment:
        for name in CLIENT_NAMES:
            write_clinic(deployment, name, None if is_control else name)
        deployment.start_all()
        deployment.start_run()
        require_condition(lambda: has_run_settled(deployment), 170, "the final evaluation, or a refusal", 2)
        if refused_names := list(deployment.get_status("leader")["client_problems"]):
            if is_control or not all(has_patient_warning(deployment, name) for name in refused_names):
                raise RuntimeError(f"the clients {refused_names} have another problem than their patient ids")
            deployment.check_command("clients", "drop", *refused_names)
            if len(refused_names) == len(CLIENT_NAMES):
                return 0
            deployment.check_command("run", "wait")
        has_silent_leak = False
        for client in json.loads(deployment.check_command("run", "metrics", "--json"))["clients"]:
            name, validated_count = client["name"], client["sample_count"]
            leaked_count, is_warned = (
                count_leaked_images(deployment, name, validated_count),
                has_patient_warning(deployment, name),
            )
            print(f"{name}: {leaked_count} of {validated_count} validated images are of trained patients; warning: {is_warned}")
            has_silent_leak |= leaked_count > 0 and not is_warned
        return int(has_silent_leak)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
