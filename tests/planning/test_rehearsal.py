"""The automatic schedule against exact training, on Tasks that a fixed staleness trained wrongly."""

from pathlib import Path

import pytest

from benchmarks.accuracy.measure_random_task import measure_random_task
from gpsl.planning.local_run import train_local_run
from gpsl.simulation.workload_files import load_workload

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")

SUITE_DIRECTORY = Path(__file__).parents[2] / "benchmarks/accuracy"
SEED = "training.seed=401"
EXACT = ("training.window_steps=1", "training.pipeline_depth=1")


def rehearse_workload(name, *overrides):
    return train_local_run(load_workload(SUITE_DIRECTORY / f"{name}.toml", list(overrides), None))


def measure_mean_accuracy(name, *overrides):
    local_runs = [rehearse_workload(name, f"training.seed={seed}", *overrides) for seed in (1, 2, 3)]
    return sum(local_run.metrics["accuracy"] for local_run in local_runs) / len(local_runs)


def count_rounds(local_run):
    return round(sum(1 / (window.delay_windows + 1) for window in local_run.windows))


def measure_and_check_accuracy(index):
    """Compare the random Task `index` with exact training, and return the automatic schedule's result."""
    automatic, exact = (measure_random_task(index, [SEED, *overrides]) for overrides in ((), EXACT))
    assert automatic["metrics"]["accuracy"] > exact["metrics"]["accuracy"] - 0.005
    return automatic


def test_example_of_the_docs_keeps_its_accuracy():
    """Centralized training reaches 99.1%, and a fixed staleness of 56 reached 96.7%."""
    assert rehearse_workload("docs_4000").metrics["accuracy"] > 0.985


@pytest.mark.slow
@pytest.mark.timeout(2100)
def test_sequence_model_keeps_the_accuracy_that_a_fixed_staleness_loses():
    """The gate applies to a mean: the difference of one seed has a standard deviation of 0.003."""
    exact = measure_mean_accuracy("sequence", *EXACT)
    assert measure_mean_accuracy("sequence") > exact - 0.005
    fixed = rehearse_workload(
        "sequence",
        "training.window_steps=11",
        "training.pipeline_depth=8",
        "training.client_update=optimizer",
    )
    assert fixed.metrics["accuracy"] < exact - 0.02


@pytest.mark.timeout(2100)
@pytest.mark.parametrize(
    ("name", "task", "step_count", "staleness", "seeds"),
    [
        ("docs_4000", "LowRateDocsTask", 4_000, 16, [1]),
        pytest.param("docs_4000", "LowRateTeacherTask", 40_000, 16, [1], marks=pytest.mark.slow),
        pytest.param("sequence", "LowRateSequenceTask", 6_000, 12, [1, 2, 3], marks=pytest.mark.slow),
    ],
    ids=["docs", "teacher", "sequence"],
)
def test_stale_schedule_keeps_the_accuracy_of_exact_training(name, task, step_count, staleness, seeds):
    settings = (
        f"training.task=tests.planning.low_rate_tasks:{task}",
        f"population.total_samples={64 * step_count}",
    )
    deficits = []
    for seed in seeds:
        automatic = rehearse_workload(name, *settings, f"training.seed={seed}", "training.trial=false")
        schedule = automatic.last_schedule
        assert schedule.trains_client and schedule.window_steps * schedule.pipeline_depth == staleness
        assert count_rounds(automatic) < 1.3 * step_count / staleness  # The ramp adds rounds.
        exact = rehearse_workload(name, *settings, f"training.seed={seed}", *EXACT)
        deficits.append(exact.metrics["accuracy"] - automatic.metrics["accuracy"])
    assert sum(deficits) / len(deficits) < 0.005


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("index", "is_abandoned", "round_count"),
    # The rate of Task 513 needs exact training. That of Task 970 allows a staleness of 16 in 20,000 steps.
    [(4040, False, 16), (513, True, 40_000), (970, True, 1_256)],
    ids=["passed", "failed", "failed at a low rate"],
)
def test_trial_keeps_the_accuracy_of_exact_training(index, is_abandoned, round_count):
    automatic = measure_and_check_accuracy(index)
    assert bool(automatic["abandoned_steps"]) == is_abandoned and automatic["rounds"] == round_count


@pytest.mark.slow
@pytest.mark.timeout(2100)
@pytest.mark.parametrize("index", [555, 1139, 531])
def test_accuracy_of_exact_training_is_kept_with_either_verdict(index):
    measure_and_check_accuracy(index)


@pytest.mark.slow
def test_warmup_does_not_lead_to_exact_training():
    local_run = rehearse_workload(
        "docs_16000", "training.task=benchmarks.accuracy.suite_tasks:SyntheticWarmupTask"
    )
    assert count_rounds(local_run) == 1_009  # 16,000 steps at the rate's staleness limit of 16, and the ramp.


@pytest.mark.slow
def test_high_rate_keeps_its_accuracy():
    """Centralized training reaches 96.2%, and an undamped update reached 91%."""
    overrides = (
        "training.task=benchmarks.accuracy.small_tasks:HighRateTask",
        "population.total_samples=2560000",
    )
    assert rehearse_workload("docs_4000", *overrides).metrics["accuracy"] > 0.955
