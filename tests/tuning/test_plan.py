import json
import sys
import time

import pytest
import torch
from torch import nn

from gpsl.tuning.cuts import list_cuts
from tests.cli.harness import run_gpsl
from tests.training.tasks import ClientDataset, ConfigurableTask

SAMPLE_CPU_S = 0.005
POPULATION = "[population]\nsample_counts = [48000, 16000]\n[network]\nbandwidth_mbit_s = 0.01\n"
CLUSTER = '[training]\nbatch_size = 64\nwindow_steps = 10\npipeline_depth = 4\n[[replicas]]\nhost = "a"\n'


def test_plan_names_the_slow_link_and_counts_its_bytes(tmp_path):
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    (tmp_path / "population.toml").write_text(POPULATION)
    arguments = tmp_path / "cluster.toml", "--population", tmp_path / "population.toml"
    plan = json.loads(run_gpsl("plan", *arguments, "--json").stdout)
    upload_bytes = 48_000 * (32 * 4 + 8) + 100 * 129 * 32 * 8  # A masked word has 64 bits.
    assert plan["total_steps"] == 1000
    assert plan["clients"][0]["upload_bytes"] == pytest.approx(upload_bytes, rel=0.02)
    assert next(iter(plan["lower_bounds_s"])) == "one client's uplink"
    assert plan["train_s"] == pytest.approx(upload_bytes / 1250, rel=0.15)
    assert [cut["activation_shape"] for cut in plan["cuts"] if cut["is_current"]] == [[32]]


def write_workload(directory, task_table):
    training = f'[training]\ntask = "{__name__}:PilotTask"\nbatch_size = 8\nwindow_steps = 4\n'
    path = directory / "workload.toml"
    path.write_text(f"{training}[cluster]\nreplicas = 1\n[population]\nsample_counts = [640]\n{task_table}")
    return path


class PilotTask(ConfigurableTask):
    """A client spends `SAMPLE_CPU_S` on each sample, and the loss may fail in a replica only."""

    def load_dataset(self, client):
        def build_item(features, label):
            end_time = time.process_time() + SAMPLE_CPU_S
            while time.process_time() < end_time:
                pass
            return features, label

        return ClientDataset(0, client.sample_count, build_item, False, ())

    def compute_loss(self, outputs, labels):
        assert not (self.config.get("fails") and "trainer" in sys.orig_argv), "injected failure"
        return super().compute_loss(outputs, labels)


@pytest.mark.slow
def test_pilot_measures_the_cpu_time_of_the_clients(tmp_path):
    plan = json.loads(run_gpsl("plan", write_workload(tmp_path, ""), "--iterations", "0", "--json").stdout)
    request_s, sample_s = plan["machine"]["hosts"]
    assert (request_s + 32 * sample_s) / 32 == pytest.approx(SAMPLE_CPU_S, rel=0.3)
    assert plan["simulation_s"] > 640 * SAMPLE_CPU_S


@pytest.mark.slow
def test_failure_of_the_pilot_names_its_cause(tmp_path):
    result = run_gpsl("plan", write_workload(tmp_path, "[task]\nfails = true"), exit_code=1)
    assert "injected failure" in result.stderr and "--no-pilot" in result.stderr


def test_reconstruction_recovers_the_share_of_dimensions_that_a_cut_keeps():
    torch.manual_seed(0)
    server_model = nn.Sequential(nn.Linear(800, 100), nn.Identity(), nn.Linear(100, 2))
    cuts = list_cuts(nn.Linear(400, 800), server_model, torch.randn(16, 400), 100)
    assert [(cut.name, cut.is_current, cut.weight_bytes) for cut in cuts] == [
        ("client", True, 4 * 401 * 800),
        ("server.1", False, 4 * (401 * 800 + 801 * 100)),
    ]
    assert [cut.recovered_variance for cut in cuts] == pytest.approx([1, 0.25], abs=0.07)


def test_tokens_are_not_reconstructed():
    [cut] = list_cuts(nn.Embedding(9, 4), nn.Linear(4, 2), torch.arange(8), 100)
    assert cut.recovered_variance is None
