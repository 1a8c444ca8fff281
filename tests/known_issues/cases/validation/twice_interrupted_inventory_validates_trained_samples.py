"""After two interruptions of one inventory, a client validates on samples that it has trained on.

A client with 1,600 samples without ids is killed twice during its first inventory. While it is stopped for the second
time, 5 training rows are replaced by validation samples. `--control` replaces them before the first start.

Expected, and observed in the control: 15 of 20 samples are validated. Observed: all 20 are, without a warning.

Cause: from the third attempt of an inventory on, `RowFingerprints.check_rows` accepts the stored hashes after comparing
25 rows, so the split history gets the hashes of rows that have since been replaced.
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
    def __init__(self, settings, client_names, task_source, replica_count=1):
        super().__init__()
        self.python = sys.executable
        self.processes, self.client_names = {}, list(client_names)
        self.replica_names = [f"replica{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.stop_process(name) for name in list(self.processes)])
        reservations = [self.enter_context(socket.socket()) for _ in range(2 * replica_count)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        ports = [reservation.getsockname()[1] for reservation in reservations]
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        self.environment |= {"PYTHONPATH": str(self.directory / "task"), "CASE_DIRECTORY": str(self.directory)}
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text(
            f'[training]\ntask = "case_task:CaseTask"\n{settings}\n'
            + "".join(
                f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {client_port}\npeer_port = {peer_port}\n'
                for client_port, peer_port in zip(ports[::2], ports[1::2])
            )
        )
        for name in ["task", *self.replica_names, *client_names]:
            (self.directory / name).mkdir()
        (self.directory / "task/case_task.py").write_text(task_source)
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def run_command(self, *arguments):
        command = [self.python, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=200)

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def list_batches(self):
        """Return the sample numbers of each committed step of the last training run."""
        from safetensors.numpy import load_file

        self.check_command("export", "--prefixed", "--output", "export.safetensors")
        weights = load_file(self.directory / "export.safetensors")
        return weights["server.batches"][: int(weights["server.step"])].astype(int)

    def write_samples(self, name, numbers):
        (self.directory / name / "numbers.json").write_text(json.dumps(list(numbers)))

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def start_process(self, name, *options):
        if name in self.replica_names:
            bundle = f"../bundles/replicas/{self.replica_names.index(name)}"
            arguments = ["coordinator", "--bundle", bundle, "--listen-host", "127.0.0.1", "--gateways", "1"]
        else:
            arguments = ["client", "--bundle", f"../bundles/clients/{name}", "--data-dir", self.directory / name]
        command = [self.python, "-P", "-m", "gpsl", *arguments, "--state-dir", self.directory / name / "state"]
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
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()


def wait_until(condition, timeout_s):
    """Return the first true result of `condition`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return result


def require_setup(condition, message):
    if not condition:
        raise RuntimeError(message)
    return condition


TASK_SOURCE = """
import json
import os
import time

import torch
from torch import nn

import gpsl

IS_FROZEN, HAS_IDS = False, False


class ClientHalf(nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(4, 4).requires_grad_(not IS_FROZEN)

    def forward(self, inputs):
        return torch.cat([self.layer(inputs[0]), inputs[1].float()[:, None]], 1)


class ServerHalf(nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(4, 2)
        self.register_buffer("batches", torch.zeros(1000, 16))
        self.register_buffer("step", torch.zeros((), dtype=torch.int64))

    def forward(self, activations):
        if self.training and len(activations) == 16:
            self.batches[self.step] = activations[:, -1].detach()
            self.step += 1
        time.sleep(float(os.environ.get('STEP_DURATION_S', 0)))
        if not self.training:
            with open(os.environ['CASE_DIRECTORY'] + '/validated-samples', 'a') as file:
                print(*activations[:, -1].int().tolist(), file=file)
        return self.layer(activations[:, :4])


class Samples(torch.utils.data.Dataset):
    def __init__(self, numbers):
        self.numbers = numbers
        if HAS_IDS:
            self.sample_ids = [f"image-{number}.png" for number in numbers]

    def __len__(self):
        return len(self.numbers)

    def __getitem__(self, index):
        number = self.numbers[index]
        time.sleep(0.005)
        with open('loaded-samples', 'a') as file:
            print(number, file=file)
        features = torch.randn(4, generator=torch.Generator().manual_seed(number))
        return (features, torch.tensor(number)), int(features[0] > 0)


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return ClientHalf()

    def build_server_model(self):
        return ServerHalf()

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return Samples(json.loads((client.data_dir / "numbers.json").read_text()))

    def load_validation_dataset(self, client):
        return Samples(list(range(9000, 9020)))
"""


def interrupt_client(deployment, name, load_count):
    """Start the client, and kill it after `load_count` sample loads."""
    (path := deployment.directory / name / "loaded-samples").write_text("")
    deployment.start_process(name)
    require_setup(wait_until(lambda: path.read_text().count("\n") >= load_count, 90), "too few sample loads")
    process = deployment.processes.pop(name)
    process.kill()
    process.wait()


def run_case(is_control):
    with Deployment("batch_size = 16\nepochs = 1\n[cluster]\nreplicas = 1", "a", TASK_SOURCE) as deployment:
        numbers = list(range(1000, 2600))
        changed_numbers = [*numbers[:104], *range(9000, 9005), *numbers[109:]]
        deployment.write_samples("a", changed_numbers if is_control else numbers)
        deployment.start_process("replica0")
        deployment.check_command("run", "start", "cluster.toml", "--no-check", "--timeout", 90)
        for _ in range(2):
            interrupt_client(deployment, "a", 900)
        require_setup(deployment.get_status()["run"]["epoch"] is None, "the inventory was complete")
        deployment.write_samples("a", changed_numbers)
        deployment.start_process("a")
        deployment.check_command("run", "wait", "--timeout", 150)
        trained = set(deployment.list_batches().flatten().tolist())
        batches = [set(map(int, line.split())) for line in (deployment.directory / "validated-samples").read_text().splitlines()]
        # The leader also probes the server half with a training batch in evaluation mode.
        validated = set().union(*(batch for batch in batches if batch <= set(range(9000, 9020))))
        print(deployment.check_command("run", "metrics"))
        print(f"{len(validated)} samples were validated; also trained on: {sorted(validated & trained)}")
        return int(bool(validated & trained)) if validated else 2


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
