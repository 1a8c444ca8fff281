"""Trains with a trial whose verdict is recorded instead of applied, and appends it to `results.jsonl`.

    python -m experiments.trial_verdict.record_trial OUTPUT_DIRECTORY PROCESS_COUNT JOB...

A job is `MODE:TASK:SEED[:OVERRIDE...]`. `TASK` is a random Task's index or a workload's path. The modes are
`verdict` (stop there), `screen` (stop early if only a limit other than the last drift is exceeded), `full`
and `exact`. The suffix `_late` updates the basis after the step, as 0.6.0 did. `::` is a colon in a value.
One client pass covers many steps, which is about twice as fast as a rehearsal.
See journal/bugs/trial-abandons-the-reference.md.
"""

# ruff: noqa: E402

import itertools
import json
import multiprocessing
import sys
import time
import warnings
from pathlib import Path

from gpsl.replica.trainer.cpu.sgemm import load_native_sgemm

load_native_sgemm()

import numpy as np
import torch

from benchmarks.accuracy.random_tasks import RandomTask, draw_recipe
from gpsl.model.loading import build_client_model, load_task
from gpsl.model.tensors import WeightsCodec, encode_tensor
from gpsl.planning.local_run import CPU, LocalRun, _run_to_completion
from gpsl.replica.trainer.engine import Window
from gpsl.replica.trainer.stale_update import updater
from gpsl.sampling import iterate_batches
from gpsl.schedule.automatic.trial import Trial
from gpsl.schedule.windows import plan_windows
from gpsl.simulation.samples import INPUT_SIZE
from gpsl.simulation.workload_files import load_workload

CHUNK_ROWS = 4096


def load_job_workload(task_name, overrides):
    if not task_name.isdecimal():
        return load_workload(Path(task_name), overrides, None)
    recipe = draw_recipe(int(task_name))
    sizes = [
        f"task.index={task_name}",
        f"training.batch_size={recipe.batch_size}",
        f"population.total_samples={recipe.step_count * recipe.batch_size}",
    ]
    return load_workload(Path("benchmarks/accuracy/random.toml"), sizes + overrides, None)


def iterate_rows(run, task):
    """Yield blocks of inputs and labels without the loader's checks. Only the synthetic task is sampled."""
    training = run._settings.training
    if isinstance(task, RandomTask):
        for start in itertools.count(0, CHUNK_ROWS):
            yield task.generate_samples(training.seed, np.arange(start, start + CHUNK_ROWS))
    draws = iterate_batches(run._data.row_counts, training.batch_size, sys.maxsize, training.get_order_seed())
    while True:
        clients, indices, _ = map(np.concatenate, zip(*itertools.islice(draws, 1024), strict=True))
        inputs, labels = np.empty((len(clients), INPUT_SIZE), np.float32), np.empty(len(clients), np.int64)
        order = np.argsort(clients.astype(np.uint16), kind="stable")
        for rows in np.split(order, np.flatnonzero(np.diff(clients[order])) + 1):
            inputs[rows], labels[rows] = task.generator.generate_samples(int(clients[rows[0]]), indices[rows])
        yield torch.from_numpy(inputs), torch.from_numpy(labels)


def iterate_training_batches(run):
    batch_size = run._settings.training.batch_size
    for inputs, labels in iterate_rows(run, load_task(run._settings)):
        yield from zip(inputs.split(batch_size), labels.split(batch_size), strict=True)


def train_exactly(run, total_steps):
    """Run a plain PyTorch loop on the run's models and batches."""
    model, task = run.engine.model, load_task(run._settings)
    network = torch.nn.Sequential(model.client.model, model.server.model)
    optimizer = task.build_optimizer(network.parameters())
    optimizer.param_groups[0]["fused"] = isinstance(optimizer, torch.optim.Adam)
    scheduler = task.build_scheduler(optimizer, total_steps)
    for _, (inputs, labels) in zip(range(total_steps), iterate_training_batches(run), strict=False):
        optimizer.zero_grad()
        task.compute_loss(network(inputs), labels).backward()
        optimizer.step()
        scheduler.step()


def iterate_windows(run, length):
    """Train like `LocalRun.train_windows`. Yield whether each window has abandoned the run."""
    engine, batches = run.engine, iterate_training_batches(run)
    client = build_client_model(load_task(run._settings), run._settings.training.seed, CPU)
    codec, versions, completed_steps = WeightsCodec(client), [engine.model.encode_client_weights()], 0
    for index, plan in enumerate(plan_windows(length, run.get_schedule, engine.plan.pipeline)):
        weights = memoryview(versions[plan.weights_version])
        codec.load_weights(weights)
        client.zero_grad()
        inputs, labels = map(torch.cat, zip(*(next(batches) for _ in range(plan.step_count)), strict=True))
        outputs = [client(chunk) for chunk in inputs.split(CHUNK_ROWS)]
        rows = torch.cat(outputs).detach()
        row_gradients = torch.empty_like(rows)
        window_batches = engine.server_trainer.decode_batches(
            encode_tensor(rows),
            encode_tensor(labels),
            (lambda _: None) if plan.trains_client else None,
            row_gradients.view(torch.uint8).view(-1).numpy().data,
        )
        window = Window(index, completed_steps, plan.weights_version, weights)
        trained, gradients = _run_to_completion(engine.train_server_half(window, window_batches)), None
        if plan.trains_client:
            torch.autograd.backward(outputs, row_gradients.split(CHUNK_ROWS))
            gradients = [parameter.grad / plan.step_count for parameter in client.parameters()]
        schedule = engine.update_client_half(trained, gradients)
        versions.append(engine.model.encode_client_weights())
        completed_steps += plan.step_count
        yield bool(schedule and schedule.abandons_run)


def record_trial(run, length, mode):
    """Return the segments' measurements and failures, and whether the run finished."""
    segments, failures, finish_segment = [], {}, Trial.finish_segment

    def record_segment(trial, measured):
        segments.append([trial.segment, *(round(value, 5) for value in measured)])
        if failure := finish_segment(trial, measured):
            failures[trial.segment] = failure
            trial.segment += 1

    Trial.finish_segment = record_segment
    for is_abandoned in iterate_windows(run, length):
        has_verdict = bool(segments) and segments[-1][0] == 0
        has_other_failure = any(index < 0 or "drift" not in text for index, text in failures.items())
        if is_abandoned or (mode == "verdict" and has_verdict) or (mode == "screen" and has_other_failure):
            return segments, failures, False
    return segments, failures, True


def run_job(output_directory, job):
    mode, task_name, seed, *overrides = job.replace("::", "\0").split(":")
    overrides = [f"training.seed={seed}", *(text.replace("\0", ":") for text in overrides)]
    result = {"job": job}
    if mode.endswith("_late"):
        mode = mode.removesuffix("_late")
        updater.TRIAL_SETTINGS = updater.TRIAL_SETTINGS._replace(updates_basis_first=False)
    try:
        workload = load_job_workload(task_name, overrides)
        run, is_finished = LocalRun(workload), mode == "exact"
        if mode == "exact":
            train_exactly(run, workload.length.total_steps)
        elif run.engine.plan.pipeline.trial:
            result["segments"], result["failures"], is_finished = record_trial(run, workload.length, mode)
        if is_finished:
            result["metrics"] = run.compute_metrics()
    except Exception as error:
        result["error"] = repr(error)
    with (output_directory / "results.jsonl").open("a") as results:
        results.write(json.dumps(result | {"cpu_s": round(time.process_time())}) + "\n")


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    torch.optim.Adam([torch.zeros(1)])  # The first optimizer imports much of torch.
    with multiprocessing.Pool(int(sys.argv[2]), maxtasksperchild=1) as pool:
        pool.starmap(run_job, [(Path(sys.argv[1]), job) for job in sys.argv[3:]], chunksize=1)
