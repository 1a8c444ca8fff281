"""Chooses the schedulers' state after a continuation or a client's entry has changed the horizon.

- If the Task's own code has set a rate, that may or may not have followed from the old horizon. So
  `cluster.assigned_rates` must say whether the saved schedulers continue.
- Otherwise, schedulers that ignore the horizon keep their saved state.
- Otherwise, new schedulers advance to the current step.
"""

import contextlib
from collections.abc import Iterator
from typing import Any

from msgspec.structs import replace

from gpsl.errors import TaskError
from gpsl.model.loading import load_task
from gpsl.replica.messages.trainer_messages import RunPlan
from gpsl.replica.trainer.optimizers.scheduler_watch import has_assigned_rate
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import RunSettings

_Trees = dict[str, Any]


def plan_schedulers(model: SplitModel, trees: _Trees, settings: RunSettings, plan: RunPlan) -> bool:
    """Return whether `plan` needs new schedulers, or raise `TaskError` if their rates are ambiguous.

    Change `trees` in place to fit the result. `model` needs a `prepare_restore` afterwards.
    """
    if (change := plan.rate_change) is None:
        return False
    halves = model.client, model.server
    if trees["server"]["scheduler_steps_left"] == change.previous_total_steps - 1:  # It has not advanced.
        return True
    previous_settings = replace(settings, training=change.previous_training or settings.training)
    previous_plan = replace(plan, total_steps=change.previous_total_steps)
    if (previous_settings, previous_plan) == (settings, plan):
        return False
    initial_schedules = _describe_schedules(model, trees, plan, 0)
    if not any(half.scheduler for half in halves):
        return True
    step = min(change.completed_steps, change.previous_total_steps - 1)
    if any(has_assigned_rate(trees[half.name]) for half in halves):
        if plan.assigned_rates not in ("keep", "discard"):
            raise TaskError(
                f"total_steps changed from {change.previous_total_steps} to {plan.total_steps}, but the "
                "Task's own code has set a rate beside its scheduler; run `gpsl run set "
                "cluster.assigned_rates=keep` to continue the saved schedulers and rates, or `=discard` for "
                "new schedulers, and then `gpsl run resume`"
            )
        if plan.assigned_rates == "discard":
            return True
    else:
        with _load_model(model, settings, previous_settings) as previous:
            if _describe_schedules(previous, trees, previous_plan, 0) != initial_schedules:
                return True
            previous_schedules = _describe_schedules(previous, trees, previous_plan, step)
        if previous_schedules != _describe_schedules(model, trees, plan, step):
            return True
    for half in halves:
        trees[half.name]["scheduler_steps_left"] += plan.total_steps - change.previous_total_steps
        trees[half.name]["deferred_steps"] = change.completed_steps - step
    return False


@contextlib.contextmanager
def _load_model(
    model: SplitModel, settings: RunSettings, other_settings: RunSettings
) -> Iterator[SplitModel]:
    """Yield a model whose Task has `other_settings`. That of `model` has `settings`."""
    if other_settings == settings:
        yield model
        return
    with model.preserve_shared_state():
        model.state.reset_values()
        yield SplitModel(load_task(other_settings), settings.training.seed, model.device)


def _describe_schedules(model: SplitModel, trees: _Trees, plan: RunPlan, step: int) -> list[object]:
    """Return the state of new schedulers for `plan` at `step`."""
    model.prepare_restore(trees, plan.pipeline, plan.total_steps)
    for half in (model.client, model.server):
        half.advance_scheduler(step)
    return [model.client.describe_schedule(), model.server.describe_schedule()]
