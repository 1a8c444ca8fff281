import random

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, Subset, TensorDataset

from gpsl import split_dataset
from gpsl.errors import ConfigurationError, TaskError
from gpsl.model.task import find_sample_ids
from tests.data.test_image_dataset import load_dataset


def load_images(directory, rows, column="Patient ID", **options):
    """`rows` holds pairs of an image path and the text of its patient cell."""
    text = f"path,Edema,{column}\n" + "".join(f"{path},0,{patient}\n" for path, patient in rows)
    return load_dataset(directory, text, ["Edema"], **options)


def list_patients(dataset):
    """Return the directory names of the images, which are their true patients."""
    return {sample_id.split("/")[-2] for sample_id in find_sample_ids(dataset)}


@pytest.mark.parametrize("seed", range(10))
def test_patient_stays_on_one_side_through_changes_of_the_data(tmp_path, seed):
    generator, training_patients, validation_patients = random.Random(seed), set(), set()
    for _ in range(3):
        parts = []
        for _ in range(2):
            cell_format = generator.choice(["{}", "{:08}", " {}.0 "])
            patients = generator.choices(range(60), k=100)
            rows = [(f"{patient}/{generator.random()}", cell_format.format(patient)) for patient in patients]
            parts.append(load_images(tmp_path, rows, generator.choice(["Patient ID", "subject_id", "MRN"])))
        dataset = generator.choice([parts[0], Subset(parts[0], range(20, 90)), ConcatDataset(parts)])
        training, validation = split_dataset(dataset, 0.3)
        assert sorted([*training.indices, *validation.indices]) == list(range(len(dataset)))
        training_patients |= list_patients(training)
        validation_patients |= list_patients(validation)
    assert training_patients.isdisjoint(validation_patients)
    assert 10 <= len(validation_patients) <= 26


@pytest.mark.parametrize("convert", [iter, np.array, torch.tensor, torch.Tensor, lambda ids: map(str, ids)])
def test_type_of_the_callers_groups_does_not_change_the_split(convert):
    dataset, groups = TensorDataset(torch.zeros(200)), [index // 4 for index in range(200)]
    training, validation = split_dataset(dataset, 0.3, groups=convert(groups))
    assert validation.indices == split_dataset(dataset, 0.3, groups=groups)[1].indices != []
    assert {groups[row] for row in training.indices}.isdisjoint(groups[row] for row in validation.indices)


def test_unknown_groups_give_the_split_without_patients(tmp_path):
    rows = [(name, index // 4) for index in range(100) for name in (f"IM{index}.PNG", f"{index:05}")]
    dataset, ungrouped = load_images(tmp_path, rows), load_images(tmp_path, rows, "age")
    expected_rows = split_dataset(ungrouped, 0.3)[1].indices
    assert split_dataset(dataset, 0.3, groups=[None] * len(dataset))[1].indices == expected_rows


@pytest.mark.parametrize(
    ("groups", "message"),
    [
        ([1, 2], "has 2 values, but the dataset has 3"),
        ("abc", "not a str"),
        ({0: 1, 1: 1, 2: 1}, "not a dict"),
    ],
)
def test_invalid_groups_name_the_cause(groups, message):
    with pytest.raises(TaskError, match=message):
        split_dataset(TensorDataset(torch.zeros(3)), 0.5, groups=groups)


@pytest.mark.parametrize("cell", ["", "NA", "ANONYMOUS"])
def test_unknown_patient_is_not_one_large_group(tmp_path, caplog, cell):
    rows = [("first", 7), *((index, cell) for index in range(99))]
    assert 15 < len(split_dataset(load_images(tmp_path, rows), 0.3)[1]) < 45
    assert "for 99 of 100 images" in caplog.text
    with pytest.raises(ConfigurationError, match="line 3: the column 'case' is blank or a placeholder"):
        load_images(tmp_path, rows, "case", patient_column="case")


def test_row_may_end_before_the_patient_column(tmp_path):
    assert load_dataset(tmp_path, "path,Edema,patient\na,1\nb,0,P1", ["Edema"]).sample_groups == [None, "p1"]


def test_missing_patient_column_and_contradicting_rows_name_the_cause(tmp_path):
    with pytest.raises(ConfigurationError, match="no header row with the column 'case'"):
        load_images(tmp_path, [("a", 1)], patient_column="case")
    with pytest.raises(ConfigurationError, match="line 3: 'a' is also on line 2, with another patient"):
        load_images(tmp_path, [("a", 1), ("a", 2)])
