"""Watches the content of the values that the client half's code can read.

The trainer never runs the client-side layers, and the clients receive only their `state_dict`. So a change
that the trainer's code makes to any other value that those layers read would not take effect.

The server half may share a helper or a hook with the client half, so that code can run in the trainer too.
Its counters, logs and caches are therefore not watched. The clients check that they affect no output.
That check misses a write that only the server side's argument selects, so such a value is watched if it
can reach the client half's result.
"""

import contextlib
import enum
import functools
import types
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any, Self

import numpy as np
import torch
from torch import nn

from gpsl.model.checks.code_patterns import writes_only_logs
from gpsl.model.checks.code_search import (
    HOOK_NAMES,
    CodeSearch,
    SearchedNamespace,
    list_items,
    list_used_names,
)
from gpsl.model.checks.hook_results import has_result
from gpsl.model.checks.name_uses import ANY_KEY, Use
from gpsl.model.checks.optional_writes import find_optional_writes
from gpsl.model.checks.value_flow import ValueFlow
from gpsl.model.object_kinds import MAX_SEARCHED_ITEMS, is_helper_class, is_process_local, list_slot_names
from gpsl.protocol.checksum import compute_checksum, split_bytes

COMPARED_BYTES_PER_CALL = 2**24
"""A value of n times this size is read at every n-th comparison, or when its length or version changes."""
_BYTES_PER_ITEM = COMPARED_BYTES_PER_CALL // MAX_SEARCHED_ITEMS
_MAX_DEPTH = 8
_SCALAR_TYPES = (bool, int, float, str, types.NoneType, np.generic, enum.Enum, torch.dtype)
_VALUE_TYPES = (*_SCALAR_TYPES, bytes, complex, range, slice, torch.device)
_CONTAINER_TYPES = (dict, list, tuple, set, frozenset, deque)
_ARRAY_TYPES = (torch.Tensor, np.ndarray, bytearray)
_STEP_METHOD_NAMES = (
    "transform_batch",
    "compute_loss",
    "build_optimizer",
    "build_client_optimizer",
    "build_scheduler",
)
_GRADIENT_HOOK_NAMES = ("_backward_hooks", "_post_accumulate_grad_hooks")


class ReadValues:
    def __init__(
        self,
        task: Any,
        modules: Mapping[str, nn.Module],
        server_model: nn.Module | None,
        hooks: Iterable[object] = (),
        sent_tensors: Iterable[object] = (),
    ) -> None:
        """`modules` is by path, and includes the submodules. `server_model` is None before it is built.

        The clients also run `hooks`, and receive `sent_tensors` besides the state of `modules`.
        """
        self._task, self._modules, self._server_model = task, modules, server_model
        self._search = CodeSearch(task, modules, [x for x in hooks if not _is_log_hook(task, x)])
        self._parameters = {
            f"{path}.{name}.requires_grad": parameter
            for path, module in modules.items()
            for name, parameter in module.named_parameters(recurse=False)
        }
        tensors: list[Any] = [*sent_tensors, *(x for m in modules.values() for x in _list_state_tensors(m))]
        self._sent_tensors = {id(tensor): tensor for tensor in tensors}
        self._sent_storages = {tensor.untyped_storage() for tensor in tensors if _is_dense_tensor(tensor)}
        self._key_uses = functools.cache(self._search.list_key_uses)
        self._optional_names = self._list_optional_names()
        registry_ids = {id(x) for module in modules.values() for x in (module._parameters, module._modules)}
        self._namespaces = [
            (namespace, uses)
            for namespace in self._search.namespaces.values()
            if not (isinstance(namespace.owner, dict) or id(namespace.values) in registry_ids)
            if (uses := self._list_watched_uses(namespace))
        ]
        self._large_values: dict[int, tuple[object, object, object]] = {}
        """By id, each value with its length or version, and with its fingerprint."""
        self._call_count = 0
        self._initial_values = self._read_values()
        self._initial_fingerprints = self._compute_fingerprints(self._initial_values)

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def list_changes(self) -> dict[str, str | None]:
        """Return, by path, a description of each value that has changed since construction."""
        self._call_count += 1
        fingerprints = self._compute_fingerprints(values := self._read_values())
        if fingerprints == self._initial_fingerprints:
            return {}
        return {
            path.lstrip("."): describe_value(values.get(path, [])) or None
            for path in sorted(fingerprints.keys() | self._initial_fingerprints.keys())
            if fingerprints.get(path) != self._initial_fingerprints.get(path)
            if not self._has_equal_replacements(path, values.get(path, []), fingerprints.get(path, []))
            if not any(map(self._is_log_file, values.get(path, ())))
        }

    @functools.cached_property
    def _step_search(self) -> CodeSearch:
        """The trainer's code that the clients do not run."""
        methods = [self._task.build_server_model] if self._server_model is None else []
        return search_step_code(self._task, self._server_model, methods, self._search.codes)

    @functools.cached_property
    def _step_uses(self) -> dict[str, int]:
        return self._step_search.list_all_uses()

    def _list_optional_names(self) -> set[str]:
        """Return the names that the client's code writes only for some arguments, which a step may pass."""
        if self._server_model is None:  # Its builder may run the client half, to infer a shape.
            return set()
        writes = find_optional_writes(self._search.codes)
        names = [
            name for name, writer_names in writes.items() if not writer_names.isdisjoint(self._step_uses)
        ]
        return set(filter(ValueFlow(self._search.codes).can_affect_result, names)) if names else set()

    def _list_watched_uses(self, namespace: SearchedNamespace) -> dict[str, int]:
        uses = self._search.list_uses(namespace.scopes)
        parameter_names = getattr(namespace.owner, "_parameters", {}) if _is_module(namespace.owner) else {}
        for name in list_used_names(namespace, uses):
            value, use = namespace.values[name], uses.get(name, Use.CONTENT)
            if any(f"{name}_{suffix}" in parameter_names for suffix in ("v", "orig")):
                uses[name] = 0  # A hook of PyTorch derives it in each pass.
            elif isinstance(value, list | dict | set) and not value and not self._is_step_value(name, value):
                uses[name] = use | Use.ACCUMULATION  # Only the client's code can fill it.
            elif use & Use.ASSIGNMENT and name not in self._optional_names:
                uses[name] = 0 if self._is_helper_cache(namespace, name) else use
        return uses

    def _is_helper_cache(self, namespace: SearchedNamespace, name: str) -> bool:
        """Return whether only the client's code writes this attribute. Another class may use `name` too."""
        kind: Any = type(namespace.owner)
        if namespace.is_library or issubclass(kind, nn.Module) or not is_helper_class(kind):
            return False
        search = self._step_search
        uses = search.list_uses(namespace.scopes).get(name, 0) | search.list_key_uses(kind).get(name, 0)
        return not uses & Use.WRITE

    def _is_step_value(self, name: str, value: object) -> bool:
        return name in self._step_uses or id(value) in self._step_search.objects

    def _read_values(self) -> dict[str, list[Any]]:
        """Two namespaces may have one path."""
        values: dict[str, list[Any]] = {path: [x.requires_grad] for path, x in self._parameters.items()}
        for namespace, uses in self._namespaces:
            for name in list_used_names(namespace, uses) if namespace.values else ():
                entry = name, namespace.values[name], uses.get(name, Use.CONTENT)
                for path, value in self._iterate_values(namespace.path, *entry, namespace.is_library):
                    values.setdefault(path, []).append(value)
        for path, module in self._modules.items():
            registries = [vars(module).get(name, {}) for name in HOOK_NAMES]
            values[f"{path}.<hooks>"] = [str(list(map(len, registries)))]
            values[f"{path}.<layers>"] = [type(module), *module._modules.values()]
            if any(registries):
                hooks = (hook for registry in registries for hook in registry.values())
                if hooks_with_result := [hook for hook in hooks if has_result(self._task, hook)]:
                    values[f"{path}.<hooks with a result>"] = hooks_with_result
        return values

    def _iterate_values(
        self, prefix: str, name: str, value: Any, use: int, is_library: bool, depth: int = 0
    ) -> Iterator[tuple[str, object]]:
        """Yield `value`, or those of its entries that the code names, unless it is a log or a cache."""
        path, kind = f"{prefix}.{name}", type(value)
        if name in self._optional_names and not is_library:
            use &= ~Use.WRITE
        if use & ~Use.ANY_ITEM == Use.CONTENT and kind in (bool, int, float):
            yield path, value
            return
        if use & Use.ASSIGNMENT and (is_library or not self._step_uses.get(name, 0) & Use.WRITE):
            return
        if issubclass(kind, dict) and (is_library or use & Use.WRITE or self._is_read_by_keys(value, use)):
            uses = self._key_uses(kind)
            for key in (key for key in uses if dict.__contains__(value, key) and depth < _MAX_DEPTH):
                yield from self._iterate_values(path, key, value[key], uses[key], is_library, depth + 1)
            return
        if use & Use.ACCUMULATION or not use & Use.READ:
            return
        is_mutated = use & Use.MUTATION and issubclass(kind, (*_ARRAY_TYPES, *_CONTAINER_TYPES))
        if is_mutated and (is_library or not self._is_step_value(name, value)):
            return
        if use & Use.READ == Use.CALL and not callable(value) and value is not None:  # As for `tensor.log()`.
            return
        if use & Use.READ == Use.METADATA and issubclass(kind, torch.Tensor):
            return
        if not is_library or issubclass(kind, (*_SCALAR_TYPES, torch.Tensor, tuple)):
            yield path, value

    def _is_read_by_keys(self, value: dict[Any, Any], use: int) -> bool:
        """A dict whose keys the code names, and which it otherwise only passes on, is a configuration."""
        return not use & Use.CONTENT or (
            not use & Use.ANY_ITEM
            and ANY_KEY not in self._key_uses(type(value))
            and any(dict.__contains__(value, key) for key in self._key_uses(type(value)))
        )

    def _has_equal_replacements(self, path: str, values: list[Any], fingerprints: Any) -> bool:
        """Return whether `path` differs only in objects that were created again with equal attributes."""
        former_values = self._initial_values.get(path, [])
        former_fingerprints: Any = self._initial_fingerprints.get(path, [])
        return len(former_values) == len(values) and all(
            old == new or (old == id(former) and self._is_equal_object(former, value))
            for former, value, old, new in zip(
                former_values, values, former_fingerprints, fingerprints, strict=True
            )
        )

    def _is_equal_object(self, first: Any, second: Any, depth: int = 0) -> bool:
        """A new parameter is never equal, because the optimizer has the former one."""
        if first is second:
            return True
        kind: Any = type(first)
        if (
            kind is not type(second)
            or depth > _MAX_DEPTH
            or isinstance(first, nn.Parameter | type | functools.partial)
        ):
            return False
        if isinstance(first, _ARRAY_TYPES):
            return self._compute_array_fingerprint(first) == self._compute_array_fingerprint(second)
        if isinstance(first, _VALUE_TYPES):
            return repr(first) == repr(second)
        if isinstance(first, _CONTAINER_TYPES):
            items = list_items(first), list_items(second)
        elif isinstance(first, types.FunctionType):
            has_state = first.__closure__ or first.__defaults__ or first.__kwdefaults__
            return first.__code__ is second.__code__ and not has_state
        elif is_helper_class(kind) and hasattr(first, "__dict__") and not list_slot_names(kind):  # type: ignore[arg-type]
            items = list_items(vars(first)), list_items(vars(second))
        else:
            return False
        return len(items[0]) == len(items[1]) and all(
            self._is_equal_object(*pair, depth + 1) for pair in zip(*items, strict=True)
        )

    def _compute_fingerprints(self, values: dict[str, list[Any]]) -> dict[str, object]:
        return {path: [self._compute_fingerprint(x) for x in items] for path, items in values.items()}

    def _compute_fingerprint(self, value: Any, depth: int = 0) -> object:
        """Return an object that equals an earlier result only if `value` has the same content."""
        kind = type(value)
        if kind is bool or kind is str or kind is int:
            return kind, value
        if issubclass(kind, (type, nn.Module)):
            return id(value)
        if issubclass(kind, _VALUE_TYPES):
            return repr(value)
        if kind is types.MethodType:
            return id(value.__func__), id(value.__self__)
        if issubclass(kind, _ARRAY_TYPES):
            with torch._C.DisableTorchFunction(), torch._C._DisableTorchDispatch():
                return self._compute_array_fingerprint(value)
        if issubclass(kind, _CONTAINER_TYPES) and depth < _MAX_DEPTH:
            size = len(value) * _BYTES_PER_ITEM if len(value) > MAX_SEARCHED_ITEMS else 0
            return self._limit_rate(
                value,
                size,
                len(value),
                lambda: [self._compute_fingerprint(item, depth + 1) for item in list_items(value)],
            )
        return id(value)

    def _compute_array_fingerprint(self, value: Any) -> object:
        version = None
        if isinstance(value, torch.Tensor):
            is_dense = _is_dense_tensor(value)
            if id(value) in self._sent_tensors or (
                is_dense and value.untyped_storage() in self._sent_storages
            ):
                return None
            version = None if value.is_inference() else value._version
            if not is_dense:
                return id(value), version
        with contextlib.suppress(RuntimeError, TypeError, ValueError):  # As for an array of objects.
            size = len(value) if isinstance(value, bytearray) else value.nbytes
            return self._limit_rate(value, size, version, lambda: _hash_array(value))
        return id(value)

    def _limit_rate(
        self, value: object, size: int, version: object, compute_fingerprint: Callable[[], object]
    ) -> object:
        if size <= COMPARED_BYTES_PER_CALL:
            return compute_fingerprint()
        entry = self._large_values.get(id(value))
        if not entry or entry[1] != version or self._call_count % (1 + size // COMPARED_BYTES_PER_CALL) == 0:
            entry = self._large_values[id(value)] = value, version, compute_fingerprint()
        return entry[2]

    def _is_log_file(self, value: object) -> bool:
        is_data = isinstance(value, (*_VALUE_TYPES, *_ARRAY_TYPES))
        return not (is_data or callable(value)) and is_process_local(value, self._task)


def search_step_code(
    task: object,
    server_model: nn.Module | None,
    methods: Iterable[object] = (),
    skipped_codes: Collection[types.CodeType] = (),
) -> CodeSearch:
    """Search the server half and `methods`, which are by default those that run in or set up a step."""
    modules = {} if server_model is None else dict(server_model.named_modules())
    hooks = [] if server_model is None else list_gradient_hooks(server_model)
    methods = methods or [getattr(task, name) for name in _STEP_METHOD_NAMES]
    return CodeSearch(task, modules, [*methods, *hooks], skipped_codes)


def list_gradient_hooks(model: nn.Module) -> list[object]:
    registries = (
        getattr(parameter, name) for parameter in model.parameters() for name in _GRADIENT_HOOK_NAMES
    )
    return [hook for registry in registries if registry for hook in registry.values()]


def _is_log_hook(task: object, hook: object) -> bool:
    """A hook without a result may still change a gradient in place."""
    codes = () if has_result(task, hook) else CodeSearch(task, {}, [hook]).codes
    return bool(codes) and all(map(writes_only_logs, codes))


def _hash_array(value: Any) -> object:
    if isinstance(value, torch.Tensor):  # `numpy` would make the tensor's own storage unresizable.
        copy = value.detach().to("cpu", copy=True, memory_format=torch.contiguous_format)
        return value.dtype, value.shape, _hash_array(copy.view(-1).view(torch.uint8).numpy())
    array = np.ascontiguousarray(value)
    return array.dtype, array.shape, compute_checksum(split_bytes(array.reshape(-1).view(np.uint8).data))


def _is_module(value: object) -> bool:
    return issubclass(type(value), nn.Module)


def describe_value(value: Any) -> str:
    """Return a text that changes with a scalar or a constant tensor, but not with the processor's rounding.

    It is empty for any other value.
    """
    if isinstance(value, _SCALAR_TYPES):
        return repr(value)
    if type(value) in (list, tuple):
        return ",".join(filter(None, map(describe_value, value[:MAX_SEARCHED_ITEMS])))
    if type(value) is not torch.Tensor:
        return ""
    with torch._C.DisableTorchFunction():  # `item` also prevents a replay, which would skip this code.
        if not _is_dense_tensor(value) or value.is_complex():
            return ""
        values = value.detach().float()
        return " ".join(f"{part.sum().item():.4g}" for part in (values.clamp(min=0), values.clamp(max=0)))


def _is_dense_tensor(value: object) -> bool:
    return (
        isinstance(value, torch.Tensor)
        and value.layout is torch.strided
        and not (value.is_meta or value.is_quantized)
    )


def _list_state_tensors(module: nn.Module) -> list[torch.Tensor]:
    buffers = module.named_buffers(recurse=False)
    persistent = (buffer for name, buffer in buffers if name not in module._non_persistent_buffers_set)
    return [*module.parameters(recurse=False), *persistent]
