import subprocess
import sys
from pathlib import Path

import pytest

CPU_FEATURES = set(Path("/proc/cpuinfo").read_text().split())


@pytest.mark.skipif(not {"AuthenticAMD", "avx2"} <= CPU_FEATURES, reason="needs an AMD CPU with AVX2")
def test_native_products_match_integer_and_float64_arithmetic():
    script = Path(__file__).with_name("sgemm_checks.py")
    result = subprocess.run([sys.executable, "-P", script], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_missing_library_leaves_pytorch_unchanged():
    script = """
import sys
from gpsl.replica.trainer.cpu.sgemm import load_native_sgemm, set_thread_count
sys.modules["gpsl.replica.trainer.cpu._sgemm"] = None
assert not load_native_sgemm()
set_thread_count(1)
import torch
assert torch.get_num_threads() == 1 and (torch.ones(9, 9) @ torch.ones(9, 9)).sum() == 9**3
"""
    subprocess.run([sys.executable, "-c", script], check=True)
