"""Keeps the saved rates if an entering client lengthens a horizon that no scheduler has used.

New schedulers that advance without the steps would undo the Task's own changes, as of `ReduceLROnPlateau`.
"""

import pickle
from typing import Any

from gpsl.protocol.trainer_messages import RunPlan
from gpsl.settings import TrainingSettings
from gpsl.trainer.halves import SplitModel


def extend_saved_schedulers(
    model: SplitModel, trees: dict[str, Any], plan: RunPlan, training: TrainingSettings
) -> bool:
    """Return whether `trees` now fit the new horizon. `model` needs another `prepare_restore` either way."""
    change = plan.rate_change
    if not (
        change
        and (change.previous_training, change.previous_factor) == (training, plan.learning_rate_factor)
        and change.completed_steps < change.previous_total_steps < plan.total_steps
    ):
        return False
    halves, encodings = (model.client, model.server), set()
    for total_steps in (change.previous_total_steps, plan.total_steps):
        model.prepare_restore(trees, plan.pipeline, total_steps, plan.layout)
        values: list[object] = []
        for half in halves:
            half.advance_scheduler(change.completed_steps)
            groups = half.optimizer.param_groups if half.optimizer else []
            values += [group | {"params": None} for group in groups]
            values.append(half.scheduler and half.scheduler.state_dict())
        try:
            encodings.add(pickle.dumps(values))  # They are only compared.
        except Exception:
            return False
    if len(encodings) > 1:
        return False
    for half in halves:
        trees[half.name]["scheduler_steps_left"] += plan.total_steps - change.previous_total_steps
    return True
