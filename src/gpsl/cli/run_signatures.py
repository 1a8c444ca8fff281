"""The choice of the runs that `gpsl run sign-task` signs.

Only a package whose files and settings the operator supplies is signed, never one that a replica describes.
Clients refuse a signature that is older than an earlier run's, so each new one outdates those of later runs.
"""

import hashlib
from pathlib import Path
from typing import TYPE_CHECKING

from gpsl.cli.common import call_leader, print_lines
from gpsl.cli.run_package import sign_task
from gpsl.errors import GpslError

if TYPE_CHECKING:
    from gpsl.deployment.operator import Operator
    from gpsl.ledger.state import PastRun
    from gpsl.settings import RunSettings


def renew_signatures(
    operator: "Operator",
    settings: "RunSettings",
    archive: bytes,
    bundle: Path,
    has_example_data: bool = False,
) -> None:
    """Sign the runs with this package, from the first that needs it. Name the queued runs that remain."""
    from gpsl.protocol import operator_messages as api

    run_list = call_leader(operator, api.ListRuns(), api.RunList)
    if not (runs := [run for run in (*run_list.runs[-1:], *run_list.queued_runs) if run.settings.package]):
        raise GpslError("the cluster has no current or queued run with a Task package")
    digest = hashlib.sha256(archive).digest()
    if not (matching_runs := [run for run in runs if _has_package(run, settings, digest)]):
        hint = ". If they include the example data, as in a run of gpsl 0.5.0, omit --example-data"
        raise GpslError(
            "--task-dir, training.task or the [task] table differs from the run's package; "
            f"`gpsl run files` writes the run's files{hint * has_example_data}"
        )
    outdated_runs = _list_outdated_runs(runs, bundle)
    first_index = next((index for index, run in enumerate(matching_runs) if run in outdated_runs), 0)
    for run in matching_runs[first_index:]:
        assert run.settings.package
        package = sign_task(settings, archive, run.settings.package.row, bundle, operator).package
        assert package
        call_leader(operator, api.SignPackage(package, run_id=run.run_id.hex()), api.Done)
        if run in run_list.queued_runs:
            print_lines(f"The queued run {_get_label(run)} has the new signature.")
        else:
            print_lines("The run has the new signature. If it is paused, `gpsl run resume` continues it.")
    run_list = call_leader(operator, api.ListRuns(), api.RunList)
    outdated_runs = _list_outdated_runs([*run_list.runs[-1:], *run_list.queued_runs], bundle)
    if labels := [_get_label(run) for run in outdated_runs if run in run_list.queued_runs]:
        print_lines(
            "These queued runs still need `gpsl run sign-task` with their own files and settings, in this "
            f"order: {', '.join(labels)}"
        )


def _has_package(run: "PastRun", settings: "RunSettings", digest: bytes) -> bool:
    from msgspec.structs import replace

    from gpsl.deployment.packages.signing import compute_package_id

    assert run.settings.package
    settings = replace(settings, package=replace(run.settings.package, digest=digest))
    return compute_package_id(settings) == compute_package_id(run.settings)


def _list_outdated_runs(runs: "list[PastRun]", bundle: Path) -> "list[PastRun]":
    """Return those whose signature is invalid, or older than that of an earlier one."""
    from gpsl.deployment.packages.archive import PackageError
    from gpsl.deployment.packages.signing import get_latest_signing_time_ms, verify_signature
    from gpsl.transport.signatures import Signer
    from gpsl.transport.tls import Credentials

    authority = Signer(Credentials.from_directory(bundle)).authority
    outdated_runs: list[PastRun] = []
    for index, run in enumerate(runs):
        if package := run.settings.package:
            earlier_ms = get_latest_signing_time_ms(earlier.settings for earlier in runs[:index])
            try:
                verify_signature(run.settings, authority)
                is_outdated = package.signed_at_ms < earlier_ms
            except PackageError:
                is_outdated = True
            outdated_runs += [run] * is_outdated
    return outdated_runs


def _get_label(run: "PastRun") -> str:
    return run.settings.name or run.run_id.hex()
