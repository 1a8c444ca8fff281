"""On a GPU, no operator goes through a compiler at run time."""

import subprocess
import sys

import pytest

SCRIPT = """
import torch
from gpsl.model.determinism import require_deterministic_kernels

def is_overridden():
    return any("_native" in line for line in torch._C._dispatch_dump("aten::bmm").splitlines())

assert is_overridden()
require_deterministic_kernels(torch.device("cuda"))
assert not is_overridden()
"""


@pytest.mark.timm
def test_batched_product_does_not_call_triton():
    """Only the environment of the timm tests has a CUDA build of PyTorch."""
    pytest.importorskip("triton")
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
