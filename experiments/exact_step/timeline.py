"""Runs exact steps without delays, and prints when each kind of message is sent (>) and received (<).

    python experiments/exact_step/timeline.py CLIENT_COUNT STEP_COUNT [--set section.key=value]...

A line has the median milliseconds of the first and of the last such message in a step, and their count.
"""

import bisect
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

client_count, step_count, *options = sys.argv[1:]
settings = f"""training.window_steps=1 training.pipeline_depth=1 training.max_steps={step_count}
    population.clients={client_count} population.total_samples={int(client_count) * 33333}"""
with tempfile.TemporaryDirectory() as directory:
    command = [sys.executable, "benchmarks/measure.py", "workloads/lan.toml", *options]
    command += [f"--set={setting}" for setting in settings.split()]
    variables = {"GPSL_TRACE_DIRECTORY": directory, "PYTHONPATH": str(Path(__file__).resolve().parent)}
    subprocess.run(command, env=os.environ | variables, stderr=subprocess.DEVNULL, check=True)
    events = sorted(
        (float(line.split()[0]), path.name.split("-")[0] + line.split()[1])
        for path in Path(directory).iterdir()
        for line in path.read_text().splitlines()[:-1]
    )
starts, is_step_open = [], False
for event_time, name in events:
    if name == "replica>ForwardBatch" and not is_step_open:
        starts.append(event_time)
    is_step_open = name == "replica>ForwardBatch" or (is_step_open and name != "replica>BackwardBatch")
starts = starts[len(starts) // 4 : -len(starts) // 8]
offsets_ms = defaultdict(lambda: defaultdict(list))
for event_time, name in events:
    if 0 <= (step := bisect.bisect(starts, event_time) - 1) < len(starts) - 1:
        offsets_ms[name][step].append(1000 * (event_time - starts[step]))
rows = [
    (*(statistics.median(map(select, steps.values())) for select in (min, max, len)), name)
    for name, steps in offsets_ms.items()
    if len(steps) > len(starts) / 2
]
for first_ms, last_ms, count, name in sorted(rows):
    print(f"{first_ms:.1f} {last_ms:.1f} {count:.0f} {name}")
