"""Measures the scale of a client's inputs and labels, from which the leader derives `max_input_ratio`."""

import contextlib
import random
import statistics
import time
from typing import Any, NamedTuple

import numpy as np
import torch

from gpsl.client.datasets.manifest import SampleList
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.inputs import check_finite, iterate_tensors, measure_magnitude
from gpsl.sampling.draws import Array

PROBE_COUNT = 8
MIN_LABEL_PROBE_COUNT = 64
MAX_LABEL_PROBE_COUNT = 4096
MAX_LABEL_PROBE_BYTES = 8 * 2**20
"""Of the inputs, which a dataset loads together with the labels."""
LABEL_PROBE_BATCH_ROWS = 16
MAX_INPUT_PROBE_COUNT = 256
MAX_INPUT_PROBE_BYTES = 2**18
MIN_LARGE_INPUTS = 3
MIN_NONZERO_LABELS = 3


class InputScale(NamedTuple):
    probe_magnitude: float = 0.0
    """The largest absolute value of the probed inputs, to two digits: the exact one is a sample's."""
    input_magnitude: float = 0.0
    """`probe_magnitude`, or a larger value that recurs in other samples."""
    label_magnitude: float = 0.0
    """The median of the samples' largest nonzero floating-point labels, which a rare value cannot raise."""


def list_probe_rows(samples: SampleList) -> Array:
    count = samples.sample_count
    return samples.get_rows(np.linspace(0, count - 1, min(count, PROBE_COUNT), dtype=int))


def measure_scale(loader: SampleLoader, samples: SampleList) -> InputScale:
    rows, magnitude, label_magnitudes = list_probe_rows(samples), 0.0, list[float]()
    with loader.prefetch_rows(rows):
        for row in rows:
            with contextlib.suppress(Exception):  # Training reports the sample when it reaches it.
                inputs, labels = check_finite(loader.load_rows(np.array([row]), "probe"))
                magnitude = max(magnitude, measure_magnitude(inputs))
                if labels.is_floating_point():  # An integer may be the index of any class.
                    label_magnitudes.append(measure_magnitude(labels))
    if 0 in label_magnitudes:
        label_magnitudes = _probe_nonzero_labels(loader, samples)
    magnitude = float(f"{magnitude:.2g}")
    input_magnitude = max(magnitude, _probe_recurring_magnitude(loader, samples))
    return InputScale(magnitude, input_magnitude, statistics.median_low(label_magnitudes or [0.0]))


def draw_rows(rows: range, max_count: int) -> list[int]:
    """Return a fixed random selection of `rows`. A stride could alias with a period of the data."""
    return random.Random(0).sample(rows, min(len(rows), max_count))


def _probe_recurring_magnitude(loader: SampleLoader, samples: SampleList) -> float:
    """Return the magnitude that `MIN_LARGE_INPUTS` probed inputs reach, to two digits.

    `PROBE_COUNT` samples are too few for a zero-inflated column. A single outlier cannot raise the result.
    """
    indices = np.array(draw_rows(range(samples.sample_count), MAX_INPUT_PROBE_COUNT), dtype=int)
    magnitudes, byte_count, deadline = [0.0] * MIN_LARGE_INPUTS, 0, time.monotonic() + loader.probe_timeout_s
    for row in samples.get_rows(indices) if samples.sample_count > PROBE_COUNT else ():
        if byte_count > MAX_INPUT_PROBE_BYTES or time.monotonic() > deadline:
            break
        for inputs, _ in _load_readable_batches(loader, np.array([row])):
            byte_count += sum(tensor.numel() * tensor.element_size() for tensor in iterate_tensors(inputs))
            magnitudes.append(measure_magnitude(inputs))
    return float(f"{sorted(magnitudes)[-MIN_LARGE_INPUTS]:.2g}")


def _probe_nonzero_labels(loader: SampleLoader, samples: SampleList) -> list[float]:
    """A label of 0 is the same in every unit. Return no magnitude if there are too few for a median."""
    indices = np.array(draw_rows(range(samples.sample_count), MAX_LABEL_PROBE_COUNT))
    magnitudes, byte_count, deadline = list[float](), 0, time.monotonic() + loader.probe_timeout_s
    for start in range(0, len(indices), LABEL_PROBE_BATCH_ROWS):
        is_over_budget = byte_count > MAX_LABEL_PROBE_BYTES or time.monotonic() > deadline
        if len(magnitudes) >= PROBE_COUNT or (start >= MIN_LABEL_PROBE_COUNT and is_over_budget):
            break
        rows = samples.get_rows(indices[start : start + LABEL_PROBE_BATCH_ROWS])
        for inputs, labels in _load_readable_batches(loader, rows):
            byte_count += sum(tensor.numel() * tensor.element_size() for tensor in iterate_tensors(inputs))
            magnitudes += filter(None, map(measure_magnitude, labels)) if measure_magnitude(labels) else ()
    return magnitudes[:PROBE_COUNT] if len(magnitudes) >= MIN_NONZERO_LABELS else []


def _load_readable_batches(loader: SampleLoader, rows: Array) -> list[tuple[Any, torch.Tensor]]:
    with contextlib.suppress(Exception), loader.prefetch_rows(rows):  # Training reports an unreadable sample.
        return [check_finite(loader.load_rows(rows, "probe"))]
    single_rows = rows[:, None] if len(rows) > 1 else ()
    return [batch for row in single_rows for batch in _load_readable_batches(loader, row)]
