"""The server-side steps of a window: their rows, seeds and scheduler. A `StepExecutor` runs each step."""

import functools
import math
import time
from collections.abc import Callable, Generator
from typing import NamedTuple

import numpy as np
import torch

from gpsl.errors import DivergenceError
from gpsl.ledger.layout import Layout
from gpsl.model.randomness import derive_seed, seed_generators, seed_torch
from gpsl.model.tensors import decode_rows, get_torch_dtype
from gpsl.replica.trainer.cpu.native_burst import WindowRows
from gpsl.replica.trainer.shards.executor import ShardedExecutor
from gpsl.replica.trainer.shards.pool import ShardPool
from gpsl.replica.trainer.stale_update.loss_curvature import LossCurvature
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.step.executor import StepExecutor
from gpsl.replica.trainer.step.local_executor import LocalExecutor
from gpsl.replica.trainer.step.row_transfers import CudaRowTransfers, RowSource, RowTransfers
from gpsl.replica.trainer.step.threaded_transfers import ThreadedRowTransfers, needs_threads
from gpsl.settings import TrainingSettings

_CHANNELS_LAST_FORMATS = {4: torch.channels_last, 5: torch.channels_last_3d}
MIN_BURST_WINDOW_STEPS = 32
MAX_BURST_S = 0.02
"""A *burst* is consecutive replayed steps after one check of the Task's state. Requests wait for its end."""


class WindowBatches(NamedTuple):
    step_count: int
    rows: RowSource
    read_labels: Callable[[int], torch.Tensor]
    """Called with a step whose activations have just been read."""
    needs_gradients: bool
    on_gradients: Callable[[], None] = lambda: None
    """Called when `rows` has all activation gradients, which is before the last optimizer step."""
    plain_rows: WindowRows | None = None
    """The memory behind `rows`, if its values need no conversion."""


class StepResults(NamedTuple):
    losses: list[float]
    last_curvature: LossCurvature
    has_activation_gradient: bool
    """False if activation gradients were requested, and no step's backward pass has produced one."""


class ServerTrainer:
    """Trains the server half of `model`. Build a new one after its optimizer or its state is replaced."""

    def __init__(
        self,
        model: SplitModel,
        training: TrainingSettings,
        layout: Layout,
        device: torch.device,
        shard_pool: ShardPool | None = None,
    ) -> None:
        self._state = model.state
        self._server = model.server
        self._training = training
        self._seed_private_generators = model.seed_private_generators
        self.follows_step_numbers = not model.client.parameters
        """With a frozen client half, no result may depend on where the windows end. So all generators are
        seeded, and the moving average is updated, for each step instead of each window."""
        self._layout = layout
        self._device = device
        self._has_threads = needs_threads(layout, training.batch_size, device)
        self._are_batches_allocated = False
        self._accepts_dequantized_rows = (
            layout.activation.is_quantized
            and layout.compute_dtype == "float32"
            and not training.channels_last
        )
        """Whether dequantized rows, which are a new tensor, are in the server model's input format."""
        self._executor: StepExecutor = (
            ShardedExecutor(shard_pool, model, training, device, self._prepare_batch)
            if shard_pool
            else LocalExecutor(model, training, device, self._prepare_batch)
        )

    def train_window(
        self,
        window: int,
        completed_steps: int,
        activations: memoryview,
        labels: memoryview,
        send_gradients: Callable[[memoryview], None] | None,
        gradients: memoryview | None = None,
    ) -> Generator[None, None, list[float]]:
        """`run_steps` on rows in the wire format. Without `send_gradients`, no gradients are computed."""
        batches = self.decode_batches(activations, labels, send_gradients, gradients)
        return (yield from self.run_steps(window, completed_steps, batches)).losses

    def decode_batches(
        self,
        activations: memoryview,
        labels: memoryview,
        send_gradients: Callable[[memoryview], None] | None,
        gradients: memoryview | None = None,
    ) -> WindowBatches:
        """Decode a window's batches.

        Each step's gradients are written into `gradients` after its activations have been read.
        """
        layout, batch_size = self._layout, self._training.batch_size
        label_rows = decode_rows(labels, layout.label).to(self._device)
        assert len(label_rows) % batch_size == 0, "every step has exactly B samples"
        assert len(activations) == len(label_rows) * layout.activation.row_bytes
        if send_gradients and gradients is None:
            gradients = np.empty(len(label_rows) * layout.activation_gradient.row_bytes, np.uint8).data
        rows, label_batches = self._build_transfers(activations, gradients), label_rows.split(batch_size)
        batches = WindowBatches(len(label_batches), rows, label_batches.__getitem__, bool(send_gradients))
        if {layout.activation.dtype, layout.activation_gradient.dtype, layout.compute_dtype} == {"float32"}:
            plain_rows = WindowRows(activations, labels, gradients if send_gradients else None)
            batches = batches._replace(plain_rows=plain_rows)
        if send_gradients and gradients:
            return batches._replace(on_gradients=functools.partial(send_gradients, gradients))
        return batches

    def run_steps(
        self, window: int, completed_steps: int, batches: WindowBatches, measures_curvature: bool = False
    ) -> Generator[None, None, StepResults]:
        """Run the window's steps and yield between them or their bursts."""
        curvatures, has_activation_gradient = [LossCurvature()], not batches.needs_gradients
        training, device, transfers = self._training, self._device, batches.rows
        self._are_batches_allocated = transfers.allocates_batches or self._accepts_dequantized_rows
        # Reading a loss would wait for the device.
        losses = torch.empty(batches.step_count, dtype=torch.float64, device=device)
        seed_generators(device, training.seed, "server window", window)
        first_seed = derive_seed(training.seed, "server step") + completed_steps
        step = 0
        while step < batches.step_count:
            if step:
                yield
            if step and (burst_losses := self._run_burst(batches, step, first_seed)):
                losses[step : step + len(burst_losses)] = torch.tensor(burst_losses, dtype=losses.dtype)
                step += len(burst_losses)
                continue
            rows, labels = transfers.read_activations(step), batches.read_labels(step)
            self._executor.begin_step(completed_steps + step, rows, labels)
            if self.follows_step_numbers:
                seed_generators(device, training.seed, "server window", completed_steps + step)
                self._seed_private_generators(completed_steps + step)
            seed_torch(device, first_seed + step)
            self._state.reset_transient_attributes()
            is_measured = measures_curvature and batches.needs_gradients and step == batches.step_count - 1
            with transfers.overlap_pass(step), self._server.watch_rates("compute_loss or the server model"):
                losses[step], input_gradient = self._executor.run_pass(
                    rows, labels, batches.needs_gradients, curvatures.append if is_measured else None
                )
            has_activation_gradient |= input_gradient is not None
            self._write_gradients(batches, step, input_gradient)
            del rows, input_gradient  # Gradients that nothing else refers to can be written later.
            if step < batches.step_count - 1:
                transfers.prefetch_activations(step + 1)
            else:
                loss_values = _read_losses(losses, completed_steps)
                batches.on_gradients()
            self._executor.update_weights(batches.needs_gradients)
            self._server.advance_scheduler(1)
            if self.follows_step_numbers:
                self._server.update_average(1)
            step += 1
        return StepResults(loss_values, curvatures[-1], has_activation_gradient)

    def _run_burst(self, batches: WindowBatches, first_step: int, first_seed: int) -> list[float]:
        """Run steps before the window's last one, if they can be replayed unchecked. Return their losses."""
        server, transfers, losses = self._server, batches.rows, list[float]()
        if batches.step_count < MIN_BURST_WINDOW_STEPS or type(transfers) is not RowTransfers:
            return losses
        if self.follows_step_numbers and self._training.ema_decay:
            return losses
        if not (run_pass := self._executor.check_burst(batches.needs_gradients)):
            return losses

        def step_scheduler(step: int) -> None:
            seed_torch(self._device, first_seed + step)  # A native pass draws no random number.
            server.step_scheduler()

        deadline, steps = time.perf_counter() + MAX_BURST_S, range(first_step, batches.step_count - 1)
        with server.track_scheduler():
            if batches.plain_rows and (
                losses := self._executor.run_native_burst(
                    batches.plain_rows, steps, MAX_BURST_S, step_scheduler
                )
            ):
                return losses
            for step in steps:
                rows = transfers.read_activations(step)
                seed_torch(self._device, first_seed + step)
                loss, input_gradient = run_pass(rows, batches.read_labels(step))
                self._write_gradients(batches, step, input_gradient)
                losses.append(loss.item())
                self._executor.update_weights(batches.needs_gradients, is_checked=True)
                server.step_scheduler()
                if time.perf_counter() > deadline:
                    break
        return losses

    def _write_gradients(self, batches: WindowBatches, step: int, gradient: torch.Tensor | None) -> None:
        if gradient is not None:
            batches.rows.write_gradients(step, gradient)
        elif batches.needs_gradients:
            batches.rows.write_gradients(step, self._allocate_batch().zero_())

    def _build_transfers(self, activations: memoryview, gradients: memoryview | None) -> RowTransfers:
        layout, batch_size = self._layout, self._training.batch_size
        if self._has_threads:
            return ThreadedRowTransfers(layout, batch_size, activations, gradients, self._allocate_batch)
        transfers_class = CudaRowTransfers if self._device.type == "cuda" else RowTransfers
        return transfers_class(layout, batch_size, self._device, activations, gradients)

    def _prepare_batch(self, rows: torch.Tensor, labels: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """Copy the rows even without a conversion: results of BLAS kernels depend on alignment."""
        return rows if self._are_batches_allocated else self._allocate_batch().copy_(rows), labels

    def _allocate_batch(self) -> torch.Tensor:
        shape, memory_format = (
            (self._training.batch_size, *self._layout.activation.shape),
            torch.contiguous_format,
        )
        if self._training.channels_last:  # A convolution's output follows the format of its input.
            memory_format = _CHANNELS_LAST_FORMATS.get(len(shape), memory_format)
        dtype = get_torch_dtype(self._layout.compute_dtype)
        return torch.empty(shape, dtype=dtype, device=self._device, memory_format=memory_format)


def _read_losses(losses: torch.Tensor, completed_steps: int) -> list[float]:
    values: list[float] = losses.cpu().tolist()
    for step, value in enumerate(values, completed_steps + 1):
        if not math.isfinite(value):
            raise DivergenceError(f"the loss is not finite at step {step}")
    return values
