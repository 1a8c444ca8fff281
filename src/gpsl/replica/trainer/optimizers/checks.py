"""Checks the optimizers and schedulers that a Task builds, and restores an optimizer exactly."""

import contextlib
import inspect
from collections.abc import Callable, Container, Iterable, Iterator
from typing import Any

import torch
from torch.optim import SGD, Adam, AdamW, Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._pytree import tree_leaves, tree_map_only

from gpsl.errors import TaskError
from gpsl.model.state.plain_values import is_plain_data
from gpsl.replica.trainer.cpu.fused_step import is_unmodified
from gpsl.replica.trainer.optimizers.parameter_groups import list_optimized_tensors

SGD_RATE_PER_ADAM_RATE = 100
"""SGD at 0.01 with a momentum of 0.9 counts as Adam at 0.001."""
_MOMENT_KEYS = ("exp_avg", "exp_avg_sq", "momentum_buffer")


def check_optimizer(
    optimizer: object, model: torch.nn.Module, loss_parameters: Container[object] = ()
) -> None:
    if not isinstance(optimizer, Optimizer):
        raise TaskError(f"build_optimizer returned {type(optimizer).__name__}, not an Optimizer")
    if name := _find_required_argument(optimizer.step):
        raise TaskError(
            f"build_optimizer returned {type(optimizer).__name__}, whose step() requires {name!r}; a step "
            "cannot evaluate the loss again, so choose an optimizer without a closure"
        )
    tensors, model_parameters = list_optimized_tensors(optimizer), set(model.parameters())
    omitted = model_parameters.difference(tensors)
    for parameter in tensors:
        is_known = parameter in model_parameters or parameter in loss_parameters
        if parameter.requires_grad and not (is_known or _is_copy(parameter, omitted)):
            raise TaskError(
                f"build_optimizer added a parameter of shape {list(parameter.shape)} that is not in the half "
                "it was called for; use its `parameters` argument, and keep a loss with parameters in an "
                "attribute that __init__ or build_server_model sets"
            )


def _is_copy(tensor: torch.Tensor, parameters: Iterable[torch.Tensor]) -> bool:
    """An optimizer with master weights steps copies in place of the parameters."""
    return any(p.shape == tensor.shape and torch.equal(p, tensor.to(p)) for p in parameters)


def run_custom_zero_grad(optimizer: Optimizer | None) -> None:
    """The trainer resets the gradients itself, so it refuses a `zero_grad` that would keep them."""
    if optimizer is None or getattr(optimizer.zero_grad, "__func__", None) is Optimizer.zero_grad:
        return
    optimizer.zero_grad()
    parameters = (p for p in list_optimized_tensors(optimizer) if isinstance(p, torch.nn.Parameter))
    if any(parameter.grad is not None and parameter.grad.to_dense().any() for parameter in parameters):
        raise TaskError(
            f"{type(optimizer).__name__}.zero_grad keeps gradients for the next step, but each step has only "
            "its own batch's; raise training.batch_size instead of accumulating gradients"
        )


def is_plain_optimizer(optimizer: Optimizer) -> bool:
    """A subclass, a hook or a replaced `step` may do anything, which another update would leave out."""
    return is_unmodified(optimizer) and not any(
        group["maximize"] or group.get("dampening") or group.get("momentum", 0) >= 1
        for group in optimizer.param_groups
    )


def compute_adam_rate(optimizer: Optimizer) -> float:
    """Return the highest present rate of the plain `optimizer`, converted to a rate of Adam."""
    return max(
        float(
            group["lr"]
            if "betas" in group
            else group["lr"] / (1 - group["momentum"]) / SGD_RATE_PER_ADAM_RATE
        )
        for group in optimizer.param_groups
    )


def is_timm_scheduler(scheduler: object) -> bool:
    return hasattr(scheduler, "step_update")


def advance_scheduler(scheduler: Any, step: int) -> None:
    """Set the rates of `step`, which counts from 0. One of timm's two methods ignores its call."""
    if is_timm_scheduler(scheduler):
        scheduler.step(step)
        scheduler.step_update(step)
    else:
        scheduler.step()


def check_scheduler(scheduler: LRScheduler) -> None:
    for method_name in ("step", "state_dict", "load_state_dict"):
        if not hasattr(scheduler, method_name):
            raise TaskError(
                f"build_scheduler returned {type(scheduler).__name__}, which has no {method_name}()"
            )
    if not is_timm_scheduler(scheduler) and (name := _find_required_argument(scheduler.step)):
        raise TaskError(
            f"build_scheduler returned {type(scheduler).__name__}, whose step() requires {name!r}; return a "
            "scheduler that advances by one step without arguments, such as torch.optim.lr_scheduler.LambdaLR"
        )


def list_wrapped_optimizers(*roots: object) -> list[Optimizer]:
    """Return the optimizers among `roots`, and those that they wrap."""
    optimizers = [root for root in roots if isinstance(root, Optimizer)]
    for owner in optimizers:
        values = tree_leaves(list(vars(owner).values()))
        optimizers += (value for value in values if isinstance(value, Optimizer) and value not in optimizers)
    return optimizers


@contextlib.contextmanager
def preserve_shared_dicts(optimizer: Optimizer) -> Iterator[None]:
    """Keep the identity of the groups and the `state`, which `load_state_dict` replaces in the block.

    An optimizer that wraps others shares these with them, and its scheduler reaches them only so.
    """
    optimizers = list_wrapped_optimizers(optimizer)
    previous_dicts = [_list_dicts(owner) for owner in optimizers]
    yield
    replacements: dict[int, Any] = {}
    current_dicts = [_list_dicts(owner) for owner in optimizers]
    for previous, current in zip(previous_dicts, current_dicts, strict=True):
        for original, loaded in zip(previous, current, strict=False):
            if original is not loaded:
                original.clear()
                original.update(loaded)
                replacements[id(loaded)] = original
    for owner in optimizers:
        owner.param_groups[:] = [replacements.get(id(group), group) for group in owner.param_groups]
        if "state" in vars(owner):
            owner.state = replacements.get(id(owner.state), owner.state)


def load_optimizer_state(optimizer: Optimizer, saved: dict[str, Any]) -> None:
    """Like `load_state_dict`, which would convert every state tensor to its parameter's dtype."""
    if type(optimizer).state_dict is not Optimizer.state_dict:
        optimizer.load_state_dict(saved)
        return
    # The new groups supply the functions, which a state omits.
    groups = [new | old for new, old in zip(optimizer.param_groups, saved["param_groups"], strict=True)]
    optimizer.load_state_dict(saved | {"param_groups": groups})
    for group, saved_group in zip(optimizer.param_groups, groups, strict=True):
        for parameter, index in zip(group["params"], saved_group["params"], strict=True):
            for key, value in saved["state"].get(index, {}).items():
                if type(optimizer) in (Adam, AdamW, SGD) and key in _MOMENT_KEYS:
                    _check_moment_shape(key, value, parameter)
                state = optimizer.state[parameter]
                state[key] = _convert_state_value(value, state.get(key), parameter, bool(group.get("fused")))


def save_omitted_state(optimizer: Optimizer | None, model: torch.nn.Module, saved: object) -> dict[str, Any]:
    """Return, by parameter name, the values of `optimizer.state` that its `state_dict`, `saved`, lacks."""
    if optimizer is None or type(optimizer).state_dict is Optimizer.state_dict:
        return {}
    saved_ids, state = (
        {id(leaf) for leaf in tree_leaves(saved) if torch.is_tensor(leaf)},
        vars(optimizer).get("state"),
    )
    return {
        name: {
            key: value
            for key, value in state[parameter].items()
            if is_plain_data(value) and saved_ids.isdisjoint(map(id, tree_leaves(value)))
        }
        for name, parameter in model.named_parameters()
        if isinstance(state, dict) and isinstance(state.get(parameter), dict)
    }


def load_omitted_state(optimizer: Optimizer, model: torch.nn.Module, omitted: dict[str, Any]) -> None:
    for name, parameter in model.named_parameters():
        for key, value in omitted.get(name, {}).items():
            optimizer.state.setdefault(parameter, {}).setdefault(
                key, _convert_state_value(value, None, parameter, False)
            )


def _list_dicts(optimizer: Optimizer) -> list[Any]:
    return [getattr(optimizer, "state", None), *optimizer.param_groups]


def _check_moment_shape(key: str, moment: torch.Tensor | None, parameter: torch.Tensor) -> None:
    """A fused kernel would write outside a smaller `moment`. Before state format 4, indices identify it."""
    if moment is not None and moment.shape != parameter.shape:
        raise TaskError(
            f"the committed {key} of shape {list(moment.shape)} belongs to another parameter than one of "
            f"shape {list(parameter.shape)}; build_optimizer must list the parameters in their previous order"
        )


def _convert_state_value(saved: Any, loaded: Any, parameter: torch.Tensor, is_fused: bool) -> Any:
    if not (isinstance(saved, torch.Tensor) and isinstance(loaded, torch.Tensor)):
        return tree_map_only(torch.Tensor, lambda tensor: tensor.to(parameter.device), saved)
    if is_fused and saved.shape == parameter.shape and saved.stride() != parameter.stride():
        # A fused kernel ignores strides, and state format 1 did not store them.
        return torch.empty_like(parameter, dtype=saved.dtype).copy_(saved)
    return loaded if loaded.dtype == saved.dtype else saved.to(loaded.device)


def _find_required_argument(method: Callable[..., object]) -> str | None:
    for name, argument in inspect.signature(method).parameters.items():
        is_variadic = argument.kind in (argument.VAR_POSITIONAL, argument.VAR_KEYWORD)
        if not is_variadic and argument.default is argument.empty:
            return name
    return None
