"""Writes the ledger and records of a large undisturbed run, for timing `gpsl audit DIR`.

Usage: `python -m tests.audit.generate_run DIR CLIENTS SAMPLES WINDOW_STEPS [MAX_STEPS]`
"""

import gc
import sys
from pathlib import Path

import numpy as np

from tests.audit.recorded_run import RecordedRun, encode_records

WINDOWS_PER_WRITE = 300


def main(directory, client_count, sample_count, window_steps, max_steps=None):
    gc.disable()
    weights = np.clip(np.random.default_rng(1).lognormal(0, 1.5, client_count), 0.03, 37)
    counts = np.maximum(1, (weights / weights.sum() * sample_count).astype(int)).tolist()
    run = RecordedRun(counts, 256, window_steps=window_steps, pipeline_depth=16, max_steps=max_steps)
    directory.mkdir(parents=True)
    run.write_files(directory)
    while not run.state.is_finished:
        for client, records in run.commit_windows(WINDOWS_PER_WRITE).records.items():
            with (run.get_run_directory(directory, client) / "samples-000000").open("ab") as file:
                file.write(encode_records(records))
        run.records.clear()
    run.write_commits(directory)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
