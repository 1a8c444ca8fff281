"""The sampling rules and the update rule as straight-line code, driven by a run's membership events (P6).

It shares only the random draws and the sample order with the code under test.
"""

import math
from typing import NamedTuple

import numpy as np

from gpsl.audit.replay.substitute_replay import replay_substitutes
from gpsl.sampling import build_sample_order, draw_block, draw_head_slots
from gpsl.sampling.draws import draw_return_offsets
from gpsl.sampling.substitution import MAX_ROUNDS
from gpsl.settings import WindowSchedule
from tests.simulations.cluster import model, trainer


class Sample(NamedTuple):
    epoch: int
    client: int
    index: int


class ReferenceEpoch:
    def __init__(self, seed, index, shares, head_count, tails):
        """`shares` maps each member to its sample count and the indices that its head must avoid."""
        self.index = index
        self.sample_counts = {client: sample_count for client, (sample_count, _) in shares.items()}
        self.departed_clients = set()
        self.deferred_fractions = dict.fromkeys(shares, 0.0)
        self.unreadable_samples = set()
        self.missed_samples = set()
        self.used_samples = set()
        self.chunks = {}
        """For each used sample, those that its client computes with it."""
        self._planned_rows = {}
        """For each absent or returned client and each void sample, the rows in which its slots are holes."""
        self._kept_rows = dict.fromkeys(shares, 0)
        self.skipped_counts = dict.fromkeys(shares, 0)
        self._seed = seed
        counts, eligible_counts = np.zeros((2, max(shares) + 1), np.int64)
        unreadable = set()
        for client, (sample_count, excluded) in shares.items():
            tail = [sample.index for sample in tails.get(client, ()) if sample.index < sample_count]
            counts[client], eligible_counts[client] = sample_count, sample_count - len(tail)
            candidates = build_sample_order(sample_count, seed, index, client, sample_count - len(tail), tail)
            unreadable |= {
                (client, rank) for rank, i in enumerate(candidates) if i in excluded and i not in tail
            }
        self.head_slots = draw_head_slots(eligible_counts, head_count, seed, index, unreadable).tolist()
        self.orders = {
            client: build_sample_order(
                sample_count, seed, index, client, self.head_slots.count(client), excluded
            ).tolist()
            for client, (sample_count, excluded) in shares.items()
        }
        self._positions = dict.fromkeys(shares, 0)
        self.slots, self.blocks = list(self.head_slots), []
        counts -= np.bincount(self.head_slots, minlength=len(counts)).astype(np.int64)
        while counts.any():
            self.blocks.append(draw_block(counts, seed, index, len(self.blocks)).tolist())
            counts -= np.bincount(self.blocks[-1], minlength=len(counts))
            self.slots += self.blocks[-1]

    def reopen_epoch(self, sample_counts):
        """Return this epoch after its head, with the `sample_counts` that clients have reported since."""
        counts, seed = self.sample_counts | sample_counts, self._seed
        heads = {
            c: [i for i in self.orders.get(c, [])[: self.head_slots.count(c)] if i < n]
            for c, n in counts.items()
        }
        epoch = ReferenceEpoch(
            seed, self.index, {c: (n - len(heads[c]), ()) for c, n in counts.items()}, 0, {}
        )
        epoch.sample_counts, epoch.departed_clients = counts, counts.keys() - sample_counts.keys()
        epoch._planned_rows = dict.fromkeys(epoch.departed_clients, 0)
        for client, head in heads.items():
            order = build_sample_order(counts[client], seed, self.index, client).tolist()
            epoch.orders[client] = head + [index for index in order if index not in head]
            epoch._positions[client] = len(head)
            epoch.used_samples.update(Sample(self.index, client, index) for index in head)
        return epoch

    def is_absent(self, client):
        return client in self.departed_clients

    def get_unused_samples(self, client):
        samples = [Sample(self.index, client, index) for index in self.orders[client]]
        samples = [sample for sample in samples if sample not in self.missed_samples]
        return [s for s in samples if s not in self.unreadable_samples and s not in self.used_samples]

    def get_remaining_samples(self, client):
        return [] if self.is_absent(client) else self.get_unused_samples(client)

    def count_remaining_samples(self, clients=None):
        return sum(
            len(self.get_remaining_samples(client))
            for client in (self.orders if clients is None else clients)
        )

    def is_moved(self, client, position):
        """Return whether the sample has been a substitute, and its own slot is still to be computed."""
        planned_rows = self._planned_rows.get(Sample(self.index, client, self.orders[client][position]), 0)
        return position >= self._positions[client] and len(self.used_samples) < planned_rows < math.inf

    def drop_sample(self, sample):
        self._planned_rows[sample] = math.inf
        if sample not in self.used_samples:
            self.unreadable_samples.add(sample)

    def remove_client(self, client, planned_row_count):
        """Call it before the client counts as absent."""
        if not self.is_absent(client):
            self._planned_rows[client] = len(self.used_samples) + planned_row_count

    def take_samples(self, sample_count, planned_row_count=0, skips_void_slots=False):
        """Without `planned_row_count`, they are a part of a boundary step, which has no substitutes."""
        first_row, clients = len(self.used_samples), self._list_eligible_clients()
        slot_count, slots = self._scan_slots([sample_count], [skips_void_slots])
        for client in self.slots[:slot_count]:
            if client is not None:
                (self.skipped_counts if self.is_absent(client) else self._positions)[client] += 1
        del self.slots[:slot_count]
        own_samples = [
            s
            for _, s in slots
            if s and not self.is_absent(s.client) and self._planned_rows.get(s) != math.inf
        ]
        rows = [s if s in own_samples and s not in self._planned_rows else None for _, s in slots]
        self.used_samples.update(filter(None, rows))
        holes = [row for row, sample in enumerate(rows) if sample is None]
        if self.count_remaining_samples(clients) < len(holes):
            clients = [client for client in self.orders if not self.is_absent(client)]
        candidates = [
            Sample(self.index, c, i) for c in sorted(clients) for i in self.orders[c][self._positions[c] :]
        ]
        void_indices = {index for index, sample in enumerate(candidates) if sample in self._planned_rows}
        epoch_key, hole_rows = f"{self._seed}/{self.index}", [first_row + row for row in holes]
        for hole, index in replay_substitutes(
            epoch_key, hole_rows, [range(len(candidates))], void_indices, MAX_ROUNDS
        ):
            rows[holes[hole]] = candidates[index]
        substitutes = [rows[row] for row in holes]
        self._planned_rows |= dict.fromkeys(substitutes, first_row + planned_row_count)
        self.used_samples.update(substitutes)
        for group in (own_samples, substitutes) if planned_row_count else (rows,):
            self.chunks |= {s: [other for other in group if other.client == s.client] for s in group}
        return rows

    def get_deferred_fraction(self, client, row_count=0):
        """Return what a client's returns add up to, if it also misses the next `row_count` rows."""
        pool_size = sum(len(self.get_unused_samples(c)) for c in self.orders.keys() - self.departed_clients)
        total = self.deferred_fractions[client]
        if missed_count := self.skipped_counts[client]:
            total += missed_count / (missed_count + self.slots.count(client))
        return total + row_count / (pool_size or 1)

    def admit_client(self, client, sample_count, offsets):
        self.sample_counts = self.sample_counts | {client: sample_count}
        self.orders[client] = build_sample_order(sample_count, self._seed, self.index, client).tolist()
        self._positions[client] = self._planned_rows[client] = self._kept_rows[client] = 0
        self.skipped_counts[client], self.deferred_fractions[client] = sample_count - len(offsets), 0.0
        self.departed_clients.add(client)
        for offset in offsets:
            self.slots.insert(offset, client)

    def can_restore_slots(self, client, scenario):
        if not self.skipped_counts[client]:
            return True
        return (
            self.skipped_counts[client] <= scenario.max_return_fraction * len(self.slots)
            and self.get_deferred_fraction(client) <= scenario.max_total_fraction
        )

    def drop_missed_samples(self, client):
        """Return their number."""
        indices = self.orders[client][self._positions[client] :][: self.skipped_counts[client]]
        samples = [sample for sample in self.get_unused_samples(client) if sample.index in indices]
        self.missed_samples.update(samples)
        self._positions[client] += len(indices)
        self.skipped_counts[client] = 0
        return len(samples)

    def readmit_client(self, client, step, planned_row_counts, skipping_windows, scenario):
        """Return whether all planned windows keep their samples."""
        kept_rows = max(self._kept_rows.values())
        if self.skipped_counts[client] == 0 and kept_rows <= self._planned_rows[client]:
            kept_rows = self._kept_rows[client]
        kept_count = min(kept_rows - len(self.used_samples), self.count_remaining_samples())
        kept_row_counts = list(planned_row_counts)
        while kept_row_counts and sum(kept_row_counts) > kept_count:
            kept_row_counts.pop()
        for window_row_counts in [
            *[planned_row_counts]
            * (not any(skipping_windows) and self._may_keep_rows(sum(planned_row_counts), scenario)),
            kept_row_counts,
        ]:
            slot_count, slots = self._scan_slots(window_row_counts, skipping_windows)
            planned, later = self.slots[:slot_count], self.slots[slot_count:]
            missed_count = self.skipped_counts[client] + planned.count(client)
            if missed_count <= scenario.max_return_fraction * len(later):
                break
        self.deferred_fractions[client] = self.get_deferred_fraction(client, sum(window_row_counts))
        for offset in draw_return_offsets(len(later), missed_count, self._seed, step, client).tolist():
            later.insert(offset, client)
        self.slots = [
            None if owner == client else owner
            for i, owner in enumerate(planned)
            if owner != client or i in dict(slots)
        ] + later
        self._planned_rows[client] = self._kept_rows[client] = len(self.used_samples) + sum(window_row_counts)
        self.skipped_counts[client] = 0
        self.departed_clients.discard(client)
        return window_row_counts is planned_row_counts

    def _may_keep_rows(self, row_count, scenario):
        pool_size = self.count_remaining_samples(self._list_eligible_clients())
        fraction = scenario.max_return_fraction
        return pool_size > row_count and all(
            skipped_count + self.slots.count(c) * row_count / pool_size <= fraction * (pool_size - row_count)
            and self.get_deferred_fraction(c, row_count) <= scenario.max_total_fraction
            for c, skipped_count in self.skipped_counts.items()
            if self.is_absent(c) and self.can_restore_slots(c, scenario)
        )

    def _list_eligible_clients(self):
        row = len(self.used_samples)
        return [c for c in self.orders if not self.is_absent(c) and row >= self._planned_rows.get(c, 0)]

    def _scan_slots(self, window_row_counts, skipping_windows):
        """Return how many slots the next windows consume, and the index and the sample of each row's slot."""
        positions = {client: self._positions[client] + self.skipped_counts[client] for client in self.orders}
        index, rows = 0, []
        for row_count, skips_void_slots in zip(window_row_counts, skipping_windows, strict=False):
            first_row, stop = len(self.used_samples) + len(rows), len(rows) + row_count
            while len(rows) < stop:
                if (client := self.slots[index]) is None:
                    rows.append((index, None))
                else:
                    sample = Sample(self.index, client, self.orders[client][positions[client]])
                    positions[client] += 1
                    causes = [sample, client] if self.is_absent(client) else [sample]
                    limits = [self._planned_rows[cause] for cause in causes if cause in self._planned_rows]
                    if all(first_row < limit and not skips_void_slots for limit in limits):
                        rows.append((index, sample))
                index += 1
        return index, rows


class ReferenceModel:
    def __init__(self, training, initial_state):
        self.step_count = 0
        self.states = [initial_state or model.build_initial_state(training.seed)]
        """Indexed by weights version."""
        self.awaits_verdict, self.verdict = False, None
        self._training = training
        self._is_frozen = trainer.TENSOR_SIZES.client_gradient_bytes == 0
        self.has_grouped_commits = self._is_frozen and not (training.window_steps or training.pipeline_depth)
        self._schedule = WindowSchedule(training.window_steps, training.pipeline_depth)
        if self.has_grouped_commits:
            self._schedule = WindowSchedule(1, 1, trains_client=False)
        self._plan = []
        """The schedule and the weights version of each window."""
        self._extend_plan()

    @property
    def trains_client(self):
        """Whether the next window has a backward phase."""
        return self._plan[len(self.states) - 1][0].trains_client

    def get_window_steps(self, remaining_count):
        training = self._training
        step_count = min(
            self._plan[len(self.states) - 1][0].window_steps, remaining_count // training.batch_size
        )
        if training.window_ramp_steps:
            step_count = min(step_count, 1 + self.step_count // training.window_ramp_steps)
        if self.has_grouped_commits:  # This is only the upper bound.
            step_count = remaining_count // training.batch_size
        if self._is_frozen:
            interval = training.checkpoint_interval_steps
            step_count = min(step_count, (self.step_count // interval + 1) * interval - self.step_count)
        return min(step_count, training.max_steps - self.step_count) if training.max_steps else step_count

    def list_skipping_windows(self):
        """Return whether each planned window skips its void slots."""
        return [not schedule.trains_client for schedule, _ in self._plan[len(self.states) - 1 :]]

    def list_planned_steps(self):
        steps, ramp_steps = [self.step_count], self._training.window_ramp_steps
        for schedule, _ in self._plan[len(self.states) - 1 :]:
            steps.append(
                steps[-1]
                + min(schedule.window_steps, 1 + steps[-1] // ramp_steps if ramp_steps else math.inf)
            )
        return steps

    def train_window(self, samples, chunks):
        """`chunks` is None if the rows come from the store."""
        window, batch_size = len(self.states) - 1, self._training.batch_size
        _, version = self._plan[window]
        forward_weight, _ = self.states[version]
        client_weight, server_weight = self.states[-1]
        step_count, gradient = len(samples) // batch_size, 0
        for start in range(0, len(samples), batch_size):
            labels = [model.get_label(client, index) for _, client, index in samples[start:][:batch_size]]
            activations = [
                model.compute_activation(
                    forward_weight,
                    window,
                    model.get_label(*sample[1:]),
                    [model.get_label(*other[1:]) for other in chunks[sample]],
                )
                if chunks is not None
                else model.compute_uploaded_activation(
                    forward_weight, sample.epoch, model.get_label(*sample[1:])
                )
                for sample in samples[start:][:batch_size]
            ]
            server_weight, gradients = model.step_server(server_weight, self.step_count, activations, labels)
            gradient += model.compute_gradient(forward_weight, labels, gradients)
            self.step_count += 1
        if self.trains_client:
            mean_gradient = float(np.float32(gradient / step_count))
            client_weight = model.step_client(client_weight, mean_gradient, step_count, version)
        self.states.append((client_weight, server_weight))
        if self.awaits_verdict and (verdict := model.choose_verdict(self._training, window, self.step_count)):
            self.awaits_verdict, self.verdict = False, verdict
            self._schedule = WindowSchedule(self._training.window_steps, self._training.pipeline_depth)
        self._extend_plan()

    def continue_run(self, training, replans_windows):
        self._training = training
        if replans_windows:
            del self._plan[len(self.states) :]

    def extend_horizon(self):
        """After a passed trial, the client layers train in the added steps from the second window on."""
        if not self._plan[-1][0].trains_client:
            del self._plan[len(self.states) :]

    def _extend_plan(self):
        self._schedule = model.choose_schedule(self._training.seed, *self.states[-1]) or self._schedule
        version = len(self.states) - 1
        while len(self._plan) < version + self._schedule.pipeline_depth:
            self._plan.append((self._schedule, version))
