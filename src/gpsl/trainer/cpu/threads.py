"""Runs PyTorch's CPU kernels on several threads, with results that depend only on their count."""

import torch

from gpsl.trainer.cpu.sgemm import set_thread_count


def set_trainer_threads(thread_count: int, device: torch.device) -> None:
    """By default, the threads would add the gradient of `tensor[indices]` in the order of their arrival."""
    set_thread_count(thread_count)
    if device.type == "cpu":
        torch.set_deterministic_debug_mode("warn" if thread_count > 1 else "default")
        torch.utils.deterministic.fill_uninitialized_memory = False  # type: ignore[attr-defined]
