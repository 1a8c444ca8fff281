"""Models what changes to the pipeline would save on the reference. See journal/decisions/round-latency.md.

Run `python experiments/round_latency/study.py` from the repository's root. It prints mean seconds.
"""

import multiprocessing
from pathlib import Path

import numpy as np

from gpsl.planning.client_timing import Clients
from gpsl.planning.timing import Costs, _Simulation
from gpsl.schedule.windows import plan_windows
from gpsl.settings import PipelineSettings, WindowSchedule, load_toml
from gpsl.simulation.workload import Workload

COSTS = Costs(
    step_s=4e-4,
    window_s=0.006,
    commit_s=0.0025,
    request_s=4e-5,
    leader_s_per_byte=8e-10,
    client_forward_s=1.4e-6,
    client_backward_s=7e-7,
    activation_bytes=136,
    activation_gradient_bytes=128,
    weight_bytes=16_512,
    weight_gradient_bytes=33_616,
    state_bytes=323_753,
)
SEEDS = range(1, 17)
STALENESS_BY_NAME = {"ramp": lambda step: step / 24, "short": lambda step: 400 + step / 4}
VARIANTS = [
    *({"depth": depth} for depth in (4, 1, 2, 8, 16)),
    *({"early_fraction": fraction} for fraction in (0.5, 0.8, 1.0)),
    *({"staleness_factor": factor} for factor in (1.08, 1.29, 2)),
    {"streams": True},
    {"streams": True, "depth": 1},
    {"epochs": 3},
    {"epochs": 3, "drains": False},
]


class VariantClients(Clients):
    early_fraction = 0.0
    """The smallest clients get their forward requests so early that no window waits for them."""
    streams = False
    """Each step starts once its own rows are in."""
    rng = np.random.default_rng(0)

    def answer_requests(self, sent_s, clients, request_bytes, work_s, reply_bytes, weight, is_backward):
        times_s = super().answer_requests(
            sent_s, clients, request_bytes, work_s, reply_bytes, weight, is_backward
        )
        if is_backward:
            return times_s
        if self.streams:
            quotas = reply_bytes / COSTS.activation_bytes
            times_s = times_s - self.rng.beta(1, quotas) * quotas.sum() / 256 * COSTS.step_s
        is_early = self.shares.argsort().argsort()[clients] < self.early_fraction * len(self.shares)
        return np.where(is_early, sent_s, times_s)


def estimate_train_s(name, seed, depth=4, epochs=1, drains=True, staleness_factor=1, **client_options):
    overrides = [f"training.seed={seed}", f"training.epochs={epochs}"]
    workload = load_toml(Path("workloads/reference.toml"), Workload, overrides)
    length = workload.length if drains else workload.length._replace(pool_size=2**40)

    def get_schedule(step):
        staleness = max(1, min(int(staleness_factor * STALENESS_BY_NAME[name](step)), 23_438))
        return WindowSchedule(max(1, round(staleness / depth)), min(depth, staleness))

    windows = [(plan, 1) for plan in plan_windows(length, get_schedule, PipelineSettings())]
    simulation = _Simulation(workload, windows, COSTS)
    simulation._clients = VariantClients(workload)
    vars(simulation._clients).update(client_options)
    return simulation.run_windows().train_s


if __name__ == "__main__":
    with multiprocessing.Pool(4) as pool:
        for name in STALENESS_BY_NAME:
            for variant in VARIANTS:
                results = [pool.apply_async(estimate_train_s, (name, seed), variant) for seed in SEEDS]
                times_s = [result.get() for result in results]
                error_s = np.std(times_s, ddof=1) / len(times_s) ** 0.5
                print(f"{name} {variant}: {np.mean(times_s):.0f} +- {error_s:.0f}", flush=True)
