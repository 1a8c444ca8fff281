"""Exact distributions of tiny epochs, by enumerating every slot sequence, sample order and draw."""

import itertools
import math
from collections import Counter
from fractions import Fraction
from types import SimpleNamespace

import numpy as np
import pytest
from scipy import stats

from gpsl.replica.coordinator.membership import readmission
from gpsl.sampling import EpochSampler, returns, substitution
from gpsl.sampling import sampler as rules
from gpsl.sampling.draws import SLOT_DTYPE
from gpsl.settings import RunSettings, TrainingSettings


class UndecidedChoiceError(Exception):
    """Its argument is the number of options."""


class RepeatedRoundError(Exception):
    """A round filled no hole. The next one has the same distribution, so this branch is omitted."""


class Epoch:
    """An epoch whose random choices are given."""

    def __init__(self, counts, choices):
        self.samples, self._choices, self._pending_rows = [], iter(choices), None
        slots = self.choose(sorted(set(itertools.permutations(np.repeat(range(len(counts)), counts)))))
        self.sampler = EpochSampler.from_counts(np.array(counts), np.zeros(len(counts), np.int64))
        self.sampler.sequence.append_block(np.array(slots, SLOT_DTYPE))

    def choose(self, options):
        options = list(options)
        if (index := next(self._choices, None)) is None:
            raise UndecidedChoiceError(len(options))
        return options[index]

    def draw_candidates(self, key, rows, candidate_count):
        if rows.tolist() == self._pending_rows and not key.endswith("/0"):
            raise RepeatedRoundError
        self._pending_rows = rows.tolist()
        return np.array(self.choose(itertools.product(range(candidate_count), repeat=len(rows))))

    def commit_window(self, row_count, planned_rows):
        selection = self.sampler.select_samples(row_count)
        self.sampler.commit_selection(selection, planned_rows)
        self.samples += zip(selection.clients.tolist(), selection.positions.tolist(), strict=True)

    def commit_rest(self, window_rows, pipeline_depth):
        while row_count := min(window_rows, self.sampler.get_remaining_counts().sum()):
            self.commit_window(row_count, len(self.samples) + pipeline_depth * window_rows)

    def readmit_client(self, client, planned_row_count):
        sampler, planned = self.sampler, ()
        end, slot_count = sampler.cursor, len(sampler.sequence)
        if planned_row_count:
            end = sampler._scan_slots(planned_row_count, end).end
            planned_slots = end.slot_offset - sampler.sequence.consumed_count
            substituted_slots = sampler.find_substituted_slots(client, planned_row_count, sampler.cursor)
            planned = len(self.samples) + planned_row_count, planned_slots, substituted_slots
            slot_count -= planned_slots
        missed_count = end.skipped_counts[client]
        offsets = self.choose(itertools.combinations(range(slot_count + missed_count), missed_count))
        sampler.readmit_client(client, np.array(offsets, np.int64), *planned)


def enumerate_epochs(monkeypatch, counts, run_epoch, choices=()):
    """Return the probability of each sequence of pairs of client and position."""
    try:
        epoch = Epoch(counts, choices)
        monkeypatch.setattr(substitution, "draw_candidates", epoch.draw_candidates)
        run_epoch(epoch)
        return {tuple(epoch.samples): Fraction(1)}
    except RepeatedRoundError:
        return {}
    except UndecidedChoiceError as error:
        option_count = error.args[0]
    branches = [enumerate_epochs(monkeypatch, counts, run_epoch, (*choices, i)) for i in range(option_count)]
    branches, probabilities = list(filter(None, branches)), Counter()
    for branch in branches:
        probabilities.update({samples: value / len(branches) for samples, value in branch.items()})
    return probabilities


def apply_sample_orders(probabilities, counts):
    """Map positions to samples with every combination of the clients' orders."""
    all_orders = list(itertools.product(*(itertools.permutations(range(count)) for count in counts)))
    result = Counter()
    for (samples, probability), orders in itertools.product(probabilities.items(), all_orders):
        result[tuple((c, orders[c][position]) for c, position in samples)] += probability / len(all_orders)
    return result


@pytest.mark.parametrize(("window_rows", "pipeline_depth"), [(1, 2), (2, 1)])
def test_every_order_is_equally_likely_after_a_departure(monkeypatch, window_rows, pipeline_depth):
    def run_epoch(epoch):
        epoch.sampler.remove_client(0, window_rows * pipeline_depth)
        epoch.commit_rest(window_rows, pipeline_depth)

    counts = [2, 2, 1]
    probabilities = apply_sample_orders(enumerate_epochs(monkeypatch, counts, run_epoch), counts)
    assert probabilities == dict.fromkeys(itertools.permutations([(1, 0), (1, 1), (2, 0)]), Fraction(1, 6))


@pytest.mark.parametrize(("window_rows", "pipeline_depth"), [(1, 2), (2, 1)])
def test_every_order_is_equally_likely_with_an_unreadable_sample(monkeypatch, window_rows, pipeline_depth):
    def run_epoch(epoch):
        position = epoch.choose(range(3))
        epoch.sampler.drop_samples(0, [position])
        epoch.commit_rest(window_rows, pipeline_depth)
        epoch.samples = [(c, other - (c == 0 and other > position)) for c, other in epoch.samples]

    probabilities = apply_sample_orders(enumerate_epochs(monkeypatch, [3, 2], run_epoch), [2, 2])
    orders = itertools.permutations(itertools.product(range(2), repeat=2))
    assert probabilities == dict.fromkeys(orders, Fraction(1, 24))


@pytest.mark.parametrize(
    ("counts", "planned_row_count"),
    [([2, 2, 1], 0), ([2, 2, 1], 1), pytest.param([2, 2, 2], 1, marks=pytest.mark.slow)],
)
def test_every_order_is_equally_likely_after_a_return(monkeypatch, counts, planned_row_count):
    def run_epoch(epoch):
        epoch.sampler.remove_client(0, 2)
        epoch.commit_window(1, 2)
        epoch.readmit_client(0, planned_row_count)
        epoch.commit_rest(1, 2)

    probabilities = apply_sample_orders(enumerate_epochs(monkeypatch, counts, run_epoch), counts)
    samples = [(client, index) for client, count in enumerate(counts) for index in range(count)]
    orders = [o for o in itertools.permutations(samples) if all(c for c, _ in o[: 1 + planned_row_count])]
    assert probabilities == dict.fromkeys(orders, Fraction(1, len(orders)))


@pytest.mark.slow
def test_every_order_is_equally_likely_if_the_client_of_a_substitute_leaves_and_returns(monkeypatch):
    def run_epoch(epoch):
        epoch.sampler.remove_client(0, 2)
        epoch.commit_window(1, 2)
        epoch.sampler.remove_client(1, 2)
        epoch.readmit_client(1, 1)
        epoch.commit_rest(1, 2)

    counts = [1, 3, 2]
    probabilities = apply_sample_orders(enumerate_epochs(monkeypatch, counts, run_epoch), counts)
    samples = [(1, 0), (1, 1), (1, 2), (2, 0), (2, 1)]
    assert probabilities == {
        order: Fraction(1, 5 * (2 if order[0][0] == 1 else 1) * math.factorial(3))
        for order in itertools.permutations(samples)
        if order[1][0] == 2
    }


def enumerate_two_returns(monkeypatch, max_return_fraction, planned_step_counts, hole_rows=1):
    """The leader decides what the returns of the departed clients 0 and 1 keep of windows of one row."""

    def run_epoch(epoch):
        def draw_offsets(sequence_length, slot_count, *_):
            return np.array(
                epoch.choose(itertools.combinations(range(sequence_length + slot_count), slot_count))
            )

        monkeypatch.setattr(readmission, "draw_return_offsets", draw_offsets)
        settings = RunSettings(TrainingSettings(batch_size=1))
        run = SimpleNamespace(epoch=epoch, settings=settings, step_count=0)
        run.get_remaining_samples = lambda: epoch.sampler.get_remaining_counts().sum()
        for client in range(2):
            epoch.sampler.remove_client(client, hole_rows)
        for client, step_count in enumerate(planned_step_counts):
            run.list_planned_steps = list(range(step_count + 1)).copy
            run.planned_windows = [SimpleNamespace(trains_client=True)] * step_count
            command = readmission.plan_keeping_return(run, client, None)
            command = command or readmission.plan_reselecting_return(run, client, None)
            offsets, holes = (
                np.frombuffer(values, "<u4") for values in (command.offsets, command.substituted_slots)
            )
            epoch.sampler.readmit_client(client, offsets, command.planned_steps, command.planned_slots, holes)
        epoch.commit_rest(1, 2)

    monkeypatch.setattr(rules, "MAX_RETURN_FRACTION", max_return_fraction)
    monkeypatch.setattr(returns, "MAX_TOTAL_FRACTION", math.inf)
    return apply_sample_orders(enumerate_epochs(monkeypatch, [1, 2, 2], run_epoch), [1, 2, 2])


@pytest.mark.parametrize(
    ("arguments", "first_row_clients"),
    [
        pytest.param((2, [1, 1]), {2}, id="both keep", marks=pytest.mark.slow),
        pytest.param((2, [1, 2], 0), {2}, id="second keeps what the first kept", marks=pytest.mark.slow),
        pytest.param((2, [1, 2]), {1, 2}, id="second takes back its holes"),
        pytest.param((1, [1, 1]), {0, 2}, id="only the second keeps", marks=pytest.mark.slow),
        pytest.param((0.5, [1, 1]), {0, 1, 2}, id="neither keeps"),
    ],
)
def test_every_order_is_equally_likely_after_two_returns(monkeypatch, arguments, first_row_clients):
    probabilities = enumerate_two_returns(monkeypatch, *arguments)
    samples = [(0, 0), (1, 0), (1, 1), (2, 0), (2, 1)]
    orders = [order for order in itertools.permutations(samples) if order[0][0] in first_row_clients]
    assert probabilities == dict.fromkeys(orders, Fraction(1, len(orders)))


def test_returns_that_depend_on_the_drawn_slots_are_biased(monkeypatch):
    monkeypatch.setattr(returns, "MARGIN_DEVIATIONS", 0.0)
    assert len(set(enumerate_two_returns(monkeypatch, 1.4, [2, 2]).values())) > 1


def test_candidates_of_adjacent_rows_and_rounds_are_uniform_and_independent():
    first, second = (substitution.draw_candidates(f"1/0/{index}", np.arange(50_001), 7) for index in range(2))
    assert stats.chisquare(np.bincount(49 * first[1::2] + 7 * first[:-1:2] + second[1::2])).pvalue > 1e-4


def draw_without_rounds(seed, excluded_keys):
    counts = np.array([3, 3])
    return tuple(substitution.draw_substitutes(seed, 0, np.arange(2), counts * 0, counts, excluded_keys, 0))


def test_draw_after_the_last_round_is_uniform_and_ignores_exclusions_that_it_has_not_drawn():
    draws = [draw_without_rounds(seed, np.array([1])) for seed in range(2000)]
    counts = Counter(draws)
    assert len(counts) == 5 * 4 and stats.chisquare(list(counts.values())).pvalue > 1e-4
    for seed, keys in enumerate(draws[:200]):
        assert (draw_without_rounds(seed, np.array([1, 2])) == keys) == (2 not in keys)
