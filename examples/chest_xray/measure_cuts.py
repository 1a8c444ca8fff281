"""Prints the bytes per image of each cut, and the epoch time that each link speed allows.

Bytes are measured from the model's tensors. Times are lower bounds computed from them: full-duplex links at
their nominal rate, without computation, latency, stalls or the replication of the model state.
"""

import argparse
import math
import sys
from pathlib import Path
from typing import get_args

import numpy as np
import torch
from xray_task import Cut

from gpsl.coordinator.memory import TensorSizes
from gpsl.coordinator.tuning import choose_pipeline_settings
from gpsl.deployment.cluster_file import load_cluster_file
from gpsl.errors import ConfigurationError, GpslError
from gpsl.model.loading import load_task
from gpsl.settings import RunSettings, load_toml
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import Workload

CLINIC_LINKS_MBIT_S = (10, 100, 1000)
LEADER_LINK_MBIT_S = 10_000


def measure_sizes(settings: RunSettings) -> tuple[torch.Size, TensorSizes]:
    """Return the shape of one image's activations, and the sizes of the tensors that are transferred."""
    task = load_task(settings)
    client_model = task.build_client_model()
    image_size = task.settings.image_size
    with torch.no_grad():
        activations = client_model(torch.zeros(1, 3, image_size, image_size))[0]
    activation_bytes = activations.to(getattr(torch, settings.training.activation_dtype)).nbytes
    return activations.shape, TensorSizes(
        sample_bytes=activation_bytes + 4 * len(task.settings.classes),
        client_weight_bytes=sum(tensor.nbytes for tensor in client_model.state_dict().values()),
        client_gradient_bytes=sum(parameter.nbytes for parameter in client_model.parameters()),
        # Weights and the two moments of AdamW.
        state_bytes=3 * sum(parameter.nbytes for parameter in task.build_unsplit_model().parameters()),
    )


def estimate_download_bytes(sample_counts: np.ndarray, window_slots: int, sizes: TensorSizes) -> np.ndarray:
    """Return each clinic's download per epoch: activation gradients, and weights once per window it is in.

    The upload (activations and weight gradients) is the same size within 1%.
    """
    pool_size = sample_counts.sum()
    window_counts = pool_size / window_slots * (1 - (1 - sample_counts / pool_size) ** window_slots)
    return sample_counts * sizes.sample_bytes + window_counts * sizes.client_weight_bytes


def build_table_row(settings: RunSettings, sample_counts: np.ndarray) -> list[str]:
    shape, sizes = measure_sizes(settings)
    training = settings.training
    row = [
        f"`{settings.task['cut']}`",
        " x ".join(map(str, shape)),
        f"{sizes.sample_bytes:,}",
        f"{sizes.client_weight_bytes:,}",
    ]
    total_steps = math.ceil(training.epochs * sample_counts.sum() / training.batch_size)
    try:
        pipeline = choose_pipeline_settings(
            training, total_steps, sample_counts, sizes, is_scale_invariant=True
        )
    except ConfigurationError:
        return [*row, "over the memory limits", *["-"] * (len(CLINIC_LINKS_MBIT_S) + 1)]
    download_bits = 8 * estimate_download_bytes(
        sample_counts, pipeline.window_steps * training.batch_size, sizes
    )
    seconds = [download_bits.max() / (1e6 * speed) for speed in CLINIC_LINKS_MBIT_S]
    seconds.append(download_bits.sum() / (1e6 * LEADER_LINK_MBIT_S))
    return [
        *row,
        f"{pipeline.window_steps} x {pipeline.pipeline_depth}",
        *(f"{value / 3600:,.1f} h" for value in seconds),
    ]


def print_table(cluster_path: Path, workload_path: Path, overrides: list[str]) -> None:
    workload = load_toml(workload_path, Workload)
    sample_counts = build_population(workload.population, workload.training.seed).sample_counts
    header = ["Cut", "Activations", "Bytes per image", "Weight bytes", "Window x depth"]
    header += [f"Clinic at {speed:,} Mbit/s" for speed in CLINIC_LINKS_MBIT_S]
    header.append(f"Leader at {LEADER_LINK_MBIT_S:,} Mbit/s")
    rows = [header, ["---"] * len(header)]
    for cut in get_args(Cut):
        settings = load_cluster_file(cluster_path, [*overrides, f"task.cut={cut}", "task.weights=random"])
        rows.append(build_table_row(settings, sample_counts))
    for row in rows:
        print("|", " | ".join(row), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path, help="gives the model and the training settings")
    parser.add_argument("workload_file", type=Path, help="its [population] gives the clinics' image counts")
    parser.add_argument(
        "--set", action="append", default=[], metavar="SECTION.KEY=VALUE", help="overrides cluster_file"
    )
    arguments = parser.parse_args()
    try:
        print_table(arguments.cluster_file, arguments.workload_file, arguments.set)
    except GpslError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
