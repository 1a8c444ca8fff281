"""Runs `test_device.py` on the device of `emulated_device.py`, to check device placement without a GPU."""

import os
import subprocess
import sys

import pytest

from gpsl.model.torch_version import IS_TESTED_VERSION
from tests.cli.harness import REPOSITORY_ROOT

# The emulation has no sparse tensors, fused LSTM cell or autocast, and takes minutes for the X-ray example.
EXCLUDED_TESTS = "sparse_embedding or lstm or mixed_precision or xray or deterministic_kernel"
QUICK_TESTS = "16_bit or quantized or long_window"


def run_on_emulated_device(directory, keywords):
    """Every process that imports torch registers the device, through PyTorch's entry point for backends."""
    metadata_directory = directory / "emulated_device-0.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "METADATA").write_text("Name: emulated_device\nVersion: 0\n")
    (metadata_directory / "entry_points.txt").write_text(
        "[torch.backends]\nemulated = tests.training.emulated_device:register_device\n"
    )
    command = [sys.executable, "-m", "pytest", "tests/training/test_device.py", "-k", keywords]
    command += ["--quiet", "--tb=short", "-p", "no:cacheprovider", "--basetemp", directory / "tests"]
    search_path = [str(directory), str(REPOSITORY_ROOT), *filter(None, [os.getenv("PYTHONPATH")])]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(search_path)}
    return subprocess.run(command, cwd=REPOSITORY_ROOT, env=environment, capture_output=True, text=True)


@pytest.mark.slow
@pytest.mark.skipif(not IS_TESTED_VERSION, reason="the emulation uses a private interface of PyTorch")
@pytest.mark.parametrize(
    "keywords",
    [
        pytest.param(QUICK_TESTS, id="quick"),
        pytest.param(f"not ({QUICK_TESTS} or {EXCLUDED_TESTS})", id="others"),
    ],
)
def test_device_tests_pass_on_the_emulated_device(tmp_path, keywords):
    result = run_on_emulated_device(tmp_path, keywords)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "skipped" not in result.stdout
