"""The automatic schedule against exact training, on Tasks that a fixed staleness trained wrongly."""

from pathlib import Path

import pytest

from benchmarks.accuracy.measure_random_task import measure_random_task
from gpsl.simulation.workload_files import load_workload
from gpsl.tuning.rehearsal import rehearse_run

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")

SUITE_DIRECTORY = Path(__file__).parents[2] / "benchmarks/accuracy"
SEED = "training.seed=401"
EXACT = ("training.window_steps=1", "training.pipeline_depth=1")


def rehearse_workload(name, *overrides):
    return rehearse_run(load_workload(SUITE_DIRECTORY / f"{name}.toml", list(overrides), None))


def measure_mean_accuracy(name, *overrides):
    rehearsals = [rehearse_workload(name, f"training.seed={seed}", *overrides) for seed in (1, 2, 3)]
    return sum(rehearsal.metrics["accuracy"] for rehearsal in rehearsals) / len(rehearsals)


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


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("index", "is_abandoned", "max_round_count"),
    # The rate of Task 513 needs exact training. That of Task 970 allows a staleness of 16 in 20,000 steps.
    [(4040, False, 20), (513, True, 40_000), (970, True, 1_300)],
    ids=["passed", "failed", "failed at a low rate"],
)
def test_trial_keeps_the_accuracy_of_exact_training(index, is_abandoned, max_round_count):
    automatic = measure_and_check_accuracy(index)
    assert bool(automatic["abandoned_steps"]) == is_abandoned and automatic["rounds"] <= max_round_count


@pytest.mark.slow
@pytest.mark.timeout(2100)
@pytest.mark.parametrize("index", [555, 1139, 531])
def test_accuracy_of_exact_training_is_kept_with_either_verdict(index):
    measure_and_check_accuracy(index)


@pytest.mark.slow
def test_warmup_does_not_lead_to_exact_training():
    rehearsal = rehearse_workload(
        "docs_16000", "training.task=benchmarks.accuracy.suite_tasks:SyntheticWarmupTask"
    )
    round_count = sum(1 / (window.delay_windows + 1) for window in rehearsal.windows)
    assert round_count < 1_050


@pytest.mark.slow
def test_high_rate_keeps_its_accuracy():
    """Centralized training reaches 96.2%, and an undamped update reached 91%."""
    overrides = (
        "training.task=benchmarks.accuracy.small_tasks:HighRateTask",
        "population.total_samples=2560000",
    )
    assert rehearse_workload("docs_4000", *overrides).metrics["accuracy"] > 0.955
