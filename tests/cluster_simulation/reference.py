"""The sampling rules and the update rule as straight-line code, driven by a run's membership events (P6).

It shares only the random draws and the sample order with the code under test.
"""

from typing import NamedTuple

import numpy as np

from gpsl.sampling import build_sample_order, draw_block, draw_head_slots
from gpsl.sampling.draws import draw_return_offsets
from gpsl.settings import WindowSchedule
from tests.cluster_simulation import model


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
        self.unreadable_samples = set()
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

    def get_remaining_samples(self, client):
        if client in self.departed_clients:
            return []
        samples = [Sample(self.index, client, i) for i in self.orders[client][self._positions[client] :]]
        return [sample for sample in samples if sample not in self.unreadable_samples]

    def count_remaining_samples(self):
        return sum(len(self.get_remaining_samples(client)) for client in self.orders)

    def take_samples(self, sample_count):
        samples = []
        while len(samples) < sample_count:
            client = self.slots.pop(0)
            if client in self.departed_clients:
                self.skipped_counts[client] += 1
                continue
            sample = Sample(self.index, client, self.orders[client][self._positions[client]])
            self._positions[client] += 1
            if sample not in self.unreadable_samples:
                samples.append(sample)
        return samples

    def readmit_client(self, client, step):
        for offset in draw_return_offsets(
            len(self.slots), self.skipped_counts[client], self._seed, step, client
        ).tolist():
            self.slots.insert(offset, client)
        self.skipped_counts[client] = 0
        self.departed_clients.remove(client)


class ReferenceModel:
    def __init__(self, training, initial_state):
        self.step_count = 0
        self.states = [initial_state or model.build_initial_state(training.seed)]
        """Indexed by weights version."""
        self._training = training
        self._schedule = WindowSchedule(training.window_steps, training.pipeline_depth)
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
        return min(step_count, training.max_steps - self.step_count) if training.max_steps else step_count

    def train_window(self, samples):
        window, batch_size = len(self.states) - 1, self._training.batch_size
        _, version = self._plan[window]
        forward_weight, _ = self.states[version]
        client_weight, server_weight = self.states[-1]
        step_count, gradient = len(samples) // batch_size, 0
        for start in range(0, len(samples), batch_size):
            labels = [model.get_label(client, index) for _, client, index in samples[start:][:batch_size]]
            activations = [model.compute_activation(forward_weight, window, label) for label in labels]
            server_weight, gradients = model.step_server(server_weight, self.step_count, activations, labels)
            gradient += model.compute_gradient(forward_weight, labels, gradients)
            self.step_count += 1
        if self.trains_client:
            mean_gradient = float(np.float32(gradient / step_count))
            client_weight = model.step_client(client_weight, mean_gradient, step_count, version)
        self.states.append((client_weight, server_weight))
        self._extend_plan()

    def _extend_plan(self):
        self._schedule = model.choose_schedule(self._training.seed, *self.states[-1]) or self._schedule
        version = len(self.states) - 1
        while len(self._plan) < version + self._schedule.pipeline_depth:
            self._plan.append((self._schedule, version))
