"""Computes digests of the values that are too large to copy, or whose state is in no attribute.

A digest is valid only in its own process, and only for a comparison. Nothing is ever unpickled.
"""

import contextlib
import functools
import gc
import io
import logging
import operator
import pickle
import queue
import random
import types
import warnings
import weakref
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import torch

from gpsl.model.object_kinds import MAX_SEARCHED_ITEMS, is_module_namespace
from gpsl.model.tensors import encode_tensor
from gpsl.protocol.checksum import compute_checksum, split_bytes

CACHE_TYPE = type(functools.cache(int))
GENERATOR_TYPES = (random.Random, np.random.Generator, np.random.RandomState, torch.Generator)
"""gpsl seeds these before each use, so they carry no state."""
SAMPLED_ELEMENT_COUNT = 256
_REFERENCE_TYPES = (
    *(type, types.ModuleType, types.CodeType, types.BuiltinFunctionType, logging.Logger),
    *(torch.nn.Module, torch.nn.Parameter, torch.optim.Optimizer, *GENERATOR_TYPES),
)
"""A digest covers only the identity of these."""
_MAX_ITERATOR_DEPTH = 6


class Digest(NamedTuple):
    value: object
    byte_count: int = 0
    """The size of the hashed content."""


def compute_digest(value: Any) -> Digest | None:
    """Return a result that changes with the content of `value`, or None if `value` does not reveal that."""
    with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
        if type(value) is CACHE_TYPE:
            return Digest(value.cache_info().misses)
        if isinstance(value, io.IOBase):
            return Digest(_read_input_position(value))
        if isinstance(value, Iterator):
            return Digest(_describe_iterator(value, 0))
        if isinstance(value, queue.Queue | queue.SimpleQueue):
            return Digest((value.qsize(), getattr(value, "unfinished_tasks", 0)))
        pickler = _DigestPickler(file := io.BytesIO())
        pickler.dump(value)
        return Digest(compute_checksum(split_bytes(file.getbuffer())), file.tell() + pickler.array_bytes)
    return None


def have_equal_digests(first: object, second: object) -> bool:
    digest = compute_digest([first]) if type(first) is type(second) else None
    return digest is not None and digest == compute_digest([second])


def hash_array(array: Any) -> object:
    if isinstance(array, torch.Tensor):
        content = encode_tensor(array.detach().to_dense())
    else:
        content = np.ascontiguousarray(array).reshape(-1).view(np.uint8).data
    return str(array.dtype), tuple(array.shape), compute_checksum(split_bytes(content))


def sample_array(array: Any) -> object:
    """Return a value that changes with most writes to `array`, at a cost that is independent of its size."""
    index_count = max(1, int(SAMPLED_ELEMENT_COUNT ** (1 / max(1, array.ndim))))
    slices = tuple(slice(None, None, 1 + size // index_count) for size in array.shape)
    if isinstance(array, np.ndarray):
        return array.shape, array[slices].tobytes()
    version = None if array.is_inference() else array._version
    return array.shape, version, bytes(encode_tensor(array.detach()[slices].contiguous()))


class _DigestPickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.fast = True  # The memo would make the bytes depend on which equal objects are identical.
        self.array_bytes = 0

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        content: object
        if value is list:
            return NotImplemented
        if issubclass(kind, _REFERENCE_TYPES) or hasattr(kind, "load_state_dict"):
            content = id(value)
        elif issubclass(kind, torch.Tensor) or (kind is np.ndarray and not value.dtype.hasobject):
            content = hash_array(value)
            self.array_bytes += value.nbytes
        elif kind is types.FunctionType:
            content = value.__code__, value.__defaults__, [x.cell_contents for x in value.__closure__ or ()]
        elif kind is weakref.ref:
            content = id(value())
        elif hasattr(kind, "hexdigest"):
            content = value.hexdigest()
        else:
            return NotImplemented
        return list, ([content],)


def _read_input_position(file: io.IOBase) -> int | None:
    """A writable file is a log. `tell` raises during the iteration of a text file."""
    if isinstance(file, io.BytesIO | io.StringIO) and not file.closed:
        return len(file.getvalue()) - file.tell()  # That of a log stays 0.
    if file.closed or file.writable() or not file.seekable():
        return None
    try:
        return file.tell()
    except OSError:
        return -1


def _describe_iterator(value: Any, depth: int) -> object:
    """Most iterators have no pickle, so this lists the numbers that the garbage collector finds in them."""
    if isinstance(value, int | float | str):
        return repr(value)
    if depth > _MAX_ITERATOR_DEPTH or is_module_namespace(value):
        return None
    own_state = None
    if isinstance(value, Iterator):
        instruction = getattr(getattr(value, "gi_frame", None), "f_lasti", None)
        own_state = repr(value), operator.length_hint(value), instruction
    elif not isinstance(value, list | tuple | dict):
        return None
    items = gc.get_referents(value)[:MAX_SEARCHED_ITEMS]
    return own_state, [_describe_iterator(item, depth + 1) for item in items]
