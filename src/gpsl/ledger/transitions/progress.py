"""Initializes a run and commits its windows, each with a link of the hash chain."""

import hashlib

import numpy as np

from gpsl.ledger import commands
from gpsl.ledger.chain import decode_links, encode_link, extract_leaves
from gpsl.ledger.early_stopping import EarlyStopping
from gpsl.ledger.run_state import Effects, RunState, digest_samples, list_state_blobs
from gpsl.ledger.transitions.checkpoints import expire_checkpoints
from gpsl.ledger.transitions.control import extend_horizon
from gpsl.ledger.transitions.epochs import begin_pending_epoch
from gpsl.ledger.transitions.membership import confirm_returns
from gpsl.sampling.sampler import Selection
from gpsl.schedule.windows import fill_pipeline
from gpsl.settings import RateChange, WindowSchedule


def initialize_run(run: RunState, command: commands.InitializeRun, payload: bytes) -> Effects:
    assert run.initialization is None
    run.initialization, run.total_steps = command, command.total_steps
    run.early_stopping = EarlyStopping.from_settings(run.settings.training)
    run.weights_digests = [command.weights_digest]
    run.state_digest, run.state_parts = command.state_digest, command.state_parts
    _plan_windows(run, command.get_schedule())
    if run.learning_rate_factor != 1:  # That of the predecessor.
        run.rate_change = RateChange(0, run.total_steps, 1.0)
    released = () if command.pipeline.may_abandon_run else run.list_initial_blobs()
    released += (run.publication.weights_digest,) if run.publication else ()
    return Effects(released, _extend_chain(run, 0, payload))


def commit_window(run: RunState, command: commands.CommitWindow, payload: bytes) -> Effects:
    assert run.epoch and run.schedule and command.window == run.window_count
    sample_count = command.step_count * run.settings.training.batch_size
    if pending_epoch := run.pending_epoch:
        selection: Selection | None = run.select_boundary_samples(command)
        begin_pending_epoch(run)
    else:
        selection = run.select_next_samples(sample_count, command)
        assert selection, "a window commits only after its slots"
        run.epoch.sampler.commit_selection(selection, run.count_epoch_rows(command.planned_steps))
    assert selection and len(selection.clients) == sample_count, "every step has exactly B samples"
    assert digest_samples(selection) == command.samples_digest, "a window uses the logged slots"
    confirm_returns(run, selection)
    if command.row_checksum is None:
        clients, row_counts = np.unique(selection.clients, return_counts=True)
        for client, row_count in zip(clients.tolist(), row_counts.tolist(), strict=True):
            run.last_used_windows[client] = command.window, command.attempt
            run.used_row_counts[client] = run.used_row_counts.get(client, 0) + row_count
    elif not pending_epoch:  # A boundary step has positions of two epochs.
        _record_used_ranks(run, selection)

    is_checkpoint = run.passes_checkpoint(run.step_count + command.step_count)
    released = (
        [] if run.latest_checkpoint in run.checkpoints[-1:] else list_state_blobs([run.latest_checkpoint])
    )
    run.is_exact &= _is_window_exact(run, command.step_count)
    run.step_count += command.step_count
    run.window_count += 1
    if run.planned_windows[0].trains_client:
        run.last_trained_version = run.window_count
    run.has_stored_windows |= command.row_checksum is not None
    run.mean_loss, run.rate_change = command.mean_loss, None
    run.committed_gradient_exponents = run.gradient_exponents
    run.state_digest, run.state_parts = command.state_digest, command.state_parts
    run.weights_digests.append(command.weights_digest)
    del run.planned_windows[0], run.sealed_windows[:1]
    _plan_windows(run, command.schedule or run.schedule)
    extend_horizon(run, pending_epoch.extended_total_steps if pending_epoch else None)
    while len(run.weights_digests) > run.window_count + 1 - run.planned_windows[0].weights_version:
        released.append(run.weights_digests.pop(0))
    if is_checkpoint:
        run.checkpoints.append(run.latest_checkpoint)
        released += expire_checkpoints(run, command.evaluated_step)
    return Effects(tuple(released), _extend_chain(run, command.attempt, payload))


def _record_used_ranks(run: RunState, selection: Selection) -> None:
    """The head of an epoch raises a sample's position above its rank by at most `head_count`."""
    assert run.epoch
    positions = np.full(len(run.epoch.allocations), -1)
    positions[selection.clients] = selection.positions  # Any position of each client is a lower bound.
    for client, (position, allocation) in enumerate(
        zip(positions.tolist(), run.epoch.allocations, strict=True)
    ):
        if position >= 0 and allocation:
            run.last_used_ranks[client] = run.epoch.index, position - allocation.head_count


def _is_window_exact(run: RunState, step_count: int) -> bool:
    """Return whether the first planned window equals `step_count` steps of centralized training."""
    assert run.initialization
    plan = run.planned_windows[0]
    is_synchronous = plan.trains_client and step_count == 1 and plan.weights_version == run.window_count
    is_frozen = run.initialization.gradient_bytes == 0
    is_lossless = run.initialization.layout.is_lossless(has_gradients=not is_frozen)
    return is_lossless and not run.deferrals and (is_synchronous or is_frozen)


def _plan_windows(run: RunState, schedule: WindowSchedule) -> None:
    run.schedule = schedule
    fill_pipeline(run.planned_windows, schedule, run.window_count)


def _extend_chain(run: RunState, attempt: int, payload: bytes) -> bytes:
    entry_digest = hashlib.sha256(payload).digest()
    link = encode_link(run.chain_hash, run.step_count, attempt, run.weights_digests[-1], entry_digest)
    run.chain_hash = next(decode_links(link)).chain_hash
    for leaf in extract_leaves(run.link_count, link):
        run.chain_leaves += leaf
    run.link_count += 1
    return link
