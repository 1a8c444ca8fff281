"""Finds and keys the random generators that a dataset, a model or a Task owns.

MONAI and Albumentations draw from generators of their own, which the operating system seeds. Each generator
is seeded in place from a key and its attribute path, so its draws are independent of the other generators'
and equal in every process.
"""

import contextlib
import functools
import gc
import itertools
import logging
import random
import types
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any, cast

import msgspec
import numpy as np
import torch

from gpsl.model.object_kinds import UNSEARCHED_PACKAGES, is_installed_module, is_module_namespace
from gpsl.model.randomness import derive_seed
from gpsl.model.seed_recovery import has_explicit_seed

MAX_VISITED_ITEMS = 10_000
"""Of one container. A longer one holds samples, not transforms."""
MAX_LIBRARY_OBJECTS = 10_000
"""Below one global variable of an installed package. More are a session or a registry, not a transform."""
MIN_SYSTEM_ENTROPY = 2**80
"""NumPy takes 128 bits from the operating system. A seed that a program chooses is usually below 2**64."""

_Generator = np.random.Generator | np.random.RandomState | random.Random | torch.Generator
_LEAF_TYPES = (str, bytes, int, float, type(None), np.ndarray, torch.Tensor, random.SystemRandom)
_PROCESS_WIDE_TYPES = (types.ModuleType, types.FrameType, logging.Logger)
"""The types that are not searched, because each refers to much of the process."""
_CODE_TYPES = (types.FunctionType, type)
_WRAPPER_TYPES = (types.MethodType, types.BuiltinMethodType, property, staticmethod, classmethod)
_GLOBAL_GENERATORS = (torch.default_generator, vars(np.random.mtrand)["_rand"], vars(random)["_inst"])


class PrivateGenerators:
    """The generators that `owner` reaches through attributes, containers, closures and global variables."""

    def __init__(self, owner: object) -> None:
        self._generators = dict(_find_generators(owner))
        self._initial_states = list(map(_get_state, self._generators.values()))

    def add_new_generators(self, owner: object) -> list[str]:
        """Add those that `owner` has acquired. Return the paths of the ones that the system has seeded."""
        known_ids, unseeded_paths = set(map(id, self._generators.values())), []
        for path, generator in _find_generators(owner):
            if id(generator) not in known_ids and path not in self._generators:
                self._generators[path] = generator
                self._initial_states.append(_get_state(generator))
                if _has_system_entropy(generator):
                    unseeded_paths.append(path)
        return unseeded_paths

    def seed_all(self, *keys: int | str) -> None:
        self.seed_paths(self._generators, *keys)

    def seed_paths(self, paths: Iterable[str], *keys: int | str) -> None:
        for path in paths:
            _seed_generator(self._generators[path], derive_seed(*keys, path))

    def find_unseeded_paths(self, build_owner: Callable[[], object]) -> list[str]:
        """Return the paths of the generators whose initial state differs between processes.

        `build_owner` returns a second instance of the owner. A generator that both instances share is
        judged by the length of its seed.
        """
        other_generators = dict(_find_generators(build_owner())) if self._generators else {}
        paths = []
        for (path, generator), state in zip(self._generators.items(), self._initial_states, strict=True):
            if (other := other_generators.get(path, generator)) is generator:
                is_unseeded = _has_system_entropy(generator)
            else:
                is_unseeded = _encode_state(state) != _encode_state(_get_state(other))
            if is_unseeded:
                paths.append(path)
        return paths

    def reset_all(self) -> None:
        """Return each generator to the state in which it was found."""
        self._set_states(self._initial_states)

    @contextlib.contextmanager
    def preserve_states(self) -> Iterator[None]:
        states = list(map(_get_state, self._generators.values()))
        try:
            yield
        finally:
            self._set_states(states)

    def _set_states(self, states: list[Any]) -> None:
        for generator, state in zip(self._generators.values(), states, strict=True):
            _set_state(generator, state)

    def encode_states(self) -> bytes:
        """Return a value that changes with every draw from a generator."""
        return _encode_state(list(map(_get_state, self._generators.values())))


def _find_generators(owner: object) -> Iterator[tuple[str, _Generator]]:
    """Search breadth-first. A generator with several paths is yielded once, with the first."""
    visited = {id(value): value for value in (owner, *_GLOBAL_GENERATORS)}
    queue = deque([("", owner, "")])
    object_counts = Counter[str]()  # By the path of an installed package's variable.
    while queue:
        path, value, variable_path = queue.popleft()
        if issubclass(type(value), _Generator):  # `isinstance` would run a proxy's `__class__` property.
            yield path, cast(_Generator, value)
            continue
        object_counts[variable_path] += 1
        if variable_path and object_counts[variable_path] > MAX_LIBRARY_OBJECTS:
            continue
        has_library_variables = not variable_path and _is_installed_function(value)
        for name, child in _list_children(value):
            if not issubclass(type(child), _LEAF_TYPES) and id(child) not in visited:
                visited[id(child)] = child
                child_path = f"{path}/{name}"
                is_variable = has_library_variables and not issubclass(type(child), _CODE_TYPES)
                queue.append((child_path, child, child_path if is_variable else variable_path))


def _is_installed_function(value: object) -> bool:
    return type(value) is types.FunctionType and is_installed_module(str(value.__globals__.get("__name__")))


def _list_children(value: Any) -> Iterable[tuple[int | str, object]]:
    """Return what `value` refers to, without running its properties or its `__getattr__`."""
    kind = type(value)
    if issubclass(kind, _PROCESS_WIDE_TYPES) or is_module_namespace(value):
        return []
    if issubclass(kind, dict):
        items = list(itertools.islice(dict.items(value), MAX_VISITED_ITEMS))
        return [(key if isinstance(key, str) else index, item) for index, (key, item) in enumerate(items)]
    if kind in (list, tuple):
        return enumerate(value[:MAX_VISITED_ITEMS])
    if issubclass(kind, type):
        is_library = _is_library(getattr(value, "__module__", "builtins"))
        return [] if is_library else [*vars(value).items(), *enumerate(value.__bases__)]
    if kind is types.FunctionType:
        return _list_function_children(value)
    if kind.__dictoffset__ and not issubclass(kind, (functools.partial, list, tuple, *_WRAPPER_TYPES)):
        with contextlib.suppress(AttributeError, TypeError):  # An extension type may hide its dictionary.
            return [*object.__getattribute__(value, "__dict__").items(), ("__class__", kind)]
    return enumerate(gc.get_referents(value)[:MAX_VISITED_ITEMS])  # Slots, cells and bound arguments.


def _list_function_children(function: types.FunctionType) -> Iterator[tuple[int | str, object]]:
    yield from enumerate((function.__closure__, function.__defaults__, function.__kwdefaults__))
    if not _is_library(function.__globals__.get("__name__")):
        names = list(iterate_code_names(function.__code__))
        for name in filter(function.__globals__.__contains__, names):
            yield name, (value := function.__globals__[name])
            if type(value) is types.ModuleType and not _is_library(vars(value).get("__name__")):
                yield from ((f"{name}.{key}", vars(value).get(key)) for key in names)


def iterate_code_objects(code: types.CodeType) -> Iterator[types.CodeType]:
    """Yield `code` and the code objects of its nested functions."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from iterate_code_objects(constant)


def iterate_code_names(code: types.CodeType) -> Iterator[str]:
    """Omit the names that instrumentation has inserted, such as `@pytest_ar` in an `assert`."""
    for nested in iterate_code_objects(code):
        yield from filter(str.isidentifier, nested.co_names)


def _is_library(module_name: object) -> bool:
    return str(module_name).partition(".")[0] in UNSEARCHED_PACKAGES


def _seed_generator(generator: _Generator, seed: int) -> None:
    if isinstance(generator, np.random.Generator):
        _set_state(generator, type(generator.bit_generator)(seed).state)
    elif isinstance(generator, torch.Generator):
        generator.manual_seed(seed)
    else:
        generator.seed(seed)


def _has_system_entropy(generator: _Generator) -> bool:
    if isinstance(generator, random.Random):
        return not has_explicit_seed(generator)
    seed_sequence = getattr(getattr(generator, "_bit_generator", None), "seed_seq", None)
    entropy = getattr(seed_sequence, "entropy", None)
    return isinstance(entropy, int) and entropy >= MIN_SYSTEM_ENTROPY


def _encode_state(state: object) -> bytes:
    return msgspec.json.encode(state, enc_hook=lambda array: array.tolist())


def _get_state(generator: _Generator) -> Any:
    if isinstance(generator, np.random.Generator):
        return generator.bit_generator.state
    return generator.getstate() if isinstance(generator, random.Random) else generator.get_state()


def _set_state(generator: _Generator, state: Any) -> None:
    if isinstance(generator, np.random.Generator):
        generator.bit_generator.state = state
    elif isinstance(generator, random.Random):
        generator.setstate(state)
    else:
        generator.set_state(state)
