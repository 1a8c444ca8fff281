"""Writes a run's loss, logged values and validation history as TensorBoard event files."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from gpsl.audit.replay.history import History
from gpsl.errors import ConfigurationError

EVENT_FILE_SUFFIX = ".gpsl"


def write_event_files(history: History, directory: Path) -> Path:
    """Replace the run's events in its own subdirectory of `directory`, and return that."""
    try:
        from tensorboardX import FileWriter, summary
    except ImportError as error:
        raise ConfigurationError("--tensorboard needs tensorboardX; install `gpsl[tensorboard]`") from error
    run_directory = directory.absolute() / history.run_id.hex()
    run_directory.mkdir(parents=True, exist_ok=True)
    for path in run_directory.glob(f"events.out.tfevents.*{EVENT_FILE_SUFFIX}"):
        path.unlink()
    with contextlib.closing(FileWriter(str(run_directory), filename_suffix=EVENT_FILE_SUFFIX)) as writer:
        for tag, value, step, time in _iterate_scalars(history):
            # `add_scalar` would replace punctuation, and so merge the curves of `A&E` and `A+E`.
            scalar = summary.Summary.Value(tag=tag, simple_value=value)
            writer.add_summary(summary.Summary(value=[scalar]), step, time)
    return run_directory


def _iterate_scalars(history: History) -> Iterator[tuple[str, float, int, float | None]]:
    """Yield the tag, the value, the step and the time of that step's commit."""
    for commits in history.commits.iterate_chunks():
        for loss, step, time in commits[["mean_loss", "completed_steps", "time"]].tolist():
            yield "training/loss", loss, step, time
    for name, records in history.logged_values.items():
        for chunk in records.iterate_chunks():
            yield from ((f"logged/{name}", value, step, time) for value, step, time in chunk.tolist())
    steps, times = map(history.commits.read_field, ("completed_steps", "time"))
    for evaluation in history.evaluations:
        time = next(iter(times[steps == evaluation.step].tolist()), None)
        for name, value in evaluation.metrics.items():
            yield f"validation/{name}", value, evaluation.step, time
        for entry in evaluation.clients:
            for name, value in entry.metrics.items():
                yield f"clients_{name}/{history.client_names[entry.client]}", value, evaluation.step, time
