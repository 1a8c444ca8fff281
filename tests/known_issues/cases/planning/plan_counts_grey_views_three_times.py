"""`gpsl plan` counts a grey image three times if a sample has two views, so it understates the equations by a factor of 3.

Promise: P10* ("The equation count is an upper bound, names the epoch in which it reaches 1, and counts a grey image once").

A sample is a frontal and a lateral grey image, each repeated over 3 colour channels: a tensor of 2 x 3 x 16 x 16 with 512
distinct values. The cut has 256 values. With `--control`, the same values have the shape 6 x 16 x 16.

Expected: 0.5 equations for each input value, and epoch 2, as in the control.
Observed: 0.167, and "reached in epoch 6". So a run of 2 to 5 epochs seems not to determine the inputs.

Cause: `count_input_values` (src/gpsl/planning/plan.py:332) takes the rank of only the first or the last dimension, here
that of the views. The frames of a video and the slices of a volume have the same layout.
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


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Flatten(1, -3), nn.Conv2d(6, 4, 2, 2))

    def build_server_model(self):
        return nn.Sequential(nn.Flatten(), nn.Linear(256, 2))

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.001)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        images = torch.rand(640, 2, 1, 16, 16, generator=torch.Generator().manual_seed(1)).repeat(1, 1, 3, 1, 1)
        return torch.utils.data.TensorDataset(images.reshape(640, *self.config["shape"]), torch.arange(640) % 2)
"""


def run_case(is_control):
    shape = [6, 16, 16] if is_control else [2, 3, 16, 16]
    workload = f'[training]\ntask = "case_task:CaseTask"\nbatch_size = 64\n[task]\nshape = {shape}\n'
    files = {"case_task.py": TASK_SOURCE, "workload.toml": f"{workload}[population]\nsample_counts = [640]\n"}
    result = run_gpsl(files, "plan", "workload.toml", "--no-calibration", "--iterations", "0", "--json")
    result.check_returncode()
    print(exposure := json.loads(result.stdout)["exposure"])
    return int(exposure["activation_equations"] < 0.5 or exposure["determining_epochs"] > 2)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
