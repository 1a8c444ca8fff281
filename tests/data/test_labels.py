import contextlib

import pytest

from gpsl.errors import ConfigurationError
from tests.data.test_image_dataset import load_dataset

TICKED_ROWS = (
    "path,Edema,Pleural Effusion\n" + "".join(f"{index:02}.png,1,\n" for index in range(20)) + "x,,1"
)


def load_labels(*arguments, **options):
    return load_dataset(*arguments, **options).labels.tolist()


@pytest.mark.parametrize(
    "text",
    [
        "path,Edema,Pleural Effusion\na,Y,y\nb,N,n\nc,,\nd,F,Positive\n",
        "Image Index,Finding Labels\na,Mass|Edema|Pleural_Effusion\nb,No Finding\nc,\nd,pleural effusion\n",
        "file;labels\na;['edema', 'pleural effusion']\nb;[]\nc;\nd;['pleural effusion', 'mass']\n",
        'path,findings\na,"Edema\r\nPleural Effusion"\nb,Mass\nc,\nd,"Mass\nPleural Effusion"\n',
        "path,findings\na,['Edema' 'Pleural Effusion']\nb,{}\nc,\nd,{'Pleural Effusion'}\n",
        "path,findings,Edema,Pleural Effusion\na,Mass,1,1\nb,Edema,0,0\nc,Edema,,\nd,,0,1\n",
    ],
)
def test_words_and_lists_of_findings_give_the_same_labels(tmp_path, text):
    assert load_labels(tmp_path, text) == [[1, 1], [0, 0], [-1, -1], [0, 1]]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("path,Finding Labels\na,Edema|Effusion\n", "never names it, but names 'effusion'"),
        ("path,findings\na,Edema Pleural Effusion\n", "looks like several"),
        ("path,findings\na,Mass\nb,Mass + Edema\nc,Edema\n", "looks like several"),
        ('path,findings\na,"Pleural\nEffusion"\nb,Pleural Effusion\n', "within the finding"),
        ("path,label\na,1\nb,0\n", "never names it, but names '0', '1'"),
        ("path,Edema,findings\na,1,Pleural Effusion\n", "no header row with the column 'Pleural Effusion'"),
        (TICKED_ROWS, "no negative; .*blank_label=0"),
    ],
)
def test_ambiguous_labels_name_the_cause(tmp_path, text, message):
    with pytest.raises(ConfigurationError, match=message):
        load_labels(tmp_path, text)


LISTED_ROWS = "path,findings\na,Edema|Pleural Effusion|Mass\n"


@pytest.mark.parametrize(
    "cell",
    [
        "NA",
        "NULL",
        "#N/A",
        "NaN",
        "unknown",
        "<NA>",
        "n.a.",
        "-1",
        "#REF!",
        "[nan]",
        "#N/D",
        "#N/B",
        "#GETTING_DATA",
        "Err:502",
        "Fehler:502",
        "Erreur :502",
        "#####",
        "#ERROR",
        "unlabeled",
        "Not labelled",
        "not reported",
        "indeterminate",
    ],
)
def test_unknown_findings_are_unknown_for_every_class(tmp_path, cell):
    labels = load_labels(tmp_path, f"{LISTED_ROWS}b,{cell}\nc,Edema|{cell}", blank_label=0)
    assert labels == [[1, 1], [-1, -1], [1, -1]]


@pytest.mark.parametrize(
    "cell",
    [
        "Effusion",
        "Effusions",
        "Efusion",
        "Pleural Effusions",
        "Edema.",
        "Mass with Edema",
        "Mass, Hernia, and Edema",
        "Plural Efusion",
    ],
)
def test_other_spelling_of_a_listed_class_names_its_line(tmp_path, cell):
    with pytest.raises(ConfigurationError, match=r"line 3: .* resembles the class"):
        load_labels(tmp_path, f'{LISTED_ROWS}b,"{cell}"')


def test_no_finding_of_chest_xray_14_resembles_another(tmp_path):
    cell = (
        "Atelectasis|Cardiomegaly|Consolidation|Edema|Effusion|Emphysema|Fibrosis|Hernia|Infiltration|Mass|"
        "Nodule|Pleural_Thickening|Pneumonia|Pneumothorax"
    )
    for name in cell.split("|"):
        assert load_labels(tmp_path, f"path,findings\na,{cell}\nb,No Finding", [name]) == [[1], [0]]


def test_class_may_be_short_or_named_like_a_reserved_word(tmp_path):
    text, classes = "path,findings\na,No Finding\nb,Missing\nc,TB", ["Normal", "Missing", "TB"]
    assert load_labels(tmp_path, text, classes) == [[1, 0, 0], [0, 1, 0], [0, 0, 1]]
    with pytest.raises(ConfigurationError, match="line 5: the finding 'Active TB' resembles"):
        load_labels(tmp_path, text + "\nd,Active TB", classes)


def test_blank_no_finding_is_no_evidence_of_negatives(tmp_path):
    with pytest.raises(ConfigurationError, match="no negative"):
        load_labels(tmp_path, TICKED_ROWS.replace("Pleural Effusion", "No Finding"), ["Edema", "No Finding"])


def test_repeated_row_must_agree_under_blank_label(tmp_path):
    with pytest.raises(ConfigurationError, match="with other labels"):
        load_labels(tmp_path, "path,Edema\na,\na,-1", ["Edema"], blank_label=0)


@pytest.mark.parametrize("blank_label", [0, -1])
def test_blank_label_replaces_only_blanks(tmp_path, blank_label):
    labels = load_labels(tmp_path, TICKED_ROWS + "\ny,-1,NA", blank_label=blank_label)
    assert labels[-3:] == [[1, blank_label], [blank_label, 1], [-1, -1]]


@pytest.mark.parametrize(("last_row", "expected"), [("c,1.0,", [1, 0, 1]), ("c,0.0,", [1, -1, 0])])
def test_blank_no_finding_is_negative_unless_the_file_writes_negatives(tmp_path, last_row, expected):
    labels = load_labels(
        tmp_path, f"Path,No Finding,Edema\na,1.0,0.0\nb,,1.0\n{last_row}", ["No Finding", "Edema"]
    )
    assert labels == [list(row) for row in zip(expected, [0, 1, -1], strict=True)]


@pytest.mark.parametrize(
    "text",
    [
        "path,findings,labels\na,Fluid in both lungs,Edema\nb,Clear lungs,No Finding\n",
        "path,findings,labels\na,,Edema\nb,,No Finding\n",
        "path,findings,label\na,Edema,abnormal\nb,No Finding,normal\n",
        "path,findings,label\na,Edema,1\nb,Normal,0\n",
        "path,findings,labels\na,edema,Edema|Mass\nb,Normal,No Finding\n",
        "path,findings,Finding Labels\na,Normal,Edema\nb,Edema,No Finding\n",
    ],
)
def test_column_that_lists_the_classes_is_selected(tmp_path, text):
    assert load_labels(tmp_path, text, ["Edema"]) == [[1], [0]]


def test_columns_that_list_different_findings_are_refused(tmp_path):
    text = "path,findings,labels\na,Fluid in both lungs,Edema\nb,Normal,No Finding\n"
    with pytest.raises(ConfigurationError, match="'findings' and 'labels' list different findings"):
        load_labels(tmp_path, text, ["Edema"])


def test_report_beside_the_labels_may_mention_a_short_class(tmp_path):
    text = "path,findings,labels\na,Signs of TB,TB\nb,No signs of TB,No Finding\n"
    assert load_labels(tmp_path, text, ["TB"]) == [[1], [0]]


@pytest.mark.parametrize(
    "text",
    [
        'path,Edema,note\na.png,1,"rotated\nb.png,0,\nc.png,1,tube 5"\n',
        'path,Edema,note\na.png,1,"\nb.png,0,"\n',
        'path,Edema,note\n"a.png,1,\nb.png",0,\n',
        'path,findings\na.DCM,"Edema\nb.DCM,Mass"\nc.DCM,Edema\n',
        'Edema;note;path\r\n1;"rotated;a.png\r\n0;tube 5";b.png\r\n',
        'path,Edema,note\nIM1,1,"rotated\nIM2,0,tube 5"\n',
    ],
)
def test_rows_between_stray_quotes_are_refused(tmp_path, text):
    (tmp_path / "IM2").touch()
    with pytest.raises(ConfigurationError, match=r"line 2: a quoted value continues to line [34]"):
        load_labels(tmp_path, text, ["Edema"])


@pytest.mark.parametrize(
    "text",
    [
        'path,Edema,report\na.png,1,"Edema.\nNo mass, nodule, or effusion\n, , \n/, no, ."\n',
        'path,Edema,priors\na.png,1,"x.png, 2025\ny.png, 2026"\n',
        'Edema,report,path\n1,"Edema.\nNo mass, no nodule",a.png\n',
        'path,findings\na.png,"Edema\nMass, Hernia"\n',
    ],
)
def test_quoted_value_may_have_lines_with_separators(tmp_path, text):
    assert load_labels(tmp_path, text, ["Edema"]) == [[1]]


@pytest.mark.parametrize("cell", ["#NOF", "#NOF_L", "#rib_fracture", "#", "ICD:511"])
def test_fracture_or_code_is_another_finding(tmp_path, cell):
    assert load_labels(tmp_path, f"{LISTED_ROWS}b,{cell}\nc,Edema|{cell}") == [[1, 1], [0, 0], [1, 0]]


def test_other_finding_may_share_a_word_with_a_class(tmp_path, caplog):
    text = f"{LISTED_ROWS}b,Pleural Other|Pleural_Thickening|Pleural cap\nc,Pericardial effusion"
    assert load_labels(tmp_path, text) == [[1, 1], [0, 0], [0, 0]]
    (message,) = caplog.messages
    assert "line 4: the finding 'pericardialeffusion' counts as negative for 'Pleural Effusion'" in message


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any other name may be another finding")
@pytest.mark.parametrize("cell", ["Left effusion", "awaiting review"])
def test_synonym_of_a_class_or_of_unknown_is_not_negative(tmp_path, cell):
    with contextlib.suppress(ConfigurationError):
        assert load_labels(tmp_path, f"{LISTED_ROWS}b,{cell}")[1][1] != 0
