"""Reads runs from standard input; prints each setting's mean difference from 1 x 1 and its standard error.

Differences are in points, between runs with the same seed.
"""

import json
import math
import sys
from collections import defaultdict
from statistics import mean, stdev

SYNCHRONOUS = (1, 1)
GATE_POINTS = -0.5


def format_metric(metric: str, pairs: list[tuple[dict, dict]]) -> str:
    differences = [100 * (run[metric] - baseline[metric]) for run, baseline in pairs]
    standard_error = stdev(differences) / math.sqrt(len(pairs)) if len(pairs) > 1 else math.nan
    accuracy = 100 * mean(run[metric] for run, _ in pairs)
    verdict = " FAIL" if mean(differences) < GATE_POINTS else ""
    return f"{accuracy:.2f} ({mean(differences):+.2f} ± {standard_error:.2f}){verdict}"


def main() -> None:
    problems = defaultdict(lambda: defaultdict(dict))
    for run in map(json.loads, sys.stdin):
        problem = (run["task"], run["optimizer"], run["learning_rate"] or 0, run["steps"])
        pipeline = tuple(run["pipeline"])
        setting = ",".join(map(str, pipeline)) + "".join(
            f" {key}={run[key]}"
            for key in ("client_momentum", "clip_ratio", "variant")
            if run.get(key) is not None
        )
        setting += " recipe" if run.get("recipe") else ""
        problems[problem][SYNCHRONOUS if pipeline[:2] == SYNCHRONOUS else setting][run["seed"]] = run
    for (task, optimizer, learning_rate, steps), settings in sorted(problems.items()):
        print(f"{task}, {optimizer} at {learning_rate or 'the default rate'}, {steps} steps")
        baselines = settings.pop(SYNCHRONOUS, {})
        for setting, runs in sorted(settings.items()):
            if pairs := [(run, baselines[seed]) for seed, run in runs.items() if seed in baselines]:
                metrics = [name for name in ("accuracy", "small_client_accuracy") if name in pairs[0][0]]
                print(f"  {setting:32} seeds={len(pairs)}", *(format_metric(name, pairs) for name in metrics))


if __name__ == "__main__":
    main()
