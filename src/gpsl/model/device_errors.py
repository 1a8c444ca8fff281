"""Detects a sticky device error, after which only a new process can use the device."""

import torch


def is_device_usable(device: torch.device) -> bool:
    """The exception's type does not tell: cuBLAS reports a sticky CUDA error as a `RuntimeError`."""
    try:
        torch.get_device_module(device).synchronize()
    except RuntimeError:
        return False
    return True
