"""A process makes its first call of each MKL vector function on one thread."""

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from gpsl.model import determinism
from gpsl.model.loading import load_task
from gpsl.settings import RunSettings, TrainingSettings


def test_vector_functions_are_first_called_with_one_element():
    class CallRecorder(TorchDispatchMode):
        def __torch_dispatch__(self, function, types, args=(), kwargs=None):
            result = function(*args, **(kwargs or {}))
            calls.add((function.overloadpacket.__name__, result.dtype, result.numel()))
            return result

    calls = set()
    determinism.select_vector_math_kernels.cache_clear()
    with CallRecorder():
        determinism.require_deterministic_kernels(torch.device("cpu"))
        assert not calls, "a Task's module may still configure MKL"
        load_task(RunSettings(TrainingSettings(8)))
    names, dtypes = ("sqrt", "exp", "log", "tanh", "erf"), (torch.float32, torch.float64)
    assert {(name, dtype, 1) for name in names for dtype in dtypes} <= calls
