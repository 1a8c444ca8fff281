"""Routes PyTorch's float32 matrix products to `_sgemm.c`, which is faster than MKL on AMD processors.

Without a C compiler at installation, or on another processor, PyTorch keeps its own BLAS.
See journal/decisions/matrix-products.md.
"""

import ctypes
import importlib
import importlib.util
import sys

_library: ctypes.CDLL | None = None


def load_native_sgemm() -> bool:
    """Return whether the library is available. Call this first: importing torch binds `sgemm_` for good."""
    global _library
    assert "torch" not in sys.modules, "the native sgemm must be loaded before torch"
    spec = importlib.util.find_spec("gpsl.replica.trainer.cpu._sgemm")
    if spec is None or not ctypes.CDLL(spec.origin).detect_vector_bits():
        return False
    _library = ctypes.CDLL(spec.origin, ctypes.RTLD_GLOBAL)
    # A lookup through a handle searches only that library and its dependencies.
    original = getattr(ctypes.CDLL(importlib.import_module("torch._C").__file__), "sgemm_", 0)
    ctypes.c_void_p.in_dll(_library, "original_sgemm").value = ctypes.cast(original, ctypes.c_void_p).value
    return True


def get_active_library() -> ctypes.CDLL | None:
    """Return the library if it computes PyTorch's products at present."""
    return _library if _library and ctypes.c_int.in_dll(_library, "vector_bits").value else None


def set_thread_count(thread_count: int) -> None:
    """Set PyTorch's thread count. The native sgemm has one thread, so more threads disable it."""
    importlib.import_module("torch").set_num_threads(thread_count)
    if _library:
        ctypes.c_int.in_dll(_library, "vector_bits").value = (
            _library.detect_vector_bits() if thread_count == 1 else 0
        )
