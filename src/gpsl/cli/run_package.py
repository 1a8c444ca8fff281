"""The operator's side of Task packages: `--task-dir`, and `gpsl run files`."""

import contextlib
import hashlib
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gpsl.cli.common import (
    DEFAULT_TIMEOUT_S,
    OperatorBundleOption,
    RunOption,
    TimeoutOption,
    call_leader,
    load_operator,
    print_lines,
    select_started_run,
)
from gpsl.errors import ConfigurationError, GpslError

if TYPE_CHECKING:
    from gpsl.deployment.operator import Operator
    from gpsl.protocol.operator_messages import RunList
    from gpsl.settings import DeclaredRow, RunSettings, TaskPackage

SIGNING_TIME_FILE_NAME = "training-signing-time"
"""In the operator's bundle: a line with `signed_at_ms` and the id of each submitted training run."""
MAX_SIGNING_TIMES = 256
"""This exceeds the limit of the queue, all of whose runs may be deleted."""


def write_task_files(
    output_dir: Annotated[Path, typer.Option(metavar="DIR", help="A directory that does not exist yet.")],
    bundle: OperatorBundleOption,
    run_prefix: RunOption = "",
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Write the files of a run's Task package. None of its code runs."""
    from gpsl.deployment.packages.signing import compute_package_id
    from gpsl.protocol import operator_messages as api

    operator = load_operator(bundle, timeout_s)
    run = select_started_run(call_leader(operator, api.ListRuns(), api.RunList), run_prefix)
    if run.settings.package is None:
        raise GpslError(f"run {run.run_id.hex()} was started without --task-dir")
    write_archive_files(_fetch_archive(operator, run.settings.package), output_dir)
    print_lines(f"Wrote Task package {compute_package_id(run.settings)} to {output_dir}")


def write_archive_files(archive: bytes | memoryview, output_dir: Path) -> None:
    from gpsl.deployment.packages.archive import extract_archive

    try:
        output_dir.mkdir(parents=True)  # The extraction would overwrite the files of an existing one.
        extract_archive(archive, output_dir)
    except OSError as error:
        raise ConfigurationError(f"cannot create --output-dir {output_dir}: {error.strerror}") from error


def pack_task(
    task_dir: Path, settings: "RunSettings", example_data: Path | None, is_delivered: bool = True
) -> bytes:
    from gpsl.deployment.packages.packing import pack_directory

    packed = pack_directory(task_dir, settings.training.task, example_data, is_delivered)
    print_lines(f"Packed {packed.file_count:,} files of {task_dir} into {len(packed.archive):,} bytes.")
    if omitted := packed.omitted_directories:
        print_lines(
            f"note: omitted {len(omitted):,} bundles, state directories or virtual environments, "
            f"such as {omitted[0]}",
            to_stderr=True,
        )
    if paths := packed.example_paths:
        print_lines(
            f"note: omitted {len(paths):,} files or directories of --example-data, such as {paths[0]}",
            to_stderr=True,
        )
    if paths := packed.empty_directories:
        print_lines(
            f"note: omitted {len(paths):,} directories without a packed file, such as {paths[0]}; "
            "the Task must create those that it needs",
            to_stderr=True,
        )
    return packed.archive


def sign_task(
    settings: "RunSettings", archive: bytes, row: "DeclaredRow | None", bundle: Path, operator: "Operator"
) -> "RunSettings":
    from msgspec.structs import replace

    from gpsl.deployment.packages.archive import list_segments
    from gpsl.deployment.packages.signing import compute_package_id, sign_package, sign_single_replica
    from gpsl.protocol import operator_messages as api
    from gpsl.transport.signatures import Signer
    from gpsl.transport.tls import Credentials

    signed_at_ms = _choose_signing_time_ms(call_leader(operator, api.ListRuns(), api.RunList))
    signer = Signer(Credentials.from_directory(bundle))
    settings = sign_package(settings, archive, row, signer, signed_at_ms)
    assert settings.package
    settings = replace(settings, package=replace(settings.package, segments=list_segments(archive)))
    if len(operator.replicas.target_ids) == 1:
        settings = sign_single_replica(settings, signer)
    print_lines(f"Signed Task package {compute_package_id(settings)}.")
    if row:
        print_lines(f"It declares that each sample sends {row.description}.")
    else:
        print_lines("note: without --example-data, it does not declare what a sample sends", to_stderr=True)
    return settings


def record_signing_time(run_id: bytes, settings: "RunSettings", bundle: Path) -> None:
    """Call this when the cluster has accepted a run."""
    if settings.package and not settings.is_evaluation:
        with contextlib.suppress(OSError):  # The bundle may be read-only.
            times_ms = _read_signing_times(bundle) | {run_id.hex(): settings.package.signed_at_ms}
            _write_signing_times(times_ms, bundle)


def delete_signing_time(run_id: bytes, bundle: Path) -> None:
    """Call this when the operator has deleted a queued run, whose package has therefore replaced no other."""
    with contextlib.suppress(OSError):
        if (times_ms := _read_signing_times(bundle)).pop(run_id.hex(), None) is not None:
            _write_signing_times(times_ms, bundle)


def _read_signing_times(bundle: Path) -> dict[str, int]:
    try:
        lines = [line.partition(" ") for line in (bundle / SIGNING_TIME_FILE_NAME).read_text().splitlines()]
        return {run_id: int(time_ms) for time_ms, _, run_id in lines}
    except (FileNotFoundError, ValueError):
        return {}


def _write_signing_times(times_ms: dict[str, int], bundle: Path) -> None:
    lines = [f"{time_ms} {run_id}\n" for run_id, time_ms in times_ms.items()]
    (bundle / SIGNING_TIME_FILE_NAME).write_text("".join(lines[-MAX_SIGNING_TIMES:]))


def renew_package(
    settings: "RunSettings", bundle: Path, run_list: "RunList", has_single_replica: bool = False
) -> "TaskPackage | None":
    """Return the package of the last training run with a signature that is later than its evaluations'.

    A replica has sent `settings`, so this refuses a package that the operator has replaced since. One that
    the bundle's CA cannot verify gets no signature: it pauses the run until `gpsl run sign-task`.
    """
    from gpsl.deployment.packages.archive import PackageError
    from gpsl.deployment.packages.signing import replace_signature, sign_single_replica, verify_signature
    from gpsl.transport.signatures import Signer
    from gpsl.transport.tls import Credentials

    if settings.package is None:
        return None
    signer, path = Signer(Credentials.from_directory(bundle)), bundle / SIGNING_TIME_FILE_NAME
    try:
        verify_signature(settings, signer.authority)
    except PackageError:
        return None
    if settings.package.signed_at_ms < max(_read_signing_times(bundle).values(), default=0):
        raise GpslError(
            "this bundle has signed a later training run than the leader reports. If another bundle has "
            f"deleted that run from the queue, or you have restored the replicas, delete {path}. "
            "Otherwise, suspect the leader"
        )
    settings = replace_signature(settings, signer, _choose_signing_time_ms(run_list))
    return (sign_single_replica(settings, signer) if has_single_replica else settings).package


def _choose_signing_time_ms(run_list: "RunList") -> int:
    """It exceeds that of every known run, even if this host's clock is behind."""
    from gpsl.deployment.packages.signing import get_latest_signing_time_ms

    latest_ms = get_latest_signing_time_ms(run.settings for run in (*run_list.runs, *run_list.queued_runs))
    return max(int(time.time() * 1000), latest_ms + 1)


def measure_row(settings: "RunSettings", data_dir: Path) -> "DeclaredRow":
    import torch

    from gpsl.client.datasets.dataset_source import DatasetSource
    from gpsl.client.datasets.sample_loader import SampleLoader
    from gpsl.client.passes.engine import ClientEngine
    from gpsl.model.loading import convert_task_errors
    from gpsl.model.task import ClientContext
    from gpsl.settings import DeclaredRow

    if not data_dir.is_dir():
        raise ConfigurationError(f"--example-data {data_dir} is not a directory")
    engine = ClientEngine(settings, torch.device("cpu"))
    with convert_task_errors(f"loading --example-data {data_dir}"):
        source = DatasetSource(engine, ClientContext("example", 0, data_dir), 0)
        layout = SampleLoader(source.load_training_dataset(0), engine).layout
        if layout is None and settings.is_evaluation and (dataset := source.load_validation_dataset()):
            layout = SampleLoader(dataset, engine).layout
    if layout is None:
        raise ConfigurationError(f"--example-data {data_dir} has no readable sample")
    return DeclaredRow(str(layout), layout.value_count)


def fetch_signed_archive(operator: "Operator", settings: "RunSettings", bundle: Path) -> memoryview:
    """The signature keeps a replica from running its own code on the operator's host."""
    from gpsl.deployment.packages.archive import PackageError
    from gpsl.deployment.packages.signing import verify_signature
    from gpsl.transport.signatures import Signer
    from gpsl.transport.tls import Credentials

    assert settings.package
    try:
        verify_signature(settings, Signer(Credentials.from_directory(bundle)).authority)
    except PackageError as error:
        raise PackageError(
            f"{error}. For a past run, review the output of `gpsl run files`, and export in that directory "
            "with --local-task"
        ) from error
    return _fetch_archive(operator, settings.package)


def _fetch_archive(operator: "Operator", package: "TaskPackage") -> memoryview:
    from gpsl.deployment.packages.signing import verify_digest
    from gpsl.protocol import operator_messages as api

    archive = call_leader(operator, api.ReadBlob(package.digest), api.Blob).content
    verify_digest(package, hashlib.sha256(archive).digest())
    return archive
