"""Gives the Task of an evaluation its optimizers and schedulers, whose rates its code may read."""

import logging
from collections.abc import Sequence
from typing import Any

import torch

from gpsl.model.loading import describe_exception, get_trainable_parameters
from gpsl.model.object_kinds import register_saved_objects
from gpsl.model.task import Task
from gpsl.replica.trainer.optimizers.scheduler_codec import load_scheduler

logger = logging.getLogger(__name__)


def build_validation_optimizers(
    task: Task, halves: Sequence[torch.nn.Module], trees: dict[str, Any]
) -> list[dict[str, Any]]:
    """Return their parameter groups. They get the committed options, but no moments."""
    groups = []
    builders = {"client": task.build_client_optimizer, "server": task.build_optimizer}
    for (name, build_optimizer), model in zip(builders.items(), halves, strict=True):
        if not (parameters := get_trainable_parameters(model)):
            continue
        tree = trees[name]
        try:
            optimizer = build_optimizer(parameters)
            # Before state format 4, the horizon is unknown.
            scheduler = (
                task.build_scheduler(optimizer, tree["total_steps"]) if tree.get("total_steps") else None
            )
            register_saved_objects(optimizer, scheduler)
            groups += optimizer.param_groups
            for group, saved in zip(
                optimizer.param_groups, tree["optimizer"].get("param_groups", ()), strict=False
            ):
                group.update(saved | {"params": group["params"]})
            if scheduler:
                load_scheduler(scheduler, tree["scheduler"])
        except Exception as error:  # Most Tasks validate without them.
            logger.warning("validation lacks the %s-side optimizer: %s", name, describe_exception(error))
    return groups
