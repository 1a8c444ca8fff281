"""Refuses a command that would train the loaded Task although its files have changed since."""

import contextlib
from collections.abc import Iterator

from gpsl.errors import GpslError
from gpsl.ledger.commands import Build
from gpsl.ledger.run_state import RunState
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.messages.trainer_messages import Prepared
from gpsl.source_code import has_same_code


def check_task_files(
    request: api.OperatorRequest,
    run: RunState,
    prepared: Prepared,
    build: Build | None,
    environment: Environment,
) -> None:
    """Raise `GpslError` if `request` selects the code of `prepared`, and a file has changed since."""
    if not (build and _selects_loaded_code(request, run, build)):
        return
    for path in _iterate_changed_files(prepared, environment):
        raise GpslError(
            f"{path} has changed since the leader imported the Task, so the run would train the old "
            "code. To train the new code, restart every replica and client, and run `gpsl replicas "
            "accept-build --replica N`; to keep the old code, restore the file"
        )


def _iterate_changed_files(prepared: Prepared, environment: Environment) -> Iterator[str]:
    """Skip an unreadable file. The loaded Task needs none, and an outage is no edit."""
    for path, loaded_source in prepared.task_sources.items():
        with contextlib.suppress(OSError):
            if not has_same_code(environment.read_task_file(path), loaded_source):
                yield path
    for name, path in prepared.data_paths.items():
        digest = prepared.data_digests.get(name)  # A file that the Task writes has none.
        if digest and environment.hash_task_file(path).hex() not in ("", digest):
            yield path


def _selects_loaded_code(request: api.OperatorRequest, run: RunState, build: Build) -> bool:
    if isinstance(request, api.AcceptBuild):
        return request.build.task_digest == build.task_digest
    if run.is_stopped or (run.initialization and run.build and not build.has_same_code(run.build)):
        return False  # This replica does not train the run.
    match request:
        case api.ContinueRun() if run.is_paused or run.is_finished:  # Other limits import the Task again.
            training = run.settings.training
            limits = request.epochs or training.epochs, request.max_steps or training.max_steps
            return limits == (training.epochs, training.max_steps)
        case api.PauseRun():
            return run.is_paused and (request.step or 0) > run.step_count
    return isinstance(request, api.ResumeRun) and run.is_paused
