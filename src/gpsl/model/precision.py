"""The arithmetic of the server half, which training, validation and the Task's check share."""

import contextlib

import torch

from gpsl.settings import TrainingSettings


def select_precision(
    training: TrainingSettings, device: torch.device
) -> contextlib.AbstractContextManager[object]:
    return (
        torch.autocast(device.type, torch.bfloat16) if training.mixed_precision else contextlib.nullcontext()
    )
