"""Runs `gpsl simulate` as a user does, and finds the processes that it started."""

import contextlib
import json
import os
import subprocess
import sys
import time
import uuid
from pathlib import Path

import safetensors.torch

from gpsl.audit.ledger_file import read_ledger
from tests.end_to_end.cluster import BATCH_SIZE, POLL_INTERVAL_S, SAMPLE_COUNTS, WAIT_TIMEOUT_S, read_run
from tests.end_to_end.replica_clock import ReplicaClock
from tests.training.tasks import TASK_NAME

REPOSITORY_ROOT = Path(__file__).parents[2]
COMMAND_TIMEOUT_S = 300


def wait_until(predicate):
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(POLL_INTERVAL_S)


def find_processes(environment_entry):
    """Return the ids of the live processes that have `environment_entry`, which is `NAME=value`."""
    process_ids = []
    for path in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            if environment_entry.encode() in path.read_bytes().split(b"\0"):
                process_ids.append(int(path.parent.name))
    return process_ids


class Simulation:
    def __init__(self, directory, faults=(), off_periods=(), **tables):
        """`faults` holds tuples of at_step, action, target and optionally duration_s."""
        defaults = {
            "training": {"task": TASK_NAME, "batch_size": BATCH_SIZE, "window_steps": 2, "pipeline_depth": 2},
            "cluster": {"replicas": 1},
            "population": {"sample_counts": SAMPLE_COUNTS},
        }
        sections = [
            (f"[{name}]", defaults.get(name, {}) | tables.get(name, {})) for name in defaults | tables
        ]
        keys = ("at_step", "action", "target", "duration_s")
        sections += [("[[faults]]", dict(zip(keys, fault, strict=False))) for fault in faults]
        sections += [("[[off_periods]]", table) for table in off_periods]
        self.workload_path, self.output_directory = directory / "workload.toml", directory / "output"
        self.workload_path.write_text(
            "".join(
                header
                + "\n"
                + "".join(
                    f"{key} = {json.dumps(value)}\n" for key, value in table.items() if value is not None
                )
                for header, table in sections
            )
        )
        self.main_module = "gpsl"
        self._marker = uuid.uuid4().hex

    def allow_timeouts(self, no_contact):
        """Before the start, apply `ReplicaClock.allow_timeouts` to the whole run."""
        self.main_module = "tests.end_to_end.clocked_cluster"
        ReplicaClock(self.output_directory).allow_timeouts(no_contact)

    @contextlib.contextmanager
    def start(self, *overrides):
        arguments = [self.workload_path, "--output-dir", self.output_directory, "--hosts", "1"]
        arguments += [f"--set={override}" for override in overrides]
        with subprocess.Popen(
            [sys.executable, "-m", self.main_module, "simulate", *arguments],
            cwd=REPOSITORY_ROOT,
            env=os.environ | {"GPSL_TEST_MARKER": self._marker},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
        ) as process:
            try:
                yield process
            finally:
                process.kill()

    def list_processes(self):
        return find_processes(f"GPSL_TEST_MARKER={self._marker}")

    def wait_for_exit(self, process, expected_code, timeout_s=COMMAND_TIMEOUT_S):
        """Return the output. Assert that it has no traceback, and that no process is left."""
        output, _ = process.communicate(timeout=timeout_s)
        assert process.returncode == expected_code, output
        assert "Traceback" not in output, output
        assert not self.list_processes()
        return output

    def run_to_error(self, *overrides):
        """Return the error message, which is the last line."""
        with self.start(*overrides) as process:
            last_line = self.wait_for_exit(process, 1, WAIT_TIMEOUT_S).splitlines()[-1]
        assert last_line.startswith("error: ") and len(last_line) < 800, last_line
        return last_line

    def run_to_end(self, timeout_s=COMMAND_TIMEOUT_S):
        """Return the summary and the `RunResult`."""
        with self.start() as process:
            self.output = self.wait_for_exit(process, 0, timeout_s)
        directory = self.output_directory
        summary = json.loads((directory / "summary.json").read_text())
        assert summary["audit_passed"]
        weights = safetensors.torch.load_file(directory / "model.safetensors")
        entries, run_id = list(read_ledger(directory / "ledger")), bytes.fromhex(summary["run_id"])
        return summary, read_run(entries, directory / "records", run_id, weights)
