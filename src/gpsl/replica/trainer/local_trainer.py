"""Runs a `Trainer` in the calling thread, one window at a time, for measurements."""

import time
from typing import Any, NamedTuple

import numpy as np
import torch

from gpsl.errors import TaskError
from gpsl.ledger.layout import Layout
from gpsl.protocol.fixed_point import GradientFormat, encode_sum
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.messages.window_buffer import WindowBuffer, WindowShape, WindowSpan
from gpsl.replica.trainer.core import DeferredReply, Trainer
from gpsl.settings import PipelineSettings, RunSettings
from gpsl.transport.arena import Arena
from gpsl.transport.shared_buffer import Blob


class WindowCosts(NamedTuple):
    step_s: float
    window_s: float
    """The main thread's time beside the steps and `snapshot_s`, without what a replica does elsewhere."""
    snapshot_s: float
    """The time to copy the server half's state during the backward phase."""


class LocalTrainer:
    def __init__(
        self,
        settings: RunSettings,
        pipeline: PipelineSettings | None,
        total_steps: int,
        layout: Layout,
        device: torch.device,
        checks_task: bool = True,
    ) -> None:
        """Without `pipeline`, the caller must call `begin_run`."""
        self._batch_size = settings.training.batch_size
        self._layout = layout
        self._arena = Arena.create()
        self._replies: list[messages.TrainerReply | DeferredReply] = []
        self._initial_blobs: dict[bytes, bytes] = {}
        self._trainer = Trainer(device, self._receive_reply, self._arena, self._initial_blobs.__getitem__)
        self._busy_s = self._trained_at = self._idle_at = 0.0
        self.early_state_bytes = 0
        self.activation_gradients = b""
        """The activation gradients of the first window."""
        self._gradient_sum: tuple[memoryview, GradientFormat] | None = None
        self.prepared: messages.Prepared = self._send_request(messages.Prepare(b"", settings))
        self._trainer.is_task_checked = not checks_task
        self.gradient_format = GradientFormat.from_layout(layout, self.prepared.gradient_sizes)
        if pipeline:
            self.begin_run(pipeline, total_steps)

    def begin_run(self, pipeline: PipelineSettings, total_steps: int) -> None:
        self._window = self._completed_steps = 0
        self.initialized: messages.Initialized = self._send_request(
            messages.Initialize(0, pipeline, total_steps, None)
        )
        state = self.initialized.state
        self._initial_blobs.update([state])  # The trainer has kept the parts.
        plan = messages.RunPlan(pipeline, total_steps, self._layout)
        self._send_request(messages.Restore(0, plan, state.digest))
        self.state_bytes = _count_bytes([state, *self.initialized.state_parts])

    def train_window(
        self, activations: bytes, labels: bytes, weight_gradient: memoryview, step_count: int
    ) -> WindowCosts:
        """The rows repeat to fill the window. Every window applies the first `weight_gradient`."""
        self._gradient_sum = self._gradient_sum or encode_sum(weight_gradient, self.gradient_format)
        words, gradient_format = self._gradient_sum
        span = WindowSpan(0, WindowShape(self._layout, step_count * self._batch_size, 1, len(words)))
        buffer = WindowBuffer(self._arena, span)
        for rows, content in (
            (buffer.activations, activations),
            (buffer.labels, labels),
            (buffer.gradient_sums, words),
        ):
            rows.reshape(-1, len(content))[:] = np.frombuffer(content, np.uint8)
        self._busy_s = 0.0
        reply = self._send_request(
            messages.TrainWindow(0, self._window, self._completed_steps, span, self._window)
        )
        self.early_state_bytes = (
            _count_bytes(reply.parts) if isinstance(reply, messages.EarlyStateParts) else 0
        )
        snapshot_s = self._idle_at - self._trained_at
        training_s = self._busy_s
        finished = self._send_request(messages.ApplyGradient(0, self._window, [0], gradient_format))
        self.state_bytes = _count_bytes([finished.state, *finished.state_parts])
        self._window += 1
        self._completed_steps += step_count
        self.activation_gradients = self.activation_gradients or buffer.activation_gradients.tobytes()
        steps_s = step_count * finished.step_s
        snapshot_s = min(snapshot_s, training_s - steps_s)  # The last step ends after its report.
        return WindowCosts(finished.step_s, self._busy_s - steps_s - snapshot_s, snapshot_s)

    def _receive_reply(self, reply: messages.TrainerReply | DeferredReply) -> None:
        if isinstance(reply, messages.WindowTrained):
            self._trained_at = time.perf_counter()
        self._replies.append(reply)

    def _send_request(self, request: messages.TrainerRequest) -> Any:
        self._replies.clear()
        started_at = time.perf_counter()
        self._trainer.handle_request(request)
        while self._trainer.has_work:
            self._trainer.run_next_step()
        self._idle_at = time.perf_counter()
        self._busy_s += self._idle_at - started_at
        reply = self._replies[-1] if self._replies else None
        if isinstance(reply, messages.TrainerFailed):
            raise TaskError(reply.detail)
        return reply() if callable(reply) else reply


def _count_bytes(blobs: list[Blob]) -> int:
    """Return the bytes that a commit of `blobs` replicates."""
    return sum(len(blob.content) for blob in blobs if blob.content is not None)
