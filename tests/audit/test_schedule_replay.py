"""The audit and the report of a run whose schedule changes."""

import msgspec
import pytest

from gpsl.audit.report.page import render_report
from gpsl.audit.run import audit_entries
from gpsl.settings import WindowSchedule
from tests.audit.recorded_run import compute_digest
from tests.audit.test_promises import assert_violation, start_run


@pytest.fixture
def run():
    """Windows 0 to 3 have 4 steps, and 4 to 7 have 2. The 56 later steps have no backward phase."""
    run = start_run(window_steps=4, pipeline_depth=2, max_steps=80)
    run.schedules = {2: WindowSchedule(2, 4, reason="<deeper>"), 4: WindowSchedule(8, 1, trains_client=False)}
    return run.commit_windows()


def test_replay_states_the_staleness_that_was_reached(run, tmp_path):
    run.write_files(tmp_path)
    result, history = audit_entries(run.entries, tmp_path / "records", None)
    assert result.passed
    replay = history.schedule
    assert list(replay.weights_versions[:10]) == [0, 0, 1, 2, 3, 3, 3, 4, 8, 9]
    assert (replay.max_staleness_steps, replay.client_training_fraction) == (10, 24 / 80)
    assert [change.step for change in replay.changes] == [0, 12, 18]
    page = render_report(result, history)
    assert "trained in 30.0% of the steps" in page and "&lt;deeper&gt;" in page


@pytest.mark.parametrize(
    ("window", "version", "text"), [(5, 4, "instead of version 3"), (99, 4, "before the window was planned")]
)
def test_weights_other_than_the_planned_ones_fail(run, tmp_path, window, version, text):
    changes = {"window": window, "weights_version": version, "weights_digest": compute_digest(version)}
    run.records[0].append(msgspec.structs.replace(run.records[0][5], attempt=0, **changes))
    assert_violation(run.audit(tmp_path), "P3", text)
