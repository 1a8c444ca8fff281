"""Parallel split learning with exact global batches.

The public names load on first use, so that `gpsl.sampling` and the consensus process do not import torch.
"""

import importlib
from typing import TYPE_CHECKING, Any

from gpsl.release import RELEASE

if TYPE_CHECKING:
    from gpsl.model.batch_norm import freeze_batch_norm
    from gpsl.model.dataset_split import split_dataset
    from gpsl.model.splitting.split import split_model
    from gpsl.model.task import ClientContext, Task

__version__ = RELEASE
__all__ = ["ClientContext", "Task", "freeze_batch_norm", "split_dataset", "split_model"]

_MODULE_BY_NAME = {
    "ClientContext": "gpsl.model.task",
    "Task": "gpsl.model.task",
    "freeze_batch_norm": "gpsl.model.batch_norm",
    "split_dataset": "gpsl.model.dataset_split",
    "split_model": "gpsl.model.splitting.split",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULE_BY_NAME:
        raise AttributeError(f"module 'gpsl' has no attribute {name!r}")
    return getattr(importlib.import_module(_MODULE_BY_NAME[name]), name)
