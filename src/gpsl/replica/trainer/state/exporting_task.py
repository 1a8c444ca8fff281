"""Gives the Task of an export the committed state, which its `export_state_dict` may read."""

import torch

from gpsl.model.export import select_inference_weights
from gpsl.model.loading import convert_task_errors, load_task
from gpsl.model.state.codec import EncodedState
from gpsl.model.task import Task
from gpsl.replica.trainer.state.built_values import decode_trees
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.state.inference_state import load_inference_state
from gpsl.settings import RunSettings


def load_exporting_task(settings: RunSettings, state: EncodedState) -> Task:
    """The default method reads only its arguments, so it needs no builder."""
    task, device = load_task(settings), torch.device("cpu")
    if type(task).export_state_dict is Task.export_state_dict:
        return task
    model, trees = SplitModel(task, settings.training.seed, device), decode_trees(state)
    for name, weights in zip(("client", "server"), select_inference_weights(trees), strict=True):
        trees[name]["model"] |= weights
    with torch.no_grad(), convert_task_errors("restoring the Task's state for export_state_dict"):
        load_inference_state(model, trees)
    return task
