"""No evaluation uses a trained sample, and ordinary changes of the data keep the others.

`Clinic.run_evaluation` asserts the first part in every test.
"""

import contextlib
import itertools
import random
import shutil
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch.utils.data import ConcatDataset, Subset, TensorDataset, random_split

import gpsl
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.errors import TaskError
from gpsl.protocol import client_messages as wire
from gpsl.protocol.validation_skips import describe_skips
from tests.client.split_clinic import Clinic
from tests.client.test_sample_identity import Augmented, NumberedSamples
from tests.client.test_worker import WEIGHTS, finish_job

FIXTURES = Path(__file__).parents[1] / "compatibility"


def create_samples(numbers, prefix="images/"):
    samples = NumberedSamples(numbers)
    samples.sample_ids = [f"{prefix}{number % 1000:04}" for number in samples.numbers]
    return samples


def create_tensors(numbers):
    inputs, labels = zip(*NumberedSamples(numbers), strict=True)
    return TensorDataset(torch.stack(inputs), torch.tensor(labels))


def list_numbers(dataset):
    return sorted(int(dataset[row][1]) for row in range(len(dataset)))


def split_rows(kind, training, validation):
    """Return the two datasets of the given `(number, id)` pairs."""
    base = NumberedSamples(number for number, _ in training + validation)
    base.sample_ids = [name for _, name in training + validation] if "ids" in kind else None
    rows = range(len(training)), range(len(training), len(base))
    if kind == "tensors":
        return [create_tensors(base.numbers[part.start : part.stop]) for part in rows]
    parts = [Subset(base, part) for part in rows]
    if kind == "separate ids":
        parts = [ConcatDataset([part]) for part in parts]
    return Augmented(parts[0], 0.1), parts[1]


def name_rows(numbers):
    return [(number, f"a/{number}") for number in numbers]


KINDS = ["tensors", "subsets", "subsets with ids", "separate ids"]


def change_rows(generator, training, validation, new_numbers):
    count = generator.choice([1, 3])
    match generator.choice(
        ["none", "append", "remove", "move", "rename and move", "swap", "rename", "shuffle"]
    ):
        case "append":
            for rows in (training, validation):
                rows += name_rows(itertools.islice(new_numbers, count))
        case "remove":
            del generator.choice([training, validation])[1 : 1 + count]
        case "move" | "rename and move" as change:
            source, target = generator.sample([training, validation], 2)
            for _ in range(count):
                number, name = source.pop(generator.randrange(len(source)))
                target.insert(generator.randrange(len(target)), (number, name + "x" * (change != "move")))
        case "swap":
            first, second = (generator.randrange(len(rows)) for rows in (training, validation))
            training[first], validation[second] = validation[second], training[first]
        case "rename":
            for rows in (training, validation):
                rows[:] = [(number, f"b/{name}") for number, name in rows]
        case "shuffle":
            generator.shuffle(training)
            generator.shuffle(validation)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", range(8))
def test_random_history_validates_no_trained_sample(tmp_path, kind, seed):
    generator, new_numbers = random.Random(f"{kind} {seed}"), itertools.count(1000)
    clinic, versions = Clinic(tmp_path), [(name_rows(range(40)), name_rows(range(40, 65)))]
    assert clinic.run_epoch(*split_rows(kind, *versions[0])) == list(range(40, 65))
    shutil.copytree(clinic.state_directory, tmp_path / "backup")
    for _ in range(6):
        versions.append(
            tuple(map(list, versions[-1] if generator.random() < 0.7 else generator.choice(versions)))
        )
        change_rows(generator, *versions[-1], new_numbers)
        clinic.datasets = split_rows(kind, *versions[-1])
        match generator.randrange(10):
            case 0:
                clinic.replace_host(generator.choice([None, generator.randbytes(8)]))
            case 1:
                clinic.replace_host()
                shutil.copytree(tmp_path / "backup", clinic.state_directory, dirs_exist_ok=True)
            case 2:
                clinic.start_run(has_initial_weights=True)
            case 3:
                clinic.datasets = clinic.datasets[0], None
        if clinic.step and generator.random() < 0.5:
            clinic.run_evaluation()
        assert len(clinic.run_epoch()) + clinic.skipped_count == len(clinic.datasets[1] or ())


def split_parts(count):
    return gpsl.split_dataset(create_samples(range(count)) + create_samples(range(count, 150)), 0.3)


def split_duplicates(renamed_count):
    samples = create_tensors(range(150))
    samples.tensors[0][100:] = 0
    samples.sample_ids = create_samples(range(150)).sample_ids
    samples.sample_ids[:renamed_count] = create_samples(range(renamed_count), "archive/").sample_ids
    return gpsl.split_dataset(samples, 0.3)


def split_by_directory(first):
    groups = filter(None, [range(first, 0), range(100)])
    return gpsl.split_dataset(ConcatDataset([NumberedSamples(group, True) for group in groups]), 0.3)


MOVES = {
    "random_split": lambda moved: random_split(NumberedSamples(range(100 + moved)), [0.7, 0.3]),
    "random_split with ids": lambda moved: random_split(create_samples(range(100 + moved)), [0.7, 0.3]),
    "shifted rows": lambda moved: gpsl.split_dataset(NumberedSamples(range(-moved, 100)), 0.3),
    "two transforms": lambda moved: [
        gpsl.split_dataset(NumberedSamples(range(-moved, 100), offset=role), 0.3)[role] for role in (0, 1)
    ],
    "new normalization": lambda moved: [
        NumberedSamples(range(start - moved, 100, 2), offset=moved) for start in (0, 1)
    ],
    "few rows": lambda moved: [create_tensors(range(80 - moved)), create_tensors(range(80 - moved, 100))],
    "inserted part": lambda moved: split_by_directory(-moved),
    "other part": lambda moved: split_parts(60 + 30 * moved),
    "numbered parts": lambda moved: (
        create_samples(range(80 - moved)) + create_samples(range(1000, 1050)),
        create_samples(range(80 - moved, 100)),
    ),
    "renamed sample": lambda moved: (
        create_samples(range(moved, 80)),
        create_samples([*range(moved), *range(80, 100)], "validation/"),
    ),
    "partial renaming": lambda moved: split_duplicates(60 * moved),
}


@pytest.mark.parametrize("event", ["none", "replaced host", "second run", "both"])
@pytest.mark.parametrize("name", MOVES)
def test_moved_samples_are_skipped_and_counted(tmp_path, name, event, caplog):
    moved = 0
    clinic = Clinic(tmp_path, lambda: MOVES[name](moved))
    expected = clinic.run_epoch()
    assert expected and not clinic.skipped_count
    if event in ("replaced host", "both"):
        clinic.replace_host()
    moved = 1
    clinic.run_evaluation()
    assert clinic.skipped_count and "may have been trained on" in caplog.text
    moved = 0
    assert clinic.run_evaluation() == expected
    if event in ("second run", "both"):
        clinic.start_run(has_initial_weights=True)
    moved = 1
    assert len(clinic.run_epoch()) == clinic.reply.total_rows - clinic.skipped_count and clinic.skipped_count
    clinic.start_run()
    assert clinic.run_epoch() and not clinic.skipped_count


def wrap_subsets(has_ids):
    base = NumberedSamples(range(120), has_ids)
    return Augmented(Subset(base, range(100)), 100), Augmented(
        Subset(Subset(base, range(80, 120)), range(40)), 0
    )


def oversample_subset():
    training, validation = wrap_subsets(has_ids=False)
    return training + Subset(training, [0]), validation


OVERLAPS = {
    "oversampled subset": oversample_subset,
    "tensors": lambda: (create_tensors(range(100)), create_tensors(range(80, 120))),
    "ids in one": lambda: (create_samples(range(100)), NumberedSamples(range(80, 120))),
    "augmentation": lambda: (Augmented(create_samples(range(100)), 100), create_samples(range(80, 120))),
    "wrapped subsets": lambda: wrap_subsets(False),
    "wrapped subsets with ids": lambda: wrap_subsets(True),
    "repeated part": lambda: (
        Augmented(create_samples(range(100)), 100) + create_samples([0]),
        create_samples(range(80, 90)) + create_samples(range(90, 120)),
    ),
    "repeated index": lambda: (
        Subset(Augmented(create_samples(range(100)), 100), [*range(100), 0]),
        create_samples(range(80, 120)),
    ),
}


@pytest.mark.parametrize("name", OVERLAPS)
def test_only_the_initial_overlap_is_skipped(tmp_path, name):
    clinic = Clinic(tmp_path, OVERLAPS[name])
    for change_host in (clinic.restart_client, clinic.replace_host, clinic.restart_client):
        assert clinic.run_epoch() == list(range(100, 120)) and clinic.skipped_count == 20
        change_host()


def test_shift_among_equal_rows_is_skipped(tmp_path):
    clinic = Clinic(tmp_path)
    for start, expected in ((0, [*range(1, 40, 2), *[501] * 180]), (-1, [501] * 180)):
        datasets = (NumberedSamples([*range(start + role, 40, 2), *[500 + role] * 180]) for role in (0, 1))
        assert clinic.run_epoch(*datasets) == expected


def describe_inventory_skips(clinic):
    return describe_skips(clinic.summary, bytes([clinic.run_index] * 16))


def test_categorical_table_requires_ids_instead_of_validating_only_its_rare_rows(tmp_path):
    clinic = Clinic(tmp_path)
    datasets = NumberedSamples([*range(10)] * 8), NumberedSamples(range(12))
    assert clinic.run_epoch(*datasets) == [] and "have equal inputs" in describe_inventory_skips(clinic)
    for name, dataset in zip(("training", "validation"), datasets, strict=True):
        dataset.sample_ids = [f"{name}-{row}" for row in range(len(dataset))]
    clinic.start_run()
    clinic.open_epoch()
    assert clinic.run_evaluation(step=1) == list(range(12)) and not describe_inventory_skips(clinic)


@pytest.mark.parametrize("first_number", [70, 80])
@pytest.mark.parametrize("template", ["{}", "row-{}"])
def test_row_numbers_as_ids_are_replaced_by_inputs(tmp_path, template, first_number):
    datasets = NumberedSamples(range(80)), NumberedSamples(range(first_number, 100))
    for dataset in datasets:
        dataset.sample_ids = list(map(template.format, range(len(dataset))))
    assert Clinic(tmp_path).run_epoch(*datasets) == list(range(80, 100))


def declare_held_out(dataset):
    dataset.is_held_out = True
    return dataset


@pytest.mark.parametrize(
    "build_training",
    [
        lambda held_out: held_out,
        lambda held_out: NumberedSamples(range(50)) + held_out,
        lambda held_out: Augmented(Subset(held_out, range(10)), 1),
    ],
)
def test_training_on_a_held_out_dataset_is_refused(tmp_path, build_training):
    validation = declare_held_out(NumberedSamples(range(100, 120)))
    with pytest.raises(TaskError, match="is_held_out"):
        Clinic(tmp_path).open_epoch(build_training(validation), validation)


def test_held_out_part_does_not_cover_the_other_parts(tmp_path):
    validation = declare_held_out(NumberedSamples(range(100, 120))) + NumberedSamples(range(5))
    datasets = NumberedSamples(range(50)), Subset(validation, range(1, 25))
    assert Clinic(tmp_path).run_epoch(*datasets) == list(range(101, 120))


@pytest.mark.parametrize("has_ids", [False, True])
def test_declaration_on_a_subset_of_the_training_base_covers_only_earlier_runs(tmp_path, has_ids):
    clinic, base = Clinic(tmp_path), NumberedSamples(range(200, 300), has_ids)
    clinic.run_epoch(*gpsl.split_dataset(NumberedSamples(range(100), has_ids), 0.2))
    clinic.start_run(has_initial_weights=True)
    clinic.open_epoch(Subset(base, range(80)), validation := Subset(base, range(80, 100)))
    assert "skips 20 of 20" in (text := describe_inventory_skips(clinic)) and "to fine-tune" in text
    declare_held_out(validation)
    clinic.start_run(has_initial_weights=True)
    assert not describe_inventory_skips(clinic)
    assert clinic.run_epoch() == list(range(280, 300))
    assert clinic.run_epoch(Subset(base, range(90)), validation) == list(range(290, 300))


@pytest.mark.parametrize("validation_count", [20, 300])
def test_separate_dataset_is_validated_beside_an_augmented_one_without_ids(tmp_path, validation_count):
    clinic, expected = Clinic(tmp_path), list(range(300, 300 + validation_count))
    datasets = Augmented(NumberedSamples(range(300)), 1), NumberedSamples(expected)
    assert clinic.run_epoch(*datasets) == clinic.run_epoch() == expected


@pytest.mark.parametrize("cause", ["augmented copies", "too slowly"])
def test_ids_or_a_declaration_are_required_if_the_inputs_cannot_be_compared(tmp_path, monkeypatch, cause):
    training, validation = NumberedSamples(range(300)), NumberedSamples(range(300, 320))
    if cause == "augmented copies":
        training = Augmented(NumberedSamples(range(300, 320)), 1)
        training.subset.numbers[::16] = [None] * 2  # Unreadable rows must not hide the augmentation.
    else:
        training.has_fixed_order = True
        monkeypatch.setattr("gpsl.client.datasets.fingerprints.get_pass_timeout_s", lambda _: 0)
    clinic = Clinic(tmp_path)
    clinic.open_epoch(training, validation)
    assert clinic.run_evaluation(step=1) == [] and clinic.skipped_count == 20
    assert cause in describe_inventory_skips(clinic)
    assert cause in clinic.reply.skip_reason and "sample_ids" in clinic.reply.skip_reason
    validation.is_held_out = True
    assert clinic.run_evaluation(step=1) == list(range(300, 320))
    clinic.open_epoch()
    assert clinic.run_evaluation(step=1) == list(range(300, 320))


@pytest.mark.parametrize("kind", KINDS)
def test_validation_set_survives_deletions_an_outage_and_a_replaced_host(tmp_path, kind):
    clinic, validation = Clinic(tmp_path), name_rows(range(100, 130))
    clinic.run_epoch(*split_rows(kind, name_rows(range(60)), validation))
    datasets = split_rows(kind, name_rows(range(3, 70)), validation[2:])
    assert clinic.run_epoch(*datasets) == list(range(102, 130))
    assert clinic.run_epoch(datasets[0], None) == [] and clinic.reply.had_samples
    assert clinic.run_evaluation(*datasets) == clinic.run_epoch() == list(range(102, 130))
    for salt in (None, b"reissued"):
        clinic.replace_host(salt)
        if kind != "subsets":  # Nothing would identify the training samples of such an epoch.
            assert clinic.run_epoch(datasets[0], None) == []
        assert clinic.run_epoch(*datasets) == list(range(102, 130))
    clinic.replace_host()
    assert len(clinic.run_epoch(*split_rows(kind, name_rows(range(5, 80)), validation[3:]))) >= 22
    expected = clinic.run_evaluation()
    clinic.start_run(has_initial_weights=True)
    assert clinic.run_epoch() == expected


@pytest.mark.parametrize("create_dataset", [create_samples, create_tensors])
@pytest.mark.parametrize("is_host_replaced", [False, True])
def test_late_and_growing_validation_set_is_admitted(tmp_path, create_dataset, is_host_replaced):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(create_dataset(range(50)), None)
    assert not clinic.reply.had_samples
    if is_host_replaced:
        clinic.replace_host(b"reissued")
        clinic.run_epoch()
    assert clinic.run_evaluation(*map(create_dataset, (range(55), range(100, 110)))) == list(range(100, 110))
    assert clinic.run_epoch(*map(create_dataset, (range(60), range(100, 120)))) == list(range(100, 120))


def test_few_removed_inputs_do_not_exclude_new_samples(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(create_tensors(range(100)), None)
    assert clinic.run_epoch(create_tensors(range(95)), create_tensors(range(95, 120))) == list(
        range(100, 120)
    )


def test_split_dataset_with_ids_admits_new_samples(tmp_path):
    clinic = Clinic(tmp_path)
    for count in (50, 80):
        parts = [create_samples(range(start, start + count)) for start in (0, 1000)]
        parts[1].sample_ids = np.array(parts[1].sample_ids)
        datasets = gpsl.split_dataset(ConcatDataset(parts), 0.3)
        assert clinic.run_epoch(*datasets) == list_numbers(datasets[1])


def test_split_dataset_keeps_the_role_of_an_index():
    _, validation = gpsl.split_dataset(range(1000), 0.2)
    training, grown_validation = gpsl.split_dataset(range(2000), 0.2)
    assert 160 < len(validation) < 240 and grown_validation.indices[: len(validation)] == validation.indices
    assert sorted(training.indices + grown_validation.indices) == list(range(2000))


def test_reused_id_costs_only_its_own_sample(tmp_path):
    clinic, validation = Clinic(tmp_path), range(1100, 1120)
    clinic.run_epoch(create_samples(range(80)), create_samples(validation))
    assert clinic.run_epoch(create_samples(range(79)), create_samples([*validation, 1079])) == [*validation]


@pytest.mark.parametrize(("number", "admitted_numbers"), [(1023, [1023]), (23, [])])
def test_independently_numbered_dataset_may_reuse_a_removed_id(tmp_path, number, admitted_numbers):
    clinic, validation = Clinic(tmp_path), [*range(1000, 1020)]
    assert clinic.run_epoch(create_samples(range(80)), create_samples(validation)) == validation
    training = create_samples([*range(23), *range(24, 80)])
    assert clinic.run_epoch(training, create_samples([*validation, number])) == validation + admitted_numbers


def test_independently_numbered_parts_can_grow_and_shrink(tmp_path):
    clinic = Clinic(tmp_path)
    for count, validation in ((25, range(2000, 2020)), (23, range(2000, 2025))):
        training = create_samples(range(count)) + create_samples(range(1000, 1000 + count))
        assert clinic.run_epoch(training, create_samples(validation)) == list(validation)


def test_uncommitted_inventory_has_no_effect(tmp_path):
    clinic = Clinic(tmp_path)
    for _ in range(2):
        clinic.datasets = create_samples(range(100)), create_samples(range(100, 110))
        clinic.take_inventory()
        assert clinic.run_epoch(*map(create_samples, (range(80), range(80, 100)))) == list(range(80, 100))


@pytest.mark.parametrize("is_host_replaced", [False, True])
@pytest.mark.parametrize("wrong_numbers", [range(100), range(20, 100)])
def test_wrong_list_that_was_never_trained_has_no_effect(tmp_path, is_host_replaced, wrong_numbers):
    clinic, datasets = Clinic(tmp_path), (create_samples(range(80)), create_samples(range(80, 100)))
    clinic.run_epoch(*datasets)
    clinic.replace_host() if is_host_replaced else clinic.restart_client()
    clinic.run_evaluation(create_samples(wrong_numbers), datasets[1])
    with contextlib.suppress(SampleListChangedError):
        clinic.worker.check_allocation(clinic.allocation)
    clinic.datasets = datasets
    clinic.worker.check_allocation(clinic.allocation)
    assert clinic.run_evaluation() == clinic.run_epoch() == list(range(80, 100))


@pytest.mark.parametrize("kind", ["tensors", "subsets"])
def test_row_that_only_a_restart_has_trained_is_skipped(tmp_path, kind):
    clinic, rows = Clinic(tmp_path), name_rows(range(100))
    original = split_rows(kind, rows[:80], rows[80:])
    rows[7], rows[80] = rows[80], rows[7]
    changed = split_rows(kind, rows[:80], rows[80:])
    original[0].has_fixed_order = changed[0].has_fixed_order = True  # Otherwise the row is withdrawn.
    clinic.open_epoch(*original)
    clinic.datasets = changed
    clinic.restart_client()
    clinic.commit_step()
    assert clinic.run_evaluation(*original) == clinic.run_epoch() == list(range(81, 100))


@pytest.mark.parametrize("kind", KINDS)
def test_result_does_not_depend_on_the_progress_of_later_epochs(tmp_path, kind):
    clinic = Clinic(tmp_path)
    expected = clinic.run_epoch(*split_rows(kind, name_rows(range(80)), name_rows(range(80, 100))))
    training, _ = split_rows(kind, name_rows(range(90)), name_rows(range(90, 100)))
    clinic.open_epoch(training, clinic.datasets[1])
    assert clinic.run_evaluation() == expected
    clinic.commit_step()
    assert clinic.run_evaluation(step=1) == expected and clinic.run_evaluation() == list(range(90, 100))


def test_samples_of_a_trained_group_are_skipped(tmp_path):
    def create_grouped(numbers):
        samples = create_samples(numbers)
        samples.sample_groups = [f"patient {number % 100}" if number % 10 else None for number in numbers]
        return Augmented(samples, 0)

    clinic, validation = Clinic(tmp_path), create_grouped(range(140, 160))
    assert clinic.run_epoch(create_grouped(range(45)), validation) == [140, *range(145, 160)]
    for training_count in (50, 30):
        assert clinic.run_epoch(create_grouped(range(training_count)), validation) == [140, *range(150, 160)]


FORMER_SPLITS = {
    "30b5bc1-client-state/ids": lambda n: [
        NumberedSamples(r, True) for r in (range(80 - n), range(80 - n, 100))
    ],
    "30b5bc1-client-state/inputs": lambda n: [*map(NumberedSamples, (range(80 - n), range(80 - n, 100)))],
    "30b5bc1-client-state/random-split": lambda n: random_split(
        NumberedSamples(range(100 + n)), [80, 20 + n]
    ),
    "72dc0bd-client-state": lambda n: [
        NumberedSamples(part, True) for part in np.split(np.random.permutation(20), [15 - n])
    ],
}


@pytest.mark.parametrize("name", FORMER_SPLITS)
@pytest.mark.parametrize("has_initial_weights", [False, True])
def test_split_that_an_earlier_release_stored_still_applies(tmp_path, name, has_initial_weights):
    """Each release wrote its file for a `moved_count` of 0."""
    for moved_count in (0, 1):
        clinic = Clinic(tmp_path / str(moved_count), lambda count=moved_count: FORMER_SPLITS[name](count))
        shutil.copytree(FIXTURES / name, clinic.state_directory, dirs_exist_ok=True)
        if has_initial_weights:
            clinic.start_run(has_initial_weights)
        for numbers in (clinic.run_evaluation(step=1), clinic.run_epoch(), clinic.run_epoch()):
            if moved_count == 0:
                assert len(expected := numbers) == clinic.reply.total_rows
            else:
                assert numbers == (expected if name.endswith(("ids", "state")) else [])


def test_validation_request_reports_each_chunk_as_progress(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(NumberedSamples(range(40), True), NumberedSamples(range(40, 100), True))
    clinic.worker._engine.training = replace(clinic.worker._engine.training, client_chunk_size=5)
    request = wire.ValidationRequest(1, 0, WEIGHTS, 0, 70, split_context=clinic.build_context(1))
    job, durations = clinic.worker.run_validation(request), []
    next(job)
    clinic.worker._source.on_load = durations.append
    assert finish_job(job).total_rows == 60 and len(durations) == 11
