import sys

import numpy as np
import pytest
import torch
from PIL import Image

import gpsl.data
from gpsl.data import ImageDataset, compute_masked_bce_loss
from gpsl.data.image_files import UnreadableImageError
from gpsl.errors import ConfigurationError


def load_dataset(directory, text, class_names=("Edema", "Pleural Effusion"), **options):
    (directory / "labels.csv").write_text(text, encoding="utf-8")
    return ImageDataset(directory, class_names, **options)


@pytest.mark.parametrize(
    "text",
    [
        "path,Edema,Pleural Effusion\na/1.dcm,1,0\nb.png,,-1\n",
        "pleural_effusion,age,Filename,EDEMA\n-1.0,40,./b.png,NaN\n0E+00,50,a\\1.dcm,1.0\n",
        "path;Edema;Pleural Effusion\nb.png;N/A;\N{MINUS SIGN}1,0\n{directory}/a//1.dcm;TRUE;no\n",
        "path,Edema,Pleural Effusion\na/1.dcm,1,0\nb.png,,-1\n./a/1.dcm,1.0,0\n",
    ],
)
def test_ids_and_labels_do_not_depend_on_csv_layout_or_image_files(tmp_path, text):
    dataset = load_dataset(tmp_path, text.format(directory=tmp_path))
    assert dataset.sample_ids == ["a/1.dcm", "b.png"]
    assert dataset.labels.tolist() == [[1, 0], [-1, -1]]


def test_unreadable_image_affects_only_its_sample(tmp_path):
    Image.fromarray(np.array([[0, 255]], np.uint8)).save(tmp_path / "b.png")
    text = "scan,Edema,Pleural Effusion\nb.png,1,\na.png,0,0\n"
    dataset = load_dataset(
        tmp_path, text, path_column="scan", image_size=(1, 2), transform=lambda image: image - 1
    )
    with pytest.raises(UnreadableImageError, match=r"a\.png: No such file"):
        dataset[0]
    torch.testing.assert_close(dataset[1], (torch.tensor([[[-1.0, 0.0]]]), torch.tensor([1.0, -1.0])))


def test_missing_column_is_reported_for_the_header_although_a_row_names_a_class(tmp_path):
    with pytest.raises(ConfigurationError, match="column 'Edema' and 'Pleural Effusion'; line 1 has"):
        load_dataset(tmp_path, "Image Index,Diagnosis\na.png,Edema\n")


def test_header_without_rows_is_an_empty_dataset(tmp_path):
    assert len(load_dataset(tmp_path, "path,Edema,Pleural Effusion\n")) == 0


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("a.png,1,0\nb.png,1,0\n./a.png,1,1", "line 4: 'a.png' is also on line 2, with other labels"),
        ("../other/a.png,1,0", "line 2: .* is outside"),
        ("a/../../a.png,1,0", "is outside"),
        ("..\\a.png,1,0", "is outside"),
        ("/other/a.png,1,0", "is outside"),
        ("{directory}-other/a.png,1,0", "is outside"),
        ("{directory}/../a.png,1,0", "is outside"),
        ("C:\\scans\\a.png,1,0", "is outside"),
        (",1,0", "names no file"),
        ("a.png,1,0.5", "line 2: the column 'Pleural Effusion' has the value '0.5'"),
        ("a.png,2,0", "the column 'Edema' has the value '2'"),
    ],
)
def test_invalid_row_names_the_cause(tmp_path, rows, message):
    with pytest.raises(ConfigurationError, match=message):
        load_dataset(tmp_path, "path,Edema,Pleural Effusion\n" + rows.format(directory=tmp_path))


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"class_names": ["Edema", "Mass"]}, "column 'Mass'"),
        ({"class_names": ["Edema", "edema"]}, "twice"),
        ({"class_names": "Edema"}, "list of column names"),
        ({"image_size": 0}, "image_size"),
        ({"labels_file": "absent.csv"}, "cannot read .*absent.csv"),
    ],
)
def test_invalid_argument_names_the_cause(tmp_path, options, message):
    with pytest.raises(ConfigurationError, match=message):
        load_dataset(tmp_path, "path,Edema,Pleural Effusion\n", **options)


def test_missing_data_directory_names_the_option():
    with pytest.raises(ConfigurationError, match="--data-dir"):
        ImageDataset(None, ["Edema"])


def test_missing_extra_names_the_extra(monkeypatch):
    monkeypatch.setitem(sys.modules, "pydicom", None)
    for name in ("image_dataset", "image_files", "decoder_process", "image_decoding", "dicom_decoding"):
        monkeypatch.delitem(sys.modules, f"gpsl.data.{name}", raising=False)
    with pytest.raises(ConfigurationError, match=r"gpsl\[images\]"):
        gpsl.data.ImageDataset("images", ["Edema"])


def test_masked_entries_have_no_loss_or_gradient():
    logits = torch.tensor([[2.0, -3.0], [0.5, 9.0]], requires_grad=True)
    loss = compute_masked_bce_loss(logits, torch.tensor([[1.0, -1.0], [0.0, -1.0]]))
    loss.backward()
    assert loss.item() == pytest.approx((np.log1p(np.exp(-2.0)) + np.log1p(np.exp(0.5))) / 4)
    assert (logits.grad != 0).tolist() == [[True, False], [True, False]]
    assert compute_masked_bce_loss(logits, -torch.ones(2, 2)).item() == 0
