"""Runs `gpsl simulate` and prints one JSON line: its summary, peak memory, and CPU use by kind of process.

    python benchmarks/measure.py workloads/lan.toml --set training.max_steps=20000

Arguments other than `--output-dir` go to `gpsl simulate`. Memory is what the kernel cannot reclaim: anonymous
pages, page tables, and each memory file once. CPU use is in cores, averaged over training.

The steady state lasts from commit number `pipeline_depth` to the request of the last window, so the pipeline
neither fills nor drains in it. Commits come in bursts, so its rate is a least-squares slope.
"""

import argparse
import contextlib
import itertools
import json
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import psutil

from gpsl.audit.ledger_file import read_ledger
from gpsl.ledger.commands import CommitWindow, RecordActivity, SealWindow, StartRun, decode_record

SAMPLE_INTERVAL_S = 2.0
SUMMARY_KEYS = """
    committed_steps startup_seconds train_seconds steps_per_second max_staleness_steps max_commit_gap_seconds
    run_seconds dropped_samples
    failover_gap_seconds leader_changes accuracy small_client_accuracy centralized_accuracy
    centralized_small_client_accuracy audit_passed audit_seconds cores
"""


class Sample(NamedTuple):
    time: float
    cpu_times: dict
    memory_bytes: dict

    @property
    def leader_bytes(self):
        return max((size for replica, size in self.memory_bytes.items() if replica), default=0)


def read_process_kind(process):
    """Return the kind of a gpsl child, and the id of the replica process that it belongs to, if any."""
    command = process.cmdline()
    kind = (
        command[command.index("gpsl.processes") + 1].split("-")[0]
        if "gpsl.processes" in command
        else "launcher"
    )
    return kind, {"replica": process.pid, "host": None, "launcher": None}.get(kind, process.ppid())


def read_memory(process):
    """Return the bytes of the process's private memory by its id, and of its memory files by their inodes."""
    directory = Path(f"/proc/{process.pid}")
    sizes_kib = re.findall(r"(?:RssAnon|VmPTE):\s+(\d+)", (directory / "status").read_text())
    memory = {("process", process.pid): sum(map(int, sizes_kib)) << 10}
    for path in (directory / "fd").iterdir():
        with contextlib.suppress(OSError):
            if str(path.readlink()).startswith("/memfd:"):
                status = path.stat()
                memory["file", status.st_ino] = status.st_blocks * 512
    return memory


def sample_processes(launcher):
    """Return each process's kind, CPU seconds and replica by its id, and the memory in bytes by replica."""
    cpu_times, memory = {}, defaultdict(dict)
    with contextlib.suppress(psutil.Error):
        for process in (launcher, *launcher.children(recursive=True)):
            with contextlib.suppress(psutil.Error, OSError):
                kind, replica = read_process_kind(process)
                cpu_times[process.pid] = kind, sum(process.cpu_times()[:2]), replica
                memory[replica] |= read_memory(process)
    return Sample(time.time(), cpu_times, {replica: sum(sizes.values()) for replica, sizes in memory.items()})


def read_commands(directory, kind):
    """Return the time and the command of each record of type `kind`."""
    records = (decode_record(entry.payload) for entry in read_ledger(directory / "ledger") if entry.payload)
    return [(record.time, record.command) for record in records if isinstance(record.command, kind)]


def summarize_traffic(directory, step_count):
    """Return the bytes of all clients' sessions, after compression and before encryption."""
    sample_count = step_count * read_commands(directory, StartRun)[-1][1].settings.training.batch_size
    records = read_commands(directory, RecordActivity)
    activities = [activity for _, record in records for activity in record.activities.values()]
    return {
        f"{key}_per_sample": sum(getattr(activity, key) for activity in activities) // sample_count
        for key in ("uploaded_bytes", "downloaded_bytes")
    }


def count_cores(samples, replica=None):
    """Return the mean cores in use between the first and the last of `samples`, by kind of process."""
    cores = defaultdict(float)
    if len(samples) > 1:
        first, last = samples[0], samples[-1]
        for process_id in first.cpu_times.keys() & last.cpu_times.keys():
            kind, cpu_s, owner = last.cpu_times[process_id]
            if replica in (None, owner):
                cores[kind] += (cpu_s - first.cpu_times[process_id][1]) / (last.time - first.time)
    return dict(cores)


def summarize_samples(history, commits):
    training = [sample for sample in history if commits[0][1].requested_at <= sample.time <= commits[-1][0]]
    return {
        "peak_mib": max(sum(sample.memory_bytes.values()) for sample in history) >> 20,
        "leader_peak_mib": max(sample.leader_bytes for sample in history) >> 20,
        "leader_mib_by_quarter": [
            training[(len(training) - 1) * q // 4].leader_bytes >> 20 for q in range(1, 5) if training
        ],
        "cores_used": count_cores(training),
    }


def summarize_steady_state(history, commits, depth):
    step_counts = itertools.accumulate(window.step_count for _, window in commits)
    points = [(commit_time, steps) for (commit_time, _), steps in zip(commits, step_counts, strict=True)]
    points = points[depth - 1 : -depth]
    if len(points) <= 2 * depth:
        return {}
    rate = statistics.linear_regression(*zip(*points, strict=True)).slope
    samples = [sample for sample in history if points[0][0] <= sample.time <= points[-1][0]]
    cores = count_cores(samples)
    replicas = {replica for sample in samples for replica in sample.memory_bytes if replica}
    replica_cores = (count_cores(samples, replica) for replica in replicas)
    leader_cores = max(replica_cores, key=lambda counts: sum(counts.values()), default={})
    return {
        "steady_cpu_ms_per_step": {kind: 1000 * count / rate for kind, count in cores.items()},
        "leader_cpu_ms_per_step": {kind: 1000 * count / rate for kind, count in leader_cores.items()},
        "steady_seconds": points[-1][0] - points[0][0],
        "steady_steps_per_second": rate,
    }


def summarize_exact_step(commits, seals):
    """Return the median times from a request to its seal's and its commit's proposal, and to the next one."""
    sealed_at = {seal.window_index: seal_time for seal_time, seal in seals}
    rows = [
        [end - commit.requested_at for end in (sealed_at[commit.window], commit_time, following.requested_at)]
        for (commit_time, commit), (_, following) in itertools.pairwise(commits)
        if commit.window in sealed_at
    ]
    columns = zip(("seal", "commit", "next_request"), zip(*rows, strict=True), strict=False)
    return {"median_ms_until": {name: 1000 * statistics.median(column) for name, column in columns}}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--output-dir", type=Path, help="keep the run here; default: a temporary directory")
    options, arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.output_dir or Path(temporary_directory)
        history = []
        command = [sys.executable, "-m", "gpsl", "simulate", *arguments, "--output-dir", str(directory)]
        launcher = psutil.Popen(command, stdout=sys.stderr)
        while launcher.poll() is None:
            history.append(sample_processes(launcher))
            time.sleep(SAMPLE_INTERVAL_S)
        if not (directory / "summary.json").exists():
            raise subprocess.CalledProcessError(launcher.returncode, command)
        summary = json.loads((directory / "summary.json").read_text())
        commits = read_commands(directory, CommitWindow)
        seals = read_commands(directory, SealWindow)
        traffic = summarize_traffic(directory, summary["committed_steps"])
    result = {key: summary[key] for key in SUMMARY_KEYS.split() if key in summary}
    result |= traffic | summarize_samples(history, commits)
    result |= summarize_steady_state(history, commits, summary["pipeline_depth"])
    if summary["pipeline_depth"] == 1:
        result |= summarize_exact_step(commits, seals)
    print(json.dumps(json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 4))))
    sys.exit(launcher.returncode)


if __name__ == "__main__":
    main()
