"""Finds the attributes of a `Dataset` that are training state, such as the rows of a replay buffer."""

import types
from collections import deque
from typing import Any

from torch.utils.data import Dataset

from gpsl.model.checks.code_patterns import is_image_cache
from gpsl.model.checks.code_search import CodeSearch
from gpsl.model.checks.name_uses import Use, list_bytecode_uses, list_name_uses
from gpsl.model.object_kinds import DATASET_STATE_NAMES, is_user_module, list_slot_names


def register_dataset_state(step_code: CodeSearch, task_class: type) -> None:
    """A restore covers what `step_code` writes, and the empty containers and helpers that it names."""
    for namespace in step_code.namespaces.values():
        owner = namespace.owner
        kind: Any = owner if isinstance(owner, type) else type(owner)
        if Dataset not in kind.__mro__:
            continue
        for name, use in step_code.list_uses(namespace.scopes).items():
            value = namespace.values.get(name)
            is_empty = isinstance(value, list | dict | set | deque) and not value
            is_helper = isinstance(value, Dataset) or is_user_module(type(value).__module__, task_class)
            is_method = hasattr(getattr(kind, name, None), "__get__") and name not in list_slot_names(kind)
            can_change = (use & Use.WRITE or is_empty or is_helper) and not is_method
            if can_change and not _is_constant_cache(step_code, kind, name):
                DATASET_STATE_NAMES.setdefault(kind, set()).add(name)


def _is_constant_cache(step_code: CodeSearch, kind: type, name: str) -> bool:
    """Return whether the steps use the attribute `name` only in methods that cache decoded images in it."""
    members = (member for cls in kind.__mro__ for member in vars(cls).values())
    methods = {x.__code__: x for x in members if isinstance(x, types.FunctionType)}
    step_codes = [code for code in step_code.codes if "/PIL/" not in code.co_filename]
    codes = [code for code in step_codes if name in list_bytecode_uses(code)]
    if not codes or not all(code in methods for code in codes):
        return False
    uses = (item for code in step_codes for item in list_name_uses(code).items())
    changing_names = {used_name for (_, used_name), use in uses if use & Use.WRITE}
    return all(is_image_cache(name, methods[code], changing_names) for code in codes)
