"""Audits one run, and formats the result for a terminal."""

from collections import Counter
from collections.abc import Iterable, Mapping
from pathlib import Path

import numpy as np

from gpsl.audit.checks.chain_check import ChainCheck
from gpsl.audit.checks.client_evidence import EvidenceCheck
from gpsl.audit.checks.lost_runs import check_lost_runs
from gpsl.audit.checks.sample_check import SampleCheck
from gpsl.audit.checks.sampling_check import FALSE_REJECTION_PROBABILITY, check_sampling
from gpsl.audit.ledger_file import read_ledger
from gpsl.audit.replay.history import History, extract_run
from gpsl.audit.replay.run_replay import replay_run
from gpsl.audit.result import (
    MAX_DETAILS,
    AuditResult,
    DecileSummary,
    EpochSummary,
    Findings,
    Promise,
    format_names,
)
from gpsl.consensus.interface import Entry
from gpsl.deciles import DECILE_COUNT
from gpsl.ledger.epoch_loss import EpochLoss

__all__ = ["AuditResult", "audit_entries", "audit_run", "format_audit"]

_PRINTED_DETAILS = 3
_PRINTED_DROPS = 5


def audit_run(ledger_path: Path, records_directory: Path, run_id: bytes | None = None) -> AuditResult:
    """Audit the run `run_id`, or the last one. Client NAME's records are in `records_directory`/NAME."""
    return audit_entries(read_ledger(ledger_path), records_directory, run_id.hex() if run_id else None)[0]


def audit_entries(
    entries: Iterable[Entry],
    records_directory: Path | None,
    run_id: str | None = None,
    earlier_chain_sizes: Mapping[Path, int] | None = None,
) -> tuple[AuditResult, History]:
    """Like `audit_run`, for a ledger from any source. Without records, every promise is unverified.

    `earlier_chain_sizes` is the result of `measure_chain_sizes` from before `entries` were read.
    """
    findings = Findings()
    ledger_run_ids: set[str] = set()
    log = extract_run(entries, run_id, findings, ledger_run_ids if earlier_chain_sizes else None)
    history, recovery_losses = replay_run(log, findings), log.recovery_losses
    del log  # This deletes its temporary file.
    if history.settings.is_evaluation:
        findings.add_note("P1", "the run is an evaluation, which has no steps; its metrics are not audited")
    elif not (history.commits or history.abandonment):
        findings.add_missing_evidence("no step has committed")
    chains, samples = ChainCheck(history, findings, earlier_chain_sizes), SampleCheck(history, findings)
    check_lost_runs(earlier_chain_sizes or {}, ledger_run_ids, findings)
    names, directories = history.client_names, None
    link_counts = [0] * len(names)
    if records_directory:
        directories = [records_directory / name / history.run_id.hex() for name in names]
        link_counts = list(map(chains.check_chains, names, directories))
    evidence = EvidenceCheck(history, chains, samples, findings, directories)
    evidence.check_records()
    for client, directory in enumerate(directories or ()):
        chains.check_link_count(
            names[client], directory, link_counts[client], evidence.read_link_count(client, directory)
        )
    incomplete_clients = [
        name
        for client, name in enumerate(names)
        if samples.is_incomplete[client] or (evidence.record_counts[client] and not link_counts[client])
    ]
    if incomplete_clients:
        findings.add_missing_evidence(
            f"records are missing or incomplete for {len(incomplete_clients):,} of "
            f"{len(history.client_names):,} clients: {format_names(incomplete_clients)}"
        )
    unverified_names = chains.unverified_names.union(incomplete_clients)
    unverified_clients = [name for name in names if name in unverified_names]
    if samples.changed_list_count:
        findings.add_note(
            "P1",
            f"in {samples.changed_list_count} cases a client's sample list changed at a boundary step; "
            "its head was checked against the exclusions that the client itself reported",
        )
    if partial_windows := sorted(w for w in history.skipped_backward_windows if w < len(history.commits)):
        findings.add_violation(
            "P1",
            f"{len(partial_windows):,} windows, first window {partial_windows[0]}, are partial steps: "
            "gpsl 0.3.0 committed them without their client-side update",
        )
    tests = check_sampling(
        history,
        samples.used_clients,
        samples.labels,
        findings,
        list(samples.restart_rows.values()),
        evidence.has_seeded_orders,
    )

    epochs = _summarize_epochs(history)
    losses = [
        EpochLoss.from_counts(epoch.index, epoch.max_sample_counts, epoch.missing, len(epoch.unknown_clients))
        for epoch in history.own_epochs
    ]
    dropped_samples = sum(loss.dropped_samples for loss in losses)
    summaries: dict[Promise, str] = {
        "P1": f"{history.step_count:,} steps of {history.batch_size:,} samples",
        "P2": f"{len(history.row_clients):,} samples without a repeat; "
        f"closed epochs: {sum(epoch.is_closed for epoch in epochs):,}",
        "P3": f"{chains.chain_count:,} chains of up to {len(history.commits):,} commits, "
        f"{sum(evidence.record_counts):,} uses of weights",
        "P4": f"{dropped_samples:,} samples dropped; "
        f"epochs without a loss: {sum(loss.is_complete for loss in losses):,} of {len(losses):,}",
        "P5": f"{tests.test_count:,} tests at a family-wise level of {FALSE_REJECTION_PROBABILITY:g}",
    }
    biased_step_count, step_counts = history.deferrals.count_steps(history.step_count)
    deferred_steps = {names[client]: count for client, count in step_counts.most_common()}
    if deferred_steps:
        summaries["P5"] += (
            f", except that {biased_step_count:,} of {history.step_count:,} steps lack deferred clients: "
            f"{format_names(list(deferred_steps))}"
        )
    for name, count in list(deferred_steps.items())[:MAX_DETAILS]:
        findings.add_note("P5", f"{count:,} steps were drawn without the deferred client {name!r}")
    verdicts = [findings.build_verdict(promise, summary) for promise, summary in summaries.items()]
    result = AuditResult(
        passed=all(verdict.status == "passed" for verdict in verdicts),
        run_id=history.run_id.hex(),
        is_finished=history.is_finished,
        is_stopped=history.is_stopped,
        committed_steps=history.step_count,
        batch_size=history.batch_size,
        dropped_samples=dropped_samples,
        verdicts=verdicts,
        unverified_clients=unverified_clients,
        epochs=epochs,
        drops=history.drops,
        deciles=_summarize_deciles(history),
        statistics=tests.statistics,
        absences=tests.absences,
        rejection_log10_p=tests.rejection_log10_p,
        epoch_losses=losses,
        builds=history.builds,
        skipped_backward_windows=sorted(history.skipped_backward_windows),
        deferred_steps=deferred_steps,
        abandonment=history.abandonment,
        predecessor=history.predecessor.run if history.predecessor else None,
        recovery_losses=recovery_losses,
    )
    return result, history


def format_audit(result: AuditResult) -> str:
    steps = f"{result.committed_steps:,} steps"
    lines = [f"Audit {result.status}: run {result.run_id[:12]}, {steps}, {result.progress}"]
    printed_details: set[str] = set()
    for verdict in result.verdicts:
        lines.append(f"  {verdict.promise} {verdict.status:<10} {verdict.statement}: {verdict.summary}")
        details = [detail for detail in verdict.details if detail not in printed_details][:_PRINTED_DETAILS]
        printed_details.update(details)
        lines += [f"       - {detail}" for detail in details]
    lines += [f"  {loss}" for loss in result.recovery_losses]
    if result.predecessor:
        lines.append(f"  before this run, {result.predecessor}")
    lines += [f"  after step {record.step:,}: {record.build}" for record in result.builds[:_PRINTED_DROPS]]
    for drop in result.drops[:_PRINTED_DROPS]:
        reason = f" ({drop.reason})" if drop.reason else ""
        lines.append(
            f"  after step {drop.step:,}: {drop.kind}{reason}, client {drop.client!r}, "
            f"{drop.sample_count:,} samples"
        )
    if omitted := Counter(drop.kind for drop in result.drops[_PRINTED_DROPS:]):
        counts = ", ".join(f"{kind}: {count:,}" for kind, count in omitted.items())
        lines.append(f"  further events ({counts}) are in `gpsl audit --json` and `gpsl report`")
    lines += [f"  {loss}" for loss in result.epoch_losses if not loss.is_complete]
    return "\n".join(lines)


def _summarize_epochs(history: History) -> list[EpochSummary]:
    """The epoch after the run's own only lends samples to the last step, so it lacks none."""
    summaries = []
    for epoch in history.epochs:
        is_own = epoch.index < history.settings.training.epochs
        unlisted_count = int((epoch.borrowed - epoch.head_counts).sum())  # Removed before a `ReopenEpoch`.
        summaries.append(
            EpochSummary(
                epoch=epoch.index,
                client_count=sum(allocation is not None for allocation in epoch.allocations),
                registered=int((epoch.max_sample_counts if is_own else epoch.registered).sum())
                + unlisted_count,
                used=int(epoch.used.sum()) + unlisted_count,
                dropped=int((epoch.missing if is_own else epoch.dropped).sum()),
                borrowed=int(epoch.borrowed.sum()),
                is_closed=epoch.is_closed,
                absent_clients=[history.client_names[client] for client in epoch.absent_clients],
            )
        )
    return summaries


def _summarize_deciles(history: History) -> list[DecileSummary]:
    epochs = history.own_epochs
    zeros = np.zeros(len(history.client_names), np.int64)
    registered = sum((epoch.max_sample_counts for epoch in epochs), zeros)
    dropped = sum((epoch.missing for epoch in epochs), zeros)
    return [
        DecileSummary(index + 1, int(mask.sum()), int(registered[mask].sum()), int(dropped[mask].sum()))
        for index in range(DECILE_COUNT)
        if (mask := history.client_deciles == index).any()
    ]
