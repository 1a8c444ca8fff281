"""The head draw of `InventoryRound`."""

import itertools
from unittest.mock import MagicMock

import numpy as np
import pytest

from gpsl.ledger.run_state import RunState
from gpsl.protocol.client_messages import Inventory
from gpsl.replica.coordinator.epoch.inventory import InventoryRound
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.sampling.draws import SLOT_DTYPE
from gpsl.sampling.permutation import build_sample_order, find_head_ranks
from gpsl.sampling.sampler import Selection
from gpsl.settings import RunSettings, TrainingSettings

SAMPLE_COUNTS = [6, 6, 2]
BATCH_SIZE = 6
UNREADABLE = {(0, 1), (1, 0), (1, 1), (1, 2), (2, 0), (2, 1)}


def draw_head(seed, found, tail_indices):
    """Return the head's clients and sample indices, after a tail of one sample of client 0."""
    run = RunState(b"run", RunSettings(TrainingSettings(BATCH_SIZE, seed=seed)), 1, None, None, b"run")
    selection = Selection(np.zeros(1, SLOT_DTYPE), np.zeros(1, int), None)
    inventory = InventoryRound(1, run, selection, [0, 1, 2], Sessions(None, None), 0.0)
    for client, sample_count in enumerate(SAMPLE_COUNTS):
        tail, unreadable = [] if client else tail_indices, [index for c, index in found if c == client]
        ranks = find_head_ranks(sample_count, seed, 0, client, tail, unreadable)
        inventory.add_inventory(client, Inventory(1, sample_count, b"", (*tail, *unreadable), None, ranks))
    pending_epoch = inventory.build_opening(len(SAMPLE_COUNTS))
    orders = [
        iter(
            build_sample_order(
                allocation.sample_count, seed, 0, client, allocation.head_count, allocation.excluded
            )
        )
        for client, allocation in enumerate(pending_epoch.allocations)
    ]
    return [(client, next(orders[client])) for client in np.frombuffer(pending_epoch.head_slots, SLOT_DTYPE)]


@pytest.mark.parametrize("tail_indices", [[0], []], ids=["tail in the new list", "tail removed"])
def test_a_head_that_can_commit_does_not_depend_on_the_unreadable_samples_found_so_far(tail_indices):
    for seed in range(20):
        expected = draw_head(seed, UNREADABLE, tail_indices)
        assert len(expected) == BATCH_SIZE - 1 and UNREADABLE.isdisjoint(expected)
        for found_count in range(len(UNREADABLE)):
            for found in itertools.combinations(UNREADABLE, found_count):
                head = draw_head(seed, found, tail_indices)
                assert head == expected or not UNREADABLE.isdisjoint(head)


def test_the_head_is_uniform_among_the_readable_samples():
    clients = [client for seed in range(1000) for client, _ in draw_head(seed, UNREADABLE, [0])]
    assert clients.count(0) / len(clients) == pytest.approx(4 / 7, abs=0.015)


@pytest.mark.parametrize(
    ("excluded", "ranks"), [((0, 1), (5,)), ((0,), (0, 1))], ids=["rank out of range", "too many ranks"]
)
def test_inventory_with_inconsistent_ranks_is_ignored(excluded, ranks):
    run = RunState(b"run", RunSettings(TrainingSettings(BATCH_SIZE)), 1, None, None, b"run")
    inventory = InventoryRound(1, run, None, [0], Sessions(None, None), 0.0)
    assert not inventory.add_inventory(0, Inventory(1, 6, b"", excluded, None, ranks))
    assert inventory.add_inventory(0, Inventory(1, 6, b"", (0, 1), None, (4,)))


def test_client_that_reconnects_after_its_timeout_is_awaited_once_more():
    run = RunState(b"run", RunSettings(), 1, None, None, b"run")
    inventory = InventoryRound(1, run, None, [0, 1], Sessions(None, None), 0.0)
    for awaited_clients in ({0, 1}, {0}):
        inventory.timed_out_clients.add(1)
        inventory.handle_session_opened(1)
        assert inventory.get_awaited_clients() == awaited_clients


def test_client_that_answers_while_it_is_dropped_is_asked_again_after_its_readmission():
    run = RunState(b"run", RunSettings(TrainingSettings(BATCH_SIZE)), 1, None, None, b"run")
    sessions = MagicMock()
    inventory, answer = InventoryRound(1, run, None, [0], sessions, 0.0), Inventory(1, 6, b"", (), None)
    inventory.set_candidates([])
    assert not inventory.add_inventory(0, answer)
    inventory.set_candidates([0])
    assert sessions.send_request.call_count == 2 and inventory.add_inventory(0, answer)
