"""A run whose timeouts last a day ends through the commands that its status names."""

from collections import Counter

import pytest

from gpsl.replica.coordinator.operator import remedies
from tests.simulations.cluster.remedies import run_with_remedies
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.consensus.checker import LivenessViolation


@pytest.mark.parametrize("seeds", [range(12), pytest.param(range(12, 100), marks=pytest.mark.slow)])
def test_run_ends_or_its_status_names_a_command_that_ends_it(seeds):
    coverage = sum((run_with_remedies(seed).coverage for seed in seeds), Counter())
    assert any(name.startswith("remedies: gpsl run accept-loss") for name in coverage)


def test_simulation_notices_a_wait_without_a_remedy(monkeypatch):
    monkeypatch.setattr(remedies, "MIN_WAIT_S", float("inf"))
    with pytest.raises(LivenessViolation):
        for seed in range(12):
            run_with_remedies(seed)
