"""`split_dataset` is stable and independent in nested calls, and a run keeps the rules that it began with."""

import msgspec
import pytest
from torch.utils.data import ConcatDataset, Subset

from gpsl import split_dataset
from gpsl.client.datasets.dataset_layers import copy_wrappers
from gpsl.client.datasets.sample_keys import list_group_keys
from gpsl.client.validation.split_store import SPLIT_HISTORIES_DIRECTORY_NAME
from gpsl.model.task import find_sample_ids
from tests.client.split_clinic import Clinic
from tests.client.test_evaluation_splits import evaluate_weights
from tests.client.test_sample_identity import NumberedSamples
from tests.client.test_validation_split import Augmented
from tests.data.test_patients import load_images

FORMER_SPLIT = [0, 10, 14, 15, 17, 25, 30, 31, 35, 36, 39, 43, 44, 45, 46]
"""The validation samples of `split_parts` in 0.5.0."""


def list_numbers(dataset):
    return sorted(int(dataset[row][1]) for row in range(len(dataset)))


def split_parts():
    return split_dataset(NumberedSamples(range(20), True) + NumberedSamples(range(20, 50), True), 0.3)


def wrap_dataset(dataset):
    wrapper = Augmented(dataset, 0)
    wrapper.sample_ids = find_sample_ids(dataset)
    return wrapper


@pytest.mark.parametrize(
    "wrap", [lambda x: x, lambda x: Subset(x, range(len(x))), lambda x: ConcatDataset([x]), wrap_dataset]
)
@pytest.mark.parametrize("side", [0, 1])
def test_nested_splits_have_their_fractions(wrap, side):
    dataset = NumberedSamples(range(6000), True)
    for _ in range(3):
        sides = split_dataset(dataset, 0.4)
        assert len(sides[1]) / len(dataset) == pytest.approx(0.4, abs=0.05)
        dataset = wrap(sides[side])


def test_second_split_and_copies_keep_the_groups_of_the_first():
    development, _ = split_dataset(
        NumberedSamples(range(400), True), 0.2, groups=[n // 4 for n in range(400)]
    )
    sides = split_dataset(development, 0.3)
    training, validation = ({number // 4 for number in list_numbers(side)} for side in sides)
    assert len(validation) > 10 and training.isdisjoint(validation)
    assert len(set(list_group_keys(copy_wrappers(sides[1])))) == len(validation)


def test_directories_with_few_equally_named_images_are_split_and_keep_their_sides(tmp_path):
    def list_validation_paths(parts):
        _, validation = split_dataset(dataset := ConcatDataset(parts), 0.3)
        paths = [part.directory / name for part in dataset.datasets for name in part.sample_ids]
        return {paths[row] for row in validation.indices}

    parts = []
    for index in range(100):
        (directory := tmp_path / str(index) / "images").mkdir(parents=True)
        parts.append(load_images(directory, [("1.png", 0), ("2.png", 0)], "site"))
    assert 30 < len(paths := list_validation_paths(parts[10:])) < 80 and paths <= list_validation_paths(parts)


@pytest.mark.parametrize("former_component", ["leader", "client"])
def test_run_and_the_evaluation_of_its_export_keep_a_former_split(tmp_path, former_component):
    clinic = Clinic(tmp_path, split_parts)
    clinic.has_stable_split = False
    clinic.restart_client()
    assert clinic.run_epoch() == FORMER_SPLIT
    if former_component == "client":  # It has ignored the setting, and has written format 1.
        (path,) = (clinic.state_directory / SPLIT_HISTORIES_DIRECTORY_NAME).iterdir()
        stored = msgspec.msgpack.decode(path.read_bytes()) | {"format_version": 1}
        del stored["has_former_split"]
        path.write_bytes(msgspec.msgpack.encode(stored))
        clinic.has_stable_split = True
    for _ in range(2):
        clinic.restart_client()
        assert clinic.run_evaluation() == clinic.run_epoch() == FORMER_SPLIT
    clinic.has_stable_split = True
    assert evaluate_weights(clinic, (), 0) == FORMER_SPLIT
    clinic.start_run()
    assert clinic.run_epoch() == list_numbers(split_parts()[1]) != FORMER_SPLIT


def test_first_part_keeps_the_split_of_the_former_rules():
    assert [n for n in list_numbers(split_parts()[1]) if n < 20] == [n for n in FORMER_SPLIT if n < 20]


def test_malformed_summary_admits_no_sample_until_the_next_run(tmp_path):
    clinic = Clinic(tmp_path, split_parts)
    expected = clinic.run_epoch()
    clinic.summary = b"\xc1"
    assert clinic.run_epoch() == []
    clinic.start_run()
    assert clinic.run_epoch() == expected
