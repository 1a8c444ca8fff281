"""Measure the synthetic task's accuracy under the pipeline's update rule, in one process.

    python experiments/staleness/study.py --seed 1 --window 128 --depth 32 kind=muon lr=0.0005

`key=value` arguments select a `CandidateOptimizer`; without any, the task's own client-side optimizer runs.
At `--window 1 --depth 1` the rule is centralized training. The result is one line of JSON.
"""

import argparse
import json
import time
from collections import deque
from itertools import islice
from pathlib import Path

import torch
from candidates import CandidateOptimizer
from torch import nn

from gpsl.settings import PipelineSettings, load_toml
from gpsl.simulation.baseline import iterate_pooled_batches
from gpsl.simulation.synthetic import SyntheticTask, build_task_config, evaluate_accuracy
from gpsl.simulation.workload import Workload

REFERENCE_WORKLOAD = Path(__file__).parents[2] / "workloads" / "reference.toml"


def train_pipelined(task, recipe, batch_size, total_steps, seed):
    """Train with the initial weights and batches of `train_centralized`; return both halves."""
    pipeline = task.pipeline
    torch.manual_seed(seed)
    client_model, server_model = task.build_client_model(), task.build_server_model()
    stale_model = task.build_client_model()
    server_optimizer = task.build_optimizer(server_model.parameters())
    if recipe:
        client_optimizer = CandidateOptimizer(client_model.parameters(), pipeline.pipeline_depth, **recipe)
    else:
        client_optimizer = task.build_client_optimizer(client_model.parameters())
    scheduler = task.build_scheduler(server_optimizer, total_steps)
    client_base_lrs = [group["lr"] for group in client_optimizer.param_groups]
    batches = iterate_pooled_batches(task, batch_size, total_steps, seed)
    versions = deque(maxlen=pipeline.pipeline_depth)
    completed_steps = 0
    while completed_steps < total_steps:
        versions.append(nn.utils.parameters_to_vector(client_model.parameters()).detach())
        nn.utils.vector_to_parameters(versions[0], stale_model.parameters())
        step_count = min(pipeline.get_window_steps(completed_steps), total_steps - completed_steps)
        stale_model.zero_grad()
        for inputs, labels in islice(batches, step_count):
            server_optimizer.zero_grad()
            task.compute_loss(server_model(stale_model(inputs)), labels).backward()
            server_optimizer.step()
            scheduler.step()
        completed_steps += step_count
        for parameter, stale in zip(client_model.parameters(), stale_model.parameters(), strict=True):
            parameter.grad = stale.grad / step_count
        lr_scale = scheduler.lr_lambdas[0](completed_steps - 1) * step_count**pipeline.client_lr_power
        for group, base_lr in zip(client_optimizer.param_groups, client_base_lrs, strict=True):
            group["lr"] = base_lr * lr_scale
        client_optimizer.step()
    return client_model, server_model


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
    task.pipeline = PipelineSettings(arguments.window, arguments.depth, arguments.ramp, arguments.power)
    started = time.monotonic()
    models = train_pipelined(task, recipe, workload.training.batch_size, arguments.steps, arguments.seed)
    results = evaluate_accuracy(task, *models) | describe_client_layer(task, models[0])
    print(json.dumps({**vars(arguments), **results, "seconds": round(time.monotonic() - started)}))


if __name__ == "__main__":
    main()
