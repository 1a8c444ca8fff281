"""Runs whole-cluster simulation seeds: `python -m tests.simulations.cluster --seeds 0:100000`."""

import argparse
import logging
import os
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from pathlib import Path

from tests.simulations.cluster import simulation
from tests.simulations.cluster.grouped_commits import run_with_grouped_commits
from tests.simulations.cluster.prefetch import run_with_prefetch
from tests.simulations.cluster.remedies import run_with_remedies
from tests.simulations.consensus.__main__ import parse_seeds


def run_seed(seed, has_prefetch, has_remedies, has_grouped_commits, **options):
    if has_grouped_commits:
        return run_with_grouped_commits(seed, **options)
    if has_remedies:
        return run_with_remedies(seed, **options)
    return (run_with_prefetch if has_prefetch else simulation.run_seed)(seed, **options)


def try_seed(seed, options):
    """Return the seed's violation or None, and its coverage counts."""
    logging.disable()
    try:
        return None, run_seed(seed, **options).coverage
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        location = f"{Path(frame.filename).name}:{frame.lineno}"
        return f"seed {seed}: {type(error).__name__} at {location}: {error}", Counter()


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulations.cluster", description=__doc__)
    group = parser.add_mutually_exclusive_group(required=True)
    group.add_argument("--seeds", type=parse_seeds, help="FIRST:END (END excluded), or one seed")
    group.add_argument("--replay", type=int, metavar="SEED", help="run one seed and print its events")
    parser.add_argument("--paced", action="store_true", help="send through the gateways' budgets")
    parser.add_argument("--slow-loads", action="store_true", help="add slow loads of datasets to the faults")
    parser.add_argument("--trials", action="store_true", help="start the runs with a trial")
    variant = parser.add_mutually_exclusive_group()
    variant.add_argument(
        "--prefetch", action="store_true", help="freeze the client layers, and add store faults"
    )
    variant.add_argument("--grouped", action="store_true", help="like --prefetch, with grouped commits")
    variant.add_argument(
        "--remedies", action="store_true", help="add hours, and let only an operator end waits"
    )
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    options = {
        "is_paced": arguments.paced,
        "has_slow_loads": arguments.slow_loads,
        "has_trials": arguments.trials,
        "has_prefetch": arguments.prefetch,
        "has_grouped_commits": arguments.grouped,
        "has_remedies": arguments.remedies,
    }
    if arguments.replay is not None:
        logging.basicConfig(level=logging.INFO, format="         %(message)s", stream=sys.stdout)
        run_seed(arguments.replay, is_tracing=True, **options)
        return 0
    start_time, violation_count, total_coverage = time.monotonic(), 0, Counter()
    with ProcessPoolExecutor(arguments.processes) as pool:
        for violation, coverage in pool.map(try_seed, arguments.seeds, repeat(options), chunksize=10):
            total_coverage += coverage
            if violation is not None:
                violation_count += 1
                print(violation, flush=True)
    for name, count in sorted(total_coverage.items()):
        print(f"{count:12,} {name}")
    elapsed_s = time.monotonic() - start_time
    print(f"{len(arguments.seeds)} seeds, {violation_count} violations, {elapsed_s:.0f} s")
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(main())
