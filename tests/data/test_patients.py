import errno
import random
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest
import torch
from pydicom import uid
from torch.utils.data import ConcatDataset, Subset, TensorDataset

from gpsl import split_dataset
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.validation import split_listing
from gpsl.client.validation.sample_keys import list_group_keys
from gpsl.data import dicom_patients
from gpsl.data.patients import ImagePatients, PatientColumn
from gpsl.errors import ConfigurationError, TaskError
from gpsl.model.task import find_sample_ids
from tests.data.test_dicom import PIXELS_12, encode_dicom
from tests.data.test_image_dataset import load_dataset
from tests.data.test_image_files import build_dicom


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


@pytest.mark.parametrize(
    "column",
    ["Patient Number", "# patient_id", "Pat. No.", "Patient #", "Patienten-ID", "anon_subject_id", "PID"],
)
def test_other_names_of_the_patient_column_are_recognized(tmp_path, column):
    assert load_dataset(tmp_path, f"{column},path,Edema\nP1,a,1", ["Edema"]).sample_groups == ["p1"]


@pytest.mark.parametrize("column", ["Patient Name", "case_id", "Patient Age", "Patient Gender", "inpatient"])
def test_ignored_column_is_named_if_it_may_identify_patients(tmp_path, caplog, column):
    assert load_images(tmp_path, [("a", 1)], column).sample_groups is None
    assert (f"{column!r} is ignored" in caplog.text) == (column in ("Patient Name", "case_id"))


@pytest.mark.parametrize("cell", ["1.23457E+11", '"1,23457E+11"', "1E+12", "1.23E+08"])
def test_rounded_id_is_refused_except_in_a_former_run(tmp_path, cell):
    exact_rows = [("a", "1e+05"), ("b", "1.23456789012E+11"), ("c", "12e34")]
    assert None not in load_images(tmp_path, exact_rows).sample_groups
    with pytest.raises(ConfigurationError, match=r"line 5: .* a spreadsheet has rounded"):
        load_images(tmp_path, [*exact_rows, ("d", cell)])


@pytest.mark.parametrize(
    ("cell", "count"), [("ANONYMOUS", 120), ("XXX", 20), ("0", 120), ("999999", 120), ("Unbekannt", 120)]
)
def test_growth_does_not_move_the_images_of_a_placeholder(tmp_path, cell, count):
    for row_count in (count, count + 10, 1000):
        rows = [(f"{row:04}", cell if row < count else f"P{row // 2}") for row in range(row_count)]
        groups = load_images(tmp_path, rows).sample_groups
        assert [row for row, group in enumerate(groups) if group is None] == list(range(count))


@pytest.mark.parametrize("patients", [[0] * 60 + [1] * 60 + [2] * 60, ["ab"] * 60 + [*"cdefghijk"] * 7])
def test_patient_with_many_images_is_no_placeholder(tmp_path, patients):
    assert None not in load_images(tmp_path, enumerate(patients)).sample_groups


def write_dicom(path, patient, padding_bytes=0, **options):
    dataset = build_dicom(PIXELS_12, bits=12, PatientID=patient)
    dataset.add_new(0x00091001, "OB", bytes(padding_bytes))
    path.write_bytes(encode_dicom(dataset, **options))


def load_dicom_files(directory, patient_count=20):
    (directory / "images").mkdir(exist_ok=True)
    for patient in range(patient_count):
        (directory / "images" / str(patient)).mkdir(exist_ok=True)
        for visit in range(3):
            write_dicom(directory / f"images/{patient}/{visit}", f"P{patient}")
    return load_images(directory, [(f"images/{i // 3}/{i % 3}", 0) for i in range(3 * patient_count)], "site")


def test_dicom_patient_stays_on_one_side(tmp_path):
    training, validation = map(list_patients, split_dataset(load_dicom_files(tmp_path), 0.3))
    assert training and validation and training.isdisjoint(validation)


def test_patient_id_is_found_wherever_the_first_read_ends(tmp_path):
    sizes = [*range(3400, 4100, 2), 100_000]
    for size in sizes:
        write_dicom(tmp_path / str(size), "A-long-patient-identifier-1", size)
    assert set(dicom_patients.read_dicom_patients(tmp_path, list(map(str, sizes)))) == {
        "a-long-patient-identifier-1"
    }


@pytest.mark.parametrize("padding_bytes", [0, 100_000])
def test_patient_id_of_a_large_deflated_file_is_found(tmp_path, monkeypatch, padding_bytes):
    monkeypatch.setattr(dicom_patients, "HEADER_BYTE_COUNTS", (2**12, 2**16))
    dataset = build_dicom(np.random.default_rng(0).integers(0, 256, (512, 512), np.uint8), PatientID="P7")
    dataset.add_new(0x00091001, "OB", bytes(padding_bytes))
    dataset.file_meta.TransferSyntaxUID = uid.DeflatedExplicitVRLittleEndian
    (tmp_path / "image").write_bytes(encode_dicom(dataset))
    assert dicom_patients.read_dicom_patients(tmp_path, ["image"]) == ["p7"]


@pytest.mark.parametrize(
    "path_format",
    ["train/patient{:05}/study{}/view.jpg", "Sub-{}_ses-{}.png", "p10/p1000{:04}/s{}/1.jpg", "PAT_{}/{}.png"],
)
def test_patient_that_only_the_path_names_stays_on_one_side(tmp_path, caplog, path_format):
    patient_by_path = {path_format.format(index // 4, index % 4): index // 4 for index in range(160)}
    dataset = load_images(tmp_path, [(path, 0) for path in patient_by_path], "age")
    training, validation = (
        set(map(patient_by_path.get, find_sample_ids(part))) for part in split_dataset(dataset, 0.3)
    )
    assert training and validation and training.isdisjoint(validation) and not caplog.text


@pytest.mark.parametrize(("path_format", "has_warning"), [("{}/{}.png", True), ("script{}-{}.png", False)])
def test_directories_without_patients_are_a_warning(tmp_path, caplog, path_format, has_warning):
    rows = [(path_format.format(index // 4, index % 4), 0) for index in range(40)]
    assert load_images(tmp_path, rows, "age").sample_groups is None
    assert ("its images are in 10 directories" in caplog.text) == has_warning


def test_unreadable_file_keeps_its_patient_and_an_error_of_the_host_is_raised(tmp_path, monkeypatch):
    rows = [(name, 0) for name in "abcd"]
    for name in "abc":
        write_dicom(tmp_path / name, name)
    assert load_images(tmp_path, rows, "site").sample_groups == [*"abc", None]
    (tmp_path / "a").unlink()
    (tmp_path / "b").write_bytes(b"corrupt")
    write_dicom(tmp_path / "c", "corrected")
    assert load_images(tmp_path, rows, "site").sample_groups == ["a", "b", "corrected", None]
    write_dicom(tmp_path / "d", "d")
    monkeypatch.setattr(dicom_patients, "_parse_file", Mock(side_effect=OSError(errno.EIO, "I/O error")))
    with pytest.raises(OSError, match="I/O error"):
        split_dataset(load_images(tmp_path, rows, "site"), 0.3)


def test_dataset_whose_ids_are_filtered_keeps_their_patients(tmp_path):
    dataset = load_dicom_files(tmp_path)
    dataset.sample_ids, dataset.labels = dataset.sample_ids[10:], dataset.labels[10:]
    assert set.isdisjoint(*map(list_patients, split_dataset(dataset, 0.3)))


@pytest.mark.parametrize("cell", ["", "ANONYMOUS"])
def test_each_row_without_a_patient_has_that_of_its_dicom_file(tmp_path, cell):
    for name in "abc":
        write_dicom(tmp_path / name, f"P{name}")
    dataset = load_images(tmp_path, [("a", cell), ("b", 4711), ("c", cell)])
    assert dataset.sample_groups == ["pa", "4711", "pc"]


def test_patient_id_that_all_files_share_is_a_warning(tmp_path, caplog):
    for index in range(50):
        write_dicom(tmp_path / str(index), "P1")
    assert load_images(tmp_path, [(index, 0) for index in range(50)], "site").sample_groups is None
    assert "PatientID is blank or a placeholder for 50 of 50 images" in caplog.text


def test_client_reports_progress_before_it_has_read_all_headers(tmp_path, monkeypatch):
    monkeypatch.setattr(dicom_patients, "CHUNK_FILES", 10)
    dataset, source = load_dicom_files(tmp_path), DatasetSource(MagicMock(), Mock(), 0, on_load=Mock())
    monkeypatch.setattr(split_listing, "_list_samples", Mock(return_value=Mock(is_overlapping=())))
    assert len(set(split_listing.list_split(source, Mock(dataset=dataset), None).training_groups)) == 20
    assert source.on_load.call_count > len(dataset) // 10


@pytest.mark.parametrize(
    "text",
    [
        "path,Patient No,Edema,Patient No\na,P1,0,P1",
        "path,Edema,Participant\na,0,P1\na,0,P2",
        "path,Edema,Participant\na,0,P2\na,0,P1",
    ],
)
def test_inferred_patient_column_may_repeat_or_disagree(tmp_path, text):
    assert load_dataset(tmp_path, text, ["Edema"]).list_patients() == ["p1"]


def test_word_in_an_ambiguous_column_is_no_patient(tmp_path):
    rows = [("a", "Chest"), ("b", "S1")]
    assert load_images(tmp_path, rows, "Subject").sample_groups == [None, "s1"]
    assert load_images(tmp_path, rows, "Subject", patient_column="Subject").sample_groups == ["chest", "s1"]


def test_exact_id_with_an_exponent_equals_its_integer(tmp_path):
    rows = [("a", "1.25e+08"), ("b", 125000000)]
    assert load_images(tmp_path, rows).sample_groups == ["125000000"] * 2


def test_placeholder_of_the_headers_is_recognized_among_all_rows(tmp_path, monkeypatch):
    monkeypatch.setattr("gpsl.data.patients.read_dicom_patients", lambda _, paths: ["hosp01"] * len(paths))
    cells = [None, *(f"p{row}" for row in range(99))]
    column = PatientColumn(tmp_path, [], "patient_id", False, list(range(100)))
    assert ImagePatients(tmp_path, list(map(str, range(100))), cells, column).list_groups() == cells


def load_patient_parts(directory, monkeypatch, patients, has_column=False):
    """Return an `ImageDataset` of 50 images for each of `patients`. An image's directory is its PatientID."""
    monkeypatch.setattr(
        "gpsl.data.patients.read_dicom_patients", lambda _, paths: [path.split("/")[0] for path in paths]
    )
    parts = []
    for index, patient in enumerate(patients):
        (directory / str(index)).mkdir()
        rows = [(f"{patient}/{number}", patient) for number in range(50)]
        parts.append(load_images(directory / str(index), rows, "mrn" if has_column else "site"))
    return parts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the files equal those of anonymized exports")
@pytest.mark.parametrize("has_column", [False, True])
def test_dataset_for_each_patient_stays_on_one_side(tmp_path, monkeypatch, has_column):
    parts = load_patient_parts(tmp_path, monkeypatch, [f"p{index}" for index in range(12)], has_column)
    sides = split_dataset(ConcatDataset(parts), 0.3)
    training, validation = map(list_patients, sides)
    assert training and validation and training.isdisjoint(validation)
    assert len(set(list_group_keys(sides[1]))) == len(validation)


def test_added_export_with_a_constant_patient_moves_no_image(tmp_path, monkeypatch):
    parts = load_patient_parts(tmp_path, monkeypatch, [f"ANON{year}" for year in range(2020, 2032)])
    rows = [split_dataset(ConcatDataset(parts[:count]), 0.2)[1].indices for count in (2, 3, 12)]
    assert rows[0] == [row for row in rows[1] if row < 100] == [row for row in rows[2] if row < 100] != []


@pytest.mark.parametrize(
    "patients", [["h1"] * 5, ["h1", "h2"], ["h1"] * 3 + ["p1", "p2"], ["anonymous", "p1", "p2", "p3"]]
)
def test_placeholder_of_whole_parts_is_no_patient(tmp_path, monkeypatch, patients):
    _, validation = split_dataset(ConcatDataset(load_patient_parts(tmp_path, monkeypatch, patients)), 0.3)
    assert 5 < sum(row < 50 for row in validation.indices) < 30


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only its share of the rows shows a placeholder"
)
def test_growth_does_not_move_the_images_of_a_placeholder_that_looks_like_an_id(tmp_path):
    rows = [(f"{row:04}", "P0001" if row < 120 else f"P{row // 2}") for row in range(300)]
    before, after = (split_dataset(load_images(tmp_path, rows[:count]), 0.3)[1] for count in (130, 300))
    assert before.indices == [row for row in after.indices if row < 130]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only its share of the rows shows a placeholder"
)
def test_header_constant_of_only_the_rows_with_blank_cells_is_no_patient(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "gpsl.data.patients.read_dicom_patients", lambda _, paths: [path.split("/")[0] for path in paths]
    )
    rows = [(f"h1/{row}", "") for row in range(60)] + [(f"p{row}/0", f"p{row}") for row in range(100)]
    assert load_images(tmp_path, rows).sample_groups[:60] == [None] * 60
