"""Chooses the schedulers' state after a continuation or a client's entry has changed the horizon.

- Schedulers that ignore the horizon keep their saved state, if the Task has assigned no rate beside them.
- Otherwise new schedulers advance to the current step, with the reductions of `ReduceLROnPlateau`.
- Any other change of a rate may or may not have followed from the old horizon. That includes what a replay
  of the old schedule does not reproduce, such as a change under a release before 0.4.0, which recorded none.
  If the new rates depend on such changes, `cluster.assigned_rates` must say whether to repeat them.
"""

import contextlib
import copy
import math
from collections.abc import Iterator
from typing import Any

import torch
from msgspec.structs import replace

from gpsl.errors import TaskError
from gpsl.model.loading import load_task
from gpsl.replica.messages.trainer_messages import RunPlan
from gpsl.replica.trainer.optimizers.own_rate_changes import Change, Changes, decode_changes
from gpsl.replica.trainer.state.built_values import replace_built_values
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import RateChange, RunSettings

RATE_TOLERANCE = 1e-10
"""The relative tolerance of a rate. Near the end of a cosine schedule, a change hardly moves the rate away
from `eta_min`."""
TENSOR_RATE_TOLERANCE = 1e-4
"""This tolerance covers the rounding of a float32 rate that each step derives from the previous one."""

_Trees = dict[str, Any]
_HalfChanges = dict[str, Changes]
_Rates = dict[tuple[str, str], float]
"""By the names of the half and of the rate."""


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
    model.prepare_restore(trees, plan.pipeline, plan.total_steps, plan.layout)
    if not any(half.scheduler for half in halves):
        return True
    changes = {
        half.name: decode_changes(trees[half.name], model.list_plateau_schedulers()) for half in halves
    }
    step = min(change.completed_steps, change.previous_total_steps - 1)
    has_assignments = changes != _remove_assignments(changes)
    initial_schedules = _describe_schedules(model, trees, plan, 0)
    with _load_model(model, settings, previous_settings) as previous:
        previous_schedules = None
        if (
            not has_assignments
            and _describe_schedules(previous, trees, previous_plan, 0) == initial_schedules
        ):
            previous_schedules = _describe_schedules(previous, trees, previous_plan, step)
        saved_rates = _restore_rates(previous, trees, previous_plan, change, None)
        replayed_rates = _restore_rates(previous, trees, previous_plan, change, changes)
    if previous_schedules and previous_schedules == _describe_schedules(model, trees, plan, step):
        for half in halves:
            trees[half.name]["scheduler_steps_left"] += plan.total_steps - change.previous_total_steps
            trees[half.name]["deferred_steps"] = change.completed_steps - step
        return False

    groups = (group for half in halves if half.optimizer for group in half.optimizer.param_groups)
    tolerance = TENSOR_RATE_TOLERANCE if any(torch.is_tensor(x.get("lr")) for x in groups) else RATE_TOLERANCE
    for key in _list_differences(replayed_rates, saved_rates, tolerance):
        unrecorded_change = Change.from_rates(step, replayed_rates[key], saved_rates[key])
        changes[key[0]].setdefault(key[1], []).append(unrecorded_change)
    reductions = _remove_assignments(changes)
    if changes != reductions and plan.assigned_rates == "refuse":
        replace_built_values(model, new_trees := copy.deepcopy(trees), settings, plan)
        repeated, discarded = (
            _restore_rates(model, new_trees, plan, change, x) for x in (changes, reductions)
        )
        if keys := _list_differences(repeated, discarded, tolerance):
            half_name, rate_name = key = keys[0]
            raise TaskError(
                f"the {half_name}-side rate {rate_name!r} is ambiguous after total_steps changed from "
                f"{change.previous_total_steps} to {plan.total_steps}: it was {saved_rates[key]:.4g}, and "
                f"becomes {repeated[key]:.4g} with the changes that the Task has made beside its scheduler, "
                f"or {discarded[key]:.4g} without them; run `gpsl run set cluster.assigned_rates=repeat`, "
                "or `=discard` if they followed from the old total_steps, and then `gpsl run resume`"
            )
    for name, half_changes in (reductions if plan.assigned_rates == "discard" else changes).items():
        trees[name]["rate_changes"] = half_changes
    return True


@contextlib.contextmanager
def _load_model(
    model: SplitModel, settings: RunSettings, other_settings: RunSettings
) -> Iterator[SplitModel]:
    """Yield a model whose Task has `other_settings`. That of `model` has `settings`."""
    if other_settings == settings:
        yield model
        return
    with model.task_state.preserve_state_dict(), model.preserve_shared_state():
        model.task_state.variables.reset_attributes()
        yield SplitModel(load_task(other_settings), settings.training.seed, model.device)


def _describe_schedules(model: SplitModel, trees: _Trees, plan: RunPlan, step: int) -> list[object]:
    """Return the state of new schedulers for `plan` at `step`."""
    model.prepare_restore(trees, plan.pipeline, plan.total_steps, plan.layout)
    for half in (model.client, model.server):
        half.advance_scheduler(step)
    return [model.client.describe_schedule(), model.server.describe_schedule()]


def _restore_rates(
    model: SplitModel, trees: _Trees, plan: RunPlan, change: RateChange, changes: _HalfChanges | None
) -> _Rates:
    """Return the rates of new schedulers that get `changes`, or the saved rates if that is None."""
    trees, factor = copy.deepcopy(trees), change.previous_factor
    for name, half_changes in (changes or {}).items():
        trees[name]["rate_changes"] = half_changes
    model.prepare_restore(trees, plan.pipeline, plan.total_steps, plan.layout)
    model.load_state(trees, factor, None if changes is None else change.completed_steps, factor)
    halves = model.server, model.client
    return {
        (half.name, name): rate for half in halves for name, rate in half.own_changes.read_rates().items()
    }


def _remove_assignments(changes: _HalfChanges) -> _HalfChanges:
    return {
        half_name: {name: [x for x in items if not x.is_assigned] for name, items in half_changes.items()}
        for half_name, half_changes in changes.items()
    }


def _list_differences(first: _Rates, second: _Rates, tolerance: float) -> list[tuple[str, str]]:
    return [
        key for key, rate in first.items() if not math.isclose(rate, second.get(key, rate), rel_tol=tolerance)
    ]
