"""The server-side steps of a window: forward pass, loss, backward pass, optimizer and scheduler."""

import functools
import math
import warnings
from collections.abc import Callable, Generator

import numpy as np
import torch

from gpsl.errors import TaskError
from gpsl.ledger.layout import Layout, RowType
from gpsl.model.direct_calls import run_fused_kernel
from gpsl.model.randomness import derive_seed, seed_generators, seed_torch
from gpsl.model.tensors import decode_rows, get_torch_dtype
from gpsl.settings import TrainingSettings
from gpsl.trainer.captured_step import CapturedPass, PassResult
from gpsl.trainer.halves import SplitModel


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
        activation_batches = _view_rows(activations, layout.activation).split(training.batch_size)
        label_batches = decode_rows(labels, layout.label).split(training.batch_size)
        step_count = len(label_batches)
        if send_gradients:
            if gradients is None:
                row_count = step_count * training.batch_size
                gradients = np.empty(row_count * layout.activation_gradient.row_bytes, np.uint8).data
            gradient_batches = _view_rows(gradients, layout.activation_gradient).split(training.batch_size)
        captured_pass = self._passes[send_gradients is not None]
        losses = []
        seed_generators(device, training.seed, "server window", window)
        first_seed = derive_seed(training.seed, "server step") + completed_steps
        for step, (batch, batch_labels) in enumerate(zip(activation_batches, label_batches, strict=True)):
            if step:
                yield
            assert len(batch) == len(batch_labels) == training.batch_size, "every step has exactly B samples"
            seed_torch(device, first_seed + step)
            loss, input_gradient = captured_pass.run_pass(batch, batch_labels)
            losses.append(loss.item())
            if not math.isfinite(losses[-1]):
                raise TaskError(f"the loss is not finite at step {completed_steps + step + 1}")
            if send_gradients:
                assert gradients is not None and input_gradient is not None
                gradient_batches[step].copy_(input_gradient)
                if step == step_count - 1:
                    send_gradients(gradients)
            self._update_weights(captured_pass.is_replaying)
        return losses

    def _prepare_batch(self, rows: torch.Tensor, labels: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        """Copy the rows even without a conversion: results of BLAS kernels depend on alignment."""
        compute_dtype = get_torch_dtype(self._layout.compute_dtype)
        return rows.to(self._device, compute_dtype, copy=True), labels.to(self._device)

    def _run_eager_pass(
        self, needs_input_gradient: bool, inputs: torch.Tensor, labels: torch.Tensor
    ) -> PassResult:
        server = self._server
        for parameter in server.parameters:
            parameter.grad = None
        # Autograd forbids an in-place first layer on a leaf and on its views, but not on this alias.
        alias = torch.ops.aten._unsafe_view(inputs.requires_grad_(needs_input_gradient), inputs.shape)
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


def _view_rows(data: memoryview, row_type: RowType) -> torch.Tensor:
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns of a read-only buffer.
        return torch.frombuffer(data, dtype=get_torch_dtype(row_type.dtype)).view(-1, *row_type.shape)
