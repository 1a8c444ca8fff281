"""Writes a committed state as a safetensors file."""

import hashlib
import json
from pathlib import Path
from typing import Any

import safetensors.torch
import torch

from gpsl.model.loading import convert_task_errors
from gpsl.model.state.codec import EncodedState, decode_state
from gpsl.model.state.stored_aliases import replace_copies
from gpsl.model.task import Task, prefix_state_dicts
from gpsl.model.tensors import encode_tensor
from gpsl.storage.files import write_file_atomically

CONVERTER_KEY = "converted_by"

_StateDicts = tuple[dict[str, torch.Tensor], dict[str, torch.Tensor]]


def read_state_dicts(state: EncodedState) -> _StateDicts:
    return select_inference_weights(decode_state(state))


def select_inference_weights(trees: dict[str, Any]) -> _StateDicts:
    """Return the client-side and the server-side tensors that validation and export use.

    They are the averaged ones if the state has an average. Otherwise the client half is the version that the
    server half last trained on.
    """
    client, server = trees["client"], trees["server"]
    client_tensors = (
        trees["paired_client"]["model"] if "paired_client" in trees else client.get("average", {})
    )
    return _replace_tensors(client["model"], client_tensors), _replace_tensors(
        server["model"], server.get("average", {})
    )


def _replace_tensors(state: dict[str, Any], replacements: dict[str, torch.Tensor]) -> dict[str, torch.Tensor]:
    tensors = {key: value for key, value in state.items() if isinstance(value, torch.Tensor)}
    return {key: replacements.get(key, tensor).to(tensor.dtype) for key, tensor in tensors.items()}


def export_weights(
    state: EncodedState, step: int, path: Path, task: Task | None = None, is_exact: bool | None = None
) -> None:
    """Write the weights under the keys of `task.export_state_dict`, or under `client.` and `server.`.

    The metadata has `step` and, if it is known, `is_exact`. `converted_by` names an `export_state_dict` that
    has changed values, so that the file cannot pass for their weights.
    """
    metadata: dict[str, object] = {"step": step}
    metadata |= {} if is_exact is None else {"is_exact": is_exact}
    with convert_task_errors("export_state_dict"):
        tensors = _combine_halves(decode_state(state), task)
        if task and _has_converted_values(task, tensors, state):
            metadata[CONVERTER_KEY] = get_converter_name(task)
        chunks = _encode_safetensors(tensors, {key: json.dumps(metadata[key]) for key in sorted(metadata)})
    write_file_atomically(path, *chunks)


def get_converter_name(task: Task) -> str:
    return f"{task.export_state_dict.__module__}:{task.export_state_dict.__qualname__}"


def read_header(content: bytes) -> tuple[dict[str, Any], int]:
    """Return the header of a valid safetensors file, and its size in bytes."""
    header_size = int.from_bytes(content[:8], "little")
    return json.loads(content[8 : 8 + header_size]), header_size


def _has_converted_values(task: Task, exported: dict[str, torch.Tensor], state: EncodedState) -> bool:
    """A cast and a new key are no conversion, unless the keys only change places."""
    if type(task).export_state_dict is Task.export_state_dict:
        return False
    halves = read_state_dicts(state)
    prefixed = prefix_state_dicts(*halves)
    for originals in (prefixed, halves[0] | halves[1]):
        if originals.keys() == exported.keys() and len(originals) == len(prefixed):
            return any(_hash_values(t) != _hash_values(originals[k].to(t.dtype)) for k, t in exported.items())
    dtypes = {tensor.dtype for tensor in exported.values()}
    digests = {_hash_values(tensor.to(dtype)) for tensor in prefixed.values() for dtype in dtypes}
    return not digests.issuperset(map(_hash_values, exported.values()))


def _hash_values(tensor: torch.Tensor) -> bytes:
    return hashlib.sha256(encode_tensor(tensor.to_dense())).digest()


def _encode_safetensors(
    tensors: dict[str, torch.Tensor], metadata: dict[str, str]
) -> list[bytes | memoryview]:
    """Return the file's chunks, which share the tensors' memory.

    The library supplies only the order and the type names. It would copy every tensor twice, and write the
    metadata in a random order, so that equal weights would give different files.
    """
    empty_tensors = {key: torch.empty(0, dtype=tensor.dtype) for key, tensor in tensors.items()}
    entries, chunks, offset = read_header(safetensors.torch.save(empty_tensors))[0], [], 0
    for key, entry in entries.items():
        tensor = tensors[key].detach().to_dense().resolve_conj().resolve_neg()
        chunks.append(
            content := encode_tensor(tensor.contiguous().as_strided([tensor.numel()], [1]).view(torch.uint8))
        )
        entry.update(shape=list(tensor.shape), data_offsets=[offset, offset := offset + len(content)])
    header = json.dumps(
        {"__metadata__": metadata} | entries, ensure_ascii=False, separators=(",", ":")
    ).encode()
    header += b" " * (-len(header) % 8)
    return [len(header).to_bytes(8, "little"), header, *chunks]


def _combine_halves(trees: dict[str, Any], task: Task | None) -> dict[str, torch.Tensor]:
    halves = trees["client"], trees["server"]
    client_state, server_state = select_inference_weights(trees)
    if task is None:
        return prefix_state_dicts(client_state, server_state)
    if trees["client"].get("has_unsplit_keys") and not trees["client"].get("has_own_aliases"):
        replace_copies(task, client_state, server_state)
    is_default = type(task).export_state_dict is Task.export_state_dict
    if is_default and all(tree.get("has_unsplit_keys") for tree in halves):
        return client_state | server_state
    return task.export_state_dict(client_state, server_state)
