"""A client extracts only a complete, signed package that its policy allows."""

from random import Random

import pytest
from msgspec.structs import replace

from gpsl.client.package_confirmations import UnconfirmedPackageError
from gpsl.client.package_store import PackageStore
from gpsl.client.policy import ClientPolicy, PolicyError
from gpsl.deployment.packages.archive import PackageError, encode_archive, list_segments
from gpsl.deployment.packages.signing import (
    CorruptPackageError,
    compute_package_id,
    sign_package,
    sign_single_replica,
)
from gpsl.protocol.package_messages import PackagePart
from gpsl.settings import DeclaredRow, RunSettings
from gpsl.storage.owned_directory import create_owned_directory
from gpsl.transport.signatures import Signer
from tests.deployment.packages import AUTHORITY, ISSUER, sign_settings
from tests.model.task_files import write_files
from tests.protocol.test_masking import issue_credentials

ARCHIVE = encode_archive({"task.py": b"code"})


@pytest.fixture
def settings(tmp_path):
    return sign_settings(tmp_path, RunSettings(task={"z": 1.0, "a": [2]}), ARCHIVE, DeclaredRow("row", 10))


def open_store(directory, task_source="signed", **limits):
    return PackageStore(directory / "state", AUTHORITY, ClientPolicy(task_source, **limits))


def download_archive(store, settings, content=ARCHIVE):
    request = store.request_package(settings)
    return store.add_part(PackagePart(request.digest, request.offset, memoryview(content)[request.offset :]))


def test_download_continues_after_a_restart_and_ignores_repeated_parts(tmp_path, settings):
    assert not download_archive(open_store(tmp_path), settings, ARCHIVE[:7])
    store = open_store(tmp_path)
    assert store.request_package(settings).offset == 7
    assert not store.add_part(PackagePart(settings.package.digest, 0, memoryview(ARCHIVE)))
    assert download_archive(store, settings)
    assert store.request_package(settings) is None
    assert store.read_signed_archive(store.read_settings()) == ARCHIVE


def test_tampered_archive_is_deleted_and_never_extracted(tmp_path, settings):
    store, tampered = open_store(tmp_path), ARCHIVE.replace(b"code", b"edit")
    with pytest.raises(CorruptPackageError):
        download_archive(store, settings, tampered)
    assert download_archive(store, settings)
    (tmp_path / "state" / "package" / settings.package.digest.hex()).write_bytes(tampered)
    with pytest.raises(CorruptPackageError):
        store.install_task(settings)
    assert not store.task_directory.exists() and store.request_package(settings).offset == 0


def test_changed_table_or_forbidden_row_is_refused_before_the_download(tmp_path, settings):
    with pytest.raises(PackageError, match="no valid signature"):
        open_store(tmp_path).request_package(replace(settings, task={}))
    with pytest.raises(PolicyError, match="max_values_per_sample = 9, but each sample would send 10"):
        open_store(tmp_path, max_values_per_sample=9).request_package(settings)
    assert [path.name for path in (tmp_path / "state").iterdir()] == ["signing-time"]


def test_earlier_package_is_refused_after_a_later_one_until_it_is_signed_again(tmp_path, settings):
    assert download_archive(open_store(tmp_path), settings)
    later_settings = sign_settings(tmp_path, RunSettings(), ARCHIVE, signed_at_ms=2)
    assert open_store(tmp_path).request_package(later_settings) is None
    open_store(tmp_path).install_task(RunSettings())
    with pytest.raises(PackageError, match="was signed before another one"):
        open_store(tmp_path).request_package(settings)
    with pytest.raises(PackageError, match="no valid signature"):
        open_store(tmp_path).request_package(
            replace(settings, package=replace(settings.package, signed_at_ms=3))
        )
    renewed = sign_settings(tmp_path, settings, ARCHIVE, settings.package.row, signed_at_ms=3)
    assert compute_package_id(renewed) == compute_package_id(settings)
    assert download_archive(open_store(tmp_path), renewed)


def test_refused_package_deletes_the_files_of_the_previous_one(tmp_path, settings):
    store = open_store(tmp_path, max_values_per_sample=10)
    assert download_archive(store, settings)
    create_owned_directory(store.task_directory)
    with pytest.raises(PolicyError):
        store.request_package(sign_settings(tmp_path, RunSettings(), b"other", DeclaredRow("row", 11)))
    assert [path.name for path in (tmp_path / "state").iterdir()] == ["signing-time"]


def test_approval_covers_one_task_table_until_it_is_revoked(tmp_path, settings):
    store = open_store(tmp_path, "approved")
    assert download_archive(store, settings)
    store.add_approval(compute_package_id(settings))
    assert store.request_package(settings) is None
    with pytest.raises(PolicyError, match="approval"):
        store.request_package(sign_settings(tmp_path, RunSettings(), ARCHIVE, settings.package.row))
    store.remove_approval(compute_package_id(settings))
    for method in (store.request_package, store.install_task):
        with pytest.raises(PolicyError, match="approval"):
            method(settings)
    assert not store.task_directory.exists()


def test_later_run_deletes_the_archive(tmp_path, settings):
    store, archive_path = open_store(tmp_path), tmp_path / "state" / "package" / settings.package.digest.hex()
    for start_run in (
        lambda: store.request_package(sign_settings(tmp_path, RunSettings(), b"other")),
        lambda: store.install_task(RunSettings()),
    ):
        assert download_archive(store, settings) and archive_path.exists()
        start_run()
        assert not archive_path.exists()


@pytest.mark.parametrize("settings_text", ["{}", '{"editor": "vim"}'])
def test_files_of_the_user_are_neither_deleted_nor_overwritten(tmp_path, settings, settings_text):
    files = dict.fromkeys(["task/a.py", "delivered-task/a.py", "package/a.py"], "code")
    files["package/settings.json"] = settings_text
    write_files(tmp_path / "state", files)
    store = open_store(tmp_path)
    assert download_archive(store, settings)
    with pytest.raises(PackageError, match="gpsl has not written"):
        store.request_package(settings)
    store.install_task(RunSettings())
    assert {name: (tmp_path / "state" / name).read_text() for name in files} == files
    assert not (tmp_path / "state" / "package" / settings.package.digest.hex()).exists()


def test_only_the_operators_statement_replaces_the_second_replica(tmp_path, settings):
    store = PackageStore(tmp_path / "state", AUTHORITY, ClientPolicy("signed"), replica_count=3)
    signer = Signer(issue_credentials(tmp_path, "operator", ISSUER))
    earlier = sign_package(settings, ARCHIVE, None, signer, 1)
    later = sign_single_replica(sign_package(settings, ARCHIVE, None, signer, 2), signer)
    copied = replace(earlier.package, single_replica_signature=later.package.single_replica_signature)
    assert download_archive(store, earlier)
    for unconfirmed in (earlier, replace(earlier, package=copied)):
        with pytest.raises(UnconfirmedPackageError):
            store.request_package(unconfirmed)
    assert store.request_package(later) is None


def sign_files(directory, files):
    settings = sign_settings(directory, RunSettings(), archive := encode_archive(files))
    return replace(settings, package=replace(settings.package, segments=list_segments(archive))), archive


def count_downloaded_bytes(directory, settings, archive):
    """The client restarts after each part."""
    byte_count = 0
    while request := (store := open_store(directory)).request_package(settings):
        content = memoryview(archive)[request.offset : request.end_offset][:50_000]
        store.add_part(PackagePart(request.digest, request.offset, content))
        byte_count += len(content)
    assert store.read_signed_archive(settings) == archive
    assert {path.stem for path in directory.glob("state/package/*")} == {
        "settings",
        settings.package.digest.hex(),
    }
    return byte_count


@pytest.mark.parametrize("is_damaged", [False, True])
@pytest.mark.parametrize("changes", [{"m.py": b"2"}, {"m.py": b"longer", "0": b""}, {"z": bytes(70_000)}])
def test_unchanged_files_are_not_downloaded_again(tmp_path, changes, is_damaged):
    random = Random(0)
    files = {"a": random.randbytes(90_000), "m.py": b"1", "z": random.randbytes(70_000)}
    first_settings, first_archive = sign_files(tmp_path, files)
    assert count_downloaded_bytes(tmp_path, first_settings, first_archive) == len(first_archive)
    if is_damaged:
        path = tmp_path / "state" / "package" / first_settings.package.digest.hex()
        path.write_bytes(first_archive.replace(files["a"][:8], bytes(8)))
    expected_count = sum(map(len, changes.values())) + is_damaged * len(files["a"])
    assert 0 <= count_downloaded_bytes(tmp_path, *sign_files(tmp_path, files | changes)) - expected_count < 99


def test_wrong_segments_cost_only_a_second_download(tmp_path):
    first_settings, first_archive = sign_files(tmp_path, {"a": bytes(90_000)})
    count_downloaded_bytes(tmp_path, first_settings, first_archive)
    settings, archive = sign_files(tmp_path, {"a": b"1" * 90_000})
    settings = replace(settings, package=replace(settings.package, segments=first_settings.package.segments))
    with pytest.raises(CorruptPackageError):
        open_store(tmp_path).request_package(settings)
    assert count_downloaded_bytes(tmp_path, settings, archive) == len(archive)
