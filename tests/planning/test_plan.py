import dataclasses
import json
import random
import threading
import time
from types import SimpleNamespace

import msgspec
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from gpsl.cli.plan_report import format_duration, format_forecast
from gpsl.errors import TaskError
from gpsl.planning import costs, timing
from gpsl.planning.plan import WAITING, PlanRequest, build_plan
from gpsl.replica.trainer.engine import TrainingEngine
from gpsl.simulation.synthetic import SyntheticTask
from gpsl.simulation.workload import Workload
from tests.cli.harness import run_gpsl
from tests.planning.test_rehearsed_data import EpochTask, build_epoch_workload
from tests.training.tasks import ClientDataset, ConfigurableTask

CLIENTS = "name,samples,uplink_mbit_s,downlink_mbit_s\nNorth,48000,0.01,1\nSouth,16000,0.02,1\n"
CLUSTER = '[training]\nbatch_size = 64\nwindow_steps = 10\npipeline_depth = 4\n[[replicas]]\nhost = "a"\n'


def test_plan_names_the_slow_link_and_counts_its_bytes(tmp_path):
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    (tmp_path / "population.toml").write_text("[network]\nround_trip_ms = 10\n")
    (tmp_path / "clients.csv").write_text(CLIENTS)
    arguments = tmp_path / "cluster.toml", "--population", tmp_path / "population.toml"
    plan = json.loads(run_gpsl("plan", *arguments, "--clients", tmp_path / "clients.csv", "--json").stdout)
    row_bytes = plan["costs"]["activation_bytes"]
    assert 16 * 3 < row_bytes < 24 * 4  # Compression removes the zeros, which are half of the 32 activations.
    upload_bytes = 48_000 * row_bytes + 100 * 129 * 32 * 8  # A masked word has 64 bits.
    assert plan["total_steps"] == 1000
    assert plan["clients"][0]["upload_bytes"] == pytest.approx(upload_bytes, rel=0.02)
    assert next(iter(plan["lower_bounds_s"])) == "one client's uplink"
    assert plan["train_s"] == pytest.approx(upload_bytes / 1250, rel=0.15)
    assert [cut["activation_shape"] for cut in plan["cuts"] if cut["is_current"]] == [[32]]
    expected_exposure = [32 / 128, 100 * 129 * 32 / (64_000 * 128), 4, 32 / 128]
    assert list(plan["exposure"].values()) == pytest.approx(expected_exposure)
    north, south = plan["link_upgrades"]
    assert (north["client"]["name"], south["client"]["name"]) == ("North", "South")
    assert north["train_s"] == pytest.approx(south["client"]["upload_bytes"] / 2500, rel=0.15)


class RmspropTask(SyntheticTask):
    def build_optimizer(self, parameters):
        return torch.optim.RMSprop(parameters)


class LowRateTask(SyntheticTask):
    """Its rate does not limit the staleness, so the ramp takes a large share of its rounds."""

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, 1e-5)


class LargeServerTask(LowRateTask):
    def build_server_model(self):
        model = super().build_server_model()
        model.register_buffer("table", torch.zeros(2**19))
        model.register_forward_hook(lambda module, *_: module.table.add_(1).numel() and None)
        return model


class UnfreezingTask(LowRateTask):
    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: float(step >= total_steps // 2))


class ClockedTask(SyntheticTask):
    """Only a server-side step advances the clock, by a random time."""

    clock = threading.local()
    """The rules for a Task's state cannot see into this object."""
    clock.now = 0.0

    def compute_loss(self, outputs, labels):
        advance_clock(0 * outputs.sum().item() + random.SystemRandom().uniform(0.2, 1.8))
        return super().compute_loss(outputs, labels)


def advance_clock(seconds=1e-6):
    ClockedTask.clock.now += seconds
    return ClockedTask.clock.now


def build_request(task, step_s=None, is_automatic=True):
    document = {
        "training": {"task": task, "automatic_schedule": is_automatic},
        "population": {"sample_counts": [2_000_000] * 2},
        "network": {"round_trip_ms": 100},
    }
    return PlanRequest(msgspec.convert(document, Workload), [], "cpu", 1e4, step_s, ["a", "b"], 0, False)


@pytest.fixture
def short_measurements(monkeypatch):
    """No measured time depends on the host."""
    monkeypatch.setattr(costs, "MEASUREMENT_S", 0.0)
    monkeypatch.setattr(timing, "MAX_SIMULATED_WINDOWS", 100)
    monkeypatch.setattr(time, "perf_counter", advance_clock)
    monkeypatch.setattr("gpsl.planning.plan.time", SimpleNamespace(monotonic=advance_clock))


@pytest.mark.usefixtures("short_measurements")
def test_plan_of_an_unsupported_optimizer_is_exact_training():
    plan = build_plan(build_request(f"{__name__}:RmspropTask"))
    assert plan.best_case is None
    assert plan.train_s == plan.exact_train_s > 15_625 * 0.2


@pytest.mark.usefixtures("short_measurements")
def test_headline_includes_a_failed_trial():
    request = build_request(f"{__name__}:LowRateTask")
    plan = build_plan(request)
    assert plan.best_case.train_s < plan.train_s / 2
    workload = replace(request.workload, training=request.workload.derive_successor().training)
    successor = build_plan(replace(request, workload=workload))
    assert successor.best_case is None
    assert 10 * 0.3 < plan.lower_bounds_s[WAITING] - successor.lower_bounds_s[WAITING] < 20 * 0.3
    unfreezing = build_plan(build_request(f"{__name__}:UnfreezingTask"))  # Its ramp starts twice.
    assert unfreezing.best_case is None
    assert unfreezing.lower_bounds_s[WAITING] > 1.3 * successor.lower_bounds_s[WAITING]
    lines = format_forecast(plan, request.workload)
    assert format_duration(plan.train_s) in lines[0]
    assert any("Links:" in line and "unlimited" in line for line in lines)
    for load_s in (0.1, 0.9):
        slow_costs = dataclasses.replace(
            plan.costs, client_forward_s=1.0, client_backward_s=0.0, client_load_s=load_s
        )
        slow_plan = replace(plan, costs=slow_costs, lower_bounds_s={"one client's computation": 1.0})
        assert ("--pixel-cache-dir" in "".join(format_forecast(slow_plan, request.workload))) == (
            load_s > 0.5
        )


@pytest.mark.usefixtures("short_measurements")
def test_default_plan_is_exact_and_has_the_times_of_the_automatic_schedule():
    request = build_request(f"{__name__}:LowRateTask", is_automatic=False)
    plan = build_plan(request)
    assert (plan.schedule, plan.best_case, plan.train_s) == ("1 x 1", None, plan.exact_train_s)
    assert plan.automatic_best_case.train_s < plan.automatic.train_s < plan.train_s / 10
    text = "\n".join(format_forecast(plan, request.workload))
    assert format_duration(plan.automatic.train_s) in text and "training.automatic_schedule = true" in text
    exact, stale, frozen = plan.recipes
    assert (exact.train_s, stale.train_s) == (plan.train_s, plan.automatic.train_s)
    assert (exact.settings, stale.settings) == ({}, {"automatic_schedule": True})
    assert plan.prefetch_bound_s <= frozen.train_s <= 1.1 * plan.prefetch_bound_s
    assert frozen.download_bytes < 10**5 < exact.download_bytes
    assert f"max_prefetch_bytes = {frozen.settings['max_prefetch_bytes']}" in text


@pytest.mark.usefixtures("short_measurements")
def test_noise_of_a_replaced_step_is_no_cost_of_the_window():
    request = build_request(f"{__name__}:ClockedTask", step_s=0.01)
    measured = costs.measure_costs(request, *costs.open_dataset(request)).costs
    assert measured.step_s == 0.01
    assert measured.window_s + measured.stale_update_s + measured.snapshot_s < 0.001


class ClockedLoadTask(ConfigurableTask):
    def load_dataset(self, client):
        def build_item(features, label):
            advance_clock(1)
            return features, label

        dataset = ClientDataset(0, client.sample_count, build_item, False, ())
        vars(dataset).update(self.config)
        return dataset


@pytest.mark.usefixtures("short_measurements")
@pytest.mark.parametrize(
    ("attributes", "load_count"),
    [
        ({"stores_samples": False}, 1),
        ({"stores_samples": False, "is_random": True}, 2),
        ({"has_fixed_order": True}, 2),
    ],
)
def test_forward_phase_counts_the_loads_of_a_client(attributes, load_count):
    request = build_request(f"{__name__}:ClockedLoadTask")
    workload = msgspec.structs.replace(request.workload, task=attributes)
    measured = costs.measure_task(msgspec.structs.replace(request, workload=workload)).costs
    assert measured.client_forward_s == pytest.approx(load_count, abs=0.01)


class FrozenSyntheticTask(SyntheticTask):
    def build_client_model(self):
        return super().build_client_model().requires_grad_(False)


@pytest.mark.usefixtures("short_measurements")
def test_long_windows_of_frozen_client_layers_are_exact_training():
    request = build_request(f"{__name__}:FrozenSyntheticTask", is_automatic=False)
    plan = build_plan(request)
    assert plan.schedule.startswith("256 x") and plan.exact_train_s == plan.train_s
    assert any("(this schedule is exact)" in line for line in format_forecast(plan, request.workload))


@pytest.mark.usefixtures("short_measurements")
def test_snapshot_of_the_server_half_is_measured_separately(monkeypatch):
    save_server_state = TrainingEngine.save_server_state
    monkeypatch.setattr(
        TrainingEngine,
        "save_server_state",
        lambda *arguments: (advance_clock(5), save_server_state(*arguments)),
    )
    measured = costs.measure_task(build_request(f"{__name__}:LargeServerTask")).costs
    assert (measured.snapshot_s, measured.window_s) == pytest.approx((5, 0), abs=0.001)
    assert measured.state_bytes / 2 < measured.early_state_bytes < measured.state_bytes


class BatchNormTask(SyntheticTask):
    def build_client_model(self):
        return nn.Sequential(super().build_client_model(), nn.BatchNorm1d(32))


class UnseededTask(SyntheticTask):
    def compute_loss(self, outputs, labels):
        return super().compute_loss(outputs, labels) * random.SystemRandom().uniform(1, 2)


@pytest.mark.parametrize(
    ("task", "message"), [("BatchNormTask", "(?i)batch"), ("UnseededTask", "after a restore")]
)
def test_separate_check_refuses_what_a_client_or_the_trainer_would(task, message):
    with pytest.raises(TaskError, match=message):
        costs.check_task(build_request(f"{__name__}:{task}"))


def test_plan_without_checks_leaves_them_to_the_separate_check():
    assert build_plan(replace(build_request(f"{__name__}:UnseededTask"), checks_task=False)).train_s > 0


class FrozenTask(EpochTask):
    def build_client_model(self):
        return nn.Sequential(
            super().build_client_model().requires_grad_(False), nn.Dropout(self.config.get("dropout", 0))
        )


@pytest.mark.usefixtures("short_measurements")
@pytest.mark.parametrize(
    ("config", "expected_epoch"),
    [
        ({}, None),
        ({"damage": "nan"}, None),
        ({"damage": "error"}, None),
        ({"noise": 1}, 2),
        ({"dropout": 0.1}, 2),
        ({"epoch_offset": 1}, 2),
    ],
)
def test_exposure_of_frozen_layers_follows_the_variation_of_readable_samples(config, expected_epoch):
    workload = build_epoch_workload(config, task=f"{__name__}:FrozenTask")
    plan = build_plan(PlanRequest(workload, [], "cpu", 1e4, None, ["a"], 1, False))
    assert plan.exposure.determining_epochs == expected_epoch
