"""Measures a Task's tensor sizes and computation times with the client's and the trainer's own code."""

import contextlib
import itertools
import math
import statistics
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple, cast

import msgspec
import numpy as np
import torch
from msgspec import UNSET
from msgspec.structs import replace

from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.fingerprints import compute_fingerprints
from gpsl.client.datasets.sample_ids import DatasetListing
from gpsl.client.datasets.sample_loader import SampleLoader
from gpsl.client.passes.engine import ClientEngine
from gpsl.client.task_scope import TaskScopeProxy
from gpsl.errors import DataError, TaskError
from gpsl.ledger.layout import Layout
from gpsl.model.loading import convert_task_errors, select_device
from gpsl.model.tensors import encode_tensor
from gpsl.planning.pooled_data import list_client_contexts
from gpsl.planning.readable_rows import select_probe_rows
from gpsl.planning.timing import Costs
from gpsl.replica.trainer.local_trainer import LocalTrainer, WindowCosts
from gpsl.sampling.draws import Array
from gpsl.schedule.memory import TensorSizes
from gpsl.schedule.threads import choose_trainer_threads
from gpsl.settings import PipelineSettings
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import Workload
from gpsl.simulation.workload_files import build_run_settings
from gpsl.transport.compression import measure_compressed_bytes
from gpsl.working_directory import RestoringDirectory

MEASUREMENT_S = 0.4
MAX_MEASUREMENT_S = 1.0
MIN_CALL_COUNT = 5
MAX_WINDOW_STEPS = 256
MAX_WINDOW_BYTES = 2**30
MIN_REDUCED_BATCH_SIZE = 32
REDUCED_BATCH_VALUES = 2**21
MIN_SCALED_STEP_S = 1.0
MIN_STEP_TO_SNAPSHOT_RATIO = 4
"""A snapshot takes about as long as the optimizer, whose part of a step does not scale with the batch."""
TOTAL_STEPS = 10**6
REQUEST_S = 40e-6
COMMIT_S = 0.002
CLIENT_SYNC_S = 0.0006
STATE_BYTES_PER_S = 600e6
"""These four are the same for every Task; see journal/decisions/timing-model.md."""


class _ClientDevice(msgspec.Struct, frozen=True, kw_only=True):
    client_device: str = "cpu"


class CostRequest(_ClientDevice, frozen=True):
    workload: Workload
    data_directories: list[str]
    device: str
    """The trainer's."""
    leader_mbit_s: float
    step_s: float | None
    """Replaces the measured time of a server-side step."""


class Measurement(msgspec.Struct, frozen=True):
    costs: Costs
    sizes: TensorSizes
    local_step_s: float = 0.0
    """The server-side step on this machine, which a request may replace in `costs`."""
    has_validation: bool = False
    thread_count: int = 1
    """The trainer's."""


class _Batch(NamedTuple):
    activations: bytes
    labels: bytes
    weight_gradient: memoryview


class _FirstStep(NamedTuple):
    trainer: LocalTrainer
    pipeline: PipelineSettings
    sizes: TensorSizes
    batch: _Batch
    distinct_row_count: int
    load_s: float
    forward_s: float
    backward_s: float


def open_dataset(
    request: CostRequest, epoch: int = 0, checks_task: bool = True
) -> tuple[ClientEngine, SampleLoader]:
    """Load the dataset of the largest client that has readable samples."""
    workload = request.workload
    engine = ClientEngine(build_run_settings(workload), select_device(request.client_device))
    engine.is_model_checked = not checks_task
    sample_counts = build_population(workload.population, workload.training.seed).sample_counts
    directories = list(map(Path, request.data_directories))
    contexts = list_client_contexts(sample_counts, directories)
    for index, context in sorted(enumerate(contexts), key=lambda item: -(item[1].sample_count or 0)):
        directory = RestoringDirectory()
        with convert_task_errors("load_dataset"), directory:
            loader = SampleLoader(DatasetSource(engine, context, index).load_training_dataset(epoch), engine)
        if loader.layout:
            return engine, cast(SampleLoader, TaskScopeProxy(loader, directory))
    raise DataError("no client has a readable sample")


def measure_task(request: CostRequest) -> Measurement:
    return measure_costs(request, *open_dataset(request))


def check_task(request: CostRequest) -> bool:
    """Raise the error with which a client or the trainer would refuse the Task, or else return True."""
    engine, loader = open_dataset(request)
    with contextlib.suppress(TaskError):  # The Task may need its own batch size.
        if reduced_size := _choose_reduced_size(request, engine, loader):
            return bool(_train_first_step(request, engine, loader, reduced_size, checks_task=True))
    return bool(_train_first_step(request, engine, loader, engine.training.batch_size, checks_task=True))


def measure_costs(
    request: CostRequest, engine: ClientEngine, loader: SampleLoader, checks_task: bool = True
) -> Measurement:
    """On a CPU, a step of seconds is timed on a part of the batch and scaled."""
    batch_size = engine.training.batch_size
    if reduced_size := _choose_reduced_size(request, engine, loader):
        with contextlib.suppress(TaskError):  # The Task may need its own batch size.
            measurement = _measure_batch(request, engine, loader, reduced_size, checks_task)
            fixed_s = measurement.costs.snapshot_s * batch_size / reduced_size
            min_step_s = max(MIN_SCALED_STEP_S, MIN_STEP_TO_SNAPSHOT_RATIO * fixed_s)
            if request.step_s is not None or measurement.local_step_s > min_step_s:
                return measurement
    return _measure_batch(request, engine, loader, batch_size, checks_task)


def _choose_reduced_size(request: CostRequest, engine: ClientEngine, loader: SampleLoader) -> int | None:
    """Return the part of the batch to try first, or None if the whole batch is small enough."""
    assert loader.layout
    value_count = math.prod(loader.layout.activation.shape)
    size = max(MIN_REDUCED_BATCH_SIZE, REDUCED_BATCH_VALUES // max(1, value_count))
    size -= size % MIN_REDUCED_BATCH_SIZE  # Threads divide the rows evenly.
    if request.step_s is None:
        size *= 2  # This halves the error from the step's fixed cost.
    return (
        size
        if select_device(request.device).type == "cpu" and 2 * size < engine.training.batch_size
        else None
    )


def _train_first_step(
    request: CostRequest, engine: ClientEngine, loader: SampleLoader, batch_size: int, checks_task: bool
) -> _FirstStep:
    """Measure the client, and take the step that also allocates the optimizer's state."""
    settings = build_run_settings(request.workload)
    settings = replace(
        settings, training=replace(settings.training, batch_size=batch_size, trainer_shards=UNSET)
    )
    assert loader.layout
    layout = loader.layout
    trainer = LocalTrainer(settings, None, TOTAL_STEPS, layout, select_device(request.device), checks_task)
    sizes = trainer.prepared.get_tensor_sizes(layout)
    thread_count = choose_trainer_threads(engine.training.batch_size, sizes)
    pipeline = PipelineSettings(automatic_trainer_threads=thread_count)
    trainer.begin_run(pipeline, TOTAL_STEPS)
    torch.set_num_threads(settings.training.client_threads)
    with convert_task_errors("running the client model"):
        distinct_rows = select_probe_rows(loader, min(batch_size, loader.chunk_size))
        batch, load_s, forward_s, backward_s = _measure_client(
            engine, loader, distinct_rows, layout, trainer.initialized.weights.content, batch_size
        )
    torch.set_num_threads(pipeline.get_trainer_threads(settings.training))
    trainer.train_window(*batch, 1)
    return _FirstStep(trainer, pipeline, sizes, batch, len(distinct_rows), load_s, forward_s, backward_s)


def _measure_batch(
    request: CostRequest, engine: ClientEngine, loader: SampleLoader, batch_size: int, checks_task: bool
) -> Measurement:
    """Train with `batch_size`, and scale the step's time to the workload's batch size."""
    first_step = _train_first_step(request, engine, loader, batch_size, checks_task)
    trainer, pipeline, sizes, batch, row_count, load_s, forward_s, backward_s = first_step
    training, full_size = engine.training, engine.training.batch_size
    exact = _measure_windows(trainer, batch, 1)
    exact_state_bytes = trainer.state_bytes
    step_limit = min(
        MAX_WINDOW_STEPS, MAX_WINDOW_BYTES // len(batch.activations), MEASUREMENT_S / exact.step_s
    )
    client_update = training.client_update or "integrated"
    trainer.begin_run(
        replace(pipeline, window_steps=MAX_WINDOW_STEPS, client_update=client_update), TOTAL_STEPS
    )
    trainer.train_window(*batch, 1)
    stale = _measure_windows(trainer, batch, max(1, int(step_limit)))
    step_s = stale.step_s * full_size / batch_size
    network = request.workload.network
    count_bytes = measure_compressed_bytes if network.bandwidth_mbit_s or network.uplinks_mbit_s else len

    def count_row_bytes(*batches: bytes) -> int:
        """The rows after the first `row_count` repeat them, and would compress too well."""
        payload = b"".join(rows[: len(rows) // batch_size * row_count] for rows in batches)
        return count_bytes(payload) // row_count

    costs = Costs(
        step_s=step_s if request.step_s is None else request.step_s,
        window_s=exact.window_s,
        stale_update_s=max(0.0, stale.window_s - exact.window_s),
        snapshot_s=exact.snapshot_s,
        commit_s=COMMIT_S,
        disk_s_per_byte=1 / STATE_BYTES_PER_S,
        request_s=REQUEST_S,
        leader_s_per_byte=8e-6 / request.leader_mbit_s,
        client_forward_s=forward_s,
        client_backward_s=backward_s,
        client_load_s=load_s,
        client_sync_s=CLIENT_SYNC_S,
        activation_bytes=count_row_bytes(batch.activations, batch.labels),
        stored_row_bytes=sizes.sample_bytes,
        activation_gradient_bytes=count_row_bytes(trainer.activation_gradients),
        weight_bytes=count_bytes(trainer.initialized.weights.content),
        weight_gradient_bytes=trainer.gradient_format.encoded_bytes,
        state_bytes=exact_state_bytes,
        stale_state_bytes=trainer.state_bytes - exact_state_bytes,
        early_state_bytes=trainer.early_state_bytes,
    )
    thread_count = pipeline.get_trainer_threads(training)
    return Measurement(costs, sizes, step_s, trainer.prepared.has_validation, thread_count)


def _measure_windows(trainer: LocalTrainer, batch: _Batch, step_count: int) -> WindowCosts:
    samples: list[WindowCosts] = []
    _measure_median_s(lambda: samples.append(trainer.train_window(*batch, step_count)))
    return WindowCosts(*np.median(samples, axis=0).tolist())


def _measure_client(
    engine: ClientEngine,
    loader: SampleLoader,
    distinct_rows: Array,
    layout: Layout,
    weights: memoryview,
    batch_size: int,
) -> tuple[_Batch, float, float, float]:
    """Return one step's rows, and the seconds that a sample's load, forward and backward phases take."""
    key = (0, 0, 0)
    rows = np.resize(distinct_rows, min(batch_size, loader.chunk_size))
    listing = DatasetListing(loader, engine.task.get_sample_ids(loader.dataset), None)
    loader.load_rows(rows, "probe")
    is_loaded_twice = len(listing.content_rows) and loader.has_drawn("probe")

    load_times_s: list[float] = []

    def run_forward() -> tuple[Any, torch.Tensor, memoryview]:
        started_at = time.perf_counter()
        inputs, labels = loader.load_checked_rows(rows, "probe")
        load_times_s.append(time.perf_counter() - started_at)
        if is_loaded_twice:  # The client verifies the content id of an augmented sample.
            compute_fingerprints(loader, rows)
        return inputs, labels, engine.run_forward(weights, inputs, key)

    inputs, labels, activations = run_forward()
    gradients = memoryview(bytes(len(rows) * layout.activation_gradient.row_bytes))
    weight_gradient = engine.run_backward(weights, inputs, key, gradients, layout)
    forward_s = _measure_median_s(run_forward)
    backward_s = _measure_median_s(lambda: engine.run_backward(weights, inputs, key, gradients, layout))

    def fill_batch(data: memoryview) -> bytes:
        return np.resize(np.frombuffer(data, np.uint8), len(data) // len(rows) * batch_size).tobytes()

    batch = _Batch(
        fill_batch(activations),
        fill_batch(encode_tensor(labels)),
        encode_tensor(1e-3 * torch.randn(weight_gradient.shape)),
    )
    return (
        batch,
        statistics.median(load_times_s[1:]) / len(rows),
        forward_s / len(rows),
        backward_s / len(rows),
    )


def _measure_median_s(function: Callable[[], object]) -> float:
    """The first calls fault in their memory, so the median needs MIN_CALL_COUNT, unless they take long."""
    times_s = [time.perf_counter()]
    while times_s[-1] - times_s[0] < (MEASUREMENT_S if len(times_s) > MIN_CALL_COUNT else MAX_MEASUREMENT_S):
        function()
        times_s.append(time.perf_counter())
    return statistics.median(end - start for start, end in itertools.pairwise(times_s))
