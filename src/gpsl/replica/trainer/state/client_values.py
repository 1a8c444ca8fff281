"""Refuses a change of a value that the client half reads, from the moment its builder returns.

The clients call only `build_client_model`, and then receive only the `state_dict`.
"""

import contextlib
from collections.abc import Iterator, Mapping

import torch
from torch import nn

from gpsl.errors import TaskError
from gpsl.model.checks.hook_results import has_result
from gpsl.model.checks.read_values import ReadValues, list_gradient_hooks
from gpsl.model.randomness import seed_generators
from gpsl.model.splitting.cut_search import isolate_state
from gpsl.model.splitting.model_part import ModelPart, list_model_parts
from gpsl.model.task import Task

OPTIMIZER_BUILDERS = "the builder of an optimizer or a scheduler"
_BUILDER_CHANGES = (".<hooks>", ".requires_grad")
"""The endings of the paths that a builder may change. A hook without a result only observes, and the
optimizer skips a parameter that it does not hold."""


class BuilderChangeError(TaskError):
    """A builder that the clients do not call changes what the client half reads."""


class ClientValues:
    def __init__(self, task: Task, client_model: nn.Module) -> None:
        """Call this directly after `build_client_model`. The leader runs any later gradient hook itself."""
        self._task, self._model = task, client_model
        self._hooks = list_gradient_hooks(client_model)
        self._step_values: ReadValues | None = None

    @contextlib.contextmanager
    def watch_server_builder(self) -> Iterator[None]:
        """The builder may call `eval()`, as to infer a shape. A half always starts with a call of `train`."""
        values = self._record_values(dict(self._model.named_modules()), None)
        yield
        self._model.train()
        paths = _list_builder_changes(values)
        hooks = list_gradient_hooks(self._model)
        if any(has_result(self._task, hook) and hook not in self._hooks for hook in hooks):
            paths.append("a gradient hook")
        _refuse_builder_changes("build_server_model", paths)

    @contextlib.contextmanager
    def watch_optimizer_builders(self, server_model: nn.Module) -> Iterator[None]:
        """After `split_model`, the server half may hold its own copy of the client-side layers."""
        copies = [part.cut.list_client_modules() for part in list_model_parts(server_model).values()]
        values = [self._record_values(x, server_model) for x in (dict(self._model.named_modules()), *copies)]
        yield
        paths = sorted({path for item in values for path in _list_builder_changes(item)})
        _refuse_builder_changes(OPTIMIZER_BUILDERS, paths)

    def begin_attempt(self, server_model: nn.Module) -> None:
        """A server half from `split_model` watches the modules of its own unsplit model."""
        parts = list_model_parts(server_model).values()
        watched_modules = {module for part in parts for module in part.cut.model.modules()}
        modules = dict(self._model.named_modules(memo=watched_modules))
        self._step_values = self._record_values(modules, server_model)

    def check_steps(self) -> None:
        if self._step_values and (changes := self._step_values.list_changes()):
            raise TaskError(
                f"the client model reads state that training has changed ({', '.join(changes)}), but the "
                "clients receive only its state_dict; use that state only in the server model, or in a hook "
                "that build_client_optimizer registers"
            )

    def _record_values(self, modules: Mapping[str, nn.Module], server_model: nn.Module | None) -> ReadValues:
        tensors = self._model.state_dict(keep_vars=True).values()
        return ReadValues(self._task, modules, server_model, self._hooks, tensors)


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


def _list_builder_changes(values: ReadValues) -> list[str]:
    return [path for path in values.list_changes() if not f".{path}".endswith(_BUILDER_CHANGES)]


def _refuse_builder_changes(builder_name: str, paths: list[str]) -> None:
    if paths:
        raise BuilderChangeError(
            f"{builder_name} changes what the client model reads ({', '.join(paths)}), but the clients call "
            "only build_client_model; set it there, or keep it in a persistent buffer"
        )
