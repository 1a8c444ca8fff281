"""A client-side gradient hook keeps the initial value of a flag that the steps change, so its layer never trains.

Promises: T8 (the run pauses if a value that the client layers read changes) and T1 (training equals centralized training).
gpsl itself advises this form: "register it in the model's builder, and enable it by a flag"
(src/gpsl/replica/trainer/state/parameter_hooks.py:80).

`build_client_model` registers a linear hook that zeroes the first layer's gradient while `self.is_warming_up` is set.
`compute_loss` clears that flag at step 10.

Expected: the run pauses and names the flag, as it does for a module's backward hook, or the weights equal those of a plain
PyTorch loop.
Observed: the run finishes, reports `is_exact` and passes its audit. The layer keeps its initial weights to the end.

Cause: the hook runs on the clients, whose Task never calls `compute_loss`. `ReadValues._visit_module`
(src/gpsl/model/checks/read_values.py:89-94) follows the modules' hooks, but not the parameters' `_backward_hooks` and
`_post_accumulate_grad_hooks`. So the leader does not watch the flag.

`--control` registers the same hook in `build_client_optimizer`, so it runs on the leader.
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

SAMPLE_COUNTS = [1500, 400, 70]
BATCH_SIZE = 32
TOLERANCE = 1e-4

TASK_SOURCE = """
import torch
from torch import nn
from torch.nn import functional

import gpsl

IS_HOOK_IN_MODEL_BUILDER = {is_hook_in_model_builder}


def initialize_weights(model):
    generator = torch.Generator().manual_seed(0)
    for parameter in model.parameters():
        nn.init.uniform_(parameter, -0.3, 0.3, generator=generator)
    return model


def build_dataset(client_index, sample_count):
    inputs = torch.randn(sample_count, 8, generator=torch.Generator().manual_seed(client_index))
    return torch.utils.data.TensorDataset(inputs, inputs[:, :4].argmax(1))


class CaseTask(gpsl.Task):
    def __init__(self):
        self.step_count, self.is_warming_up = 0, True

    def mask_gradient(self, gradient):
        return torch.zeros_like(gradient) if self.is_warming_up else gradient

    def build_client_model(self):
        model = initialize_weights(nn.Sequential(nn.Linear(8, 16), nn.Tanh()))
        if IS_HOOK_IN_MODEL_BUILDER:
            model[0].weight.register_hook(self.mask_gradient)
        return model

    def build_server_model(self):
        return initialize_weights(nn.Linear(16, 4))

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.05, momentum=0.9)

    def build_client_optimizer(self, parameters):
        parameters = list(parameters)
        if not IS_HOOK_IN_MODEL_BUILDER:
            parameters[0].register_hook(self.mask_gradient)
        return self.build_optimizer(parameters)

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        self.is_warming_up = self.step_count < 10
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
        task_path.write_text(TASK_SOURCE.format(is_hook_in_model_builder=not is_control))
        try:
            weights, summary = run_simulation(task_path.parent, "run", workload)
        except SimulationError as error:
            if is_control or not re.search("client model|client-side", str(error)):
                raise
            print(f"the Task is refused: {error}")
            return 0
        task_path.write_text(TASK_SOURCE.format(is_hook_in_model_builder=True))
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
