"""Reads states of format 2, whose server half held untrained copies of the client half's aliased tensors."""

import logging
from collections.abc import Callable
from typing import Any

import torch

from gpsl.model.loading import describe_exception
from gpsl.model.splitting.model_part import join_path, list_aliases, list_model_parts
from gpsl.model.task import Task

logger = logging.getLogger(__name__)


def remove_copies(model: torch.nn.Module, state: dict[str, Any]) -> dict[str, Any]:
    """Return the `state` of the half `model` without the tensors of the other half."""
    other_keys = _list_unsplit_tensors(model).keys()
    copied_keys = other_keys - model.state_dict().keys() if other_keys else ()
    return {key: value for key, value in state.items() if key not in copied_keys}


def renumber_optimizer_state(
    model: torch.nn.Module, tree: dict[str, Any], build_optimizer: Callable[[Any], torch.optim.Optimizer]
) -> Any:
    """Return the optimizer's state in `tree` without the copies, which its parameter indices counted."""
    if len(remove_copies(model, tree["model"])) == len(tree["model"]):
        return tree["optimizer"]
    tensors = _list_unsplit_tensors(model) | model.state_dict(keep_vars=True)
    parameters = [tensors[key] for key in tree["model"] if getattr(tensors[key], "requires_grad", False)]
    optimizer = build_optimizer(list(dict.fromkeys(parameters)))
    optimizer.load_state_dict(tree["optimizer"])
    own_parameters = set(model.parameters())
    for group in optimizer.param_groups:
        group["params"] = [parameter for parameter in group["params"] if parameter in own_parameters]
    return optimizer.state_dict()


def replace_copies(task: Task, client_state: dict[str, Any], server_state: dict[str, Any]) -> None:
    """Give each copy its trained value. An export's host may be unable to build the model."""
    try:
        aliases = list_aliases(task.build_client_model())
    except Exception as error:
        logger.warning(
            "a client-side layer with two names would keep its initial weights under one, because "
            "build_client_model failed: %s",
            describe_exception(error),
        )
    else:
        server_state |= {alias: client_state[key] for alias, key in aliases.items() if alias in server_state}


def _list_unsplit_tensors(model: torch.nn.Module) -> dict[str, Any]:
    return {
        join_path(path, key): tensor
        for path, part in list_model_parts(model).items()
        for key, tensor in part.cut.model.state_dict(keep_vars=True).items()
    }
