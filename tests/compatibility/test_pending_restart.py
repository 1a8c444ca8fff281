"""When a trial of release 0.2.0 failed, the client half restarted at once, and the server half later."""

import pytest
from torch import optim

from gpsl.errors import TaskError
from gpsl.settings import PipelineSettings
from tests.compatibility.test_stored_schedules import EXACT_STATE
from tests.replica.trainer.test_client_update import build_updater


def test_pending_restart_is_refused_with_the_upgrade_step():
    _, updater = build_updater(optim.Adam, PipelineSettings(), 100)
    with pytest.raises(TaskError, match="--initial-weights"):
        updater.load_state(EXACT_STATE | {"initial_state": b"state"})
