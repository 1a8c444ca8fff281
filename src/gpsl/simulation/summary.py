"""Derives the figures of `summary.json` from the ledger."""

import hashlib
import itertools
from collections.abc import Sequence
from typing import Any

import msgspec

from gpsl.audit.replay.schedule_replay import ScheduleReplay
from gpsl.consensus.interface import Entry
from gpsl.ledger import commands
from gpsl.protocol.operator_messages import RunStatus
from gpsl.sampling.draws import SLOT_DTYPE
from gpsl.sampling.ranks import CHECKSUM_MODULUS
from gpsl.settings import TrainingSettings

SUMMARY_FORMAT_VERSION = 1
_DEPARTURE_KEYS = ("client", "reason", "step", "dropped_samples", "may_return", "detail")


def summarize_ledger(
    entries: Sequence[Entry], run: RunStatus, launched_at: float, finished_at: float | None
) -> dict[str, Any]:
    """Times and leader changes cover the steps since `launched_at`; everything else covers the whole run.

    The ledger has the times of proposals. A delayed commit delays a later proposal, except at the end, so
    `finished_at` is when the last commit was observed. The times include those of an abandoned predecessor.
    """
    names: dict[str, None] = {}
    windows: list[tuple[Entry, float, commands.CommitWindow]] = []
    events: list[dict[str, Any]] = []
    borrowed_by_epoch: dict[int, int] = {}
    evaluation: dict[str, Any] | None = None
    replay: ScheduleReplay | None = None
    training, has_grouped_commits, abandoned_count = TrainingSettings(), False, 0
    start_times: list[float] = []
    for entry in entries:
        if not entry.payload:
            continue
        record = commands.decode_record(entry.payload)
        if replay:
            replay.apply_command(record.command)
        match command := record.command:
            case commands.StartRun():
                training, abandoned_count = command.settings.training, len(windows)
                events, borrowed_by_epoch, evaluation = [], {}, None
                start_times.append(record.time)
                if command.predecessor:
                    events += _describe_departures(command.predecessor.membership[0])
            case commands.InitializeRun():
                replay, has_grouped_commits = ScheduleReplay(command), command.has_grouped_commits(training)
            case commands.RegisterClients():
                names.update(dict.fromkeys(name for name, _ in command.certificates))
            case commands.CommitWindow():
                windows.append((entry, record.time, command))
            case commands.OpenEpoch():
                borrowed_by_epoch[command.epoch] = len(command.head_slots) // SLOT_DTYPE.itemsize
            case commands.DepartClients():
                events += _describe_departures(command)
            case commands.DeferClients():
                step = command.invalidated_range.step
                events += [
                    {"event": "deferral", "client": client, "step": step} for client in command.clients
                ]
            case commands.ReadmitClient():
                events.append({"event": "return", "client": command.client, "step": command.step})
            case commands.DropSamples():
                fields = {
                    "client": command.client,
                    "step": command.step,
                    "dropped_samples": len(command.positions),
                }
                events.append({"event": "unreadable", **fields, "detail": command.detail})
            case commands.DiscardSealedWindows():
                events += [
                    {"event": "discard", "client": client, "step": command.step, "dropped_samples": len(rows)}
                    for client, rows in command.positions.items()
                ]
            case commands.RecordEvaluation():
                evaluation = {"step": command.step, "sample_count": command.sample_count, **command.metrics}
                if command.skipped_samples:
                    evaluation["skipped_samples"] = sum(command.skipped_samples.values())
                if command.error:
                    evaluation["error"] = command.error
    if finished_at:
        windows[-1] = windows[-1][0], finished_at, windows[-1][2]
    timed_windows = [window for window in windows if window[1] >= launched_at] or windows
    windows = windows[abandoned_count:]
    roster = list(names)
    assert replay and run.epoch is not None
    return {
        "format_version": SUMMARY_FORMAT_VERSION,
        "run_id": run.run_id,
        "committed_steps": run.committed_steps,
        "abandoned_steps": run.predecessor.committed_steps if run.predecessor else 0,
        "predecessor": msgspec.to_builtins(run.predecessor),
        **_measure_times(timed_windows, entries, launched_at, windows[0][0].index),
        "run_seconds": timed_windows[-1][1] - max(start_times[0], launched_at),
        "max_staleness_steps": replay.max_staleness_steps,
        "client_training_fraction": replay.client_training_fraction,
        **msgspec.structs.asdict(replay.pipeline),
        "schedules": [{"step": step, **msgspec.structs.asdict(new)} for step, new in replay.changes],
        "dropped_samples": run.dropped_samples,
        "epoch_losses": msgspec.to_builtins(run.epoch_losses),
        "borrowed_samples": borrowed_by_epoch.get(training.epochs, 0) if run.epoch >= training.epochs else 0,
        "borrowed_samples_by_epoch": [borrowed_by_epoch.get(epoch + 1, 0) for epoch in range(run.epoch)],
        "membership_events": [event | {"client": roster[event["client"]]} for event in events],
        "skipped_backward_windows": sorted(replay.skipped_backward_windows),
        "batches_digest": _hash_batches([window for _, _, window in windows], has_grouped_commits),
        "final_loss": run.mean_loss,
        "validation": evaluation,
    }


def _hash_batches(windows: Sequence[commands.CommitWindow], has_grouped_commits: bool) -> str:
    """The ends of groups depend on timing, and the sum of their row checksums does not."""
    parts = [window.samples_digest for window in windows]
    if has_grouped_commits:
        parts = [(sum(window.row_checksum or 0 for window in windows) % CHECKSUM_MODULUS).to_bytes(8)]
    return hashlib.sha256(b"".join(parts)).hexdigest()


def _describe_departures(command: commands.DepartClients) -> list[dict[str, Any]]:
    return [
        {"event": "departure", **{key: getattr(departure, key) for key in _DEPARTURE_KEYS}}
        for departure in command.departures
    ]


def _measure_times(
    windows: list[tuple[Entry, float, commands.CommitWindow]],
    entries: Sequence[Entry],
    launched_at: float,
    first_kept_index: int,
) -> dict[str, Any]:
    """The steps before the entry `first_kept_index` were abandoned, so they count only as time."""
    step_count = sum(window.step_count for entry, _, window in windows if entry.index >= first_kept_index)
    first_entry, _, first_window = windows[0]
    train_seconds = windows[-1][1] - first_window.requested_at
    gaps = [
        (later[1] - earlier[1], later[0].term != earlier[0].term)
        for earlier, later in itertools.pairwise(windows)
    ]
    return {
        "startup_seconds": max(0.0, first_window.requested_at - launched_at),
        "train_seconds": train_seconds,
        "steps_per_second": step_count / train_seconds,
        "max_commit_gap_seconds": max((gap for gap, _ in gaps), default=0.0),
        "failover_gap_seconds": [gap for gap, is_failover in gaps if is_failover],
        "leader_changes": len({entry.term for entry in entries[first_entry.index - 1 :]}) - 1,
    }
