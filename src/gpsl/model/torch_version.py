"""The PyTorch versions on which the code that relies on PyTorch's internals is tested."""

import torch

IS_TESTED_VERSION = torch.__version__.startswith(("2.13.", "2.14."))
"""Whether torch's private interfaces are tested with this version. Otherwise their callers use the slower
public ones."""
