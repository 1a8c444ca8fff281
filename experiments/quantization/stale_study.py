"""Trains the task of `study.py` with the product's engine and schedule, and prints a JSON line.

    python experiments/quantization/stale_study.py RADIOGRAPH_DIRECTORY ARM SEED STEPS

The automatic staleness is a share of the run, so a short run has almost as many rounds as a full epoch.
"""

import argparse
import json
from pathlib import Path
from unittest import mock

import findings
import study
import torch
from xray_task import ChestXrayTask, normalize_image

from gpsl.heap import retain_freed_memory
from gpsl.planning.local_run import train_local_run
from gpsl.schedule.automatic import limits
from gpsl.settings import convert_toml
from gpsl.simulation.workload import Workload

EXACT = ["training.window_steps=1", "training.pipeline_depth=1"]
BOTTLENECK = ["task.bottleneck_channels=80", "training.activation_dtype=qint4"]
ARMS = {
    "plain": EXACT,
    "exact": EXACT + BOTTLENECK,
    "automatic": BOTTLENECK,
    "bfloat16": [*BOTTLENECK, "training.client_mixed_precision=true"],
}


class DrawnFindings(torch.utils.data.Dataset):
    def __init__(self, radiographs, sample_count):
        self.radiographs, self.sample_count = radiographs, sample_count

    def __len__(self):
        return self.sample_count

    def load_batch(self, indices):
        images, labels = findings.draw_batch(self.radiographs, len(indices), torch.default_generator)
        return normalize_image(images), labels


class FindingsTask(ChestXrayTask):
    def load_dataset(self, client):
        return DrawnFindings(findings.read_radiographs(client.data_dir)[0], client.sample_count)

    def load_validation_dataset(self, client):
        radiographs = findings.read_radiographs(client.data_dir)[1]
        batches = study.iterate_batches(radiographs, 3 * study.TEST_BATCH_COUNT, 0)
        return torch.utils.data.TensorDataset(*map(torch.cat, zip(*batches, strict=True)))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("radiograph_directory", type=Path)
    parser.add_argument("arm", choices=ARMS)
    parser.add_argument("seed", type=int)
    parser.add_argument("steps", type=int)
    arguments = parser.parse_args()
    document = {
        "training": {
            "task": "stale_study:FindingsTask",
            "batch_size": study.BATCH_SIZE,
            "seed": arguments.seed,
            "automatic_schedule": True,
            "channels_last": True,
            "mixed_precision": True,  # It saves a third of the CPU time.
        },
        "population": {"sample_counts": [arguments.steps * study.BATCH_SIZE]},
        "task": {"classes": list("0123"), "learning_rate": study.LEARNING_RATE},
    }
    workload = convert_toml(document, Workload, ARMS[arguments.arm], "the study")
    retain_freed_memory()
    torch.set_flush_denormal(True)
    with mock.patch.object(limits, "WIDE_STEP_BYTES", 0):  # The crops get the depth of full-size images.
        local_run = train_local_run(workload, [arguments.radiograph_directory])
    result = {key: getattr(arguments, key) for key in ("arm", "seed", "steps")}
    result["rounds"] = round(sum(1 / (window.delay_windows + 1) for window in local_run.windows))
    result["schedule"] = f"{local_run.last_schedule.window_steps} x {local_run.last_schedule.pipeline_depth}"
    print(json.dumps(result | {name: round(value, 5) for name, value in local_run.metrics.items()}))


if __name__ == "__main__":
    main()
