"""A value that `build_scheduler` sets in a client layer never reaches the clients, and nothing reports that.

Promises: T1 (training equals centralized training) and T8 (the run pauses if a value that the client layers read changes).

The client half ends with a gradient multiplier, which protects pretrained layers. `build_scheduler` is the only method that
receives `total_steps`, so it lowers that multiplier from 1 to 0.1 for a short run.

Expected: the weights equal those of a plain PyTorch loop that calls the same builders, or the Task is refused.
Observed: the run finishes, reports `is_exact` and passes its audit, but the clients have used the multiplier 1.

Cause: a client calls only `build_client_model`. The leader's `ReadValues` takes its reference values after all builders have
run (src/gpsl/replica/trainer/state/halves.py:265), and the definition digest is computed before `build_scheduler` runs. So
neither sees the change. A `training` flag that `build_server_model` sets in a client layer is missed too, because the digest
omits it.

`--control` sets the multiplier in `build_client_model`.
"""

import json
import os
import re
import runpy
import subprocess
import sys
import tempfile
from pathlib import Path

import safetensors.torch
import torch
from gpsl.sampling import iterate_batches

SAMPLE_COUNTS = [800, 300, 70]
BATCH_SIZE = 32
TOLERANCE = 1e-4

TASK_SOURCE = """
import torch
from torch import nn
from torch.nn import functional

import gpsl

IS_SET_BY_SCHEDULER_BUILDER = {is_set_by_scheduler_builder}


def initialize_weights(model):
    generator = torch.Generator().manual_seed(0)
    for parameter in model.parameters():
        nn.init.uniform_(parameter, -0.3, 0.3, generator=generator)
    return model


def build_dataset(client_index, sample_count):
    inputs = torch.randn(sample_count, 8, generator=torch.Generator().manual_seed(client_index))
    return torch.utils.data.TensorDataset(inputs, inputs[:, :4].argmax(1))


class GradientMultiplier(nn.Module):
    def __init__(self, factor):
        super().__init__()
        self.factor = factor

    def forward(self, inputs):
        return self.factor * inputs + (1 - self.factor) * inputs.detach()


class CaseTask(gpsl.Task):
    def build_client_model(self):
        self.multiplier = GradientMultiplier(1.0 if IS_SET_BY_SCHEDULER_BUILDER else 0.1)
        return initialize_weights(nn.Sequential(nn.Linear(8, 16), nn.Tanh(), self.multiplier))

    def build_server_model(self):
        return initialize_weights(nn.Linear(16, 4))

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.05, momentum=0.9)

    def build_scheduler(self, optimizer, total_steps):
        if IS_SET_BY_SCHEDULER_BUILDER and total_steps < 1000:
            self.multiplier.factor = 0.1
        return None

    def compute_loss(self, outputs, labels):
        return functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(int(client.client_id), client.sample_count)
"""


class SimulationError(Exception):
    """`gpsl simulate` exited with a nonzero code."""


def run_simulation(directory, name, workload, host_count=1):
    """Return the exported weights and the summary. `workload` begins with keys of `[training]`."""
    (directory / f"{name}.toml").write_text(f'[training]\ntask = "case_task:CaseTask"\n{workload}')
    arguments = ["simulate", f"{name}.toml", "--output-dir", name, "--hosts", str(host_count), "--gateways", "1"]
    result = subprocess.run(
        [sys.executable, "-P", "-m", "gpsl", *arguments],
        cwd=directory,
        env=os.environ | {"NO_PROXY": "*", "no_proxy": "*"},
        capture_output=True,
        text=True,
        timeout=110,
    )
    if result.returncode:
        raise SimulationError(f"exit code {result.returncode}: {' '.join(result.stderr.split())[-500:]}")
    weights = safetensors.torch.load((directory / name / "model.safetensors").read_bytes())
    return weights, json.loads((directory / name / "summary.json").read_text())


def train_centrally(task_path):
    """Return the weights of a plain PyTorch loop on the same batches."""
    namespace = runpy.run_path(str(task_path))
    task = namespace["CaseTask"]()
    model = torch.nn.ModuleDict({"client": task.build_client_model(), "server": task.build_server_model()})
    optimizer = task.build_optimizer(model.parameters())
    datasets = [namespace["build_dataset"](*pair) for pair in enumerate(SAMPLE_COUNTS)]
    for batch in iterate_batches(SAMPLE_COUNTS, BATCH_SIZE):
        samples = [datasets[client][int(index)] for client, index in zip(batch.clients, batch.indices)]
        inputs, labels = torch.utils.data.default_collate(samples)
        optimizer.zero_grad()
        task.compute_loss(model["server"](model["client"](inputs)), labels).backward()
        optimizer.step()
    return model.state_dict()


def measure_difference(weights, other_weights):
    return max(float((tensor - other_weights[key]).abs().max()) for key, tensor in weights.items())


def run_case(is_control):
    workload = f"batch_size = {BATCH_SIZE}\n[cluster]\nreplicas = 1\n[population]\nsample_counts = {SAMPLE_COUNTS}\n"
    with tempfile.TemporaryDirectory() as directory_name:
        task_path = Path(directory_name) / "case_task.py"
        task_path.write_text(TASK_SOURCE.format(is_set_by_scheduler_builder=not is_control))
        try:
            weights, summary = run_simulation(task_path.parent, "run", workload)
        except SimulationError as error:
            if is_control or not re.search("client model|client-side", str(error)):
                raise
            print(f"the Task is refused: {error}")
            return 0
        task_path.write_text(TASK_SOURCE.format(is_set_by_scheduler_builder=False))  # The same multiplier.
        difference = measure_difference(weights, train_centrally(task_path))
    print(f"{summary['committed_steps']} steps, is_exact: {summary['is_exact']}, audit: {summary['audit_passed']}")
    print(f"largest weight difference from plain PyTorch: {difference:.3g} (expected below {TOLERANCE})")
    return int(difference > TOLERANCE)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
