"""Prints the CPU milliseconds of one image's passes at a clinic of the X-ray example. It needs `gpsl[xray]`.

python benchmarks/client_pass.py [--recompute] [SECTION.KEY=VALUE ...]
"""

import argparse
import json
import statistics
import sys
import time
from pathlib import Path

import torch

from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.engine import ClientEngine
from gpsl.deployment.cluster_file import load_cluster_file
from gpsl.heap import retain_freed_memory
from gpsl.model.tensors import WeightsCodec

EXAMPLE_DIRECTORY = Path(__file__).parents[1] / "examples" / "chest_xray"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("overrides", nargs="*")
    parser.add_argument("--recompute", action="store_true", help="as if the cache had no space for graphs")
    arguments = parser.parse_args()
    retain_freed_memory()
    sys.path.append(str(EXAMPLE_DIRECTORY))
    overrides = ["task.weights=random", *arguments.overrides]
    engine = ClientEngine(
        load_cluster_file(EXAMPLE_DIRECTORY / "cluster.toml", overrides), torch.device("cpu")
    )
    images = torch.randn(64, 3, 224, 224)
    loader = SampleLoader(torch.utils.data.TensorDataset(images, torch.zeros(64)), engine)
    weights = memoryview(WeightsCodec(engine.task.build_client_model()).encode_weights())
    inputs, durations_s = images[: loader.chunk_size], {"forward_ms": [], "backward_ms": []}
    gradients = memoryview(bytes(len(inputs) * loader.layout.activation_gradient.row_bytes))
    for window in range(5):
        backward_inputs = inputs.clone() if arguments.recompute else inputs
        started_at = time.process_time()
        engine.run_forward(weights, inputs, (window, 0, 0), 1)
        durations_s["forward_ms"].append((forward_ended_at := time.process_time()) - started_at)
        engine.run_backward(weights, backward_inputs, (window, 0, 0), gradients, loader.layout, 1)
        durations_s["backward_ms"].append(time.process_time() - forward_ended_at)
    print(
        json.dumps(
            {key: round(1e3 * statistics.median(x) / len(inputs), 1) for key, x in durations_s.items()}
        )
    )


if __name__ == "__main__":
    main()
