"""Packing refuses keys, links and oversized directories, and only an operator's signature is valid."""

import os
import shutil
import sys
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from gpsl.cli import run_signatures
from gpsl.cli.run_package import pack_task
from gpsl.deployment.certificates import CertificateAuthority
from gpsl.deployment.packages.archive import (
    MAGIC,
    MAX_FILE_COUNT,
    MAX_PACKAGE_BYTES,
    PackageError,
    decode_archive,
    encode_archive,
    extract_archive,
    install_archive,
)
from gpsl.deployment.packages.packing import pack_directory
from gpsl.deployment.packages.signing import compute_package_id, verify_signature
from gpsl.errors import GpslError
from gpsl.settings import DeclaredRow, RunSettings, TrainingSettings
from gpsl.storage.owned_directory import create_owned_directory
from gpsl.transport.framing import HEADER
from tests.cli.harness import Deployment
from tests.deployment.packages import AUTHORITY, ISSUER, sign_settings
from tests.model.task_files import write_files

TASK_NAME = "study.task:Task"
SETTINGS = RunSettings(TrainingSettings(task=TASK_NAME), task={"cut": 2})
BUNDLE_FILES = {"bundles/operator/bundle.json": "{}", "bundles/operator/key.pem": ISSUER.key_pem.decode()}


@pytest.fixture
def task_directory(tmp_path):
    write_files(
        tmp_path / "task", {"study/task.py": "code", "weights/röntgen 1.bin": "weights"} | BUNDLE_FILES
    )
    return tmp_path / "task"


def test_package_omits_bundles_and_generated_files(task_directory, tmp_path):
    expected = pack_directory(task_directory, TASK_NAME)
    assert expected.omitted_directories == ["bundles/operator"]
    write_files(
        task_directory, dict.fromkeys([".env", ".git/x", "study/__pycache__/x", "env/pyvenv.cfg"], "x")
    )
    write_files(task_directory, dict.fromkeys(["state/north/masking-key", "state/north/records/x"], "x"))
    assert pack_directory(task_directory, TASK_NAME).archive == expected.archive
    create_owned_directory(target := tmp_path / "target")
    write_files(target, {"earlier_task.py": ""})
    create_owned_directory(target)
    extract_archive(expected.archive, target)
    files = {str(path.relative_to(target)): path.read_text() for path in target.rglob("*.*")}
    assert files == {"study/task.py": "code", "weights/röntgen 1.bin": "weights"}


@pytest.mark.parametrize(
    ("add_file", "message"),
    [
        (lambda path: path.write_bytes(b"notes\n" + ISSUER.key_pem), "private key"),
        (lambda path: path.with_suffix(".P12").touch(), "private key"),
        (lambda path: path.with_name("key.pem.gz").touch(), "private key"),
        (lambda path: shutil.make_archive(path, "gztar", path.parent / "bundles"), "private key"),
        (lambda path: shutil.make_archive(path, "zip", path.parent / "bundles"), "private key"),
        (lambda path: path.symlink_to("study/task.py"), "link"),
        (lambda path: path.symlink_to("study"), "link"),
        (os.mkfifo, "special file"),
        (lambda path: path.touch() or os.truncate(path, MAX_PACKAGE_BYTES + 1), "exceeds the limit"),
        (lambda path: path.with_name("bundle.json").touch(), "is a bundle"),
        (lambda path: (path.parent / "study").rename(path), "has no study/task.py"),
        (lambda path: shutil.rmtree(path.parent), "cannot read"),
    ],
)
def test_unsafe_directory_is_refused(task_directory, add_file, message):
    add_file(task_directory / "added")
    with pytest.raises(PackageError, match=message):
        pack_directory(task_directory, TASK_NAME)


@pytest.mark.parametrize(
    "members",
    [
        *([[path, 0]] for path in ("../a", "a/../../b", "", "a//b", "a/.", "a\\b", "a\0", "a\nb", "a" * 256)),
        [["a", 0], ["a", 0]],
        [["a", 0], ["A", 0]],
        [["a", 0], ["a/b", 0]],
        [["a", 2**40]],
        [["a", -1], ["b", 1]],
        [[str(index), 0] for index in range(MAX_FILE_COUNT + 1)],
        "absolute path",
    ],
)
def test_invalid_archive_writes_nothing(tmp_path, members):
    index = msgspec.msgpack.encode([[str(tmp_path / "a"), 0]] if members == "absolute path" else members)
    with pytest.raises(PackageError):
        extract_archive(MAGIC + HEADER.pack(len(index)) + index, tmp_path / "target")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("example_path", ["task/images", "link", "linked-files"])
def test_example_data_is_omitted_by_whichever_path_names_it(task_directory, tmp_path, example_path):
    expected = pack_directory(task_directory, TASK_NAME).archive
    write_files(task_directory, {"images/a.png": "pixels"})
    (tmp_path / "link").symlink_to(task_directory / "images")
    (tmp_path / "linked-files").mkdir()
    (tmp_path / "linked-files/b.png").symlink_to(task_directory / "images/a.png")
    (tmp_path / "linked-files/cycle").symlink_to(tmp_path / "linked-files")
    packed = pack_directory(task_directory, TASK_NAME, tmp_path / example_path)
    assert packed.archive == expected and packed.example_paths[0].startswith("images")


def test_directory_may_be_beside_the_example_files_but_not_hold_them(task_directory, tmp_path):
    assert pack_directory(task_directory, TASK_NAME, tmp_path) == pack_directory(task_directory, TASK_NAME)
    (task_directory / "scan").write_bytes(bytes(128) + b"DICM")
    with pytest.raises(PackageError, match="scan is within --example-data"):
        pack_directory(task_directory, TASK_NAME, tmp_path)
    with pytest.raises(PackageError, match="is also --example-data"):
        pack_directory(task_directory, TASK_NAME, task_directory)


def test_paths_may_have_any_space_and_programs_are_executable(tmp_path):
    files = {"9.41\u202fAM.png": b"", "a\xa0\u3000\u200cb": b"", "run.sh": b"#!/bin/sh", "run": b"\x7fELF"}
    extract_archive(encode_archive(files), tmp_path)
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == files
    assert {path.name for path in tmp_path.iterdir() if path.stat().st_mode & 0o100} == {"run", "run.sh"}


def test_installation_keeps_a_directory_that_gpsl_has_not_created(tmp_path):
    write_files(tmp_path / "target", {"experiment.py": "code"})
    with pytest.raises(PackageError, match="gpsl has not created 'target'"):
        install_archive(encode_archive({"task.py": b""}), tmp_path / "target", "task:Task")
    assert (tmp_path / "target/experiment.py").read_text() == "code"


def test_truncated_archive_is_refused():
    archive = encode_archive({"a": b"content"})
    for length in range(len(archive)):
        with pytest.raises(PackageError):
            decode_archive(archive[:length])


def test_module_that_an_imported_one_hides_is_refused(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "meta_path", list(sys.meta_path))
    with pytest.raises(PackageError, match="hides the Task package's module 'random'"):
        install_archive(encode_archive({"random.py": b""}), tmp_path / "target", "random:Task")


@pytest.mark.parametrize(
    "options", [{"role": "replica"}, {"role": "client"}, {"issuer": CertificateAuthority.generate()}]
)
def test_only_the_clusters_operator_can_sign(tmp_path, options):
    with pytest.raises(PackageError, match="no valid signature"):
        verify_signature(sign_settings(tmp_path, SETTINGS, b"archive", **options), AUTHORITY)


def test_signature_and_id_cover_the_archive_the_task_its_table_and_the_row(tmp_path):
    signed = sign_settings(tmp_path, SETTINGS, b"archive", row := DeclaredRow("row", 3))
    verify_signature(signed, AUTHORITY)
    assert compute_package_id(signed) == compute_package_id(
        sign_settings(tmp_path, SETTINGS, b"archive", row)
    )
    for changed in (
        replace(signed, task={"cut": 1}),
        replace(signed, training=TrainingSettings(task="study.task:Other")),
        replace(signed, package=replace(signed.package, digest=bytes(32))),
        replace(signed, package=replace(signed.package, byte_count=8)),
        replace(signed, package=replace(signed.package, row=None)),
        replace(signed, package=replace(signed.package, row=DeclaredRow("row", 4))),
    ):
        assert compute_package_id(changed) != compute_package_id(signed)
        with pytest.raises(PackageError, match="no valid signature"):
            verify_signature(changed, AUTHORITY)


def test_directories_without_a_packed_file_are_listed(tmp_path, capsys):
    write_files(tmp_path, {"study.py": "", "a/b/table.csv": "", "cache/.gitkeep": "", "env/v/pyvenv.cfg": ""})
    (tmp_path / "a/output").mkdir()
    assert pack_directory(tmp_path, "study:Task").empty_directories == ["cache", "a/output"]
    pack_task(tmp_path, RunSettings(TrainingSettings(task="study:Task")), None)
    assert "omitted 2 directories without a packed file, such as cache" in capsys.readouterr().err


def test_sign_task_repacks_a_directory_that_only_a_new_run_may_not_deliver(tmp_path, monkeypatch):
    """Release 0.5.0 packed archives that it could not search for keys."""
    files = {"study.py": b"", "tables.7z": b"7z\xbc\xaf\x27\x1c" + bytes(64)}
    (directory := tmp_path / "task").mkdir()
    for name, content in files.items():
        (directory / name).write_bytes(content)
    with pytest.raises(PackageError, match=r"tables\.7z"):
        pack_directory(directory, "study:Task")
    monkeypatch.setattr("gpsl.cli.run.renew_signatures", renew_signatures := Mock())
    with Deployment(tmp_path, 1, ["North"]) as deployment:
        options = "--task-dir", directory, "--set", "training.task=study:Task"
        deployment.run_operator("run", "sign-task", deployment.cluster_file, *options)
    assert renew_signatures.call_args.args[2] == encode_archive(files)


@pytest.mark.parametrize("has_example_data", [False, True])
def test_sign_task_suggests_omitting_example_data_for_another_package(monkeypatch, has_example_data):
    """Release 0.5.0 packed the example data."""
    monkeypatch.setattr(run_signatures, "call_leader", lambda *_: Mock(runs=[Mock()], queued_runs=[]))
    monkeypatch.setattr(run_signatures, "_has_package", lambda *_: False)
    with pytest.raises(GpslError, match="differs from the run's package") as error:
        run_signatures.renew_signatures(None, None, b"", None, has_example_data)
    assert ("omit --example-data" in str(error.value)) == has_example_data
