"""Keeps a run's checkpoints and their evaluations."""

from gpsl.ledger import commands
from gpsl.ledger.run_state import Effects, RunState, list_state_blobs
from gpsl.ledger.transitions.control import set_pause_step

VALIDATION_FAILURE_PREFIX = "its validation failed with "
"""Of `Departure.detail`."""


def expire_checkpoints(run: RunState, evaluated_step: int | None) -> list[bytes]:
    """Remove the checkpoints beyond `keep_checkpoints` but the best, and return their blobs."""
    kept_count = run.settings.training.keep_checkpoints or len(run.checkpoints)
    best_steps = () if evaluated_step is None else {evaluated_step, *run.best_checkpoints.list_steps()}
    expired = [
        checkpoint
        for checkpoint in run.checkpoints[:-kept_count]
        if checkpoint.step not in best_steps
        and not (run.early_stopping and run.early_stopping.may_be_best(checkpoint.step))
    ]
    run.checkpoints = [checkpoint for checkpoint in run.checkpoints if checkpoint not in expired]
    return list_state_blobs(expired)


def record_evaluation(run: RunState, command: commands.RecordEvaluation) -> Effects:
    released = run.list_result_blobs()
    run.evaluation, run.samples_digest = command, command.samples_digest
    run.is_stopped |= run.settings.is_evaluation
    run.validated_clients.update(result.client for result in command.clients)
    run.accepted_validation_failures.difference_update(result.client for result in command.clients)
    run.accepted_validation_failures.update(
        client
        for client, departure in run.departures.items()
        if departure.reason == "accepted" and departure.detail.startswith(VALIDATION_FAILURE_PREFIX)
    )
    if run.settings.training.keep_checkpoints:
        run.best_checkpoints.add_evaluation(command)
    if run.early_stopping and (error := run.early_stopping.add_evaluation(command)):
        set_pause_step(run, run.step_count, error)
    return Effects(released)


def record_build(run: RunState, command: commands.RecordBuild) -> Effects:
    build = command.build
    if run.early_stopping:
        run.early_stopping.record_build(build, run.build)
    has_new_code = bool(run.build and not build.has_same_code(run.build))
    run.best_checkpoints.has_new_code |= has_new_code
    run.build = build
    if has_new_code and command.discards_publication and run.publication and not run.initialization:
        digest, run.publication = run.publication.weights_digest, None
        return Effects((digest,))
    return Effects()
