"""Trials fail amid the random faults. Every promise holds for the abandoned run and for its successor."""

from collections import Counter

import pytest
from msgspec.structs import replace

from gpsl.coordinator import epoch_opener, run_leader
from gpsl.coordinator.abandonment import plan_successor
from gpsl.ledger import commands
from gpsl.schedule.limits import choose_pipeline_settings
from tests.cluster_simulation.simulation import run_seed
from tests.cluster_simulation.test_liveness import disable_logging  # noqa: F401
from tests.deterministic.checker import SafetyViolation


@pytest.fixture(autouse=True)
def force_trial(monkeypatch):
    def choose_settings(training, *arguments):
        return replace(choose_pipeline_settings(training, *arguments), trial=training.trial)

    monkeypatch.setattr(epoch_opener, "choose_pipeline_settings", choose_settings)


@pytest.mark.parametrize("seeds", [range(20), pytest.param(range(20, 300), marks=pytest.mark.slow)], ids=str)
def test_random_faults_break_no_promise_of_either_run(seeds):
    coverage = Counter()
    for seed in seeds:
        try:
            coverage += run_seed(seed).coverage
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
    assert coverage["abandoned runs"] >= len(seeds) / 3 and coverage["inherited departures"]


@pytest.mark.slow
def test_successor_that_forgets_the_departures_is_detected(monkeypatch):
    def plan_without_departures(run, reason):
        start = plan_successor(run, reason)
        membership = commands.DepartClients([]), *start.predecessor.membership[1:]
        return replace(start, predecessor=replace(start.predecessor, membership=membership))

    monkeypatch.setattr(run_leader, "plan_successor", plan_without_departures)
    with pytest.raises(SafetyViolation, match=r"dropped client . is a member"):
        for seed in range(300):
            try:
                run_seed(seed)
            except SafetyViolation as violation:
                if "reports RunStatus" not in str(violation):  # In some seeds, the status shows it first.
                    raise
