"""Splits a model at a named module, with `torch.fx`.

Only the modules that contain the cut are traced. Every other module is called as it is, so its `forward` may
do anything. A trace fixes `self.training`, so each half keeps one for training and one for evaluation.
"""

import operator
from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch import fx, nn

from gpsl.errors import TaskError
from gpsl.model.loading import convert_task_errors, find_shared_tensor
from gpsl.model.randomness import encode_generator_states
from gpsl.model.tensors import get_state_tensors

_ROOT_PREFIX = "model."


class ModelPart(nn.Module):
    """One half of a split model. It holds that model's own layers under their original names."""

    def __init__(self) -> None:
        super().__init__()
        self.forward_by_mode: dict[bool, Callable[..., Any]] = {}

    def forward(self, inputs: Any) -> Any:
        return self.forward_by_mode[self.training](self, inputs)


def split_model(model: nn.Module, name: str) -> tuple[nn.Module, nn.Module]:
    """Return the client half of `model`, which ends with the module `name`, and the server half.

    The halves share their layers with `model`, and together have exactly its `state_dict` keys.
    """
    if not name or name not in dict(model.named_modules(remove_duplicate=False)):
        children = ", ".join(child for child, _ in model.named_children())
        raise TaskError(
            f"split_model: the model has no module {name!r}; its top-level modules are {children}"
        )
    root, halves = _Root(model), (ModelPart(), ModelPart())
    for is_training in (True, False):
        graphs = _split_graph(_trace_model(root, name, is_training), name)
        for half, graph in zip(halves, graphs, strict=True):
            for node in graph.nodes:
                if node.op in ("call_module", "get_attr"):
                    node.target = _copy_member(root, node.target, half)
            half.forward_by_mode[is_training] = type(fx.GraphModule(half, graph)).forward
    if shared_name := find_shared_tensor(*halves):
        raise TaskError(f"split_model: the model uses {shared_name!r} both before and after {name!r}")
    # Layers that `forward` never calls, such as an auxiliary head, still belong in an export.
    used_keys = {key for half in halves for key in half.state_dict()}
    for key in get_state_tensors(model):
        if key not in used_keys:
            _copy_member(root, _ROOT_PREFIX + key, halves[1])
    for half in halves:
        half.training = model.training
    return halves


class _Root(nn.Module):
    """Calls the model with one argument, so that its optional arguments keep their defaults."""

    def __init__(self, model: nn.Module) -> None:
        super().__init__()
        self.model = model

    def forward(self, inputs: Any) -> Any:
        return self.model(inputs)


class _Tracer(fx.Tracer):
    proxy_buffer_attributes = True

    def __init__(self, cut_path: str) -> None:
        super().__init__()
        self._cut_path = cut_path

    def is_leaf_module(self, module: nn.Module, path: str) -> bool:
        return not self._cut_path.startswith(f"{path}.")


def _trace_model(root: _Root, name: str, is_training: bool) -> fx.Graph:
    modes = [(module, module.training) for module in root.modules()]
    root.train(is_training)
    generator_states = encode_generator_states()
    try:
        with convert_task_errors(f"split_model: tracing the modules that contain {name!r}"):
            graph = _Tracer(_ROOT_PREFIX + name).trace(root)
    finally:
        for module, mode in modes:
            module.training = mode
    if encode_generator_states() != generator_states:
        raise TaskError(
            f"split_model: a module that contains {name!r} draws random numbers, which a trace would fix; "
            "move the draw into a submodule"
        )
    return graph


def _split_graph(graph: fx.Graph, name: str) -> tuple[fx.Graph, fx.Graph]:
    nodes = list(graph.nodes)
    cuts = [node for node in nodes if node.op == "call_module" and node.target == _ROOT_PREFIX + name]
    if len(cuts) != 1:
        raise TaskError(
            f"split_model: the model calls {name!r} {len(cuts)} times; name a module that runs once"
        )
    (cut,), client, server = cuts, fx.Graph(), fx.Graph()
    server_start = nodes.index(cut) + 1
    copy_to_client = _build_copier(client, {nodes[0]: client.placeholder("inputs")}, name)
    _copy_operations(nodes[1:server_start], copy_to_client)
    client.output(copy_to_client(cut))
    _copy_operations(nodes[server_start:], _build_copier(server, {cut: server.placeholder("inputs")}, name))
    return client, server


def _copy_operations(nodes: Iterable[fx.Node], copy_node: Callable[[fx.Node], fx.Node]) -> None:
    """An operation without users may work in place, so it is kept. A tensor is fetched where it is used."""
    for node in nodes:
        if node.op != "get_attr":
            copy_node(node)


def _build_copier(graph: fx.Graph, copies: dict[fx.Node, fx.Node], name: str) -> Callable[[fx.Node], fx.Node]:
    """Return a function that copies a node into `graph`, together with the nodes that it depends on."""

    def copy_node(node: fx.Node) -> fx.Node:
        if node not in copies:
            if node.op == "placeholder":
                raise TaskError(
                    f"split_model: the layers after {name!r} use more than its output, as a skip connection "
                    "does; name a module whose output is the only one that they need"
                )
            copies[node] = graph.node_copy(node, copy_node)
        return copies[node]

    return copy_node


def _copy_member(root: _Root, source_path: str, half: ModelPart) -> str:
    """Add a module or a tensor of `root` to `half`, and return its path there."""
    path = source_path.removeprefix(_ROOT_PREFIX)
    *parent_names, member_name = path.split(".")
    parent: nn.Module = half
    for parent_name in parent_names:
        if not hasattr(parent, parent_name):
            parent.add_module(parent_name, nn.Module())
        parent = parent.get_submodule(parent_name)
    member = operator.attrgetter(source_path)(root)
    if isinstance(member, torch.Tensor) and not isinstance(member, nn.Parameter):
        owner = root.get_submodule(source_path.rpartition(".")[0])
        is_persistent = member_name in owner._buffers.keys() - owner._non_persistent_buffers_set
        if not hasattr(parent, member_name):  # Both halves may use a constant, so each gets a copy.
            parent.register_buffer(member_name, member if is_persistent else member.clone(), is_persistent)
    else:
        setattr(parent, member_name, member)
    return path
