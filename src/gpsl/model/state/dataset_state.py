"""Finds the attributes of a `Dataset` that are training state, such as the rows of a replay buffer."""

from collections import deque
from typing import Any

from torch.utils.data import Dataset

from gpsl.model.checks.code_search import CodeSearch
from gpsl.model.checks.name_uses import Use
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
            if (use & Use.WRITE or is_empty or is_helper) and not is_method:
                DATASET_STATE_NAMES.setdefault(kind, set()).add(name)
