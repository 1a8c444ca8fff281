"""The split history after the parts of a `ConcatDataset` have grown, or have moved to other indices."""

import random
import shutil
from functools import reduce
from operator import add

import numpy as np
import pytest
from PIL import Image
from torch.utils.data import ConcatDataset, Subset

from gpsl import split_dataset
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


@pytest.mark.parametrize("indices", [(0, 1, 2), (2, 1), (2,)])
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equal ids do not identify a moved part")
def test_moved_parts_with_equal_ids_validate_no_trained_sample(tmp_path, indices):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*split_parts((1, 2)))
    numbers = clinic.run_epoch(*split_parts(indices))
    assert clinic.trained.isdisjoint(numbers)


def test_part_that_is_appended_by_addition_skips_no_sample_with_oversampling(tmp_path):
    clinic = Clinic(tmp_path)
    for count in range(2, 5):
        training, validation = split_dataset(reduce(add, (create_part(x, False) for x in range(count))), 0.3)
        repeated = Subset(training, [row for row, x in enumerate(list_numbers(training)) if x % 3 == 0])
        assert clinic.run_epoch(training + repeated, validation) == list_numbers(validation)


def test_rows_that_a_subset_excludes_are_not_loaded(tmp_path, monkeypatch):
    loaded_rows, load_sample = set(), NumberedSamples.__getitem__

    def record_load(dataset, row):
        loaded_rows.add(row)
        return load_sample(dataset, row)

    monkeypatch.setattr(NumberedSamples, "__getitem__", record_load)
    dataset = ConcatDataset([create_part(index, False) for index in range(4)])
    split = split_dataset(Subset(dataset, range(0, len(dataset), 2)), 0.3)
    assert Clinic(tmp_path).run_epoch(*split) == list_numbers(split[1])
    assert loaded_rows == set(range(0, 30, 2))


def split_by_ids(parts):
    groups = [sample_id for part in parts for sample_id in part.sample_ids]
    return split_dataset(ConcatDataset(parts), 0.3, groups=groups)


def test_appended_part_that_repeats_rows_of_a_grown_part_skips_no_sample(tmp_path):
    clinic = Clinic(tmp_path)
    for counts in ((20,), (300, 10)):
        split = split_by_ids([create_part(0, False, count) for count in counts])
        assert clinic.run_epoch(*split) == list_numbers(split[1])


def test_untrained_groups_stay_admitted_after_the_first_part_was_absent(tmp_path):
    clinic = Clinic(tmp_path)
    for indices in ((0, 1, 2), (1, 2), (0, 1, 2), (0, 1, 2, 3)):
        split = split_by_ids([create_part(index) for index in indices])
        assert clinic.run_epoch(*split) == list_numbers(split[1])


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


@pytest.mark.parametrize("event", ["none", "restart", "initial_weights", "evaluation", "export"])
@pytest.mark.parametrize("indices", [(0, 1, 2), (2, 1), (2,)])
def test_moved_image_directories_skip_no_image(tmp_path, event, indices):
    clinic = Clinic(tmp_path)
    parts = [create_image_part(tmp_path / f"images{index}", index) for index in range(3)]
    clinic.run_epoch(*split_dataset(parts[1] + parts[2], 0.3))
    split = split_dataset(ConcatDataset([parts[index] for index in indices]), 0.3)
    if event in ("restart", "evaluation"):
        clinic.restart_client()
    elif event == "initial_weights":
        clinic.start_run(has_initial_weights=True)
    if event == "export":
        numbers = evaluate_weights(clinic, split, 0)
    else:
        numbers = clinic.run_evaluation(*split) if event == "evaluation" else clinic.run_epoch(*split)
    assert numbers == list_numbers(split[1]) and clinic.trained.isdisjoint(numbers)


def test_moved_copy_of_a_trained_image_is_skipped_after_a_state_loss(tmp_path):
    clinic = Clinic(tmp_path)
    parts = [create_image_part(tmp_path / f"images{index}", index) for index in range(3)]
    split = split_dataset(parts[1] + parts[2], 0.3)
    original, copy = list_numbers(split[0])[0], list_numbers(split[1])[-1]
    shutil.copy(*(parts[x // 100].directory / parts[x // 100].sample_ids[x % 100] for x in (original, copy)))
    assert copy not in clinic.run_epoch(*split)
    clinic.open_epoch(*split_dataset(ConcatDataset([parts[2]]), 0.3))
    clinic.commit_step()
    clinic.replace_host()
    numbers = clinic.run_evaluation()
    assert numbers and copy not in numbers


@pytest.mark.parametrize("event", ["none", "initial_weights", "evaluation", "export"])
def test_moved_images_admit_no_trained_sample_of_another_part(tmp_path, event):
    clinic = Clinic(tmp_path)
    parts = [create_part(0), create_part(1), create_image_part(tmp_path / "images", 2)]
    first_split, split = (split_dataset(ConcatDataset(parts[start:]), 0.3) for start in (1, 0))
    assert clinic.run_epoch(*first_split) == list_numbers(first_split[1])
    if event == "initial_weights":
        clinic.start_run(has_initial_weights=True)
    elif event == "evaluation":
        clinic.restart_client()
    if event == "export":
        numbers = evaluate_weights(clinic, split, 0)
    else:
        numbers = clinic.run_evaluation(*split) if event == "evaluation" else clinic.run_epoch(*split)
    assert set(list_numbers(first_split[0])).isdisjoint(numbers)


@pytest.mark.parametrize("indices", [(1,), (0, 1)])
def test_copy_that_a_source_run_has_found_is_skipped_after_a_state_loss(tmp_path, indices):
    clinic = Clinic(tmp_path)
    parts = [create_image_part(tmp_path / f"images{index}", index) for index in range(3)]
    split = split_dataset(parts[1] + parts[2], 0.3)
    original, copy = list_numbers(split[0])[-1], list_numbers(split[1])[0]
    shutil.copy(*(parts[x // 100].directory / parts[x // 100].sample_ids[x % 100] for x in (original, copy)))
    assert copy not in clinic.run_epoch(*split)
    clinic.start_run(has_initial_weights=True)
    split = split_dataset(ConcatDataset([parts[index] for index in indices]), 0.3)
    expected = [number for number in list_numbers(split[1]) if number >= 100 and number != copy]
    assert [number for number in clinic.run_epoch(*split) if number >= 100] == expected
    clinic.replace_host()
    numbers = clinic.run_evaluation()
    assert numbers and copy not in numbers


@pytest.mark.parametrize("has_initial_weights", [False, True])
def test_copy_that_a_run_cannot_inherit_skips_no_image_after_a_state_loss(tmp_path, has_initial_weights):
    """Random weights have no source run. With initial weights, the copy has been removed."""
    clinic = Clinic(tmp_path)
    parts = [create_image_part(tmp_path / f"images{index}", index) for index in range(2)]
    training, validation = split_dataset(parts[0] + parts[1], 0.3)
    original, copy = list_numbers(training)[-1], list_numbers(validation)[0]
    shutil.copy(*(parts[x // 100].directory / parts[x // 100].sample_ids[x % 100] for x in (original, copy)))
    assert copy not in clinic.run_epoch(training, validation)
    clinic.start_run(has_initial_weights)
    if has_initial_weights:
        clinic.run_epoch(training, Subset(validation, range(1, len(validation))))
    else:
        clinic.run_epoch(Subset(training, range(len(training) - 1)), validation)
    clinic.replace_host()
    assert clinic.run_epoch() == list_numbers(validation)[has_initial_weights:]
    if has_initial_weights:
        added_split = split_dataset(parts[0] + parts[1] + create_image_part(tmp_path / "images2", 2), 0.3)
        added_validation = Subset(added_split[1], range(1, len(added_split[1])))
        assert clinic.run_epoch(added_split[0], added_validation) == list_numbers(added_validation)


def test_trained_image_that_moves_to_another_part_and_side_is_skipped(tmp_path):
    clinic = Clinic(tmp_path)
    parts = [create_image_part(tmp_path / f"images{index}", index) for index in range(3)]
    clinic.run_epoch(*split_dataset(parts[1] + parts[2], 0.2))
    numbers = clinic.run_epoch(*split_dataset(ConcatDataset(parts), 0.6))
    assert clinic.trained.isdisjoint(numbers)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nested parts with one sum of indices share their keys"
)
def test_added_datasets_with_equal_ids_skip_no_sample(tmp_path):
    clinic = Clinic(tmp_path)
    for count in range(2, 6):
        split = split_dataset(reduce(add, map(create_part, range(count))), 0.3)
        assert clinic.run_epoch(*split) == list_numbers(split[1])
    clinic.replace_host()
    assert clinic.run_evaluation() == list_numbers(split[1])


@pytest.mark.parametrize(
    "is_wrapped",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="only a part's ids have a prefix"
            ),
        ),
    ],
)
def test_second_directory_keeps_the_split_of_the_first(tmp_path, is_wrapped):
    clinic = Clinic(tmp_path)
    first, second = (create_image_part(tmp_path / f"images{index}", index) for index in range(2))
    dataset = ConcatDataset([first]) if is_wrapped else first
    expected = clinic.run_epoch(*split_dataset(dataset, 0.3))
    split = split_dataset(dataset + second, 0.3)
    assert [number for number in list_numbers(split[1]) if number < 100] == expected != []
    assert clinic.run_epoch(*split) == list_numbers(split[1])


@pytest.mark.parametrize("first_request", ["request_rows", "run_evaluation", "run_epoch"])
def test_nested_parts_keep_their_keys_through_a_state_loss(tmp_path, first_request):
    dataset = reduce(add, (create_part(index, False) for index in range(4)))
    clinic = Clinic(tmp_path)
    expected = clinic.run_epoch(*split_dataset(dataset, 0.3, groups=range(len(dataset))))
    clinic.replace_host()
    assert getattr(clinic, first_request)()
    assert clinic.run_epoch() == clinic.run_evaluation() == expected


@pytest.mark.parametrize("seed", range(12))
def test_random_changes_of_the_parts_validate_no_trained_sample(tmp_path, seed):
    generator, clinic, indices = random.Random(seed), Clinic(tmp_path), [0, 1, 2]
    for new_index in range(3, 9):
        parts = [create_part(index, False, 30 + new_index) for index in indices]
        split = split_dataset(reduce(add, parts) if seed % 2 else ConcatDataset(parts), 0.5)
        numbers = clinic.run_epoch(*split)
        assert clinic.trained.isdisjoint(numbers)
        indices.insert(generator.randint(0, len(indices)), new_index)
        if generator.random() < 0.4:
            indices.pop(generator.randrange(len(indices)))
        if generator.random() < 0.3:
            clinic.start_run(has_initial_weights=True)


def test_corrected_copy_of_a_source_run_skips_no_new_image_after_a_state_loss(tmp_path):
    clinic = Clinic(tmp_path)
    parts = [create_image_part(tmp_path / f"images{index}", index) for index in range(3)]
    training, validation = split_dataset(parts[0] + parts[1], 0.3)
    numbers = list_numbers(training)[-1], list_numbers(validation)[0]
    original_path, copy_path = (
        parts[x // 100].directory / parts[x // 100].sample_ids[x % 100] for x in numbers
    )
    content = copy_path.read_bytes()
    shutil.copy(original_path, copy_path)
    assert len(clinic.run_epoch(training, validation)) == len(validation) - 1
    copy_path.write_bytes(content)
    clinic.start_run(True)
    assert clinic.run_epoch(training, validation) == list_numbers(validation)
    clinic.replace_host()
    assert clinic.run_epoch() == list_numbers(validation)
    grown_split = split_dataset(parts[0] + parts[1] + parts[2], 0.3)
    assert clinic.run_epoch(*grown_split) == list_numbers(grown_split[1])
