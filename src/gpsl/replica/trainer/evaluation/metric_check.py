"""Distinguishes a metric that always raises from one that needs more or other samples than one batch has."""

import contextlib
import logging
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from gpsl.model.loading import describe_exception
from gpsl.replica.trainer.evaluation.evaluator import Evaluator

logger = logging.getLogger(__name__)

MAX_REPEATED_ROWS = 4096
MAX_REPEATED_BYTES = 2**28


class _EmptyOperandMonitor(TorchFunctionMode):
    error: RuntimeError | None = None
    """The last one from an operation on an empty tensor or list, such as the scores of an absent class."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        try:
            return func(*args, **(kwargs or {}))
        except RuntimeError as error:
            tensors = [x for x in tree_leaves((args, kwargs)) if isinstance(x, torch.Tensor)]
            has_empty_list = any(isinstance(x, list | tuple) and not x for x in args[:1])
            if has_empty_list or any(not x.numel() for x in tensors):
                self.error = error
            raise


def check_metrics(evaluator: Evaluator, row_count: int) -> None:
    """`evaluator` holds `row_count` rows of client 0. PyTorch raises `RuntimeError` for too few rows too."""
    try:
        _compute_repeated_metrics(evaluator, 1)
    except RuntimeError as error:
        max_copy_count = min(
            MAX_REPEATED_ROWS // row_count, evaluator.count_max_copies(0, MAX_REPEATED_BYTES)
        )
        copy_count = 1
        while copy_count < max_copy_count:
            copy_count = min(2 * copy_count, max_copy_count)
            with contextlib.suppress(RuntimeError):
                _compute_repeated_metrics(evaluator, copy_count)
                logger.warning("the metrics need over %d rows: %s", row_count, describe_exception(error))
                return
        raise


def _compute_repeated_metrics(evaluator: Evaluator, copy_count: int) -> None:
    try:
        evaluator.compute_metrics([0] * copy_count)
    except (ValueError, ArithmeticError, LookupError, RuntimeError) as error:  # One batch may lack a class.
        if isinstance(error, RuntimeError) and not _fails_on_empty_tensor(evaluator, copy_count):
            raise
        logger.warning("the first batch has no validation metrics: %s", describe_exception(error))


def _fails_on_empty_tensor(evaluator: Evaluator, copy_count: int) -> bool:
    monitor = _EmptyOperandMonitor()
    try:
        with monitor:
            evaluator.compute_metrics([0] * copy_count)
    except RuntimeError as error:
        return error is monitor.error
    return False
