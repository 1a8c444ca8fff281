"""Trains a workload in one process, with the engine, the windows and the batches of an undisturbed cluster.

One client model computes each whole batch. So the result differs from a cluster's only in the order of the
sums, and in the random numbers of the client model and the datasets.
"""

import logging
from collections.abc import Callable, Generator, Iterator, Sequence
from pathlib import Path
from typing import cast

import msgspec
import torch
from torch.utils._pytree import tree_map_only

from gpsl.client.passes.engine import ClientEngine
from gpsl.client.policy import ClientPolicy
from gpsl.errors import DataError, DivergenceError
from gpsl.ledger.commands import RecordEvaluation
from gpsl.ledger.early_stopping import EarlyStopping
from gpsl.ledger.layout import Layout, RowType
from gpsl.ledger.metric_goal import MetricGoal
from gpsl.model.export import read_state_dicts
from gpsl.model.loading import (
    build_client_model,
    build_server_model,
    convert_task_errors,
    get_trainable_parameters,
    load_task,
)
from gpsl.model.precision import run_client_model
from gpsl.model.quantization import dequantize_rows, quantize_rows
from gpsl.model.tensors import WeightsCodec, encode_tensor, get_torch_dtype
from gpsl.planning.pooled_data import PooledData
from gpsl.planning.readable_rows import Batch
from gpsl.replica.messages.trainer_messages import RunPlan
from gpsl.replica.trainer.engine import TrainingEngine, Window
from gpsl.replica.trainer.evaluation.evaluator import Evaluator
from gpsl.replica.trainer.model_description import describe_model
from gpsl.replica.trainer.step.row_transfers import RowSource
from gpsl.replica.trainer.step.server_step import WindowBatches
from gpsl.replica.trainer.step.trained_window import TrainedWindow
from gpsl.schedule.limits import choose_pipeline_settings
from gpsl.schedule.windows import MAX_TOTAL_STEPS, WindowPlan, plan_windows
from gpsl.settings import RunSettings, WindowSchedule
from gpsl.simulation.synthetic import SyntheticTask, evaluate_accuracy
from gpsl.simulation.workload import Workload
from gpsl.simulation.workload_files import build_run_settings

logger = logging.getLogger(__name__)

CPU = torch.device("cpu")


class LocalRunResult(msgspec.Struct, frozen=True):
    metrics: dict[str, float]
    windows: list[WindowPlan]
    last_schedule: WindowSchedule
    abandoned_windows: list[WindowPlan] = []
    """The windows of the abandoned run that this one replaced, if any."""


def train_local_run(
    workload: Workload,
    data_directories: Sequence[Path] = (),
    device: torch.device = CPU,
    report_progress: Callable[[float], None] = lambda _: None,
) -> LocalRunResult:
    """`report_progress` receives the completed share of the steps."""
    run = LocalRun(workload, data_directories, device)
    with convert_task_errors("training"):
        windows, completed_steps = [], 0
        for window in run.train_windows():
            windows.append(window)
            completed_steps += window.step_count
            report_progress(min(1.0, completed_steps / run.engine.plan.total_steps))
    if run.is_abandoned:
        run.engine.model.state.reset_values()
        successor = msgspec.structs.replace(workload, training=workload.derive_successor().training)
        local_run = train_local_run(successor, data_directories, device, report_progress)
        return msgspec.structs.replace(local_run, abandoned_windows=windows)
    with convert_task_errors("validation"):
        metrics = run.compute_metrics()
    return LocalRunResult(metrics, windows, run.get_schedule(run.engine.plan.total_steps))


def limit_threads(workload: Workload) -> Workload:
    """A rehearsal has one thread by default, because parallel rehearsals use the cores more efficiently."""
    training = msgspec.structs.replace(
        workload.training, trainer_threads=workload.training.trainer_threads or 1
    )
    return msgspec.structs.replace(workload, training=training)


class LocalRun:
    def __init__(
        self, workload: Workload, data_directories: Sequence[Path] = (), device: torch.device = CPU
    ) -> None:
        self.is_abandoned = False
        self._workload, self._device = workload, device
        self._settings = settings = build_run_settings(limit_threads(workload))
        self._client_engine = ClientEngine(settings, device)
        self._client_engine.loader_process_count = ClientPolicy().count_loader_processes()
        self._data = data = PooledData(workload, data_directories, self._client_engine)
        self.engine = engine = TrainingEngine(settings, device)
        total_steps = workload.length.total_steps
        sizes = describe_model(engine.model).get_tensor_sizes(data.layout)
        pipeline = choose_pipeline_settings(settings.training, total_steps, data.sample_counts, sizes)
        engine.initialize_state(pipeline, total_steps)
        engine.restore_state(engine.encode_state(), RunPlan(pipeline, total_steps, data.layout))
        self._evaluator = Evaluator(settings, engine.model, device)

    def get_schedule(self, completed_steps: int) -> WindowSchedule:
        pipeline = self.engine.plan.pipeline
        frozen_schedule = WindowSchedule(pipeline.window_steps, pipeline.pipeline_depth, False)
        return self.engine.client_updater.get_schedule(completed_steps) or frozen_schedule

    def train_windows(self) -> Iterator[WindowPlan]:
        """Yield each window after its client-side update, until the run ends, stops early or is abandoned."""
        early_stopping = EarlyStopping.from_settings(self._settings.training)
        interval = self._settings.training.checkpoint_interval_steps
        engine, data = self.engine, self._data
        client = _PooledClient(self._settings, data.layout, data.iterate_training_batches(), self._device)
        versions, completed_steps = {0: engine.model.encode_client_weights()}, 0
        length = self._workload.length._replace(
            total_steps=self._settings.training.max_steps or MAX_TOTAL_STEPS
        )
        for index, plan in enumerate(
            plan_windows(length, self.get_schedule, engine.plan.pipeline, data.iterate_pool_sizes())
        ):
            versions = {key: value for key, value in versions.items() if key >= plan.weights_version}
            weights = memoryview(versions[plan.weights_version])
            client.begin_window(weights, plan.trains_client)
            steps = engine.train_server_half(
                Window(index, completed_steps, plan.weights_version, weights),
                WindowBatches(plan.step_count, client, client.read_labels, plan.trains_client),
            )
            try:
                trained = _run_to_completion(steps)
                gradients = client.compute_mean_gradients(plan.step_count) if plan.trains_client else None
                schedule = engine.update_client_half(trained, gradients)
                self.is_abandoned = bool(schedule and schedule.abandons_run)
            except DivergenceError:
                if not engine.client_updater.is_provisional:
                    raise
                self.is_abandoned = True
            if self.is_abandoned:
                return
            versions[index + 1] = engine.model.encode_client_weights()
            completed_steps += plan.step_count
            yield plan
            if early_stopping and completed_steps % interval < plan.step_count:
                early_stopping.add_evaluation(
                    self._evaluate_checkpoint(completed_steps, early_stopping.metric)
                )
                if early_stopping.is_triggered:
                    return

    def compute_metrics(self) -> dict[str, float]:
        """Return the metrics of a simulation's summary, or else those of a cluster's last validation."""
        task, state = load_task(self._settings), self.engine.encode_state()
        if isinstance(task, SyntheticTask):
            models = [build_model(task, 0, CPU) for build_model in (build_client_model, build_server_model)]
            for model, state_dict in zip(models, read_state_dicts(state), strict=True):
                model.load_state_dict(state_dict)
            return evaluate_accuracy(task, *models)
        return self._run_validation(state)

    def _evaluate_checkpoint(self, step: int, metric: str) -> RecordEvaluation:
        state = self.engine.encode_state()
        with convert_task_errors("validation"):
            metrics = self._run_validation(state)
        non_finite_names = list({MetricGoal.parse(metric).name} - metrics.keys())
        return RecordEvaluation(step, 0, metrics, [], [], non_finite_metrics=non_finite_names, is_ranked=True)

    def _run_validation(self, state: bytes | memoryview) -> dict[str, float]:
        """Omit the clients whose samples a cluster would refuse."""
        evaluator, layout = self._evaluator, self._data.layout
        weights, _ = evaluator.load_state(state, layout)
        client_layouts: dict[int, Layout] = {}
        group_indices: dict[Layout, int] = {}
        for client, client_layout, (inputs, labels) in self._data.iterate_validation_batches():
            client_layouts[client] = client_layout
            if layout.accepts_validation_layout(client_layout):
                group = group_indices.setdefault(client_layout, len(group_indices))
                activations = self._client_engine.run_validation(weights, inputs)
                evaluator.add_rows(group, activations, encode_tensor(labels), client_layout.label)
        label = layout.select_validation_label(x.label for x in client_layouts.values() if x in group_indices)
        expected = msgspec.structs.replace(layout, label=label)
        for client, client_layout in client_layouts.items():
            if client_layout.label != label or not expected.accepts_validation_layout(client_layout):
                detail = (
                    f"the validation samples of client {client} have {client_layout}, expected {expected}"
                )
                if not group_indices:
                    raise DataError(detail)
                logger.warning("%s, so the metrics omit them", detail)
        return evaluator.compute_metrics([group_indices.get(expected, 0)])[1]


class _PooledClient(RowSource):
    """Runs the passes of all clients, one step at a time, and rounds their rows as the wire format does."""

    def __init__(
        self, settings: RunSettings, layout: Layout, batches: Iterator[Batch], device: torch.device
    ) -> None:
        self._layout, self._batches, self._device = layout, batches, device
        self._training = settings.training
        self._model = build_client_model(load_task(settings), settings.training.seed, device)
        self._parameters = get_trainable_parameters(self._model)
        self._codec = WeightsCodec(self._model)
        self._has_backward_phase = False
        self._outputs: torch.Tensor
        self._labels: torch.Tensor

    def begin_window(self, weights: memoryview, has_backward_phase: bool) -> None:
        self._codec.load_weights(weights)
        self._has_backward_phase = has_backward_phase
        for parameter in self._parameters:
            parameter.grad = None

    def read_activations(self, step: int) -> torch.Tensor:
        batch = next(self._batches)
        if self._device != CPU:
            batch = tree_map_only(torch.Tensor, lambda tensor: tensor.to(self._device), batch)
        inputs, self._labels = batch
        with torch.set_grad_enabled(self._has_backward_phase):
            self._outputs = run_client_model(self._model, inputs, self._training, self._device)
        return _round_rows(self._outputs.detach(), self._layout.activation)

    def read_labels(self, step: int) -> torch.Tensor:
        return self._labels

    def write_gradients(self, step: int, rows: torch.Tensor) -> None:
        if self._outputs.requires_grad:
            rounded_rows = _round_rows(rows, self._layout.activation_gradient)
            self._outputs.backward(rounded_rows.to(self._outputs.dtype))

    def compute_mean_gradients(self, step_count: int) -> list[torch.Tensor | None]:
        gradients = (parameter.grad for parameter in self._parameters)
        return [None if gradient is None else gradient.to_dense() / step_count for gradient in gradients]


def _round_rows(rows: torch.Tensor, row_type: RowType) -> torch.Tensor:
    if row_type.is_quantized:
        return dequantize_rows(quantize_rows(rows, row_type), row_type)
    return rows.to(get_torch_dtype(row_type.dtype))


def _run_to_completion(steps: Generator[None, None, TrainedWindow]) -> TrainedWindow:
    try:
        while True:
            next(steps)
    except StopIteration as stop:
        return cast(TrainedWindow, stop.value)
