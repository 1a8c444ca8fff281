"""Departures, returns and unreadable samples, against a model that holds the whole slot sequence."""

import itertools
from collections import Counter

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy import stats

from gpsl.sampling import EpochSampler
from gpsl.sampling.draws import SLOT_DTYPE, draw_return_offsets


class LazySchedule:
    """An `EpochSampler` that receives the blocks of a given slot sequence on demand."""

    def __init__(self, slots, client_count, block_slots):
        counts = np.bincount(slots, minlength=client_count)
        self.sampler = EpochSampler.from_counts(counts, np.zeros_like(counts))
        self.blocks = [slots[start : start + block_slots] for start in range(0, len(slots), block_slots)]

    def append_block(self):
        self.sampler.sequence.append_block(np.array(self.blocks.pop(0), SLOT_DTYPE))

    def select_samples(self, sample_count, cursor=None):
        while (selection := self.sampler.select_samples(sample_count, cursor)) is None:
            self.append_block()
        return selection

    def commit_samples(self, sample_count):
        """Select in two windows before committing either, as a pipeline does."""
        first = self.select_samples(sample_count // 2)
        second = self.select_samples(sample_count - sample_count // 2, first.end)
        samples = []
        for selection in (first, second):
            self.sampler.commit_selection(selection)
            samples += zip(selection.clients.tolist(), selection.positions.tolist(), strict=True)
        return samples


class ListModel:
    def __init__(self, slots):
        self.slots, self.departed, self.unreadable = list(slots), set(), set()
        self.positions, self.skipped_counts = Counter(), Counter()

    def commit_samples(self, sample_count):
        samples = []
        while len(samples) < sample_count:
            client = self.slots.pop(0)
            if client in self.departed:
                self.skipped_counts[client] += 1
                continue
            if (client, self.positions[client]) not in self.unreadable:
                samples.append((client, self.positions[client]))
            self.positions[client] += 1
        return samples

    def readmit_client(self, client, offsets):
        for offset in offsets:
            self.slots.insert(offset, client)
        self.departed.remove(client)
        del self.skipped_counts[client]


EVENTS = st.tuples(
    st.sampled_from(["commit", "commit", "draw", "toggle", "toggle", "unreadable"]),
    st.integers(0, 3),
    st.integers(0, 5),
)


@settings(derandomize=True, deadline=None, database=None, max_examples=200)
@given(
    st.lists(st.integers(0, 3), min_size=20, max_size=60),
    st.integers(1, 12),
    st.lists(EVENTS, min_size=15, max_size=40),
)
def test_samples_do_not_depend_on_how_much_is_drawn(slots, block_slots, events):
    lazy, model, used = LazySchedule(slots, 4, block_slots), ListModel(slots), []
    sampler = lazy.sampler
    for step, (kind, client, amount) in enumerate([*events, ("commit", 0, len(slots))]):
        if kind == "commit":
            sample_count = min(amount, int(sampler.get_remaining_counts().sum()))
            samples = lazy.commit_samples(sample_count)
            assert samples == model.commit_samples(sample_count)
            used += samples
        elif kind == "draw" and lazy.blocks:
            lazy.append_block()
        elif kind == "toggle" and client in model.departed:
            offsets = draw_return_offsets(len(model.slots), model.skipped_counts[client], 1, step, client)
            sampler.readmit_client(client, offsets)
            model.readmit_client(client, offsets)
        elif kind == "toggle":
            sampler.remove_client(client)
            model.departed.add(client)
        elif kind == "unreadable" and (position := model.positions[client] + amount) < slots.count(client):
            sampler.drop_samples(client, [position], is_substituted=False)
            model.unreadable.add((client, position))
        assert len(sampler.sequence) == len(model.slots)
    assert len(set(used)) == len(used)
    for client in range(4):
        unused = {(client, position) for position in range(slots.count(client))} - set(used)
        assert sampler.get_dropped_counts()[client] == len(unused)
        assert client in model.departed or unused <= model.unreadable
        assert sampler.unreadable_counts[client] == len(unused & model.unreadable)
    assert all(key % 2**32 >= model.positions[key >> 32] for key in sampler.void_keys)


def test_return_is_allowed_up_to_one_percent_of_the_remaining_sequence():
    lazy = LazySchedule([1, 1] + [0] * 201, 2, 50)
    lazy.sampler.remove_client(1)
    lazy.commit_samples(1)
    assert lazy.sampler.can_readmit(1)
    lazy.commit_samples(1)
    assert not lazy.sampler.can_readmit(1)


def test_sequence_is_uniform_after_a_departure_and_a_return():
    observed, generator = Counter(), np.random.default_rng(1)
    for seed in range(1800):
        slots = generator.permutation([0, 0, 0, 1, 1, 2]).tolist()
        lazy = LazySchedule(slots, 3, 2)
        sampler = lazy.sampler
        sampler.remove_client(0)
        if lazy.commit_samples(1) == [(1, 0)]:
            skipped_count = int(sampler.skipped_counts[0])
            sampler.readmit_client(0, draw_return_offsets(len(sampler.sequence), skipped_count, seed, 1, 0))
            observed[tuple(client for client, _ in lazy.commit_samples(5))] += 1
    assert set(observed) == set(itertools.permutations([0, 0, 0, 1, 2]))
    assert stats.chisquare(list(observed.values())).pvalue > 1e-4


def test_consecutive_slots_give_the_selection_of_a_scan():
    sampler = LazySchedule(np.random.default_rng(0).integers(0, 7, 100).tolist(), 7, 100)
    sampler.append_block()
    sampler, cursor = sampler.sampler, sampler.sampler.cursor
    for row_count in (1, 30, 69):
        assert sampler.has_remaining_samples()
        selection = sampler._select_consecutive_slots(row_count, cursor)
        rows = sampler._scan_slots(row_count, cursor)
        actual = selection.clients, selection.positions, *selection.end
        for value, expected in zip(actual, (rows.clients, rows.positions, *rows.end), strict=True):
            np.testing.assert_array_equal(value, expected, strict=True)
        sampler.commit_selection(selection)
        cursor = selection.end
    assert sampler.select_samples(1) is None and not sampler.has_remaining_samples()
