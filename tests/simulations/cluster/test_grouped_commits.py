"""A frozen run without explicit windows commits groups of windows, and replicates one state at a time."""

from collections import Counter

import pytest

from gpsl.ledger.commands import CommitWindow
from gpsl.replica.coordinator.proposer import Proposer
from tests.simulations.cluster.grouped_commits import compare_with_explicit_windows, run_with_grouped_commits
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401


@pytest.mark.parametrize("run_with_faults", [run_with_grouped_commits, compare_with_explicit_windows])
def test_grouped_commits_keep_the_promises_under_faults(run_with_faults):
    coverage = sum((run_with_faults(seed).coverage for seed in range(10)), Counter())
    assert coverage["groups of several windows"] and coverage["boundary steps"]


def test_state_is_proposed_only_after_the_previous_one_has_committed(monkeypatch):
    pending_counts, propose = [], Proposer.propose

    def record_proposal(proposer, command, *arguments, **keywords):
        if isinstance(command, CommitWindow):
            pending_counts.append(proposer.proposed.run.window_count - proposer.committed.run.window_count)
        propose(proposer, command, *arguments, **keywords)

    monkeypatch.setattr(Proposer, "propose", record_proposal)
    for seed in range(10, 14):
        run_with_grouped_commits(seed)
    assert set(pending_counts) == {0}
