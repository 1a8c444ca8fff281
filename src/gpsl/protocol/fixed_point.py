"""Weight gradients as fixed-point words, whose modular sum is exact and independent of the order.

An encoded gradient has four parts, and so has the sum of a window's gradients:
- The values. Each tensor has its own unit, a power of two. A value may wrap around: only the sum must fit.
- Each tensor's largest magnitude, once in each of `_BOUND_UNITS`. Their sum bounds the sum of the values,
  so it shows whether that has overflowed or is too coarse, and which unit is right.
  One more word counts the clients whose passes used the tensor.
- A checksum, which makes the words up to it add up to zero. It shows that the masks have cancelled.
- A word that makes all words add up to zero again after masking, so that one client's can be checked alone.

See journal/decisions/secure-aggregation.md.
"""

import functools
import hashlib
import importlib.util
import itertools
import math
from typing import NamedTuple, Self

import msgspec
import numpy as np
import numpy.typing as npt

from gpsl.errors import GpslError
from gpsl.ledger.layout import Layout
from gpsl.protocol import error_codes
from gpsl.protocol.checksum import compute_checksum, split_bytes
from gpsl.sampling.draws import Array

UNUSED_MARKER = -0.0
"""The float32 values of a tensor that no pass used; see `gpsl.model.gradients`."""

_MAX_CLIENT_COUNT = 2**16
_BOUND_BITS = 32
_BOUND_UNITS = 2.0 ** np.arange(-172, 117, 8)
"""A magnitude has a word in each of these units, and wraps around in the finer ones. Any sum of float32
magnitudes reaches `_MIN_BOUND_WORD` in some unit, and has not wrapped around in the coarsest of those."""
_MIN_BOUND_WORD = 2**22
_NOISE_DEVIATION = 2.0
"""The standard deviation of the Gaussian noise that is added before each rounding, so that the rounding
errors in a sum say nothing about its terms."""
_MAX_NOISE = 16
_DITHER_FRACTION = 2.0**-16
"""A magnitude grows by a random share of this, so the low bits of a sum do not show its smallest term."""
_DRAW_COUNT = 1 + 3 * len(_BOUND_UNITS)
"""The uniform random numbers of one tensor: its dither, and three for each unit."""
_NATIVE_NAME = "gpsl.protocol._fixed_point"
_native = importlib.import_module(_NATIVE_NAME) if importlib.util.find_spec(_NATIVE_NAME) else None
"""`_fixed_point.c`, if it could be compiled at installation. It repeats the constants above."""


class _Range(NamedTuple):
    """The sum of a tensor's magnitudes takes at least `min_bits` bits, and `target_bits` with a new unit."""

    min_bits: int
    target_bits: int
    default_exponent: int


_RANGES = {8: _Range(36, 52, -55), 4: _Range(19, 26, -28)}
"""By word size in bytes."""
_WORD_DTYPES = {word_bytes: np.dtype(f"<u{word_bytes}") for word_bytes in _RANGES}


class GradientFormat(msgspec.Struct, frozen=True, array_like=True, cache_hash=True):
    tensor_sizes: tuple[int, ...]
    word_bytes: int
    exponents: tuple[int, ...]
    """For each tensor, the binary exponent of its unit in a window of one step."""
    step_count: int = 1

    @classmethod
    def from_layout(
        cls, layout: Layout, tensor_sizes: tuple[int, ...], exponents: tuple[int, ...] = ()
    ) -> Self:
        word_bytes = get_word_bytes(layout)
        default_exponents = (_RANGES[word_bytes].default_exponent,) * len(tensor_sizes)
        return cls(tensor_sizes, word_bytes, exponents or default_exponents)

    @property
    def word_dtype(self) -> np.dtype[np.unsignedinteger]:
        return _WORD_DTYPES[self.word_bytes]

    @property
    def encoded_bytes(self) -> int:
        return (
            sum(self.tensor_sizes) + len(self.tensor_sizes) * (len(_BOUND_UNITS) + 1) + 2
        ) * self.word_bytes

    @property
    def units(self) -> list[float]:
        return [2.0 ** (exponent + (self.step_count - 1).bit_length()) for exponent in self.exponents]


class GradientRangeError(Exception):
    """The sum has overflowed or is too coarse. The same gradients fit with `exponents`."""

    def __init__(self, exponents: tuple[int, ...]) -> None:
        self.exponents = exponents


def is_unused_marker(value: float) -> bool:
    return value == 0 and math.copysign(1, value) < 0


def get_word_bytes(layout: Layout) -> int:
    """Only a run that rounds its activations has the shorter words, so it is not reported as exact."""
    return 8 if layout.activation.dtype == "float32" or layout.is_lossless(has_gradients=True) else 4


class InvalidGradientError(GpslError):
    """A client's weight gradient has the wrong size or is not finite. The leader may see the message."""


class NonFiniteGradientError(InvalidGradientError):
    code = error_codes.NON_FINITE_GRADIENT


def encode_gradient(gradient: memoryview, gradient_format: GradientFormat) -> Array:
    """Return the words of a float32 `gradient`. Raise `InvalidGradientError` if it is not finite."""
    sizes = gradient_format.tensor_sizes
    if gradient.nbytes != 4 * sum(sizes):
        raise InvalidGradientError(
            f"its weight gradients have {gradient.nbytes // 4} values, not {sum(sizes)}"
        )
    words = np.zeros(gradient_format.encoded_bytes // gradient_format.word_bytes, gradient_format.word_dtype)
    # The seed follows from the gradient, so the coordinator lacks it, and a repetition has the same noise.
    seed = compute_checksum(split_bytes(gradient.cast("B")))
    random_bytes = hashlib.shake_128(seed).digest(8 * _DRAW_COUNT * len(sizes))
    write_words = _native.write_words if _native else _write_words
    if not write_words(gradient, words, sizes, gradient_format.units, random_bytes):
        raise NonFiniteGradientError(
            "its weight gradients contain NaN or infinity (if training diverges, lower the rate)"
        )
    return words


def _write_words(
    gradient: memoryview, words: Array, tensor_sizes: tuple[int, ...], units: list[float], random_bytes: bytes
) -> bool:
    """Fill `words`, which are zero. Return whether `gradient` is finite."""
    values, modulus = np.frombuffer(gradient, np.float32), 2.0 ** (8 * words.itemsize)
    tensors = _get_slices(tensor_sizes)
    magnitudes = [float(np.abs(values[tensor]).max(initial=0)) for tensor in tensors]
    if not all(map(math.isfinite, magnitudes)):
        return False
    scaled = values.astype(np.float64)
    bound_words = words[len(values) : -2].reshape(-1, len(_BOUND_UNITS) + 1)
    for index, (magnitude, unit) in enumerate(zip(magnitudes, units, strict=True)):
        tensor = scaled[tensors[index]]
        if not magnitude and all(map(is_unused_marker, tensor[:1])):
            continue
        bound_words[index, -1] = 1
        tensor *= 1 / unit
        if magnitude / unit >= modulus / 4:
            # Clipping would reveal this client's part in the difference from the repeated window's sum.
            tensor[:] = np.fmod(np.rint(tensor), modulus)
            tensor -= modulus * (tensor >= modulus / 2) - modulus * (tensor < -modulus / 2)
    bounds = _encode_magnitudes(np.array(magnitudes), random_bytes)
    bound_words[:, :-1] = bounds << 8 * words.itemsize - _BOUND_BITS
    words[: len(values)].view(f"<i{words.itemsize}")[:] = np.rint(scaled, out=scaled)
    words[-2] = -int(words.sum()) % int(modulus)
    return True


def _encode_magnitudes(magnitudes: Array, random_bytes: bytes) -> Array:
    """The noise is the Box-Muller transform of two uniform draws."""
    draws, modulus = (
        (np.frombuffer(random_bytes, "<u8").reshape(-1, _DRAW_COUNT) >> 11) / 2**53,
        2**_BOUND_BITS,
    )
    substitutes, radii, angles = np.hsplit(draws[:, 1:], 3)
    scaled = (magnitudes * (1 + _DITHER_FRACTION * draws[:, 0]))[:, None] / _BOUND_UNITS
    # A word that the dither spans is uniform, but float64 lacks its low bits.
    scaled = np.where(scaled * _DITHER_FRACTION < modulus, scaled, modulus * substitutes)
    noise = _NOISE_DEVIATION * np.sqrt(-2 * np.log(1 - radii)) * np.cos(2 * np.pi * angles)
    noise = np.minimum(np.maximum(noise, 1.0 - _MAX_NOISE), _MAX_NOISE - 1.0)
    words: Array = np.rint(scaled + noise).astype(np.int64).view(np.uint64) % modulus
    return words


def _decode_bounds(words: Array) -> Array:
    """Return an upper bound of each tensor's sum of magnitudes, which is 0 only if that sum is."""
    values = (words >> 8 * words.itemsize - _BOUND_BITS).astype(np.uint32).view(np.int32).astype(np.float64)
    is_significant = values >= _MIN_BOUND_WORD
    coarsest = (is_significant * np.arange(len(_BOUND_UNITS))).argmax(axis=1)
    bounds: Array = is_significant * (values + _MAX_CLIENT_COUNT * _MAX_NOISE) * _BOUND_UNITS
    return np.take_along_axis(bounds, coarsest[:, None], axis=1)[:, 0]


def has_zero_sum(words: Array) -> bool:
    return not np.add.reduce(words, None, words.dtype)


def add_partial_sums(sums: npt.NDArray[np.uint8], gradient_format: GradientFormat) -> memoryview:
    """Return the modular sum of the rows of `sums`, in which the clients' masks cancel."""
    dtype = gradient_format.word_dtype
    total: npt.NDArray[np.uint8] = sums.view(dtype).sum(axis=0, dtype=dtype).view(np.uint8)
    return total.data


def decode_mean_gradient(total: memoryview, gradient_format: GradientFormat) -> Array:
    """Return the float32 mean over the window's steps, from the sum of its clients' words."""
    words, word_bits = np.frombuffer(total, gradient_format.word_dtype), 8 * gradient_format.word_bytes
    if not has_zero_sum(words[:-1]):
        raise GpslError(
            "the masked weight gradients do not add up, but each passed its own check. `gpsl run resume` "
            "repeats the window with new masks. If this recurs, restart the leader; if it still does, a "
            "client masks wrongly, so test the clients' hardware"
        )
    value_count, word_range = sum(gradient_format.tensor_sizes), _RANGES[gradient_format.word_bytes]
    units = gradient_format.units
    bound_words = words[value_count:-2].reshape(-1, len(_BOUND_UNITS) + 1)
    bounds = _decode_bounds(bound_words[:, :-1]) / units
    is_in_range = (bounds >= 2.0**word_range.min_bits) & (bounds < 2.0 ** (word_bits - 1) - _MAX_CLIENT_COUNT)
    if not (is_in_range | (bounds == 0)).all():
        shifts = np.where(bounds == 0, 0, np.frexp(bounds)[1] - word_range.target_bits)
        raise GradientRangeError(tuple((gradient_format.exponents + shifts).tolist()))
    values = words[:value_count].view(f"<i{words.itemsize}").astype(np.float64)
    for index, tensor in enumerate(_get_slices(gradient_format.tensor_sizes)):
        values[tensor] *= units[index]
        if not bound_words[index, -1]:
            values[tensor] = UNUSED_MARKER
    return (values / gradient_format.step_count).astype(np.float32)


def encode_sum(gradient: memoryview, gradient_format: GradientFormat) -> tuple[memoryview, GradientFormat]:
    """Return a window's float32 `gradient` as a trainer gets it, and the format with units that suit it."""
    words = encode_gradient(gradient, gradient_format).data.cast("B")
    try:
        decode_mean_gradient(words, gradient_format)
    except GradientRangeError as error:
        return encode_sum(gradient, msgspec.structs.replace(gradient_format, exponents=error.exponents))
    return words, gradient_format


@functools.lru_cache(maxsize=1)
def _get_slices(tensor_sizes: tuple[int, ...]) -> list[slice]:
    return [slice(*pair) for pair in itertools.pairwise(itertools.accumulate(tensor_sizes, initial=0))]
