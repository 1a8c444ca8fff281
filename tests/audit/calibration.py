"""Audits random honest runs, with and without membership changes.

`python -m tests.audit.calibration RUN_COUNT [FIRST_SEED]` prints the distribution of the family-wise p-value.
"""

import math
import sys
import tempfile
from pathlib import Path

import numpy as np

from gpsl.audit.checks.sampling_check import SamplingTests
from gpsl.ledger.layout import RowType
from tests.audit.recorded_run import RecordedRun

MAX_WINDOWS = 300


def get_label_vectors(client, indices):
    columns = [indices % 2, (indices + client) % 3 - 1.0, indices < 2, np.full(len(indices), client % 2)]
    return np.stack(columns, axis=1).astype(np.float32)


def draw_population(generator):
    """Return the sample counts, the batch size and the number of epochs."""
    match generator.integers(6):
        case 0:  # Many tiny epochs, and clients with 0 or 1 samples.
            counts, epochs = [1, *generator.integers(0, 3, generator.integers(1, 12))], 60
        case 1:  # A single client.
            counts, epochs = [generator.integers(1, 500)], 3
        case 2:  # One client with 60% of the pool.
            counts = list(generator.integers(1, 300, 8))
            counts, epochs = [*counts, sum(counts) * 3 // 2], 2
        case 3:  # Few steps.
            counts = list(generator.integers(1, 40, 20))
            return counts, max(1, sum(counts) // generator.integers(1, 4)), 1
        case 4:
            return list(generator.integers(1, 200, generator.integers(2, 8))), 1, 2
        case _:
            counts, epochs = list(np.ceil(generator.lognormal(5, 1.5, 40)).astype(int)), 1
    return counts, min(sum(counts), generator.choice([1, 2, 7, 32, 256])), epochs


def change_membership(run, generator):
    """Like a timeout or a read error, the change hits a client that the next window needs."""
    epoch, batch_size = run.state.epoch, run.training.batch_size
    if run.state.pending_epoch is None and run.state.get_remaining_samples() < batch_size:
        return
    returnable = [client for client in run.state.departures if epoch.sampler.can_readmit(client)]
    if returnable and generator.random() < 0.7:
        run.readmit_client(returnable[0])
        return
    selection = run.load_window()
    row = generator.integers(
        run.state.get_remaining_samples() if run.state.pending_epoch else len(selection.clients)
    )
    if generator.random() < 0.5:
        run.depart_client(int(selection.clients[row]), "no_contact")
    else:
        run.drop_samples(int(selection.clients[row]), [int(selection.positions[row])])


def build_honest_run(seed):
    generator = np.random.default_rng(seed)
    counts, batch_size, epochs = draw_population(generator)
    labels = (
        {"label_type": RowType("float32", (4,)), "get_labels": get_label_vectors} if seed % 3 == 0 else {}
    )
    run = RecordedRun(
        map(int, counts),
        int(batch_size),
        window_steps=int(generator.choice([1, 5, 64])),
        epochs=epochs,
        seed=seed,
        **labels,
    )
    change_probability = generator.choice([0, 0, 0.03, 0.3])
    while not run.commit_windows(1).state.is_finished and run.state.window_count < MAX_WINDOWS:
        if run.state.get_remaining_samples() < batch_size and not run.state.pending_epoch:
            run.open_epoch()
        while generator.random() < change_probability and not run.state.is_finished:
            change_membership(run, generator)
    return run


def get_family_wise_log10_p(result):
    log10_p = min(entry.log10_p for entry in result.statistics + result.absences)
    return log10_p + math.log10(SamplingTests(result.statistics, result.absences).test_count)


def main(run_count, first_seed=0):
    values = []
    for seed in range(first_seed, first_seed + run_count):
        with tempfile.TemporaryDirectory() as directory:
            result = build_honest_run(seed).audit(Path(directory))
        if not result.passed:
            print(f"seed {seed}: {[verdict.details for verdict in result.verdicts]}", flush=True)
        values.append(get_family_wise_log10_p(result))
    for level in (1, 0.1, 0.01, 1e-6):
        print(
            f"family-wise p < {level:g}: {np.sum(np.array(values) < math.log10(level))} of {run_count} runs"
        )
    print(f"smallest family-wise p: {10 ** min(values):.3g}, seed {first_seed + np.argmin(values)}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
