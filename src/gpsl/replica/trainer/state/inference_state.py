"""Gives the Task of an evaluation or an export the committed state, with the weights for inference."""

import logging
from typing import Any

from gpsl.model.loading import describe_exception
from gpsl.model.state.module_state import load_model_state
from gpsl.replica.trainer.optimizers.scheduler_codec import load_scheduler
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.state.model_half import ModelHalf

logger = logging.getLogger(__name__)


def load_inference_state(model: SplitModel, trees: dict[str, Any]) -> list[Any]:
    """Return the restored values of the attributes. Call `model.reset_values` before.

    The Task's code may read the rates. So the optimizers get the committed options, but no moments.
    """
    with model.watch_optimizer_builders():
        for half in (model.client, model.server):
            try:
                half.reset_parameters(tree := trees[half.name])
                half.reset_optimizer(tree.get("total_steps") or None)  # Format 3 lacks the horizon.
            except Exception as error:  # Most Tasks need no optimizer here.
                logger.warning("the %s-side optimizer is missing: %s", half.name, describe_exception(error))
    for half in (model.client, model.server):
        _load_options(half, trees[half.name])
        load_model_state(half.model, trees[half.name], model.device)
    return model.state.load_values(trees["task"], is_training=False)


def _load_options(half: ModelHalf, tree: dict[str, Any]) -> None:
    groups = half.optimizer.param_groups if half.optimizer else []
    for group, saved in zip(groups, tree["optimizer"].get("param_groups", ()), strict=False):
        group.update(saved | {"params": group["params"]})
    try:
        load_scheduler(half.scheduler, tree["scheduler"])
    except Exception as error:  # The Task may have added parameter groups during the run.
        logger.warning("the %s-side scheduler is not restored: %s", half.name, describe_exception(error))
