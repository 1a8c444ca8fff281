"""Prints epoch times with the X-ray example's bytes: 712 kB of client weights and 26 kB per row, at 10
to 100 Mbit/s."""

import numpy as np
from measure_timing import print_timing
from order_model import (
    Network,
    build_reference_population,
    count_categories,
    draw_epoch,
)

population = build_reference_population()
clients, _ = draw_epoch(population.sample_counts, population.label_mixes, 256, np.random.default_rng(1))
quotas, scale = count_categories(clients[:12_000], 900), len(clients) / 12_000
costs = {"row_bytes": 26_000, "weight_bytes": 712_000, "row_compute_s": 0.012, "server_s": 0.05}
print_timing("no stalls", quotas, Network(900, 1, tables=()), scale, **costs)
network = Network(900, 1)
print_timing("in order", quotas, network, scale, **costs)
for max_delay in (16, 64, 256):
    for slack_s in (0.01, 0.2, 0.5, 1, 2):
        print_timing("reordered", quotas, network, scale, max_delay=max_delay, slack_s=slack_s, **costs)
