"""The time, the longest commit gap and the uploaded bytes of one run with each kind of event.

`python -m benchmarks.event_cost [EVENT]...` from the repository root. The uplinks of the large clients bound
the run, as with X-rays. `PYTHONPATH` can select another release.
"""

import itertools
import json
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from gpsl.audit.ledger_file import read_ledger
from gpsl.ledger.commands import CommitWindow, RecordActivity, decode_record

WORKLOAD = f"""
[training]
task = "benchmarks.event_task:EventTask"
max_steps = 400
window_steps = 4
pipeline_depth = 8
client_training_fraction = 1

[population]
sample_counts = {[120_000] * 8 + [60_000] * 16 + [20_000] * 16}

[network]
round_trip_ms = [10, 80]
bandwidth_mbit_s = 20
"""
FAULT = '[[faults]]\nat_step = {}\naction = "{}"\ntarget = [{}]\n'
EVENTS = {
    "none": "",
    "unreadable": "[task]\nunreadable_fraction = 0.0001\n",
    "outage": FAULT.format(100, "kill", 30) + "duration_s = 90\n",
    "departure": "[cluster]\ndeparture_timeout_s = 12\n" + FAULT.format(100, "kill", 30),
    "return": "[cluster]\ndeparture_timeout_s = 12\n" + FAULT.format(100, "kill", 30) + "duration_s = 30\n",
}
EVENT_COMMANDS = ("DropSamples", "DepartClients", "ReadmitClient")


def measure_event_gaps(records: list) -> dict[str, float]:
    """Return the longest interval between two commits that contains each kind of entry, in seconds."""
    commit_indices = [
        index for index, record in enumerate(records) if isinstance(record.command, CommitWindow)
    ]
    gaps_s = {}
    for start, stop in itertools.pairwise(commit_indices):
        for name in {type(record.command).__name__ for record in records[start:stop]} & set(EVENT_COMMANDS):
            gaps_s[name] = max(gaps_s.get(name, 0.0), records[stop].time - records[start].time)
    return gaps_s


def measure_event(event: str) -> dict:
    with tempfile.TemporaryDirectory() as name:
        workload_path, output_directory = Path(name) / "workload.toml", Path(name) / "output"
        workload_path.write_text(WORKLOAD + EVENTS[event])
        command = [sys.executable, "-m", "gpsl", "simulate", workload_path, "--output-dir", output_directory]
        subprocess.run(command, check=True, stdout=sys.stderr)
        summary = json.loads((output_directory / "summary.json").read_text())
        records = [decode_record(e.payload) for e in read_ledger(output_directory / "ledger") if e.payload]
    activities = [r.command.activities for r in records if isinstance(r.command, RecordActivity)]
    return {
        "event": event,
        "entries": Counter(entry["event"] for entry in summary["membership_events"]),
        **{key: summary[key] for key in ("train_seconds", "max_commit_gap_seconds", "dropped_samples")},
        "gap_seconds": measure_event_gaps(records),
        "uploaded_bytes": sum(
            entry.uploaded_bytes for by_client in activities for entry in by_client.values()
        ),
    }


if __name__ == "__main__":
    for event in sys.argv[1:] or EVENTS:
        print(json.dumps(measure_event(event)), flush=True)
