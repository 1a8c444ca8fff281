"""Replays a run's ledger by the sampling rules, and checks everything that needs no client's records."""

import hashlib
import struct

import numpy as np

from gpsl.audit.checks.admission_check import is_missed_count_plausible
from gpsl.audit.checks.strata import Strata
from gpsl.audit.replay.deferral_totals import MAX_TOTAL_FRACTION
from gpsl.audit.replay.epoch_replay import CLIENT_DTYPE, UINT32, Array, EpochReplay, ReplayError
from gpsl.audit.replay.history import COMMIT_DTYPE, LOGGED_VALUE_DTYPE, History, LoggedCommand, RunLog
from gpsl.audit.replay.schedule_replay import ScheduleReplay
from gpsl.audit.result import Drop, DropKind, Findings, format_names
from gpsl.audit.spill import SpillArray
from gpsl.ledger import commands
from gpsl.ledger.early_stopping import EarlyStopping

MAX_RETURN_FRACTION = 0.01
MAX_DEFERRAL_FRACTION = 0.05


def replay_run(log: RunLog, findings: Findings) -> History:
    replay = _RunReplay(log, findings)
    try:
        for logged in log.iterate_commands():
            replay.apply_command(logged)
        replay.finish_run(log.successor)
    except ReplayError as error:
        step_count = replay.history.step_count
        findings.add_violation(error.promise, f"after step {step_count}, {error}")
        findings.add_missing_evidence(f"the ledger cannot be replayed after step {step_count}")
    return replay.history


class _RunReplay:
    def __init__(self, log: RunLog, findings: Findings) -> None:
        self.history = History(log.start.run_id, log.start.settings, log.client_names)
        self._chain_hash = log.start.run_id
        self._findings = findings
        self._strata = Strata(self.history)
        self._pending_windows: list[tuple[LoggedCommand, commands.CommitWindow]] = []
        self._pending_epoch: commands.OpenEpoch | None = None
        self._expected_members = set(log.initial_clients)
        self._departed_clients: set[int] = set()
        self._early_stopping = EarlyStopping.from_settings(log.start.settings.training)
        self.history.predecessor = predecessor = log.start.predecessor
        self._max_sample_counts = dict(predecessor.max_sample_counts) if predecessor else {}
        self._last_known_counts: dict[int, int | None] = {}
        self._has_unreadable_heads = self._has_unrepeated_draws = False

    def apply_command(self, logged: LoggedCommand) -> None:
        command = logged.command
        if isinstance(command, commands.CommitWindow):
            self._add_window(logged, command)
            return
        if isinstance(command, commands.SealWindow | commands.UnsealWindows):
            return
        self._replay_pending_windows()
        if self.history.schedule:
            self.history.schedule.apply_command(command)
        match command:
            case commands.InitializeRun():
                if self.history.initialization:
                    raise ReplayError("P3", "the run is initialized a second time")
                self.history.initialization, self.history.schedule = command, ScheduleReplay(command)
                self._append_link(0, command.weights_digest, logged.digest)
            case commands.PublishWeights():
                self.history.published_digests.add(command.weights_digest)
            case commands.RecordHoldings():
                for client, sample_count in command.sample_counts.items():
                    self._update_max_sample_counts(client, sample_count)
            case commands.OpenEpoch():
                self._open_epoch(command)
            case commands.ReopenEpoch():
                self._reopen_epoch(command)
            case commands.VoidOpening():
                self._pending_epoch, self._has_unreadable_heads = None, True
                self._add_drop("unreadable", command.client, 0, "head redrawn", command.detail)
            case commands.DrawBlock():
                self._append_block(command)
            case commands.DepartClients():
                for departure in command.departures:
                    self._depart_client(departure, command.invalidated_range)
            case commands.DeferClients():
                for client in command.clients:
                    self._defer_client(client, command.invalidated_range)
            case commands.AdmitClient():
                self._admit_client(command)
            case commands.DropMissedSamples():
                self._drop_missed_samples(command)
            case commands.ReadmitClient():
                self._readmit_client(command)
            case commands.DropSamples():
                self._begin_change(command.client, command.step)
                sample_count = self._get_epoch().drop_positions(
                    command.client, command.positions, command.is_substituted
                )
                self._add_drop("unreadable", command.client, sample_count, detail=command.detail)
            case commands.DiscardSealedWindows():
                epoch = self._get_epoch()
                epoch.is_tail_discarded = self._pending_epoch is not None
                for client, positions in command.positions.items():
                    self._begin_change(client, command.step)
                    sample_count = epoch.drop_positions(client, positions, True)
                    epoch.discarded_counts[client] += sample_count
                    self._add_drop("discard", client, sample_count, "sealed window")
            case commands.AcceptLoss():
                for client in sorted(command.missing_sample_counts | command.unreadable_counts):
                    self._add_drop("acceptance", client, 0, "loss of samples")
            case commands.AcceptInputs():
                for client in command.clients:
                    self._add_drop("acceptance", client, 0, "inputs above max_input_ratio")
            case commands.RevokeClient():
                self._expected_members.discard(command.client)
            case commands.RestoreRevocations():
                self._expected_members.difference_update(command.revoked_clients)
            case commands.RecordBuild():
                if self._early_stopping and self.history.builds:
                    self._early_stopping.record_build(command.build, self.history.builds[-1].build)
                self.history.builds.append(command)
            case commands.RecordActivity():
                self.history.leads += [command.lead] if command.lead else []
                commands.add_activities(self.history.activities, command.activities.items())
            case commands.StopRun():
                self.history.is_stopped = True
            case commands.RecordEvaluation():
                self.history.evaluations.append(command)
                self.history.is_stopped |= self.history.settings.is_evaluation
                if self._early_stopping:
                    self._early_stopping.add_evaluation(command)
            case commands.ChangeSettings():
                self.history.settings = command.update_settings(self.history.settings)
                self._findings.add_note(
                    "P4", f"after step {self.history.step_count}, an operator set {command}"
                )
            case commands.ContinueRun():
                self.history.settings = command.update_settings(self.history.settings)
                self.history.continuations.append((self.history.step_count, command))
                if self._early_stopping:
                    self._early_stopping.restart_count(self.history.step_count)

    def finish_run(self, successor: commands.StartRun | commands.ReopenRun | None) -> None:
        self._replay_pending_windows()
        history, training = self.history, self.history.settings.training
        history.is_finished = history.step_count == training.max_steps
        history.is_finished |= self._early_stopping is not None and self._early_stopping.is_triggered
        if names := [
            history.client_names[client] for client, count in self._max_sample_counts.items() if not count
        ]:
            self._findings.add_note("P4", f"no training sample was ever reported by {format_names(names)}")
        is_exhausted = False
        if history.epochs:
            epoch = history.epochs[-1]
            epoch.is_closed = not epoch.remaining.any()
            is_exhausted = epoch.index + epoch.is_closed >= training.epochs
            history.is_finished |= is_exhausted and (
                epoch.is_tail_discarded or epoch.pool_size >= training.batch_size
            )
        history.is_stopped &= not history.is_finished  # A stop after the end only bars a continuation.
        history.is_finished |= history.is_stopped
        if isinstance(successor, commands.StartRun) and successor.predecessor:
            history.abandonment, history.is_finished = successor.predecessor.run, True
        if successor and not (history.is_finished or is_exhausted):
            self._findings.add_violation("P4", "another run starts, but this one neither ended nor stopped")

    def _get_epoch(self) -> EpochReplay:
        if not self.history.epochs:
            raise ReplayError("P2", "the ledger uses an epoch before one is open")
        return self.history.epochs[-1]

    def _append_block(self, command: commands.DrawBlock) -> None:
        epoch, slots = self._get_epoch(), np.frombuffer(command.slots, CLIENT_DTYPE)
        if command.epoch != epoch.index:
            raise ReplayError("P4", f"a block of epoch {command.epoch} is drawn outside that epoch")
        expected_slots = epoch.repeat_block_draw(self.history.settings.training.get_order_seed())
        epoch.append_block(command.block, slots)
        if np.array_equal(slots, expected_slots):
            return
        versions = {record.build.libraries.get("numpy") for record in self.history.builds}
        if versions == {np.__version__}:
            self._findings.add_violation(
                "P5", f"block {command.block} of epoch {epoch.index} is not the draw that the seed determines"
            )
        elif versions and not self._has_unrepeated_draws:
            self._has_unrepeated_draws = True
            self._findings.add_note(
                "P5",
                f"NumPy {np.__version__} does not repeat the logged draws, and the leaders may have had "
                "another version; only the statistics test them",
            )

    def _add_window(self, logged: LoggedCommand, window: commands.CommitWindow) -> None:
        """Defer `window`, so that consecutive windows share the array operations."""
        expected_index = len(self.history.commits) + len(self._pending_windows)
        if window.window != expected_index or window.step_count < 1 or not self.history.initialization:
            self._replay_pending_windows()
            raise ReplayError(
                "P3",
                f"ledger entry {logged.log_index} commits window {window.window} with "
                f"{window.step_count} steps, expected window {expected_index} of an initialized run",
            )
        if self._pending_epoch is None:
            self._pending_windows.append((logged, window))
            if len(self._pending_windows) == 1 and self._get_epoch().needs_window_bounds:
                self._replay_pending_windows(is_revisable=True)
                self._check_deferrals()
            return
        if window.step_count != 1:
            raise ReplayError("P1", f"the boundary window has {window.step_count} steps")
        tail_count = int(self._get_epoch().remaining.sum())
        tail = self._take_samples(tail_count, 0, window)
        head = self._begin_epoch(self._pending_epoch)
        self._commit_window(logged, window, False, *map(np.concatenate, zip(tail, head, strict=True)))

    def _replay_pending_windows(self, is_revisable: bool = False) -> None:
        windows, self._pending_windows = self._pending_windows, []
        if not windows:
            return
        batch_size, (_, first) = self.history.batch_size, windows[0]
        clients, positions = self._take_samples(
            sum(window.step_count for _, window in windows) * batch_size,
            first.planned_steps,
            first,
        )
        stop = 0
        for logged, window in windows:
            start, stop = stop, stop + window.step_count * batch_size
            self._commit_window(logged, window, is_revisable, clients[start:stop], positions[start:stop])

    def _commit_window(
        self,
        logged: LoggedCommand,
        window: commands.CommitWindow,
        is_revisable: bool,
        clients: Array,
        positions: Array,
    ) -> None:
        if hashlib.sha256(clients.tobytes() + positions.tobytes()).digest() != window.samples_digest:
            self._findings.add_violation(
                "P4", f"window {window.window} commits other samples than the logged draws name"
            )
        history = self.history
        history.step_count += window.step_count
        commit = (
            history.step_count,
            window.attempt,
            logged.term,
            logged.time,
            window.requested_at,
            window.mean_loss,
            is_revisable,
            window.row_checksum is not None,
            window.row_checksum or 0,
            window.first_checksum_offset,
        )
        history.commits.append_items(np.array(commit, COMMIT_DTYPE))
        for name, value in window.logged_values.items():
            if name not in history.logged_values:
                history.logged_values[name] = SpillArray(LOGGED_VALUE_DTYPE)
            record = value, history.step_count, logged.time
            history.logged_values[name].append_items(np.array(record, LOGGED_VALUE_DTYPE))
        assert history.schedule
        history.schedule.apply_command(window)
        self._append_link(window.attempt, window.weights_digest, logged.digest)

    def _append_link(self, attempt: int, weights_digest: bytes, entry_digest: bytes) -> None:
        history = self.history
        body = struct.pack("<QQ32s32s", history.step_count, attempt, weights_digest, entry_digest)
        self._chain_hash = hashlib.sha256(self._chain_hash + body).digest()
        history.chain.append_items(body + self._chain_hash)

    def _take_samples(
        self, sample_count: int, planned_steps: int, window: commands.CommitWindow
    ) -> tuple[Array, Array]:
        planned_rows = self._count_epoch_rows(planned_steps)
        return self._strata.take_samples(self._get_epoch(), sample_count, planned_rows, window)

    def _open_epoch(self, pending_epoch: commands.OpenEpoch) -> None:
        history = self.history
        if self._pending_epoch or pending_epoch.epoch != len(history.epochs):
            raise ReplayError("P2", f"epoch {pending_epoch.epoch} opens out of order")
        head = np.frombuffer(pending_epoch.head_slots, CLIENT_DTYPE)
        tail_count = int(self._get_epoch().remaining.sum()) if history.epochs else 0
        if tail_count > -len(head) % history.batch_size:
            message = (
                f"epoch {pending_epoch.epoch - 1} closes with {tail_count - -len(head) % history.batch_size} "
                "samples that are neither used nor dropped on record"
            )
            self._findings.add_violation("P2", f"after step {history.step_count}, {message}")
            raise ReplayError("P4", message)
        if len(head) != -tail_count % history.batch_size:
            raise ReplayError("P1", f"the boundary step has {tail_count} tail and {len(head)} head samples")
        head_counts = [allocation.head_count if allocation else 0 for allocation in pending_epoch.allocations]
        if (
            len(pending_epoch.allocations) > len(history.client_names)
            or np.bincount(head, minlength=len(head_counts)).tolist() != head_counts
        ):
            raise ReplayError("P1", f"the shares of epoch {pending_epoch.epoch} do not match its head slots")
        self._pending_epoch = pending_epoch
        for client, allocation in enumerate(pending_epoch.allocations):
            self._update_max_sample_counts(client, allocation.sample_count if allocation else None)
        if len(head) == 0:
            self._begin_epoch(pending_epoch)

    def _begin_epoch(self, pending_epoch: commands.OpenEpoch) -> tuple[Array, Array]:
        """Return the clients and the positions of the head."""
        history = self.history
        if history.epochs:
            history.epochs[-1].is_closed = True
            self._strata.close_epoch(history.epochs[-1])
        epoch = EpochReplay(pending_epoch.epoch, pending_epoch.allocations, len(history.client_names))
        epoch.first_row = self._strata.row_count
        history.epochs.append(epoch)
        self._set_members(epoch, set(commands.get_sample_counts(pending_epoch.allocations)))
        head_pool = self._count_head_pool(pending_epoch)
        if (epoch.head_counts > head_pool).any():
            self._findings.add_violation(
                "P1", f"the head of epoch {epoch.index} exceeds the eligible samples"
            )
        if self._has_unreadable_heads:
            # The ledger has neither the readable pool nor the skipped slots, so the head is not tested.
            head_pool = epoch.head_counts
        head = epoch.take_head(np.frombuffer(pending_epoch.head_slots, CLIENT_DTYPE))
        self._strata.append_slots(head, head_pool)
        return head.clients, head.positions

    def _count_head_pool(self, pending_epoch: commands.OpenEpoch) -> Array:
        counts = [a.sample_count - len(set(a.excluded)) if a else 0 for a in pending_epoch.allocations]
        return np.pad(np.array(counts, np.int64), (0, len(self.history.client_names) - len(counts)))

    def _reopen_epoch(self, command: commands.ReopenEpoch) -> None:
        previous, sample_counts = self._get_epoch(), commands.get_sample_counts(command.allocations)
        epoch = self.history.epochs[-1] = previous.reopen_epoch(
            command.merge_allocations(previous.allocations)
        )
        for client, sample_count in sample_counts.items():
            self._update_max_sample_counts(client, sample_count)
        self._set_members(epoch, set(sample_counts))
        for client in self._departed_clients:
            epoch.depart_client(client, 0)

    def _set_members(self, epoch: EpochReplay, members: set[int]) -> None:
        if absent := sorted(self._expected_members - members - self._departed_clients):
            names = format_names([self.history.client_names[client] for client in absent])
            self._findings.add_violation("P4", f"epoch {epoch.index} omits {names} without a departure")
        for client in sorted(self._departed_clients & members):
            self._add_drop("return", client, 0, "new epoch")
        self._departed_clients -= members
        epoch.absent_clients = sorted(self._departed_clients)
        max_sample_counts = {
            c: n for c, n in self._last_known_counts.items() if n is not None
        } | self._max_sample_counts
        epoch.max_sample_counts = np.array(
            [max_sample_counts.get(c, 0) for c in range(len(epoch.registered))], np.int64
        )
        epoch.unknown_clients = self._departed_clients - max_sample_counts.keys()
        self._expected_members, self._pending_epoch = members, None
        self._strata.replace_pool()

    def _update_max_sample_counts(self, client: int, sample_count: int | None) -> None:
        if sample_count is not None:
            self._max_sample_counts[client] = max(sample_count, self._max_sample_counts.get(client, 0))

    def _begin_change(self, client: int, step: int) -> str:
        """Check a membership change, which voids a pending opening. Return the client's name."""
        self._pending_epoch = None
        return self._check_change(client, step)

    def _check_change(self, client: int, step: int) -> str:
        if client not in range(len(self.history.client_names)):
            raise ReplayError("P4", f"the ledger names the unregistered client {client}")
        name = self.history.client_names[client]
        if step != self.history.step_count:
            self._findings.add_violation(
                "P4", f"a change of client {name!r} states step {step}, but follows {self.history.step_count}"
            )
        return name

    def _depart_client(
        self, departure: commands.Departure, invalidated_range: commands.InvalidatedWindowRange
    ) -> None:
        if (
            self._pending_epoch
            and departure.reason in commands.TIMEOUT_REASONS
            and not self._has_unreadable_heads
        ):
            head = np.frombuffer(self._pending_epoch.head_slots, CLIENT_DTYPE)
            self._strata.add_voided_head(head, self._count_head_pool(self._pending_epoch))
        name = self._begin_change(departure.client, departure.step)
        sample_count = 0
        if self.history.epochs:
            planned_rows = self._withdraw_client(departure.client, invalidated_range)
            sample_count = self._get_epoch().depart_client(departure.client, planned_rows)
        if sample_count != departure.dropped_samples:
            self._findings.add_violation(
                "P4",
                f"the departure of client {name!r} after step {departure.step} records "
                f"{departure.dropped_samples} dropped samples, but drops {sample_count}",
            )
        self._departed_clients.add(departure.client)
        self.history.deferrals.end_deferral(departure.client, departure.step)
        self._update_max_sample_counts(departure.client, departure.sample_count)
        self._last_known_counts[departure.client] = departure.last_known_count
        self._strata.has_new_pool = True
        self._add_drop("departure", departure.client, sample_count, departure.reason, departure.detail)

    def _defer_client(self, client: int, invalidated_range: commands.InvalidatedWindowRange) -> None:
        name, epoch = self._begin_change(client, invalidated_range.step), self._get_epoch()
        if not (epoch.is_present[client] and epoch.remaining[client]):
            raise ReplayError("P4", f"client {name!r} is deferred, but has no sample in the pool")
        epoch.remove_client(client, self._withdraw_client(client, invalidated_range))
        epoch.deferral_steps[client], self._strata.has_new_pool = invalidated_range.step, True
        epoch.deferral_totals.begin_deferral(client, int(epoch.used.sum()), int(epoch.remaining.sum()))
        self._add_drop("deferral", client, 0)
        self.history.deferrals.begin_deferral(client, invalidated_range.step)

    def _withdraw_client(self, client: int, invalidated_range: commands.InvalidatedWindowRange) -> int:
        """Return the epoch's rows in which the client's slots are holes."""
        if self._get_epoch().is_present[client]:
            self._strata.prepare_removal(self._get_epoch())
            self.history.invalidated_ranges.setdefault(client, []).append(invalidated_range)
        return self._count_epoch_rows(invalidated_range.planned_steps)

    def _count_epoch_rows(self, planned_steps: int) -> int:
        row_count = (planned_steps - self.history.step_count) * self.history.batch_size
        return planned_steps and int(self._get_epoch().used.sum()) + row_count

    def _check_deferrals(self) -> None:
        history, epoch = self.history, self._get_epoch()
        for client, step in epoch.deferral_steps.items():
            step_count = history.step_count - step
            if (
                step_count * history.batch_size > MAX_DEFERRAL_FRACTION * epoch.registered.sum()
                or epoch.skipped[client] > MAX_RETURN_FRACTION * epoch.sequence_length
            ):
                self._findings.add_violation(
                    "P4",
                    f"step {history.step_count} exceeds the limits of the deferral of client "
                    f"{history.client_names[client]!r}: {step_count} steps, {epoch.skipped[client]} slots",
                )
            self._check_deferral_total(client, int(epoch.used.sum()))

    def _check_deferral_total(self, client: int, stop_row: int) -> None:
        if (total := self._get_epoch().deferral_totals.get_total(client, stop_row)) > MAX_TOTAL_FRACTION:
            self._findings.add_violation(
                "P4",
                f"after step {self.history.step_count}, the deferrals of client "
                f"{self.history.client_names[client]!r} add up to {total:.1%}, over {MAX_TOTAL_FRACTION:.0%}",
            )

    def _check_share(self, command: commands.ReadmitClient, planned_rows: int) -> None:
        """The kept rows count as a deferral, and so do the slots that a departed client gets back."""
        client, epoch = command.client, self._get_epoch()
        totals, first_row = epoch.deferral_totals, int(epoch.used.sum())
        totals.begin_deferral(client, first_row, int(epoch.remaining.sum()))
        is_departed = client not in epoch.deferral_steps
        missed_fraction = epoch.get_missed_fraction(client) if is_departed and command.limits_share else 0.0
        totals.add_fraction(client, missed_fraction)
        exempt_rows = totals.kept_rows if is_departed and not command.limits_share else 0
        if missed_fraction or planned_rows > exempt_rows:
            self._check_deferral_total(client, max(first_row, planned_rows))
        totals.end_deferral(client, max(first_row, planned_rows))
        totals.kept_rows = max(totals.kept_rows, planned_rows)

    def _check_departed_client(self, client: int, step: int) -> str:
        """Check an entry that prepares a return and changes no row. Return the client's name."""
        name = self._check_change(client, step)
        if client not in self._departed_clients:
            raise ReplayError("P4", f"client {name!r} prepares a return, but has not departed")
        return name

    def _admit_client(self, command: commands.AdmitClient) -> None:
        client, offsets = command.client, np.frombuffer(command.offsets, UINT32)
        name, epoch = self._check_departed_client(client, command.step), self._get_epoch()
        sample_count, later_count = command.allocation.sample_count, epoch.sequence_length
        missed_count, passed_count = sample_count - len(offsets), epoch.passed_slot_count
        self._update_max_sample_counts(client, sample_count)
        epoch.add_absent_member(client, command.allocation, offsets, self._max_sample_counts[client])
        if not is_missed_count_plausible(missed_count, sample_count, passed_count, later_count):
            self._findings.add_violation(
                "P4",
                f"client {name!r} enters after {passed_count} of {passed_count + later_count} slots, so a "
                f"uniform draw does not make it miss {missed_count} of its {sample_count}",
            )
        self._expected_members.add(client)

    def _drop_missed_samples(self, command: commands.DropMissedSamples) -> None:
        name = self._check_departed_client(command.client, command.step)
        if (sample_count := self._get_epoch().drop_missed_samples(command.client)) != command.sample_count:
            self._findings.add_violation(
                "P4",
                f"client {name!r} has missed {sample_count} samples, but {command.sample_count} on record",
            )

    def _readmit_client(self, command: commands.ReadmitClient) -> None:
        name, epoch = self._begin_change(command.client, command.step), self._get_epoch()
        offsets = np.frombuffer(command.offsets, UINT32)
        if epoch.is_present[command.client] or epoch.allocations[command.client] is None:
            raise ReplayError("P4", f"client {name!r} returns, but is not an absent member of the epoch")
        later_slots = epoch.sequence_length - command.planned_slots
        if len(offsets) > MAX_RETURN_FRACTION * later_slots:
            self._findings.add_violation(
                "P4",
                f"client {name!r} returns after step {command.step} with {len(offsets)} missed slots, "
                f"over {MAX_RETURN_FRACTION:.0%} of the remaining {later_slots}",
            )
        self._departed_clients.discard(command.client)
        self.history.deferrals.end_deferral(command.client, max(command.step, command.planned_steps))
        self._strata.has_new_pool = True
        planned_rows = self._count_epoch_rows(command.planned_steps)
        self._check_share(command, planned_rows)
        epoch.release_slots(
            command.client, command.planned_slots, np.frombuffer(command.substituted_slots, UINT32)
        )
        planned_slots = epoch.sequence_length - later_slots
        sample_count = epoch.readmit_client(command.client, offsets, planned_rows, planned_slots)
        self._add_drop("return", command.client, sample_count)

    def _add_drop(
        self, kind: DropKind, client: int, sample_count: int, reason: str = "", detail: str = ""
    ) -> None:
        history = self.history
        epoch = history.epochs[-1].index if history.epochs else None
        name = history.client_names[client]
        history.drops.append(Drop(kind, name, epoch, history.step_count, sample_count, reason, detail))
