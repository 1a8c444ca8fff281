"""The PyTorch versions on which the code that relies on PyTorch's internals is tested."""

import torch

IS_TESTED_VERSION = torch.__version__.startswith(("2.13.", "2.14."))
"""With any other version, that code takes a slower path through the public interface."""
