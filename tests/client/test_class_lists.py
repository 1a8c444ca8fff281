"""A dataset's `class_to_idx` is a part of its layout, which all clients must share."""

import pytest
import torch
from torch.utils.data import ConcatDataset, Dataset, Subset

from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.epoch.inventory import describe_layout_mismatch
from tests.client.test_parallel_loads import SHAPE, create_loader

CLASSES = ["effusion", "mass", "normal"]


class DirectoryDataset(Dataset):
    def __init__(self, classes, **attributes):
        vars(self).update(attributes, class_to_idx={name: index for index, name in enumerate(classes)})

    def __len__(self):
        return 4

    def __getitem__(self, index):
        return torch.full(SHAPE, float(index)), 0


class Wrapper(Dataset):
    def __init__(self, dataset, **attributes):
        vars(self).update(attributes, dataset=dataset)

    def __len__(self):
        return len(self.dataset)

    def __getitem__(self, index):
        return self.dataset[index]


def get_layout(dataset, **options):
    return create_loader(dataset, 0, **options).layout


@pytest.mark.parametrize(
    "wrap",
    [
        lambda dataset: dataset,
        lambda dataset: Subset(Wrapper(dataset), [0, 1]),
        lambda dataset: ConcatDataset([DirectoryDataset(CLASSES), dataset]),
    ],
)
@pytest.mark.parametrize("classes", [CLASSES[1:], CLASSES[::-1], [".checkpoints", *CLASSES]])
def test_other_classes_are_refused_for_training_and_validation(wrap, classes):
    expected, other = get_layout(DirectoryDataset(CLASSES)), get_layout(wrap(DirectoryDataset(classes)))
    assert get_layout(wrap(DirectoryDataset(CLASSES))) == expected != other
    assert not expected.accepts_validation_layout(other)
    message = describe_layout_mismatch(wire.Inventory(1, 4, bytes(32), (), other), expected)
    assert "of 3 classes" in message and "a directory for each class" in message and "mass" not in message


def test_corrected_indices_and_earlier_runs_are_not_compared():
    layouts = {
        get_layout(DirectoryDataset(CLASSES[1:], target_transform=abs)),
        get_layout(Wrapper(DirectoryDataset(CLASSES[:2]), class_to_idx=None)),
        get_layout(DirectoryDataset(CLASSES), has_sample_seeds=False),
    }
    assert len(layouts) == 1
    plain, with_classes = layouts.pop(), get_layout(DirectoryDataset(CLASSES))
    assert plain.accepts_validation_layout(with_classes) and with_classes.accepts_validation_layout(plain)
