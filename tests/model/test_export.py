"""`export_state_dict` sees the committed Task, and a file that it has converted is no initial weights."""

import contextlib

import pytest
import safetensors.torch
import torch

from gpsl.errors import TaskError
from gpsl.model.export import _encode_safetensors, export_weights
from gpsl.model.loading import load_task
from gpsl.model.task import prefix_state_dicts
from gpsl.replica.trainer.state.exporting_task import load_exporting_task
from gpsl.replica.trainer.state.halves import SplitModel
from tests.replica.trainer.test_trainer import CPU, STEP_COUNT, SplitRun
from tests.training.tasks import ConfigurableTask


class CountingTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.step_count, self.total = 0, torch.zeros(())

    def build_server_model(self):
        self.server_model = super().build_server_model()
        return self.server_model

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        self.total += 2
        return super().compute_loss(outputs, labels)

    def export_state_dict(self, client_state, server_state):
        counters = {"steps": torch.tensor(self.step_count), "total": self.total}
        return counters | {f"server.{key}": value for key, value in self.server_model.state_dict().items()}


class ConvertingTask(ConfigurableTask):
    def export_state_dict(self, client_state, server_state):
        tensors = prefix_state_dicts(client_state, server_state)
        for tensor in tensors.values() if self.config["scale"] != 1 else ():
            tensor *= self.config["scale"]
        return {key: tensor.half() for key, tensor in tensors.items()}


def train_and_export(config, task_name, path):
    run = SplitRun(config, task_name=f"{__name__}:{task_name}")
    weights = run.train_windows()
    export_weights(run.state, 0, path, load_exporting_task(run.settings, run.state))
    return run, weights


def test_export_reads_the_committed_attributes_and_modules(tmp_path):
    _, weights = train_and_export({}, "CountingTask", tmp_path / "weights")
    exported = safetensors.torch.load_file(tmp_path / "weights")
    assert (exported.pop("steps"), exported.pop("total")) == (STEP_COUNT, 2 * STEP_COUNT)
    assert exported and all(tensor.equal(weights[key]) for key, tensor in exported.items())


def test_only_the_task_that_has_converted_a_file_refuses_it(tmp_path):
    def load_weights(settings):
        SplitModel(load_task(settings), 1, CPU).load_initial_weights((tmp_path / "weights").read_bytes())

    load_weights(train_and_export({"scale": 1}, "ConvertingTask", tmp_path / "weights")[0].settings)
    run, _ = train_and_export({"scale": 2}, "ConvertingTask", tmp_path / "weights")
    with pytest.raises(TaskError, match="--prefixed"):
        load_weights(run.settings)
    load_weights(SplitRun({}).settings)


class RenamingTask(ConfigurableTask):
    def export_state_dict(self, client_state, server_state):
        """The first key is that of another tensor of a half."""
        tensors = [*client_state.values(), *server_state.values()]
        keys = [list(server_state)[-1], *(f"layer{index}" for index in range(1, len(tensors)))]
        factor = getattr(self, "factor", 1)
        return {key: t if factor == 1 else factor * t for key, t in zip(keys, tensors, strict=True)}

    def compute_loss(self, outputs, labels):
        self.factor = self.config["scale"]
        return super().compute_loss(outputs, labels)


@pytest.mark.parametrize("scale", [1, 2])
def test_renamed_export_is_refused_only_if_its_values_are_converted(tmp_path, scale):
    run, _ = train_and_export({"scale": scale}, "RenamingTask", tmp_path / "weights")
    with pytest.raises(TaskError, match="converted") if scale != 1 else contextlib.nullcontext():
        SplitModel(load_task(run.settings), 1, CPU).load_initial_weights((tmp_path / "weights").read_bytes())


def test_file_equals_that_of_the_safetensors_library():
    weight = torch.randn(3, 4)
    tensors = {"tied": weight, "weight": weight, "transposed": weight.t(), "column": weight[:1, 1]}
    tensors |= {"scalar": torch.tensor(3), "empty": torch.zeros(0, 2), "sparse": weight.to_sparse()}
    dtypes = torch.bfloat16, torch.float64, torch.bool, torch.int8, torch.float8_e4m3fn
    tensors |= {f"é {dtype}": weight.to(dtype) for dtype in dtypes}
    copies = {key: x.to_dense().clone(memory_format=torch.contiguous_format) for key, x in tensors.items()}
    expected = safetensors.torch.save(copies, {"step": "1"})
    assert b"".join(_encode_safetensors(tensors, {"step": "1"})) == expected
