"""The automatic schedule on real processes: it is accurate, and faults change neither it nor the weights."""

import pytest

from tests.end_to_end.cluster import assert_same_result
from tests.end_to_end.command import Simulation

GROWING = ("DocsTask", 16_000, "the client layers finish")
RETREATING = ("RecallTask", 5000, "much to learn")
# RETREATING has about 5,000 exact steps. At 2 round trips of 20 ms each, their latency alone is 200 s.
RUN_TIMEOUT_S = 900


def run_automatically(directory, task_name, step_count, faults=(), replica_count=1):
    directory.mkdir()
    simulation = Simulation(
        directory,
        faults,
        training={
            "task": f"benchmarks.accuracy.suite_tasks:{task_name}",
            "batch_size": 64,
            "window_steps": None,
            "pipeline_depth": None,
        },
        cluster={"replicas": replica_count},
        population={"sample_counts": [step_count * count for count in (48, 12, 4)]},
        network={"round_trip_ms": 20 if faults else 0},
    )
    return simulation.run_to_end(RUN_TIMEOUT_S)


def test_example_of_the_docs_reaches_centralized_accuracy(tmp_path):
    summary, _ = run_automatically(tmp_path / "run", *GROWING[:2])
    assert summary["validation"]["accuracy"] > 0.99
    assert summary["max_staleness_steps"] == 200
    assert summary["client_training_fraction"] <= 0.91


@pytest.mark.slow
@pytest.mark.timeout(2 * RUN_TIMEOUT_S)
@pytest.mark.parametrize(("task_name", "step_count", "last_reason"), [GROWING, RETREATING])
def test_faults_at_every_change_of_the_schedule_leave_the_weights_identical(
    tmp_path, task_name, step_count, last_reason
):
    summary, expected = run_automatically(tmp_path / "undisturbed", task_name, step_count)
    schedules = summary["schedules"]
    assert last_reason in schedules[-1]["reason"]
    targets = ("leader", "all_replicas", "all")
    faults = [
        (max(1, schedule["step"]), "kill", targets[index % len(targets)], 0.2)
        for index, schedule in enumerate(schedules)
    ]
    summary, result = run_automatically(tmp_path / "disturbed", task_name, step_count, faults, 3)
    assert summary["faults_fired"] == len(faults)
    assert summary["schedules"] == schedules
    assert_same_result(result, expected)
