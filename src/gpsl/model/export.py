"""Writes a committed state as a safetensors file."""

import operator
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
    trees = decode_state(state)
    halves = trees["client"], trees["server"]
    combine_states = task.export_state_dict if task else prefix_state_dicts
    is_default = getattr(combine_states, "__func__", None) is Task.export_state_dict
    if is_default and all(tree.get("has_unsplit_keys") for tree in halves):
        combine_states = operator.or_
    with convert_task_errors("export_state_dict"):
        tensors = combine_states(*map(select_inference_weights, halves))
        content = safetensors.torch.save(
            {
                key: tensor.to_dense().clone(memory_format=torch.contiguous_format)
                for key, tensor in tensors.items()
            },
            metadata={"step": str(step)},
        )
    write_file_atomically(path, content)
