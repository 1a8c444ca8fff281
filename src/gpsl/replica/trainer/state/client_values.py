"""Refuses a change of anything that the client half holds, from the moment its builder returns.

The clients call only `build_client_model`, and then receive only the `state_dict`.
"""

import contextlib
from collections.abc import Iterator

import torch
from torch import nn

from gpsl.model.randomness import seed_generators
from gpsl.model.splitting.cut_search import isolate_state
from gpsl.model.splitting.model_part import ModelPart, join_path, list_model_parts
from gpsl.model.state.mutable_state import MISSING, Change
from gpsl.model.state.plain_values import is_plain_data
from gpsl.model.state.watched_objects import (
    DigestHolder,
    StateRuleError,
    WatchedObjects,
    is_equal_replacement,
    list_model_tensors,
)
from gpsl.model.task import Task

OPTIMIZER_BUILDERS = "the builder of an optimizer or a scheduler"


class BuilderChangeError(StateRuleError):
    """A builder that the clients do not call changes what the client half holds."""


class ClientValues:
    def __init__(self, task: Task, client_model: nn.Module) -> None:
        """Call this directly after `build_client_model`."""
        self._task, self.model = task, client_model
        self._unsplit_modules: dict[str, nn.Module] = {}
        """After `split_model`, the server half may hold its own copy of the client-side layers."""
        self._objects = self._record_objects(nn.Module())
        self._trainable_flags = self._list_trainable_flags()

    @contextlib.contextmanager
    def watch_server_builder(self) -> Iterator[None]:
        """The builder may call `eval()`, as to infer a shape. A half always starts with a call of `train`."""
        hook_counts = self._count_gradient_hooks()
        yield
        self.model.train()
        paths = [
            f"a gradient hook of {name}"
            for name, _ in self._count_gradient_hooks().items() - hook_counts.items()
        ]
        self._check_builder("build_server_model", paths)

    @contextlib.contextmanager
    def watch_optimizer_builders(self, server_model: nn.Module) -> Iterator[None]:
        """The leader itself runs the gradient hooks of these builders."""
        for name, (parameter, was_trainable) in self._trainable_flags.items():
            if name.startswith("server."):  # No state has this copy, which a refused step may have frozen.
                parameter.requires_grad = was_trainable
        self._objects = self._record_objects(server_model)
        yield
        self._check_builder(OPTIMIZER_BUILDERS, [])

    def holds_value(self, change: Change) -> bool:
        object_ids, instance = self._objects.list_object_ids(), getattr(change.holder, "instance", None)
        return id(change.holder.owner) in object_ids or (instance is not None and id(instance) in object_ids)

    def refuse_step_change(self, change: Change) -> None:
        """A server half from `split_model` checks the modes of its client-side layers itself."""
        is_mode = change.key == "training" and id(getattr(change.holder, "instance", None)) in map(
            id, self._unsplit_modules.values()
        )
        if not (is_mode or is_equal_replacement(change)):
            raise _build_step_error(change.path)

    def record_trainable_parameters(self) -> None:
        self._trainable_flags = self._list_trainable_flags()

    def check_trainable_parameters(self) -> None:
        for name, (parameter, was_trainable) in self._trainable_flags.items():
            if parameter.requires_grad != was_trainable:
                raise _build_step_error(f"{name}.requires_grad")

    def _list_trainable_flags(self) -> dict[str, tuple[nn.Parameter, bool]]:
        modules = self._unsplit_modules.items()
        parameters = [
            x
            for path, module in modules
            for x in module.named_parameters(f"server.<unsplit>{path}", recurse=False)
        ]
        return {
            name: (x, x.requires_grad) for name, x in (*parameters, *self.model.named_parameters("client"))
        }

    def _count_gradient_hooks(self) -> dict[str, int]:
        return {
            name: len(x._backward_hooks or ()) + len(x._post_accumulate_grad_hooks or ())
            for name, x in self.model.named_parameters()
        }

    def _record_objects(self, server_model: nn.Module) -> WatchedObjects:
        roots: dict[str, object] = {
            join_path("client", x): module for x, module in self.model.named_modules()
        }
        server_parts = list(list_model_parts(server_model).values())
        self._unsplit_modules = {
            x: y for part in server_parts for x, y in part.cut.list_client_modules().items()
        }
        roots |= {f"server.<unsplit>{path}": module for path, module in self._unsplit_modules.items()}
        tensors = [
            *list_model_tensors(self.model),
            *list_model_tensors(server_model),
            *server_model.buffers(),
        ]
        cuts = [part.cut for part in list_model_parts(self.model).values()]
        return WatchedObjects(self._task, roots, tensors, [*cuts, *server_parts])

    def _check_builder(self, builder_name: str, paths: list[str]) -> None:
        for change in self._objects.list_differences():
            is_new = getattr(change.holder, "instance", None) is self._task and any(
                change.before is x for x in (None, MISSING)
            )
            # The client half may hold the Task, in which a builder keeps its model or its optimizer.
            if not (is_new and not is_plain_data(change.after)) and type(change.holder) is not DigestHolder:
                paths.append(change.path)
        _refuse_builder_changes(builder_name, sorted(paths))
        self.record_trainable_parameters()


def _build_step_error(path: str) -> StateRuleError:
    return StateRuleError(
        f"a step changed {path}, which the client model holds, but the clients receive only its state_dict; "
        "give the client model no reference to that value or to its owner, or keep it in a persistent buffer "
        "that a hook of build_client_optimizer changes"
    )


@contextlib.contextmanager
def watch_code_before_cut(half: nn.Module, activations: torch.Tensor, builder_name: str) -> Iterator[None]:
    """The block calls builders, which must not change what a module around the cut does before it.

    This runs the model's `forward` and seeds the generators, so do not pass the instance that trains.
    """
    traces = {
        part: {_trace_code_before_cut(part, activations) for _ in range(2)}
        for part in list_model_parts(half).values()
    }
    has_client_part = any(part.is_client for part in traces)
    with _record_called_modules() if has_client_part else contextlib.nullcontext(set[int]()) as called_ids:
        yield
    paths = [
        f"the code before {part.cut.name!r}"
        for part, checksums in traces.items()
        if len(checksums) == 1 and None not in checksums
        # A pass on real inputs, as to infer a shape, may fill a cache, which changes the trace.
        if id(part.cut.model.get_submodule(part.cut.name)) not in called_ids
        if _trace_code_before_cut(part, activations) not in {None, *checksums}
    ]
    _refuse_builder_changes(builder_name, paths)


@contextlib.contextmanager
def _record_called_modules() -> Iterator[set[int]]:
    """Yield the ids of the modules that the block calls."""
    called_ids = set[int]()
    with nn.modules.module.register_module_forward_pre_hook(lambda module, _: called_ids.add(id(module))):
        yield called_ids


def _trace_code_before_cut(part: ModelPart, activations: torch.Tensor) -> int | None:
    """Return None if the code raises, which the first step reports."""
    seed_generators(activations.device, "code before the cut")
    containers = map(part.get_submodule, part.container_paths)
    registries = [x for module in containers for x in (module._buffers, module._parameters, module._modules)]
    with contextlib.suppress(Exception), isolate_state(part.cut.model), contextlib.ExitStack() as stack:
        for registry in registries:  # The half takes over the members that `forward` registers.
            stack.callback(registry.update, dict(registry))  # type: ignore[arg-type]
            stack.callback(registry.clear)
        stack.enter_context(torch.enable_grad())
        return part.trace_client_code(activations)
    return None


def _refuse_builder_changes(builder_name: str, paths: list[str]) -> None:
    if paths:
        raise BuilderChangeError(
            f"{builder_name} changes what the client model holds ({', '.join(paths[:3])}), but the "
            "clients call only build_client_model; set it there, or keep it in a persistent buffer"
        )
