"""Runs a workload with trainable client layers, and prints where its time goes as one JSON line.

    python experiments/time_breakdown/measure.py workloads/reference.toml --set training.seed=8101

See journal/decisions/where-the-time-goes.md.
"""

import json
import os
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

PHASE_STATES = {"forward": "COLLECTING_ROWS", "backward": "COLLECTING_GRADIENTS"}
PRIORITIES = ["trainer", "forward", "backward", "seal and key", "forward tail", "backward tail"]
"""Windows overlap, so each instant counts for the first of these activities that any window has."""
STATE_ACTIVITIES = {"TRAINING": "trainer", "UPDATING": "trainer"} | dict.fromkeys(
    ("UNSEALED", "SEALING", "AWAITING_KEY"), "seal and key"
)


def run_json_command(*arguments, **environment):
    command = [sys.executable, *arguments, *sys.argv[1:]]
    return json.loads(subprocess.check_output(command, env=os.environ | environment))


def read_events(directory):
    states, replies, stalls, sync_s = defaultdict(list), defaultdict(list), defaultdict(list), Counter()
    for path in directory.iterdir():
        for time_text, event, *fields in map(str.split, path.read_text().splitlines()):
            now = float(time_text)
            if event == "state":
                states[fields[0], fields[1]].append((now, fields[2]))
            elif event == "stall":
                stalls[fields[0]].append((now, now + float(fields[1])))
            elif event == "sync":
                sync_s[path.name] += now - float(fields[0])
            else:
                replies[event, fields[0], fields[1]].append((now, fields[2]))
    return states, replies, stalls, sync_s


def summarize_events(states, replies, stalls, sync_s):
    intervals, result = [], {"max_sync_s": max(sync_s.values())}
    for history in states.values():
        for (start, state), (end, _) in zip(history, history[1:], strict=False):  # noqa: RUF007
            if state in STATE_ACTIVITIES:
                intervals.append((start, end, STATE_ACTIVITIES[state]))
    for phase, state in PHASE_STATES.items():
        quantiles, latencies, tail_s = [], [], Counter()
        for (kind, *key), arrivals in replies.items():
            if kind == phase:
                start = next(time for time, name in states[tuple(key)] if name == state)
                latencies.append(np.array([time for time, _ in arrivals]) - start)
                quantiles.append(np.quantile(latencies[-1], [0.5, 0.9, 1]))
                (end, client), tail_start = arrivals[-1], start + quantiles[-1][1]
                intervals += [(start, tail_start, phase), (tail_start, end, f"{phase} tail")]
                is_stalled = any(first < end and last > tail_start for first, last in stalls[client])
                tail_s["stall" if is_stalled else "other"] += end - tail_start
        result[phase] = {
            "windows": len(quantiles),
            "median_s_to_50_90_100": np.median(quantiles, 0).tolist(),
            "max_s_to_100": np.max(quantiles),
            "request_s_50_99": np.quantile(np.concatenate(latencies), [0.5, 0.99]).tolist(),
            "tail_share_of_stalls": tail_s["stall"] / tail_s.total(),
        }
    origin = min(start for start, _, _ in intervals)
    timeline = np.full(int((max(end for _, end, _ in intervals) - origin) * 1000) + 1, len(PRIORITIES))
    for start, end, activity in intervals:
        part = timeline[int((start - origin) * 1000) : int((end - origin) * 1000)]
        np.minimum(part, PRIORITIES.index(activity), out=part)
    counts = np.bincount(timeline, minlength=len(PRIORITIES) + 1) / 1000
    return result | {"seconds": dict(zip([*PRIORITIES, "commit and idle"], counts.tolist(), strict=True))}


def main():
    with tempfile.TemporaryDirectory() as directory:
        tracing = {"GPSL_BREAKDOWN_DIRECTORY": directory, "PYTHONPATH": str(Path(__file__).resolve().parent)}
        run = run_json_command("benchmarks/measure.py", **tracing)
        result = summarize_events(*read_events(Path(directory)))
    keys = "startup_seconds", "train_seconds", "audit_passed", "cores_used", "uploaded_bytes_per_sample"
    result |= {key: run[key] for key in (*keys, "downloaded_bytes_per_sample")}
    print(json.dumps(json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 2))))


if __name__ == "__main__":
    main()
