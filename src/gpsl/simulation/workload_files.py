"""Reads a workload file and the clients' data directories. torch is imported only to run the Task."""

from collections.abc import Sized
from pathlib import Path
from typing import cast

from gpsl.errors import ConfigurationError
from gpsl.settings import SYNTHETIC_TASK, RunSettings, load_toml
from gpsl.simulation.workload import PartialWorkload, Workload
from gpsl.working_directory import RestoringDirectory


def list_data_directories(data_dir: Path) -> list[Path]:
    try:
        paths = sorted(
            path for path in data_dir.resolve().iterdir() if path.is_dir() and not path.name.startswith(".")
        )
    except OSError as error:
        raise ConfigurationError(f"cannot read --data-dir {data_dir}: {error.strerror}") from error
    if not paths:
        raise ConfigurationError(f"--data-dir {data_dir} has no subdirectories; expected one for each client")
    return paths


def load_workload(path: Path, overrides: list[str], data_directories: list[Path] | None) -> Workload:
    """If `[population]` has no sample counts, take them from the datasets in `data_directories`."""

    partial = load_toml(path, PartialWorkload, overrides)
    if partial.population.keys().isdisjoint(("sample_counts", "total_samples")):
        if not data_directories:
            raise ConfigurationError(
                f"{path}: [population] needs sample_counts, or both clients and total_samples; "
                "alternatively, pass --data-dir to count the samples of each subdirectory"
            )
        _check_client_count(data_directories, partial.population.get("clients", len(data_directories)))
        overrides = [*overrides, f"population.sample_counts={_count_samples(partial, data_directories)}"]
    workload = load_toml(path, Workload, overrides)
    if data_directories:
        _check_client_count(data_directories, workload.population.client_count)
    return workload


def _check_client_count(data_directories: list[Path], client_count: object) -> None:
    if len(data_directories) != client_count:
        raise ConfigurationError(
            f"--data-dir {data_directories[0].parent} has {len(data_directories)} subdirectories "
            f"for {client_count!r} clients"
        )


def _count_samples(settings: RunSettings, data_directories: list[Path]) -> list[int]:
    from gpsl.client.shared_task import ClientScope, SharedTask
    from gpsl.model.loading import convert_task_errors, load_task
    from gpsl.model.task import ClientContext

    if settings.training.task == SYNTHETIC_TASK:
        raise ConfigurationError("the synthetic task does not read --data-dir; set training.task")
    task, counts = load_task(settings), []
    with (shared_task := SharedTask()).suspend_clients():
        shared_task.add_task(task)
    for index, directory in enumerate(data_directories):
        with (
            convert_task_errors(f"load_dataset for {directory}"),
            ClientScope(shared_task, RestoringDirectory()),
        ):
            counts.append(len(cast(Sized, task.load_dataset(ClientContext(str(index), 0, directory)))))
    shared_task.end_turn()
    return counts


def build_run_settings(workload: Workload) -> RunSettings:
    """Return the settings of the workload's run. The synthetic task also needs the population."""
    from gpsl.model.loading import import_task_class
    from gpsl.simulation.synthetic import SyntheticTask, build_task_config

    is_synthetic = issubclass(import_task_class(workload.training.task), SyntheticTask)
    task_config = build_task_config(workload) if is_synthetic else {}
    return RunSettings(
        workload.training,
        workload.cluster,
        task_config | workload.task,
        has_independent_seeds=True,
        has_stable_split=True,
        has_sample_seeds=True,
    )
