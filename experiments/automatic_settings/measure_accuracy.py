"""Trains one task under each given pipeline setting and prints one JSON line per run."""

import argparse
import itertools
import json
from typing import Any

import msgspec
import torch

from experiments.automatic_settings.problems import BATCH_SIZE, build_problem
from experiments.automatic_settings.training import SpikeClipper, iterate_window_lengths, train_split_model
from gpsl.coordinator.memory import TensorSizes
from gpsl.coordinator.tuning import choose_pipeline_settings
from gpsl.settings import PipelineSettings, TrainingSettings
from gpsl.trainer.halves import SplitModel

UNLIMITED_SIZES = TensorSizes(0, 0, 0, 0)  # Neither task reaches the memory limits.


def measure_run(options: argparse.Namespace, pipeline_text: str, seed: int) -> dict[str, Any]:
    problem = build_problem(options.task, options.optimizer, options.learning_rate, options.steps, seed)
    if not options.recipe:
        problem.task.build_client_optimizer = problem.task.build_optimizer
    model = SplitModel(problem.task, seed, torch.device("cpu"))
    if pipeline_text == "automatic":
        pipeline = choose_pipeline_settings(
            TrainingSettings(),
            options.steps,
            problem.sample_counts,
            UNLIMITED_SIZES,
            model.client.measure_scale_invariance(),
        )
    else:
        pipeline = PipelineSettings(*json.loads(f"[{pipeline_text}]"))
    model.reset_optimizers(pipeline, options.steps)
    lengths = iterate_window_lengths(pipeline, options.steps, int(problem.sample_counts.sum()), BATCH_SIZE)
    clipper = SpikeClipper(options.clip_ratio) if options.clip_ratio else None
    metrics = problem.evaluate_model(train_split_model(model, problem.batches, lengths, clipper))
    run = {
        key: getattr(options, key)
        for key in ("task", "optimizer", "learning_rate", "steps", "recipe", "clip_ratio")
    }
    run |= {"pipeline": msgspec.structs.astuple(pipeline), "seed": seed}
    return run | {name: round(value, 5) for name, value in metrics.items()}


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("task", choices=["synthetic", "fashion", "fashion-augmented"])
    parser.add_argument("optimizer", choices=["adam", "sgd"])
    parser.add_argument("steps", type=int)
    parser.add_argument(
        "pipelines", nargs="+", help='"automatic" or WINDOW,DEPTH[,RAMP,POWER,OPTIMIZER_STEPS]'
    )
    parser.add_argument("--learning-rate", type=float, help="default: 0.001 for Adam, 0.03 for SGD")
    parser.add_argument("--recipe", action="store_true", help="use the task's tuned client-side optimizer")
    parser.add_argument("--clip-ratio", type=float, help="clip spikes of the client-side gradient's norm")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    return parser


def main() -> None:
    options = build_parser().parse_args()
    torch.set_num_threads(1)
    for pipeline_text, seed in itertools.product(options.pipelines, options.seeds):
        print(json.dumps(measure_run(options, pipeline_text, seed)), flush=True)


if __name__ == "__main__":
    main()
