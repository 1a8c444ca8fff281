"""Makes PyTorch repeat its results, as a failover requires. See journal/decisions/gpu.md."""

import functools
import inspect
import os
import sys

import torch
from torch.optim import Optimizer

VECTOR_MATH_FUNCTIONS = (
    *(torch.sqrt, torch.exp, torch.log, torch.log2, torch.log10, torch.trunc),
    *(torch.sin, torch.cos, torch.tan, torch.asin, torch.acos, torch.atan, torch.tanh),
    *(torch.erf, torch.erfc, torch.erfinv),
)
"""Those that PyTorch computes with MKL."""


def require_deterministic_kernels(device: torch.device) -> None:
    """An operation without such a kernel then raises. Call this again after a Task's code has run."""
    _disable_compilers()
    if device.type != "cuda":
        return
    _disable_native_overrides()
    os.environ.setdefault("CUBLAS_WORKSPACE_CONFIG", ":4096:8")
    torch.backends.cudnn.deterministic = True
    torch.backends.cudnn.benchmark = False  # It would choose kernels by their measured time.
    torch.use_deterministic_algorithms(True)
    # Otherwise `torch.empty` fills every tensor that `decode_tensor` is about to overwrite.
    torch.utils.deterministic.fill_uninitialized_memory = False  # type: ignore[attr-defined]


def order_cpu_kernels(thread_count: int, device: torch.device) -> None:
    """By default, the threads would add the gradient of `tensor[indices]` in the order of their arrival."""
    if device.type == "cpu":
        torch.set_deterministic_debug_mode("warn" if thread_count > 1 else "default")
        torch.utils.deterministic.fill_uninitialized_memory = False  # type: ignore[attr-defined]


@functools.cache
def select_vector_math_kernels() -> None:
    """Call each function on one thread. If several make its first call, MKL 2024 may use an inexact kernel.

    See https://github.com/pytorch/pytorch/issues/188792. MKL reads its environment variables at this call, so
    it follows the import of the Task, which may set them.
    """
    for dtype in (torch.float32, torch.float64):
        for function in VECTOR_MATH_FUNCTIONS:
            function(torch.full((1,), 0.5, dtype=dtype, device="cpu"))


def _disable_compilers() -> None:
    """TorchScript and `torch.compile` choose their kernels by the calls that a process has seen before."""
    torch._C._jit_set_profiling_mode(False)
    os.environ["TORCH_COMPILE_DISABLE"] = "1"
    # This method's decorator would import `torch._dynamo`, which takes almost as long as `torch`.
    Optimizer.add_param_group = inspect.unwrap(Optimizer.add_param_group)  # type: ignore[method-assign]
    if "torch._dynamo" in sys.modules:  # Its import reads that variable, and takes a second.
        torch.compiler.set_stance("force_eager")


def _disable_native_overrides() -> None:
    """Since 2.13, PyTorch runs some CUDA operators through Triton, which needs a C compiler and a home."""
    if backend := getattr(torch.backends, "python_native", None):
        for language in backend.available_dsls:
            getattr(backend, language).disable()


def describe_nondeterministic_kernel(error: BaseException) -> str | None:
    """Replace PyTorch's message, which advises turning the requirement off."""
    operation, separator, _ = str(error).partition(" does not have a deterministic implementation")
    if not separator:
        return None
    return (
        f"{operation} has no deterministic kernel, so a failover would change the weights; replace the "
        "layer or the loss (docs/reference/task.md#gpus has substitutes), or use --device cpu"
    )
