"""Every host finds the same files of a Task, and runs only the content that their digests cover."""

import contextlib
import importlib
import os
import py_compile
import random
import sys
import zipfile

import pytest

from gpsl.errors import TaskRuleError
from gpsl.ledger.commands import Build
from gpsl.model.task_modules import TASK_MODULES
from gpsl.source_code import describe_code_difference, remove_comments
from tests.model.task_files import generate_project, install_files, reformat_source, write_files


@contextlib.contextmanager
def import_task(directory, sources, module_name="study_task"):
    with install_files(directory, sources):
        yield TASK_MODULES.import_module(module_name)


def read_code(directory, sources, module_name="study_task"):
    with import_task(directory, sources, module_name):
        return TASK_MODULES.get_code(f"{module_name}:Task")


def build_distribution(name, sources, **metadata_files):
    files = {
        "RECORD": "".join(f"{path},,\n" for path in sources),
        "METADATA": f"Name: {name}\nLicense: MIT\n",
    } | metadata_files
    return sources | {f"{name}-1.dist-info/{path}": content for path, content in files.items()}


@pytest.mark.parametrize("seed", range(20))
def test_only_other_code_is_a_difference(tmp_path, seed):
    sources = generate_project(generator := random.Random(seed))
    expected = read_code(tmp_path / "leader", sources, "study.task")
    assert expected.file_digests.keys() == sources.keys()

    copies = {name: reformat_source(source, generator) for name, source in sources.items()}
    copies = build_distribution("study", copies | {"study/unused.py": "VALUE = 2"})
    installed = read_code(tmp_path / "site-packages", copies, "study.task")
    assert (installed.digest, installed.file_digests) == (expected.digest, expected.file_digests)

    name = generator.choice(list(sources))
    edited = read_code(
        tmp_path / "client", sources | {name: sources[name].replace("= 1", "= 2")}, "study.task"
    )
    assert describe_code_difference(edited.file_digests, expected.file_digests).endswith(
        f": {name} is changed"
    )
    assert edited.digest != expected.digest


def test_missing_file_is_named_and_its_arrival_is_a_change(tmp_path):
    sources, labels = {"study_task.py": "def load():\n    import study_labels"}, {"study_labels.py": ""}
    complete = read_code(tmp_path / "leader", sources | labels).file_digests
    with import_task(tmp_path / "client", sources):
        partial = TASK_MODULES.get_code("study_task:Task").file_digests
        assert not TASK_MODULES.has_changed_files()
        write_files(tmp_path / "client", labels)
        assert TASK_MODULES.has_changed_files()
    assert describe_code_difference(partial, complete).endswith(": study_labels.py is missing")
    assert describe_code_difference(complete, partial).endswith(": study_labels.py is extra")


@pytest.mark.parametrize(
    ("metadata_files", "is_covered"),
    [
        ({}, False),
        ({"METADATA": "Name: labels\nProject-URL: Source, https://example.org\n"}, False),
        ({"METADATA": "Name: labels\nLicense: UNKNOWN\n\nLicense: see the contract\n"}, True),
        ({"METADATA": "Name: labels\nLicense: MIT\nClassifier: Private :: Do Not Upload\n"}, True),
        ({"METADATA": "Name: labels\nLicense: MIT\nRequires-Dist: gpsl>=0.4\n"}, True),
        ({"direct_url.json": '{"dir_info": {}}', "INSTALLER": "pip\n"}, True),
        ({"direct_url.json": '{"dir_info": {}}', "INSTALLER": "conda"}, False),
    ],
)
@pytest.mark.parametrize("directory_name", ["site-packages", "pip-target"])
def test_distribution_of_the_user_is_covered(tmp_path, directory_name, metadata_files, is_covered):
    with install_files(
        tmp_path / directory_name, build_distribution("labels", {"study_labels.py": ""}, **metadata_files)
    ):
        code = read_code(tmp_path / "task", {"study_task.py": "import study_labels"})
    assert ("study_labels.py" in code.file_digests) is is_covered


def test_task_in_a_zip_archive_has_the_same_digest(tmp_path, monkeypatch):
    expected = read_code(tmp_path / "leader", sources := generate_project(random.Random(0)), "study.task")
    with zipfile.ZipFile(tmp_path / "task.zip", "w") as archive:
        for path in (tmp_path / "leader").rglob("*"):
            archive.write(path, path.relative_to(tmp_path / "leader"))
    monkeypatch.syspath_prepend(tmp_path / "task.zip")
    with import_task(tmp_path, {}, "study.task"):
        assert not TASK_MODULES.has_changed_files()
        code = TASK_MODULES.get_code("study.task:Task")
    assert code.digest == expected.digest and code.file_digests.keys() == sources.keys()


def test_later_import_runs_neither_an_edit_nor_stale_bytecode(tmp_path):
    path = tmp_path / "study_labels.py"
    path.write_text("COLUMNS = [1, 0]")
    py_compile.compile(path)
    modified_at = path.stat().st_mtime
    path.write_text("COLUMNS = [0, 1]")
    os.utime(path, (modified_at, modified_at))
    source = "def load():\n    from study_labels import COLUMNS\n    return COLUMNS"
    with import_task(tmp_path, {"study_task.py": source}) as module:
        path.write_text("COLUMNS = [1, 1]")
        os.utime(path, (modified_at, modified_at))
        assert module.load() == [0, 1] and TASK_MODULES.has_changed_files()


@pytest.mark.parametrize(
    "statement",
    [
        "importlib.import_module(NAME)",
        "pkgutil.resolve_name(NAME)",
        "(spec := importlib.util.spec_from_file_location('x', PATH)).loader."
        "exec_module(importlib.util.module_from_spec(spec))",
    ],
)
def test_computed_import_is_covered_at_the_top_level_and_refused_later(tmp_path, statement):
    header = "import importlib.util, pkgutil\nNAME, PATH = 'study_labels', __file__[:-7] + 'labels.py'\n"
    sources = {"study_task.py": header + statement, "study_labels.py": ""}
    assert read_code(tmp_path / "early", sources).file_digests.keys() == sources.keys()
    sources["study_task.py"] = f"{header}def load():\n    {statement}"
    with import_task(tmp_path / "late", sources) as module:
        with pytest.raises(TaskRuleError, match=r"loads study_labels\.py"):
            module.load()
        assert importlib.import_module("study_labels") is sys.modules["study_labels"]  # Not by the Task.


def test_strings_keep_their_comments_and_blank_lines():
    source = b'x = f"""{\n\n  y = \n} # a\n\n"""\n'
    assert remove_comments(source) == source
    assert remove_comments(b"# coding: latin-1\nx = '\xe4'") == "x = '\u00e4'\n".encode()


@pytest.mark.parametrize("suffix", ["", " with AMX bfloat16"])
def test_build_matches_the_digest_that_release_0_4_0_stored(tmp_path, suffix):
    source = "\ufeffimport study_labels, _private\r\ndef load():\r\n    import shared_names"
    sources = dict.fromkeys(["study_labels.py", "_private.py", "shared_names.py"], "X = 1 # a\n")

    def read_build(name, task_source):
        code = read_code(tmp_path / name, sources | {"study_task.py": task_source})
        return Build("0.5.0", "", "", True, "cpu", {}, code.digest + suffix, code.former_digest)

    stored, build = Build("0.4.0", "", "", True, "cpu", {}, "60d993b9e0da" + suffix), read_build("a", source)
    assert build.task_digest != stored.task_digest and build.has_same_arithmetic(stored)
    assert not read_build("b", source.replace("load", "read")).has_same_arithmetic(stored)
    sources["shared_names.py"] = "X = 2"
    assert not read_build("c", source).has_same_arithmetic(build)
