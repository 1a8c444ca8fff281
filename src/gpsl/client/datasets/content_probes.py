"""Identifies the data behind a sample list, whose digest covers only ids or a count.

A probe is one signed byte: a fixed random projection of one standardized input. Rounding and a change of
scale do not affect it, and it tells nothing useful about the sample.
"""

import contextlib
import functools
import statistics
import time
from typing import Any, NamedTuple

import numpy as np
import torch

from gpsl.client.datasets.sample_list import SampleList
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.datasets.sample_search import draw_rows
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
MAX_PROJECTED_VALUES = 2**14
UNITS_PER_DEVIATION = 32
TOLERANCE_UNITS = 2
UNREADABLE = -128


class ContentProbes(NamedTuple):
    values: bytes
    input_magnitude: float
    """The largest absolute value of the probed inputs, to two digits: the exact one is a sample's."""
    label_magnitude: float
    """The median of the samples' largest nonzero floating-point labels, which a rare value cannot raise."""


def probe_content(loader: SampleLoader, samples: SampleList) -> ContentProbes:
    indices = np.linspace(0, samples.sample_count - 1, min(samples.sample_count, PROBE_COUNT), dtype=int)
    rows, values, magnitude = samples.get_rows(indices), [], 0.0
    label_magnitudes = []
    with loader.prefetch_rows(rows):
        for row in rows:
            try:
                inputs, labels = check_finite(loader.load_rows(np.array([row]), "probe"))
            except Exception:  # Training reports the sample when it reaches it.
                values.append(UNREADABLE)
            else:
                values.append(_project_inputs(inputs))
                magnitude = max(magnitude, measure_magnitude(inputs))
                if labels.is_floating_point():  # An integer may be the index of any class.
                    label_magnitudes.append(measure_magnitude(labels))
    if 0 in label_magnitudes:
        label_magnitudes = _probe_nonzero_labels(loader, samples)
    label_magnitude = statistics.median_low(label_magnitudes or [0.0])
    return ContentProbes(np.array(values, np.int8).tobytes(), float(f"{magnitude:.2g}"), label_magnitude)


def probe_recurring_magnitude(loader: SampleLoader, samples: SampleList) -> float:
    """Return the magnitude that `MIN_LARGE_INPUTS` probed inputs reach, to two digits.

    The content probes are too few for a zero-inflated column. A single outlier cannot raise the result.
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


def is_other_content(first: bytes, second: bytes) -> bool:
    """Return whether most of the probes differ that were readable both times."""
    changed_count, compared_count = count_changed_probes(first, second)
    return 2 * changed_count > compared_count


def count_changed_probes(first: bytes, second: bytes) -> tuple[int, int]:
    """Return how many probes differ, and how many were readable both times."""
    pairs = zip(memoryview(first).cast("b"), memoryview(second).cast("b"), strict=False)
    differences = [abs(a - b) > TOLERANCE_UNITS for a, b in pairs if UNREADABLE not in (a, b)]
    return sum(differences), len(differences)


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


def _project_inputs(inputs: Any) -> int:
    tensors = [tensor.flatten().double() for tensor in iterate_tensors(inputs)]
    values = torch.cat([*tensors, torch.zeros(0)]).numpy(force=True)
    values = values[:: len(values) // MAX_PROJECTED_VALUES + 1]
    if len(values) == 0 or not (norm := np.linalg.norm(values := values - values.mean())):
        return 0
    projection = values @ _draw_direction()[: len(values)] / norm
    return int(np.clip(np.rint(UNITS_PER_DEVIATION * projection), -127, 127))


@functools.cache
def _draw_direction() -> Array:
    """NumPy keeps the stream of `RandomState` stable across versions."""
    return np.random.RandomState(0).standard_normal(MAX_PROJECTED_VALUES)
