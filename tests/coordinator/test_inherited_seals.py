"""The windows that release 0.3.0 may have summed are sealed after an upgrade."""

from unittest.mock import Mock

import pytest

from gpsl.coordinator.inherited_seals import seal_inherited_windows
from gpsl.coordinator.seals import Seals
from gpsl.ledger.commands import Build, SealWindow, SkipBackward
from tests.coordinator.test_pipeline import Leader


@pytest.mark.parametrize(
    ("release", "client", "gradient_window_count", "sealed_count"),
    [("0.3.0", 0, 0, 0), ("0.3.0", 0, 1, 1), ("0.3.0", 2, 0, 2), ("0.3.0", 0, 4, 4), ("0.4.0", 0, 4, 0)],
)
def test_windows_stay_sealed_unless_they_lack_a_gradient(
    release, client, gradient_window_count, sealed_count
):
    run = Leader(depth=4, slots=[0, 1, 0, 1, 0, 2, *[0, 1] * 20]).run
    run.build = Build(release, "", "", True, "cpu")
    proposer = Mock(proposed=Mock(run=run), propose=lambda command: run.apply_command(command, b""))
    seal_inherited_windows(proposer)
    seals = Seals(run, proposer, Mock())
    seals.add_gradient_history(client, gradient_window_count)
    assert seals.unseal_windows() and len(run.sealed_windows) == sealed_count
    assert run.matches_seal(SealWindow(0, 7, 1, b"inputs", b"gradients"))


@pytest.mark.xfail(strict=True, reason="a stored SkipBackward still applies to its uncommitted windows")
def test_no_window_is_planned_without_its_backward_phase_after_an_upgrade():
    run = Leader(depth=4).run
    run.build = Build("0.3.0", "", "", True, "cpu")
    run.apply_command(SkipBackward(windows=[0, 1]), b"")
    seal_inherited_windows(
        Mock(proposed=Mock(run=run), propose=lambda command: run.apply_command(command, b""))
    )
    assert all(window.trains_client for window in run.planned_windows)
