"""Checks P3 across runs: a live cluster's ledger has every run of which a client had records before."""

from collections.abc import Collection, Mapping
from pathlib import Path

from gpsl.audit.result import Findings
from gpsl.client.records import RUN_DIRECTORY_PATTERN, list_record_files, read_previous_run_ids


def check_lost_runs(
    earlier_chain_sizes: Mapping[Path, int], ledger_run_ids: Collection[str], findings: Findings
) -> None:
    """A run that no `previous-run-ID` markers connect to the ledger may be another cluster's."""
    chains: dict[str, list[tuple[int, Path]]] = {}
    for path, link_count in earlier_chain_sizes.items():
        if RUN_DIRECTORY_PATTERN.fullmatch(run_id := path.parent.name) and run_id not in ledger_run_ids:
            chains.setdefault(run_id, []).append((link_count, path.parent))
    previous_ids = {
        run_id: {other for _, directory in entries for other in read_previous_run_ids(directory)}
        for run_id, entries in chains.items()
    }
    own_ids = set(ledger_run_ids)
    while added_ids := {run_id for run_id, ids in previous_ids.items() if ids & own_ids} - own_ids:
        own_ids |= added_ids
    for run_id, entries in sorted(chains.items()):
        link_count, directory = max(entries)
        client, run = f"client {directory.parent.name!r}", f"run {run_id}, which the cluster's ledger lacks"
        if link_count >= 2 and run_id in own_ids:
            findings.add_violation("P3", f"{client} saw commits of the next {run}")
        elif link_count >= 2 or any(list_record_files(other) for _, other in entries):
            doubt = "no chain shows a step of it" if link_count < 2 else "it is lost, or another cluster's"
            findings.add_missing_evidence(f"{client} has records of {run}; {doubt}", "P3")
        else:
            findings.add_note("P3", f"{client} joined {run}; it saw no step of it")
