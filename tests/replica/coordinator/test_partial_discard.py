"""An operator's drop discards no sealed window before the first one that needs the client."""

from unittest.mock import Mock

import pytest

from gpsl.ledger import commands
from gpsl.ledger.transitions import apply_run_command
from gpsl.replica.coordinator.operator.operations import _discard_sealed_windows
from tests.replica.coordinator.test_pipeline import Leader


@pytest.mark.parametrize(("client", "kept_count"), [(0, 0), (2, 2), (3, 4)])
def test_earlier_windows_stay_sealed(client, kept_count):
    run = Leader(depth=4, slots=[0, 1, 0, 1, 0, 2, 0, 1, 3, *[0, 1] * 20]).run
    for index in range(4):
        apply_run_command(run, commands.SealWindow(index, 1, 1, b"", b""), b"")
    proposer = Mock(
        proposed=Mock(run=run), propose=lambda command, operator: apply_run_command(run, command, b"")
    )
    _discard_sealed_windows([client], "operator", proposer, None)
    assert (len(run.sealed_windows), run.discarded_sample_count) == (kept_count, 2 * (4 - kept_count))
