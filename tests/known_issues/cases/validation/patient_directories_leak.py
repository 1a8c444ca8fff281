"""With an `ImageDataset` for each patient of at least 50 DICOM files, trained patients are validated.

Promises: V2 and V3. 12 parts have 50 files of one PatientID each, or 49 with `--control`.

Expected: whole patients are validated. Observed: the split divides the patients, and the client only warns.

Cause: `_remove_majority` sees one part at a time, and takes its patient for a placeholder (src/gpsl/data/patients.py).
"""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pydicom
from PIL import Image


class Deployment(contextlib.ExitStack):
    """The replicas "0", "1", ... and the clients `client_names`, as separate processes in a temporary directory."""

    def __init__(self, settings, client_names, task_source, replica_count=1, python=sys.executable):
        super().__init__()
        self.processes, self.client_names, self.python = {}, list(client_names), python
        self.replica_names = [str(index) for index in range(replica_count)]
        self.bundles, self.client_options, self.started_at = {}, [], time.monotonic()
        self.directory = Path(os.environ.get("CASE_DIRECTORY") or self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.stop_process(name, signal.SIGKILL) for name in list(self.processes)])
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        self.header = f'[training]\ntask = "case_task:CaseTask"\n{settings}\n'
        self.replica_tables = [self.create_replica_table() for _ in self.replica_names]
        self.write_file("cluster.toml", self.header + "".join(self.replica_tables))
        self.write_file("clients.csv", "\n".join(["name", *client_names]))
        self.write_file("case_task.py", task_source)
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def create_replica_table(self):
        return f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {self.reserve_port()}\npeer_port = {self.reserve_port()}\n'

    def reserve_port(self):
        reservation = self.enter_context(socket.socket())
        while True:
            with contextlib.suppress(OSError):
                reservation.bind(("127.0.0.1", random.randrange(26000, 27000)))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                return reservation.getsockname()[1]

    def write_file(self, relative_path, text):
        (path := self.directory / relative_path).parent.mkdir(parents=True, exist_ok=True)
        (temporary_path := path.with_name(".partial")).write_text(text)
        temporary_path.replace(path)

    def run_command(self, *arguments, is_quiet=False, timeout_s=170, python=None):
        command = [python or self.python, "-P", "-m", "gpsl", *map(str, arguments)]
        options = {"stdin": subprocess.DEVNULL, "capture_output": True, "text": True, "timeout": timeout_s}
        try:
            result = subprocess.run(command, cwd=self.directory, env=self.environment, **options)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(command, 124, "", "TIMEOUT")
        if not is_quiet:
            elapsed_s, output = time.monotonic() - self.started_at, (result.stdout[-1300:] + result.stderr[-500:]).strip()
            print(f"[{elapsed_s:.0f} s] gpsl {' '.join(command[4:])} -> {result.returncode}: {output}", flush=True)
        return result

    def check_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        if result.returncode:
            self.run_command("status")
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self, key):
        """Return the value of `key` in `gpsl status --json`, or {} if it is null."""
        return json.loads(self.run_command("status", "--json", is_quiet=True).stdout or "{}").get(key) or {}

    def start_process(self, name, python=None):
        """Start a replica or a client. Its output is appended to `NAME.log`."""
        if name in self.client_names:
            (self.directory / "data" / name).mkdir(parents=True, exist_ok=True)
            bundle = self.bundles.get(name, f"bundles/clients/{name}")
            arguments = ["client", "--data-dir", self.directory / "data" / name, *self.client_options]
        else:
            bundle = self.bundles.get(name, f"bundles/replicas/{name}")
            arguments = ["coordinator", "--listen-host", "127.0.0.1", "--gateways", "1"]
        arguments += ["--bundle", self.directory / bundle, "--state-dir", self.directory / "state" / name]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                [python or self.python, "-P", "-m", "gpsl", *arguments],
                cwd=self.directory,
                env=self.environment,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def start_all(self):
        for name in [*self.replica_names, *self.client_names]:
            self.start_process(name)

    def start_run(self, *options):
        return self.check_command("run", "start", "cluster.toml", "--no-check", "--timeout", 150, *options)

    def stop_process(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(30)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def run_audit(self, *options):
        shutil.rmtree(self.directory / "records", ignore_errors=True)
        for name in self.client_names:
            if (source := self.directory / "state" / name / "records").exists():
                shutil.copytree(source, self.directory / "records" / name)
        return self.run_command("audit", "--records", "records", *options)


def wait_until(condition, timeout_s, interval_s=1):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return bool(is_true)


def require_condition(condition, timeout_s, description, interval_s=1):
    if not wait_until(condition, timeout_s, interval_s):
        raise RuntimeError(f"timeout after {timeout_s} s: {description}")


TASK_TEMPLATE = """
import json
from pathlib import Path

import torch
from torch import nn
from torch.utils.data import ConcatDataset

import gpsl
from gpsl.data import ImageDataset, compute_masked_bce_loss


def load_directory(directory):
    return ImageDataset(directory, ["Mass", "Effusion"], image_size=16)


def load_parts(client):
    return ConcatDataset([load_directory(path.parent) for path in sorted(client.data_dir.rglob("labels.csv"))])


def load_split(client):
    return SPLIT_EXPRESSION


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
GENERATOR = np.random.default_rng(0)


def build_task_source(split_expression):
    return TASK_TEMPLATE.replace("SPLIT_EXPRESSION", split_expression)


def write_image(path, patient_id=None):
    """Write a DICOM file if there is a `patient_id`, and otherwise a PNG file."""
    pixels = GENERATOR.integers(0, 256, (16, 16), np.uint8)
    path.parent.mkdir(parents=True, exist_ok=True)
    if patient_id is None:
        return Image.fromarray(pixels).save(path)
    dataset = pydicom.Dataset()
    dataset.SOPClassUID, dataset.SOPInstanceUID = pydicom.uid.SecondaryCaptureImageStorage, pydicom.uid.generate_uid()
    dataset.PatientID = patient_id
    dataset.set_pixel_data(pixels, "MONOCHROME2", 8)
    dataset.save_as(path, enforce_file_format=True)


def write_directory(deployment, directory, patient_by_name):
    for name, patient_id in patient_by_name.items():
        write_image(deployment.directory / directory / name, patient_id)
    rows = [f"{name},{index % 2},{index // 2 % 2}" for index, name in enumerate(patient_by_name)]
    deployment.write_file(f"{directory}/labels.csv", "\n".join(["path,Mass,Effusion", *rows, ""]))


def get_validated_count(deployment):
    """Return the samples of the last evaluation, or 0 if there is none."""
    deployment.run_command("status")
    result = deployment.run_command("run", "metrics", "--json", is_quiet=True)
    return sum(client["sample_count"] for client in json.loads(result.stdout or "{}").get("clients", []))


def run_case(is_control):
    image_count = 49 if is_control else 50
    task_source = build_task_source("gpsl.split_dataset(load_parts(client), 0.25)")
    with Deployment("batch_size = 64", "a", task_source) as deployment:
        for patient in range(12):
            patients = {f"{patient}_{index}.dcm": f"P{patient}" for index in range(image_count)}
            write_directory(deployment, f"data/a/patient{patient:02}", patients)
        deployment.start_all()
        deployment.start_run("--wait")
        count, log = get_validated_count(deployment), (deployment.directory / "a.log").read_text()
        is_warned = any("patient" in line.lower() and "warning" in line.lower() for line in log.splitlines())
        print(f"{count} images are validated, and each patient has {image_count}; warning: {is_warned}")
        return int(count % image_count != 0)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
