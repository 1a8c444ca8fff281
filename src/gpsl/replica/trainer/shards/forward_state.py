"""What the server model may read or change in a pass, besides its parameters: buffers and the Task's values.

Each entry is encoded alone, so that a shard can return the ones that its pass has changed.
"""

from typing import Any

import torch

from gpsl.model.state.codec import decode_tree, encode_tree
from gpsl.model.state.plain_values import overwrite_value
from gpsl.replica.trainer.shards.messages import ForwardState, StateKey
from gpsl.replica.trainer.state.halves import SplitModel


def save_forward_state(model: SplitModel, previous: ForwardState | None = None) -> ForwardState:
    """The result omits the values that are as built, unless `previous` has them."""
    tree = model.state.save_values(
        keys=[(path, name) for kind, path, name in previous or () if kind == "value"]
    )
    entries: dict[StateKey, Any] = {("value", path, name): x for (path, name), x in tree["values"].items()}
    entries["state_dict", "Task", "state_dict"] = tree["state_dict"]
    for path, module in model.server.model.named_modules():
        entries |= {("buffer", path, name): buffer for name, buffer in module._buffers.items()}
        if type(module).get_extra_state is not torch.nn.Module.get_extra_state:
            entries["extra_state", path, "get_extra_state"] = module.get_extra_state()
    return {key: encode_tree(entry) for key, entry in entries.items()}


def load_forward_state(model: SplitModel, state: ForwardState) -> None:
    """`state` may have only some entries."""
    tree: dict[str, Any] = {"values": {}}
    modules = dict(model.server.model.named_modules())
    for (kind, path, name), content in state.items():
        value = decode_tree(content)
        if kind == "value":
            tree["values"][path, name] = value
        elif kind == "state_dict":
            tree["state_dict"] = value
        elif kind == "extra_state":
            modules[path].set_extra_state(value)
        elif name not in modules[path]._buffers:
            modules[path].register_buffer(name, _move_buffer(value, model), persistent=False)
        elif not overwrite_value(modules[path]._buffers[name], value):
            modules[path]._buffers[name] = _move_buffer(value, model)
    model.state.load_values(tree)


def list_state_changes(previous: ForwardState, state: ForwardState) -> ForwardState:
    return {key: content for key, content in state.items() if content != previous.get(key)}


def _move_buffer(value: torch.Tensor | None, model: SplitModel) -> torch.Tensor | None:
    return None if value is None else value.to(model.device)
