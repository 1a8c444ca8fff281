"""Keys the global random generators, so that dropout and augmentation repeat after a restart."""

import hashlib
import marshal
import random
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy as np
import torch


def derive_seed(*keys: int | str) -> int:
    return int.from_bytes(hashlib.blake2b(repr(keys).encode(), digest_size=4).digest(), "little")


def seed_torch(device: torch.device, seed: int) -> None:
    """Seed the CPU and `device`. `torch.manual_seed` visits every backend and costs far more."""
    torch.default_generator.manual_seed(seed)
    if device.type != "cpu":
        torch.get_device_module(device).manual_seed(seed)


def seed_generators(device: torch.device, *keys: int | str, shares_seed: bool = False) -> None:
    """Seed the global generators of PyTorch, NumPy and Python.

    PyTorch and NumPy return the same integers from equal seeds. So `shares_seed` is only for values that
    must equal those of a run stored by 0.3.0 or earlier.
    """
    seed = derive_seed(*keys)
    seed_torch(device, seed)
    np.random.seed(seed if shares_seed else derive_seed(seed, "numpy"))
    random.seed(seed)


def encode_generator_states() -> bytes:
    """Return a value that changes with every draw from the global CPU generators."""
    _, key, *counters = np.random.get_state()
    arrays = torch.get_rng_state().numpy(), np.asarray(key)
    return b"".join(array.tobytes() for array in arrays) + marshal.dumps((counters, random.getstate()), 2)


def save_generators() -> Callable[[], None]:
    """Return a function that restores the current states of the global CPU generators."""
    torch_state, numpy_state, python_state = torch.get_rng_state(), np.random.get_state(), random.getstate()

    def restore_generators() -> None:
        torch.set_rng_state(torch_state)
        np.random.set_state(numpy_state)
        random.setstate(python_state)

    return restore_generators


@contextmanager
def preserve_generators() -> Iterator[None]:
    """Restore NumPy's and Python's generators after the block. PyTorch's is seeded before every step."""
    numpy_state, python_state = np.random.get_state(), random.getstate()
    try:
        yield
    finally:
        np.random.set_state(numpy_state)
        random.setstate(python_state)


def sample_generators(device: torch.device) -> list[float]:
    """Draw the next value of each global generator."""
    return [random.random(), np.random.random(), *(torch.rand((), device=d).item() for d in ("cpu", device))]
