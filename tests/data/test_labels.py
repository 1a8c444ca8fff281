import ast
import random

import pytest

from gpsl.data.labels import read_labels
from gpsl.errors import ConfigurationError
from tests.data.test_image_dataset import load_dataset

TICKED_ROWS = (
    "path,Edema,Pleural Effusion\n" + "".join(f"{index:02}.png,1,\n" for index in range(20)) + "x,,1"
)


def load_labels(*arguments, **options):
    return load_dataset(*arguments, **{"other_findings": ["Mass", "Hernia"]} | options).labels.tolist()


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
        ("path,Finding Labels\na,Edema|Effusion\n", "line 2: the finding 'Effusion' is neither"),
        ("path,findings\na,Edema Pleural Effusion\n", "line 2: the finding 'Edema Pleural Effusion'"),
        ("path,findings\na,Mass\nb,Mass + Edema\nc,Edema\n", r"line 3: the finding 'Mass \+ Edema'"),
        (
            'path,findings\na,"Pleural\nEffusion"\nb,Pleural Effusion\n',
            r"names are \['Effusion', 'Pleural'\]",
        ),
        ("path,label\na,1\nb,0\n", r"names are \['0', '1'\]"),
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
        "Left effusion",
        "awaiting review",
        "-",
        "_",
        "|",
        "''",
        "Edema|--",
    ],
)
def test_other_spelling_of_a_listed_class_names_its_line(tmp_path, cell):
    with pytest.raises(ConfigurationError, match=r"line 3: the finding .* is neither in class_names"):
        load_labels(tmp_path, f'{LISTED_ROWS}b,"{cell}"')


@pytest.mark.parametrize("seed", range(20))
def test_only_a_declared_name_is_negative(tmp_path, seed):
    generator, classes = random.Random(seed), ["Edema", "Pleural Effusion"]
    other_names = ["".join(generator.choices("bcgkqvwxz", k=6)) for _ in range(4)]
    rows = [classes, *(generator.sample(classes + other_names, generator.randint(1, 3)) for _ in range(12))]
    text = "path,findings\n" + "".join(
        f'{index:02},"{generator.choice("|,;").join(row)}"\n' for index, row in enumerate(rows)
    )
    with pytest.raises(ConfigurationError) as error:
        load_dataset(tmp_path, text, classes)
    reported_names = ast.literal_eval(str(error.value).rpartition("names are ")[2])
    assert set(reported_names) == {name for row in rows for name in row} - set(classes)
    with pytest.raises(ConfigurationError, match=rf"names are \['{reported_names[0]}'\]"):
        load_labels(tmp_path, text, classes, other_findings=reported_names[1:])
    labels = load_labels(tmp_path, text, classes, other_findings=[name.upper() for name in reported_names])
    assert labels == [[int(name in row) for name in classes] for row in rows]


def test_class_that_is_also_in_other_findings_is_positive(tmp_path):
    assert load_labels(tmp_path, LISTED_ROWS, other_findings=["Edema", "Mass"]) == [[1, 1]]


@pytest.mark.parametrize("other_findings", ["Mass", [1]])
def test_other_findings_must_be_names(tmp_path, other_findings):
    with pytest.raises(ConfigurationError, match="other_findings must be a list of names"):
        load_labels(tmp_path, LISTED_ROWS, other_findings=other_findings)


def test_class_may_be_short_or_named_like_a_reserved_word(tmp_path):
    text, classes = "path,findings\na,No Finding\nb,Missing\nc,TB", ["Normal", "Missing", "TB"]
    assert load_labels(tmp_path, text, classes) == [[1, 0, 0], [0, 1, 0], [0, 0, 1]]
    with pytest.raises(ConfigurationError, match="line 5: the finding 'Active TB' is neither"):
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


@pytest.mark.parametrize(
    "cell", ["#NOF", "#NOF_L", "#rib_fracture", "#", "ICD:511", "-", "Pericardial effusion", "Missing"]
)
def test_declared_name_is_another_finding(tmp_path, cell):
    labels = load_labels(tmp_path, f"{LISTED_ROWS}b,{cell}\nc,Edema|{cell}", other_findings=["Mass", cell])
    assert labels == [[1, 1], [0, 0], [1, 0]]


def test_class_that_no_row_lists_is_a_warning(tmp_path, caplog):
    assert load_labels(tmp_path, "path,findings\na,Edema") == [[1, 0]]
    (message,) = caplog.messages
    assert "no list of findings names 'Pleural Effusion'" in message


@pytest.mark.parametrize(
    ("class_names", "other_findings", "cell", "expected"),
    [
        (["0", "1"], [], "-1", [-1, -1]),
        (["0", "2"], ["1"], "\N{MINUS SIGN}1", [-1, -1]),
        (["Mass", "Grade 1"], ["Mass-", "Grade -1"], "Mass -|grade -1", [0, 0]),
        (["-1", "2"], ["1"], "1", [0, 0]),
        (["T12", "COVID-19"], ["T1-2"], "T1 2|covid19", [0, 1]),
        (["Fracture", "Mass"], ["Fracture, healed"], "Fracture, healed", [0, 0]),
        (["Fracture", "Mass"], ["Fracture, healed"], "['Mass', 'fracture,healed', 'Fracture']", [1, 1]),
        (["Mass; left, upper", "Mass"], [], "Mass; left, upper", [1, 0]),
    ],
)
def test_signs_and_separators_within_a_name_count(tmp_path, class_names, other_findings, cell, expected):
    (path := tmp_path / "labels.csv").write_text(f'path,label\na,"{cell}"\n')
    assert read_labels(path, tmp_path, class_names, other_findings=other_findings).labels.tolist() == [
        expected
    ]


def test_title_that_resembles_a_header_of_findings_is_ignored(tmp_path):
    assert load_labels(tmp_path, "Image,Findings,\npath,Edema,Pleural Effusion\na,0,1\n") == [[0, 1]]


@pytest.mark.parametrize(
    "header",
    [
        '"Patient\nID",path,Edema,Pleural Effusion\n',
        'Title\n"Patient\r\nID","path",Edema,"Pleural\nEffusion"\r\n',
        '"A title of\ntwo lines",,,\n14" x 17\nPatient ID,path,Edema,"Pleural\nEffusion"\n',
        "Title\n\ufeffPatient ID,path,Edema,Pleural Effusion\n\ufeffPatient ID,path,Edema,Pleural Effusion\n",
        'Title\n\ufeff"Patient ID",path,Edema,Pleural Effusion\n',
        'Patient ID,path,Edema,Pleural Effusion,14 "\n7,a,0,1,17 "\n',
        '"An open quote\nPatient ID,path,Edema,Pleural Effusion\n',
    ],
)
def test_header_cell_may_have_a_line_break(tmp_path, header):
    text = header if header.endswith('17 "\n') else f"{header}7,a,0,1\n"
    (path := tmp_path / "labels.csv").write_bytes(text.encode())
    table = read_labels(path, tmp_path, ["Edema", "Pleural Effusion"])
    assert (table.paths, table.labels.tolist(), table.patients) == (["a"], [[0, 1]], ["7"])
