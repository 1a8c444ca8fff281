"""A ready dataset for a directory of images with a labels CSV; see docs/reference/image-data.md.

The public names load on first use, so that reading a CSV file does not import torch.
"""

import importlib
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from gpsl.data.image_dataset import ImageDataset, load_image
    from gpsl.data.labels import compute_masked_bce_loss

__all__ = ["ImageDataset", "compute_masked_bce_loss", "load_image"]

_MODULE_BY_NAME = {
    "ImageDataset": "gpsl.data.image_dataset",
    "compute_masked_bce_loss": "gpsl.data.labels",
    "load_image": "gpsl.data.image_dataset",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULE_BY_NAME:
        raise AttributeError(f"module 'gpsl.data' has no attribute {name!r}")
    return getattr(importlib.import_module(_MODULE_BY_NAME[name]), name)
