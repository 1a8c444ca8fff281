"""Reads runs from standard input; prints mean accuracies and their differences from 1 x 1, in points."""

import json
import sys
from collections import defaultdict
from statistics import mean

SYNCHRONOUS = (1, 1)
GATE_POINTS = -0.5


def main() -> None:
    problems = defaultdict(lambda: defaultdict(dict))
    for run in map(json.loads, sys.stdin):
        problem = (run["task"], run["optimizer"], run["learning_rate"] or 0, run["steps"])
        pipeline = tuple(run["pipeline"])
        if run.get("client_momentum") is not None:
            pipeline += (f"momentum={run['client_momentum']}",)
        if run.get("recipe"):
            pipeline += ("recipe",)
        problems[problem][SYNCHRONOUS if pipeline[:2] == SYNCHRONOUS else pipeline][run["seed"]] = run
    for (task, optimizer, learning_rate, steps), pipelines in sorted(problems.items()):
        print(f"{task}, {optimizer} at {learning_rate or 'the default rate'}, {steps} steps")
        baseline = pipelines.get(SYNCHRONOUS, {})
        for pipeline, runs in sorted(pipelines.items()):
            seeds = runs.keys() & baseline.keys()
            if not seeds:
                continue
            line = f"  {','.join(map(str, pipeline)):28} seeds={len(seeds)}"
            for metric in ("accuracy", "small_client_accuracy"):
                if metric in runs[min(seeds)]:
                    value = 100 * mean(runs[seed][metric] for seed in seeds)
                    difference = value - 100 * mean(baseline[seed][metric] for seed in seeds)
                    line += f"  {value:.2f} ({difference:+.2f}){' FAIL' if difference < GATE_POINTS else ''}"
            print(line)


if __name__ == "__main__":
    main()
