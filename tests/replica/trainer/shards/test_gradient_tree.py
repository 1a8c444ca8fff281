"""The sum of the shards' gradients, and their assignment to workers."""

import itertools
import random

import pytest
import torch

from gpsl.replica.trainer.shards.assignment import assign_shards, update_shard_time
from gpsl.replica.trainer.shards.gradient_tree import GradientTree
from gpsl.replica.trainer.shards.messages import Subtotal
from gpsl.replica.trainer.shards.tensor_data import pack_tensor, view_tensor


def add_on_hosts(gradients, generator):
    """Divide the shards among random hosts, which receive them and reply in a random order."""
    count = len(gradients)
    bounds = [0, *sorted(generator.sample(range(1, count), generator.randrange(count))), count]
    subtotals = []
    for start, stop in itertools.pairwise(bounds):
        tree = GradientTree()
        for shard in generator.sample(range(start, stop), stop - start):
            rare = pack_tensor(gradients[shard].clone()) if shard % 3 == 0 else None
            tree.add_subtotal(Subtotal(shard, 1, [pack_tensor(gradients[shard].clone()), rare, None]))
        subtotals += tree.list_subtotals()
    tree = GradientTree()
    for subtotal in generator.sample(subtotals, len(subtotals)):
        tree.add_subtotal(subtotal)
    return [data and view_tensor(data) for data in tree.compute_total()]


@pytest.mark.parametrize("shard_count", [1, 2, 3, 7, 8, 12, 21])
def test_sum_does_not_depend_on_the_hosts(shard_count):
    generator = random.Random(shard_count)
    gradients = torch.randn(shard_count, 500, generator=torch.Generator().manual_seed(0))
    expected = add_on_hosts(gradients, generator)
    torch.testing.assert_close(expected, [gradients.sum(0), gradients[::3].sum(0), None])
    for _ in range(30):
        torch.testing.assert_close(add_on_hosts(gradients, generator), expected, rtol=0, atol=0)


@pytest.mark.parametrize(
    ("times_s", "expected"),
    [([None] * 3, [3, 3, 2]), ([1.0, 3.0], [6, 2]), ([1.0, None, 100.0, 1.0], [3, 3, 0, 2])],
)
def test_slow_worker_gets_fewer_shards(times_s, expected):
    ranges = assign_shards(8, times_s)
    assert list(map(len, ranges)) == expected
    assert list(itertools.chain(*ranges)) == list(range(8))


def test_worker_without_shards_is_measured_again():
    time_s, pass_count = 100.0, 0
    while not assign_shards(8, [1.0, time_s])[1]:
        time_s, pass_count = update_shard_time(time_s, 0, 0.0), pass_count + 1
        assert pass_count < 200
    assert update_shard_time(time_s, 1, 1.0) < time_s
