"""Reads the Python attributes of state formats 2 to 6, which also saved those of helper objects and globals.

A value outside the rule of `task_state.py` is loaded too. So an export has it, and the first commit of a
continued run refuses it by name, unless the Task's `load_state_dict` names it by then.
"""

import re
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import torch

from gpsl.errors import TaskError
from gpsl.model.splitting.model_part import join_path
from gpsl.model.state.mutable_state import MISSING, Holder, MappingHolder
from gpsl.model.state.plain_values import restore_value

_STORES = (
    ("task", "variables", ""),
    ("client", "attributes", "client"),
    ("client", "other_attributes", "self"),
    ("server", "attributes", "server"),
    ("server", "other_attributes", "self"),
)
"""Each store's tree, its key in that tree, and the present path of its root."""


def convert_former_attributes(
    trees: dict[str, Any], is_built: Callable[[tuple[object, ...], Any], bool]
) -> None:
    """Move the attributes to `trees["task"]["former_values"]`. `is_built` recognizes an unchanged value."""
    task_tree, entries = trees.setdefault("task", {}), dict[tuple[str, str], Any]()
    late_trees = [tree or {} for _, tree in trees.pop("task_changes", None) or ()]
    alias_groups = trees["client"].get("aliases") or task_tree.get("aliases", ())
    view_keys = {tuple(path[1:3]) for group in alias_groups for path, _, _ in group}
    for index, (tree_name, store_name, root) in enumerate(_STORES):
        stores = [trees[tree_name].get(store_name, {})]
        stores += (tree.get(store_name, {}) for tree in late_trees if tree_name != "client")
        for key, (values, descriptions, deleted_names) in (x for store in stores for x in store.items()):
            path = f"{tree_name}_{key[1:]}" if key.startswith(".optimizer") else join_path(root, key)
            path = re.sub(r"\._(parameters|buffers|modules)$", "", path)
            entries |= {(path, name): (MISSING, False, False) for name in deleted_names}
            for name, value in values.items():
                is_in_place = descriptions.get(name, [False])[0]
                if (key, name) in view_keys and not is_in_place:  # A step has made it share memory.
                    entries[f"the memory of {path}", name] = value, False, False
                entries[path, name] = value, is_in_place, is_built(("attribute", index, key, name), value)
    task_tree["former_values"] = entries


def load_former_values(
    tree: dict[str, Any], holders: Iterable[Holder], device: torch.device, is_training: bool
) -> None:
    if not (entries := tree.get("former_values")):
        return
    holders_by_path: dict[str, list[MappingHolder]] = {}
    for holder in holders:
        if isinstance(holder, MappingHolder):
            holders_by_path.setdefault(re.sub(r"\[(\d+)\]", r".\1", holder.path), []).append(holder)
    for (path, name), (value, is_in_place, is_built) in entries.items():
        if not (candidates := holders_by_path.get(path)):
            if is_training and not is_built and tree.get("needs_former_values"):
                raise TaskError(
                    f"gpsl 0.6.0 or earlier has saved {path}.{name}, which this gpsl cannot restore; run "
                    "`gpsl export` and `gpsl run stop`, keep that value in an attribute of the Task or a "
                    "module, and start a new run with --initial-weights"
                )
            continue
        holder = next((x for x in candidates if name in x.content), candidates[-1])
        # A builder may have derived an unchanged tensor or float from the weights, or from an unseeded draw.
        is_owned = hasattr(type(holder.instance), "load_state_dict")
        if (
            not is_built
            or isinstance(value, torch.Tensor | np.ndarray)
            or (is_owned and type(value) is float)
        ):
            target = holder.content.get(name) if is_in_place else None
            holder.write_value(name, restore_value(value, None, {}, device, target))
