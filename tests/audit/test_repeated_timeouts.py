"""A client times out only when a window has one of its slots. That is no bias of the draws."""

import numpy as np
import pytest

from gpsl.audit.run import format_audit
from gpsl.sampling.draws import draw_block
from tests.audit.recorded_run import RecordedRun
from tests.audit.test_promises import assert_violation


def run_with_defective_clients(sample_counts, batch_size, **options):
    """All clients but the first two depart whenever the next window awaits them."""
    run = RecordedRun(sample_counts, batch_size, window_steps=1, epochs=150, **options)
    state, boundary_failures = run.state, set()
    while not state.is_finished:
        if state.pending_epoch is None and state.get_remaining_samples() < batch_size:
            run.open_epoch(boundary_failures)
        selection = state.select_boundary_samples() if state.pending_epoch else run.select_samples(batch_size)
        clients = set(selection.clients.tolist()) - {0, 1}
        boundary_failures = boundary_failures | clients if clients and state.pending_epoch else set()
        for client in clients:
            run.depart_client(client, "no_progress")
        run.commit_windows(int(not clients))
    return run


@pytest.mark.parametrize(
    ("sample_counts", "batch_size"),
    [([40, 40, 1], 8), ([40, 40, 3, 6], 8), ([400, 301, 20], 64)],
    ids=["one client", "two clients", "in heads"],
)
def test_timeout_in_each_epoch_passes(tmp_path, sample_counts, batch_size):
    result = run_with_defective_clients(sample_counts, batch_size).audit(tmp_path)
    assert result.passed, format_audit(result)
    assert min(min(entry.mean_log10_p, entry.variance_log10_p) for entry in result.statistics) > -1


def test_draws_that_postpone_the_defective_client_fail(tmp_path):
    def draw_client_last(*arguments):
        slots = draw_block(*arguments)
        return slots[np.argsort(slots == 2, kind="stable")]

    result = run_with_defective_clients([40, 40, 3], 8, draw=draw_client_last).audit(tmp_path)
    assert_violation(result, "P5", "client 'clinic-2'")
