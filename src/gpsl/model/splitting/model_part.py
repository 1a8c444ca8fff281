"""A half from `gpsl.split_model`. Both halves call the unsplit model, so its own `forward` runs.

The client half stops that call when the cut returns. The server half has no inputs: it passes a placeholder,
skips the client-side modules, and lets the cut return the activations. See journal/decisions/split-model.md.
"""

import contextlib
import functools
import operator
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import nn

from gpsl.model.splitting.placeholders import Condition, CutError, Placeholder, SymbolicPass, flatten_values

REFERENCE_PASS_COUNT = 2
"""The first pass may fill a cache. The clients compare these passes with the unsplit model's."""
_REGISTRY_NAMES = ("_modules", "_parameters", "_buffers")


@dataclass(frozen=True, slots=True, eq=False)
class Cut:
    model: nn.Module
    name: str
    client_modules: tuple[str, ...]
    """The paths of the modules that are called before the cut, without those that contain it."""
    client_tensors: tuple[str, ...]
    """The paths of the tensors of the `state_dict` that are used before the cut, outside those modules."""
    true_conditions: dict[bool, frozenset[Condition]]
    """By training mode, the assumptions with which a placeholder reaches the cut."""
    client_modes: dict[str, tuple[nn.Module, bool]] = field(default_factory=dict)
    """By path, each client-side module with its built training mode. Only the trainer records them."""

    def watch_client_code(self) -> None:
        """Make the server half refuse a step in which the code before the cut would behave differently."""
        self.client_modes.update({path: (x, x.training) for path, x in self.list_client_modules().items()})

    def list_mode_changes(self) -> dict[str, Any]:
        """`forward` itself may call `eval()` on a client-side layer, which the clients then do too."""
        modes = self.client_modes.items()
        return {f"{path}.training": str(x.training) for path, (x, mode) in modes if x.training != mode}

    def list_ancestors(self) -> dict[str, nn.Module]:
        return list_ancestors(self.model, self.name)

    def list_skipped_modules(self) -> list[nn.Module]:
        return list(map(self.model.get_submodule, (*self.client_modules, self.name)))

    def list_client_modules(self) -> dict[str, nn.Module]:
        return {
            path: module
            for root in (*self.client_modules, self.name)
            for path, module in self.model.get_submodule(root).named_modules(prefix=root)
        }


class _CutReached(BaseException):
    """Carries the cut's output. It is no `Exception`, so that the model does not handle it."""


class ModelPart(nn.Module):
    """Holds one half's layers under their original names, and a plain `Module` for each divided container."""

    def __init__(self, cut: Cut, is_client: bool) -> None:
        super().__init__()
        self.cut = cut
        self.is_client = is_client
        self.container_paths = [""]
        self.aliases: dict[str, str] = {}
        """Maps each further key that the unsplit model has for a tensor to the key at which it is held."""
        self.client_traces: dict[str, list[dict[str, Any]]] = {}
        """By batch size and autograd mode, what the first passes did before the cut. A restore loads it."""
        self.register_state_dict_post_hook(_add_aliases)  # type: ignore[no-untyped-call]

    def forward(self, inputs: Any) -> Any:
        with self._install_members():
            if self.is_client:
                return run_until_cut(self.cut, inputs)
            return _run_from_cut(self.cut, inputs, self._check_client_trace)

    def _check_client_trace(self, context: str, checksum: int) -> None:
        if not (self.cut.client_modes and self.training):
            return
        trace = self.cut.list_mode_changes() | {"an operation in forward": checksum}
        if len(references := self.client_traces.setdefault(context, [])) < REFERENCE_PASS_COUNT:
            references.append(trace)
        elif trace not in references:
            paths = sorted({path for path, _ in trace.items() ^ references[-1].items()})
            raise build_changed_state_error(self.cut.name, ", ".join(paths))

    def trace_client_code(self, activations: torch.Tensor) -> int:
        """Return a checksum of the operations before the cut. The layers of this server half do not run."""

        def stop_at_cut(_: str, checksum: int) -> None:
            raise _CutReached(checksum)

        try:
            with self._install_members():
                _run_from_cut(self.cut, activations, stop_at_cut)
        except _CutReached as reached:
            return int(reached.args[0])
        raise build_call_count_error(self.cut.name, 0)

    def train(self, mode: bool = True) -> "ModelPart":
        """Call the unsplit model's `train`, which may be overridden, and keep the other half's mode."""
        own_modules = set(map(id, self.modules()))
        modes = [(m, m.training) for m in self.cut.model.modules() if id(m) not in own_modules]
        super().train(mode)
        with self._install_members():
            self.cut.model.train(mode)
        for module, is_training in modes:
            module.training = is_training
        return self

    def _load_from_state_dict(self, state_dict: dict[str, Any], prefix: str, *args: Any) -> None:
        for alias in self.aliases:
            state_dict.pop(prefix + alias, None)
        super()._load_from_state_dict(state_dict, prefix, *args)

    @contextlib.contextmanager
    def _install_members(self) -> Iterator[None]:
        """Give the unsplit model this half's members, which `to` may replace, and take back its changes."""
        pairs = [
            (self.get_submodule(path), self.cut.model.get_submodule(path)) for path in self.container_paths
        ]
        containers, registries = {id(container) for container, _ in pairs}, []
        for container, module in pairs:
            vars(module)["training"] = container.training
            for name in _REGISTRY_NAMES:
                own, unsplit = vars(container)[name], vars(module)[name]
                members = {key: member for key, member in own.items() if id(member) not in containers}
                registries.append((own, unsplit, members, set(unsplit)))
                unsplit.update(members)
        try:
            yield
        finally:
            for container, module in pairs:
                vars(container)["training"] = module.training
                container._non_persistent_buffers_set.update(module._non_persistent_buffers_set)
            for own, unsplit, members, names in registries:
                own.update({name: unsplit[name] for name in members if name in unsplit})
                own.update({name: unsplit.pop(name) for name in list(unsplit) if name not in names})


def list_model_parts(model: nn.Module) -> dict[str, ModelPart]:
    """A Task may wrap a half in a module of its own."""
    return {path: module for path, module in model.named_modules() if isinstance(module, ModelPart)}


def list_aliases(model: nn.Module) -> dict[str, str]:
    """Return the `aliases` of the halves in `model`, as keys of its `state_dict`."""
    return {
        join_path(path, alias): join_path(path, key)
        for path, part in list_model_parts(model).items()
        for alias, key in part.aliases.items()
    }


def list_ancestors(model: nn.Module, name: str) -> dict[str, nn.Module]:
    """Return the modules that contain the module `name`, under this name or another."""
    target = model.get_submodule(name)
    return {
        path: module
        for path, module in model.named_modules()
        if module is not target and any(descendant is target for descendant in module.modules())
    }


def join_path(*names: str) -> str:
    return ".".join(filter(None, names))


def build_changed_state_error(name: str, changes: str) -> CutError:
    return CutError(
        f"the code before {name!r} depends on state that training has changed ({changes}), but the clients "
        "keep none; use it only after the cut"
    )


def build_call_count_error(name: str, count: int) -> CutError:
    advice = "" if count else ", such as its last child if gradient checkpointing calls the children directly"
    return CutError(f"the model calls {name!r} {count} times; name a module that runs once{advice}")


@contextlib.contextmanager
def intercept_calls(modules: Iterable[nn.Module], handle_call: Callable[..., Any]) -> Iterator[None]:
    """Replace each module's call, including its hooks, with `handle_call(module, *args, **kwargs)`."""
    modules = list(modules)
    for module in modules:
        vars(module)["_call_impl"] = functools.partial(handle_call, module)
    try:
        yield
    finally:
        for module in modules:
            vars(module).pop("_call_impl", None)


def call_intercepted_module(module: nn.Module, /, *args: Any, **kwargs: Any) -> Any:
    return type(module)._call_impl(module, *args, **kwargs)


def is_constant_call(module: nn.Module, operands: list[Any]) -> bool:
    """Return whether either half can make the call, as for a module that returns a positional encoding."""
    return not any(isinstance(operand, Placeholder) for operand in operands) and not has_state(module)


def has_state(module: nn.Module) -> bool:
    return bool(module.state_dict(keep_vars=True))


def run_until_cut(cut: Cut, inputs: Any) -> Any:
    def stop_at_cut(module: nn.Module, /, *args: Any, **kwargs: Any) -> None:
        raise _CutReached(call_intercepted_module(module, *args, **kwargs))

    try:
        # The code after the cut may be what enables gradients again.
        with (
            torch.set_grad_enabled(torch.is_grad_enabled()),
            intercept_calls([cut.model.get_submodule(cut.name)], stop_at_cut),
        ):
            cut.model(inputs)
    except _CutReached as reached:
        return reached.args[0]
    raise build_call_count_error(cut.name, 0)


def _run_from_cut(cut: Cut, activations: torch.Tensor, check_trace: Callable[[str, int], None]) -> Any:
    client_tensors = (operator.attrgetter(path)(cut.model) for path in cut.client_tensors)
    symbolic_pass = SymbolicPass(activations, cut.true_conditions[cut.model.training], client_tensors)
    skipped_modules = cut.list_skipped_modules()
    context = f"{len(activations)} {symbolic_pass.describe_modes()}"

    def handle_call(module: nn.Module, /, *args: Any, **kwargs: Any) -> Any:
        operands = list(flatten_values((args, kwargs)))
        if module is skipped_modules[-1]:
            if not symbolic_pass.is_before_cut:
                raise build_call_count_error(cut.name, 2)
            symbolic_pass.is_before_cut = False
            symbolic_pass.stop_intercepting()
            check_trace(context, symbolic_pass.compute_checksum("call", operands))
            return activations
        if is_constant_call(module, operands):
            return call_intercepted_module(module, *args, **kwargs)
        if not symbolic_pass.is_before_cut and has_state(module):
            path = cut.client_modules[skipped_modules.index(module)]
            raise CutError(f"the model uses {path!r} both before and after {cut.name!r}")
        return symbolic_pass.build_result("call", [*operands, skipped_modules.index(module)])

    with intercept_calls(skipped_modules, handle_call):
        outputs = symbolic_pass.run_model(cut.model)
    if symbolic_pass.is_before_cut:
        raise build_call_count_error(cut.name, 0)
    return outputs


def _add_aliases(part: ModelPart, state_dict: dict[str, Any], prefix: str, metadata: object) -> None:
    state_dict.update({prefix + alias: state_dict[prefix + key] for alias, key in part.aliases.items()})
