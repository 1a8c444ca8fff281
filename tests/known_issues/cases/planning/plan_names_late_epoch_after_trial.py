"""With a trial, `gpsl plan` says that the inputs are determined in epoch 2, although the run's only epoch determines them.

Promise: P10* (the equation count "names the epoch in which it reaches 1").

The run has 1 epoch, the automatic schedule with a trial, 32 input values and 24 activations. The plan assumes a failed
trial, whose successor starts again at epoch 1. With `--control`, the file has `trial = false`.

Expected: if the run's equations add up to 1 or more, the named epoch is one of the run's.
Observed: 1.28 + 0.05 equations in this run, and "reached in epoch 2". A reader takes one epoch to be below the limit.

Cause: `count_equations` (src/gpsl/planning/exposure.py:54) divides all completed rows by the pool's size, including those
of the abandoned run, which `_forecast_schedules` (src/gpsl/planning/plan.py:281) puts before its successor's windows.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path


def run_gpsl(files, *arguments):
    """Run a command in a temporary directory that holds `files`."""
    with tempfile.TemporaryDirectory() as directory:
        for name, text in files.items():
            (path := Path(directory, name)).parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
        command = [sys.executable, "-P", "-m", "gpsl", *arguments]
        return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=500)


TASK_SOURCE = """
import torch
from torch import nn

import gpsl


def build_dataset(sample_count, seed):
    inputs = torch.randn(sample_count, 32, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(32, 24)

    def build_server_model(self):
        return nn.Sequential(nn.ReLU(), nn.Linear(24, 256), nn.ReLU(), nn.Linear(256, 2))

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.001)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(200, 1)

    def load_validation_dataset(self, client):
        return build_dataset(200, 2)
"""


def run_case(is_control):
    workload = '[training]\ntask = "case_task:CaseTask"\nbatch_size = 64\nautomatic_schedule = true\n'
    workload += f"trial = {json.dumps(not is_control)}\n[population]\nsample_counts = [600000, 200000]\n"
    options = ["--no-calibration", "--iterations", "0", "--json"]
    result = run_gpsl({"case_task.py": TASK_SOURCE, "workload.toml": workload}, "plan", "workload.toml", *options)
    result.check_returncode()
    plan = json.loads(result.stdout)
    print(plan["schedule"], exposure := plan["exposure"])
    is_determined = exposure["activation_equations"] + exposure["gradient_equations"] >= 1
    return int(is_determined and exposure["determining_epochs"] > 1)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
