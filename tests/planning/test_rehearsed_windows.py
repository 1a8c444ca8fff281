"""The weights and the curvature ratio that each window of a rehearsal receives."""

import msgspec
import pytest

from gpsl.model.tensors import WeightsCodec
from gpsl.planning.local_run import LocalRun
from gpsl.replica.trainer.stale_update.integrated_update import IntegratedUpdate
from gpsl.simulation.synthetic import SyntheticTask
from gpsl.simulation.workload import Workload

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")

BATCH_SIZE = 256
WINDOW_COUNT = 6


def build_run():
    training = {"batch_size": BATCH_SIZE, "window_steps": 2, "pipeline_depth": 3}
    population = {"sample_counts": [WINDOW_COUNT * BATCH_SIZE] * 2}
    return LocalRun(msgspec.convert({"training": training, "population": population}, Workload))


def record_last_argument(monkeypatch, cls, method_name):
    """Return a list to which each call of the method appends its last argument."""
    values, method = [], getattr(cls, method_name)

    def record_call(*arguments):
        values.append(arguments[-1])
        return method(*arguments)

    monkeypatch.setattr(cls, method_name, record_call)
    return values


def test_client_weights_lack_the_updates_of_the_windows_in_flight(monkeypatch):
    class ClientCodec(WeightsCodec):
        """The trainer also loads client-side weights."""

    monkeypatch.setattr("gpsl.planning.local_run.WeightsCodec", ClientCodec)
    run = build_run()
    loaded_weights = record_last_argument(monkeypatch, ClientCodec, "load_weights")
    versions = [run.engine.model.encode_client_weights()]
    versions += [run.engine.model.encode_client_weights() for _ in run.train_windows()]
    assert [versions.index(weights) for weights in loaded_weights] == [0, 0, 0, 1, 2, 3]


def test_curvature_ratio_follows_the_scale_of_the_loss_and_ignores_its_offset(monkeypatch):
    compute_loss = SyntheticTask.compute_loss
    steps = record_last_argument(monkeypatch, IntegratedUpdate, "apply_gradients")

    def measure_ratio(scale, offset):
        monkeypatch.setattr(
            SyntheticTask, "compute_loss", lambda *arguments: scale * compute_loss(*arguments) + offset
        )
        next(build_run().train_windows())
        return steps.pop().curvature_ratio

    ratio = measure_ratio(scale=1, offset=0)
    assert ratio == pytest.approx(BATCH_SIZE, rel=0.2)
    assert measure_ratio(scale=8, offset=100) == pytest.approx(ratio / 8)
