import bz2
import gzip
import lzma

import pytest

from gpsl.data.csv_table import read_csv_rows
from gpsl.errors import ConfigurationError

COLUMNS = [("path", "file"), ("pleural_effusion",)]


def is_known_path(text):
    return text in ("a", "a,é", "b")


def read_rows(directory, contents, is_identifier=None):
    path = directory / "table.csv"
    path.write_bytes(contents if isinstance(contents, bytes) else contents.encode())
    return list(read_csv_rows(path, COLUMNS, is_identifier))


@pytest.mark.parametrize(
    "text",
    [
        'path,pleural_effusion\n"a,é",1\nb,\n',
        "\ufeffPATH;Pleural Effusion\r\na,é;1\r\nb;\r\n",
        "file\tpleural-effusion\ra,é\t1\rb\t",
        "sep=;\npath;pleural_effusion;;\na,é;1;;\n;;;\n\nb;;;\n",
        'Export "March, path\n\npleural_effusion , note, path\n 1 , "x\ny", "a,é"\n,, b \n',
        "path|pleural_effusion\na,é|1\npath|pleural_effusion\nb|\n",
        'path,pleural_effusion\n"a,é",1\nb,\nTotal,1\n',
        'view,path,pleural_effusion\ntotal,"a,é",1\nSubtotal,,1\nsum,b,\nGrand Total:\n',
        pytest.param(f'path,pleural_effusion,report\n"a,é",1,{"x" * 200_000}\nb,,\n', id="large cell"),
        'path,pleural_effusion,address\n"a,é",1,\nb,,"1 Main St\nSpringfield, IL, 62701"\n',
        'file,path,pleural_effusion,note\nx,"a,é",1\ny,b,\n',
    ],
)
def test_variants_give_the_same_values(tmp_path, text):
    assert [values for _, values in read_rows(tmp_path, text, is_known_path)] == [["a,é", "1"], ["b", ""]]


@pytest.mark.parametrize(("suffix", "module"), [("gz", gzip), ("bz2", bz2), ("xz", lzma)])
def test_compressed_file_is_read_unless_truncated(tmp_path, suffix, module):
    path, contents = tmp_path / f"table.csv.{suffix}", module.compress(b"path,pleural_effusion\na,1\n")
    path.write_bytes(contents)
    assert list(read_csv_rows(path, COLUMNS)) == [(2, ["a", "1"])]
    path.write_bytes(contents[:-5])
    with pytest.raises(ConfigurationError, match=r"cannot read .*ended before"):
        list(read_csv_rows(path, COLUMNS))


def test_line_numbers_count_titles_empty_rows_and_quoted_newlines(tmp_path):
    rows = read_rows(tmp_path, 'Title\npath,pleural_effusion,note\n\na,1,"x\ny"\nb,0,\n', is_known_path)
    assert [line_number for line_number, _ in rows] == [4, 6]


@pytest.mark.parametrize(
    ("contents", "message"),
    [
        ("\n\n", "is empty"),
        ("Title\npath,effusion\na,1\n", "column 'pleural_effusion'; line 2 has 'path', 'effusion'"),
        ("path,Path,pleural_effusion\n", "appears twice"),
        ("path,pleural_effusion\na,b,1\n", "line 2: the row has 3 values"),
        ("path,name,pleural_effusion\na,Doe, F,\nb,Roe,1\n", "line 2: the row has 4 values"),
        ("path,name,pleural_effusion\na,Roe,1,\nb,Doe, F,,\n", "line 3: the row has 5 values"),
        ("path,pleural_effusion\na,1\nb", "line 3: the row has 1 values"),
        ('path,pleural_effusion\n"a,1\nb,0\n', "line 2: invalid CSV"),
        ('path,pleural_effusion,note\na,1,"x\nb,0,\nc,1,5"\n', "line 2: a quoted value continues to line 4"),
        ('path,pleural_effusion,note\na,1,"\nb,0,"\n', "line 2: a quoted value continues to line 3"),
        ("path,pleural_effusion\né,1\n".encode("cp1252"), "not UTF-8"),
        ("path,pleural_effusion\n".encode("utf-16"), "not UTF-8"),
    ],
)
def test_ambiguous_file_names_the_cause(tmp_path, contents, message):
    with pytest.raises(ConfigurationError, match=message):
        read_rows(tmp_path, contents)


@pytest.mark.parametrize("rows", ['a,1,"x\nb,0,5"', 'a,1,"x\nb,0\nc,1,5"', '"a,1\nb",0', 'a,1,"x\nb,0,y, 5"'])
def test_stray_quotes_in_adjacent_rows_are_refused_without_is_identifier(tmp_path, rows):
    with pytest.raises(ConfigurationError, match="a quoted value continues"):
        read_rows(tmp_path, f"path,pleural_effusion,note\n{rows}\n")
