"""Trains a workload in one process, with the windows and the client-side update of an undisturbed cluster."""

import itertools
import math
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
import torch
from torch.utils._pytree import tree_map_only

from gpsl.client.engine import ClientEngine
from gpsl.coordinator.tuning import choose_pipeline_settings
from gpsl.errors import TaskError
from gpsl.model.loading import build_client_model, convert_task_errors, get_trainable_parameters, load_task
from gpsl.model.randomness import seed_generators
from gpsl.model.tensors import WeightsCodec
from gpsl.settings import PipelineSettings, RunSettings, WindowSchedule
from gpsl.simulation.synthetic import SyntheticTask, evaluate_accuracy
from gpsl.simulation.workload import Workload
from gpsl.simulation.workload_files import build_run_settings
from gpsl.trainer.client_update import ClientUpdater, WindowPosition
from gpsl.trainer.halves import SplitModel
from gpsl.trainer.sgemm import set_thread_count
from gpsl.tuning.costs import measure_tensor_sizes
from gpsl.tuning.pooled_data import Batch, PooledData
from gpsl.tuning.timing import WindowPlan, count_total_steps, plan_windows

CPU = torch.device("cpu")


class Rehearsal(msgspec.Struct, frozen=True):
    metrics: dict[str, float]
    windows: list[WindowPlan]
    last_schedule: WindowSchedule


def rehearse_run(
    workload: Workload, data_directories: Sequence[Path] = (), device: torch.device = CPU
) -> Rehearsal:
    settings, training = build_run_settings(workload), workload.training
    data = PooledData(workload, data_directories, ClientEngine(settings, device))
    set_thread_count(training.trainer_threads)
    total_steps = count_total_steps(workload)
    sizes = measure_tensor_sizes(settings, device, data.layout)
    pipeline = choose_pipeline_settings(training, total_steps, data.sample_counts, sizes)
    run = _LocalRun(settings, pipeline, total_steps, device)
    batches = data.iterate_training_batches()
    windows: list[WindowPlan] = []
    with convert_task_errors("training"):
        for window in plan_windows(workload, run.get_schedule, pipeline):
            run.train_window(len(windows), window, itertools.islice(batches, window.step_count))
            windows.append(window)
    with convert_task_errors("validation"):
        metrics = run.compute_metrics(data.iterate_validation_batches())
    return Rehearsal(metrics, windows, run.get_schedule(total_steps))


class _LocalRun:
    def __init__(
        self, settings: RunSettings, pipeline: PipelineSettings, total_steps: int, device: torch.device
    ) -> None:
        training = settings.training
        self._pipeline, self._device = pipeline, device
        self._model = model = SplitModel(load_task(settings), training.seed, device)
        model.reset_optimizers(pipeline, total_steps)
        self._updater = ClientUpdater(model.client, pipeline, total_steps, training.batch_size)
        self._updater.keep_initial_state(model)
        self._client_model = build_client_model(load_task(settings), training.seed, device)
        self._client_codec = WeightsCodec(self._client_model)
        self._versions = {0: model.encode_client_weights()}
        self._completed_steps = 0
        seed_generators(device, training.seed, "rehearsal")

    def get_schedule(self, completed_steps: int) -> WindowSchedule:
        frozen_schedule = WindowSchedule(self._pipeline.window_steps, self._pipeline.pipeline_depth, False)
        return self._updater.get_schedule(completed_steps) or frozen_schedule

    def train_window(self, index: int, window: WindowPlan, batches: Iterator[Batch]) -> None:
        server, delay_windows = self._model.server, index - window.weights_version
        if initial_state := self._updater.pop_restart_state(delay_windows):
            self._model.load_state(initial_state)
            self._model.shorten_schedules(self._completed_steps)
        self._versions = {
            key: value for key, value in self._versions.items() if key >= window.weights_version
        }
        self._client_codec.load_weights(self._versions[window.weights_version])
        self._client_model.zero_grad()
        loss_sum = 0.0
        for inputs, labels in map(self._copy_to_device, batches):
            with torch.set_grad_enabled(window.trains_client):
                activations = self._client_model(inputs)
            loss = self._model.task.compute_loss(server.model(activations.clone()), labels)
            loss_sum += loss.item()
            if not math.isfinite(loss_sum):
                raise TaskError(f"the loss is not finite after step {self._completed_steps}")
            if loss.requires_grad:
                loss.backward()
            if server.optimizer:
                server.optimizer.step()
                server.optimizer.zero_grad()
            server.advance_scheduler(1)
        gradients = [
            None if parameter.grad is None else parameter.grad.to_dense() / window.step_count
            for parameter in get_trainable_parameters(self._client_model)
        ]
        position = WindowPosition(self._completed_steps, window.step_count, delay_windows)
        self._updater.apply_window(
            position, gradients if window.trains_client else None, loss_sum / window.step_count
        )
        self._versions[index + 1] = self._model.encode_client_weights()
        if position.is_exact:  # Otherwise validation uses the weights on which the server half trained.
            self._client_codec.load_weights(self._versions[index + 1])
        self._completed_steps += window.step_count

    @torch.no_grad()
    def compute_metrics(self, batches: Iterator[Batch]) -> dict[str, float]:
        task, client_model, server_model = self._model.task, self._client_model, self._model.server.model
        if isinstance(task, SyntheticTask):
            return evaluate_accuracy(task, client_model.cpu(), server_model.cpu())
        model = torch.nn.Sequential(client_model, server_model).eval()
        parts = [(model(inputs).cpu(), labels.cpu()) for inputs, labels in map(self._copy_to_device, batches)]
        if not parts:
            return {}
        outputs, labels = (torch.cat(tensors) for tensors in zip(*parts, strict=True))
        metrics = {"loss": task.compute_loss(outputs, labels).item(), **task.compute_metrics(outputs, labels)}
        return {str(name): float(value) for name, value in metrics.items()}

    def _copy_to_device(self, batch: Batch) -> Any:
        return tree_map_only(torch.Tensor, lambda tensor: tensor.to(self._device), batch)
