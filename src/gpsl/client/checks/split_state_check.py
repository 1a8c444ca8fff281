"""Refuses a split model whose client half depends on state that `forward` changes, such as a step counter.

Only the server half keeps that state. The dependence may start late, so the check extrapolates each change.
"""

import copy
from collections.abc import Iterable
from typing import Any

import torch

from gpsl.model.gradients import compute_gradient
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import seed_generators
from gpsl.model.splitting.cut_search import isolate_state
from gpsl.model.splitting.model_part import ModelPart, join_path, run_until_cut
from gpsl.model.splitting.placeholders import CutError
from gpsl.model.state.namespaces import is_plain_data, list_namespaces

_STEP_COUNTS = [2, 3, 4, 5, *(10**exponent + offset for exponent in range(1, 8) for offset in (-2, -1, 0))]

_Entries = dict[str, tuple[Any, Any]]
"""By path, the container and the key of a number or a tensor."""


def check_state_independence(task: object, client: ModelPart, inputs: Any) -> None:
    model = client.cut.model
    with isolate_state(model):
        snapshots = []
        for _ in range(2):  # The first pass may fill a cache.
            try:
                with torch.no_grad():
                    _run_seeded(model, model, inputs)
            except Exception:  # The comparison with the halves reports it.
                return
            entries = _list_entries(task, client)
            snapshots.append({path: _copy_value(space[name]) for path, (space, name) in entries.items()})
        first, second = snapshots
        if not (paths := [path for path in first if _has_changed(first[path], second.get(path))]):
            return
        expected = _run_client_half(client, inputs)
        for step_count in _STEP_COUNTS:
            for path in paths:
                namespace, name = entries[path]
                namespace[name] = first[path] + (step_count - 1) * (second[path] - first[path])
            if not _run_client_half(client, inputs).allclose(expected, 1e-3, 1e-5, equal_nan=True):
                raise CutError(
                    f"the code before {client.cut.name!r} depends on state that every step changes "
                    f"({', '.join(paths)}), but the clients keep none; use it only after the cut"
                )


def _list_entries(task: object, client: ModelPart) -> _Entries:
    ancestors = client.cut.list_ancestors()
    namespaces = list_namespaces(dict(ancestors), task, [client.cut.model])
    pending: list[tuple[str, Any, Iterable[Any]]] = [
        *((path, space.values, dict(space.list_items())) for path, space in namespaces.items()),
        *((path, module._buffers, module._buffers) for path, module in ancestors.items()),
    ]
    entries: _Entries = {}
    for path, container, keys in pending:
        for key in keys:
            value, value_path = container[key], join_path(path, str(key))
            if type(value) in (int, float) or (type(value) is torch.Tensor and value.dtype is not torch.bool):
                entries[value_path] = container, key
            elif isinstance(value, dict | list) and is_plain_data(value):
                pending.append((value_path, value, value if isinstance(value, dict) else range(len(value))))
    return entries


def _copy_value(value: Any) -> Any:
    return value.detach().to_dense().clone() if isinstance(value, torch.Tensor) else value


def _has_changed(first: Any, second: Any) -> bool:
    if isinstance(first, torch.Tensor):
        return isinstance(second, torch.Tensor) and first.shape == second.shape and not first.equal(second)
    return isinstance(second, int | float) and abs(second - first) > 0


def _run_seeded(module: Any, model: torch.nn.Module, inputs: Any) -> Any:
    seed_generators(torch.device("cpu"), "state check")
    PrivateGenerators(model).seed_all("state check")
    return module(copy.deepcopy(inputs))


def _run_client_half(client: ModelPart, inputs: Any) -> torch.Tensor:
    """Return the activations and the norm of a gradient, with the unsplit model's own buffers."""
    with torch.enable_grad():
        outputs = _run_seeded(lambda batch: run_until_cut(client.cut, batch), client.cut.model, inputs)
    parameters = list(client.parameters())
    gradient = compute_gradient(outputs, torch.rand_like(outputs), parameters) if parameters else outputs
    return torch.cat([outputs.flatten().float(), gradient.float().norm()[None]]).detach()
