"""Default validation metrics."""

import torch


def compute_default_metrics(outputs: torch.Tensor, labels: torch.Tensor) -> dict[str, float]:
    return {"accuracy": (outputs.argmax(1) == labels).float().mean().item()}
