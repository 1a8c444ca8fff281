"""`gpsl tune` ends with a `KeyError` traceback if a metric is NaN in exact training on one of the confirming seeds.

Promises: P11* (`tune` prints a schedule, or else `1 x 1`) and O1* ("Errors print one message and exit 1").

The Task returns a precision, which is 0 / 0 if a model predicts no positive. To be deterministic, this Task returns
NaN for `training.seed = 3`, the second confirming seed. With `--control`, it is finite for all seeds.

Expected: a verdict such as "precision is not finite", or one error message that names the metric and the seed.
Observed: a traceback with `KeyError: 'precision'`, after all rehearsals of the first candidate have run.

Cause: the evaluator omits non-finite metrics. `_select_goals` checks only the first seed, and `_evaluate_candidate`
(src/gpsl/planning/search.py:122) reads `exact[name]` of the others without a default.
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

    def compute_metrics(self, outputs, labels):
        is_positive = (outputs.argmax(1) == 1) & (self.training_settings.seed != self.config["undefined_seed"])
        return {"precision": float((is_positive & (labels == 1)).sum() / is_positive.sum())}
"""


def run_case(is_control):
    workload = '[training]\ntask = "case_task:CaseTask"\nbatch_size = 8\nepochs = 8\n[network]\nround_trip_ms = 50\n'
    workload += f"[population]\nsample_counts = [200]\n[task]\nundefined_seed = {99 if is_control else 3}\n"
    options = ["--metric", "precision", "--seeds", "2", "--tolerance", "0.5"]
    result = run_gpsl({"case_task.py": TASK_SOURCE, "workload.toml": workload}, "tune", "workload.toml", *options)
    print(result.stderr[-600:], result.stdout)
    if "rehearsal" not in result.stderr:
        raise RuntimeError("no rehearsal has started")
    return int("Traceback" in result.stderr)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
