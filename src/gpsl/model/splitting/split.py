"""Splits a model at a named module: checks the cut, and assigns each layer and tensor to a half."""

from collections.abc import Iterable, Iterator

import torch
from torch import nn

from gpsl.model.loading import describe_exception, find_shared_tensor
from gpsl.model.randomness import preserve_generators
from gpsl.model.splitting.cut_search import ForwardPath, Member, explore_paths
from gpsl.model.splitting.model_part import Cut, ModelPart, build_call_count_error, join_path
from gpsl.model.splitting.placeholders import CutError


def split_model(model: nn.Module, name: str) -> tuple[nn.Module, nn.Module]:
    """Return the client half of `model`, which ends with the module `name`, and the server half.

    The halves share their layers with `model`, and together have exactly its `state_dict` keys.
    """
    if isinstance(original := model._modules.get("_orig_mod"), nn.Module):  # `torch.compile` has no effect.
        model, name = original, name.removeprefix("_orig_mod.")
    for module in model.modules():
        vars(module).pop("_compiled_call_impl", None)
    if not name or name not in dict(model.named_modules(remove_duplicate=False)):
        children = ", ".join(child for child, _ in model.named_children())
        raise CutError(f"the model has no module {name!r}; its top-level modules are {children}")
    with preserve_generators(), torch.random.fork_rng(devices=()):
        paths_by_mode = {
            mode: _select_paths(explore_paths(model, name, mode), name) for mode in (True, False)
        }
    paths = [*paths_by_mode[True], *paths_by_mode[False]]
    client_members, server_members = (_list_members(model, name, paths, side) for side in (True, False))
    state = model.state_dict(keep_vars=True)
    cut = Cut(
        model,
        name,
        tuple(key for key, member in client_members.items() if isinstance(member, nn.Module) and key != name),
        tuple(key for key in client_members if key in state),
        {mode: paths[0].get_true_conditions(True) for mode, paths in paths_by_mode.items()},
    )
    client, server = ModelPart(cut, is_client=True), ModelPart(cut, is_client=False)
    _add_members(client, client_members)
    _add_members(server, server_members)
    if shared_name := find_shared_tensor(client, server):
        raise CutError(f"the model uses {shared_name!r} both before and after {name!r}")
    # Layers that no path calls, such as an auxiliary head, still belong in an export.
    client_ids = set(map(id, (model.get_submodule(name), *client.parameters(), *client.buffers())))
    _add_members(server, _list_other_members(model, "", client_ids, set(server.container_paths)))
    for half in (client, server):
        own_state = half.state_dict(keep_vars=True)
        keys = {id(tensor): key for key, tensor in own_state.items()}
        half.aliases = {
            alias: keys[id(tensor)]
            for alias, tensor in state.items()
            if alias not in own_state and isinstance(tensor, torch.Tensor) and id(tensor) in keys
        }
        for path in half.container_paths:
            half.get_submodule(path).training = model.get_submodule(path).training
    return client, server


def _select_paths(paths: list[ForwardPath], name: str) -> list[ForwardPath]:
    """Return the paths that reach the cut, the complete ones first. Raise `CutError` for an invalid cut.

    Any other error after the cut may be due to a placeholder, and the server half has real tensors there.
    """
    selected = sorted((path for path in paths if not path.is_before_cut), key=lambda path: bool(path.error))
    if not selected:
        if not (error := paths[0].error) or not all(path.error for path in paths):
            raise build_call_count_error(name, 0)
        raise CutError(
            f"the server half has no inputs, and the code before {name!r} cannot run without them: "
            f"{describe_exception(error)}; name a module before that code, such as the patch embedding, or "
            "move the code into a submodule or the dataset"
        ) from error
    if isinstance(selected[0].error, CutError):
        raise selected[0].error
    operations: dict[object, object] = {}
    for path in selected:
        if path.has_random_draw:
            raise CutError(
                f"a module that contains {name!r} draws random numbers before it, and the halves would draw "
                "different ones; use torch.rand, or move the draw into a submodule"
            )
        expected = operations.setdefault(path.get_true_conditions(False), path.server_operations)
        if path.server_operations != expected:
            raise CutError(
                f"the code after {name!r} depends on a condition before it, but only the module's output "
                "reaches the server half; test that output instead"
            )
    return selected


def _list_members(
    model: nn.Module, name: str, paths: list[ForwardPath], is_before_cut: bool
) -> dict[str, Member]:
    """The order of first use is that of the half's parameters, on which stored states depend."""
    named_members = (*model.named_modules(), *model.named_parameters(), *model.named_buffers())
    names = {id(member): key for key, member in named_members} | {id(model.get_submodule(name)): name}
    return {
        names[member_id]: member
        for path in paths
        for member_id, member in path.members[is_before_cut].items()
        if member_id in path.used_ids[is_before_cut] and member_id in names
    }


def _list_other_members(
    module: nn.Module, path: str, client_ids: set[int], container_paths: set[str]
) -> Iterator[str]:
    """Yield the paths of the tensors and the largest modules that have nothing of the client half."""
    for name, tensor in (*module._parameters.items(), *module._buffers.items()):
        if id(tensor) not in client_ids:
            yield join_path(path, name)
    for name, child in module.named_children():
        child_path = join_path(path, name)
        if client_ids.isdisjoint(map(id, (*child.modules(), *child.parameters(), *child.buffers()))) and (
            child_path not in container_paths
        ):
            yield child_path
        elif id(child) not in client_ids:
            yield from _list_other_members(child, child_path, client_ids, container_paths)


def _add_members(half: ModelPart, paths: Iterable[str]) -> None:
    """Register the unsplit model's modules and tensors at `paths` in `half`."""
    model = half.cut.model
    for path in paths:
        *parent_names, name = path.split(".")
        parent: nn.Module = half
        for depth, parent_name in enumerate(parent_names, 1):
            if parent_name not in parent._modules:
                parent._modules[parent_name] = nn.Module()
                half.container_paths.append(join_path(*parent_names[:depth]))
            parent = parent._modules[parent_name]  # type: ignore[assignment]
        owner = model.get_submodule(join_path(*parent_names))
        if parent is owner:
            continue
        if name in owner._modules:
            parent._modules[name] = owner._modules[name]
            half.container_paths = [
                key for key in half.container_paths if not f"{key}.".startswith(f"{path}.")
            ]
        elif name in owner._parameters:
            parent._parameters[name] = owner._parameters[name]
        elif name not in owner._non_persistent_buffers_set:
            parent._buffers[name] = owner._buffers[name]
        else:  # Both halves may use a constant, so the client half gets a copy.
            buffer = owner._buffers[name]
            parent._buffers[name] = buffer.clone() if half.is_client and buffer is not None else buffer
            parent._non_persistent_buffers_set.add(name)
