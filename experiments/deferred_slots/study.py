"""Measures the time, bias and accuracy of one epoch with deferred slots. Prints one JSON line."""

import argparse
import json
import math
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
import torch

from experiments.deferred_slots.model import ModelCluster
from experiments.deferred_slots.policy import CatchUpPool, Cluster, RedrawPool, run_epoch
from experiments.deferred_slots.server import Server
from gpsl.model.loading import load_task
from gpsl.planning.timing import Costs, estimate_timing
from gpsl.processes import run_event_loop
from gpsl.sampling.sampler import rank_occurrences
from gpsl.schedule.windows import plan_windows
from gpsl.settings import PipelineSettings, RunSettings, WindowSchedule, load_toml
from gpsl.simulation.baseline import train_on_batches
from gpsl.simulation.population import Population
from gpsl.simulation.stalls import build_link_profiles
from gpsl.simulation.synthetic import SyntheticTask, build_task_config, evaluate_accuracy
from gpsl.simulation.workload import StallSettings, Workload

REFERENCE_WORKLOAD = Path(__file__).parents[2] / "workloads/reference.toml"
STEP_S, COMMIT_S = 0.0005, 0.002
EXTRA_STALLS = {  # In addition to the reference stalls.
    "reference": (),
    "small-10": (StallSettings("smallest:180", fraction=0.1, median_ms=2_000, sigma=1.0, max_ms=30_000),),
    "small-50": (StallSettings("smallest:180", fraction=0.5, median_ms=60_000, sigma=1.0, max_ms=240_000),),
}
POOLS = {"wait": CatchUpPool, "catch-up": CatchUpPool, "redraw": RedrawPool}


def load_workload(options: argparse.Namespace) -> Workload:
    overrides = [f"training.seed={options.seed}", "training.window_steps=128"]
    overrides.append(f"training.pipeline_depth={options.depth}")
    population = load_toml(REFERENCE_WORKLOAD, Workload).population
    for key in ("total_samples", "min_samples", "max_samples"):
        overrides.append(f"population.{key}={math.ceil(getattr(population, key) / options.pool_divisor)}")
    workload = load_toml(REFERENCE_WORKLOAD, Workload, overrides)
    tables = () if options.stalls == "none" else workload.stalls + EXTRA_STALLS[options.stalls]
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


def train_on_slots(slots: np.ndarray, task: SyntheticTask, seed: int) -> torch.nn.Sequential:
    """Train synchronously on the committed batches. A client's n-th slot is its n-th sample."""

    def iterate_batches() -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        used_counts = np.zeros_like(task.population.sample_counts)
        for row in slots:
            clients = row.astype(np.int64)
            indices = used_counts[clients] + rank_occurrences(row)
            inputs, labels = task.generator.generate_samples(clients, indices)
            used_counts += np.bincount(clients, minlength=len(used_counts))
            yield torch.from_numpy(inputs), torch.from_numpy(labels)

    return torch.nn.Sequential(*train_on_batches(task, iterate_batches(), len(slots), seed))


class Study:
    """Runs the same policy on the same workload, in the model or in the running system."""

    def __init__(self, options: argparse.Namespace, workload: Workload) -> None:
        self._options, self._workload = options, workload
        self._task = load_task(RunSettings(task=build_task_config(workload)))
        self._timeout_s = math.inf if options.design == "wait" else options.timeout_ms / 1000
        self._step_count = workload.population.pool_size // workload.training.batch_size

    async def run_model(self, sampler_seed: int) -> dict:
        options, links = self._options, build_link_profiles(self._workload, self._task.population)
        cluster = ModelCluster(links, self._timeout_s, options.step_ms / 1000, options.reply_ms / 1000)
        slots = await self._run_epoch(cluster, sampler_seed)
        result = self._summarize_epoch(slots, cluster.now_s, cluster.round_trip_count)
        if options.train:
            result |= evaluate_accuracy(self._task, *train_on_slots(slots, self._task, options.seed))
        return result

    async def run_system(self) -> dict:
        """`replay_error` is the largest weight difference from centralized training on the batches."""
        server = Server(self._workload, self._task, self._timeout_s, self._step_count)
        async with server.run_hosts(self._options.hosts):
            slots = await self._run_epoch(server, self._options.seed)
            result = self._summarize_epoch(slots, server.get_trace_time(), server.round_trip_count)
        replayed = train_on_slots(slots, self._task, self._options.seed)
        pairs = zip(server.model.parameters(), replayed.parameters(), strict=True)
        return result | {
            "timeouts": server.timeout_count,
            "false_timeouts": server.false_timeout_count,
            "overhead_ms_p50_p90_p99": np.percentile(np.array(server.overheads_s) * 1000, [50, 90, 99])
            .round(1)
            .tolist(),
            "training_ms_per_step": round(server.training_s * 1000 / len(slots), 2),
            "replay_error": max((actual - expected).abs().max().item() for actual, expected in pairs),
            **evaluate_accuracy(self._task, *server.model),
        }

    async def _run_epoch(self, cluster: Cluster, sampler_seed: int) -> np.ndarray:
        counts = self._task.population.sample_counts
        pool = POOLS[self._options.design](counts, np.random.default_rng(sampler_seed))
        slots = await run_epoch(pool, cluster, self._workload.training.batch_size, self._step_count)
        assert (np.bincount(slots.ravel(), minlength=len(counts)) <= counts).all()
        return slots

    def _summarize_epoch(self, slots: np.ndarray, duration_s: float, round_trip_count: int) -> dict:
        return {
            "minutes": round(duration_s / 60, 3),
            "round_trips_per_step": round(round_trip_count / len(slots), 2),
            **measure_bias(slots, self._task.population),
        }


async def run_study(options: argparse.Namespace) -> dict:
    workload = load_workload(options)
    if options.design == "pipeline":
        schedule = WindowSchedule(workload.training.window_steps or 1, workload.training.pipeline_depth or 1)
        windows = plan_windows(workload.length, lambda _: schedule, PipelineSettings())
        timing = estimate_timing(workload, windows, Costs(step_s=STEP_S, commit_s=COMMIT_S))
        return {"minutes": round(timing.train_s / 60, 1)}
    study = Study(options, workload)
    if options.hosts:
        return await study.run_system()
    runs = [await study.run_model(options.seed + 1000 * index) for index in range(options.repeats)]
    if len(runs) == 1:
        return runs[0]
    return {
        key + suffix: statistic([run[key] for run in runs], axis=0).round(3).tolist()
        for key in runs[0]
        if key != "deciles_by_tenth"
        for suffix, statistic in (("", np.mean), ("_std", np.std))
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("design", choices=[*POOLS, "pipeline"], help="pipeline: gpsl at 128 x DEPTH")
    parser.add_argument("stalls", choices=["none", *EXTRA_STALLS])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--depth", type=int, default=16)
    parser.add_argument("--timeout-ms", type=float, default=85, help="the longest round trip is 80 ms")
    parser.add_argument("--pool-divisor", type=int, default=1, help="divides every client's sample count")
    parser.add_argument("--hosts", type=int, default=0, help="client host processes; 0 selects the model")
    parser.add_argument("--step-ms", type=float, default=2.5, help="model: time of each server-side pass")
    parser.add_argument("--reply-ms", type=float, default=0, help="model: processing time of each reply")
    parser.add_argument("--repeats", type=int, default=1, help="model: sampler seeds to average")
    parser.add_argument("--train", action="store_true", help="model: also train on the committed batches")
    options = parser.parse_args()
    if options.design == "pipeline" and options.hosts:
        parser.error("design 'pipeline' has no --hosts; `gpsl simulate` runs it")
    torch.set_num_threads(1)
    print(json.dumps(vars(options) | run_event_loop(run_study(options))))


if __name__ == "__main__":
    main()
