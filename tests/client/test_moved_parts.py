"""The split history follows the parts of a `ConcatDataset` to their new positions."""

import random
from functools import reduce
from operator import add

import msgspec
import numpy as np
import pytest
from PIL import Image
from torch.utils.data import ConcatDataset

from gpsl import split_dataset
from gpsl.client.validation.split_store import SPLIT_HISTORIES_DIRECTORY_NAME
from gpsl.data import ImageDataset
from tests.client.split_clinic import Clinic
from tests.client.test_evaluation_splits import evaluate_weights
from tests.client.test_sample_identity import IMAGE_SIZE, NumberedSamples
from tests.client.test_split_rules import list_numbers


def create_part(index, has_equal_ids=True, count=30, offset=0):
    part = NumberedSamples(range(100 * index, 100 * index + count), True, offset)
    if has_equal_ids:
        part.sample_ids = [f"{row}.png" for row in range(count)]
    return part


def split_parts(indices, *options):
    return split_dataset(ConcatDataset([create_part(index, *options) for index in indices]), 0.3)


def list_untrained(clinic, split):
    return [number for number in list_numbers(split[1]) if number not in clinic.trained]


@pytest.mark.parametrize("has_equal_ids", [False, True])
@pytest.mark.parametrize("indices", [(0, 1, 2), (1, 0, 2), (2, 1), (2,)])
@pytest.mark.parametrize("event", ["none", "restart", "initial_weights", "state_loss"])
def test_moved_parts_validate_exactly_their_untrained_samples(tmp_path, has_equal_ids, indices, event):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*split_parts((1, 2), has_equal_ids))
    if event == "restart":
        clinic.restart_client()
    elif event == "initial_weights":
        clinic.start_run(has_initial_weights=True)
    elif event == "state_loss":
        clinic.replace_host()
        clinic.run_epoch()
    split = split_parts(indices, has_equal_ids)
    numbers = clinic.run_epoch(*split)
    assert 0 < len(numbers) < len(split[1]) and clinic.run_epoch() == numbers
    is_new_part_admitted = any(number < 100 for number in numbers)
    assert numbers == [x for x in list_untrained(clinic, split) if x >= 100 or is_new_part_admitted]


@pytest.mark.parametrize("is_export", [False, True])
def test_insertion_after_the_last_inventory_validates_no_trained_sample(tmp_path, is_export):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*split_parts((1, 2)))
    split = split_parts((0, 1, 2))
    expected = [number for number in list_untrained(clinic, split) if number >= 100]
    if is_export:
        assert evaluate_weights(clinic, split, 0) == expected != []
    else:
        clinic.restart_client()
        assert clinic.run_evaluation(*split) == expected != []


@pytest.mark.parametrize("indices", [(0, 1, 2, 3), (1, 3, 2), (2, 3)])
def test_move_during_a_state_loss_validates_no_trained_sample(tmp_path, indices):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*split_parts((1, 2, 3)))
    clinic.replace_host()
    assert clinic.trained.isdisjoint(clinic.run_evaluation(*split_parts(indices)))
    for _ in range(2):
        assert clinic.trained.isdisjoint(clinic.run_epoch())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no id or input identifies the moved parts")
def test_insertion_with_a_changed_transform_validates_no_trained_sample(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*split_parts((1, 2)))
    assert clinic.trained.isdisjoint(clinic.run_epoch(*split_parts((0, 1, 2), True, 30, 1)))


def test_insertion_before_more_parts_than_have_input_probes_validates_no_trained_sample(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*split_parts(range(1, 50), True, 8))
    assert clinic.run_epoch(*split_parts(range(50), True, 8))


@pytest.mark.parametrize("has_equal_ids", [False, True])
def test_growth_and_a_changed_transform_skip_no_sample(tmp_path, has_equal_ids):
    clinic = Clinic(tmp_path)
    for step in range(4):
        parts = [create_part(x, has_equal_ids, 5 + (x + 1) * step * 4, step // 2) for x in range(2 + step)]
        split = split_dataset(ConcatDataset(parts), 0.3)
        assert clinic.run_epoch(*split) == list_numbers(split[1])


def create_image_part(directory, index):
    """The file names are equal in all parts."""
    directory.mkdir()
    for row in range(20):
        pixels = np.random.default_rng([index, row]).integers(0, 256, (IMAGE_SIZE, IMAGE_SIZE), np.uint8)
        Image.fromarray(pixels).save(directory / f"{row}.png")
    (directory / "labels.csv").write_text("path,Mass\n" + "".join(f"{x}.png,{x % 2}\n" for x in range(20)))
    return NumberedImages(directory, index)


class NumberedImages(ImageDataset):
    def __init__(self, directory, index):
        super().__init__(directory, ["Mass"], image_size=IMAGE_SIZE)
        self.first_number = 100 * index

    def __getitem__(self, row):
        return super().__getitem__(row)[0].flatten(), self.first_number + row


def test_inserted_and_removed_image_directories_skip_no_kept_image(tmp_path):
    clinic = Clinic(tmp_path)
    parts = [create_image_part(tmp_path / f"images{index}", index) for index in range(3)]
    for indices in ((1, 2), (0, 1, 2), (0, 2)):
        split = split_dataset(ConcatDataset([parts[index] for index in indices]), 0.3)
        assert clinic.run_epoch(*split) == list_numbers(split[1])
    clinic.replace_host()
    assert clinic.run_evaluation() == list_numbers(split[1])


def test_added_datasets_with_equal_ids_skip_no_sample(tmp_path):
    clinic = Clinic(tmp_path)
    for count in range(2, 6):
        split = split_dataset(reduce(add, map(create_part, range(count))), 0.3)
        assert clinic.run_epoch(*split) == list_numbers(split[1])
    clinic.replace_host()
    assert clinic.run_evaluation() == list_numbers(split[1])


def test_nested_parts_keep_their_admissions_of_a_former_release(tmp_path):
    dataset = reduce(add, (create_part(index, False) for index in range(4)))
    split = split_dataset(dataset, 0.3, groups=range(len(dataset)))
    clinic = Clinic(tmp_path)
    clinic.has_stable_split = False
    clinic.restart_client()
    expected = clinic.run_epoch(*split)
    (path,) = (clinic.state_directory / SPLIT_HISTORIES_DIRECTORY_NAME).iterdir()
    stored = msgspec.msgpack.decode(path.read_bytes()) | {"format_version": 1}
    for version in stored["versions"]:
        del version["history"]["part_records"]
    path.write_bytes(msgspec.msgpack.encode(stored))
    clinic.has_stable_split = True
    clinic.restart_client()
    assert clinic.run_evaluation() == expected == list_numbers(split[1])
    for has_initial_weights in (False, True):  # The last run has histories with both kinds of offsets.
        clinic.start_run(has_initial_weights)
        assert clinic.run_epoch() == expected


@pytest.mark.parametrize("first_request", ["request_rows", "run_evaluation", "run_epoch"])
def test_nested_parts_keep_their_former_offsets_through_a_state_loss(tmp_path, first_request):
    dataset = reduce(add, (create_part(index, False) for index in range(4)))
    clinic = Clinic(tmp_path)
    clinic.has_stable_split = False
    clinic.restart_client()
    expected = clinic.run_epoch(*split_dataset(dataset, 0.3, groups=range(len(dataset))))
    clinic.has_stable_split = True
    clinic.replace_host()
    assert getattr(clinic, first_request)()
    assert clinic.run_epoch() == clinic.run_evaluation() == expected


@pytest.mark.parametrize("seed", range(12))
def test_random_changes_of_the_parts_validate_no_trained_sample(tmp_path, seed):
    generator, clinic, indices = random.Random(seed), Clinic(tmp_path), [0, 1, 2]
    for new_index in range(3, 9):
        parts = [create_part(index, seed % 3 > 0, 30 + new_index) for index in indices]
        split = split_dataset(reduce(add, parts) if seed % 2 else ConcatDataset(parts), 0.5)
        numbers = clinic.run_epoch(*split)
        assert clinic.trained.isdisjoint(numbers)
        indices.insert(generator.randint(0, len(indices)), new_index)
        if generator.random() < 0.4:
            indices.pop(generator.randrange(len(indices)))
        if generator.random() < 0.3:
            clinic.start_run(has_initial_weights=True)
