"""The trainer: runs the leader's speculative steps. It takes messages and emits messages, without I/O.

Windows train in the order of their requests. A client-side update runs between two server-side steps, so a
commit never waits for a whole window. `Restore` discards everything that is queued or running.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator
from typing import NamedTuple

import torch

from gpsl.errors import TaskError
from gpsl.ledger.layout import Layout, RowType
from gpsl.model.direct_calls import run_backward, step_optimizer
from gpsl.model.loading import compute_fingerprint, describe_exception, load_task
from gpsl.model.randomness import derive_seed, seed_generators, seed_torch
from gpsl.model.state_codec import Snapshot
from gpsl.model.task import Task
from gpsl.model.tensors import decode_rows, encode_tensor, get_torch_dtype
from gpsl.protocol import trainer_messages as messages
from gpsl.settings import PipelineSettings, RunSettings
from gpsl.trainer.evaluator import Evaluator
from gpsl.trainer.halves import SplitModel
from gpsl.trainer.sgemm import set_thread_count

_STATE_COPIES_PER_PARAMETER = 2
"""Adam's two moments. Used only to estimate the state's size before the first step creates them."""


class _TrainedWindow(NamedTuple):
    snapshot: Snapshot
    step_count: int
    mean_loss: float


class Trainer:
    def __init__(self, device: torch.device, send: Callable[[messages.TrainerReply], None]) -> None:
        self._device = device
        self._send = send
        self._attempt: int | None = None
        self._jobs: deque[Iterator[None]] = deque()
        self._trained: dict[int, _TrainedWindow] = {}
        self._settings: RunSettings
        self._model: SplitModel
        self._evaluator: Evaluator
        self._layout: Layout

    @property
    def has_work(self) -> bool:
        return bool(self._jobs)

    def handle_request(self, request: messages.TrainerRequest) -> None:
        try:
            match request:
                case messages.Prepare():
                    self._begin_attempt(None)
                    self._prepare(request)
                case messages.Initialize():
                    self._begin_attempt(request.attempt)
                    self._initialize(request)
                case messages.Restore():
                    self._begin_attempt(request.attempt)
                    self._layout = request.layout
                    self._model.reset_optimizers(request.pipeline, request.total_steps)
                    self._model.load_state(request.state)
                case messages.TrainWindow():
                    if request.attempt == self._attempt:
                        self._jobs.append(self._train_window(request))
                case messages.ApplyGradient():
                    if request.attempt == self._attempt:
                        self._finish_window(request)
                case _:
                    self._send(self._evaluator.handle_request(request))
        except (Exception, SystemExit) as error:
            self._fail_attempt(error)

    def run_next_step(self) -> None:
        try:
            next(self._jobs[0])
        except StopIteration:
            self._jobs.popleft()
        except (Exception, SystemExit) as error:
            self._fail_attempt(error)

    def _begin_attempt(self, attempt: int | None) -> None:
        self._attempt = attempt
        self._jobs.clear()
        self._trained.clear()

    def _fail_attempt(self, error: BaseException) -> None:
        self._send(messages.TrainerFailed(self._attempt, describe_exception(error)))
        self._begin_attempt(None)

    def _prepare(self, request: messages.Prepare) -> None:
        self._settings = request.settings
        training = request.settings.training
        set_thread_count(training.trainer_threads)
        task = load_task(request.settings)
        self._model = model = SplitModel(task, training.seed, self._device)
        self._evaluator = Evaluator(request.settings, model, self._device)
        model.reset_optimizers(PipelineSettings(), 1000)  # The first optimizer imports much of torch.
        halves = (model.client, model.server)
        model_bytes = sum(tensor.nbytes for half in halves for tensor in half.model.state_dict().values())
        parameter_bytes = sum(parameter.nbytes for half in halves for parameter in half.parameters)
        prepared = messages.Prepared(
            request.run_id,
            compute_fingerprint(training.task, model.client.model),
            weights_bytes=len(model.weights_codec.encode_weights()),
            gradient_bytes=4 * sum(parameter.numel() for parameter in model.client.parameters),
            state_bytes=model_bytes + _STATE_COPIES_PER_PARAMETER * parameter_bytes,
            has_validation=type(task).load_validation_dataset is not Task.load_validation_dataset,
            is_scale_invariant=model.client.measure_scale_invariance(),
        )
        self._send(prepared)

    def _initialize(self, request: messages.Initialize) -> None:
        self._model = model = SplitModel(self._model.task, self._settings.training.seed, self._device)
        if request.initial_weights is not None:
            model.load_initial_weights(bytes(request.initial_weights))
        model.reset_optimizers(request.pipeline, request.total_steps)
        snapshot = Snapshot()
        model.server.save_state(snapshot)
        self._send(messages.Initialized(request.attempt, *self._complete_snapshot(snapshot)))

    def _train_window(self, request: messages.TrainWindow) -> Iterator[None]:
        training, layout, device = self._settings.training, self._layout, self._device
        server, compute_loss = self._model.server, self._model.task.compute_loss
        activation_batches = decode_rows(request.activations, layout.activation).split(training.batch_size)
        label_batches = decode_rows(request.labels, layout.label).split(training.batch_size)
        compute_dtype = get_torch_dtype(layout.compute_dtype)
        gradients, losses = [], []
        seed_generators(device, training.seed, "server window", request.window)
        first_seed = derive_seed(training.seed, "server step") + request.completed_steps
        for step, (activations, labels) in enumerate(zip(activation_batches, label_batches, strict=True)):
            if step:
                yield
            assert len(activations) == len(labels) == training.batch_size, "every step has exactly B samples"
            seed_torch(device, first_seed + step)
            inputs = activations.to(device, compute_dtype).requires_grad_()
            for parameter in server.parameters:
                parameter.grad = None
            # The clone allows an in-place first layer.
            loss = compute_loss(server.model(inputs.clone()), labels.to(device))
            if not isinstance(loss, torch.Tensor) or loss.numel() != 1:
                raise TaskError("compute_loss must return a tensor with one value, the mean over the batch")
            run_backward(loss)
            gradients.append(torch.zeros_like(inputs) if inputs.grad is None else inputs.grad)
            losses.append(loss.detach())
            if step == len(label_batches) - 1:  # The clients need not wait for the last optimizer step.
                mean_loss = _average_losses(losses, request.completed_steps)
                gradient = torch.cat(gradients).to(get_torch_dtype(layout.activation_gradient.dtype))
                self._send(messages.WindowTrained(request.attempt, request.window, encode_tensor(gradient)))
            if server.optimizer:
                step_optimizer(server.optimizer)
            server.advance_scheduler(1)

        snapshot = Snapshot()
        server.save_state(snapshot)
        self._trained[request.window] = _TrainedWindow(snapshot, len(losses), mean_loss)

    def _finish_window(self, request: messages.ApplyGradient) -> None:
        trained = self._trained.pop(request.window)
        seed_torch(self._device, derive_seed(self._settings.training.seed, "client update", request.window))
        self._model.step_client_optimizer(
            decode_rows(request.gradient, RowType("float32", ())), trained.step_count
        )
        weights, state = self._complete_snapshot(trained.snapshot)
        self._send(
            messages.WindowFinished(request.attempt, request.window, trained.mean_loss, weights, state)
        )

    def _complete_snapshot(self, snapshot: Snapshot) -> tuple[memoryview, memoryview]:
        """Add the client half. Return its weights and the encoded state."""
        self._model.client.save_state(snapshot)
        return memoryview(self._model.weights_codec.encode_weights()), memoryview(snapshot.encode_state())


def _average_losses(losses: list[torch.Tensor], completed_steps: int) -> float:
    mean_loss = torch.stack(losses).mean().item()
    if not math.isfinite(mean_loss):
        first_index = int(torch.stack(losses).isfinite().logical_not().flatten().byte().argmax())
        raise TaskError(f"the loss is not finite at step {completed_steps + first_index + 1}")
    return mean_loss
