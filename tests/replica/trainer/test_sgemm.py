import os
import subprocess
import sys
from pathlib import Path

import pytest

CPU_FEATURES = set(Path("/proc/cpuinfo").read_text().split())
needs_native_kernel = pytest.mark.skipif(
    not {"AuthenticAMD", "avx2"} <= CPU_FEATURES, reason="needs an AMD CPU with AVX2"
)


@needs_native_kernel
def test_native_products_match_integer_and_float64_arithmetic():
    script = Path(__file__).with_name("sgemm_checks.py")
    result = subprocess.run([sys.executable, "-P", script], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


@needs_native_kernel
@pytest.mark.parametrize("vector_bits", [256, 512] if "avx512f" in CPU_FEATURES else [256])
def test_instructions_give_the_bits_of_pytorch(tmp_path, vector_bits):
    script = f"""
import ctypes, sys
from gpsl.replica.trainer.cpu.sgemm import get_active_library, load_native_sgemm, set_thread_count
assert load_native_sgemm()
set_thread_count(1)
ctypes.c_int.in_dll(get_active_library(), "vector_bits").value = {vector_bits}
import pytest
sys.exit(pytest.main(["-q", "--noconftest", "-p", "no:cacheprovider", *sys.argv[1:]]))
"""
    checks = Path(__file__).with_name("instruction_checks.py")
    result = subprocess.run(
        [sys.executable, "-c", script, checks, f"--basetemp={tmp_path}"],
        cwd=checks.parents[3],
        env=os.environ | {"ATEN_CPU_CAPABILITY": "avx2" if vector_bits == 256 else "avx512"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr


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
