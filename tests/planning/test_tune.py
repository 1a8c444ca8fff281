import tomllib
from concurrent.futures import Future
from types import SimpleNamespace

import msgspec
import pytest
import torch
from torch import nn
from torch.utils.data import TensorDataset

import gpsl
from gpsl.cli.tune import _format_verdict
from gpsl.planning.candidates import apply_settings, build_candidate, list_candidates
from gpsl.planning.costs import CostRequest, Measurement
from gpsl.planning.search import EXACT_SETTINGS
from gpsl.planning.timing import Costs
from gpsl.planning.tune import measure_tune_cost, tune_schedule
from gpsl.schedule.memory import TensorSizes
from gpsl.schedule.windows import WindowPlan
from gpsl.settings import TrainingSettings
from tests.cli.harness import run_gpsl
from tests.planning.test_timing import build_workload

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
    training = TrainingSettings(10, window_steps=4, client_update="optimizer", client_training_fraction=0.5)
    workload = msgspec.structs.replace(build_workload(), training=training)
    assert apply_settings(workload, EXACT_SETTINGS, 7).training == TrainingSettings(
        10, seed=7, **EXACT_SETTINGS
    )


def test_workload_without_delays_gets_exact_training_although_commits_take_time():
    request = CostRequest(build_workload([5000]), [], "cpu", 1e4, None)
    measurement = msgspec.structs.replace(MEASUREMENT, costs=Costs(step_s=0.001, commit_s=0.01))
    [verdict] = tune_schedule(SimpleNamespace(job_count=1), request, measurement, 2, [], 0.005)
    assert verdict.settings == EXACT_SETTINGS


def test_disabled_trial_stays_disabled_in_rehearsals_and_verdicts():
    def submit_call(_, request):
        training, future = request.workload.training, Future()
        assert not training.trial
        metrics = {"loss": float(training.window_steps not in (None, 1))}
        future.set_result(
            SimpleNamespace(metrics=metrics, windows=[WindowPlan(2, 0)] * 250, abandoned_windows=[])
        )
        return future

    workload = build_workload([5000], round_trip_ms=100)
    workload = msgspec.structs.replace(workload, training=TrainingSettings(10, trial=False))
    pool, request = (
        SimpleNamespace(job_count=1, submit_call=submit_call),
        CostRequest(workload, [], "cpu", 1e4, None),
    )
    *_, verdict = tune_schedule(pool, request, MEASUREMENT, 2, [], 0.005)
    assert verdict.settings == {"automatic_schedule": True, "trial": False}
    assert "automatic, without a trial" in _format_verdict(verdict)


def test_depth_of_four_is_a_candidate():
    candidates = list_faster_candidates(build_workload([5000], round_trip_ms=100))
    assert 4 in {candidate.settings["pipeline_depth"] for candidate in candidates}


class UndampedSgd(torch.optim.SGD):
    """A subclass takes one step for each window, instead of the integrated update."""


class StalenessTask(gpsl.Task):
    """The client half is a clock: each step adds 0.001 to its weight. The server half records its lag."""

    def build_client_model(self):
        model = nn.Linear(1, 1, bias=False)
        nn.init.zeros_(model.weight)
        return model

    def build_server_model(self):
        return LagMeter()

    def build_optimizer(self, parameters):
        return UndampedSgd(parameters, lr=0.001)

    def compute_loss(self, outputs, labels):
        return -outputs[:, 0].mean()

    def compute_metrics(self, outputs, labels):
        return {"rmse": outputs[0, 1].sqrt().item()}

    def load_dataset(self, client):
        return TensorDataset(torch.ones(40, 1), torch.zeros(40))

    load_validation_dataset = load_dataset


class LagMeter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("step_count", torch.zeros(()))
        self.register_buffer("squared_lag_sum", torch.zeros(()))

    def forward(self, activations):
        if self.training:
            self.squared_lag_sum += (self.step_count - 1000 * activations.detach().mean()) ** 2
            self.step_count += 1
        return torch.cat([activations, (self.squared_lag_sum / self.step_count).expand_as(activations)], 1)


@pytest.mark.slow
def test_tune_takes_the_inputs_of_the_plan_and_rejects_the_stale_schedules(tmp_path):
    training = f'[training]\ntask = "{__name__}:StalenessTask"\nbatch_size = 4\n'
    (tmp_path / "cluster.toml").write_text(f'{training}[[replicas]]\nhost = "a"\n')
    (tmp_path / "clients.csv").write_text("name,samples,uplink_mbit_s\nA,800,10\nB,800,10\n")
    (tmp_path / "network.toml").write_text("[network]\nround_trip_ms = 100\n")
    (tmp_path / "data" / "clinic").mkdir(parents=True)
    paths = {"clients": "clients.csv", "population": "network.toml", "data-dir": "data"}
    options = [f"--{option}={tmp_path / name}" for option, name in paths.items()]
    options += ["--jobs=3", "--seeds=2", "--metric=rmse", "--tolerance=3"]
    result = run_gpsl("tune", tmp_path / "cluster.toml", *options)
    settings = tomllib.loads(result.stdout)["training"]
    assert 2 <= settings["window_steps"] * settings["pipeline_depth"] <= 6
    assert "failed: rmse deficit" in result.stderr
    assert "A rehearsal of 400 steps" in result.stderr and "uses each 40.0 times" in result.stderr

    (tmp_path / "workload.toml").write_text(f"{training}[population]\nsample_counts = [40, 40]\n")
    overrides = [f"--set=training.{key}={value}" for key, value in settings.items()]
    result = run_gpsl("simulate", tmp_path / "workload.toml", *overrides, "--output-dir", tmp_path / "run")
    assert "passed" in result.stdout


def test_repeated_samples_are_counted_without_a_data_directory():
    workload = build_workload([5000])
    training = msgspec.structs.replace(workload.training, task=f"{__name__}:StalenessTask")
    request = CostRequest(msgspec.structs.replace(workload, training=training), [], "cpu", 1e4, None)
    assert measure_tune_cost(request).sample_count == 40
