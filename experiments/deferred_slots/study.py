"""Measures the time, bias and accuracy of one reference epoch with deferred slots. Prints one JSON line."""

import argparse
import json
import math
from collections.abc import Iterator

import msgspec
import numpy as np
import torch

from benchmarks.timing_model import estimate_train_seconds
from experiments.automatic_settings.problems import REFERENCE_WORKLOAD, build_task
from experiments.automatic_settings.training import train_split_model
from experiments.deferred_slots.model import CatchUpPool, DeferringCoordinator, RedrawPool
from gpsl.sampling.schedule import rank_occurrences
from gpsl.settings import PipelineSettings, load_toml
from gpsl.simulation.population import Population, build_population
from gpsl.simulation.stalls import build_link_profiles
from gpsl.simulation.synthetic import SyntheticTask, build_task_config, evaluate_accuracy
from gpsl.simulation.workload import StallSettings, Workload

STEP_S, COMMIT_S = 0.0005, 0.002
EXTRA_STALLS = {  # In addition to the reference stalls.
    "reference": (),
    "small-10": (StallSettings("smallest:180", fraction=0.1, median_ms=2_000, sigma=1.0, max_ms=30_000),),
    "small-50": (StallSettings("smallest:180", fraction=0.5, median_ms=60_000, sigma=1.0, max_ms=240_000),),
}
POOLS = {"wait": CatchUpPool, "catch-up": CatchUpPool, "redraw": RedrawPool}


def load_workload(stalls: str, seed: int, depth: int) -> Workload:
    overrides = [f"training.seed={seed}", "training.window_steps=128", f"training.pipeline_depth={depth}"]
    workload = load_toml(REFERENCE_WORKLOAD, Workload, overrides)
    tables = () if stalls == "none" else workload.stalls + EXTRA_STALLS[stalls]
    return msgspec.structs.replace(workload, stalls=tables)


def measure_bias(slots: np.ndarray, population: Population) -> dict:
    """Return observed over expected counts by part of the epoch. `slots` has one row of clients per step.

    The rare class's count is its expectation given the slots. `small_client_variance_ratio` compares the
    per-step variance of the smallest 20% of the clients' quota with that of sampling without replacement.
    """
    counts, step_count = population.sample_counts, len(slots)
    shares, rare_shares = counts / counts.sum(), population.label_mixes[:, -1]
    deciles = np.argsort(np.argsort(counts, kind="stable")) * 10 // len(counts)
    parts = [*np.array_split(slots, 10), slots[-step_count // 100 :]]
    observed = [np.bincount(part.ravel(), minlength=len(counts)) / part.size for part in parts]
    decile_ratios = [np.bincount(deciles, part) / np.bincount(deciles, shares) for part in observed]
    rare_ratios = [part @ rare_shares / (shares @ rare_shares) for part in observed]
    small_share = shares[deciles < 2].sum()
    expected_variance = slots.shape[1] * small_share * (1 - small_share)
    return {
        "rare_class_by_tenth": np.round(rare_ratios[:10], 3).tolist(),
        "rare_class_last_percent": round(rare_ratios[10], 3),
        "deciles_by_tenth": np.round(decile_ratios[:10], 3).tolist(),
        "small_client_variance_ratio": round((deciles < 2)[slots].sum(axis=1).var() / expected_variance, 3),
    }


def measure_accuracy(slots: np.ndarray, workload: Workload) -> dict[str, float]:
    """Train synchronously on the committed batches. A client's n-th slot is its n-th sample."""
    task = build_task(SyntheticTask, build_task_config(workload))

    def iterate_batches() -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        used_counts = np.zeros_like(task.population.sample_counts)
        for row in slots:
            clients = row.astype(np.int64)
            indices = used_counts[clients] + rank_occurrences(row)
            inputs, labels = task.generator.generate_samples(clients, indices)
            used_counts += np.bincount(clients, minlength=len(used_counts))
            yield torch.from_numpy(inputs), torch.from_numpy(labels)

    model = train_split_model(task, iterate_batches(), PipelineSettings(), len(slots), workload.training.seed)
    return evaluate_accuracy(task, *model)


def run_study(options: argparse.Namespace) -> dict:
    workload = load_workload(options.stalls, options.seed, options.depth)
    if options.design == "pipeline":
        return {"minutes": round(estimate_train_seconds(workload, STEP_S, COMMIT_S) / 60, 1)}
    population = build_population(workload.population, options.seed)
    pool = POOLS[options.design](population.sample_counts, np.random.default_rng(options.seed))
    timeout_s = math.inf if options.design == "wait" else options.timeout_ms / 1000
    links = build_link_profiles(workload, population)
    coordinator = DeferringCoordinator(pool, links, timeout_s, STEP_S + COMMIT_S)
    batch_size, clients = workload.training.batch_size, np.arange(len(links), dtype=np.uint16)
    step_count = workload.population.pool_size // batch_size
    slots = np.stack([clients.repeat(coordinator.run_step(batch_size)) for _ in range(step_count)])
    assert (np.bincount(slots.ravel(), minlength=len(links)) <= population.sample_counts).all()
    return {
        "minutes": round(coordinator.now_s / 60, 1),
        "round_trips_per_step": round(coordinator.round_trip_count / step_count, 2),
        **measure_bias(slots, population),
        **(measure_accuracy(slots, workload) if options.train else {}),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("design", choices=[*POOLS, "pipeline"], help="pipeline: gpsl at 128 x DEPTH")
    parser.add_argument("stalls", choices=["none", *EXTRA_STALLS])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--depth", type=int, default=16)
    parser.add_argument("--timeout-ms", type=float, default=85, help="the longest round trip is 80 ms")
    parser.add_argument("--train", action="store_true", help="also train on the committed batches")
    options = parser.parse_args()
    torch.set_num_threads(1)
    print(json.dumps(vars(options) | run_study(options)))


if __name__ == "__main__":
    main()
