"""Writes a committed state as a safetensors file."""

from pathlib import Path
from typing import Any

import safetensors.torch
import torch

from gpsl.model.loading import convert_task_errors
from gpsl.model.state_codec import decode_state
from gpsl.model.task import Task, prefix_state_dicts
from gpsl.storage.files import write_file_atomically


def read_state_dicts(state: bytes | memoryview) -> tuple[dict[str, torch.Tensor], dict[str, torch.Tensor]]:
    """Return the client-side and the server-side tensors of a state blob, averaged if it has an average."""
    trees = decode_state(state)
    return select_inference_weights(trees["client"]), select_inference_weights(trees["server"])


def select_inference_weights(tree: dict[str, Any]) -> dict[str, torch.Tensor]:
    """Return the tensors that validation and export use, from the state of one half."""
    average = tree.get("average", {})
    return {
        key: average.get(key, tensor).to(tensor.dtype)
        for key, tensor in tree["model"].items()
        if isinstance(tensor, torch.Tensor)
    }


def export_weights(state: bytes | memoryview, step: int, path: Path, task: Task | None = None) -> None:
    """Write the weights under the keys of `task.export_state_dict`, or under `client.` and `server.`."""
    with convert_task_errors("export_state_dict"):
        tensors = _combine_halves(decode_state(state), task)
        content = safetensors.torch.save(
            {
                key: tensor.to_dense().clone(memory_format=torch.contiguous_format)
                for key, tensor in tensors.items()
            },
            metadata={"step": str(step)},
        )
    write_file_atomically(path, content)


def _combine_halves(trees: dict[str, Any], task: Task | None) -> dict[str, torch.Tensor]:
    halves = trees["client"], trees["server"]
    client_state, server_state = map(select_inference_weights, halves)
    if task is None:
        return prefix_state_dicts(client_state, server_state)
    is_default = type(task).export_state_dict is Task.export_state_dict
    if is_default and all(tree.get("has_unsplit_keys") for tree in halves):
        return client_state | server_state
    return task.export_state_dict(client_state, server_state)
