"""The training engine: the server-side steps and the client-side update of each window, on tensors.

A replica's `Trainer` feeds it from the arena, and a rehearsal from a client model in the same process.
Windows pass through `train_server_half` in order, and then through `update_client_half` in order. If
`SplitModel.is_pipelined`, the result does not depend on how the two sequences interleave. Otherwise they
must alternate.
"""

import statistics
from collections.abc import Generator, Sequence
from typing import NamedTuple

import torch

from gpsl.model.loading import load_task
from gpsl.model.state.codec import EncodedState, Snapshot
from gpsl.model.value_log import ValueLog
from gpsl.replica.messages.trainer_messages import RunPlan
from gpsl.replica.trainer.cpu.threads import set_trainer_threads
from gpsl.replica.trainer.optimizers.horizon_change import plan_schedulers
from gpsl.replica.trainer.shards.pool import ShardPool
from gpsl.replica.trainer.state.built_values import (
    BuiltValues,
    build_values,
    decode_trees,
    hash_built_values,
    replace_built_values,
)
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.state.instances import replace_model
from gpsl.replica.trainer.step.client_guard import ClientGradientGuard, ClientHalfGuard
from gpsl.replica.trainer.step.client_update import ClientUpdater
from gpsl.replica.trainer.step.server_step import ServerTrainer, WindowBatches
from gpsl.replica.trainer.step.trained_window import TrainedWindow, WindowPosition
from gpsl.settings import PipelineSettings, RunSettings, WindowSchedule


class Window(NamedTuple):
    number: int
    completed_steps: int
    """The number of steps before the window."""
    weights_version: int
    weights: memoryview | None
    """The client-side weights of `weights_version`, which compute the window's activations."""


class TrainingEngine:
    def __init__(self, settings: RunSettings, device: torch.device) -> None:
        self._settings = settings
        self._training, self._device = settings.training, device
        self._set_threads(PipelineSettings())
        self.model = SplitModel(load_task(settings), self._training.seed, device)
        self.model.reset_optimizers(PipelineSettings(), None)  # It refuses an invalid optimizer early.
        self.shard_pool: ShardPool | None = None
        self.plan: RunPlan
        self.server_trainer: ServerTrainer
        self.client_updater: ClientUpdater
        self._built_values: BuiltValues
        self._value_log: ValueLog
        self._client_guard: ClientHalfGuard
        self._gradient_guard: ClientGradientGuard
        self._paired_window: Window | None = None
        """The last window of the server half, unless it had no staleness."""

    def initialize_state(
        self, pipeline: PipelineSettings, total_steps: int, initial_weights: bytes | None = None
    ) -> None:
        """Build the state of step 0, in a new `model`. Training begins with a `restore_state` of it."""
        self._set_threads(PipelineSettings())  # The followers have built their models with that count.
        values = None
        if initial_weights is not None:  # After a code change, the builders run without those weights.
            values = build_values(self.model, self._settings, pipeline, total_steps)
        self.model = replace_model(self.model, self._settings)
        if initial_weights is not None:
            self.model.load_initial_weights(initial_weights)
        self.model.reset_optimizers(pipeline, total_steps)
        self._built_values = hash_built_values(self.model, values)
        self._reset_client_updater(total_steps)

    def restore_state(self, state: EncodedState, plan: RunPlan) -> None:
        trees = decode_trees(state)
        self.plan, model, change = plan, self.model, plan.rate_change
        self._set_threads(plan.pipeline)
        has_new_schedulers = plan_schedulers(model, trees, self._settings, plan)
        replace_built_values(model, trees, self._settings, plan)
        model.prepare_restore(trees, plan.pipeline, plan.total_steps)
        self._built_values = trees.get("built_values") or hash_built_values(model)
        if change:
            replanned_steps = change.completed_steps if has_new_schedulers else None
            model.load_state(trees, plan.learning_rate_factor, replanned_steps, change.previous_factor)
        else:
            model.load_state(trees, plan.learning_rate_factor)
        self._value_log = model.task._value_log or ValueLog()
        self._value_log.start_recording()
        self._client_guard = ClientHalfGuard(
            model.client.model, model.client.optimizer, model.weights_codec, model.is_pipelined
        )
        self._gradient_guard = ClientGradientGuard(model.client.model, model.server.model)
        self.server_trainer = ServerTrainer(model, self._training, plan.layout, self._device, self.shard_pool)
        self._reset_client_updater(plan.total_steps)
        if tree := trees.get("client_update"):
            self.client_updater.load_state(tree)
        if change:
            self.client_updater.apply_rate_change(change)

    def train_server_half(
        self, window: Window, batches: WindowBatches
    ) -> Generator[None, None, TrainedWindow]:
        """Run the window's server-side steps, and yield between them."""
        return self._client_guard.isolate_steps(self._run_steps(window, batches), window.weights)

    def _run_steps(self, window: Window, batches: WindowBatches) -> Generator[None, None, TrainedWindow]:
        delay_windows = window.number - window.weights_version
        self.model.seed_private_generators(window.number)
        steps = self.server_trainer.run_steps(
            window.number, window.completed_steps, batches, self.client_updater.needs_loss_curvature
        )
        losses, loss_curvature, has_gradient = yield from steps
        self.model.schedule_client_update(window.number, len(losses))
        self._gradient_guard.check_gradients()
        if not self.server_trainer.follows_step_numbers:
            self.model.server.update_average(len(losses))
        position = WindowPosition(window.completed_steps, len(losses), delay_windows)
        self._paired_window = None if position.is_exact else window
        return TrainedWindow(
            window.number,
            position,
            statistics.fmean(losses),
            loss_curvature,
            has_gradient,
            self._value_log.take_sums(),
        )

    def update_client_half(
        self, window: TrainedWindow, gradients: Sequence[torch.Tensor | None] | None
    ) -> WindowSchedule | None:
        """Return the new schedule, or None if it is unchanged.

        `gradients` holds each parameter's mean over the window, or is None without a backward phase.
        """
        self._client_guard.begin_update()
        self._gradient_guard.check_gradients()
        with self.model.isolate_client_update(window.number):
            schedule = self.client_updater.apply_window(window, gradients)
        self._gradient_guard.clear_gradients()
        self._client_guard.record_update()
        self.model.client.update_average(window.position.step_count)
        return schedule

    def save_server_state(self, snapshot: Snapshot) -> None:
        """Add the server half, with the client-side weights on which its last window trained."""
        self.model.save_server_state(snapshot)
        snapshot.add_tree("built_values", self._built_values)
        if (window := self._paired_window) and window.weights is not None:
            self.model.save_paired_weights(snapshot, window.weights, window.weights_version)

    def save_client_state(self, snapshot: Snapshot) -> None:
        self.model.save_client_state(snapshot)
        snapshot.add_tree("client_update", self.client_updater.save_state())

    def encode_state(self) -> memoryview:
        """Call this only while both halves have finished the same windows."""
        snapshot = Snapshot()
        self.save_server_state(snapshot)
        self.save_client_state(snapshot)
        return memoryview(snapshot.encode_state())

    def _set_threads(self, pipeline: PipelineSettings) -> None:
        set_trainer_threads(pipeline.get_trainer_threads(self._training), self._device)

    def _reset_client_updater(self, total_steps: int) -> None:
        model = self.model
        self.client_updater = ClientUpdater(model.client, model.task.pipeline, total_steps, self._training)
        self._paired_window = None
