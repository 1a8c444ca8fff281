"""Trains the reference model at a constant rate on drawn, committed and randomly shuffled orders of the
same batches.

Usage: SCENARIO FIRST_SEED SEED_COUNT [PREFIX_STEPS]. The orders share PREFIX_STEPS steps (default
2,500) and differ in the last 1,500.
In `sole=ROWS` and `joint_outage`, the holders of the last class go down for 240 s, K steps before the end.
"""

import copy
import itertools
import sys

import numpy as np
import torch
from measure_exposure import build_model
from order_model import (
    Network,
    build_reference_population,
    count_categories,
    draw_stalls,
    simulate_epoch,
)
from torch import nn

from gpsl.simulation.samples import SampleGenerator

PREFIX_STEPS = int(sys.argv[4]) if len(sys.argv) > 4 else 2500
SUFFIX_STEPS, HORIZON_S = 1500, 20_000
RULES = {
    "k16": {"max_delay": 16},
    "k64": {"max_delay": 64},
    "k256": {"max_delay": 256},
    "k64m4": {"max_delay": 64, "max_overtaken": 4},
}


def train_batches(model, optimizer, batches):
    for inputs, labels in batches:
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()


def compute_accuracy(model, dataset):
    with torch.no_grad():
        return 100 * float((model(dataset[0]).argmax(dim=1) == dataset[1]).float().mean())


def run_seed(scenario, seed):
    name, _, value = scenario.partition("=")
    population, rng = build_reference_population(seed), np.random.default_rng(seed)
    counts, mixes = population.sample_counts, population.label_mixes.copy()
    holders, extra = np.argsort(counts, kind="stable")[:180], {}
    if name == "sole":
        holders = [np.abs(counts * 256 / counts.sum() - float(value)).argmin()]
        mixes[:, -1], mixes[holders] = 0, np.eye(14)[-1]
        mixes /= mixes.sum(axis=1, keepdims=True)
    if name == "small":
        extra = {client: draw_stalls((float(value), 2, 1, 30), HORIZON_S, rng) for client in holders}
    generator = SampleGenerator(
        np.vstack([mixes, np.average(mixes, axis=0, weights=counts), np.eye(14)[-1]]), seed
    )
    slots = np.repeat(
        np.arange(900), rng.multivariate_hypergeometric(counts, 256 * (PREFIX_STEPS + SUFFIX_STEPS))
    )
    clients = rng.permutation(slots).reshape(-1, 256)
    batch_iterator = (
        tuple(map(torch.from_numpy, generator.generate_samples(row, np.arange(256) + 256 * index)))
        for index, row in enumerate(clients)
    )
    pooled, rare = (
        tuple(map(torch.from_numpy, generator.generate_samples(source, np.arange(size))))
        for source, size in ((900, 20_000), (901, 4000))
    )
    model = build_model(seed)
    optimizer = torch.optim.Adam(model.parameters(), 1e-3, fused=True)
    train_batches(model, optimizer, itertools.islice(batch_iterator, PREFIX_STEPS))
    batches = list(batch_iterator)
    checkpoint = copy.deepcopy((model.state_dict(), optimizer.state_dict()))
    quotas, network = (
        count_categories(clients[PREFIX_STEPS:], 900),
        Network(900, seed, HORIZON_S, extra_stalls=extra),
    )
    orders = {
        "drawn": np.arange(SUFFIX_STEPS),
        "shuffle": np.argsort(np.arange(SUFFIX_STEPS) + rng.uniform(0, 256, SUFFIX_STEPS)),
    }
    for rule, options in RULES.items():
        orders[rule], times, _ = simulate_epoch(quotas, network, **options)
        if name in ("sole", "joint_outage"):
            start_s = times[-options["max_delay"] - 1]
            outage = dict.fromkeys(holders, np.array([[start_s, start_s + 240]]))
            orders[rule] = simulate_epoch(
                quotas, Network(900, seed, HORIZON_S, extra_stalls=outage), **options
            )[0]
    reordered_head = simulate_epoch(quotas[:-256], network, max_delay=64)[0]
    orders["k64_last_256_in_order"] = np.append(reordered_head, np.arange(SUFFIX_STEPS - 256, SUFFIX_STEPS))
    results = {}
    for rule, order in orders.items():
        model.load_state_dict(checkpoint[0])
        optimizer.load_state_dict(copy.deepcopy(checkpoint[1]))
        ordered, recalls = [batches[index] for index in order], []
        train_batches(model, optimizer, ordered[:-256])
        for start in range(SUFFIX_STEPS - 256, SUFFIX_STEPS, 8):
            train_batches(model, optimizer, ordered[start : start + 8])
            recalls.append(compute_accuracy(model, rare))
        rare_row_count = sum(int((labels == 13).sum()) for _, labels in ordered[-16:])
        results[rule] = (compute_accuracy(model, pooled), recalls[-1], min(recalls), rare_row_count)
    return results


if __name__ == "__main__":
    first_seed, seed_count = int(sys.argv[2]), int(sys.argv[3])
    runs = [run_seed(sys.argv[1], seed) for seed in range(first_seed, first_seed + seed_count)]
    drawn = np.array([run["drawn"] for run in runs])
    print(
        sys.argv[1:],
        "pooled accuracy, final rare recall, lowest rare recall, rare rows in the last 16 steps; drawn:",
        drawn.mean(axis=0).round(2),
    )
    for rule in list(runs[0])[1:]:
        differences = np.array([run[rule] for run in runs]) - drawn
        print(
            "  ",
            rule,
            *(f"{column.mean():+.2f}±{column.std(ddof=1) / seed_count**0.5:.2f}" for column in differences.T),
            flush=True,
        )
