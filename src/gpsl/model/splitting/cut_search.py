"""Finds what a model uses before and after its cut, by running it on placeholders.

Each condition on an unknown value is first assumed to be false, and in a further pass to be true.
"""

import contextlib
import copy
import io
import warnings
from collections import deque
from collections.abc import Iterator
from typing import Any

import torch
from torch import nn

from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import encode_generator_states, seed_generators
from gpsl.model.splitting.model_part import (
    build_call_count_error,
    call_intercepted_module,
    intercept_calls,
    is_constant_call,
    list_ancestors,
)
from gpsl.model.splitting.placeholders import Condition, SymbolicPass, flatten_values

MAX_PASS_COUNT = 400
MAX_ASSUMED_COUNT = 6
"""The largest value that is tried for an unknown integer, such as a tensor's number of dimensions."""
_BATCH_SIZE = 2
_SCALAR_TYPES = bool | int | float | str | torch.dtype | None
_INTERNAL_NAMES = frozenset(vars(nn.Module()))

Member = nn.Module | torch.Tensor


class ForwardPath(SymbolicPass):
    """Records one path through `forward`. Only the modules that contain the cut run."""

    def __init__(self, ancestors: list[nn.Module], name: str, true_conditions: frozenset[Condition]) -> None:
        model = ancestors[0]
        activations = next(model.parameters(), torch.empty(0)).new_empty(_BATCH_SIZE)
        super().__init__(activations, true_conditions, model.state_dict(keep_vars=True).values())
        self.conditions: dict[bool, dict[Condition, bool]] = {True: {}, False: {}}
        """Like `members` and `used_ids`, by `is_before_cut`."""
        self.members: dict[bool, dict[int, Member]] = {True: {}, False: {}}
        """By id, in the order of their first use."""
        self.used_ids: dict[bool, set[int]] = {True: set(), False: set()}
        """Omits the tensors of which only metadata was read."""
        self.server_operations: list[tuple[str, list[object]]] = []
        self.error: Exception | None = None
        self.has_random_draw = False
        """Whether the code before the cut drew a real random number."""
        self._generators = PrivateGenerators(
            [
                (type(module).forward, [v for key, v in vars(module).items() if key not in _INTERNAL_NAMES])
                for module in ancestors
            ]
        )
        self._generator_states = self._encode_generator_states()
        self._name, self._cut_module = name, model.get_submodule(name)
        self._member_ids = set(map(id, (*model.modules(), *model.parameters(), *model.buffers())))

    def get_true_conditions(self, is_before_cut: bool) -> frozenset[Condition]:
        return frozenset(condition for condition, value in self.conditions[is_before_cut].items() if value)

    def evaluate_condition(self, condition: Condition) -> bool:
        return self.conditions[self.is_before_cut].setdefault(
            condition, super().evaluate_condition(condition)
        )

    def record_operation(self, name: str, operands: list[Any], is_metadata: bool = False) -> None:
        super().record_operation(name, operands)
        members = {id(operand): operand for operand in operands if id(operand) in self._member_ids}
        self.members[self.is_before_cut] |= members
        if not is_metadata:
            self.used_ids[self.is_before_cut] |= members.keys()
        if not self.is_before_cut:
            scalars = [repr(operand) for operand in operands if isinstance(operand, _SCALAR_TYPES)]
            self.server_operations.append((name, [*members, *scalars, torch.is_grad_enabled()]))

    def handle_call(self, module: nn.Module, /, *args: Any, **kwargs: Any) -> Any:
        if module is self._cut_module and not self.is_before_cut:
            raise build_call_count_error(self._name, 2)
        operands = list(flatten_values((args, kwargs)))
        self.record_operation("call", [*operands, module])
        if module is self._cut_module:
            self.is_before_cut = False
            self.has_random_draw = self._encode_generator_states() != self._generator_states
        elif is_constant_call(module, operands):
            return call_intercepted_module(module, *args, **kwargs)
        return self.build_result("result", [])

    def _encode_generator_states(self) -> bytes:
        with torch._C.DisableTorchFunction():
            return encode_generator_states() + self._generators.encode_states()


def explore_paths(model: nn.Module, name: str, is_training: bool) -> list[ForwardPath]:
    """Return paths that take each branch at least once, those with the fewest true conditions first."""
    ancestors = list(list_ancestors(model, name).values())
    other_modules = [module for module in model.modules() if module not in ancestors]
    paths: list[ForwardPath] = []
    new_branches: deque[frozenset[Condition]] = deque([frozenset()])
    combinations: list[frozenset[Condition]] = []  # Of known branches; tried until a path reaches the cut.
    known_conditions: set[Condition] = set()
    known_assumptions: set[frozenset[Condition]] = set()
    while len(paths) < MAX_PASS_COUNT:
        if not new_branches and not (combinations and all(path.is_before_cut for path in paths)):
            break
        with isolate_state(model), _suppress_output():
            model.train(is_training)
            seed_generators(torch.device("cpu"), "split_model")
            path = ForwardPath(
                ancestors, name, new_branches.popleft() if new_branches else combinations.pop()
            )
            try:
                with torch.enable_grad(), intercept_calls(other_modules, path.handle_call):
                    path.record_operation("return", list(flatten_values(path.run_model(model))))
            except Exception as error:
                path.error = error
        paths.append(path)
        true_conditions = path.get_true_conditions(True) | path.get_true_conditions(False)
        for condition, value in (path.conditions[True] | path.conditions[False]).items():
            assumptions = true_conditions | {condition}
            if not value and condition[1] + 1 < MAX_ASSUMED_COUNT and assumptions not in known_assumptions:
                (combinations if condition in known_conditions else new_branches).append(assumptions)
                known_conditions.add(condition)
                known_assumptions.add(assumptions)
    return paths


@contextlib.contextmanager
def isolate_state(model: nn.Module) -> Iterator[None]:
    """Undo the block's changes of attributes, hooks, buffers and `requires_grad`, but not of parameters."""
    parameters = [(parameter, parameter.requires_grad) for parameter in model.parameters()]
    buffers = [(buffer, buffer.data) for buffer in model.buffers()]
    namespaces = [(module, vars(module)) for module in model.modules()]
    memo = {id(member): member for member, _ in (*parameters, *buffers, *namespaces)}
    try:
        for buffer, values in buffers:
            buffer.data = values.clone()
        for module, namespace in namespaces:
            copies = {name: _copy_attribute(name, value, memo) for name, value in namespace.items()}
            object.__setattr__(module, "__dict__", copies)
        yield
    finally:
        for module, namespace in namespaces:
            object.__setattr__(module, "__dict__", namespace)
        for buffer, values in buffers:
            buffer.data = values
        for parameter, requires_grad in parameters:
            parameter.requires_grad = requires_grad


def _copy_attribute(name: str, value: Any, memo: dict[int, Any]) -> Any:
    if isinstance(value, _SCALAR_TYPES):
        return value
    try:
        return value.copy() if name in _INTERNAL_NAMES else copy.deepcopy(value, memo)
    except Exception:  # A file or a lock, for example.
        return value


@contextlib.contextmanager
def _suppress_output() -> Iterator[None]:
    """A path that no real input takes may warn about the input."""
    with warnings.catch_warnings(action="ignore"), contextlib.redirect_stdout(io.StringIO()):
        yield
