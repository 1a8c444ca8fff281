"""Runs the product's P5 tests and sharper ones on committed orders. Usage: SCENARIO[,SCENARIO]
RULE[,RULE] [SEED]."""

import math
import re
import sys

import numpy as np
from gpsl.audit.sampling_check import FALSE_REJECTION_PROBABILITY, _Categories, _compute_statistics
from order_model import (
    LONG_STALLS,
    OUTAGES,
    SHORT_STALLS,
    Network,
    build_reference_population,
    count_categories,
    draw_epoch,
    draw_stalls,
    simulate_epoch,
)

from gpsl.deciles import assign_size_deciles

HORIZON_S = 400_000


def parse_rule(rule):
    """k64m4 is max_delay=64 with max_overtaken=4; f sets max_forwards, b a skip budget, and a1 aligned
    blocks."""
    names = {
        "k": "max_delay",
        "m": "max_overtaken",
        "f": "max_forwards",
        "b": "skip_burst",
        "a": "is_aligned",
    }
    options = {names[key]: int(value) for key, value in re.findall(r"([a-z])(\d+)", rule)}
    return options | {"skip_rate": 0.02}


def build_scenario(name, seed):
    """`name` joins modifiers with +. Return the counts, label mixes, batch size and network."""
    modifiers = dict(([*part.split("="), None])[:2] for part in name.split("+"))
    rng = np.random.default_rng([seed, 2])
    client_count, total = int(modifiers.get("clients", 900)), int(float(modifiers.get("samples", 3e7)))
    limits = (
        {}
        if (client_count, total) == (900, 30_000_000)
        else {"min_samples": max(1, total // client_count // 111), "max_samples": total // client_count * 12}
    )
    population = build_reference_population(seed, clients=client_count, total_samples=total, **limits)
    counts, mixes, batch_size = (
        population.sample_counts,
        population.label_mixes.copy(),
        int(modifiers.get("B", 256)),
    )
    smallest, extra = np.argsort(counts, kind="stable")[: client_count // 5], {}
    tables, horizon_s = (SHORT_STALLS, LONG_STALLS), HORIZON_S * (3 if batch_size < 256 else 1)
    if "small" in modifiers:  # Independent stalls of the smallest 20% of the clients.
        horizon_s *= 2 if float(modifiers["small"]) <= 0.3 else 3
        extra = {
            client: draw_stalls((float(modifiers["small"]), 2, 1, 30), horizon_s, rng) for client in smallest
        }
    if "joint" in modifiers:  # The smallest 20% of the clients share one link.
        horizon_s *= 2
        extra = dict.fromkeys(smallest, draw_stalls((float(modifiers["joint"]), 2, 1, 30), horizon_s, rng))
    if "outages" in modifiers:  # The stall tables of outages.toml.
        tables, horizon_s = (*tables, OUTAGES), 3 * horizon_s
    if (
        "sole" in modifiers
    ):  # One client holds the last class, and has outages of 240 s for the fraction `down` of the time.
        client = np.abs(counts * batch_size / total - float(modifiers["sole"])).argmin()
        mixes[:, -1], mixes[client] = 0, np.eye(14)[-1]
        extra = {client: draw_stalls((float(modifiers.get("down", 1 / 15)), 240, 1e-9, 240), horizon_s, rng)}
    return counts, mixes, batch_size, Network(client_count, seed, horizon_s, tables, extra)


def run_product_tests(clients, labels):
    slots, bounds = clients.ravel(), np.array([0, clients.size])
    pools = np.bincount(slots)[None]
    deciles = assign_size_deciles(pools[0])
    decile_pools = np.bincount(deciles, pools[0], 10).astype(np.int64)[None]
    families = [
        _Categories(
            "client", list(map(str, range(len(deciles)))), slots, np.arange(len(deciles)), bounds, pools
        ),
        _Categories("decile", list(map(str, range(1, 11))), slots, deciles, bounds, decile_pools),
        _Categories("class", list(map(str, range(14))), labels.ravel(), np.arange(14), bounds, None),
    ]
    entries = [entry for family in families for entry in _compute_statistics(family, clients.shape[1])]
    threshold = math.log10(FALSE_REJECTION_PROBABILITY / (2 * len(entries)))

    def get_log10_p(entry):
        return min(entry.mean_log10_p, entry.variance_log10_p)

    rejection_count = sum(get_log10_p(entry) < threshold for entry in entries)
    worst = [
        min((entry for entry in entries if entry.family == family.family), key=get_log10_p)
        for family in families
    ]
    details = "; ".join(
        f"{e.family} {e.name} span {e.span_steps} ratio {e.variance_ratio:.2f} log10p {get_log10_p(e):.1f}"
        for e in worst
        if get_log10_p(e) < -1
    )
    return (
        f"P5 {'FAILED' if rejection_count else 'passed'} ({rejection_count} below {threshold:.1f}): {details}"
    )


def compute_sliding_ratios(counts, span):
    """Return each category's variance in sliding spans, divided by the hypergeometric variance."""
    step_count, totals = len(counts), counts.sum(axis=0)
    pool_size, stride = float(totals.sum()), span // 4
    cumulative = (
        counts[: step_count // stride * stride]
        .reshape(-1, stride, counts.shape[1])
        .sum(axis=1, dtype=np.int32)
        .cumsum(axis=0, dtype=np.int32)
    )
    row_count, fractions = span * pool_size / step_count, totals / pool_size
    deviations = (cumulative[4:] - cumulative[:-4]).astype(np.float32) - (row_count * fractions).astype(
        np.float32
    )
    return np.square(deviations).mean(axis=0, dtype=float) / (
        row_count * fractions * (1 - fractions) * (1 - span / step_count)
    )


def find_least_likely_gap(counts):
    """Return the Bonferroni log10 p-value, the length and the category of the least likely run of
    absences."""
    results = []
    for category, is_present in enumerate(np.ascontiguousarray((counts > 0).T)):
        steps = np.flatnonzero(is_present)
        gap, step_count = int(np.diff(steps, prepend=-1, append=len(is_present)).max()) - 1, len(is_present)
        offsets = np.arange(gap)
        log10_p = np.log10((step_count - len(steps) - offsets) / (step_count - offsets)).sum()
        results.append(
            (round(min(0, log10_p + math.log10((len(steps) + 1) * counts.shape[1]))), gap, category)
        )
    return min(results)


def run_sharper_tests(counts, order):
    committed = counts[order]
    ratios, control = compute_sliding_ratios(committed, 16), compute_sliding_ratios(counts, 16)
    z_score = (ratios.mean() - 1) / max(control.std(), 1e-9) * math.sqrt(len(ratios))
    return (
        f"span-16 ratio mean {ratios.mean():.3f} (z {z_score:.1f}) "
        f"max {ratios.max():.2f} (drawn {control.max():.2f}) last {ratios[-1]:.2f}; "
        f"gap(log10p, steps, category) {find_least_likely_gap(committed)}"
    )


if __name__ == "__main__":
    seed = int(sys.argv[3]) if len(sys.argv) > 3 else 1
    for name in sys.argv[1].split(","):
        counts, mixes, batch_size, network = build_scenario(name, seed)
        clients, labels = draw_epoch(counts, mixes, batch_size, np.random.default_rng(seed))
        quotas, class_counts = count_categories(clients, len(counts)), count_categories(labels, 14)
        for rule in sys.argv[2].split(","):
            order, times, forward_log = simulate_epoch(quotas, network, **parse_rule(rule))
            assert np.array_equal(np.sort(order), np.arange(len(order)))
            assert np.abs(order - np.arange(len(order))).max() <= parse_rule(rule)["max_delay"]
            print(
                f"## {name} {rule} seed {seed}: {times[-1] / 3600:.1f} h, {len(order)} steps, forwards "
                f"{len(forward_log) / len(order):.2f}"
            )
            print("  ", run_product_tests(clients[order], labels[order]))
            print("   client", run_sharper_tests(quotas, order))
            print("   class ", run_sharper_tests(class_counts, order), flush=True)
