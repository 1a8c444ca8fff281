"""Describes what, besides the Task and the settings, decides how the trainer rounds."""

import contextlib
import importlib.metadata
import platform
import re
from pathlib import Path

import numpy as np
import torch

from gpsl.ledger.commands import Build
from gpsl.model.precision import has_native_bfloat16
from gpsl.model.task_modules import TASK_MODULES
from gpsl.release import RELEASE
from gpsl.settings import TrainingSettings

_TORCH_REQUIREMENT = re.compile(r"^Requires-Dist: torch(?![\w.-])", re.MULTILINE)


def describe_build(device: torch.device, has_native_kernel: bool) -> Build:
    """MKL chooses its kernels by the processor's vendor, and PyTorch by its vector instructions."""
    vendors = []
    with contextlib.suppress(OSError):
        vendors = re.findall(r"vendor_id\s*: (\S+)", Path("/proc/cpuinfo").read_text())
    cpu_class = " ".join([platform.machine(), *vendors[:1], torch.backends.cpu.get_cpu_capability()])
    device_name = torch.cuda.get_device_name(device) if device.type == "cuda" else device.type
    return Build(
        RELEASE, str(torch.__version__), cpu_class, has_native_kernel, device_name, _list_libraries()
    )


def describe_task_code(training: TrainingSettings, device: torch.device) -> str:
    """Return its digest, and the CPU's bfloat16 instructions if it may use them. Their rounding differs."""
    code = TASK_MODULES.get_code(training.task)
    names_bfloat16 = any(map(code.contains_text, (b"bfloat16", b"autocast")))
    if device.type != "cpu" or not (training.mixed_precision or names_bfloat16):
        return code.digest
    kind = "AMX" if torch.cpu._is_amx_tile_supported() else "AVX-512" if has_native_bfloat16() else "emulated"
    return f"{code.digest} with {kind} bfloat16".lstrip()


def _list_libraries() -> dict[str, str]:
    """Return the version of NumPy, and of each installed package that builds on PyTorch."""
    versions = {"numpy": np.__version__}
    for distribution in importlib.metadata.distributions():
        if (
            _TORCH_REQUIREMENT.search(distribution.read_text("METADATA") or "")
            and distribution.name != "gpsl"
        ):
            versions.setdefault(distribution.name, distribution.version)
    return dict(sorted(versions.items()))
