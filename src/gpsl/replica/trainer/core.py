"""The trainer: runs the leader's speculative steps. It takes messages and emits messages, without I/O.

Windows train in the order of their requests. A client-side update runs between two server-side steps, so a
commit never waits for a whole window. `Restore` discards everything that is queued or running.
"""

import time
from collections import deque
from collections.abc import Callable, Generator, Iterator
from contextlib import nullcontext
from typing import NamedTuple

import numpy as np
import torch

from gpsl.errors import DivergenceError, TaskError
from gpsl.heap import release_freed_memory
from gpsl.model.device_errors import is_device_usable
from gpsl.model.gradients import split_gradients
from gpsl.model.loading import describe_exception
from gpsl.protocol.fixed_point import GradientRangeError, add_partial_sums, decode_mean_gradient
from gpsl.protocol.masking import remove_sum_mask
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.messages.window_buffer import WindowBuffer
from gpsl.replica.trainer.cpu.wait_policy import WaitPolicy, apply_wait_policy
from gpsl.replica.trainer.engine import TrainingEngine, Window
from gpsl.replica.trainer.evaluation.evaluator import Evaluator
from gpsl.replica.trainer.model_description import describe_model
from gpsl.replica.trainer.shards.pool import ShardPool
from gpsl.replica.trainer.state_parts import PartStore, StoredSnapshot
from gpsl.replica.trainer.step.row_transfers import RowSource
from gpsl.replica.trainer.step.server_step import WindowBatches
from gpsl.replica.trainer.step.trained_window import TrainedWindow
from gpsl.replica.trainer.task_check import TaskCheck
from gpsl.settings import RunSettings
from gpsl.storage.blobs import BlobError
from gpsl.transport.arena import Bytes, SharedMemory
from gpsl.transport.shared_buffer import Blob, build_blob

DeferredReply = Callable[[], messages.TrainerReply]
"""Waits for the hashes of a state, which another thread can do while training continues."""


class _PendingWindow(NamedTuple):
    """A window that waits for its client-side update."""

    trained: TrainedWindow
    snapshot: StoredSnapshot
    trains_client: bool
    gradient_sums: Bytes
    step_s: float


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
        self._parts = PartStore(read_blob)
        self._device = device
        self._send = send
        self._run_id: bytes | None = None
        self._training_pass: int | None = None
        self._jobs: deque[Iterator[None]] = deque()
        self._pending: dict[int, _PendingWindow] = {}
        self._step_error: BaseException | None = None
        """A step's error, held until the earlier windows are updated: they may be sealed or end the run."""
        self._settings: RunSettings
        self._engine: TrainingEngine
        self._evaluator: Evaluator
        self._restore_request: messages.Restore
        self._last_weights: memoryview | None = None
        self._last_rows: RowSource | None = None
        """Those of the grouped window that was requested last."""
        self.is_task_checked = False
        self.build_shard_pool: Callable[[RunSettings], ShardPool] | None = None
        """Without it, as in a measurement, a step runs in this process despite `trainer_shards`."""
        self._wait_policy = WaitPolicy()

    @property
    def has_work(self) -> bool:
        """Whether a step can run now. `client_rates.py` says which steps wait for a client-side update."""
        return bool(self._jobs) and (not self._pending or self._engine.model.is_pipelined)

    @property
    def step_name(self) -> str:
        """The operation that `run_next_step` would run. Each one has a deadline of its own."""
        return "PreloadPart" if self._training_pass is None else "ServerStep"

    def handle_request(self, request: messages.TrainerRequest) -> None:
        try:
            match request:
                case messages.Prepare():
                    self._begin_training_pass(None)
                    self._prepare(request)
                case messages.Initialize():
                    self._begin_training_pass(request.training_pass)
                    self._initialize(request)
                case messages.Restore():
                    self._begin_training_pass(request.training_pass)
                    self._restore_state(request)
                case messages.PreloadState():
                    self._begin_training_pass(None)
                    self._jobs.append(self._parts.preload_state(request.state_digest))
                case messages.EndTrainingPass():
                    if request.training_pass == self._training_pass:
                        self._begin_training_pass(None)
                    self._send(messages.TrainingPassEnded(request.training_pass))
                case messages.TrainWindow():
                    if request.repeats_weights:
                        request.weights = self._last_weights
                    self._last_weights = request.weights
                    if request.training_pass == self._training_pass and not self._step_error:
                        self._jobs.append(self._train_window(request, self._queue_batches(request)))
                case messages.SaveState():
                    if request.training_pass == self._training_pass:
                        self._jobs.append(self._save_state(request))
                case messages.ApplyGradient():
                    if request.training_pass == self._training_pass:
                        self._finish_window(request)
                        if self._step_error:
                            self._handle_step_error(self._step_error)
                case messages.EndEvaluation():
                    if hasattr(self, "_evaluator"):  # This process may have replaced the one that evaluated.
                        self._evaluator.discard_rows()
                case _:
                    reply = self._evaluator.handle_request(request, self._parts.read_state)
                    if isinstance(reply, messages.EvaluationFailed):
                        reply.is_device_error = not is_device_usable(self._device)
                    self._send(reply)
        except BlobError as error:
            assert self._training_pass is not None
            self._send(messages.StateUnreadable(self._training_pass, str(error), error.digest))
            self._begin_training_pass(None)
        except GradientRangeError as error:
            assert self._training_pass is not None
            self._send(messages.GradientOutOfRange(self._training_pass, error.exponents))
            self._begin_training_pass(None)
        except BaseException as error:
            self._fail_training_pass(error)

    def run_next_step(self) -> None:
        try:
            is_parallel = self._training_pass is not None and torch.get_num_threads() > 1
            with apply_wait_policy(self._wait_policy) if is_parallel else nullcontext():
                next(self._jobs[0])
        except StopIteration:
            self._jobs.popleft()
        except BaseException as error:
            self._handle_step_error(error)

    def _handle_step_error(self, error: BaseException) -> None:
        if self._pending and is_device_usable(self._device):
            self._step_error = error
            self._jobs.clear()
        else:
            self._fail_training_pass(error)

    def _begin_training_pass(self, training_pass: int | None) -> None:
        self._training_pass, self._step_error = training_pass, None
        self._jobs.clear()
        self._pending.clear()
        self._last_rows = None

    def _fail_training_pass(self, error: BaseException) -> None:
        is_device_error = not is_device_usable(self._device)
        abandons_run = isinstance(error, DivergenceError) and self._engine.client_updater.is_provisional
        self._send(
            messages.TrainerFailed(
                self._training_pass, describe_exception(error), is_device_error, abandons_run, self._run_id
            )
        )
        self._begin_training_pass(None)

    def _prepare(self, request: messages.Prepare) -> None:
        self._run_id, self._settings, self.is_task_checked = request.run_id, request.settings, False
        self._engine = TrainingEngine(request.settings, self._device)
        if request.settings.training.trainer_shards and self.build_shard_pool:
            self._engine.shard_pool = self.build_shard_pool(request.settings)
        self._evaluator = Evaluator(request.settings, self._engine.model, self._device)
        self._send(describe_model(self._engine.model, request.run_id))

    def _initialize(self, request: messages.Initialize) -> None:
        digest = request.initial_weights_digest
        initial_weights = None if digest is None else self._read_blob(digest)
        self._engine.initialize_state(request.pipeline, request.total_steps, initial_weights)
        self._evaluator.set_trained_model(self._engine.model)
        schedule = self._engine.client_updater.get_schedule(0)
        release_freed_memory()  # The previous instance of the Task is a garbage cycle.
        self._parts.forget_states()
        build_blobs = self._complete_state(self._begin_state())

        def build_reply() -> messages.Initialized:
            weights, state, parts = build_blobs()
            return messages.Initialized(request.training_pass, weights, state, schedule, parts)

        self._send(build_reply)

    def _restore_state(self, request: messages.Restore) -> None:
        self._restore_request = request
        self._engine.restore_state(self._parts.load_state(request.state_digest), request.plan)

    def _check_task(
        self, activations: memoryview, labels: memoryview
    ) -> Generator[None, None, TaskError | None]:
        plan = self._engine.plan
        check = TaskCheck(
            self._settings, plan.layout, plan.total_steps, self._device, activations, labels, self._parts
        )
        error = yield from check.run_check(self._engine.model)
        self.is_task_checked = error is None
        self._restore_state(self._restore_request)
        release_freed_memory()
        return error

    def _queue_batches(self, request: messages.TrainWindow) -> WindowBatches | None:
        """Decode a grouped window now, so that its first rows are read during the previous window."""
        if not request.is_grouped:
            return None
        buffer = WindowBuffer(self._arena, request.span)
        activations, labels = buffer.activations.reshape(-1).data, buffer.labels.reshape(-1).data
        batches = self._engine.server_trainer.decode_batches(activations, labels, None)
        if self._last_rows:
            self._last_rows.successor = batches.rows
        self._last_rows = batches.rows
        return batches

    def _train_window(self, request: messages.TrainWindow, batches: WindowBatches | None) -> Iterator[None]:
        buffer = WindowBuffer(self._arena, request.span)
        activations, labels = buffer.activations.reshape(-1).data, buffer.labels.reshape(-1).data
        check_error = None
        if request.completed_steps == 0 and not self.is_task_checked:
            check_error = yield from self._check_task(activations, labels)
        input_checksum = buffer.compute_input_checksum() if request.trains_client else b""

        def report_gradients(_: object) -> None:
            checksum = buffer.compute_gradient_checksum(self._settings.training.batch_size)
            self._send(
                messages.WindowTrained(request.training_pass, request.window, input_checksum, checksum)
            )

        batches = batches or self._engine.server_trainer.decode_batches(
            activations,
            labels,
            report_gradients if request.trains_client and not check_error else None,
            buffer.activation_gradients.reshape(-1).data,
        )
        window = Window(request.window, request.completed_steps, request.weights_version, request.weights)
        started_at = time.perf_counter()
        trained = yield from self._engine.train_server_half(window, batches)
        if check_error:
            raise check_error
        step_s = (time.perf_counter() - started_at) / trained.position.step_count
        if request.is_grouped:
            self._engine.update_client_half(trained, None)
            self._send(
                messages.WindowTrained(
                    request.training_pass,
                    request.window,
                    mean_loss=trained.mean_loss,
                    step_s=step_s,
                    value_sums=trained.value_sums,
                )
            )
            return
        snapshot = self._begin_state()
        # Parts of later windows would delay the next commit.
        if request.trains_client and not self._pending and snapshot.may_have_parts:
            self._send(lambda: messages.EarlyStateParts(request.training_pass, snapshot.list_new_parts()))
        self._pending[request.window] = _PendingWindow(
            trained, snapshot, request.trains_client, buffer.gradient_sums, step_s
        )
        if not request.trains_client:
            self._send(messages.WindowTrained(request.training_pass, request.window))

    def _finish_window(self, request: messages.ApplyGradient) -> None:
        pending, gradients = self._pending.pop(request.window), None
        if pending.trains_client:
            words = add_partial_sums(pending.gradient_sums[request.sum_indices], request.gradient_format)
            if request.sum_key:
                remove_sum_mask(np.frombuffer(words, request.gradient_format.word_dtype), request.sum_key)
            gradient = torch.from_numpy(decode_mean_gradient(words, request.gradient_format))
            gradients = split_gradients(gradient, self._engine.model.client.parameters)
        schedule = self._engine.update_client_half(pending.trained, gradients)
        build_blobs, mean_loss = self._complete_state(pending.snapshot), pending.trained.mean_loss

        def build_reply() -> messages.WindowFinished:
            weights, state, parts = build_blobs()
            return messages.WindowFinished(
                request.training_pass,
                request.window,
                mean_loss,
                weights,
                state,
                schedule,
                pending.step_s,
                parts,
                pending.trained.value_sums,
            )

        self._send(build_reply)

    def _save_state(self, request: messages.SaveState) -> Iterator[None]:
        """The job saves the state when its turn comes."""
        build_blobs = self._complete_state(self._begin_state())
        self._send(lambda: messages.StateSaved(request.training_pass, *build_blobs()))
        yield from ()

    def _begin_state(self) -> StoredSnapshot:
        """Copy the server half, which is hashed during the backward phase."""
        snapshot = StoredSnapshot(self._parts)
        self._engine.save_server_state(snapshot)
        return snapshot

    def _complete_state(self, snapshot: StoredSnapshot) -> Callable[[], tuple[Blob, Blob, list[Blob]]]:
        """Add the client half. Return a function that builds its weights, the index and the parts."""
        self._engine.save_client_state(snapshot)
        weights, build_blobs = self._engine.model.encode_client_weights(), snapshot.finish_state()
        return lambda: (build_blob([weights]), *build_blobs())
