"""Compares a batch's outputs and weight gradient with those of its parts, each on a new module.

That is what split training needs of the client half, whatever makes them differ: batch statistics, a row's
position, the number of rows, a cache of the first batch, or a gradient hook.
"""

import contextlib
import itertools
from collections.abc import Iterator, Sequence
from typing import Any

import torch
from msgspec.structs import replace

from gpsl.client.checks.backward_check import MODEL_TOLERANCE, PARAMETER_TOLERANCE, build_backward_error
from gpsl.client.checks.constant_noise import ConstantNoise
from gpsl.client.checks.model_check import MAX_RELATIVE_DIFFERENCE, build_mixing_error
from gpsl.client.checks.probe_model import PassValues, ProbeModel
from gpsl.client.passes.pass_cache import count_input_bytes
from gpsl.client.passes.row_selection import select_rows
from gpsl.errors import TaskError

MAX_PAIR_BYTES = 4 * 2**20
"""A host may lack the memory for a backward pass over more than two larger samples."""
LOW_PRECISION_TOLERANCE = 0.05
"""For 16-bit weights or outputs, and for a GPU, whose convolutions round to 10 bits."""
ROUNDING_SCALE = 1e-5
DEVICE_ROUNDING_SCALE = 2.0**-11
DEVICE_PARAMETER_TOLERANCE = 0.15
"""These two apply on a GPU, where cuDNN rounds to TF32 for some batch sizes only. That moves values across
the thresholds of ReLU and max pooling, which changes the gradient of ResNet-18's first layer by 6%."""
ROUNDING_FACTOR = 4
"""A difference must be this multiple of the one that a perturbation by `ROUNDING_SCALE` causes."""
REPETITION_SCALE = 1e-3
REPETITION_COUNT = 2
"""Rounding can move a value across a threshold. A difference must repeat with slightly other weights."""

_NoiseContext = contextlib.AbstractContextManager[object]


def check_partitions(probe: ProbeModel, weights: memoryview, pair: Any, may_duplicate: bool) -> None:
    """Raise `TaskError` for a difference. With `may_duplicate`, first try a single row as two equal rows."""
    model = probe.model
    with contextlib.ExitStack() as stack:
        stack.callback(setattr, model, "training", model.training)
        model.training = replace(model.training, client_mixed_precision=False)
        for mode in (contextlib.nullcontext(), probe.disable_training_mode()):
            probe.reset_state()
            stack.enter_context(mode)
            contexts = _list_noise_contexts(probe, weights, pair)
            for noise in contexts:
                _compare_partitions(probe, weights, pair, may_duplicate, noise)
            if any(_preserves_inputs(probe, weights, pair, noise) for noise in contexts):
                return
    model.duplicates_single_row |= may_duplicate and not _accepts_single_row(probe, weights, pair)


def _compare_partitions(
    probe: ProbeModel, weights: memoryview, pair: Any, may_duplicate: bool, noise: _NoiseContext
) -> None:
    model, chunk_size = probe.model, probe.model.training.client_chunk_size
    is_large = count_input_bytes(pair) > MAX_PAIR_BYTES or chunk_size in (1, 2)
    if not is_large:
        with contextlib.suppress(_PassError):  # Training reports it.
            _Comparison(probe, weights, select_rows(pair, 2, [0, 0, 1, 1, 1]), (2, 3), noise).check_parts()
    batch, sizes = (pair, (1, 1)) if is_large else (select_rows(pair, 2, [0, 1, 1]), (1, 2))
    if may_duplicate and not model.duplicates_single_row:
        try:
            return _Comparison(probe, weights, batch, sizes, noise).check_parts()
        except (TaskError, _PassError):
            model.duplicates_single_row = True
    with contextlib.suppress(_PassError):
        _Comparison(probe, weights, batch, sizes, noise).check_parts()


def _list_noise_contexts(probe: ProbeModel, weights: memoryview, inputs: Any) -> list[_NoiseContext]:
    """Return contexts in which a pass draws no random number."""

    def run_pass(context: _NoiseContext) -> None:
        with context:
            row_gradients = probe.draw_row_gradients(weights, inputs)
        with context:
            probe.compute_values(weights, inputs, row_gradients)

    def is_deterministic(context: _NoiseContext) -> bool:
        with contextlib.suppress(Exception):  # A custom operator may not support a dispatch mode.
            return not probe.draws_random_numbers(lambda: run_pass(context))
        return False

    if is_deterministic(contextlib.nullcontext()):
        return [contextlib.nullcontext()]
    ones, medians = (ConstantNoise(probe.model.device, uses_median) for uses_median in (False, True))
    contexts: list[_NoiseContext] = [ones] if is_deterministic(ones) else []
    return [*contexts, medians] if ones.has_zero_median and is_deterministic(medians) else contexts


def _preserves_inputs(probe: ProbeModel, weights: memoryview, pair: Any, noise: _NoiseContext) -> bool:
    """A constant mask may erase every input. Then all rows have equal outputs in any partition."""
    if not isinstance(noise, ConstantNoise):
        return True
    probe.reset_state()
    with contextlib.suppress(Exception), noise, torch.no_grad():
        return has_other_outputs(*probe.model.run_pass(weights, pair))
    return False


def _accepts_single_row(probe: ProbeModel, weights: memoryview, pair: Any) -> bool:
    """Other random numbers also make this False, which costs only time."""
    try:
        with torch.no_grad():
            first, second = (probe.model.run_pass(weights, select_rows(pair, 2, x)) for x in ([0], [0, 0]))
        return first.shape == second[:1].shape and not has_other_outputs(first, second[:1])
    except Exception:
        return False


def has_other_outputs(first: torch.Tensor, second: torch.Tensor) -> bool:
    return bool((first.float() - second.float()).norm() > MAX_RELATIVE_DIFFERENCE * first.float().norm())


class _PassError(Exception):
    """The model raises for some number of rows, or returns another shape."""


class _Comparison:
    def __init__(
        self, probe: ProbeModel, weights: memoryview, batch: Any, sizes: Sequence[int], noise: _NoiseContext
    ) -> None:
        self._probe, self._weights, self._batch, self._noise = probe, weights, batch, noise
        bounds = list(itertools.accumulate(sizes, initial=0))
        self._rows = list(range(bounds[-1]))
        self._parts = [self._rows[start:end] for start, end in itertools.pairwise(bounds)]
        self._sizes = [parameter.numel() for parameter in probe.model.parameters]

    def check_parts(self) -> None:
        with _convert_pass_errors(), self._noise:
            self._probe.reset_state()
            gradients = self._probe.draw_row_gradients(self._weights, self._batch)
        for row_gradients in (gradients, 0 * gradients) if self._sizes else (gradients,):
            if not self._find_difference(self._weights, row_gradients):
                continue
            for seed in range(REPETITION_COUNT):
                weights = self._probe.perturb_weights(self._weights, REPETITION_SCALE, seed, False)
                if not (error := self._find_difference(weights, row_gradients, measures_rounding=True)):
                    break
            else:
                assert error
                raise error

    def _find_difference(
        self, weights: memoryview, row_gradients: torch.Tensor, measures_rounding: bool = False
    ) -> TaskError | None:
        is_on_cpu = self._probe.model.device.type == "cpu"
        whole = nearby = self._run_rows(weights, row_gradients, self._rows)
        if measures_rounding:
            scale = ROUNDING_SCALE if is_on_cpu else DEVICE_ROUNDING_SCALE
            nearby_weights = self._probe.perturb_weights(weights, scale, 0, False)
            nearby = self._run_rows(nearby_weights, row_gradients, self._rows)
        parts = [self._run_rows(weights, row_gradients, rows) for rows in self._parts]
        difference = torch.cat([part.outputs for part in parts]) - whole.outputs
        limit = self._get_tolerance() * whole.outputs.norm()
        if difference.norm() > limit + ROUNDING_FACTOR * (nearby.outputs - whole.outputs).norm():
            return build_mixing_error()
        tolerance = PARAMETER_TOLERANCE if is_on_cpu else DEVICE_PARAMETER_TOLERANCE
        gradients = torch.stack([values.gradient for values in (whole, nearby, *parts)])
        model_limit = MODEL_TOLERANCE * gradients[2:].norm(dim=1).sum()
        for values in gradients.split(self._sizes, dim=1) if self._sizes else ():
            limit = tolerance * values[2:].norm(dim=1).sum() + model_limit
            if (values[2:].sum(0) - values[0]).norm() > limit + ROUNDING_FACTOR * values[:2].diff(
                dim=0
            ).norm():
                return build_backward_error()
        return None

    def _get_tolerance(self) -> float:
        model = self._probe.model
        is_narrow = any(x.is_floating_point() and x.element_size() < 4 for x in model.module.parameters())
        return LOW_PRECISION_TOLERANCE if is_narrow or model.device.type != "cpu" else MAX_RELATIVE_DIFFERENCE

    def _run_rows(self, weights: memoryview, row_gradients: torch.Tensor, rows: list[int]) -> PassValues:
        self._probe.reset_state()
        with _convert_pass_errors(), self._noise:
            inputs = select_rows(self._batch, len(self._rows), rows)
            return self._probe.compute_values(weights, inputs, row_gradients[rows])


@contextlib.contextmanager
def _convert_pass_errors() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise _PassError from error
