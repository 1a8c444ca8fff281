"""The trainer: runs the leader's speculative steps. It takes messages and emits messages, without I/O.

Windows train in the order of their requests. A client-side update runs between two server-side steps, so a
commit never waits for a whole window. `Restore` discards everything that is queued or running.
"""

import statistics
from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import torch

from gpsl.model.gradients import split_gradients
from gpsl.model.loading import compute_fingerprint, describe_exception, load_task
from gpsl.model.randomness import derive_seed, seed_torch
from gpsl.model.state_codec import Snapshot
from gpsl.model.task import Task
from gpsl.model.tensors import get_state_tensors
from gpsl.protocol import trainer_messages as messages
from gpsl.protocol.fixed_point import GradientRangeError, add_partial_sums, decode_mean_gradient
from gpsl.protocol.window_buffer import WindowBuffer
from gpsl.settings import PipelineSettings, RunSettings
from gpsl.storage.blobs import BlobError
from gpsl.trainer.client_update import ClientUpdater, WindowPosition
from gpsl.trainer.evaluator import Evaluator
from gpsl.trainer.fisher import count_factor_elements
from gpsl.trainer.halves import SplitModel
from gpsl.trainer.server_step import ServerTrainer
from gpsl.trainer.sgemm import set_thread_count
from gpsl.trainer.task_check import TaskCheck
from gpsl.transport.arena import Bytes, SharedMemory
from gpsl.transport.shared_buffer import Blob, BlobBuilder, Content, PrefixCallback, build_blob

_STATE_COPIES_PER_PARAMETER = 2
"""Adam's two moments. Used only to estimate the state's size before the first step creates them."""
_UPDATE_COPIES_PER_CLIENT_PARAMETER = 3
"""The update's two tensors, the meter's two, and the paired weights, less the optimizer's two."""


DeferredReply = Callable[[], messages.TrainerReply]
"""Finishes the hash and the copy of a state, which another thread can do while training continues."""


class _TrainedWindow(NamedTuple):
    state: BlobBuilder
    position: WindowPosition
    mean_loss: float
    trains_client: bool
    gradient_sums: Bytes


class Trainer:
    def __init__(
        self,
        device: torch.device,
        send: Callable[[messages.TrainerReply | DeferredReply], None],
        arena: SharedMemory,
        read_blob: Callable[[bytes], bytes],
    ) -> None:
        """`send` is called from other threads too."""
        self._arena = arena
        self._read_blob = read_blob
        self._device = device
        self._send = send
        self._attempt: int | None = None
        self._jobs: deque[Iterator[None]] = deque()
        self._trained: dict[int, _TrainedWindow] = {}
        self._settings: RunSettings
        self._model: SplitModel
        self._evaluator: Evaluator
        self._server_trainer: ServerTrainer
        self._client_updater: ClientUpdater
        self._restore_request: messages.Restore
        self._is_task_checked = False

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
                    self._restore_state(request)
                case messages.EndAttempt():
                    if request.attempt == self._attempt:
                        self._begin_attempt(None)
                    self._send(messages.AttemptEnded(request.attempt))
                case messages.TrainWindow():
                    if request.attempt == self._attempt:
                        self._jobs.append(self._train_window(request))
                case messages.ApplyGradient():
                    if request.attempt == self._attempt:
                        self._finish_window(request)
                case _:
                    self._send(self._evaluator.handle_request(request))
        except BlobError as error:
            assert self._attempt is not None
            self._send(messages.StateUnreadable(self._attempt, str(error)))
            self._begin_attempt(None)
        except GradientRangeError as error:
            assert self._attempt is not None
            self._send(messages.GradientOutOfRange(self._attempt, error.exponents))
            self._begin_attempt(None)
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
        is_device_error = not self._is_device_usable()
        self._send(messages.TrainerFailed(self._attempt, describe_exception(error), is_device_error))
        self._begin_attempt(None)

    def _is_device_usable(self) -> bool:
        """The exception's type does not tell: cuBLAS reports a sticky CUDA error as a `RuntimeError`."""
        try:
            torch.get_device_module(self._device).synchronize()
        except RuntimeError:
            return False
        return True

    def _prepare(self, request: messages.Prepare) -> None:
        self._settings, self._is_task_checked = request.settings, False
        training = request.settings.training
        set_thread_count(training.trainer_threads)
        task = load_task(request.settings)
        self._model = model = SplitModel(task, training.seed, self._device)
        self._evaluator = Evaluator(request.settings, model, self._device, self._read_blob)
        model.reset_optimizers(PipelineSettings(), None)  # The first optimizer imports much of torch.
        halves = (model.client, model.server)
        model_bytes = sum(
            tensor.nbytes for half in halves for tensor in get_state_tensors(half.model).values()
        )
        parameter_bytes = sum(parameter.nbytes for half in halves for parameter in half.parameters)
        gradient_bytes = 4 * sum(parameter.numel() for parameter in model.client.parameters)
        factor_bytes = 4 * sum(
            count_factor_elements(parameter.shape) for parameter in model.client.parameters
        )
        prepared = messages.Prepared(
            request.run_id,
            compute_fingerprint(training.task, model.client.model),
            weights_bytes=len(model.encode_client_weights()),
            gradient_bytes=gradient_bytes,
            state_bytes=(2 if training.ema_decay else 1) * model_bytes
            + _STATE_COPIES_PER_PARAMETER * parameter_bytes
            + _UPDATE_COPIES_PER_CLIENT_PARAMETER * gradient_bytes
            + factor_bytes,
            server_parameter_count=sum(map(torch.numel, model.server.parameters)),
            gradient_sizes=tuple(filter(None, map(torch.numel, model.client.parameters))),
            has_validation=type(task).load_validation_dataset is not Task.load_validation_dataset,
        )
        self._send(prepared)

    def _initialize(self, request: messages.Initialize) -> None:
        self._model = model = SplitModel(self._model.task, self._settings.training.seed, self._device)
        if request.initial_weights_digest is not None:
            model.load_initial_weights(self._read_blob(request.initial_weights_digest))
        model.reset_optimizers(request.pipeline, request.total_steps)
        snapshot = Snapshot()
        model.server.save_state(snapshot)
        self._reset_client_updater(request.total_steps)
        self._client_updater.keep_initial_state(model)
        schedule = self._client_updater.get_schedule(0)
        build_blobs = self._complete_state(_begin_state(snapshot))
        self._send(lambda: messages.Initialized(request.attempt, *build_blobs(), schedule))

    def _restore_state(self, request: messages.Restore) -> None:
        self._restore_request, change = request, request.rate_change
        state = memoryview(self._read_blob(request.state_digest))
        self._load_state(state, change.completed_steps if change else None)
        if change:
            self._client_updater.apply_rate_change(change)

    def _load_state(
        self, state: memoryview, replanned_steps: int | None, update_tree: dict[str, Any] | None = None
    ) -> None:
        """`update_tree` replaces the client updater's tree of `state`."""
        model, request = self._model, self._restore_request
        model.reset_optimizers(request.pipeline, request.total_steps, resets_attributes=True)
        trees = model.load_state(state, request.learning_rate_factor, replanned_steps)
        self._server_trainer = ServerTrainer(model, self._settings.training, request.layout, self._device)
        self._reset_client_updater(request.total_steps)
        if tree := update_tree or trees.get("client_update"):
            self._client_updater.load_state(tree)

    def _reset_client_updater(self, total_steps: int) -> None:
        model, batch_size = self._model, self._settings.training.batch_size
        self._client_updater = ClientUpdater(model.client, model.task.pipeline, total_steps, batch_size)

    def _check_task(self, activations: memoryview, labels: memoryview) -> Iterator[None]:
        request = self._restore_request
        check = TaskCheck(
            self._settings, request.layout, request.total_steps, self._device, activations, labels
        )
        yield from check.run_check(self._model)
        self._is_task_checked = True
        self._restore_state(request)

    def _train_window(self, request: messages.TrainWindow) -> Iterator[None]:
        buffer = WindowBuffer(self._arena, request.span)
        reply = messages.WindowTrained(request.attempt, request.window)
        activations, labels = buffer.activations.reshape(-1).data, buffer.labels.reshape(-1).data
        if request.completed_steps == 0 and not self._is_task_checked:
            yield from self._check_task(activations, labels)
        delay_windows = request.window - request.weights_version
        if initial_state := self._client_updater.pop_restart_state(delay_windows):
            self._load_state(initial_state, 0, self._client_updater.save_state())
            self._model.shorten_schedules(request.completed_steps)
        self._model.seed_private_generators(request.window)
        losses = yield from self._server_trainer.train_window(
            request.window,
            request.completed_steps,
            activations,
            labels,
            (lambda _: self._send(reply)) if request.trains_client else None,
            buffer.activation_gradients.reshape(-1).data,
        )
        self._model.server.update_average(len(losses))
        snapshot = Snapshot()
        self._model.server.save_state(snapshot)
        position = WindowPosition(request.completed_steps, len(losses), delay_windows)
        if request.weights is not None and not position.is_exact:
            self._model.save_paired_weights(snapshot, request.weights, request.weights_version)

        def send_prefix(content: Content, byte_count: int) -> None:
            self._send(messages.StatePrefix(request.attempt, request.window, content, byte_count))

        # The replicas keep one prefix, so only the next window to commit sends its own.
        is_next = request.trains_client and not self._trained
        self._trained[request.window] = _TrainedWindow(
            _begin_state(snapshot, send_prefix if is_next else None),
            position,
            statistics.fmean(losses),
            request.trains_client,
            buffer.gradient_sums,
        )
        if not request.trains_client:
            self._send(reply)

    def _finish_window(self, request: messages.ApplyGradient) -> None:
        trained = self._trained.pop(request.window)
        position, updater, gradients = trained.position, self._client_updater, None
        if trained.trains_client:
            words = add_partial_sums(trained.gradient_sums[request.sum_indices], request.gradient_format)
            seed_torch(
                self._device, derive_seed(self._settings.training.seed, "client update", request.window)
            )
            gradient = torch.from_numpy(decode_mean_gradient(words, request.gradient_format))
            gradients = split_gradients(gradient, self._model.client.parameters)
        schedule = updater.apply_window(position, gradients, trained.mean_loss)
        self._model.client.update_average(position.step_count)
        build_blobs, mean_loss = self._complete_state(trained.state), trained.mean_loss
        self._send(
            lambda: messages.WindowFinished(
                request.attempt, request.window, mean_loss, *build_blobs(), schedule
            )
        )

    def _complete_state(self, state: BlobBuilder) -> Callable[[], tuple[Blob, Blob]]:
        """Add the client half. Return a function that builds the blobs of its weights and of the state."""
        snapshot = Snapshot()
        self._model.client.save_state(snapshot)
        snapshot.add_tree("client_update", self._client_updater.save_state())
        weights = self._model.encode_client_weights()
        return lambda: (build_blob([weights]), state.finish_blob(snapshot.list_tree_parts()))


def _begin_state(snapshot: Snapshot, on_prefix: PrefixCallback | None = None) -> BlobBuilder:
    """Hash and copy the server half during the backward phase. `_complete_state` adds two trees."""
    state = BlobBuilder()
    state.begin_blob(snapshot.list_parts(later_tree_count=2), on_prefix)
    return state
