"""Prints whole-epoch times under costs that batch_order_study.py omits."""

import numpy as np
from order_model import (
    LONG_STALLS,
    OUTAGES,
    SHORT_STALLS,
    Network,
    build_reference_population,
    count_categories,
    draw_epoch,
    simulate_epoch,
)


def print_timing(label, quotas, network, scale=1, **options):
    _order, times, forward_log = simulate_epoch(quotas, network, **options)
    counts = np.bincount(forward_log[:, 0])
    print(
        f"{label} {options}: {times[-1] * scale / 3600:.1f} h, forwards mean {counts.mean():.2f} max "
        f"{counts.max()}"
        f" >=2 {np.mean(counts >= 2):.3f} >=5 {np.mean(counts >= 5):.4f}",
        flush=True,
    )


if __name__ == "__main__":
    population = build_reference_population()
    clients, _ = draw_epoch(population.sample_counts, population.label_mixes, 256, np.random.default_rng(1))
    quotas, network = count_categories(clients, 900), Network(900, 1, 900_000)
    print_timing("no stalls", quotas, Network(900, 1, tables=()))
    for options in ({"has_seal": False}, {}, {"has_single_backward": True}):
        for max_delay in (0, 16, 64, 256):
            print_timing("reference", quotas, network, max_delay=max_delay, **options)
    for options in (
        *({"max_overtaken": n} for n in (1, 2, 4, 8, 16)),
        *({"max_forwards": n} for n in (1, 2, 3)),
        {"max_overtaken": 4, "max_forwards": 2},
        {"skip_rate": 0.02, "skip_burst": 4},
        {"skip_rate": 0.05, "skip_burst": 8},
        {"skip_rate": 0.05, "skip_burst": 16},
    ):
        print_timing("rule", quotas, network, max_delay=64, **options)
    for max_delay in (16, 64, 256):
        print_timing("rule", quotas, network, max_delay=max_delay, is_aligned=True)
    prefix = quotas[:30_000]
    scale = len(quotas) / len(prefix)
    for jitter_s in (0.002, 0.005):
        print_timing("jitter", prefix, network, scale, jitter_s=jitter_s)
        for slack_s in (0.01, 0.05, 0.1, 0.2):
            print_timing("jitter", prefix, network, scale, max_delay=64, jitter_s=jitter_s, slack_s=slack_s)
    outages = Network(900, 1, 4_000_000, (SHORT_STALLS, LONG_STALLS, OUTAGES))
    for max_delay in (0, 64, 256):
        print_timing("outages", prefix, outages, scale, max_delay=max_delay)
    print_timing("short stalls only", quotas, Network(900, 1, tables=(SHORT_STALLS,)))
    for factor in (2, 4, 8):
        merged = (
            quotas[: len(quotas) // factor * factor].reshape(-1, factor, 900).sum(axis=1, dtype=np.uint16)
        )
        for max_delay in (0, 64):
            print_timing(f"B={256 * factor}", merged, network, max_delay=max_delay)
