"""The server-side steps of a window: forward pass, loss, backward pass, optimizer and scheduler."""

import contextlib
import functools
import math
from collections.abc import Callable, Generator

import numpy as np
import torch

from gpsl.errors import TaskError
from gpsl.ledger.layout import Layout
from gpsl.model.direct_calls import run_fused_kernel
from gpsl.model.randomness import derive_seed, seed_generators, seed_torch
from gpsl.model.tensors import decode_rows, get_torch_dtype
from gpsl.settings import TrainingSettings
from gpsl.trainer.captured_step import CapturedPass, PassResult
from gpsl.trainer.halves import SplitModel
from gpsl.trainer.row_transfers import CudaRowTransfers, RowTransfers
from gpsl.trainer.threaded_transfers import ThreadedRowTransfers, needs_threads

_CHANNELS_LAST_FORMATS = {4: torch.channels_last, 5: torch.channels_last_3d}


class ServerTrainer:
    """Trains the server half of `model`. Build a new one after its optimizer or its state is replaced."""

    def __init__(
        self, model: SplitModel, training: TrainingSettings, layout: Layout, device: torch.device
    ) -> None:
        self._server = server = model.server
        self._compute_loss = model.task.compute_loss
        self._training = training
        self._layout = layout
        self._device = device
        self._has_threads = needs_threads(layout, training.batch_size, device)
        self._passes = {
            needs_input_gradient: CapturedPass(
                functools.partial(self._run_eager_pass, needs_input_gradient),
                self._prepare_batch,
                (server.model, self._compute_loss),
                server.parameters,
            )
            for needs_input_gradient in (False, True)
        }

    def train_window(
        self,
        window: int,
        completed_steps: int,
        activations: memoryview,
        labels: memoryview,
        send_gradients: Callable[[memoryview], None] | None,
        gradients: memoryview | None = None,
    ) -> Generator[None, None, list[float]]:
        """Run the window's steps, yield between them, and return each step's loss.

        `send_gradients` receives the activation gradients before the last optimizer step. With None, they are
        not computed. They are written into `gradients`, each step's after its activations have been read.
        """
        training, layout, device = self._training, self._layout, self._device
        label_rows = decode_rows(labels, layout.label).to(device)
        assert len(label_rows) % training.batch_size == 0, "every step has exactly B samples"
        assert len(activations) == len(label_rows) * layout.activation.row_bytes
        if send_gradients and gradients is None:
            gradients = np.empty(len(label_rows) * layout.activation_gradient.row_bytes, np.uint8).data
        transfers = self._build_transfers(activations, gradients)
        label_batches = label_rows.split(training.batch_size)
        # Reading a loss would wait for the device.
        losses = torch.empty(len(label_batches), dtype=torch.float64, device=device)
        captured_pass = self._passes[send_gradients is not None]
        seed_generators(device, training.seed, "server window", window)
        first_seed = derive_seed(training.seed, "server step") + completed_steps
        for step, batch_labels in enumerate(label_batches):
            if step:
                yield
            seed_torch(device, first_seed + step)
            rows = transfers.read_activations(step)
            with transfers.overlap_pass(step):
                losses[step], input_gradient = captured_pass.run_pass(rows, batch_labels)
            if input_gradient is not None:
                transfers.write_gradients(step, input_gradient)
            del rows, input_gradient  # Gradients that nothing else refers to can be written later.
            if step < len(label_batches) - 1:
                transfers.prefetch_activations(step + 1)
            else:
                loss_values = _read_losses(losses, completed_steps)
                if send_gradients and gradients:
                    send_gradients(gradients)
            self._update_weights(captured_pass.is_replaying)
        return loss_values

    def _build_transfers(self, activations: memoryview, gradients: memoryview | None) -> RowTransfers:
        layout, batch_size = self._layout, self._training.batch_size
        if self._has_threads:
            return ThreadedRowTransfers(layout, batch_size, activations, gradients, self._allocate_batch)
        transfers_class = CudaRowTransfers if self._device.type == "cuda" else RowTransfers
        return transfers_class(layout, batch_size, self._device, activations, gradients)

    def _prepare_batch(self, rows: torch.Tensor, labels: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """Copy the rows even without a conversion: results of BLAS kernels depend on alignment."""
        return rows if self._has_threads else self._allocate_batch().copy_(rows), labels

    def _allocate_batch(self) -> torch.Tensor:
        shape, memory_format = (
            (self._training.batch_size, *self._layout.activation.shape),
            torch.contiguous_format,
        )
        if self._training.channels_last:  # A convolution's output follows the format of its input.
            memory_format = _CHANNELS_LAST_FORMATS.get(len(shape), memory_format)
        dtype = get_torch_dtype(self._layout.compute_dtype)
        return torch.empty(shape, dtype=dtype, device=self._device, memory_format=memory_format)

    def _run_eager_pass(
        self, needs_input_gradient: bool, inputs: torch.Tensor, labels: torch.Tensor
    ) -> PassResult:
        server = self._server
        for parameter in server.parameters:
            parameter.grad = None
        # Autograd forbids an in-place first layer on a leaf and on its views, but not on this alias.
        alias = torch.ops.aten._unsafe_view(inputs.requires_grad_(needs_input_gradient), inputs.shape)
        is_mixed = self._training.mixed_precision
        with torch.autocast(self._device.type, torch.bfloat16) if is_mixed else contextlib.nullcontext():
            loss = self._compute_loss(server.model(alias), labels)
        if not isinstance(loss, torch.Tensor) or loss.numel() != 1:
            raise TaskError("compute_loss must return a tensor with one value, the mean over the batch")
        if needs_input_gradient or server.parameters:
            loss.backward()
        if needs_input_gradient and inputs.grad is None:
            inputs.grad = torch.zeros_like(inputs)
        return PassResult(loss.detach(), inputs.grad)

    def _update_weights(self, are_gradients_reused: bool) -> None:
        server = self._server
        if server.optimizer and not run_fused_kernel(server.optimizer):
            for parameter in server.parameters if are_gradients_reused else ():
                if parameter.grad is not None:  # The optimizer may keep it in its state.
                    parameter.grad = parameter.grad.clone()
            server.optimizer.step()
        server.advance_scheduler(1)


def _read_losses(losses: torch.Tensor, completed_steps: int) -> list[float]:
    values: list[float] = losses.cpu().tolist()
    for step, value in enumerate(values, completed_steps + 1):
        if not math.isfinite(value):
            raise TaskError(f"the loss is not finite at step {step}")
    return values
