"""No row request has the priority of a window after the one that trains its rows."""

from random import Random

import pytest

from gpsl.ledger import commands
from gpsl.settings import WindowSchedule
from tests.simulations.cluster import model
from tests.simulations.cluster.test_frozen_runs import use_frozen_client_half  # noqa: F401
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_offline_clients import run_timetable, select_commands
from tests.simulations.cluster.worker import HashWorker


@pytest.mark.parametrize(
    ("last_start_s", "window_lengths"),
    [(20.0, [4]), (20.0, [1]), (0.0, [1, 4])],
    ids=["no schedule", "overestimated pool", "changing windows"],
)
def test_no_request_has_the_priority_of_a_window_after_the_last(monkeypatch, last_start_s, window_lengths):
    upload_rows, priorities = HashWorker.upload_rows, []

    def record_request(worker, request, link_count):
        priorities.append(request.window)
        return upload_rows(worker, request, link_count)

    monkeypatch.setattr(HashWorker, "upload_rows", record_request)
    monkeypatch.setattr(
        model,
        "choose_schedule",
        lambda *state: WindowSchedule(Random(hash(state)).choice(window_lengths), 1, False),
    )
    online_periods = [[(0.0, 1000.0)], [(0.0, 1000.0)], [(last_start_s, 1000.0)]]
    _, records = run_timetable(online_periods, batch_size=2, epochs=2, window_steps=max(window_lengths))
    window_count = len(select_commands(records, commands.CommitWindow))
    assert max(priorities) <= window_count + 1  # The estimate includes the samples of a boundary step.
