"""The output of `gpsl export` loads as `--initial-weights`."""

import pytest
import safetensors.torch
import torch

from gpsl.errors import TaskError
from gpsl.model.task import prefix_state_dicts
from gpsl.replica.trainer.state.halves import SplitModel
from tests.training.tasks import build_task


def rename_tensors(client_state, server_state):
    renamed = {f"features.{key}": tensor for key, tensor in client_state.items()}
    return renamed | {f"classifier.{key}": tensor for key, tensor in server_state.items()}


def scale_tensors(client_state, server_state):
    return {key: 2 * tensor for key, tensor in rename_tensors(client_state, server_state).items()}


def shift_tensors_in_place(client_state, server_state):
    for key in server_state:
        server_state[key] += 1
    return rename_tensors(client_state, server_state)


def export_and_load(variant, export_state_dict):
    """Return the states of the exported and of the loaded model."""
    task = build_task({"variant": variant})
    task.export_state_dict = export_state_dict
    source, target = (SplitModel(task, seed, torch.device("cpu")) for seed in (1, 2))
    states = [
        [half.model.state_dict() for half in (model.client, model.server)] for model in (source, target)
    ]
    tensors = {key: tensor.clone() for key, tensor in export_state_dict(*states[0]).items()}
    target.load_initial_weights(safetensors.torch.save(tensors))
    return states


@pytest.mark.parametrize("variant", ["mlp", "cnn", "tied_weights"])
def test_export_with_renamed_keys_is_inverted(variant):
    expected, actual = export_and_load(variant, rename_tensors)
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


@pytest.mark.parametrize("export_state_dict", [scale_tensors, shift_tensors_in_place])
def test_export_that_changes_values_is_refused(export_state_dict):
    with pytest.raises(TaskError, match="gpsl export --prefixed"):
        export_and_load("mlp", export_state_dict)


@pytest.mark.parametrize("export_state_dict", [prefix_state_dicts, rename_tensors])
def test_tied_weights_load_as_safetensors_saves_them(tmp_path, export_state_dict):
    task = build_task({"variant": "tied_weights"})
    task.export_state_dict = export_state_dict
    halves = task.build_client_model(), task.build_server_model()
    names = ("client", "server") if export_state_dict is prefix_state_dicts else ("features", "classifier")
    source = torch.nn.ModuleDict(zip(names, halves, strict=True))
    for parameter in source.parameters():
        torch.nn.init.normal_(parameter)
    safetensors.torch.save_model(source, tmp_path / "weights")
    target = SplitModel(task, 1, torch.device("cpu"))
    target.load_initial_weights((tmp_path / "weights").read_bytes())
    for half, expected in zip((target.client, target.server), halves, strict=True):
        torch.testing.assert_close(half.model.state_dict(), expected.state_dict(), rtol=0, atol=0)
