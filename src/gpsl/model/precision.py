"""The arithmetic of each half, which training, validation and the Task's check share."""

import contextlib
from typing import Any

import torch

from gpsl.settings import TrainingSettings


def select_precision(
    training: TrainingSettings, device: torch.device
) -> contextlib.AbstractContextManager[object]:
    return (
        torch.autocast(device.type, torch.bfloat16) if training.mixed_precision else contextlib.nullcontext()
    )


def has_native_bfloat16() -> bool:
    """Any other CPU emulates bfloat16, which is slower than float32."""
    return torch.cpu._is_avx512_bf16_supported()


def run_client_model(
    model: torch.nn.Module, inputs: Any, training: TrainingSettings, device: torch.device
) -> Any:
    """Run the client half in the configured precision.

    With `client_mixed_precision`, the outputs are float32 whatever the host, so all layouts are equal.
    """
    if not training.client_mixed_precision:
        return model(inputs)
    with torch.autocast("cpu", torch.bfloat16, enabled=device.type == "cpu" and has_native_bfloat16()):
        outputs = model(inputs)
    return outputs.float() if isinstance(outputs, torch.Tensor) and outputs.is_floating_point() else outputs
