"""A step can change six kinds of values that a client layer reads. The run continues, and the clients keep the old value.

Promises: T8 (the run pauses if a value that the client layers read changes) and T1 (training equals centralized training).
task.md says that the leader checks this "in every step", and lists none of these exceptions.

At step 10, `compute_loss` changes one value that the client half's `forward` reads. Each variant is a run of its own.

Expected: the run pauses, as it does for a number in an attribute, or the weights equal those of a plain PyTorch loop.
Observed: every run finishes, reports `is_exact` and passes its audit, with weights that differ by 0.2 or more.

Cause: `ReadValues` (src/gpsl/model/checks/read_values.py) does not watch the value:
- `dict_entry`: any index assignment in `forward`, even `x[mask] = 0`, excludes all of that function's string keys (line 131).
- `empty_list`: a list that starts empty is excluded (line 82).
- `integer_key`: only a dict's string keys are compared (line 59).
- `numpy_array`: `describe_value` returns "" for an array (line 152).
- `rewired_mask`: it describes a non-persistent buffer by its sum, which a mask of constant sparsity keeps (line 158).
- `server_buffer`: the buffers of a module outside the client half are not searched (line 119).

`--control` changes a number in an attribute.
"""

import concurrent.futures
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
# For each variant, the statement of `forward` and the statement of step 10.
VARIANTS = {
    "dict_entry": ('x[x.abs() < 0.01] = 0; x = x / self.options["temperature"]', 'gate.options["temperature"] = 0.3'),
    "empty_list": ("for index in self.pruned: x = x * (torch.arange(16) != index)", "gate.pruned += range(8)"),
    "integer_key": ("x = x * self.gain_by_stage[0]", "gate.gain_by_stage[0] = 0.3"),
    "numpy_array": ("x = x * torch.tensor(self.gains)", "gate.gains = 0.3 * gate.gains"),
    "rewired_mask": ("x = x * self.mask.clone()", "gate.mask.copy_(gate.mask.roll(1))"),
    "server_buffer": ("x = x / self.get_temperature()", "self.head.temperature.fill_(0.3)"),
}
CONTROL_VARIANTS = {"number": ("x = x * self.gain", "gate.gain = 0.3")}

TASK_SOURCE = """
import numpy as np
import torch
from torch import nn
from torch.nn import functional

import gpsl


def initialize_weights(model):
    generator = torch.Generator().manual_seed(0)
    for parameter in model.parameters():
        nn.init.uniform_(parameter, -0.3, 0.3, generator=generator)
    return model


def build_dataset(client_index, sample_count):
    inputs = torch.randn(sample_count, 8, generator=torch.Generator().manual_seed(client_index))
    return torch.utils.data.TensorDataset(inputs, inputs[:, :4].argmax(1))


class Gate(nn.Module):
    def __init__(self, head):
        super().__init__()
        self.gain, self.gains, self.gain_by_stage = 1.0, np.ones(16, np.float32), {{0: 1.0}}
        self.options, self.pruned = {{"temperature": 1.0}}, []
        self.register_buffer("mask", torch.arange(16.0) % 2, persistent=False)
        self.get_temperature = lambda: head.temperature.clone()

    def forward(self, x):
        x = x.clone()
        {forward_statement}
        return x


class CaseTask(gpsl.Task):
    def __init__(self):
        self.step_count, self.head = 0, initialize_weights(nn.Linear(16, 4))
        self.head.register_buffer("temperature", torch.ones(()))

    def build_client_model(self):
        self.gate = Gate(self.head)
        return initialize_weights(nn.Sequential(nn.Linear(8, 16), nn.Tanh(), self.gate))

    def build_server_model(self):
        return self.head

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.05, momentum=0.9)

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        if self.step_count == 10:
            gate = self.gate
            {step_statement}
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


def simulate_variant(task_path):
    """Return the exported weights and the summary, or None if the change has paused the run."""
    workload = f"batch_size = {BATCH_SIZE}\n[cluster]\nreplicas = 1\n[population]\nsample_counts = {SAMPLE_COUNTS}\n"
    try:
        return run_simulation(task_path.parent, "run", workload)
    except SimulationError as error:
        if not re.search("client model|client-side", str(error)):
            raise
        print(f"{task_path.parent.name}: {str(error).rpartition('error: ')[2]}")
        return None


def run_case(is_control):
    has_wrong_weights = False
    with tempfile.TemporaryDirectory() as directory_name, concurrent.futures.ThreadPoolExecutor(3) as executor:
        task_paths = []
        for name, (forward_statement, step_statement) in (CONTROL_VARIANTS if is_control else VARIANTS).items():
            (Path(directory_name) / name).mkdir()
            task_paths.append(Path(directory_name) / name / "case_task.py")
            task_paths[-1].write_text(TASK_SOURCE.format(forward_statement=forward_statement, step_statement=step_statement))
        for task_path, result in zip(task_paths, executor.map(simulate_variant, task_paths)):
            if result:
                weights, summary = result
                difference = measure_difference(weights, train_centrally(task_path))
                has_wrong_weights |= difference > TOLERANCE
                print(f"{task_path.parent.name}: is_exact: {summary['is_exact']}, weight difference: {difference:.3g}")
    return int(has_wrong_weights)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
