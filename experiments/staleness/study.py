"""Measure the synthetic task's accuracy under the pipeline's update rule, in one process.

    python -m experiments.staleness.study --seed 1 --window 128 --depth 32 kind=muon lr=0.0005

`key=value` arguments select a `CandidateOptimizer`; without any, the task's own client-side optimizer runs.
At `--window 1 --depth 1` the rule is centralized training. The result is one line of JSON.
"""

import argparse
import json
import time
from functools import partial

import torch

from experiments.automatic_settings.problems import REFERENCE_WORKLOAD
from experiments.automatic_settings.training import train_split_model
from experiments.staleness.candidates import CandidateOptimizer
from gpsl.settings import PipelineSettings, load_toml
from gpsl.simulation.baseline import iterate_pooled_batches
from gpsl.simulation.synthetic import SyntheticTask, build_task_config, evaluate_accuracy
from gpsl.simulation.workload import Workload


def describe_client_layer(task, client_model):
    """Return the weights' scale, their energy outside the signal subspace and the units' activity."""
    weight, bias = (parameter.detach() for parameter in client_model.parameters())
    signal_energy = (weight @ torch.from_numpy(task.generator.signal_basis).float().T).square().sum()
    inputs, _ = next(iterate_pooled_batches(task, 4096, 1, 0))
    activity = (client_model(inputs) > 0).float().mean(dim=0)
    return {
        "weight_rms": round(weight.square().mean().sqrt().item(), 3),
        "nuisance_share": round(1 - (signal_energy / weight.square().sum()).item(), 4),
        "mean_bias": round(bias.mean().item(), 2),
        "activity": round(activity.mean().item(), 2),
        "dead_units": int((activity < 0.02).sum()),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int, default=117_188)
    parser.add_argument("--window", type=int, default=128)
    parser.add_argument("--depth", type=int, default=32)
    parser.add_argument("--ramp", type=int, default=0)
    parser.add_argument("--power", type=float, default=0.5)
    parser.add_argument("recipe", nargs="*", metavar="key=value")
    arguments = parser.parse_args()
    pairs = (argument.split("=") for argument in arguments.recipe)
    recipe = {key: value if key == "kind" else float(value) for key, value in pairs}
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    workload = load_toml(REFERENCE_WORKLOAD, Workload, [f"training.seed={arguments.seed}"])
    task = SyntheticTask()
    task.config = build_task_config(workload)
    if recipe:
        task.build_client_optimizer = partial(CandidateOptimizer, depth=arguments.depth, **recipe)
    pipeline = PipelineSettings(arguments.window, arguments.depth, arguments.ramp, arguments.power)
    started = time.monotonic()
    batches = iterate_pooled_batches(task, workload.training.batch_size, arguments.steps, arguments.seed)
    models = train_split_model(task, batches, pipeline, arguments.steps, arguments.seed)
    results = evaluate_accuracy(task, *models) | describe_client_layer(task, models[0])
    print(json.dumps({**vars(arguments), **results, "seconds": round(time.monotonic() - started)}))


if __name__ == "__main__":
    main()
