"""Text from a Task reaches the coordinator even if it holds a file name that is not UTF-8."""

from unittest.mock import Mock

import torch

from gpsl.errors import TaskError
from gpsl.model.loading import describe_exception
from gpsl.trainer.evaluator import Evaluator


def test_exception_text_has_no_surrogate():
    assert describe_exception(ValueError("caf\udce9")) == r"ValueError: caf\udce9"
    assert describe_exception(TaskError("caf\udce9")) == r"caf\udce9"


def test_metric_name_has_no_surrogate():
    task = Mock(compute_loss=lambda *_: 1.0, compute_metrics=lambda *_: {"caf\udce9": 2.0})
    evaluator = Mock(_task=task, _rows={0: [(torch.zeros(1), torch.zeros(1))]})
    assert Evaluator._compute_values(evaluator, [0]) == (1, {"loss": 1.0, r"caf\udce9": 2.0})
