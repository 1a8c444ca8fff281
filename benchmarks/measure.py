"""Runs `gpsl simulate` and prints one JSON line: its summary, peak memory, and CPU use by kind of process.

    python benchmarks/measure.py workloads/lan.toml --set training.max_steps=20000

Arguments other than `--output-dir` go to `gpsl simulate`. Memory is the proportional set size, which counts a
shared page once. CPU use is in cores, averaged over training.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil

SAMPLE_INTERVAL_S = 2.0
SUMMARY_KEYS = """
    committed_steps startup_seconds train_seconds steps_per_second max_staleness_steps max_commit_gap_seconds
    failover_gap_seconds leader_changes accuracy small_client_accuracy centralized_accuracy
    centralized_small_client_accuracy audit_passed audit_seconds cores
"""


def read_process_kind(process):
    """Return the kind of a gpsl child, and the id of the replica process that it belongs to, if any."""
    command = process.cmdline()
    kind = (
        command[command.index("gpsl.processes") + 1].split("-")[0]
        if "gpsl.processes" in command
        else "launcher"
    )
    return kind, {"replica": process.pid, "host": None, "launcher": None}.get(kind, process.ppid())


def sample_processes(launcher):
    """Return each process's kind, replica, CPU seconds and memory, by process id."""
    samples = {}
    with contextlib.suppress(psutil.Error):
        for process in (launcher, *launcher.children(recursive=True)):
            with contextlib.suppress(psutil.Error):
                cpu_s = sum(process.cpu_times()[:2])
                samples[process.pid] = (*read_process_kind(process), cpu_s, process.memory_full_info().pss)
    return samples


def summarize_samples(history, summary):
    total_bytes, replica_bytes = [], []
    for _, samples in history:
        by_replica = Counter()
        for _, replica, _, memory_bytes in samples.values():
            by_replica[replica] += memory_bytes
        total_bytes.append(by_replica.total())
        replica_bytes.append(max((size for replica, size in by_replica.items() if replica), default=0))
    start_s = summary["startup_seconds"]
    training = [
        index for index, (at, _) in enumerate(history) if 0 <= at - start_s <= summary["train_seconds"]
    ]
    cores = defaultdict(float)
    if len(training) > 1:
        (first_at, first), (last_at, last) = history[training[0]], history[training[-1]]
        for process_id in first.keys() & last.keys():
            cores[last[process_id][0]] += (last[process_id][2] - first[process_id][2]) / (last_at - first_at)
    return {
        "peak_mib": max(total_bytes) >> 20,
        "leader_peak_mib": max(replica_bytes) >> 20,
        "leader_mib_by_quarter": [
            replica_bytes[training[(len(training) - 1) * q // 4]] >> 20 for q in range(1, 5) if training
        ],
        "cores_used": dict(cores),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--output-dir", type=Path, help="keep the run here; default: a temporary directory")
    options, arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.output_dir or Path(temporary_directory)
        started_at, history = time.monotonic(), []
        command = [sys.executable, "-m", "gpsl", "simulate", *arguments, "--output-dir", str(directory)]
        launcher = psutil.Popen(command, stdout=sys.stderr)
        while launcher.poll() is None:
            history.append((time.monotonic() - started_at, sample_processes(launcher)))
            time.sleep(SAMPLE_INTERVAL_S)
        if not (directory / "summary.json").exists():
            raise subprocess.CalledProcessError(launcher.returncode, command)
        summary = json.loads((directory / "summary.json").read_text())
    result = {key: summary[key] for key in SUMMARY_KEYS.split() if key in summary} | summarize_samples(
        history, summary
    )
    print(json.dumps(json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 4))))
    sys.exit(launcher.returncode)


if __name__ == "__main__":
    main()
