"""Runs simulation seeds in parallel: `python -m tests.simulations.consensus --seeds 0:100000`."""

import argparse
import logging
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pkgutil import resolve_name


def parse_seeds(text):
    first, _, end = text.partition(":")
    return range(int(first), int(end or int(first) + 1))


def try_seed(simulation, seed):
    """Return the seed's violation, or None."""
    logging.disable()
    try:
        resolve_name(simulation)(seed)
    except Exception as error:
        return f"seed {seed}: {type(error).__name__}: {error}"
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--seeds", type=parse_seeds, required=True, help="FIRST:END (END excluded), or one seed"
    )
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--trace", action="store_true", help="replay in this process and print the events")
    parser.add_argument(
        "--simulation",
        default="tests.simulations.consensus.simulation:run_seed",
        help="module:function that runs a seed",
    )
    arguments = parser.parse_args()
    if arguments.trace:
        logging.basicConfig(level=logging.INFO, format="         %(message)s", stream=sys.stdout)
        for seed in arguments.seeds:
            resolve_name(arguments.simulation)(seed, is_tracing=True)
        return 0
    start_time = time.monotonic()
    violation_count = 0
    with ProcessPoolExecutor(arguments.processes) as pool:
        for violation in pool.map(partial(try_seed, arguments.simulation), arguments.seeds, chunksize=10):
            if violation is not None:
                violation_count += 1
                print(violation, flush=True)
    print(
        f"{len(arguments.seeds)} seeds, {violation_count} violations, {time.monotonic() - start_time:.0f} s"
    )
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(main())
