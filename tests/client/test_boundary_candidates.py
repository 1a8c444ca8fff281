"""An inventory for the ledger names the samples that a boundary step may use."""

import pytest

from gpsl.ledger.commands import Allocation
from gpsl.ledger.epoch import resolve_head_ranks
from gpsl.protocol import client_messages as wire
from gpsl.sampling.permutation import build_sample_order
from tests.client.test_sample_identity import NumberedSamples, get_numbers, open_epoch, request_rows
from tests.client.test_worker import start_worker

TAIL_COUNT = 5


def take_inventory(directory, epoch_numbers, has_ids):
    """Return the numbers of the last samples of epoch 0, the inventory of epoch 1, and its numbers."""
    worker = start_worker(
        directory,
        2,
        load_dataset=lambda client: NumberedSamples(epoch_numbers[client.epoch], has_ids=has_ids),
    )
    first = open_epoch(worker, 0)
    tail = get_numbers(request_rows(worker, first, range(first.sample_count)))[::-1][:TAIL_COUNT]
    request = wire.InventoryRequest(99, 1, first, [], tail_candidate_count=TAIL_COUNT, head_candidate_count=2)
    inventory = worker.take_inventory(request)
    assert worker.take_inventory(request).tail_candidates == inventory.tail_candidates
    second = Allocation(1, inventory.sample_count, inventory.digest)
    order = worker._epochs.build_order(second).tolist()
    assert all(order[rank] == index for index, rank in inventory.head_candidates)
    assert sum(index not in inventory.tail_candidates for index, _ in inventory.head_candidates) == 2
    numbers = get_numbers(request_rows(worker, second, range(second.sample_count)))
    return tail, inventory, dict(zip(order, numbers, strict=True))


def test_tail_candidates_follow_their_ids_into_a_changed_list(tmp_path):
    new_numbers = [*range(0, 40, 2), *range(100, 120)]
    tail, inventory, numbers = take_inventory(tmp_path, [range(40), new_numbers], has_ids=True)
    expected = [number if number in new_numbers else None for number in tail]
    assert [numbers.get(index) for index in inventory.tail_candidates] == expected
    assert 0 < expected.count(None) < TAIL_COUNT


def test_tail_candidates_without_ids_follow_their_content_into_another_order(tmp_path):
    tail, inventory, numbers = take_inventory(tmp_path, [range(8), [3, 0, 7, 1, 6, 2, 4, 5]], has_ids=False)
    assert [numbers[index] for index in inventory.tail_candidates] == tail and inventory.is_reordered


@pytest.mark.parametrize("head_indices", [(), (7, 2, 30)])
def test_computed_head_ranks_name_the_head(head_indices):
    allocation = Allocation(3, 50, b"", 3, tuple(range(10, 30)), head_indices=head_indices)
    order = build_sample_order(50, 1, 3, 4, 3, allocation.excluded, head_indices)
    ranks = list(resolve_head_ranks(allocation, seed=1, client=4))
    assert build_sample_order(50, 1, 3, 4)[ranks].tolist() == order[:3].tolist()
