"""The calibration on real processes, with clocks that count the loads of samples."""

import json
import sys
from types import SimpleNamespace

import msgspec
import psutil
import pytest

from gpsl.planning import calibration, costs
from gpsl.planning.plan import PlanRequest, build_plan
from gpsl.protocol import operator_messages as api
from gpsl.simulation.cluster import LocalCluster
from gpsl.simulation.workload import Workload
from tests.cli.harness import run_gpsl
from tests.training.tasks import ClientDataset, ConfigurableTask

pytestmark = pytest.mark.slow

LOAD_S = 0.005
SAMPLE_COUNT = 6400
"""No epoch opens during the measurement, since its checks load further samples."""


class CountingTask(ConfigurableTask):
    """A client loads each sample twice, and each load appends a byte to a file."""

    def load_dataset(self, client):
        def build_item(features, label):
            if path := self.config.get("count_path"):
                with open(path, "ab") as file:
                    file.write(b".")
            return features, label

        return ClientDataset(0, client.sample_count, build_item, False, ())

    def compute_loss(self, outputs, labels):
        assert not (self.config.get("fails") and "trainer" in sys.orig_argv), "injected failure"
        return super().compute_loss(outputs, labels)


class FrozenCountingTask(CountingTask):
    def build_client_model(self):
        return super().build_client_model().requires_grad_(False)


def read_host_cpu_s(cluster):
    (host,) = [child for child in cluster._list_children() if child.name.startswith("host")]
    return sum(psutil.Process(host.process.pid).cpu_times()[:2])


@pytest.fixture
def build_counted_plan(tmp_path, monkeypatch):
    (count_path := tmp_path / "loads").touch()
    clock_reads = iter(range(10**9))

    def read_clock():
        return LOAD_S * count_path.stat().st_size + 1e-9 * next(clock_reads)

    for module in ("calibration", "costs", "plan"):
        clock = SimpleNamespace(monotonic=read_clock, perf_counter=read_clock)
        monkeypatch.setattr(f"gpsl.planning.{module}.time", clock)
    monkeypatch.setattr(costs, "MEASUREMENT_S", 0.0)
    read_cpu_times = LocalCluster.read_cpu_times

    def count_cpu_times(cluster):
        """The real reading must lie between two of psutil, which counts in ticks."""
        earlier_s, times_s, later_s = (
            read_host_cpu_s(cluster),
            read_cpu_times(cluster),
            read_host_cpu_s(cluster),
        )
        assert 0 < earlier_s <= times_s["host"] <= later_s + 0.1
        return dict.fromkeys(times_s, 0.0) | {"host": read_clock()}

    monkeypatch.setattr(LocalCluster, "read_cpu_times", count_cpu_times)

    def build(task_name, **training):
        training |= {"task": f"{__name__}:{task_name}", "batch_size": 8, "window_steps": 4}
        document = {"training": training, "task": {"count_path": str(count_path)}, "cluster": {"replicas": 1}}
        workload = msgspec.convert(document | {"population": {"sample_counts": [SAMPLE_COUNT]}}, Workload)
        return build_plan(PlanRequest(workload, [], "cpu", 1e4, None, ["a"], 0, True))

    return build


@pytest.fixture
def paused_periods(monkeypatch):
    """The run pauses at each step that the calibration awaits, so a late poll adds no load to a period."""
    wait_for_step = calibration._CalibrationRun.wait_for_step

    async def train_until(run, step):
        if step:
            await run.cluster.operator.call_leader(api.PauseRun(step), api.Done)
        return await wait_for_step(run, step)

    start_run = api.StartRun
    monkeypatch.setattr(calibration._CalibrationRun, "wait_for_step", train_until)
    monkeypatch.setattr(
        calibration,
        "api",
        SimpleNamespace(**vars(api) | {"StartRun": lambda *fields: start_run(*fields, pause_step=1)}),
    )
    monkeypatch.setattr(calibration, "MIN_PERIOD_S", 0.0)
    monkeypatch.setattr(calibration, "MIN_PERIOD_WINDOWS", 30)


@pytest.mark.usefixtures("paused_periods")
def test_calibration_measures_the_cpu_time_of_the_clients(build_counted_plan):
    plan = build_counted_plan("CountingTask")
    request_s, sample_s = plan.machine.hosts
    assert (request_s + 32 * sample_s) / 32 == pytest.approx(2 * LOAD_S, rel=0.1)
    assert plan.costs.client_forward_s > 1.9 * LOAD_S
    assert plan.simulation_s > 2 * SAMPLE_COUNT * LOAD_S


def test_calibration_of_a_frozen_half_counts_only_the_trained_rows(build_counted_plan):
    """The run is a tenth of the epoch, which a client could upload ahead."""
    plan = build_counted_plan("FrozenCountingTask", max_steps=80, client_chunk_size=8)
    assert plan.machine.hosts[1] == pytest.approx(2 * LOAD_S, rel=0.2)
    assert plan.simulation_s > plan.machine.startup_s + 640 * LOAD_S


def test_failure_of_the_calibration_names_its_cause(tmp_path):
    result = run_gpsl("plan", write_workload(tmp_path, "fails = true"), exit_code=1)
    assert "injected failure" in result.stderr and "--no-calibration" in result.stderr


def test_command_reports_the_calibration(tmp_path):
    plan = json.loads(run_gpsl("plan", write_workload(tmp_path, ""), "--iterations", "0", "--json").stdout)
    assert sum(plan["machine"]["hosts"]) > 0 and plan["simulation_s"] > plan["machine"]["startup_s"] > 0


def write_workload(directory, task_table):
    training = f'[training]\ntask = "{__name__}:CountingTask"\nbatch_size = 8\nwindow_steps = 4\n'
    path = directory / "workload.toml"
    path.write_text(
        f"{training}[cluster]\nreplicas = 1\n[population]\nsample_counts = [640]\n[task]\n{task_table}"
    )
    return path
