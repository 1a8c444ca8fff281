"""Keeps a restore from overwriting what the Task builds differently after a continuation or a code change.

A saved value that equals what the constructor and the builders gave it earlier has been changed by no step,
so it gets the value that they give it now. For the old limits, another instance shows the earlier values.
The old code is gone, so each state has their hashes.
"""

import hashlib
from collections.abc import Iterator
from typing import Any, NamedTuple

import torch
from msgspec.structs import replace

from gpsl.model.loading import load_task
from gpsl.model.state.codec import EncodedState, decode_state, decode_tree, encode_tree
from gpsl.model.state.plain_values import try_encode
from gpsl.model.task_code import TaskCode
from gpsl.model.task_modules import TASK_MODULES
from gpsl.replica.messages.trainer_messages import RunPlan
from gpsl.replica.trainer.state.former_attributes import convert_former_attributes
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import PipelineSettings, RunSettings

_HASH_BYTES = 8

_Key = tuple[object, ...]
"""A value's kind, and its path."""
_Values = dict[_Key, bytes]


class BuiltValues(NamedTuple):
    code_digest: str
    hashes: bytes
    """The values' hashes. They omit the `state_dict`s, which outlast a code change as in a PyTorch
    checkpoint."""
    data_digests: dict[str, str]
    """Of the Task's data files. Empty before state format 6."""

    def list_hashes(self) -> set[bytes]:
        return {self.hashes[i : i + _HASH_BYTES] for i in range(0, len(self.hashes), _HASH_BYTES)}

    def list_changed_files(self, task_name: str) -> list[str]:
        digests = TASK_MODULES.get_data_digests(task_name)
        return [name for name, digest in self.data_digests.items() if digests.get(name, digest) != digest]


def read_built_values(trees: dict[str, Any]) -> BuiltValues:
    """Return the built values of a saved state. They are empty in a state from before release 0.4.0."""
    code_digest, hashes, *data_digests = trees.get("built_values", ("", b""))
    return BuiltValues(code_digest, hashes, dict(*data_digests))


def decode_trees(state: EncodedState) -> dict[str, Any]:
    """Return the trees of a state of any format, with the Task's attributes in `trees["task"]`."""
    trees = decode_state(state)
    if "late_task" in trees:
        trees["task"] |= trees.pop("late_task")
    else:
        hashes = read_built_values(trees).list_hashes()
        convert_former_attributes(trees, lambda key, value: _hash_value(key, encode_tree(value)) in hashes)
        trees["task"]["needs_former_values"] = bool(hashes)
    return trees


def hash_built_values(model: SplitModel, values: _Values | None = None) -> BuiltValues:
    """Hash the values that the builders have set.

    Without `values`, `model` must be as its builders have left it.
    """
    items = (_list_values(model) if values is None else values).items()
    hashes = {_hash_value(key, content) for key, content in items if key[0] in ("attribute", "buffers")}
    data_digests = TASK_MODULES.get_data_digests(model.task.training_settings.task)
    return BuiltValues(_get_code(model).digest, b"".join(sorted(hashes)), data_digests)


def replace_built_values(
    model: SplitModel, trees: dict[str, Any], settings: RunSettings, plan: RunPlan
) -> None:
    """Change `trees` in place, before `model` restores them."""
    change, saved = plan.rate_change, read_built_values(trees)
    has_other_code = not _get_code(model).has_digest(saved.code_digest)
    has_other_code |= bool(saved.list_changed_files(settings.training.task))
    if not (change or has_other_code):
        if "former_values" in trees["task"]:  # The keys of its hashes have another form.
            trees["built_values"] = hash_built_values(
                model, build_values(model, settings, plan.pipeline, plan.total_steps)
            )
        return

    if former_values := trees["task"].get("former_values"):
        trees["task"]["former_values"] = {
            key: x for key, x in former_values.items() if not x[-1] or torch.is_tensor(x[0])
        }
        trees["task"]["needs_former_values"] &= not has_other_code
    values, previous_values, repeated_values = (
        build_values(model, settings, plan.pipeline, plan.total_steps),
        {},
        {},
    )
    if change:
        previous_settings = replace(settings, training=change.previous_training or settings.training)
        previous_values = build_values(model, previous_settings, plan.pipeline, change.previous_total_steps)
    hashes = set()
    if has_other_code:
        hashes = saved.list_hashes()
        # An unseeded draw must stay, and so must a value that a builder derives from the weights.
        repeated_values = build_values(model, settings, plan.pipeline, plan.total_steps, trees)
    for key, container, name in list(_iterate_saved_values(model, trees)):
        if key[0] != "attribute" and key not in values:
            continue
        if key[0] == "attribute" and not container[name]:  # A step has deleted it.
            continue
        content = encode_tree(container[name][0] if key[0] == "attribute" else container[name])
        if content == values.get(key):
            continue
        is_edited = _hash_value(key, content) in hashes and repeated_values.get(key) == values.get(key)
        if is_edited or content == previous_values.get(key):
            if key[0] == "attribute":
                del container[name]
            else:
                container[name] = decode_tree(values[key])
    trees["built_values"] = hash_built_values(model, values)


def build_values(
    model: SplitModel,
    settings: RunSettings,
    pipeline: PipelineSettings,
    total_steps: int,
    trees: dict[str, Any] | None = None,
) -> _Values:
    """Return the values of a new instance, whose optimizers' builders see the weights of any `trees`."""
    with model.preserve_shared_state():
        model.state.reset_values()
        instance = SplitModel(load_task(settings), settings.training.seed, model.device)
        for half in (instance.client, instance.server):
            weights = trees[half.name]["model"] if trees else {}
            for name, tensor in (*half.model.named_parameters(), *half.model.named_buffers()):
                saved = weights.get(name)
                if torch.is_tensor(saved) and (saved.shape, saved.layout) == (tensor.shape, tensor.layout):
                    tensor.data.copy_(saved)
        instance.reset_optimizers(pipeline, total_steps)
        return _list_values(instance)


def _list_values(model: SplitModel) -> _Values:
    values: _Values = {
        ("attribute", *key): content for key, content in model.state.encode_built_values().items()
    }
    for half in (model.client, model.server):
        keys, buffers = half.model.state_dict().keys(), dict(half.model.named_buffers())
        tree = {
            "model": {name: buffer for name, buffer in buffers.items() if name in keys},
            "buffers": {name: buffer for name, buffer in buffers.items() if name not in keys},
            "optimizer": {"param_groups": half.optimizer.param_groups if half.optimizer else []},
        }
        for key, container, name in _iterate_half_values(half.name, tree):
            if content := try_encode(container[name]):
                values[key] = content
    return values


def _iterate_saved_values(model: SplitModel, trees: dict[str, Any]) -> Iterator[tuple[_Key, Any, Any]]:
    values = trees["task"].get("values", {})
    unseeded_keys = set(trees["task"].get("unseeded_keys", ()))
    yield from ((("attribute", *key), values, key) for key in values if key not in unseeded_keys)
    for half in (model.client, model.server):
        yield from _iterate_half_values(half.name, trees[half.name])


def _iterate_half_values(half_name: str, tree: dict[str, Any]) -> Iterator[tuple[_Key, Any, str]]:
    groups = enumerate(tree["optimizer"].get("param_groups", ()))
    for kind, values in (("model", tree["model"]), ("buffers", tree["buffers"]), *groups):
        names = values if isinstance(values, dict) else ()
        yield from (
            ((kind, half_name, name), values, name) for name in names if name not in ("params", "param_names")
        )


def _hash_value(key: _Key, content: bytes) -> bytes:
    return hashlib.blake2b(repr(key).encode() + content, digest_size=_HASH_BYTES).digest()


def _get_code(model: SplitModel) -> TaskCode:
    return TASK_MODULES.get_code(model.task.training_settings.task)
