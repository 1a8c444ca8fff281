"""Checks each committed entry of one run against the promises, the clients' messages and the reference."""

import hashlib
import struct
from collections import Counter
from copy import deepcopy
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.sampling import build_sample_order, iterate_batches
from gpsl.sampling.ranks import compute_row_checksum
from tests.simulations.cluster import model
from tests.simulations.cluster.guard_checker import GUARDED_REASONS, GuardChecker
from tests.simulations.cluster.reference import ReferenceEpoch, ReferenceModel, Sample
from tests.simulations.cluster.stopping_checker import StoppingChecker
from tests.simulations.cluster.trainer import INJECTED_ERROR
from tests.simulations.consensus.checker import SafetyViolation

TIMEOUT_REASONS = ("no_contact", "no_progress")


def require(condition, message):
    if not condition:
        raise SafetyViolation(message)


def digest_values(*values):
    return hashlib.sha256(model.encode_values(*values)).digest()


def _decode_slots(slots):
    return list(struct.unpack(f"<{len(slots) // 2}H", slots))


class RunChecker:
    def __init__(self, start, replies, roster, scenario, coverage):
        """`replies` is the run's `ClientReplies`. `roster` maps each client to whether it is not revoked."""
        self.run_id, self.is_evaluation = start.run_id, start.settings.is_evaluation
        self.link_entries = []
        """The log entry behind each link of the chain."""
        self.link_steps = []
        self.reference = ReferenceModel(start.settings.training, scenario.initial_state)
        self.departures = {}
        self._failed_validation_clients = set()
        """Those whose failing validation the operator has accepted, and that have not validated since."""
        self.ever_departed_clients = set()
        self.barred_clients = set()
        self.earlier_max_sample_counts = {}
        self.dropped_count = 0
        self.evaluated_step = None
        self.epoch = self.pending_epoch = None
        self._training = start.settings.training
        self._guard = GuardChecker(start.settings.cluster.max_drop_fraction)
        self.cluster_settings = start.settings.cluster
        self.continuation_count = self.previous_finish_count = 0
        self._stopping = StoppingChecker(self._training.early_stopping_evaluations)
        self._checkpoint_step = self._provisional_index = None
        self._missing_counts, self._epoch_holdings = Counter(), None
        self._replies = replies
        self._roster = roster
        self._scenario = scenario
        self._coverage = coverage
        self._pause_step = start.pause_step
        self.is_stopped = self.has_published_weights = False
        self._extended_total_steps = None
        self.used_samples = {}
        """A dict, to keep the order of use."""
        self._listed_samples, self._stored_samples = set(), set()
        self._recorded_drops = Counter()
        self._first_sample_counts = None
        self._has_membership_events = False
        self._withdrawals = []
        self._discarded_samples = set()
        self._discarded_tail_epoch = None

    @property
    def _has_ended_early(self):
        has_max_steps = self.reference.step_count == self._training.max_steps
        return self.is_stopped or self._stopping.is_triggered or has_max_steps

    @property
    def is_finished(self):
        if self._has_ended_early:
            return True
        if self.epoch is None or self.reference.awaits_verdict or self.is_evaluation:
            return False
        return self.epoch.index >= self._training.epochs or (self.is_exhausted and self._has_pool())

    @property
    def is_exhausted(self):
        """Whether the last epoch has no samples left."""
        epoch = self.epoch
        return epoch and epoch.index == self._training.epochs - 1 and not epoch.count_remaining_samples()

    def get_known_counts(self):
        return self.earlier_max_sample_counts | dict(self._guard.max_sample_counts)

    def get_limits(self):
        return self._training.epochs, self._training.max_steps

    def _has_pool(self):
        if self._discarded_tail_epoch == self.epoch.index:
            return True
        counts = Counter(self.epoch.sample_counts) - self._count_unreadable_samples()
        counts -= Counter(sample.client for sample in self.epoch.missed_samples)
        return sum(n for c, n in counts.items() if c not in self.departures) >= self._training.batch_size

    def _count_unreadable_samples(self):
        return Counter(s.client for s in self.epoch.unreadable_samples if s not in self._discarded_samples)

    def check_command(self, command, entry):
        if isinstance(
            command,
            commands.DepartClients | commands.ReadmitClient | commands.DropSamples,
        ):
            self._coverage["openings voided by a membership change"] += self.pending_epoch is not None
            self.pending_epoch, self._has_membership_events = None, True
        match command:
            case commands.InitializeRun():
                self.reference.awaits_verdict = command.pipeline.trial
                self._max_window_steps = command.pipeline.window_steps
                self._add_link(command, entry)
            case commands.PublishWeights():
                self.has_published_weights = True
            case commands.RecordHoldings():
                reports = command.sample_counts.items()
                require(
                    reports <= self._replies.sample_counts, f"{command} has a count that was not reported"
                )
                self._guard.record_sample_counts(command.sample_counts)
            case commands.OpenEpoch():
                self._check_opening(command)
            case commands.VoidOpening():
                self.pending_epoch, self._has_membership_events = None, True
            case commands.DrawBlock():
                require(
                    _decode_slots(command.slots) == self.epoch.blocks[command.block],
                    f"P6: block {command.block} does not follow from the seed and the opening counts",
                )
            case commands.CommitWindow():
                self._check_window(command, entry)
            case commands.DepartClients():
                self._check_departures(command.departures, command.invalidated_range)
            case commands.SkipBackward():
                require(False, f"P1: windows {command.windows} lose their backward phase")
            case commands.DiscardSealedWindows():
                if self.pending_epoch:
                    self._coverage["discarded boundary steps"] += 1
                    self._discarded_tail_epoch = self.epoch.index
                self.pending_epoch, self._has_membership_events = None, True
                self._discard_samples(command.positions)
            case commands.AdmitClient():
                self._check_admission(command)
                self._extend_horizon(command.total_steps)
            case commands.DropMissedSamples():
                require(
                    not self.epoch.can_restore_slots(command.client, self._scenario)
                    and self.epoch.drop_missed_samples(command.client) == command.sample_count,
                    f"P4: {command} drops samples that could come back, or miscounts them",
                )
                if self.departures[command.client].reason in GUARDED_REASONS:
                    self._guard.missed_counts[command.client] += command.sample_count
            case commands.ReadmitClient():
                self._extend_horizon(command.total_steps)
                self._check_return(command)
            case commands.DropSamples():
                self._check_unreadable_samples(command)
                self._check_current_loss()
            case commands.InvalidateRows():
                ranks = {(command.epoch, rank) for bounds in command.ranges for rank in range(*bounds)}
                self._replies.withdraw_samples(command.client, lambda *key: key in ranks)
            case commands.AcceptLoss():
                self._guard.accepted_missing_counts |= command.missing_sample_counts
                self._guard.accepted_unreadable_counts |= command.unreadable_counts
                self._guard.missed_counts.clear()
            case commands.PauseRun():
                require(command.error in ("", INJECTED_ERROR), f"the run failed: {command.error}")
                self._pause_step = command.step
            case commands.ChangeSettings():
                self.cluster_settings = replace(self.cluster_settings, **command.values)
                self._guard.max_drop_fraction = self.cluster_settings.max_drop_fraction
            case commands.ContinueRun():
                self._continue_run(command)
            case commands.ReopenEpoch():
                self._check_reopening(command)
            case commands.StopRun():
                self.is_stopped = True
            case commands.RecordEvaluation():
                self._check_evaluation(command)

    def check_predecessor(self, previous):
        """Take over from `previous` what an abandoned run passes on, without reading it from the ledger."""
        previous._check_abandonment()
        require(not previous.is_finished, "a run is abandoned after its end")
        seed = self._training.get_order_seed()
        require(seed != previous._training.get_order_seed(), "the sample order is repeated")
        expected = replace(previous._training, trial=False, sample_order_seed=seed)
        require(self._training == expected, "the settings have changed")
        previous.is_stopped, self.continuation_count = True, previous.continuation_count
        self.departures, self._guard = dict(previous.departures), deepcopy(previous._guard)
        self._guard.missed_counts.clear()
        self.barred_clients, self.ever_departed_clients = set(previous.barred_clients), set(self.departures)
        self._pause_step, self._has_membership_events = previous._pause_step, bool(self.departures)
        self._coverage["abandoned runs"] += 1
        self._coverage["inherited departures"] += len(self.departures)

    def _check_abandonment(self):
        window, reference, epoch = len(self.link_entries) - 1, self.reference, self.epoch
        require(epoch and reference.awaits_verdict, f"P6: the run is abandoned in window {window}")
        step_count = reference.get_window_steps(epoch.count_remaining_samples())
        if step_count == 0 and epoch.index == self._training.epochs - 1:
            self._coverage["trials: exhausted"] += 1
            return
        verdict = model.choose_verdict(self._training, window, reference.step_count + max(1, step_count))
        require(verdict in ("failed", "diverged"), f"P6: the run is abandoned in window {window}")
        self._coverage[f"trials: {verdict}"] += 1

    def check_progress(self, client, progress):
        """A client's lookup takes a sample as trained if its position is passed, and not dropped or void."""
        used = list(self.used_samples)[: progress.step * self._training.batch_size]
        passed, dropped = (
            {s for positions in ranges if positions for s in self._list_samples(client, positions)}
            for ranges in ([progress.passed_positions], progress.dropped_positions)
        )
        for entry in progress.void_positions:
            samples = self._list_samples(client, commands.PositionRange(entry.allocation, 0, None))
            dropped.update(samples[position] for position in memoryview(entry.positions).cast("I"))
        absent_epochs = {p.allocation.epoch for p in progress.dropped_positions if not p.allocation.digest}
        trained = {s for s in self._listed_samples if s.client == client and s.epoch < progress.epoch}
        trained = {s for s in (trained | passed) - dropped if s.epoch not in absent_epochs}
        trained.update(s for part in progress.replaced_positions for s in self._list_samples(client, part))
        hidden = {
            sample for sample in self._stored_samples.intersection(used) if sample.client == client
        } - trained
        require(not hidden, f"client {client} is not told that {hidden} were trained on")
        false = trained.difference(used)
        require(not false, f"client {client} is told that the unused {false} were trained on")

    def _list_samples(self, client, positions):
        allocation, seed = positions.allocation, self._training.get_order_seed()
        head = allocation.head_count, allocation.excluded, allocation.head_indices
        order = build_sample_order(allocation.sample_count, seed, allocation.epoch, client, *head).tolist()
        return [Sample(allocation.epoch, client, index) for index in order[positions.start : positions.stop]]

    def check_end(self):
        require(self.is_finished, f"the run ended after step {self.reference.step_count} with samples left")
        if self.epoch:
            self._close_epoch()
        if self.used_samples and not self._has_membership_events:
            self._coverage["runs compared with iterate_batches"] += 1
            training, counts = self._training, self._first_sample_counts
            sample_counts = [counts.get(client, 0) for client in range(max(counts) + 1)]
            expected = [
                Sample(*row)
                for batch in iterate_batches(
                    sample_counts, training.batch_size, training.epochs, training.get_order_seed()
                )
                for row in zip(
                    batch.epochs.tolist(), batch.clients.tolist(), batch.indices.tolist(), strict=True
                )
            ]
            if self._has_ended_early:
                del expected[len(self.used_samples) :]
            require(list(self.used_samples) == expected, "P6: the batches differ from iterate_batches")

    def _continue_run(self, command):
        self.continuation_count += 1
        self.previous_finish_count += bool(self.is_finished)
        self._training = replace(self._training, epochs=command.epochs, max_steps=command.max_steps)
        self.reference.continue_run(self._training, command.replans_windows)
        self._pause_step, self._checkpoint_step = None, self.reference.step_count
        self._stopping.restart_count(self.reference.step_count)

    def _check_reopening(self, command):
        counts = {
            client: allocation.sample_count for client, allocation in self._check_members(command).items()
        }
        self._has_membership_events |= counts != self._first_sample_counts
        self._coverage["epochs reopened with other samples"] += counts != self.epoch.sample_counts
        self._guard.record_sample_counts(counts)
        self.departures = {c: d for c, d in self.departures.items() if c not in counts}
        self._check_loss(counts, self.departures, {})
        self._guard.missed_counts.clear()
        self._recorded_drops = Counter({c: self._recorded_drops[c] for c in self.departures})
        self.epoch, self._provisional_index = self.epoch.reopen_epoch(counts), None
        self._missing_counts, self._epoch_holdings = (
            self._count_missing_samples(),
            self._guard.max_sample_counts.copy(),
        )

    def _check_members(self, command):
        allocations = {
            client: allocation for client, allocation in enumerate(command.allocations) if allocation
        }
        for client, is_valid in self._roster.items():
            if client in allocations:
                require(
                    is_valid and client not in self.barred_clients, f"dropped client {client} is a member"
                )
                require(
                    (client, allocations[client].sample_count) in self._replies.sample_counts,
                    f"client {client} never reported {allocations[client].sample_count} samples",
                )
            else:
                require(
                    client in self.departures or not is_valid,
                    f"P4: client {client} is left out of an epoch without a departure",
                )
        return allocations

    def _check_opening(self, command):
        allocations = self._check_members(command)
        self._provisional_index = command.epoch if command.epoch == self._training.epochs else None
        require(
            self._provisional_index is None or not self.reference.awaits_verdict,
            f"the provisional epoch {command.epoch} opens before the trial's verdict",
        )
        tail_count = self.epoch.count_remaining_samples() if self.epoch else 0
        require(tail_count < self._training.batch_size, f"epoch {command.epoch} opens before a full step")
        self.pending_epoch = ReferenceEpoch(
            self._training.get_order_seed(),
            self.epoch.index + 1 if self.epoch else 0,
            {
                client: (allocation.sample_count, allocation.excluded)
                for client, allocation in allocations.items()
            },
            -tail_count % self._training.batch_size,
            {c: self.epoch.get_remaining_samples(c) for c in self.epoch.orders} if self.epoch else {},
        )
        counts = self.pending_epoch.sample_counts
        self._guard.record_sample_counts(counts)
        if command.epoch < self._training.epochs:
            self._check_loss(counts, {c: d for c, d in self.departures.items() if c not in counts}, {})
        self._first_sample_counts = self._first_sample_counts or self.pending_epoch.sample_counts
        self._has_membership_events |= self.pending_epoch.sample_counts != self._first_sample_counts
        self._extended_total_steps = command.extended_total_steps
        if tail_count == 0:
            self._begin_epoch()
            self._extend_horizon(command.extended_total_steps)

    def _begin_epoch(self):
        if self.epoch:
            self._close_epoch()
            self._coverage["late joins"] += len(
                self.pending_epoch.sample_counts.keys()
                - self.epoch.sample_counts.keys()
                - self.departures.keys()
            )
        self.epoch, self.pending_epoch = self.pending_epoch, None
        self._missing_counts, self._epoch_holdings = (
            self._count_missing_samples(),
            self._guard.max_sample_counts.copy(),
        )
        self._coverage["returns at an epoch"] += len(self.departures.keys() & self.epoch.sample_counts.keys())
        self.departures = {c: d for c, d in self.departures.items() if c not in self.epoch.sample_counts}

    def _count_missing_samples(self):
        max_sample_counts = {c: d.last_known_count or 0 for c, d in self.departures.items()} | dict(
            self._guard.max_sample_counts
        )
        return Counter(max_sample_counts) - Counter(self.epoch.sample_counts)

    def _count_used_samples(self):
        """A reopened epoch may no longer list a sample of its head."""
        epoch = self.epoch
        return Counter(c for e, c, i in self.used_samples if e == epoch.index and i < epoch.sample_counts[c])

    def _close_epoch(self):
        epoch = self.epoch
        self._listed_samples.update(Sample(epoch.index, c, i) for c in epoch.orders for i in epoch.orders[c])
        if epoch.index < self._training.epochs:
            self.dropped_count += self._missing_counts.total()
            self._coverage["epochs that open without known samples"] += self._missing_counts.total() > 0
        used_counts = self._count_used_samples()
        for client, sample_count in epoch.sample_counts.items():
            dropped_count = self._recorded_drops[client]
            self.dropped_count += dropped_count
            # Samples remain only where a run ends: after borrowed samples, a stop or `max_steps`.
            remaining_count = 0 if client in epoch.departed_clients else len(epoch.get_unused_samples(client))
            require(
                used_counts[client] + dropped_count + remaining_count == sample_count,
                f"P2, P4: client {client} has {sample_count} samples in epoch {epoch.index}, but used "
                f"{used_counts[client]}, and the ledger drops {dropped_count}",
            )
        self._recorded_drops.clear()
        self._guard.close_epoch(self.departures, self._count_unreadable_samples())

    def _check_window(self, command, entry):
        batch_size, step = self._training.batch_size, self.reference.step_count
        require(command.window == len(self.link_entries) - 1, f"P3: window {command.window} is out of order")
        require(not self.is_finished, f"window {command.window} commits after the end of the run")
        require(self._pause_step is None or step < self._pause_step, f"step {step + 1} commits in a pause")
        require(self.epoch.index != self._provisional_index, f"step {step + 1} precedes the reopening")
        if self._training.early_stopping_metric and step == self._checkpoint_step:
            require(self.evaluated_step == step, f"P6: step {step + 1} commits before an evaluation")
        interval = self._training.checkpoint_interval_steps
        if (step + command.step_count) // interval > step // interval:
            self._checkpoint_step = step + command.step_count
        self._coverage["schedule changes"] += command.schedule is not None
        self._coverage["windows without a backward phase"] += not self.reference.trains_client
        remaining_count = self.epoch.count_remaining_samples()
        if is_boundary := bool(self.pending_epoch):
            self._coverage["boundary steps"] += 1
            expected = self.epoch.take_samples(remaining_count, 0, not self.reference.trains_client)
            expected += self.pending_epoch.take_samples(batch_size - remaining_count)
            self.pending_epoch.chunks |= self.epoch.chunks
        else:
            step_count = self.reference.get_window_steps(remaining_count)
            if self.reference.has_grouped_commits:
                require(
                    command.step_count <= step_count, f"window {command.window} exceeds {step_count} steps"
                )
                step_count = command.step_count
                self._coverage["groups of several windows"] += step_count > self._max_window_steps
            expected = self.epoch.take_samples(
                step_count * batch_size,
                sum(self._list_planned_row_counts()),
                not self.reference.trains_client,
            )
        if is_stored := command.row_checksum is not None:
            samples = self._check_stored_rows(command, expected)
        else:
            withdrawn_clients = {c for c, w in self._withdrawals if w.contains_window(command.attempt, step)}
            samples = self._replies.get_window_samples(
                command.attempt, command.window, self.reference.trains_client, withdrawn_clients
            )
        self._check_distinct_samples(command, samples)
        if is_boundary:
            self._begin_epoch()
        require(samples == expected, f"P6: window {command.window} used {samples}, expected {expected}")
        has_sum = command.window in self._replies.summed_windows or not self.reference.trains_client
        require(has_sum, f"P1: window {command.window} commits without the gradients of all its clients")
        awaited_verdict = self.reference.awaits_verdict
        self.reference.train_window(samples, None if is_stored else self.epoch.chunks)
        if awaited_verdict and (verdict := self.reference.verdict):
            require(verdict == "passed", f"window {command.window} commits in a {verdict} trial")
            self._coverage["trials: passed"] += 1
        if is_boundary:
            self._extend_horizon(self._extended_total_steps)
        self._add_link(command, entry)

    def _check_stored_rows(self, command, expected):
        """No message names the window's rows. The committed state shows whether they were `expected`."""
        require(not self.reference.trains_client, f"P1: window {command.window} trains on stored rows")
        missing = [sample for sample in expected if sample not in self._replies.uploaded_samples]
        require(not missing, f"window {command.window} uses {missing}, which are withdrawn or not uploaded")
        _, clients, indices = np.array(expected).T
        offsets = np.arange(len(expected)) + self.reference.step_count * self._training.batch_size
        require(
            command.row_checksum == compute_row_checksum(offsets, clients, indices),
            f"P6: window {command.window} used other stored rows than {expected}",
        )
        self._stored_samples.update(expected)
        return expected

    def _check_distinct_samples(self, command, samples):
        batch_size, step = self._training.batch_size, self.reference.step_count
        require(
            len(samples) == command.step_count * batch_size,
            f"P1: clients sent {len(samples)} samples for the {command.step_count} steps after step {step}",
        )
        for sample in samples:
            require(sample not in self.used_samples, f"P2: {sample} is used twice")
            self.used_samples[sample] = None
        for start in range(0, len(samples), batch_size):
            distinct_count = len({sample[1:] for sample in samples[start : start + batch_size]})
            require(distinct_count == batch_size, f"P1: a step of window {command.window} repeats a sample")

    def _add_link(self, command, entry):
        state = self.reference.states[-1]
        require(
            (command.weights_digest, command.state_digest)
            == (digest_values(state[0]), digest_values(*state)),
            f"P6: the state after step {self.reference.step_count} differs from the reference",
        )
        self.link_entries.append(entry)
        self.link_steps.append(self.reference.step_count)

    def _check_departures(self, departures, invalidated_range):
        members = self.epoch.sample_counts if self.epoch else {}
        for departure in departures:
            client = departure.client
            self._coverage[f"departures: {departure.reason}"] += 1
            require(departure.step == self.reference.step_count, f"P4: {departure} names the wrong step")
            if client in members and client not in self.departures:
                remaining_count = len(self.epoch.get_unused_samples(client))
                require(
                    departure.dropped_samples == remaining_count,
                    f"P4: {departure} drops {remaining_count} samples",
                )
                self._recorded_drops[client] += remaining_count
                self._remove_client(client, invalidated_range)
                self.epoch.departed_clients.add(client)
            self.departures[client] = departure
            self.ever_departed_clients.add(client)
            if departure.reason in ("announced", "operator", "revoked"):
                self._replies.withdraw_samples(client)
            if departure.reason in ("operator", "revoked"):
                self.barred_clients.add(client)
            if departure.sample_count is not None:
                self._guard.record_sample_counts({client: departure.sample_count})
            elif client not in self._guard.max_sample_counts:
                count = departure.last_known_count
                self._coverage["departures with a last known count"] += count is not None
                require(
                    count == self.earlier_max_sample_counts.get(client),
                    f"P4: {departure} lacks the client's last known sample count",
                )
        guarded_clients = {d.client for d in departures if d.reason in GUARDED_REASONS}
        unknown_clients = guarded_clients - self._guard.max_sample_counts.keys()
        is_last_epoch = self.epoch and self.epoch.index == self._training.epochs - 1
        require(is_last_epoch or not unknown_clients, f"drop guard: {unknown_clients} have no known size")
        if is_last_epoch:
            unknown_clients = guarded_clients - members.keys()
        # The next opening answers for a wrong layout, because the round before it found that.
        if any(
            d.reason != "wrong_layout" for d in departures if d.client in guarded_clients - unknown_clients
        ):
            self._check_current_loss()

    def _check_current_loss(self, absences=()):
        if self.epoch and (self.epoch.index != self._provisional_index):
            unreadable_counts = self._count_unreadable_samples()
            self._check_loss(
                self.epoch.sample_counts,
                self.departures | dict(absences),
                unreadable_counts,
                self._epoch_holdings,
                self._count_used_samples(),
            )
        else:
            counts = {c: n for c, n in self._guard.max_sample_counts.items() if c not in self.departures}
            self._check_loss(counts, self.departures, {})

    def _check_loss(self, *loss):
        violation = self._guard.find_violation(*loss)
        require(violation is None, f"drop guard: {violation}")

    def _extend_horizon(self, total_steps):
        if total_steps and self.reference.awaits_verdict:
            self._coverage["horizons extended before a verdict"] += 1
        elif total_steps and self.reference.verdict:
            self._coverage["horizons extended after a verdict"] += 1
            self.reference.extend_horizon()

    def _check_admission(self, command):
        client, count = command.client, command.allocation.sample_count
        require(
            client in self.departures.keys() - self.barred_clients - self.epoch.sample_counts.keys()
            and (client, count) in self._replies.sample_counts,
            f"client {client} may not enter the epoch with {count} samples",
        )
        self._guard.record_sample_counts({client: count})
        self._epoch_holdings[client] = self._guard.max_sample_counts[client]
        self._missing_counts[client] = self._guard.max_sample_counts[client] - count
        self._recorded_drops[client] += count
        self.epoch.admit_client(
            client, count, struct.unpack(f"<{len(command.offsets) // 4}I", command.offsets)
        )
        if self._missing_counts[client]:
            departures = {c: d for c, d in self.departures.items() if c != client}
            self._check_loss(
                self.epoch.sample_counts,
                departures,
                self._count_unreadable_samples(),
                self._epoch_holdings,
                self._count_used_samples(),
            )

    def _check_return(self, command):
        client, epoch = command.client, self.epoch
        require(client not in self.barred_clients, f"client {client} returns after an operator's drop")
        missed_count, later_count = len(command.offsets) // 4, len(epoch.slots) - command.planned_slots
        require(
            missed_count <= self._scenario.max_return_fraction * later_count,
            f"client {client} returns with {missed_count} slots among {later_count}",
        )
        require(
            epoch.can_restore_slots(client, self._scenario), f"client {client} returns with a biased share"
        )
        self._coverage["returns with reinserted slots"] += epoch.skipped_counts[client] > 0
        step, row_counts = self.reference.step_count, self._list_planned_row_counts()
        keeps_windows = epoch.readmit_client(
            client, step, row_counts, self.reference.list_skipping_windows(), self._scenario
        )
        self._coverage["returns that keep the planned windows"] += keeps_windows
        require(
            epoch.deferred_fractions[client] <= self._scenario.max_total_fraction
            or (client in self.departures and not keeps_windows),
            f"the windows that a return keeps exceed the limits of the deferrals of client {client}",
        )
        if self.departures.pop(client, None):
            self._recorded_drops[client] -= len(epoch.get_remaining_samples(client))

    def _check_unreadable_samples(self, command):
        client, epoch = command.client, self.epoch
        for position in command.positions:
            sample = Sample(epoch.index, client, epoch.orders[client][position])
            is_remaining = sample in epoch.get_remaining_samples(client)
            require(
                sample[1:] in self._scenario.unreadable_samples
                and (is_remaining or epoch.is_moved(client, position)),
                f"P4: {sample} is dropped, but it is readable, used or already dropped",
            )
            epoch.drop_sample(sample)
            self._recorded_drops[client] += is_remaining

    def _discard_samples(self, positions):
        epoch = self.epoch
        for client, position in ((c, p) for c in positions for p in positions[c]):
            sample = Sample(epoch.index, client, epoch.orders[client][position])
            require(
                sample in epoch.get_remaining_samples(client), f"P4: {sample} is discarded but not unused"
            )
            epoch.drop_sample(sample)
            self._discarded_samples.add(sample)
            self._recorded_drops[client] += 1

    def _remove_client(self, client, invalidated_range):
        if not self.epoch.is_absent(client):
            self._withdrawals.append((client, invalidated_range))
        self.epoch.remove_client(client, sum(self._list_planned_row_counts()))

    def _list_planned_row_counts(self):
        steps = self.reference.list_planned_steps()
        return [(stop - start) * self._training.batch_size for start, stop in pairwise(steps)]

    def _check_evaluation(self, command):
        client_weight, server_weight = self.reference.states[self.link_steps.index(command.step)]
        for result in command.clients:
            labels = model.get_validation_labels(result.client)
            activations = [model.compute_activation(client_weight, 0, label) for label in labels]
            require(
                result.metrics == {"hash": model.compute_metric(server_weight, activations, labels)},
                f"the evaluation of step {command.step} is wrong for client {result.client}",
            )
        if (self._training.early_stopping_metric or self.is_evaluation) and not self.is_finished:
            accepted_clients = {
                client
                for client in self._failed_validation_clients.intersection(command.missing_clients)
                if (client, command.step) in self._replies.failed_validations
            }
            require(
                command.missing_clients == sorted({*self.departures, *accepted_clients}),
                f"P6: the evaluation of step {command.step} omits {command.missing_clients}, "
                f"but the departed clients are {sorted(self.departures)}",
            )
        self._failed_validation_clients -= {result.client for result in command.clients}
        self._failed_validation_clients |= {
            client
            for client, departure in self.departures.items()
            if departure.reason == "accepted" and "validation failed" in departure.detail
        }
        if self._training.early_stopping_metric and not command.is_partial:
            was_finished = self.is_finished
            self._stopping.add_evaluation(command)
            self._coverage["runs stopped early"] += self.is_finished and not was_finished
        self.evaluated_step = command.step
        self.is_stopped |= self.is_evaluation
