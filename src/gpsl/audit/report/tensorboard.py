"""Writes a run's loss and validation history as TensorBoard event files."""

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
    times = {commit.completed_steps: commit.time for commit in history.commits}
    with contextlib.closing(FileWriter(str(run_directory), filename_suffix=EVENT_FILE_SUFFIX)) as writer:
        for tag, value, step in _iterate_scalars(history):
            # `add_scalar` would replace punctuation, and so merge the curves of `A&E` and `A+E`.
            scalar = summary.Summary.Value(tag=tag, simple_value=value)
            writer.add_summary(summary.Summary(value=[scalar]), step, times.get(step))
    return run_directory


def _iterate_scalars(history: History) -> Iterator[tuple[str, float, int]]:
    for commit in history.commits:
        yield "training/loss", commit.window.mean_loss, commit.completed_steps
    for evaluation in history.evaluations:
        for name, value in evaluation.metrics.items():
            yield f"validation/{name}", value, evaluation.step
        for entry in evaluation.clients:
            for name, value in entry.metrics.items():
                yield f"clients_{name}/{history.client_names[entry.client]}", value, evaluation.step
