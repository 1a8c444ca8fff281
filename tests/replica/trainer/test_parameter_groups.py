"""The group that a parameter joins when it is unfrozen."""

import torch

from gpsl.replica.trainer.optimizers.parameter_groups import find_group_indices


def test_index_decides_between_groups_with_equal_options():
    head, backbone = torch.nn.Linear(1, 1).parameters()
    frozen, unfrozen = (torch.optim.SGD([{"params": [head]}, {"params": rest}]) for rest in ([], [backbone]))
    assert find_group_indices(frozen, unfrozen.param_groups, [head, backbone])[backbone] == [1]
