"""Builds each further model of a process from a new instance of the Task.

A builder may change a module that the constructor has created, so it is called once on an instance.
"""

import numpy as np
import torch

from gpsl.errors import TaskError
from gpsl.model.loading import load_task
from gpsl.model.object_kinds import is_module_namespace
from gpsl.model.state.codec import encode_tree
from gpsl.model.state.mutable_state import MAX_RESTORED_ARRAY_BYTES, Change, MutableState, has_equal_elements
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import RunSettings

_PARAMETER_HOOK_NAMES = ("_backward_hooks", "_post_accumulate_grad_hooks")


def build_next_model(model: SplitModel, settings: RunSettings) -> SplitModel:
    """The new instance finds the global variables as they were before `model` took a step."""
    model.state.reset_values()
    try:
        return SplitModel(load_task(settings), settings.training.seed, model.device)
    except TaskError as error:
        raise TaskError(
            f"a second instance of the Task cannot be built: {error}; let several exist in one process"
        ) from error


def replace_model(model: SplitModel, settings: RunSettings) -> SplitModel:
    """Return a successor of `model`, or raise `TaskError` if it would depend on the number of instances."""
    successor = build_next_model(model, settings)
    successor.state.save_unseeded_values(model.state)
    addresses = {_get_address(tensor) for tensor in _list_tensors(model).values()} - {0}
    shared = {name: x for name, x in _list_tensors(successor).items() if _get_address(x) in addresses}
    if not (shared or any(_count_global_hooks().values())) and _has_equal_tensors(model, successor):
        return successor
    successor.state.reset_values()
    state = MutableState(task_class := type(model.task), MAX_RESTORED_ARRAY_BYTES)
    state.add_roots({task_class.__name__: task_class})
    state.add_cached_results()
    previous, expected = successor, _describe_model(successor, shared)
    successor = build_next_model(previous, settings)
    successor.state.save_unseeded_values(previous.state)
    names = sorted(name for name, _ in _describe_model(successor, shared).items() - expected.items())
    if not (names or _has_equal_tensors(previous, successor)):  # An unseeded draw also differs.
        names = [change.path for change in state.list_changes() if _is_array_edit(change)]
    if names:
        raise TaskError(
            f"each instance of the Task changes {names[0]} again, which all instances of a process share; "
            "construct the model in __init__ or in its builder, register hooks on its modules, and clone "
            "a cached tensor before an edit"
        )
    return successor


def _has_equal_tensors(model: SplitModel, other_model: SplitModel) -> bool:
    tensors, others = _list_tensors(model), _list_tensors(other_model)
    return tensors.keys() == others.keys() and all(
        has_equal_elements(tensor, others[name]) for name, tensor in tensors.items() if _get_address(tensor)
    )


def _is_array_edit(change: Change) -> bool:
    """A variable that gets a new array may only refer to the latest instance's."""
    owner, kinds = change.holder.owner, {type(change.before), type(change.after)}
    is_variable = isinstance(owner, type) or is_module_namespace(owner)
    is_array = kinds in ({torch.Tensor}, {np.ndarray})
    return is_array and not is_variable and not has_equal_elements(change.before, change.after)


def _get_halves(model: SplitModel) -> torch.nn.Module:
    return torch.nn.ModuleDict({"client": model.client.model, "server": model.server.model})


def _list_tensors(model: SplitModel) -> dict[str, torch.Tensor]:
    halves = _get_halves(model)
    return dict((*halves.named_parameters(), *halves.named_buffers()))


def _get_address(tensor: torch.Tensor) -> int:
    is_plain = type(tensor) in (torch.Tensor, torch.nn.Parameter) and tensor.layout is torch.strided
    return tensor.data_ptr() if is_plain else 0


def _count_global_hooks() -> dict[str, int]:
    return _count_hooks("torch.nn.modules.module", vars(torch.nn.modules.module))


def _count_hooks(owner_name: str, attributes: dict[str, object]) -> dict[str, int]:
    registries = (x for name, x in attributes.items() if name.endswith("_hooks") and isinstance(x, dict))
    return {f"the hooks of {owner_name!r}": sum(map(len, registries))}


def _describe_model(model: SplitModel, shared_tensors: dict[str, torch.Tensor]) -> dict[str, object]:
    description: dict[str, object] = {**_count_global_hooks()}
    for name, module in _get_halves(model).named_modules():
        description |= _count_hooks(name, vars(module))
    for name, tensor in shared_tensors.items():
        description[f"the tensor {name!r}"] = encode_tree(tensor.detach())
        description |= _count_hooks(name, {key: getattr(tensor, key) for key in _PARAMETER_HOOK_NAMES})
    return description
