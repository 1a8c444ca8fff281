import tomllib

import msgspec
import pytest

from gpsl.schedule.memory import TensorSizes
from gpsl.settings import TrainingSettings
from gpsl.tuning.candidates import apply_settings, build_candidate, list_candidates
from gpsl.tuning.costs import Measurement
from gpsl.tuning.search import EXACT_SETTINGS
from gpsl.tuning.timing import Costs
from tests.cli.harness import run_gpsl
from tests.tuning.test_timing import build_workload

MEASUREMENT = Measurement(Costs(step_s=0.001), TensorSizes(1000, 100, 100, 0))


def list_faster_candidates(workload):
    return list_candidates(
        workload, MEASUREMENT, build_candidate(workload, EXACT_SETTINGS, MEASUREMENT).train_s
    )


def test_candidates_are_ordered_by_time_and_fit_the_memory_limit():
    workload = build_workload([5000], round_trip_ms=100)
    training = msgspec.structs.replace(workload.training, max_in_flight_bytes=100_000)
    unlimited = list_faster_candidates(workload)
    limited = list_faster_candidates(msgspec.structs.replace(workload, training=training))
    assert [candidate.train_s for candidate in limited] == sorted(candidate.train_s for candidate in limited)
    assert unlimited[0].train_s < limited[0].train_s
    assert limited[0].settings["window_steps"] * limited[0].settings["pipeline_depth"] * 10_000 <= 100_000


def test_staleness_that_buys_no_time_is_no_candidate():
    assert list_faster_candidates(build_workload([5000])) == []


def test_schedule_of_the_workload_does_not_reach_a_rehearsal():
    training = TrainingSettings(10, window_steps=4, client_update="natural", client_training_fraction=0.5)
    workload = msgspec.structs.replace(build_workload(), training=training)
    assert apply_settings(workload, EXACT_SETTINGS, 7).training == TrainingSettings(
        10, seed=7, **EXACT_SETTINGS
    )


@pytest.mark.slow
def test_printed_settings_train_a_cluster(tmp_path):
    (path := tmp_path / "workload.toml").write_text(
        "[population]\nclients = 4\ntotal_samples = 128000\n[network]\nround_trip_ms = 20\n"
    )
    result = run_gpsl("tune", path, "--jobs", 2, "--seeds", 2, "--tolerance", 1)
    settings = tomllib.loads(result.stdout)["training"]
    assert settings["window_steps"] * settings["pipeline_depth"] > 1
    overrides = [f"--set=training.{key}={value}" for key, value in settings.items()]
    assert "passed" in run_gpsl("simulate", path, *overrides, "--output-dir", tmp_path / "run").stdout
