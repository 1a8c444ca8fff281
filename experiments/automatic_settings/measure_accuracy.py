"""Trains one task under each given pipeline setting and prints one JSON line per run."""

import argparse
import itertools
import json

import msgspec
import torch

from experiments.automatic_settings.problems import Problem, build_problem
from experiments.automatic_settings.training import train_split_model
from gpsl.coordinator.tuning import TensorSizes, choose_pipeline_settings
from gpsl.settings import PipelineSettings, TrainingSettings
from gpsl.training.task import Task

UNLIMITED_SIZES = TensorSizes(0, 0, 0, 0)  # Neither task reaches the memory limits.


def parse_pipeline(text: str, problem: Problem, steps: int) -> PipelineSettings:
    if text == "automatic":
        return choose_pipeline_settings(TrainingSettings(), steps, problem.sample_counts, UNLIMITED_SIZES)
    window_steps, depth, ramp_steps, lr_power = text.split(",")
    return PipelineSettings(int(window_steps), int(depth), int(ramp_steps), float(lr_power))


def replace_client_momentum(task: Task, momentum: float) -> None:
    """Set the client-side Adam beta1 or SGD momentum. SGD keeps its effective rate, lr / (1 - momentum)."""

    def build_client_optimizer(parameters):
        optimizer = task.build_optimizer(parameters)
        for group in optimizer.param_groups:
            if "betas" in group:
                group["betas"] = (momentum, group["betas"][1])
            else:
                group["lr"] *= (1 - momentum) / (1 - group["momentum"])
                group["momentum"] = momentum
        return optimizer

    task.build_client_optimizer = build_client_optimizer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("task", choices=["synthetic", "fashion"])
    parser.add_argument("optimizer", choices=["adam", "sgd"])
    parser.add_argument("steps", type=int)
    parser.add_argument("pipelines", nargs="+", help='"automatic" or WINDOW,DEPTH,RAMP,POWER')
    parser.add_argument("--learning-rate", type=float, help="default: 0.001 for Adam, 0.03 for SGD")
    parser.add_argument("--client-momentum", type=float, help="default: that of the task's optimizer")
    parser.add_argument("--recipe", action="store_true", help="use the task's tuned client-side optimizer")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    options = parser.parse_args()
    torch.set_num_threads(1)
    run = {
        key: getattr(options, key)
        for key in ("task", "optimizer", "learning_rate", "steps", "client_momentum", "recipe")
    }
    for text, seed in itertools.product(options.pipelines, options.seeds):
        problem = build_problem(options.task, options.optimizer, options.learning_rate, options.steps, seed)
        pipeline = parse_pipeline(text, problem, options.steps)
        if not options.recipe:
            problem.task.build_client_optimizer = problem.task.build_optimizer
        if options.client_momentum is not None:
            replace_client_momentum(problem.task, options.client_momentum)
        model = train_split_model(problem.task, problem.batches, pipeline, options.steps, seed)
        metrics = {name: round(value, 5) for name, value in problem.evaluate_model(model).items()}
        record = run | {"pipeline": msgspec.structs.astuple(pipeline), "seed": seed} | metrics
        print(json.dumps(record), flush=True)


if __name__ == "__main__":
    main()
