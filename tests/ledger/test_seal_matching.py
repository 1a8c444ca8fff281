"""A sealed window is repeated only with the activation gradients of its seal."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.ledger.transitions import apply_run_command
from gpsl.ledger.transitions.control import continue_run
from gpsl.replica.messages.window_buffer import WindowBuffer
from gpsl.settings import RunSettings
from tests.ledger.test_row_identity import BUILD

BATCH_SIZE, STEP_COUNT = 2, 3


def build_seal(changed_row=None, step_count=STEP_COUNT):
    gradients = np.zeros((BATCH_SIZE * step_count, 4), np.uint8)
    if changed_row is not None:
        gradients[changed_row] = 1
    checksum = WindowBuffer.compute_gradient_checksum(
        SimpleNamespace(activation_gradients=gradients), BATCH_SIZE
    )
    return commands.SealWindow(0, 1, STEP_COUNT, b"inputs", checksum)


def seal_run(seal):
    return RunState(b"run", RunSettings(), 1, None, None, b"", build=BUILD, sealed_windows=[seal])


@pytest.mark.parametrize("changed_row", [None, *range(BATCH_SIZE * STEP_COUNT)])
def test_every_row_of_every_step_is_compared(changed_row):
    assert seal_run(build_seal()).matches_seal(build_seal(changed_row)) == (changed_row is None)


@pytest.mark.parametrize(
    ("build_fields", "is_changed"), [({"task_digest": "b"}, True), ({"release": "9.0.0"}, False)]
)
def test_only_other_code_changes_the_task_of_a_seal(build_fields, is_changed):
    run = seal_run(seal := build_seal())
    apply_run_command(run, commands.RecordBuild(0, 0, replace(BUILD, **build_fields)), b"")
    assert run.has_changed_task_since(seal) == is_changed
    assert not run.has_changed_task_since(replace(seal, window_index=1))


@pytest.mark.parametrize("is_same_window", [False, True])
def test_rate_change_concerns_only_the_windows_that_were_sealed_before_it(is_same_window):
    run = seal_run(seal := build_seal())
    continuation = commands.ContinueRun(b"", 1, None, 10, 0.5, False)
    continue_run(run, continuation)
    assert run.has_changed_task_since(seal)
    if not is_same_window:
        run.window_count, run.sealed_windows = 1, [seal := replace(seal, window_index=1)]
    continue_run(run, continuation)
    assert run.has_changed_task_since(seal) == is_same_window
