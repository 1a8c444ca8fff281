"""`gpsl evaluate` skips the samples that its weights may have learned from, and costs later runs none."""

import itertools
import random
import shutil

import pytest
from torch.utils.data import Subset

import gpsl
from gpsl.client.records import write_previous_run_id
from gpsl.client.validation.split_store import SPLIT_HISTORIES_DIRECTORY_NAME
from tests.client.split_clinic import Clinic
from tests.client.test_sample_identity import NumberedSamples
from tests.client.test_trained_images import NumberedImages
from tests.client.test_validation_split import (
    FIXTURES,
    KINDS,
    OVERLAPS,
    change_rows,
    create_samples,
    declare_held_out,
    describe_inventory_skips,
    name_rows,
    split_rows,
)


def build_split(first_validation_number):
    """Return 40 training and 20 validation samples."""
    validation = range(first_validation_number, first_validation_number + 20)
    return NumberedSamples(sorted(set(range(100, 160)) - set(validation)), True), NumberedSamples(
        validation, True
    )


def evaluate_weights(clinic, split, source_index=None):
    clinic.start_run(has_initial_weights=True, is_evaluation=True, source_index=source_index)
    clinic.trained = set()
    clinic.open_epoch(*split)
    return clinic.run_evaluation()


def test_evaluation_on_another_split_does_not_count_as_training(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*build_split(100))
    assert evaluate_weights(clinic, build_split(115)) == list(range(115, 120))
    assert evaluate_weights(clinic, build_split(100)) == list(range(100, 120))


def test_export_is_judged_by_its_own_run_and_an_unknown_file_by_all(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*build_split(100))
    clinic.start_run()
    clinic.run_epoch(*build_split(110))
    assert evaluate_weights(clinic, build_split(100), source_index=0) == list(range(100, 120))
    assert evaluate_weights(clinic, build_split(100), source_index=1) == list(range(110, 120))
    for source_index in (None, 99):
        assert evaluate_weights(clinic, build_split(100), source_index) == list(range(110, 120))


def test_client_without_training_samples_reports_its_validation_layout_only_for_an_evaluation(tmp_path):
    clinic, validation = Clinic(tmp_path), build_split(100)[1]
    clinic.datasets = [], validation
    assert clinic.take_inventory().layout is None
    assert evaluate_weights(clinic, ([], validation)) == list(range(100, 120))
    assert clinic.take_inventory().layout == clinic.reply.layout is not None


def create_patients(numbers):
    samples = create_samples(numbers)
    samples.sample_groups = [f"patient {number % 100}" for number in numbers]
    return samples


@pytest.mark.parametrize("new_numbers", [[], [99], [50]])
def test_groups_that_are_added_after_training_exclude_the_trained_ones(tmp_path, new_numbers):
    """Sample 50 is new, so the weights have not learned from its patient."""
    clinic = Clinic(tmp_path)
    clinic.run_epoch(create_samples(range(45)), create_samples(range(140, 160)))
    split = create_patients([*range(45), *new_numbers]), create_patients(range(140, 160))
    assert evaluate_weights(clinic, split, 0) == list(range(145, 160))


@pytest.mark.parametrize("next_action", ["epoch", "final evaluation", "export"])
@pytest.mark.parametrize("is_moved", [False, True])
def test_corrected_patient_id_excludes_the_other_samples_of_its_patient(tmp_path, next_action, is_moved):
    """Sample 45 trains without a patient, and then gets that of sample 145."""
    clinic, training, validation = (
        Clinic(tmp_path),
        create_patients(range(46)),
        create_patients(range(145, 160)),
    )
    training.sample_groups[45] = None
    if not is_moved:  # Two records of one patient are merged instead.
        validation.sample_groups[0], training = "other patient", create_patients(range(46))
    assert clinic.run_epoch(training, validation) == list(range(145, 160))
    split = create_patients(range(46 - is_moved)), create_patients([*[45] * is_moved, *range(145, 160)])
    if next_action == "export":
        assert evaluate_weights(clinic, split, 0) == list(range(146, 160))
    elif next_action == "final evaluation":
        assert clinic.run_evaluation(*split) == list(range(146, 160))
    else:
        assert clinic.run_epoch(*split) == clinic.run_evaluation(step=1) == list(range(146, 160))
        assert clinic.run_epoch(create_patients(range(45)), create_patients(range(145, 160)))[0] == 146


SPLITS = OVERLAPS | {
    "patients": lambda: (create_patients(range(45)), create_patients(range(140, 160))),
    "parts": lambda: gpsl.split_dataset(create_samples(range(50)) + create_samples(range(50, 99)), 0.3),
}


@pytest.mark.parametrize("name", SPLITS)
def test_export_gets_the_result_of_its_run_with_and_without_training_data(tmp_path, name):
    clinic, (training, validation) = Clinic(tmp_path), SPLITS[name]()
    expected, skips = clinic.run_epoch(training, validation), describe_inventory_skips(clinic)
    assert expected and evaluate_weights(clinic, (training, validation), 0) == expected
    assert describe_inventory_skips(clinic) == skips
    assert evaluate_weights(clinic, ([], validation), 0) == expected
    for _ in range(2):
        clinic.replace_host()
        assert evaluate_weights(clinic, (training, validation), 0) == expected


def test_declaration_of_a_fine_tuning_run_does_not_hide_its_sources(tmp_path):
    clinic, new_training = Clinic(tmp_path), create_samples(range(200, 240))
    clinic.run_epoch(create_samples(range(40)), create_samples(range(40, 60)))
    clinic.start_run(has_initial_weights=True)
    clinic.run_epoch(new_training, declare_held_out(create_samples(range(300, 310))))
    clinic.start_run()
    clinic.run_epoch(create_samples(range(60)), None)
    assert evaluate_weights(clinic, (new_training, create_samples(range(60))), 1) == list(range(40, 60))


@pytest.mark.parametrize("has_later_run", [False, True])
def test_lost_run_counts_in_every_later_evaluation(tmp_path, has_later_run):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*build_split(100))
    clinic.replace_host()
    if has_later_run:
        clinic.start_run()
        clinic.run_epoch(*build_split(120))
    for source_index in (0, None, 0):
        assert evaluate_weights(clinic, build_split(120), source_index) == []
    assert evaluate_weights(clinic, build_split(100), 0) == list(range(100, 120))


def lose_two_runs(tmp_path):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*build_split(100))
    clinic.start_run()
    clinic.run_epoch(*build_split(120))
    clinic.replace_host()
    return clinic


def test_export_of_an_earlier_lost_run_is_judged_by_that_run(tmp_path):
    clinic = lose_two_runs(tmp_path)
    assert evaluate_weights(clinic, build_split(120), 1) == list(range(120, 140))
    assert evaluate_weights(clinic, build_split(120), 0) == []
    assert evaluate_weights(clinic, build_split(100), 0) == list(range(100, 120))


@pytest.mark.parametrize("continues_run", [False, True])
def test_unknown_weights_skip_the_samples_of_all_lost_runs(tmp_path, continues_run):
    clinic = lose_two_runs(tmp_path)
    if continues_run:
        assert clinic.run_epoch() == list(range(120, 140))
        clinic.replace_host()
    assert evaluate_weights(clinic, build_split(120)) == []


@pytest.mark.parametrize("has_later_run", [False, True])
def test_epoch_after_a_state_loss_does_not_hide_the_earlier_runs(tmp_path, has_later_run):
    clinic = lose_two_runs(tmp_path)
    assert clinic.run_epoch() == list(range(120, 140))
    if has_later_run:
        clinic.start_run()
        assert clinic.run_epoch() == list(range(120, 140))
    assert evaluate_weights(clinic, build_split(120), 1) == list(range(120, 140))
    assert evaluate_weights(clinic, build_split(120)) == []


@pytest.mark.parametrize(("second_count", "expected"), [(20, []), (40, list(range(40, 60)))])
def test_run_without_validation_does_not_hide_the_earlier_runs(tmp_path, second_count, expected):
    clinic, training = Clinic(tmp_path), NumberedSamples(range(second_count), True)
    clinic.run_epoch(NumberedSamples(range(40), True), NumberedSamples(range(40, 60), True))
    clinic.start_run()
    task = clinic.worker._source.engine.task
    task.load_validation_dataset = gpsl.Task.load_validation_dataset.__get__(task)
    for _ in range(2):
        clinic.open_epoch(training, None)
        clinic.commit_step()
    clinic.replace_host()
    validation = NumberedSamples(range(second_count, second_count + 20), True)
    assert evaluate_weights(clinic, (training, validation)) == expected


@pytest.mark.parametrize("has_validation_samples", [False, True])
def test_uncommitted_first_inventory_does_not_hide_the_earlier_runs(tmp_path, has_validation_samples):
    clinic = Clinic(tmp_path)
    clinic.run_epoch(*build_split(100))
    clinic.start_run()
    clinic.take_inventory()
    training, validation = build_split(115)
    clinic.run_epoch(training, validation if has_validation_samples else NumberedSamples([], True))
    clinic.replace_host()
    assert set(evaluate_weights(clinic, (training, validation))) <= set(range(115, 120))


def test_validation_samples_of_a_later_epoch_are_compared_with_the_earlier_runs(tmp_path):
    clinic, untrained = Clinic(tmp_path), list(range(100, 400))
    clinic.run_epoch(NumberedSamples(range(40), True), NumberedSamples(untrained, True))
    clinic.start_run()
    for moved in [], [38], [38, 39]:
        split = NumberedSamples(range(38), True), NumberedSamples(moved + untrained, True)
        assert clinic.run_epoch(*split) == moved + untrained
    clinic.replace_host()
    numbers = evaluate_weights(clinic, split)
    assert min(numbers) >= 100 and len(numbers) >= 275


@pytest.mark.parametrize("second_training", [range(50), range(10, 50), range(39)])
def test_unknown_weights_keep_the_samples_that_no_lost_run_has_trained(tmp_path, second_training):
    clinic, untrained = Clinic(tmp_path), list(range(100, 400))
    clinic.run_epoch(NumberedSamples(range(40), True), NumberedSamples(untrained, True))
    clinic.start_run()
    moved = [] if 39 in second_training else [39]
    split = NumberedSamples(second_training, True), NumberedSamples(moved + untrained, True)
    assert clinic.run_epoch(*split) == moved + untrained and len(clinic.summary) <= 1024
    clinic.replace_host()
    numbers = evaluate_weights(clinic, split)
    assert 39 not in numbers and len(numbers) >= (285 if moved else 300)


def test_pixels_count_only_for_the_lineage(tmp_path):
    images, clinic = NumberedImages(tmp_path / "images", range(30)), Clinic(tmp_path)
    copies = declare_held_out(NumberedImages(tmp_path / "copies", range(30), "copy-{}.png"))
    for run_index, start in enumerate((0, 10, 20)):
        if run_index:
            clinic.start_run(has_initial_weights=run_index == 1)
        clinic.run_epoch(Subset(images, range(start, start + 10)), None)
    results = [evaluate_weights(clinic, ([], copies), source_index) for source_index in (0, 1, 2, None)]
    assert results == [list(range(10, 30)), list(range(20, 30)), list(range(20)), []]


def load_format_1_histories(tmp_path):
    """0.5.0 wrote them for the first two runs of the test of a fine-tuning run's declaration."""
    clinic = Clinic(tmp_path)
    shutil.copytree(
        FIXTURES / "e987dbab-split-histories", clinic.state_directory / SPLIT_HISTORIES_DIRECTORY_NAME
    )
    clinic.run_index = 1
    return clinic


def test_format_1_export_from_random_weights_counts_no_other_run(tmp_path):
    clinic = load_format_1_histories(tmp_path)
    clinic.has_export_sources = False
    split = create_samples(range(200, 240)), create_samples(range(60))
    assert evaluate_weights(clinic, split, 1) == list(range(60))


@pytest.mark.parametrize("has_marker", [False, True])
def test_format_1_export_counts_no_later_run(tmp_path, has_marker):
    clinic = load_format_1_histories(tmp_path)
    if has_marker:  # It reverses the order of the two runs, so that the one with the declaration is first.
        write_previous_run_id(clinic.state_directory / "records" / bytes(16).hex(), bytes([1] * 16))
    split = create_samples([*range(40), *range(200, 240)]), create_samples(range(60))
    assert evaluate_weights(clinic, split, 1) == list(range(0 if has_marker else 40, 60))


def test_histories_of_format_1_keep_their_lineage(tmp_path):
    clinic = load_format_1_histories(tmp_path)
    clinic.start_run()
    clinic.run_epoch(create_samples(range(60)), None)
    for source_index in (0, 1):
        split = create_samples(range(200, 240)), create_samples(range(60))
        assert evaluate_weights(clinic, split, source_index) == list(range(40, 60))


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", [0, 1, 2, 6])
def test_random_runs_exports_and_state_losses(tmp_path, kind, seed):
    """No evaluation has a sample of the weights' real batches, and unchanged data gives the run's result."""
    generator, new_numbers = random.Random(f"{kind} {seed}"), itertools.count(1000)
    clinic, rows = Clinic(tmp_path), (name_rows(range(40)), name_rows(range(40, 65)))
    exports, skip_counts, lost_skip_counts = {}, {}, {}
    for _ in range(4):
        if exports:
            known_indices = exports.keys() - list(lost_skip_counts)[:-1]  # See the expected failure above.
            source_index = generator.choice([None, *sorted(known_indices)])
            clinic.start_run(has_initial_weights=source_index is not None)
            clinic.trained = set() if source_index is None else set(exports[source_index][0])
            rows = tuple(map(list, rows))
            change_rows(generator, *rows, new_numbers)
        result = clinic.run_epoch(*split_rows(kind, *rows))
        exports[clinic.run_index] = set(clinic.trained), rows, result
        skip_counts[clinic.run_index] = clinic.skipped_count
        if generator.random() < 0.3:
            clinic.replace_host()
            lost_skip_counts = dict(skip_counts)
        for _ in range(3):
            trained, own_rows, expected = exports[source_index := generator.choice(list(exports))]
            evaluated_rows = generator.choice([own_rows, rows, own_rows[::-1]])
            training, validation = split_rows(kind, *evaluated_rows)
            has_training = generator.random() < 0.7
            result = evaluate_weights(clinic, (training if has_training else [], validation), source_index)
            assert trained.isdisjoint(result)
            skip_count = lost_skip_counts.get(source_index)  # Each skip can cost a bucket of the summary.
            if evaluated_rows is own_rows and (skip_count is None or (has_training and not skip_count)):
                assert result == expected


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize(("kept_count", "lost_count"), [(0, 1), (1, 1), (1, 2)])
def test_export_counts_the_epochs_that_a_restored_ledger_has_lost(
    tmp_path, kept_count, lost_count, is_resumed
):
    clinic, split = Clinic(tmp_path), (create_samples(range(40)), create_samples(range(40, 60)))
    for _ in range(kept_count):
        clinic.run_epoch(*split)
    backup = clinic.step, clinic.summary, clinic.allocation
    for _ in range(lost_count):
        clinic.run_epoch(create_samples(range(48)), split[1])
    clinic.step, clinic.summary, clinic.allocation = backup
    clinic.restart_client()
    if is_resumed:
        clinic.run_epoch(*split)
    assert evaluate_weights(clinic, split, 0) == list(range(48, 60))


def test_evaluation_after_a_restore_counts_the_repeated_epoch(tmp_path):
    clinic, validation = Clinic(tmp_path), create_samples(range(40, 60))
    clinic.run_epoch(create_samples(range(40)), validation)
    backup = clinic.step, clinic.summary, clinic.allocation
    for _ in range(3):
        clinic.run_epoch()
    clinic.step, clinic.summary, clinic.allocation = backup
    clinic.restart_client()
    assert clinic.run_epoch(create_samples(range(48)), validation) == list(range(48, 60))
