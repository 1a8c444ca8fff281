"""Runs many steps in one call of `_burst.c`, if the replayed pass and the optimizer's step are all native.

Python takes a third of such a step's time. The scheduler, which reads no tensor, therefore runs through the
whole burst first. No bit depends on a burst's length, or on whether helper threads share its steps.
See journal/decisions/native-bursts.md.
"""

import ctypes
import time
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch

from gpsl.processes import count_usable_cores
from gpsl.replica.trainer.cpu.instructions import Program
from gpsl.replica.trainer.cpu.kernels import InstructionTable
from gpsl.replica.trainer.cpu.native_adam import NativeAdamStep
from gpsl.replica.trainer.cpu.tiles import MAX_TILES, divide_program

CORES_PER_TILE = 4
MAX_TILED_TIME_RATIO = 0.92
"""A helper thread occupies a core, so it must shorten the step by more than the noise."""
DECAY = 0.99
"""Of the unused mode's step time in each burst, so that it is measured again: the slower, the later."""


class WindowRows(NamedTuple):
    """Rows of float32 activations, their labels, and the memory for their float32 gradients."""

    activations: memoryview
    labels: memoryview
    gradients: memoryview | None


class PassBuffers(NamedTuple):
    inputs: torch.Tensor
    labels: torch.Tensor
    input_gradient: torch.Tensor | None
    loss: torch.Tensor


class _Burst(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_void_p) for name in PassBuffers._fields),
        *((name, ctypes.c_ssize_t) for name in ("input_bytes", "label_bytes", "tile_count")),
        *((name, ctypes.c_void_p) for name in ("tables", "next_rows", "next_labels", "next_gradients")),
    )


class TilePolicy:
    """Chooses the mode that currently gives shorter steps. A helper that loses its core delays the step."""

    def __init__(self, has_tiles: bool) -> None:
        self._steps_s = {False: 0.0, True: 0.0 if has_tiles else float("inf")}

    @property
    def is_tiled(self) -> bool:
        return self._steps_s[True] < MAX_TILED_TIME_RATIO * self._steps_s[False]

    @property
    def step_s(self) -> float:
        """0 until the present mode has been measured."""
        return self._steps_s[self.is_tiled]

    def add_burst(self, step_s: float) -> None:
        is_tiled = self.is_tiled
        self._steps_s[is_tiled] = ((self.step_s or step_s) + step_s) / 2
        self._steps_s[not is_tiled] *= DECAY


class NativeBurst:
    def __init__(self, program: Program, buffers: PassBuffers) -> None:
        self._program, self._buffers = program, buffers
        max_tiles = min(MAX_TILES, count_usable_cores() // CORES_PER_TILE)
        self._tiled = divide_program(program.calls, buffers.inputs, buffers.input_gradient, max_tiles)
        self._policy = TilePolicy(self._tiled is not None)
        self._tables = [
            [InstructionTable(program.library, calls) for calls in parts]
            for parts in ([[], [], program.calls], self._tiled.list_parts() if self._tiled else [])
        ]

    def run_steps(
        self,
        rows: WindowRows,
        steps: range,
        max_duration_s: float,
        adam_steps: Sequence[tuple[NativeAdamStep, dict[str, Any]]],
        step_scheduler: Callable[[int], None],
    ) -> list[float]:
        """Run the first of `steps`, and return their losses. `adam_steps` has each parameter group."""
        if self._program.has_moved_tensor or (rows.gradients is None) != (
            self._buffers.input_gradient is None
        ):
            return []
        step_s, groups, step_count = self._policy.step_s, list[bytes](), 0
        for step in steps[: 1 + int(max_duration_s / step_s) if step_s else 2]:
            if not all(adam_step.set_options(options) for adam_step, options in adam_steps):
                break
            groups += [bytes(adam_step.group) for adam_step, _ in adam_steps]
            step_scheduler(step)
            step_count += 1
        if not step_count:
            return []
        tables, buffers = self._tables[self._policy.is_tiled], self._buffers
        words = (ctypes.c_ssize_t * (2 * len(tables)))(*(word for table in tables for word in table.words))
        sizes = buffers.inputs.nbytes, buffers.labels.nbytes, buffers.inputs.nbytes
        burst = _Burst(
            *(None if tensor is None else tensor.data_ptr() for tensor in buffers),
            *sizes[:2],
            len(tables) - 2,
            ctypes.addressof(words),
            *(
                data and np.frombuffer(data, np.uint8, step_count * size, steps.start * size).ctypes.data
                for data, size in zip(rows, sizes, strict=True)
            ),
        )
        losses, started_at = (ctypes.c_float * step_count)(), time.perf_counter()
        run_burst = self._program.library.run_burst
        if run_burst(ctypes.byref(burst), b"".join(groups), len(adam_steps), losses, step_count) < step_count:
            self._program()  # It raises PyTorch's error for the label that is still in its buffer.
            raise AssertionError("a burst refuses operands that its program accepts")
        self._policy.add_burst((time.perf_counter() - started_at) / step_count)
        return losses[:]
