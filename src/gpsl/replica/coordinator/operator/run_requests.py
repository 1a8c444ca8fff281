"""Turns the requests that start, queue, reopen or delete a run into proposals. Each may be repeated."""

import re

from msgspec.structs import replace

from gpsl.deployment.packages.signing import compute_package_id, get_latest_signing_time_ms
from gpsl.errors import GpslError
from gpsl.ledger import commands
from gpsl.ledger.metric_goal import MetricGoal
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.protocol.versions import select_client_version
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.messages.gateway_messages import StartRunWithBlobs
from gpsl.settings import RunSettings, derive_order_seed
from gpsl.training_hours import check_hours

MAX_QUEUED_RUNS = 100
"""Each holds its package and its initial weights on every replica."""


def starts_run_at_once(request: api.OperatorRequest, state: ClusterState) -> bool:
    return isinstance(request, api.StartRun) and not (request.is_queued or _is_known(request.run_id, state))


def is_repeated(request: api.ChangeRequest, state: ClusterState) -> bool:
    """Return whether `request` has already taken effect."""
    if isinstance(request, api.StartRun):
        return _is_known(request.run_id, state)
    return isinstance(request, api.IdentifiedRequest) and request.request_id in state.request_ids


def propose_start(request: api.StartRun, operator: str, proposer: Proposer) -> None:
    state = proposer.proposed
    if _is_known(request.run_id, state):
        return
    if (run := state.run) and not (run.is_finished or request.is_queued):
        raise GpslError(
            f"run {run.run_id.hex()} has not finished; `gpsl run stop` ends it, and --queue waits for it"
        )
    if request.is_queued and len(state.queued_runs) >= MAX_QUEUED_RUNS:
        raise GpslError(f"the queue has its limit of {MAX_QUEUED_RUNS} runs; `gpsl run delete` removes one")
    _check_signing_order(request, state)
    _check_run_name(request.settings.name, state)
    if metric := request.settings.training.early_stopping_metric:
        MetricGoal.parse(metric)
    check_hours(request.settings.cluster.training_hours, request.settings.cluster.time_zone)
    blobs = (request.weights, request.package) if isinstance(request, StartRunWithBlobs) else (None, None)
    weights_digest = blobs[0].digest if blobs[0] else None
    settings = _choose_sample_order(request, run is not None, weights_digest)
    settings = replace(settings, client_version=select_client_version(settings))
    start = commands.StartRun(
        request.run_id,
        settings,
        weights_digest,
        request.pause_step,
        suspends_training_run=settings.is_evaluation,
    )
    command = commands.QueueRun(start) if request.is_queued and run else start
    proposer.propose(command, list(filter(None, blobs)), operator)


def plan_reopening(request: api.ContinueRun, state: ClusterState) -> commands.ReopenRun:
    """Raise `GpslError` unless the suspended run can replace the current evaluation now."""
    run = state.suspended_run
    assert run and state.run
    if state.queued_runs or not state.run.is_finished:
        raise GpslError("the current evaluation and the queue must end first; `gpsl run wait` awaits them")
    if request.package:
        settings = replace(run.settings, package=request.package)
        if compute_package_id(settings) != compute_package_id(run.settings):
            raise GpslError("the signature is for another Task package than the run's")
        _check_signing_time(settings, state)
    return commands.ReopenRun(run.run_id, request.package)


def propose_signature(request: api.SignPackage, operator: str, proposer: Proposer) -> None:
    """`request` is for a queued run, or else for the current one."""
    state = proposer.proposed
    start = find_queued_run(request, state)
    run = start or state.run
    assert run
    signing = commands.SignPackage(
        request.package, start.run_id if start else b"", request_id=request.request_id
    )
    if compute_package_id(signing.update_settings(run.settings)) != compute_package_id(run.settings):
        raise GpslError("the signature is for another Task package than the run's")
    proposer.propose(signing, operator=operator)


def find_queued_run(request: api.RunRequest, state: ClusterState) -> commands.StartRun | None:
    return next((start for start in state.queued_runs if start.run_id.hex() == request.run_id), None)


def propose_deletion(request: api.DeleteRun, operator: str, proposer: Proposer) -> None:
    state, run_id = proposer.proposed, request.run_id
    run = next((run for run in (state.run, *state.past_runs) if run and run.run_id == run_id), None)
    if run_id in state.cancelled_run_ids or (run and run.is_deleted):
        return
    if not _is_known(run_id, state):
        raise GpslError(f"the cluster has no run {run_id.hex()}; see `gpsl run list`")
    if run and request.is_queued:
        raise GpslError(f"run {run_id.hex()} has started since this command began; see `gpsl run list`")
    if state.run and run is state.run and not state.run.is_finished:
        raise GpslError(f"run {run_id.hex()} has not ended; `gpsl run stop` ends it")
    proposer.propose(commands.DeleteRun(run_id), operator=operator)


def _is_known(run_id: bytes, state: ClusterState) -> bool:
    runs = (state.run, *state.past_runs, *state.queued_runs)
    return run_id in state.cancelled_run_ids or any(run and run.run_id == run_id for run in runs)


def _check_signing_order(request: api.StartRun, state: ClusterState) -> None:
    """A client refuses a Task package that was signed before one of an earlier run."""
    if request.settings.package is None:
        return
    if not request.is_queued and any(run.settings.package for run in state.queued_runs):
        raise GpslError("a queued run with a Task package must start first; --queue waits for it")
    _check_signing_time(request.settings, state)


def _check_signing_time(settings: RunSettings, state: ClusterState) -> None:
    assert settings.package
    runs = filter(None, (state.run, *state.past_runs, *state.queued_runs))
    if settings.package.signed_at_ms < get_latest_signing_time_ms(run.settings for run in runs):
        raise GpslError("another Task package has been signed since this one; repeat the command")


def _check_run_name(name: str | None, state: ClusterState) -> None:
    if name is None:
        return
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}", name) or re.fullmatch("[0-9a-fA-F]{32}", name):
        raise GpslError(
            "a run's name must have 1 to 64 ASCII letters, digits, '.', '_' or '-', start with a letter or "
            f"digit, and not have the form of a run id; got {name[:100]!r}"
        )
    kept_runs = [run for run in (state.run, *state.past_runs) if run and not run.is_deleted]
    for run in (*kept_runs, *state.queued_runs):
        if run.settings.name == name:
            raise GpslError(f"run {run.run_id.hex()} already has the name {name!r}; see `gpsl run list`")


def _choose_sample_order(request: api.StartRun, has_run: bool, weights_digest: bytes | None) -> RunSettings:
    """Without an explicit seed, give the run an order that no earlier run has had.

    Two runs with equal batches give two gradient sums that differ only in a changed sample, which reveals its
    input. A later run's order follows from its random id, so a repeated request gets the same one.
    `training.seed` stays: another `random_split` would validate on samples that an earlier run trained on.
    """
    settings, seed = request.settings, request.settings.training.sample_order_seed
    is_first = not (has_run or request.has_earlier_run)
    settings = replace(settings, has_first_run_order=is_first and seed is None)
    if seed is None and not is_first:
        seed = derive_order_seed(request.run_id)
    elif seed is None and weights_digest:  # Another cluster may have trained the weights with the same seed.
        seed = settings.training.seed ^ int.from_bytes(weights_digest[:6], "little")
    return replace(settings, training=replace(settings.training, sample_order_seed=seed))
