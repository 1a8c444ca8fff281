"""Timing and statistics of exact training when whole, pre-drawn batches may commit out of order.

Only round trips, stalls and fixed service times cost anything. The leader knows only which replies are
overdue. Run it with the project's interpreter: it takes the population from gpsl.simulation.
"""

import argparse
import json
import tomllib
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from gpsl.simulation.population import build_population
from gpsl.simulation.workload import PopulationSettings

CLIENT_OFFSET_S, START_S, HORIZON_S, SLACK_S, TICK_S = 1e6, 1000.0, 30_000.0, 0.010, 0.020


class Links:
    """Reply times, and the leader's view of which clients are overdue."""

    def __init__(self, config, population, rng):
        client_count = len(population.sample_counts)
        self.half_trip_s = (
            rng.uniform(*np.broadcast_to(config["network"]["round_trip_ms"], 2), client_count) / 2000
        )
        self.overdue_from, self.overdue_until = np.zeros(client_count), np.zeros(client_count)
        starts, ends = [np.array([-2.0])], [np.array([-1.0])]
        self.groups = {}
        for index, table in enumerate(config.get("stalls", [])):
            clients = np.array(population.select_clients(table["clients"], index))
            if table["clients"] != "all":
                self.groups[str(table["clients"])] = clients

            def draw_durations(shape, table=table):
                return (
                    np.minimum(
                        rng.lognormal(np.log(table["median_ms"]), table["sigma"], shape), table["max_ms"]
                    )
                    / 1000
                )

            mean_s = draw_durations(100_000).mean()
            shape = (len(clients), int(HORIZON_S * table["fraction"] / mean_s * 1.3) + 30)
            durations = draw_durations(shape)
            gaps = rng.exponential(mean_s * (1 - table["fraction"]) / table["fraction"], shape)
            table_ends = np.cumsum(gaps + durations, axis=1) + clients[:, None] * CLIENT_OFFSET_S
            is_inside = table_ends - clients[:, None] * CLIENT_OFFSET_S < CLIENT_OFFSET_S / 2
            starts.append((table_ends - durations)[is_inside])
            ends.append(table_ends[is_inside])
        order = np.argsort(np.concatenate(starts))
        self._starts, self._ends = (
            np.concatenate(starts)[order],
            np.maximum.accumulate(np.concatenate(ends)[order]),
        )

    def send_requests(self, clients, now):
        """Return the arrival time of the last reply."""
        half_trip_s = self.half_trip_s[clients]
        keys = now + half_trip_s + clients * CLIENT_OFFSET_S
        for _ in range(3):
            keys = np.maximum(keys, self._ends[np.searchsorted(self._starts, keys, "right") - 1])
        arrivals = keys - clients * CLIENT_OFFSET_S + half_trip_s
        is_first = self.overdue_until[clients] <= now
        self.overdue_from[clients[is_first]] = (now + 2 * half_trip_s + SLACK_S)[is_first]
        self.overdue_until[clients] = np.maximum(self.overdue_until[clients], arrivals)
        return arrivals.max()

    def find_overdue_clients(self, now):
        return np.flatnonzero((self.overdue_from <= now) & (now < self.overdue_until))


@dataclass
class Candidate:
    batch: int
    forward_end: float
    backward_end: float = np.inf


def simulate_steps(options, links, presence):
    """Return the commit order, the commit times, and each batch's forward and backward request counts."""
    pending, order, commit_times, now = list(range(options.max_delay + 1)), [], [], START_S
    forward_counts, backward_counts = np.zeros(len(presence), int), np.zeros(len(presence), int)
    all_clients = np.arange(presence.shape[1])
    for step in range(options.steps):
        # A batch at its delay limit, or at its limit of forward passes, is the only candidate.
        allowed = pending[:1] if step - pending[0] >= options.max_delay else pending
        if options.aligned:
            allowed = pending[: options.max_delay - step % options.max_delay]
        candidates = []
        while True:
            is_blocked = presence[np.ix_(allowed, links.find_overdue_clients(now))].any(axis=1)
            blocked = (
                {batch for batch, flag in zip(allowed, is_blocked, strict=False) if flag}
                if len(allowed) > 1
                else set()
            )
            live = [candidate for candidate in candidates if candidate.batch not in blocked]
            started = {candidate.batch for candidate in candidates}
            for batch in [batch for batch in allowed if batch not in blocked and batch not in started]:
                if len(live) >= options.forward_candidates:
                    break
                forward_counts[batch] += 1
                live.append(Candidate(batch, links.send_requests(np.flatnonzero(presence[batch]), now)))
                candidates.append(live[-1])
                if forward_counts[batch] >= options.max_forwards:
                    allowed, live, candidates = [batch], live[-1:], live[-1:]
                    break
            for candidate in live:
                running_count = sum(other.backward_end < np.inf for other in live)
                is_ready = candidate.forward_end <= now and candidate.backward_end == np.inf
                if is_ready and running_count < options.backward_candidates:
                    backward_counts[candidate.batch] += 1
                    sent_at = now + options.server_ms / 1000
                    candidate.backward_end = links.send_requests(
                        np.flatnonzero(presence[candidate.batch]), sent_at
                    )
                    if options.probe:
                        links.send_requests(all_clients, sent_at)
            winner = min(candidates, key=lambda candidate: candidate.backward_end, default=None)
            if winner and winner.backward_end <= now:
                break
            ends = [
                end for candidate in candidates for end in (candidate.forward_end, candidate.backward_end)
            ]
            now = min([now + TICK_S, *(end for end in ends if end > now)])
        now += options.commit_ms / 1000
        order.append(winner.batch)
        commit_times.append(now - START_S)
        pending.remove(winner.batch)
        pending.append(step + options.max_delay + 1)
        if now > HORIZON_S:
            break
    return np.array(order), np.array(commit_times), forward_counts, backward_counts


def compute_variance_ratios(quotas, order, groups):
    """Variance of each group's count in sliding spans: committed order over drawn order. Return the
    largest."""
    ratios = {}
    for span in (16, 256):
        by_group = {}
        for name, weights in groups.items():
            counts = quotas @ weights
            committed, drawn = (
                np.convolve(counts[indices], np.ones(span), "valid") for indices in (order, np.sort(order))
            )
            by_group[name] = committed.var() / drawn.var()
        worst = max(by_group, key=by_group.get)
        ratios[f"variance_{span}"] = f"{by_group[worst]:.2f} {worst}"
    return ratios


def run_study(options):
    config = tomllib.loads(options.workload.read_text())
    rng = np.random.default_rng(options.seed)
    population = build_population(msgspec.convert(config["population"], PopulationSettings), options.seed)
    counts, batch_size = population.sample_counts, config["training"]["batch_size"]
    # Multinomial draws are close enough for a short prefix of an epoch.
    quotas = rng.multinomial(batch_size, counts / counts.sum(), options.steps + options.max_delay + 1)
    links = Links(config, population, np.random.default_rng([options.seed, 1]))
    order, commit_times, forward_counts, backward_counts = simulate_steps(options, links, quotas > 0)
    by_size = np.argsort(counts, kind="stable")
    selections = {
        "largest": by_size[-1:],
        **{f"decile_{i}": part for i, part in enumerate(np.array_split(by_size, 10))},
    }
    groups = {
        name: np.isin(np.arange(len(counts)), clients)
        for name, clients in (selections | links.groups).items()
    }
    step_s = commit_times[-1] / len(order)
    return {
        "epoch_hours": round(step_s * counts.sum() / batch_size / 3600, 1),
        "step_ms": round(step_s * 1000),
        "p99_gap_s": round(float(np.quantile(np.diff(commit_times), 0.99)), 1),
        "forwards": round(forward_counts[order].mean(), 2),
        "most_forwards": int(forward_counts.max()),
        "backwards": round(backward_counts[order].mean(), 2),
        "mean_shift": round(np.abs(order - np.arange(len(order))).mean(), 1),
        **compute_variance_ratios(quotas, order, groups),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--steps", type=int, default=8000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--max-delay", type=int, default=0, help="steps by which a batch may move")
    parser.add_argument(
        "--aligned", action="store_true", help="permute only within blocks of max-delay steps"
    )
    parser.add_argument("--forward-candidates", type=int, default=1)
    parser.add_argument("--backward-candidates", type=int, default=1)
    parser.add_argument("--max-forwards", type=int, default=1, help="forward passes of one batch")
    parser.add_argument("--probe", action="store_true", help="ping all clients with each backward request")
    parser.add_argument("--server-ms", type=float, default=3)
    parser.add_argument("--commit-ms", type=float, default=5)
    print(json.dumps(run_study(parser.parse_args())))
