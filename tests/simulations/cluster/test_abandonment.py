"""Trials pass or fail amid random faults. Every promise holds for an abandoned run and for its successor."""

from collections import Counter

import pytest
from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.replica.coordinator import trainer_replies
from gpsl.replica.coordinator.abandonment import plan_successor
from tests.simulations.cluster.simulation import run_seed
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.consensus.checker import SafetyViolation


@pytest.mark.parametrize("seeds", [range(20), pytest.param(range(20, 300), marks=pytest.mark.slow)], ids=str)
def test_random_faults_break_no_promise_of_either_run(seeds):
    coverage = Counter()
    for seed in seeds:
        try:
            coverage += run_seed(seed, has_trials=True).coverage
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
    assert coverage["abandoned runs"] >= len(seeds) / 3 and coverage["inherited departures"]
    for outcome in ("passed", "failed", "diverged", "exhausted"):
        assert coverage[f"trials: {outcome}"], outcome


@pytest.mark.slow
def test_successor_that_forgets_the_departures_is_detected(monkeypatch):
    def plan_without_departures(run, reason):
        start = plan_successor(run, reason)
        membership = commands.DepartClients([]), *start.predecessor.membership[1:]
        return replace(start, predecessor=replace(start.predecessor, membership=membership))

    monkeypatch.setattr(trainer_replies, "plan_successor", plan_without_departures)
    with pytest.raises(SafetyViolation, match=r"dropped client . is a member"):
        for seed in range(300):
            try:
                run_seed(seed, has_trials=True)
            except SafetyViolation as violation:
                if "reports RunStatus" not in str(violation):  # In some seeds, the status shows it first.
                    raise
