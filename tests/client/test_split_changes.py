"""Which validation samples are evaluated after one change of the data. See docs/reference/validation.md."""

import shutil

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, StackDataset, Subset, random_split

import gpsl
from gpsl.client.validation.split_store import SPLIT_HISTORIES_DIRECTORY_NAME
from tests.client.split_clinic import Clinic
from tests.client.test_sample_identity import Augmented, NumberedSamples
from tests.client.test_trained_images import NumberedImages
from tests.client.test_validation_split import create_samples, list_numbers


def split_samples(training, validation, validation_prefix="images/"):
    return create_samples(training), create_samples(validation, validation_prefix)


def delete_histories(clinic):
    """Unlike `Clinic.replace_host`, this keeps the sample lists."""
    shutil.rmtree(clinic.state_directory / SPLIT_HISTORIES_DIRECTORY_NAME)
    clinic.restart_client()


def split_randomly(moved):
    return random_split(
        create_samples(range(100 + 10 * moved)), [0.5, 0.5], torch.Generator().manual_seed(42)
    )


def rename_reused_id():
    training, validation = split_samples([*range(23), *range(24, 80)], [*range(1000, 1020), 1023])
    validation.sample_ids[-1] = "images/validation-0023"
    return training, validation


def split_part(count, layout):
    training = create_samples(range(count)) + create_samples(range(500, 520))
    validation = create_samples(range(count, 100))
    if layout == "nested":
        training += create_samples(range(700, 710))
    if layout == "concatenated validation":
        validation = create_samples(range(700, 710)) + validation
    return training, validation


class PrivatelyAugmentedSamples(NumberedSamples):
    def __init__(self, prefix):
        super().__init__(range(100))
        self.sample_ids = create_samples(range(100), prefix).sample_ids
        self.generator = torch.Generator().manual_seed(0)

    def __getitem__(self, index):
        inputs, number = super().__getitem__(index)
        return inputs + 0.1 * torch.randn(inputs.shape, generator=self.generator), number


CHANGES = {
    "renamed reused id": (lambda: split_samples(range(80), range(1000, 1020)), rename_reused_id),
    "shift of separate datasets": (
        lambda: (NumberedSamples(range(100)), NumberedSamples(range(500, 540))),
        lambda: (NumberedSamples(range(-7, 100)), NumberedSamples(range(495, 540))),
    ),
    "inserted before a split by ids": (
        lambda: gpsl.split_dataset(NumberedSamples(range(120), True), 0.2),
        lambda: gpsl.split_dataset(NumberedSamples([*range(200, 207), *range(120)], True), 0.2),
    ),
} | {
    f"part with {count} samples, {layout}": (
        lambda layout=layout: split_part(80, layout),
        lambda layout=layout, count=count: split_part(count, layout),
    )
    for layout in ("flat", "nested", "concatenated validation")
    for count in (79, 81)
}


@pytest.mark.parametrize("name", CHANGES)
def test_change_keeps_every_untrained_validation_sample(tmp_path, name):
    clinic = Clinic(tmp_path)
    for create_datasets in CHANGES[name]:
        training, validation = create_datasets()
        numbers = clinic.run_epoch(training, validation)
        assert numbers == [number for number in list_numbers(validation) if number not in clinic.trained]


CHANGES_WITH_SKIPS = {
    "less training and more validation": (
        lambda: split_samples(range(80), range(80, 100)),
        lambda: split_samples(range(75), range(80, 105)),
    ),
    "new part with removed ids": (
        lambda: gpsl.split_dataset(ConcatDataset([create_samples(range(300))]), 0.2),
        lambda: gpsl.split_dataset(create_samples(range(30, 300)) + create_samples(range(1000, 1030)), 0.2),
    ),
    "appended to a positional split": (
        lambda: gpsl.split_dataset(NumberedSamples(range(200)), 0.2),
        lambda: gpsl.split_dataset(NumberedSamples(range(230)), 0.2),
    ),
}
CHANGES_OF_ALL_KEYS = {
    "renaming that keeps each role": (
        lambda: split_samples(range(80), range(80, 100)),
        lambda: [create_samples(numbers, "archive/") for numbers in (range(5, 80), range(85, 110))],
    ),
    "shift and normalization of separate datasets": (
        lambda: (NumberedSamples(range(100)), NumberedSamples(range(500, 540))),
        lambda: [NumberedSamples(numbers, offset=1) for numbers in (range(-7, 100), range(495, 540))],
    ),
}


@pytest.mark.parametrize("name", CHANGES_WITH_SKIPS | CHANGES_OF_ALL_KEYS)
def test_samples_that_may_have_moved_are_skipped_until_the_next_run(tmp_path, name):
    clinic, (create_original, create_changed) = (
        Clinic(tmp_path),
        (CHANGES_WITH_SKIPS | CHANGES_OF_ALL_KEYS)[name],
    )
    admitted_numbers = clinic.run_epoch(*create_original())
    numbers = list_numbers((datasets := create_changed())[1])
    expected = [n for n in numbers if n in admitted_numbers and name in CHANGES_WITH_SKIPS]
    assert (
        clinic.run_epoch(*datasets) == expected and clinic.skipped_count == len(numbers) - len(expected) > 0
    )
    clinic.start_run()
    assert clinic.run_epoch() == numbers


def test_duplicates_of_training_samples_can_be_removed_from_validation(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.open_epoch(*split_samples(range(80), range(75, 100), "validation/"))
    clinic.commit_step()
    corrected = split_samples([*range(80), *range(100, 110)], range(80, 100), "validation/")
    assert clinic.run_epoch(*corrected) == list(range(80, 100))


@pytest.mark.parametrize(
    "create_datasets",
    [
        lambda moved: gpsl.split_dataset(create_samples(range(100), ["images/", "archive/"][moved]), 0.2),
        lambda moved: gpsl.split_dataset(PrivatelyAugmentedSamples(["images/", "archive/"][moved]), 0.2),
        lambda moved: [
            *map(NumberedSamples, np.split(np.random.default_rng(0).permutation(200 + 10 * moved), [160]))
        ],
        split_randomly,
        lambda moved: [ConcatDataset([part]) for part in split_randomly(moved)],
        lambda moved: split_samples(range(50 + 5 * moved, 100 + 10 * moved), range(50 + 5 * moved)),
    ],
    ids=["renaming", "private generator", "shuffled arrays", "own generator", "wrapped parts", "first half"],
)
def test_redrawn_split_is_skipped_until_it_is_undone(tmp_path, create_datasets):
    clinic = Clinic(tmp_path)
    assert (expected := clinic.run_epoch(*create_datasets(0))) == list_numbers(clinic.datasets[1])
    clinic.run_evaluation(*create_datasets(1))
    assert clinic.skipped_count
    assert clinic.run_evaluation(*create_datasets(0)) == clinic.run_epoch() == expected


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("is_state_lost", [False, True])
@pytest.mark.parametrize("training_count", [80, 100])
def test_first_validation_data_that_was_trained_on_is_skipped(
    tmp_path, has_ids, is_state_lost, training_count
):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(NumberedSamples(range(100), has_ids), None)
    delete_histories(clinic) if is_state_lost else clinic.restart_client()
    datasets = NumberedSamples(range(training_count), has_ids), NumberedSamples(range(80, 100), has_ids)
    assert clinic.run_evaluation(*datasets) == clinic.run_epoch() == [] and clinic.skipped_count == 20


@pytest.mark.parametrize("training_count", [75, 85])
def test_training_may_shrink_or_grow_after_a_state_loss(tmp_path, training_count):
    clinic = Clinic(tmp_path)
    expected = clinic.run_epoch(*split_samples(range(80), range(100, 120)))
    clinic.replace_host()
    assert clinic.run_epoch(*split_samples(range(training_count), expected)) == expected == [*range(100, 120)]


def test_later_overlap_is_skipped_beside_a_strong_augmentation(tmp_path):
    clinic, training = Clinic(tmp_path), Augmented(create_samples(range(100)), 100)
    for first_number in (100, 80):
        assert clinic.run_epoch(training, create_samples(range(first_number, 120))) == list(range(100, 120))


def test_augmentation_does_not_hide_a_file_that_a_concat_dataset_shares(tmp_path):
    training = NumberedImages(tmp_path / "images", range(8)) + NumberedImages(
        tmp_path / "images", range(8, 17)
    )
    training.datasets[1].transform = torch.rand_like
    validation = NumberedImages(tmp_path / "images", range(16, 24))
    assert Clinic(tmp_path).run_epoch(training, validation) == list(range(17, 24))


class Truncated(Augmented):
    def __len__(self):
        return 80


class Visits(Augmented):
    """Selects one of the samples in each row of a `StackDataset`."""

    def __init__(self, subset, visit_index):
        self.subset, self.visit_index = subset, visit_index

    def __getitem__(self, index):
        return self.subset[index][self.visit_index]


def select_visits(_):
    patients = Subset(StackDataset(NumberedSamples(range(120)), NumberedSamples(range(200, 320))), range(100))
    return Visits(patients, 0), Visits(patients, 1)


DISTINCT_SAMPLES = {
    "equal indices": lambda _: [Subset(NumberedSamples(range(n, n + 50)), range(30)) for n in (0, 100)],
    "disjoint": lambda base: (Augmented(Subset(base, range(80)), 100), Subset(base, range(80, 120))),
    "other base": lambda base: (
        Augmented(Subset(NumberedSamples(range(200, 320)), range(100)), 100),
        Subset(base, range(80, 120)),
    ),
    "truncated": lambda base: (Truncated(Subset(base, range(100)), 100), Subset(base, range(80, 120))),
    "visits": select_visits,
}


@pytest.mark.parametrize(
    ("name", "skipped_count"),
    [("disjoint", 0), ("equal indices", 30), ("other base", 20), ("truncated", 0), ("visits", 100)],
)
def test_distinct_samples_are_skipped_only_without_ids(tmp_path, name, skipped_count):
    """Bases of equal length count as one base, and so may an augmented copy."""
    clinic, datasets = Clinic(tmp_path), DISTINCT_SAMPLES[name](NumberedSamples(range(120)))
    assert len(clinic.run_epoch(*datasets)) + skipped_count == len(datasets[1])
    assert clinic.skipped_count == skipped_count
    for role, dataset in zip(("training", "validation"), datasets, strict=True):
        dataset.sample_ids = [f"{role}-{row}" for row in range(len(dataset))]
    clinic.start_run()
    assert clinic.run_epoch() == list_numbers(datasets[1])


def test_equal_samples_can_leave_validation_while_others_enter_training(tmp_path):
    clinic, (training, validation) = Clinic(tmp_path), split_samples(range(90), range(100, 120))
    training.numbers[-2:] = validation.numbers[:2] = [999, 999]
    clinic.run_epoch(create_samples(range(80)), validation)
    assert clinic.run_epoch(training, create_samples(range(102, 120))) == list(range(102, 120))


def test_replacing_the_oldest_samples_loads_few_others(tmp_path, monkeypatch):
    def split_files(numbers):
        samples = NumberedSamples(numbers)
        samples.sample_ids = [f"{number}.png" for number in numbers]  # Row numbers would require a proof.
        return gpsl.split_dataset(samples, 0.2)

    clinic = Clinic(tmp_path)
    clinic.run_epoch(*split_files(range(950)))
    loaded_rows, load_sample = [], NumberedSamples.__getitem__
    monkeypatch.setattr(
        NumberedSamples, "__getitem__", lambda self, row: loaded_rows.append(row) or load_sample(self, row)
    )
    clinic.restart_client()
    clinic.open_epoch(*split_files(range(40, 990)))
    assert len(set(loaded_rows)) < 950 / 2


def test_renamed_samples_can_move_to_validation_before_their_list_commits(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.datasets = split_samples(range(80), range(80, 100), "validation/")
    clinic.take_inventory()
    clinic.restart_client()
    assert clinic.run_epoch(*split_samples(range(70), range(70, 100), "validation/")) == list(range(70, 100))


@pytest.mark.parametrize("is_history_lost", [False, True])
def test_restored_concat_dataset_is_accepted_after_one_with_validation_samples(tmp_path, is_history_lost):
    clinic, (training, validation) = Clinic(tmp_path), split_part(80, "flat")
    clinic.run_epoch(training, validation)
    delete_histories(clinic) if is_history_lost else clinic.restart_client()
    clinic.datasets = split_part(100, "flat")[0], validation
    clinic.worker.check_allocation(clinic.allocation)
    clinic.take_inventory()
    assert clinic.run_epoch(training, validation) == list(range(80, 100))


@pytest.mark.parametrize("first_load", ["check_allocation", "take_inventory", "run_evaluation"])
def test_moved_samples_are_skipped_in_every_first_load_without_a_history(tmp_path, first_load):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*(original := split_samples(range(80), range(80, 100))))
    delete_histories(clinic)
    clinic.datasets = split_samples(range(76), range(76, 100))
    if first_load == "check_allocation":
        clinic.worker.check_allocation(clinic.allocation)
    elif first_load == "take_inventory":
        clinic.take_inventory()
    assert clinic.run_evaluation() and clinic.skipped_count >= 4
    assert clinic.run_evaluation(*original) == clinic.run_epoch() == list(range(80, 100))


@pytest.mark.parametrize("direction", [1, -1])
def test_dataset_beside_a_concat_dataset_may_have_an_array_of_ids(tmp_path, direction):
    samples = create_samples(range(50, 100))
    samples.sample_ids = np.array(samples.sample_ids)
    datasets = [ConcatDataset([create_samples(range(50))]), samples][::direction]
    assert Clinic(tmp_path).run_epoch(*datasets) == list_numbers(datasets[1])
