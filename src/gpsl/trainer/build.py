"""Describes what, besides the Task and the settings, decides how the trainer rounds."""

import contextlib
import platform
import re
from pathlib import Path

import torch

from gpsl.ledger.commands import Build
from gpsl.release import RELEASE


def describe_build(device: torch.device, has_native_kernel: bool) -> Build:
    """MKL chooses its kernels by the processor's vendor, and PyTorch by its vector instructions."""
    vendors = []
    with contextlib.suppress(OSError):
        vendors = re.findall(r"vendor_id\s*: (\S+)", Path("/proc/cpuinfo").read_text())
    cpu_class = " ".join([platform.machine(), *vendors[:1], torch.backends.cpu.get_cpu_capability()])
    device_name = torch.cuda.get_device_name(device) if device.type == "cuda" else device.type
    return Build(RELEASE, str(torch.__version__), cpu_class, has_native_kernel, device_name)
