"""Runs PyTorch's CPU kernels on several threads, with results that depend only on their count."""

import ctypes

import torch

from gpsl.model.determinism import order_cpu_kernels
from gpsl.replica.trainer.cpu.sgemm import set_thread_count


def set_trainer_threads(thread_count: int, device: torch.device) -> None:
    set_thread_count(thread_count)
    order_cpu_kernels(thread_count, device)


def serialize_kernels() -> None:
    """Let the calling thread run its kernels alone. `torch.set_num_threads` would affect other threads."""
    torch.get_num_threads()  # A thread's first call applies the process's count.
    if set_count := getattr(ctypes.CDLL(torch._C.__file__), "omp_set_num_threads", None):
        set_count(1)
