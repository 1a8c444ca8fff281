"""Gives the Task of an export the committed state, which its `export_state_dict` may read."""

import torch

from gpsl.model.export import select_inference_weights
from gpsl.model.loading import convert_task_errors, load_task
from gpsl.model.state.codec import EncodedState, decode_state
from gpsl.model.state.module_state import load_model_state
from gpsl.model.task import Task
from gpsl.replica.trainer.evaluation.validation_optimizers import build_validation_optimizers
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import RunSettings


def load_exporting_task(settings: RunSettings, state: EncodedState) -> Task:
    """The default method reads only its arguments, so it needs no builder."""
    task, device = load_task(settings), torch.device("cpu")
    if type(task).export_state_dict is Task.export_state_dict:
        return task
    model, trees = SplitModel(task, settings.training.seed, device), decode_state(state)
    halves = model.client, model.server
    with torch.no_grad(), convert_task_errors("restoring the Task's state for export_state_dict"):
        model.remove_descriptors(trees)
        build_validation_optimizers(task, [half.model for half in halves], trees)
        for name, store in model.stores:
            store.restore_local_objects(trees.get(name, {}))
        for half, weights in zip(halves, select_inference_weights(trees), strict=True):
            trees[half.name]["model"] |= weights
            load_model_state(half.model, trees[half.name], task, device)
        model.server.other_attributes.load_attributes(trees["server"])
        model.task_state.load_state(trees)
    return task
