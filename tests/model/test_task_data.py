"""The proof of a Task covers the data files and the modules that define it, however they are read."""

import sys
from unittest import mock

import pytest
import torch
from msgspec.structs import replace

from gpsl.deployment.packages.archive import encode_archive, install_temporarily
from gpsl.errors import TaskError, TaskRuleError
from gpsl.ledger.commands import Build
from gpsl.model.loading import build_client_model, build_server_model, import_task_class, load_task
from gpsl.model.task_data import FileAccesses, find_own_file
from gpsl.model.task_modules import TASK_MODULES
from gpsl.settings import RunSettings, TrainingSettings
from gpsl.source_code import UNCOMPARED_DIGEST, describe_data_difference
from tests.model.task_files import install_files, unload_modules, write_files

TASK_NAME = "study_task:StudyTask"
SETTINGS = RunSettings(TrainingSettings(task=TASK_NAME))
SOURCE = """
import os, pickle, pkgutil, runpy, sys
from pathlib import Path
import numpy, torch
from gpsl import Task

HERE = Path(__file__).parent
{module}

class StudyTask(Task):
    def __init__(self):
        {constructor}

    build_optimizer = compute_loss = load_dataset = None

    def build_client_model(self):
        {client}
        return torch.nn.Linear(2, 2)

    def build_server_model(self):
        {server}
        return torch.nn.Linear(2, 2)
"""
SCOPES = ("module", "constructor", "client", "server")
READS = [
    "(HERE / 'tables/labels.txt').read_text()",
    "numpy.loadtxt(os.path.join(HERE.resolve(), 'tables', '..', 'tables', 'labels.txt'))",
    "pkgutil.get_data('study_task', 'tables/labels.txt')",
    "runpy.run_path(str(HERE / 'tables/labels.txt'))",
]


def build_source(**statements):
    return {"study_task.py": SOURCE.format(**dict.fromkeys(SCOPES, "pass") | statements)}


def build_models():
    task = load_task(SETTINGS)
    return [build(task, 0, torch.device("cpu")) for build in (build_client_model, build_server_model)]


def read_digests(directory, files):
    with install_files(directory, files):
        build_models()
        return {name: file.digest for name, file in TASK_MODULES.get_data_files(TASK_NAME).items()}


@pytest.mark.parametrize("scope", SCOPES)
@pytest.mark.parametrize("statement", READS)
def test_changed_data_file_is_named(tmp_path, scope, statement):
    expected, same, other = (
        read_digests(tmp_path / host, build_source(**{scope: statement}) | {"tables/labels.txt": table})
        for host, table in (("leader", "1"), ("same", "1"), ("other", "2"))
    )
    assert describe_data_difference(same, expected) == ""
    assert describe_data_difference(other, expected).endswith(": tables/labels.txt is changed")
    file = TASK_MODULES.get_data_files(TASK_NAME)["tables/labels.txt"]
    assert file.is_server_only == (scope == "server")


def test_optional_file_is_missing_or_extra(tmp_path):
    source = build_source(module="(HERE / 'a').exists() and (HERE / 'a').read_text()")
    without, with_file = (
        read_digests(tmp_path / "x", source),
        read_digests(tmp_path / "y", source | {"a": ""}),
    )
    assert describe_data_difference(without, with_file).endswith("a is missing")
    assert describe_data_difference(with_file, without).endswith("a is extra")


def test_caches_hidden_files_and_other_directories_are_not_compared(tmp_path):
    statement = "[(HERE / name).read_text() for name in ('.env', '../site.txt')]; cache = HERE / 'cache'; "
    source = build_source(client=statement + "cache.read_text() if cache.exists() else cache.write_text('1')")
    write_files(tmp_path, {"site.txt": "1"})
    expected = read_digests(tmp_path / "leader", source | {".env": "1"})
    write_files(tmp_path, {"site.txt": "2"})
    other = read_digests(tmp_path / "client", source | {".env": "2", "cache": "2"})
    assert expected.keys() == {"cache"} and describe_data_difference(other, expected) == ""
    assert {path.name for path in (tmp_path / "leader").iterdir()} == {
        ".env",
        "__pycache__",
        "cache",
        *source,
    }
    assert read_digests(tmp_path / "leader", source) == {"cache": UNCOMPARED_DIGEST}
    assert read_digests(tmp_path / "leader", source | {"cache": "edited"}) != {"cache": UNCOMPARED_DIGEST}


def test_file_that_changes_between_two_builds_is_refused(tmp_path):
    with install_files(tmp_path, build_source(client=READS[0]) | {"tables/labels.txt": "1"}):
        build_models()
        assert not TASK_MODULES.has_changed_files()
        write_files(tmp_path, {"tables/labels.txt": "2"})
        assert TASK_MODULES.has_changed_files()
        with pytest.raises(TaskError, match=r"tables/labels\.txt has changed"):
            build_models()


def test_replica_with_another_data_file_has_another_build():
    build = Build("1", "2", "cpu", True, "cpu", task_digest="code", data_digests={"labels": "1"})
    for digests, is_same in (({}, True), ({"labels": "1", "cache": "1"}, True), ({"labels": "2"}, False)):
        other = replace(build, data_digests=digests)
        assert build.has_same_code(other) == build.has_same_arithmetic(other) == is_same


@pytest.mark.parametrize("is_added_by_task", [False, True])
@pytest.mark.parametrize(
    "call", ["pkgutil.resolve_name('study_labels:X')", "pickle.loads(b'cstudy_labels\\nX\\n.')"]
)
def test_own_module_that_a_library_imports_is_covered(tmp_path, monkeypatch, is_added_by_task, call):
    write_files(
        tmp_path / "common", {"study_labels.py": "from study_names import X", "study_names.py": "X = 1"}
    )
    monkeypatch.setattr(TASK_MODULES._accesses, "written_modules", set())  # A deployment writes no module.
    monkeypatch.setattr(sys, "path", sys.path + [str(tmp_path / "common")] * (not is_added_by_task))
    prefix = f"sys.path.append({str(tmp_path / 'common')!r})\n" * is_added_by_task
    with install_files(tmp_path / "early", build_source(module=prefix + call)):
        import_task_class(TASK_NAME)
        assert {"study_labels.py", "study_names.py"} < TASK_MODULES.get_code(TASK_NAME).file_digests.keys()
    unload_modules(tmp_path)
    with (
        install_files(tmp_path / "late", build_source(client=call)),
        pytest.raises(TaskError, match="study_labels"),
    ):
        build_models()


def test_module_that_a_library_generates_is_not_the_tasks(tmp_path, monkeypatch):
    (tmp_path / "generated").mkdir()
    monkeypatch.syspath_prepend(tmp_path / "generated")
    statement = "(HERE.parent / 'generated/kernel_1.py').write_text('X = 1'); import importlib; "
    statement += "importlib.invalidate_caches(); pkgutil.resolve_name('kernel_1:X')"
    with install_files(tmp_path / "task", build_source(client=statement)):
        build_models()
        assert TASK_MODULES.get_code(TASK_NAME).file_digests.keys() == {"study_task.py"}
    unload_modules(tmp_path)


def import_from_package(files, statement):
    files |= build_source(module=statement)
    archive = encode_archive({name: content.encode() for name, content in files.items()})
    with install_temporarily(archive, TASK_NAME):
        directory = sys.path[0]
        try:
            return sys.modules[import_task_class(TASK_NAME).__module__]
        finally:
            unload_modules(directory)


@pytest.mark.parametrize("is_start_directory", [False, True])
def test_package_file_wins_over_a_former_installation(tmp_path, monkeypatch, is_start_directory):
    write_files(
        tmp_path, {"steps/__init__.py": "", "steps/deep/__init__.py": "", "steps/deep/labels.py": "X = 0"}
    )
    monkeypatch.chdir(tmp_path) if is_start_directory else monkeypatch.syspath_prepend(tmp_path)
    assert import_from_package({"steps/deep/labels.py": "X = 1"}, "from steps.deep.labels import X").X == 1


def test_start_directory_does_not_replace_an_omitted_module(tmp_path, monkeypatch):
    write_files(tmp_path, {"study_labels.py": ""})
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(TaskError, match="No module named 'study_labels'"):
        import_from_package({}, "import study_labels")


def test_directory_of_scripts_hides_no_library_and_a_conflict_is_named():
    assert import_from_package({"xmlrpc/notes.py": ""}, "from xmlrpc.client import MAXINT").MAXINT > 0
    with pytest.raises(TaskRuleError, match="installed module 'xmlrpc' hides"):
        import_from_package({"xmlrpc/notes.py": ""}, "import xmlrpc.notes")


def test_directory_that_the_task_puts_first_wins():
    statement = "sys.path.insert(0, str(HERE / 'v2')); from study_labels import X"
    assert import_from_package({"study_labels.py": "X = 1", "v2/study_labels.py": "X = 2"}, statement).X == 2


def test_saved_tensors_and_the_reads_of_libraries_are_not_compared(tmp_path):
    library = {"site-packages/study_library.py": f"open({str(tmp_path / 'task/settings.cfg')!r}).close()"}
    write_files(tmp_path, library)
    statement = (
        f"sys.path.append({str(tmp_path / 'site-packages')!r}); import study_library; sys.path.pop(); "
    )
    statement += "(HERE / 'a.egg-info/PKG-INFO').read_text(); torch.save(torch.ones(1), HERE / 'cache.pt')"
    files = build_source(module=statement) | {"settings.cfg": "", "a.egg-info/PKG-INFO": ""}
    assert read_digests(tmp_path / "task", files) == {"cache.pt": UNCOMPARED_DIGEST}
    unload_modules(tmp_path)


def test_first_classification_of_a_library_does_not_recurse(tmp_path):
    metadata = {"METADATA": "Name: far_library\nLicense: MIT\n", "RECORD": "far_library.py,,\n"}
    files = {f"far_library-1.dist-info/{name}": text for name, text in metadata.items()}
    write_files(tmp_path, files)
    code = compile("open(path).close()", str(tmp_path / "far_library.py"), "exec")
    variables = {"__name__": "far_library", "path": tmp_path / next(iter(files))}
    with mock.patch.dict(sys.modules, far_library=sys), FileAccesses().record_accesses("task") as accesses:
        exec(code, variables)
    assert accesses == {}


def read_shared_digests(directory, files):
    read_digests(directory, files)
    return {name: file.shared_digest for name, file in TASK_MODULES.get_data_files(TASK_NAME).items()}


def test_host_with_a_cache_need_not_read_its_source(tmp_path):
    statement = "cache = HERE / 'cache'; cache.exists() or cache.write_text((HERE / 'counts').read_text())"
    source = build_source(constructor=f"{statement}; cache.read_text()")
    first, restarted, other = (
        read_shared_digests(tmp_path / host, source | {"counts": counts})
        for host, counts in (("x", "1"), ("x", "1"), ("y", "2"))
    )
    assert describe_data_difference(first, restarted) == describe_data_difference(restarted, first) == ""
    assert describe_data_difference(first, other).endswith("counts is changed")


def test_log_of_both_hosts_hides_no_optional_file(tmp_path):
    source = build_source(
        module="(HERE / 'log').write_text(''); (HERE / 'a').exists() and open(HERE / 'a').close()"
    )
    digests = (
        read_shared_digests(tmp_path / "x", source),
        read_shared_digests(tmp_path / "y", source | {"a": ""}),
    )
    assert describe_data_difference(*digests).endswith("a is missing")


def test_output_of_a_later_method_is_not_compared(tmp_path):
    source = build_source(
        module="def write_history(text): (HERE / 'history').write_text(text)",
        constructor="(HERE / 'history').exists() and (HERE / 'history').read_text()",
    )
    with install_files(tmp_path, source):
        for text in "123":
            build_models()
            sys.modules["study_task"].write_history(text)
    assert read_digests(tmp_path, source) == {"history": UNCOMPARED_DIGEST}


def test_only_a_visible_file_of_the_tasks_directory_is_found_by_name(tmp_path):
    write_files(tmp_path, {"outside": ""})
    read_digests(tmp_path / "x", build_source() | {"tables/a": "", ".env": ""})
    names = "tables/a", "absent", ".env", "../outside", str(tmp_path / "outside")
    paths = [find_own_file(name, TASK_MODULES.get_code(TASK_NAME).files) for name in names]
    assert paths == [tmp_path / "x/tables/a", None, None, None, None]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the marker of an output is permanent")
def test_former_output_is_compared_once_the_task_only_reads_it(tmp_path):
    constructor = "(HERE / 'counts').exists() and (HERE / 'counts').read_text()"
    source = build_source(
        module="def write_counts(): (HERE / 'counts').write_text('1')", constructor=constructor
    )
    with install_files(tmp_path, source):
        build_models()
        sys.modules["study_task"].write_counts()
    digests = read_digests(tmp_path, build_source(constructor=constructor) | {"counts": "22"})
    assert digests["counts"] != UNCOMPARED_DIGEST
