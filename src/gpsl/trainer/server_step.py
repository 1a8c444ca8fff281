"""The server-side steps of a window: forward pass, loss, backward pass, optimizer and scheduler."""

import math
from collections.abc import Callable, Generator

import torch

from gpsl.errors import TaskError
from gpsl.ledger.layout import Layout
from gpsl.model.direct_calls import run_backward, step_optimizer
from gpsl.model.randomness import derive_seed, seed_generators, seed_torch
from gpsl.model.tensors import decode_rows, encode_tensor, get_torch_dtype
from gpsl.settings import TrainingSettings
from gpsl.trainer.halves import SplitModel


class ServerTrainer:
    """Trains the server half of `model`. Build a new one after its optimizer or its state is replaced."""

    def __init__(
        self, model: SplitModel, training: TrainingSettings, layout: Layout, device: torch.device
    ) -> None:
        self._server = model.server
        self._compute_loss = model.task.compute_loss
        self._training = training
        self._layout = layout
        self._device = device

    def train_window(
        self,
        window: int,
        completed_steps: int,
        activations: memoryview,
        labels: memoryview,
        send_gradients: Callable[[memoryview], None] | None,
    ) -> Generator[None, None, list[float]]:
        """Run the window's steps, yield between them, and return each step's loss.

        `send_gradients` receives the activation gradients before the last optimizer step. With None, they are
        not computed.
        """
        training, layout, device, server = self._training, self._layout, self._device, self._server
        activation_batches = decode_rows(activations, layout.activation).split(training.batch_size)
        label_batches = decode_rows(labels, layout.label).split(training.batch_size)
        compute_dtype = get_torch_dtype(layout.compute_dtype)
        gradients, losses = [], []
        seed_generators(device, training.seed, "server window", window)
        first_seed = derive_seed(training.seed, "server step") + completed_steps
        for step, (batch, batch_labels) in enumerate(zip(activation_batches, label_batches, strict=True)):
            if step:
                yield
            assert len(batch) == len(batch_labels) == training.batch_size, "every step has exactly B samples"
            seed_torch(device, first_seed + step)
            inputs = batch.to(device, compute_dtype).requires_grad_(send_gradients is not None)
            for parameter in server.parameters:
                parameter.grad = None
            # The clone allows an in-place first layer.
            loss = self._compute_loss(server.model(inputs.clone()), batch_labels.to(device))
            if not isinstance(loss, torch.Tensor) or loss.numel() != 1:
                raise TaskError("compute_loss must return a tensor with one value, the mean over the batch")
            if send_gradients or server.parameters:
                run_backward(loss)
            if send_gradients:
                gradients.append(torch.zeros_like(inputs) if inputs.grad is None else inputs.grad)
            losses.append(loss.detach())
            if step == len(label_batches) - 1:
                loss_values = _read_losses(losses, completed_steps)
                if send_gradients:
                    gradient_dtype = get_torch_dtype(layout.activation_gradient.dtype)
                    send_gradients(encode_tensor(torch.cat(gradients).to(gradient_dtype)))
            if server.optimizer:
                step_optimizer(server.optimizer)
            server.advance_scheduler(1)
        return loss_values


def _read_losses(losses: list[torch.Tensor], completed_steps: int) -> list[float]:
    values: list[float] = torch.stack(losses).flatten().tolist()
    for step, value in enumerate(values, completed_steps + 1):
        if not math.isfinite(value):
            raise TaskError(f"the loss is not finite at step {step}")
    return values
