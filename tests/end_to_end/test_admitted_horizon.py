"""A client that was absent when the horizon was set lengthens the learning-rate horizon when it enters."""

import time

import pytest

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.ledger.transitions import apply_run_command
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.operator.continuation import compute_return_horizon
from gpsl.settings import RunSettings, TrainingSettings
from tests.end_to_end.cluster import BATCH_SIZE, SAMPLE_COUNTS, Cluster
from tests.end_to_end.command import Simulation
from tests.end_to_end.test_automatic_schedule import AUTOMATIC, SLOW_TASK
from tests.end_to_end.test_continuation import EXACT, assert_equals_plain_training, continue_run, list_rates
from tests.training.tasks import build_task

pytestmark = pytest.mark.slow


def admit_clients(cluster, clients, config, **training):
    """Start a run without `clients`, and admit them at step 5. Return `total_steps` before and after."""
    cluster.act_on_clients("kill", clients)
    try:
        cluster.start_run(config, 5, is_awaited=False, **training)
        cluster.wait_until(lambda status: status.leader.awaited_count == len(clients))
        cluster.call_leader(api.AcceptLoss(api.GuardedLoss([str(client) for client in clients])))
        first_total_steps = cluster.wait_for_pause().run.total_steps
    finally:
        cluster.act_on_clients("start", clients)
    return first_total_steps, cluster.wait_until(lambda status: not status.run.departures).run.total_steps


@pytest.mark.parametrize("clients", [[0], [0, 1, 2]], ids=["one client", "three clients"])
def test_admission_equals_plain_training_with_the_longer_schedule(cluster, clients):
    config = {"optimizer": "adamw", "scheduler": "cosine", "sample_counts": SAMPLE_COUNTS}
    first_total_steps, total_steps = admit_clients(cluster, clients, config, epochs=2, **EXACT)
    cluster.resume_run()
    result, task = cluster.finish_run(), build_task(config)
    assert len(result.list_commands(commands.AdmitClient)) == len(clients)
    assert first_total_steps < total_steps == len(result.steps)
    rates = list_rates(task, first_total_steps)[:5] + list_rates(task, total_steps)[5:]
    assert_equals_plain_training(result, task, rates)


def test_admission_during_a_trial_lengthens_the_horizon_and_keeps_the_verdict(tmp_path):
    with Cluster(tmp_path, replica_count=1) as cluster:
        first_total_steps, total_steps = admit_clients(cluster, [0], SLOW_TASK, epochs=2, **AUTOMATIC)
        assert cluster.resume_run(500).run.schedule.awaits_verdict
        cluster.resume_run()
        run = cluster.wait_until(lambda status: status.run.predecessor).run
    assert first_total_steps < total_steps
    assert run.predecessor.reason.startswith("the trial's")


@pytest.mark.parametrize("last_count", [8, 9], ids=["no boundary step", "boundary step"])
def test_entry_at_an_opening_equals_plain_training_with_the_longer_schedule(tmp_path, last_count):
    sample_counts = [160, 8, 8, 8, last_count, 96]
    config = {"optimizer": "adamw", "scheduler": "cosine", "sample_counts": sample_counts}
    tables = {"training": {"epochs": 3, **EXACT}, "population": {"sample_counts": sample_counts}}
    _, result = Simulation(tmp_path, [(2, "join", [5])], task=config, **tables).run_to_end()
    assert result.list_commands(commands.OpenEpoch)[1].extended_total_steps == len(result.steps)
    [initialization], task = result.list_commands(commands.InitializeRun), build_task(config)
    entry_step = -(-sum(sample_counts[:-1]) // BATCH_SIZE)
    rates = list_rates(task, initialization.total_steps)[:entry_step]
    assert_equals_plain_training(result, task, rates + list_rates(task, len(result.steps))[entry_step:])


def test_return_after_a_continuation_equals_plain_training_with_the_longer_schedule(cluster):
    config = {"optimizer": "adamw", "scheduler": "cosine", "sample_counts": SAMPLE_COUNTS}
    client, task = SAMPLE_COUNTS.index(max(SAMPLE_COUNTS)), build_task(config)
    first_total_steps = cluster.start_run(config, 5, **EXACT).run.total_steps
    cluster.act_on_clients("depart", [client])
    try:
        cluster.wait_until(lambda status: status.run.departures)
        cluster.call_leader(api.ChangeSettings({"training_hours": format_closed_hours(), "time_zone": "UTC"}))
        continue_run(cluster, epochs=3)
    finally:
        cluster.act_on_clients("start", [client])
    cluster.wait_until(lambda status: not status.run.departures)
    cluster.call_leader(api.ChangeSettings({"training_hours": ""}))
    result = cluster.finish_run()
    assert [command.total_steps for command in result.list_commands(commands.ReadmitClient)] == [
        len(result.steps)
    ]
    rates = list_rates(task, first_total_steps)[:5] + list_rates(task, len(result.steps))[5:]
    assert_equals_plain_training(result, task, rates)


@pytest.mark.parametrize("last_count", [8, 9], ids=["no boundary step", "boundary step"])
def test_finished_client_layers_train_in_a_share_of_the_steps_that_a_client_adds(tmp_path, last_count):
    training, population = (
        {"epochs": 2, "client_training_fraction": 0.4},
        {"sample_counts": [400, last_count, 200]},
    )
    summary, _ = Simulation(
        tmp_path, [(2, "join", [2])], training=training, population=population
    ).run_to_end()
    assert summary["client_training_fraction"] > 0.36


def test_return_adds_no_steps_for_another_departed_client():
    settings = RunSettings(TrainingSettings(batch_size=10, epochs=4))
    run = RunState(b"run", settings, 1, None, None, b"run", total_steps=80, max_sample_counts={2: 800})
    allocations = [commands.Allocation(0, 100, b"")] * 2
    apply_run_command(run, commands.OpenEpoch(0, [*allocations, None], b""), b"")
    run.departures = {
        client: commands.Departure(client, reason, 0, 0, True)
        for client, reason in ((1, "announced"), (2, "wrong_layout"))
    }
    assert compute_return_horizon(run, 1) is None
    run.total_steps = 40
    assert compute_return_horizon(run, 1) == 80


@pytest.mark.parametrize(("epochs", "total_steps", "expected"), [(4, 112, 112), (2, 41, 51)])
def test_new_limits_replace_the_horizon_of_a_pending_opening(epochs, total_steps, expected):
    run = RunState(b"run", RunSettings(TrainingSettings(epochs=2)), 1, None, None, b"run", total_steps=41)
    run.pending_epoch = commands.OpenEpoch(1, [], b"\0\0", extended_total_steps=51)
    apply_run_command(run, commands.ContinueRun(b"id", epochs, None, total_steps, 1.0, False), b"")
    assert run.pending_epoch.extended_total_steps == expected


def format_closed_hours():
    """Return training hours that exclude the next two hours."""
    hour = time.gmtime().tm_hour
    return f"{(hour + 3) % 24:02}:00-{(hour + 4) % 24:02}:00"
