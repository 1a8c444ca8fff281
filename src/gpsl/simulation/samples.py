"""The synthetic task's samples, as a pure function of the seed, the source and the sample index.

A source is a row of label mixes: a client or a held-out set. Two properties make a sample independent
of the batch that loads it:

- Its random bits are SplitMix64 outputs at counters that encode the source and index.
- Every operand is a fixed-point number stored as float64, and no product or sum needs more than 53 bits.
  The matrix products are therefore exact, whichever kernel and summation order BLAS chooses.

`_samples.c` computes the same values for one source, if a C compiler was present at installation.
"""

import ctypes
import importlib.util

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtri

from gpsl.simulation.seeding import Stream, build_rng

INPUT_SIZE = 128
SIGNAL_SIZE = 16
CENTRES_PER_CLASS = 8
CENTRE_STD = 1.25
NUISANCE_STD = 2.0

_INDEX_BITS = 37
_NOISE_WORDS = INPUT_SIZE // 4  # 16 random bits per input value.
_LABEL_BITS = 40
_GOLDEN_GAMMA = 0x9E3779B97F4A7C15
_SAMPLE_INCREMENT = np.uint64(64 * _GOLDEN_GAMMA % 2**64)  # A sample owns 64 consecutive counters.
_MIX_MULTIPLIERS = np.uint64(0xBF58476D1CE4E5B9), np.uint64(0x94D049BB133111EB)

_spec = importlib.util.find_spec("gpsl.simulation._samples")
_library = ctypes.CDLL(_spec.origin) if _spec else None


def _round_to_fixed_point(values: NDArray[np.float64], fraction_bits: int) -> NDArray[np.float64]:
    return np.ldexp(np.round(np.ldexp(values, fraction_bits)), -fraction_bits)


class SampleGenerator:
    """Generates Gaussian-mixture samples whose signal lies in a rotated 16-dimensional subspace."""

    def __init__(self, label_mixes: NDArray[np.float64], seed: int) -> None:
        rng = build_rng(seed, Stream.SAMPLES)
        source_count, self._class_count = label_mixes.shape
        self._word_offsets = np.arange(_NOISE_WORDS + 1, dtype=np.uint64) * np.uint64(_GOLDEN_GAMMA)
        self._word_offsets += rng.integers(2**64, dtype=np.uint64)
        basis = _round_to_fixed_point(np.linalg.qr(rng.standard_normal((INPUT_SIZE, SIGNAL_SIZE))).Q, 16)
        self._noise_projection = basis * (1 - 1 / NUISANCE_STD)
        self.signal_basis = np.ascontiguousarray(basis.T)
        centres = rng.normal(0, CENTRE_STD, (self._class_count * CENTRES_PER_CLASS, SIGNAL_SIZE))
        self._centres = _round_to_fixed_point(centres, 12)
        quantiles = NUISANCE_STD * ndtri((np.arange(2**16) + 0.5) / 2**16)
        self._noise_values = _round_to_fixed_point(quantiles, 12).astype(np.float32)
        # One sorted table holds every source's cumulative mix, offset by the source's index.
        cumulative = label_mixes.cumsum(axis=1)
        thresholds = np.ldexp(cumulative / cumulative[:, -1:], _LABEL_BITS).astype(np.int64)
        self._label_thresholds = (thresholds + (np.arange(source_count)[:, None] << _LABEL_BITS)).ravel()
        tables = (
            self._noise_projection,
            self.signal_basis,
            self._noise_values,
            self._word_offsets,
            self._centres,
        )
        self._native_tables = b"".join(table.tobytes() for table in tables)
        self._native_thresholds = self._label_thresholds.tobytes()

    def generate_samples(
        self, sources: int | NDArray[np.int64], indices: NDArray[np.int64]
    ) -> tuple[NDArray[np.float32], NDArray[np.int64]]:
        """Return the inputs and labels at `indices` of one source, or of one source per index."""
        source_count = len(self._label_thresholds) // self._class_count
        if not (_library and isinstance(sources, int) and 0 <= sources < source_count and len(indices)):
            return self._generate_with_numpy(sources, indices)
        inputs, labels = np.empty((len(indices), INPUT_SIZE), np.float32), np.empty(len(indices), np.int64)
        _library.generate_samples(
            self._native_tables,
            self._native_thresholds,
            *map(ctypes.c_int64, (self._class_count, sources, len(indices))),
            np.asarray(indices, np.int64).tobytes(),
            *(ctypes.byref(ctypes.c_char.from_buffer(array.data)) for array in (inputs, labels)),
        )
        return inputs, labels

    def _generate_with_numpy(
        self, sources: int | NDArray[np.int64], indices: NDArray[np.int64]
    ) -> tuple[NDArray[np.float32], NDArray[np.int64]]:
        counters = (indices + (sources << _INDEX_BITS)).view(np.uint64) * _SAMPLE_INCREMENT
        words = counters[:, None] + self._word_offsets
        words ^= words >> 30
        words *= _MIX_MULTIPLIERS[0]
        words ^= words >> 27
        words *= _MIX_MULTIPLIERS[1]
        words ^= words >> 31

        label_words = words[:, _NOISE_WORDS].view(np.int64)
        label_keys = (label_words & (2**_LABEL_BITS - 1)) + (sources << _LABEL_BITS)
        labels = self._label_thresholds.searchsorted(label_keys, "right") % self._class_count
        centre_indices = labels * CENTRES_PER_CLASS + (label_words >> _LABEL_BITS) % CENTRES_PER_CLASS

        # Isotropic noise is invariant under the rotation, so only the signal subspace needs a
        # transformation: its noise shrinks from NUISANCE_STD to 1 and the centre is added.
        inputs = self._noise_values.take(words.view(np.uint16)[:, :INPUT_SIZE]).astype(np.float64)
        signal = self._centres.take(centre_indices, axis=0)
        signal -= inputs @ self._noise_projection
        inputs += signal @ self.signal_basis
        return inputs.astype(np.float32), labels
