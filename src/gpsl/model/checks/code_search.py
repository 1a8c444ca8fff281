"""Finds the code that some modules and functions can run, and the namespaces whose names it uses.

Code obtains a value only through a name, or as an item of a container. A method's `self.x` refers to
instances of its class, and a global name to its own module. Any other `a.x` may refer to every object found.
"""

import functools
import inspect
import types
import weakref
from collections import deque
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import torch
from torch import nn

from gpsl.model.checks.name_uses import ANY_NAME, Use, list_bytecode_uses, list_name_uses
from gpsl.model.object_kinds import (
    MAX_SEARCHED_ITEMS,
    UNSEARCHED_PACKAGES,
    is_helper_class,
    is_process_local,
    is_searched_module,
    is_user_module,
    list_slot_names,
)

HOOK_NAMES = ("_forward_hooks", "_forward_pre_hooks", "_backward_hooks", "_backward_pre_hooks")
MAX_LIBRARY_OBJECTS = 32
"""Only the nearest ones are searched, because a library's objects can lead to all others of the process."""
_ATTRIBUTE_SCOPE, _KEY_SCOPE = "attribute", "key"
_OPERATOR_NAMES = ("__call__", "__getitem__", "__setitem__", "__getattr__", "__iter__", "__next__", "__len__")
_WRAPPED_NAMES: dict[type, tuple[str, ...]] = {
    property: ("fget",),
    classmethod: ("__func__",),
    functools.cached_property: ("func",),
    functools._lru_cache_wrapper: ("__wrapped__",),
}


class _Reference(NamedTuple):
    path: str
    value: Any
    use: int = Use.CONTENT
    receiver: type | None = None
    """The class of which `value` is a method."""


class _AttributeView(Mapping[str, Any]):
    """Reads a slot or a closure's cell at each access. `sources` has its owner and its attribute."""

    def __init__(self, sources: dict[str, tuple[object, str]]) -> None:
        self._sources = sources

    def __getitem__(self, name: str) -> Any:
        try:
            return object.__getattribute__(*self._sources[name])
        except (AttributeError, ValueError):  # An empty cell raises the latter.
            raise KeyError(name) from None

    def __iter__(self) -> Iterator[str]:
        return filter(self.__contains__, self._sources)

    def __len__(self) -> int:
        return sum(1 for _ in self)


class SearchedNamespace(NamedTuple):
    path: str
    values: Mapping[str, Any]
    owner: object
    scopes: set[Hashable]
    is_library: bool
    """Whether it holds a library's own state, such as a registry, and is no layer."""


class CodeSearch:
    def __init__(
        self,
        task: object,
        modules: Mapping[str, nn.Module],
        functions: Iterable[object],
        skipped_codes: Collection[types.CodeType] = (),
    ) -> None:
        """`modules` is by path, and includes the submodules."""
        self.codes: set[types.CodeType] = set()
        self.namespaces: dict[Hashable, SearchedNamespace] = {}
        self.objects: dict[int, object] = {}
        """All that the code can obtain, by id."""
        self._uses: dict[Hashable, dict[str, int]] = {}
        """By scope: a class, the id of a dict of variables, or a constant."""
        self._task, self._skipped_codes = task, skipped_codes
        self._module_classes = {cls for module in modules.values() for cls in type(module).__mro__}
        self._visited: set[Hashable] = set()
        self._library_object_ids: set[int] = set()
        pending = [child for item in modules.items() for child in self._visit_module(*item)]
        pending += [_Reference("self", function) for function in functions]
        while pending := pending or self._list_new_references():
            for reference in pending:
                pending += self._visit_value(*reference)
            pending = []

    def list_uses(self, scopes: Iterable[Hashable]) -> dict[str, int]:
        uses: dict[str, int] = {}
        for scope in scopes:
            for name, use in self._uses.get(scope, {}).items():
                if name != ANY_NAME or isinstance(scope, type):
                    uses[name] = uses.get(name, use) | use
        return uses

    def list_all_uses(self) -> dict[str, int]:
        return self.list_uses(self._uses)

    def list_key_uses(self, kind: type) -> dict[str, int]:
        """A subclass of `dict` may offer its keys as attributes."""
        return self.list_uses([_KEY_SCOPE] if kind is dict else [_KEY_SCOPE, _ATTRIBUTE_SCOPE])

    def _list_new_references(self) -> list[_Reference]:
        references = (x for namespace in self.namespaces.values() for x in self._list_references(namespace))
        return list(filter(self._is_new, references))

    def _list_references(self, namespace: SearchedNamespace) -> Iterator[_Reference]:
        receiver = namespace.owner if isinstance(namespace.owner, type) else None
        uses = self.list_uses(namespace.scopes)
        if isinstance(namespace.owner, dict):
            uses = self.list_key_uses(type(namespace.owner))
        for name in list_used_names(namespace, uses):
            use = uses.get(name, Use.CONTENT)
            yield _Reference(f"{namespace.path}.{name}", namespace.values[name], use, receiver)

    def _is_new(self, reference: _Reference) -> bool:
        return (id(reference.value), reference.use, reference.receiver) not in self._visited

    def _visit_module(self, path: str, module: nn.Module) -> Iterator[_Reference]:
        self._visited.add(id(module))
        self._add_instance(path, module, type(module).__mro__, ("forward", "__call__", "training"))
        for name, parameter in module.named_parameters(recurse=False):
            self._add_namespace(f"{path}.{name}", vars(parameter), parameter, [_ATTRIBUTE_SCOPE])
        yield from (_Reference(path, x) for name in HOOK_NAMES for x in vars(module).get(name, {}).values())

    def _visit_value(self, path: str, value: Any, use: int, receiver: type | None) -> Iterable[_Reference]:
        if not self._is_new(_Reference(path, value, use, receiver)):
            return ()
        self._visited.add((id(value), use, receiver))
        self.objects[id(value)] = value
        kind: Any = type(value)
        if kind is types.FunctionType:
            return self._visit_function(value, receiver)
        if kind is types.MethodType:
            owner = value.__self__
            receiver = owner if isinstance(owner, type) else type(owner)
            return _Reference(path, value.__func__, use, receiver), _Reference(path, owner)
        if kind in _WRAPPED_NAMES:
            return [_Reference(path, getattr(value, name), use, receiver) for name in _WRAPPED_NAMES[kind]]
        if issubclass(kind, nn.Module):
            return self._visit_other_module(path, value, use)
        if issubclass(kind, type):
            is_function = issubclass(value, torch.autograd.Function)
            self._add_classes(value.__mro__, ("forward", "backward") if is_function else ("step", "get_lr"))
        elif inspect.ismodule(value):
            if is_searched_module(value.__name__):
                self._add_namespace(path, vars(value), value, [_ATTRIBUTE_SCOPE], value.__name__)
        elif issubclass(kind, torch.utils.data.Dataset):  # Its `__getitem__` may fill a cache of samples.
            self._add_instance(path, value, kind.__mro__, ("__setitem__",))
        elif issubclass(kind, dict) and not use & Use.CONTENT:
            self._add_namespace(path, value, value, [])
        elif is_helper_class(kind) and self._admit_object(value):
            self._add_instance(path, value, kind.__mro__, _OPERATOR_NAMES)
        elif kind is weakref.ref:  # Its call does not call the referent.
            return [_Reference(path, value())]
        items = list_items(value)[:MAX_SEARCHED_ITEMS] if use & Use.CONTENT or kind is not dict else []
        return [
            _Reference(f"{path}[{index}]", item, use | Use.CONTENT)
            for index, item in enumerate(items)
            if not isinstance(item, int | float | str)
        ]

    def _visit_other_module(self, path: str, module: nn.Module, use: int) -> list[_Reference]:
        """A module that is not called, such as the parent, has values but does not run its `forward`."""
        if id(module) in self._visited:
            return []
        if use & Use.CALL:
            return [
                child for item in module.named_modules(prefix=path) for child in self._visit_module(*item)
            ]
        classes = [cls for cls in type(module).__mro__ if cls not in self._module_classes]
        self._add_instance(path, module, classes, ())
        return []

    def _visit_function(self, function: types.FunctionType, receiver: type | None) -> Iterator[_Reference]:
        code, module_name = function.__code__, function.__globals__.get("__name__", "builtins")
        if code in self._skipped_codes:
            return
        self.codes.add(code)
        cells = dict(zip(code.co_freevars, function.__closure__ or (), strict=True))
        variables = _AttributeView({name: (cell, "cell_contents") for name, cell in cells.items()})
        wrapped = vars(function).get("__wrapped__")
        yield _Reference(function.__name__, wrapped, Use.CALL, receiver)
        if not is_searched_module(module_name):  # PyTorch's layers read only their own attributes.
            for name, use in list_bytecode_uses(code).items() if receiver else ():
                self._add_use(receiver, name, use)
            yield from (_Reference(name, x) for name, x in variables.items() if x is not wrapped)
            return
        self._add_namespace(module_name, function.__globals__, None, [id(function.__globals__)], module_name)
        if cells:
            self._add_namespace(function.__name__, variables, function, [id(function)], module_name)
        for (kind, name), use in list_name_uses(code).items():
            scope: Hashable = (receiver or _ATTRIBUTE_SCOPE) if kind == "receiver" else kind
            if kind == "variable":
                scope = id(function if name in cells else function.__globals__)
            self._add_use(scope, name, use)
        if function.__defaults__ or function.__kwdefaults__:
            names = "__defaults__", "__kwdefaults__"
            defaults = _AttributeView({name: (function, name) for name in names})
            self._uses[names] = dict.fromkeys(names, Use.CONTENT | Use.CALL)
            self._add_namespace(function.__name__, defaults, None, [names], module_name)

    def _add_instance(
        self, path: str, instance: object, classes: Collection[type], called_names: Iterable[str]
    ) -> None:
        kind, attributes = type(instance), getattr(instance, "__dict__", {})
        is_module = isinstance(instance, nn.Module)
        registries = [attributes.get(x) for x in ("_buffers", "_parameters", "_modules") if is_module]
        slots = _AttributeView({name: (instance, name) for name in list_slot_names(kind)})  # type: ignore[arg-type]
        for values in (attributes, *(x for x in registries if isinstance(x, dict)), *filter(None, [slots])):
            scopes = [_ATTRIBUTE_SCOPE, *classes]
            self._add_namespace(path, values, instance, scopes, "" if is_module else kind.__module__)
        self._add_classes(classes, called_names)

    def _add_classes(self, classes: Collection[type], called_names: Iterable[str]) -> None:
        for name in called_names:
            self._add_use(next(iter(classes)), name, Use.CONTENT)
        for cls in classes:
            is_layer = cls is not nn.Module and cls.__module__.startswith("torch.nn.modules.")
            if is_layer or is_searched_module(cls.__module__):
                scopes = [_ATTRIBUTE_SCOPE, *classes]
                self._add_namespace(cls.__qualname__, vars(cls), cls, scopes, cls.__module__)

    def _add_namespace(
        self,
        path: str,
        values: Mapping[str, Any],
        owner: object,
        scopes: Iterable[Hashable],
        module_name: str = "",
    ) -> None:
        key = id(values)
        if isinstance(values, types.MappingProxyType | _AttributeView) and owner is not None:
            key = id(owner)  # Such a mapping is a new object each time.
        is_library = bool(module_name) and self._is_library(module_name)
        namespace = self.namespaces.setdefault(key, SearchedNamespace(path, values, owner, set(), is_library))
        namespace.scopes.update(scopes)

    def _add_use(self, scope: Hashable, name: str, use: int) -> None:
        uses = self._uses.setdefault(scope, {})
        uses[name] = uses.get(name, use) | use

    def _admit_object(self, value: object) -> bool:
        """Return whether to search the attributes of `value`. Those of a library's resource are not."""
        ids = self._library_object_ids
        if id(value) in ids or not self._is_library(type(value).__module__):
            return True
        if len(ids) < MAX_LIBRARY_OBJECTS and not is_process_local(value, self._task):
            ids.add(id(value))
        return id(value) in ids

    def _is_library(self, module_name: str) -> bool:
        is_container = module_name.partition(".")[0] in UNSEARCHED_PACKAGES  # Such as `argparse.Namespace`.
        return not (is_container or is_user_module(module_name, type(self._task)))  # type: ignore[arg-type]


def list_used_names(namespace: SearchedNamespace, uses: Mapping[str, int]) -> list[str]:
    names = namespace.values.keys() & uses.keys()
    if ANY_NAME in uses and not isinstance(namespace.owner, type):
        names |= {name for name in namespace.values if not name.startswith("_")}
    return sorted(names)


def list_items(value: Any) -> list[Any]:
    """Return what `value` holds without a name."""
    kind = type(value)  # `isinstance` would run a proxy's `__class__` property.
    if issubclass(kind, dict):
        return [*dict.keys(value), *dict.values(value)]
    if issubclass(kind, list | tuple | set | frozenset | deque):
        return list(value)
    if kind is functools.partial:
        return [value.func, *value.args, *value.keywords.values()]
    return [value.__func__] if kind is staticmethod else []
