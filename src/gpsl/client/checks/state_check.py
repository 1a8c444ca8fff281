"""Refuses a client half whose pass changes anything. Each client takes other passes, so it has no state.

There are two exceptions. `Task.transient_attributes` are reset before each pass. A library's layer, which
the Task's author cannot edit, may keep a cache or a scratch value in its attributes, if a pass leaves the
same values and outputs after another pass as on a new module.

After `split_model`, the attributes of the modules that contain the cut are the server half's state: see
`cut_state.py`.
"""

import contextlib
import re
from collections.abc import Callable, Sequence, Set
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from gpsl.client.checks.partition_check import has_other_outputs
from gpsl.client.checks.probe_model import ProbeModel
from gpsl.client.passes.cut_state import is_around_cut
from gpsl.model.splitting.placeholders import METADATA_NAMES, get_function_name
from gpsl.model.state.digests import compute_digest
from gpsl.model.state.mutable_state import Change
from gpsl.model.state.watched_objects import (
    DigestHolder,
    StateRuleError,
    WatchedObjects,
    format_paths,
    is_equal_replacement,
    list_model_tensors,
)
from gpsl.model.task import Task
from gpsl.source_code import CLIENT_STATE

_RunPass = Callable[[int], torch.Tensor]
"""Runs the pass with the given index, which selects its weights, its inputs and its random state."""


class _ForeignWeightGuard(TorchFunctionMode):
    """Finds a read of a trainable layer outside the client half, whose weights the clients never receive."""

    def __init__(self, probe: ProbeModel) -> None:
        super().__init__()
        module, holders = probe.model.module, probe.built_objects.holders
        own_ids = set(map(id, (*list_model_tensors(module), *module.parameters(), *module.buffers())))
        layers = {
            x.path: y for x in holders if isinstance(y := getattr(x, "instance", None), torch.nn.Module)
        }
        self.paths = {
            id(tensor): f"{path}.{name}"
            for path, layer in layers.items()
            if any(parameter.requires_grad for parameter in layer.parameters(recurse=False))
            for name, tensor in (*layer.named_parameters(recurse=False), *layer.named_buffers(recurse=False))
            if id(tensor) not in own_ids
        }
        self._read_paths: list[str] = []

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if get_function_name(func) not in METADATA_NAMES:
            self._read_paths += (
                self.paths[id(x)] for x in tree_leaves((args, kwargs)) if id(x) in self.paths
            )
        return func(*args, **(kwargs or {}))

    def check_reads(self) -> None:
        if self._read_paths:
            raise StateRuleError(
                f"the client model reads {self._read_paths[0]}, but the clients receive only its own "
                "state_dict; make that layer a submodule of the client model, or freeze it"
            )


def check_statelessness(probe: ProbeModel, weights: Sequence[memoryview], batches: Sequence[Any]) -> None:
    """Compare the pass on the second `weights` and `batches` with and without the pass on the first ones."""
    model = probe.model

    def run_training_pass(index: int) -> torch.Tensor:
        with torch.enable_grad():
            outputs = model.run_pass(weights[index], batches[index], (index, 0, 0))
            if outputs.requires_grad:  # A hook may run in the backward pass.
                torch.autograd.grad(outputs.sum(), model.parameters, allow_unused=True)
        return outputs.detach().clone()

    _check_passes(probe, run_training_pass)
    if (guard := _ForeignWeightGuard(probe)).paths:
        with contextlib.suppress(Exception), guard:
            run_training_pass(0)
        guard.check_reads()
    if type(model.task).load_validation_dataset is not Task.load_validation_dataset:
        _check_passes(probe, lambda index: model.run_evaluation_pass(weights[index], batches[index]))
    probe.reset_state()


def _check_passes(probe: ProbeModel, run_pass: _RunPass) -> None:
    results = []
    for indices in ([1], [0, 1]):
        probe.reset_state()
        try:
            outputs = list(map(run_pass, indices))[-1]
        except StateRuleError:
            raise
        except Exception:  # The step that uses such a sample reports it.
            return
        changes = _list_library_changes(probe)
        compared = (x for x in changes if not is_around_cut(x, probe.built_objects, probe.model.module))
        results.append((outputs, {change.path: compute_digest([change.after]) for change in compared}))
    (expected, expected_digests), (actual, digests) = results
    if changes and (has_other_outputs(expected, actual) or digests != expected_digests):
        raise _build_state_error(
            [x for x in changes if digests.get(x.path) != expected_digests.get(x.path)] or changes
        )


def _list_library_changes(probe: ProbeModel) -> list[Change]:
    """Raise `StateRuleError` for any other change."""
    objects = probe.built_objects
    changes, refused_changes = list[Change](), list[Change]()
    task_names = objects.transient_names & vars(probe.model.task).keys()
    for change in objects.list_changes():
        _refuse_stored_loss(change, task_names)
        if objects.is_exempt(change) or is_equal_replacement(change):
            continue
        is_allowed = _is_library_value(change, objects) or is_around_cut(change, objects, probe.model.module)
        (changes if is_allowed else refused_changes).append(change)
    if refused_changes:
        raise _build_state_error(refused_changes)
    for change in objects.list_transient_changes():
        _refuse_stored_loss(change, task_names)
    return changes


def _is_library_value(change: Change, objects: WatchedObjects) -> bool:
    """Of any other layer, only the training mode counts, which `forward` may set."""
    layers = [holder.instance for holder, _ in objects.list_attributes(change)]
    if not layers or isinstance(change.holder, DigestHolder):
        return False
    return all(isinstance(layer, torch.nn.Module) for layer in layers) and (
        change.key == "training" or all(map(objects.is_library_object, layers))
    )


def _refuse_stored_loss(change: Change, task_names: Set[str]) -> None:
    """`compute_loss` would find the initial value of the Task's transient attributes, `task_names`."""
    is_in_task = not task_names.isdisjoint(re.split(r"[.\[]", change.path))
    tensors = (x for x in tree_leaves(change.after) if isinstance(x, torch.Tensor) and x.grad_fn)
    if any(is_in_task or tensor.ndim == 0 for tensor in tensors):
        raise StateRuleError(
            f"the client model stores a differentiable tensor in {change.path}, but only the activations "
            "reach compute_loss; return an auxiliary loss for each sample as part of them, or detach it"
        )


def _build_state_error(changes: list[Change]) -> StateRuleError:
    names = sorted({change.path.rpartition(".")[2].partition("[")[0] for change in changes})
    return StateRuleError(
        f"{CLIENT_STATE}: a pass changes {format_paths(changes)}, but each client takes other "
        f"passes; move that layer to the server model, or add {', '.join(map(repr, names[:8]))} to "
        "Task.transient_attributes if no later pass needs the value"
    )
