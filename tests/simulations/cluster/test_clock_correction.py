from dataclasses import replace

from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.replica import ReplicaApplication
from tests.simulations.cluster.test_liveness import SCENARIO, run_with_fault


def test_training_hours_follow_a_correction_of_the_clock(monkeypatch):
    def set_clock_to_noon(simulation, _):
        offset = 12 * 3600 - simulation.cluster.scheduler.now
        monkeypatch.setattr(ReplicaApplication, "get_wall_time", lambda replica: replica.get_time() + offset)

    cluster = ClusterSettings(training_hours="12:00:50-11:00", time_zone="UTC")
    scenario = replace(
        SCENARIO, runs=[RunSettings(TrainingSettings(batch_size=2, automatic_schedule=True), cluster)]
    )
    gap_s, election_count = run_with_fault(set_clock_to_noon, scenario=scenario)
    assert 48 < gap_s < 55 and election_count == 0
