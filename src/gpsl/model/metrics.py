"""Default validation metrics."""

from collections.abc import Mapping, Sequence
from typing import Any

import torch

MASKED_LABEL = -1
"""The entry of a label vector for a class whose label is unknown."""


def compute_default_metrics(
    outputs: Any, labels: torch.Tensor, class_names: Sequence[str] | None = None
) -> dict[str, float]:
    """Return the metrics that the shapes and values of `outputs` and `labels` imply.

    - Class indices, with one score per class: `accuracy`. Negative indices (`ignore_index`) are ignored.
    - Labels of 0, 1 or MASKED_LABEL, with one score each: `auroc_<class>` and `auroc_mean`. Masked entries
      are ignored, and a class without both a positive and a negative sample is omitted. A class is named by
      its index unless `class_names` is given.
    - Anything else: no metrics.

    The scores in a dictionary of outputs are its `logits`.
    """
    outputs = outputs.get("logits") if isinstance(outputs, Mapping) else outputs
    if not isinstance(outputs, torch.Tensor) or outputs.numel() == 0 or not 1 <= outputs.ndim <= 2:
        return {}
    if not 1 <= labels.ndim <= 2 or len(labels) != len(outputs):
        return {}
    scores = outputs.detach().cpu().double().reshape(len(outputs), -1)
    targets = labels.cpu().double().reshape(len(labels), -1)
    if scores.shape == targets.shape:
        return _compute_auroc_metrics(scores, targets, class_names)
    if targets.shape[1] == 1 and not labels.is_floating_point():
        return _compute_accuracy(scores, targets[:, 0])
    return {}


def _compute_accuracy(scores: torch.Tensor, targets: torch.Tensor) -> dict[str, float]:
    is_correct = (scores.argmax(1) == targets)[targets >= 0]
    return {"accuracy": is_correct.double().mean().item()} if len(is_correct) else {}


def _compute_auroc_metrics(
    scores: torch.Tensor, targets: torch.Tensor, class_names: Sequence[str] | None
) -> dict[str, float]:
    if not ((targets == 0) | (targets == 1) | (targets == MASKED_LABEL)).all():
        return {}
    names = range(scores.shape[1]) if class_names is None else class_names
    metrics = {}
    for name, class_scores, class_targets in zip(names, scores.T, targets.T, strict=True):
        positives, negatives = class_scores[class_targets == 1], class_scores[class_targets == 0]
        if len(positives) and len(negatives):
            metrics[f"auroc_{name}"] = _compute_auroc(positives, negatives)
    return {"auroc_mean": sum(metrics.values()) / len(metrics), **metrics} if metrics else {}


def _compute_auroc(positives: torch.Tensor, negatives: torch.Tensor) -> float:
    """Return the fraction of (positive, negative) pairs that are ordered correctly; a tie counts half."""
    if positives.isnan().any() or negatives.isnan().any():
        return float("nan")
    negatives = negatives.sort().values
    doubled_counts = torch.searchsorted(negatives, positives) + torch.searchsorted(
        negatives, positives, right=True
    )
    return int(doubled_counts.sum()) / (2 * len(positives) * len(negatives))
