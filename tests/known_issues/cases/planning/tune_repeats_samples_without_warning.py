"""Without `--data-dir`, `gpsl tune` repeats a small dataset 40 times and does not warn.

Promise: P11* (`tune` "warns of repeated samples": "a model that memorizes them can pass with too much staleness").

The Task's `load_dataset` needs no `client.data_dir` (as with a path in `[task]`), and returns 200 rehearsal samples.
`--clients` has 8,000. With `--control`, the same command also has a `--data-dir` with one empty subdirectory.

Expected: the warning "the rehearsal data has 200 samples, not 8,000", as in the control.
Observed: no warning. Each rehearsal uses each sample 40 times, and a stale schedule is printed as passed.

Cause: `measure_tune_cost` (src/gpsl/planning/tune.py:68) counts the datasets only with `data_directories`, and otherwise
assumes the population's size. `PooledData._iterate_blocks` repeats the samples in both cases.
"""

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
    inputs = torch.randn(sample_count, 8, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 8)

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(200, 1)

    def load_validation_dataset(self, client):
        return build_dataset(200, 2)
"""


def run_case(is_control):
    files = {
        "case_task.py": TASK_SOURCE,
        "workload.toml": '[training]\ntask = "case_task:CaseTask"\nbatch_size = 32\n[network]\nround_trip_ms = 50\n',
        "clinics.csv": "name,samples,uplink\na,8000,100\n",
        "data/a/empty.txt": "",
    }
    options = ["--clients", "clinics.csv", "--seeds", "2", "--tolerance", "0.2"]
    result = run_gpsl(files, "tune", "workload.toml", *options, *(["--data-dir", "data"] if is_control else []))
    print(result.stderr, result.stdout)
    result.check_returncode()
    return int("the rehearsal data has" not in result.stderr)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
