"""Model an epoch's duration when only round trips, stalls and the trainer's steps cost time.

The population, delays and stall traces are those that `gpsl simulate` injects for the same workload and
seed, with the trace starting at the first request. A window's forward, trainer and backward phases are
indivisible, and its participants are drawn from a multinomial instead of the run's own schedule.

    python benchmarks/timing_model.py workloads/reference.toml --seeds 1 2 3 --set training.pipeline_depth=32
"""

import argparse
import statistics
from pathlib import Path

import numpy as np

from gpsl.errors import GpslError
from gpsl.settings import PipelineSettings, load_toml
from gpsl.simulation.population import build_population
from gpsl.simulation.stalls import LinkProfile, build_link_profiles
from gpsl.simulation.workload import Workload


def finish_round_trips(links: list[LinkProfile], sent_s: float) -> float:
    """Return the arrival time of the last reply to a message sent on every link at `sent_s`."""
    return max(link.get_resume_time(sent_s + link.one_way_delay_s) + link.one_way_delay_s for link in links)


def estimate_train_seconds(workload: Workload, step_s: float, commit_s: float) -> float:
    """Return the time from the first request to the last commit. Omitted pipeline settings count as 1 x 1."""
    training = workload.training
    pipeline = PipelineSettings(
        training.window_steps or 1, training.pipeline_depth or 1, training.window_ramp_steps or 0
    )
    population = build_population(workload.population, training.seed)
    links = build_link_profiles(workload, population)
    shares = population.sample_counts / workload.population.pool_size
    total_steps = -(-training.epochs * workload.population.pool_size // training.batch_size)
    total_steps = min(total_steps, training.max_steps or total_steps)
    rng = np.random.default_rng(training.seed)

    version_times_s = [0.0]  # The commit time of each version of the client-side weights.
    trainer_idle_s, completed_steps = 0.0, 0
    while completed_steps < total_steps:
        step_count = min(pipeline.get_window_steps(completed_steps), total_steps - completed_steps)
        quotas = rng.multinomial(step_count * training.batch_size, shares)
        participants = [links[client] for client in np.flatnonzero(quotas).tolist()]
        requested_s = version_times_s[pipeline.get_weights_version(len(version_times_s) - 1)]
        trainer_idle_s = max(trainer_idle_s, finish_round_trips(participants, requested_s))
        trainer_idle_s += step_count * step_s
        gradients_s = finish_round_trips(participants, trainer_idle_s)
        version_times_s.append(max(version_times_s[-1], gradients_s + commit_s))
        completed_steps += step_count
    return version_times_s[-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--step-ms", type=float, default=0.5, help="trainer time per step")
    parser.add_argument("--commit-ms", type=float, default=2.0, help="time from the last gradient to commit")
    parser.add_argument("--set", action="append", default=[], dest="overrides", metavar="SECTION.KEY=VALUE")
    arguments = parser.parse_args()
    durations_s = []
    for seed in arguments.seeds:
        try:
            workload = load_toml(
                arguments.workload, Workload, [*arguments.overrides, f"training.seed={seed}"]
            )
        except GpslError as error:
            parser.error(str(error))
        durations_s.append(
            estimate_train_seconds(workload, arguments.step_ms / 1000, arguments.commit_ms / 1000)
        )
        print(f"seed {seed}: {durations_s[-1]:.1f} s")
    print(f"median: {statistics.median(durations_s):.1f} s")


if __name__ == "__main__":
    main()
