"""`gpsl package`: a clinic's review and approval of a delivered Task package."""

import contextlib
import hashlib
import re
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.client import check_client
from gpsl.cli.common import JsonOption, format_table, print_json, print_lines
from gpsl.cli.run_package import write_archive_files
from gpsl.errors import ConfigurationError, GpslError

if TYPE_CHECKING:
    from gpsl.client.package_store import PackageStore
    from gpsl.settings import RunSettings

app = typer.Typer(
    help="On a client's host: review and approve a delivered Task package.", no_args_is_help=True
)

BundleOption = Annotated[Path, typer.Option("--bundle", metavar="DIR", help="This client's bundle.")]
StateOption = Annotated[Path, typer.Option(metavar="DIR", help="The --state-dir of `gpsl client`.")]
IdArgument = Annotated[str, typer.Argument(metavar="PACKAGE_ID", help="From `gpsl package show`.")]


@app.command("show")
def show_package(
    bundle: BundleOption,
    state_dir: StateOption,
    output_dir: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Also write its files to this new directory.")
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Describe the delivered package: its files, its settings and what a sample sends. No code of it runs."""
    import msgspec

    from gpsl.deployment.packages.archive import decode_archive
    from gpsl.deployment.packages.signing import compute_package_id

    with _open_store(bundle, state_dir) as store:
        settings, archive = _read_package(store)
        is_approved = (package_id := compute_package_id(settings)) in store.list_approvals()
    if output_dir:
        write_archive_files(archive, output_dir)
    row = settings.package and settings.package.row
    files = [
        {"path": path, "bytes": len(content), "sha256": hashlib.sha256(content).hexdigest()}
        for path, content in decode_archive(archive).items()
    ]
    if is_json:
        identity = {"package_id": package_id, "is_approved": is_approved, "task": settings.training.task}
        print_json(identity | {"task_table": settings.task, "declared_row": row, "files": files})
        return
    print_lines(
        f"Task package {package_id}: signed by the operator, {'approved' if is_approved else 'not approved'}",
        f"Task: {settings.training.task}",
        f"[task] table: {msgspec.json.encode(settings.task).decode()}",
        f"Each sample sends {row.description}. The client refuses more than these {row.value_count:,} values."
        if row
        else "It does not declare what a sample sends; `gpsl package check` runs its code to measure that.",
        *format_table([["FILE", "BYTES", "SHA-256"], *(list(map(str, file.values())) for file in files)]),
    )


@app.command("check")
def check_package(
    package_id: IdArgument,
    bundle: BundleOption,
    state_dir: StateOption,
    data_dir: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Passed to the Task as `client.data_dir`.")
    ] = None,
    policy_path: Annotated[
        Path | None, typer.Option("--policy", metavar="FILE", help="The clinic's rules.")
    ] = None,
    device: Annotated[str, typer.Option(help="The PyTorch device of the client-side layers.")] = "cpu",
) -> None:
    """Run the package's code on this host, even without an approval, as `gpsl client --check` does."""
    from gpsl.client.policy import load_policy
    from gpsl.deployment.bundle import load_bundle
    from gpsl.deployment.packages.archive import install_temporarily
    from gpsl.deployment.packages.signing import compute_package_id

    policy = load_policy(policy_path)
    with _open_store(bundle, state_dir) as store:
        settings, archive = _read_package(store)
    _select_id(package_id, [compute_package_id(settings)])
    with install_temporarily(archive, settings.training.task):
        check_client(load_bundle(bundle, "client"), settings, data_dir, device, policy)


@app.command("approve")
def approve_package(package_id: IdArgument, bundle: BundleOption, state_dir: StateOption) -> None:
    """Allow a package with its [task] table. A complete id may name one that has not arrived yet."""
    from gpsl.deployment.packages.signing import compute_package_id

    with _open_store(bundle, state_dir) as store:
        if not re.fullmatch("[0-9a-f]{64}", package_id := package_id.lower()):
            package_id = _select_id(package_id, [compute_package_id(_read_package(store)[0])])
        store.add_approval(package_id)
    print_lines(f"Approved Task package {package_id}. The client needs no restart.")


@app.command("revoke")
def revoke_approval(package_id: IdArgument, bundle: BundleOption, state_dir: StateOption) -> None:
    """Withdraw an approval."""
    with _open_store(bundle, state_dir) as store:
        store.remove_approval(package_id := _select_id(package_id, store.list_approvals()))
    print_lines(
        f"Task package {package_id} is no longer approved. A client that needs the approval stops it."
    )


@contextlib.contextmanager
def _open_store(bundle: Path, state_dir: Path) -> "Iterator[PackageStore]":
    from gpsl.client.package_store import PackageStore
    from gpsl.client.policy import ClientPolicy
    from gpsl.deployment.bundle import load_bundle
    from gpsl.transport.signatures import Signer

    if not state_dir.is_dir():
        raise ConfigurationError(f"--state-dir {state_dir} is not a directory")
    try:
        yield PackageStore(
            state_dir, Signer(load_bundle(bundle, "client").credentials).authority, ClientPolicy()
        )
    except OSError as error:
        raise ConfigurationError(f"cannot use {error.filename}: {error.strerror}") from error


def _read_package(store: "PackageStore") -> "tuple[RunSettings, bytes]":
    if (settings := store.read_settings()) is None:
        raise GpslError(
            'no Task package has arrived; a client downloads none if its task_source is "local", or if its '
            "policy refuses the package's declared row"
        )
    return settings, store.read_signed_archive(settings)


def _select_id(prefix: str, package_ids: list[str]) -> str:
    from gpsl.client.package_store import MIN_ID_LENGTH

    matches = [package_id for package_id in package_ids if package_id.startswith(prefix.lower())]
    if len(prefix) < MIN_ID_LENGTH or len(matches) != 1:
        raise ConfigurationError(
            f"PACKAGE_ID {prefix!r} must be at least {MIN_ID_LENGTH} leading characters of one of: "
            f"{', '.join(package_ids) or '(none)'}"
        )
    return matches[0]
