"""Plots committed steps against time for finished simulations (`pip install matplotlib`).

python benchmarks/plot_progress.py docs/performance.png "seed 1=runs/a" "seed 2=runs/b"
"""

import argparse
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

from gpsl.audit.ledger_file import read_ledger
from gpsl.ledger.commands import CommitWindow, decode_record


def read_progress(directory: Path) -> tuple[np.ndarray, np.ndarray]:
    """Return the seconds since the first request, and the committed steps, of each window."""
    records = (decode_record(entry.payload) for entry in read_ledger(directory / "ledger") if entry.payload)
    windows = [record for record in records if isinstance(record.command, CommitWindow)]
    times = np.array([window.time for window in windows]) - windows[0].command.requested_at
    return times, np.cumsum([window.command.step_count for window in windows])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output", type=Path)
    parser.add_argument("runs", nargs="+", metavar="LABEL=DIR")
    arguments = parser.parse_args()
    figure, axes = plt.subplots(figsize=(8, 4), layout="constrained")
    for label, _, directory in (run.partition("=") for run in arguments.runs):
        axes.step(*read_progress(Path(directory)), where="post", label=label)
    axes.set(xlabel="Seconds since the first request", ylabel="Committed steps", xlim=0, ylim=0)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False)
    figure.savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()
