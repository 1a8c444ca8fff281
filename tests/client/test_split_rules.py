"""`split_dataset` is stable and independent in nested calls."""

import pytest
from torch.utils.data import ConcatDataset, Subset

from gpsl import split_dataset
from gpsl.client.datasets.dataset_layers import copy_wrappers
from gpsl.client.validation.sample_keys import list_group_keys
from gpsl.model.dataset_split import select_data_directory
from gpsl.model.task import find_sample_ids
from tests.client.split_clinic import Clinic
from tests.client.test_sample_identity import NumberedSamples
from tests.client.test_validation_split import Augmented
from tests.data.test_patients import load_images

FORMER_SPLIT = [0, 10, 14, 15, 17, 20, 21, 22, 24, 25, 27, 36, 39, 40, 42, 46, 47, 49]
"""The validation samples of `split_parts` in 0.5.0."""


def list_numbers(dataset):
    return sorted(int(dataset[row][1]) for row in range(len(dataset)))


def split_parts():
    """The second part is nested, because the rules of 0.5.0 give flat parts the same split."""
    nested = ConcatDataset([NumberedSamples(range(20, 50), True)])
    return split_dataset(NumberedSamples(range(20), True) + nested, 0.3)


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


def create_parts(root, directory_names, image_count):
    for name in directory_names:
        (root / name).mkdir(parents=True, exist_ok=True)
    rows = [(f"{index}.png", 0) for index in range(image_count)]
    return [load_images(root / name, rows, "site") for name in directory_names]


def list_validation_paths(root, parts):
    with select_data_directory(root):
        _, validation = split_dataset(ConcatDataset(parts), 0.3)
    paths = [(part.directory / name).relative_to(root) for part in parts for name in part.sample_ids]
    return {paths[row] for row in validation.indices}


@pytest.mark.parametrize(("part_count", "image_count"), [(100, 2), (40, 5)])
def test_image_keeps_its_side_through_new_parts_growth_and_another_mount(tmp_path, part_count, image_count):
    names = [".", *(f"2026/{index}/images" for index in range(part_count))]
    paths = list_validation_paths(tmp_path / "a", create_parts(tmp_path / "a", names, image_count))
    assert 40 < len(paths) < 80
    parts = create_parts(tmp_path / "b", ["2025/new", *names[::-1]], 12)
    grown = list_validation_paths(tmp_path / "b", parts)
    assert paths == {x for x in grown if int(x.stem) < image_count and x.parts[0] != "2025"}


def list_rows_of_part_ids(dataset, fraction):
    """Return the validation rows of 0.5.0, which hashed each id with the index of its part."""
    flat_dataset = NumberedSamples(range(len(dataset)))
    flat_dataset.sample_ids = find_sample_ids(dataset)
    return split_dataset(flat_dataset, fraction)[1].indices


def test_parts_with_equal_ids_have_the_fraction_and_the_former_split():
    dataset = ConcatDataset([NumberedSamples(range(25), True)] * 20)
    expected = list_rows_of_part_ids(dataset, 0.1)
    assert split_dataset(dataset, 0.1)[1].indices == expected and 30 < len(expected) < 70


def list_validation_samples(parts):
    """Return the part's index and the id of each."""
    samples = [(index, sample_id) for index, part in enumerate(parts) for sample_id in part.sample_ids]
    return {samples[row] for row in split_dataset(ConcatDataset(parts), 0.3)[1].indices}


@pytest.mark.parametrize("has_images", [False, True])
@pytest.mark.parametrize("part_count", [2, 12])
def test_growth_of_parts_with_shared_ids_moves_no_sample(tmp_path, has_images, part_count):
    def create_part(index, count):
        if has_images:
            return create_parts(tmp_path / "archive", [f"{index}/images"], count)[0]
        return NumberedSamples(range(count), True)

    with select_data_directory(tmp_path / "data"):
        parts = [create_part(index, 3 + 7 * index % 40) for index in range(part_count)]
        grown = list_validation_samples([create_part(index, 60) for index in range(part_count + 1)])
        kept = {
            (index, name) for index, name in grown if index < part_count and name in parts[index].sample_ids
        }
        assert list_validation_samples(parts) == kept != set()


@pytest.mark.parametrize("part_count", [8, 200])
@pytest.mark.parametrize("suffix", ["_512.png", "_1024.png", 32 * "x"])
def test_small_parts_with_equal_ids_have_the_former_split(part_count, suffix):
    part = NumberedSamples(range(2), True)
    part.sample_ids = [f"frontal{suffix}", f"lateral{suffix}"]
    dataset = ConcatDataset([part] * part_count)
    expected = list_rows_of_part_ids(dataset, 0.3)
    assert split_dataset(dataset, 0.3)[1].indices == expected != []


def test_removal_of_the_first_samples_of_a_part_moves_no_other():
    parts = [NumberedSamples(range(60), True) for _ in range(3)]
    expected = list_validation_samples(parts)
    for index in range(3):
        reduced = [*parts[:index], NumberedSamples(range(59, 9, -1), True), *parts[index + 1 :]]
        assert list_validation_samples(reduced) == {x for x in expected if x[1] in reduced[x[0]].sample_ids}


def test_part_that_gains_the_lowest_id_of_an_earlier_one_moves_no_sample():
    first, numbers = NumberedSamples(range(50), True), range(100, 150)
    expected = list_validation_samples([first, NumberedSamples(numbers, True)])
    assert expected <= list_validation_samples([first, NumberedSamples([*numbers, 0], True)])


def test_flat_parts_have_the_split_of_the_former_rules():
    dataset = NumberedSamples(range(20), True) + NumberedSamples(range(20, 50), True)
    expected = [0, 10, 14, 15, 17, 25, 30, 31, 35, 36, 39, 43, 44, 45, 46]  # From 0.5.0.
    assert list_numbers(split_dataset(dataset, 0.3)[1]) == expected


def test_lower_ids_in_a_part_with_shared_ids_move_no_sample():
    first, numbers = NumberedSamples(range(100, 150), True), range(110, 200)
    expected = list_validation_samples([first, NumberedSamples(numbers, True)])
    assert expected <= list_validation_samples([first, NumberedSamples([*numbers, *range(50)], True)])


def create_part_with_local_ids(index):
    part = NumberedSamples(range(100 * index, 100 * index + 40))
    part.sample_ids = [f"{row}.png" for row in range(40)]
    return part


@pytest.mark.parametrize("grown_index", range(3))
def test_part_that_is_appended_to_an_inner_dataset_moves_no_sample(grown_index):
    def list_validation_numbers():
        sites = [Subset(ConcatDataset(parts), range(40 * len(parts))) for parts in parts_by_site]
        return list_numbers(split_dataset(ConcatDataset(sites), 0.3)[1])

    parts_by_site = [[create_part_with_local_ids(2 * site + i) for i in range(2)] for site in range(3)]
    expected = list_validation_numbers()
    parts_by_site[grown_index].append(create_part_with_local_ids(6))
    assert [number for number in list_validation_numbers() if number < 600] == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals an insertion into `a + b + c`")
def test_addition_to_the_first_part_moves_no_sample_of_the_second():
    first, second, added = map(create_part_with_local_ids, range(3))
    expected = list_numbers(split_dataset(ConcatDataset([first, second]), 0.3)[1])
    numbers = list_numbers(split_dataset(ConcatDataset([first + added, second]), 0.3)[1])
    assert [number for number in numbers if number < 200] == expected


def test_parts_that_are_appended_by_addition_have_stable_and_distinct_splits():
    dataset, expected = create_part_with_local_ids(0), None
    for index in range(1, 8):
        dataset += create_part_with_local_ids(index)
        numbers = list_numbers(split_dataset(dataset, 0.3)[1])
        assert expected in (None, [number for number in numbers if number < 100 * index])
        expected = numbers
    assert len({tuple(n % 100 for n in numbers if n // 100 == index) for index in range(8)}) == 8


def test_empty_validation_side_is_logged(caplog):
    assert not split_dataset(NumberedSamples(range(50), True), 0.1, groups=["p1"] * 50)[1].indices
    assert "none of 50 samples" in caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hash has the position of each part")
@pytest.mark.parametrize("first_number", [0, 1000, 10_000])
def test_part_that_is_inserted_before_many_others_moves_no_sample(first_number):
    parts = [
        NumberedSamples(range(first_number + 40 * i, first_number + 40 * (i + 1)), True) for i in range(12)
    ]
    expected = {(index + 1, name) for index, name in list_validation_samples(parts[1:])}
    assert {sample for sample in list_validation_samples(parts) if sample[0]} == expected


def test_first_part_keeps_the_split_of_the_former_rules():
    assert [n for n in list_numbers(split_parts()[1]) if n < 20] == [n for n in FORMER_SPLIT if n < 20]


def test_malformed_summary_admits_no_sample_until_the_next_run(tmp_path):
    clinic = Clinic(tmp_path, split_parts)
    expected = clinic.run_epoch()
    clinic.summary = b"\xc1"
    assert clinic.run_epoch() == []
    clinic.start_run()
    assert clinic.run_epoch() == expected
