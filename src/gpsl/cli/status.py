"""`gpsl status`."""

from collections.abc import Iterator, Mapping, Sequence
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING

import typer

from gpsl.cli.common import (
    JsonOption,
    OperatorBundleOption,
    format_run_label,
    format_table,
    load_operator,
    print_json,
    print_lines,
)

if TYPE_CHECKING:
    from gpsl.ledger.epoch_loss import EpochLoss
    from gpsl.protocol.operator_messages import GuardedLoss, LeaderStatus, ReplicaStatus, RunStatus

MAX_LISTED_ITEMS = 20
MIN_SHOWN_BUSY_S = 5.0
SLOW_CLIENT_COUNT = 5
EXPIRY_NOTICE = timedelta(days=90)


def run_status(bundle: OperatorBundleOption, is_json: JsonOption = False) -> None:
    """Show each replica, the run, its drops and what delays it. Exit with 1 if there is no leader."""
    from gpsl.processes import run_event_loop

    operator = load_operator(bundle)
    statuses = run_event_loop(operator.get_statuses())
    addresses = {replica: f"{host}:{port}" for replica, (host, port) in operator.addresses.items()}
    newest = _select_newest(statuses)
    client_expiry = newest.first_client_expiry if newest else None
    if is_json:
        expiries = {"ca": operator.expires_at, "first_client": client_expiry}
        print_json(build_status_document(addresses, statuses) | {"certificate_expiry": expiries})
    else:
        print_lines(*format_status(addresses, statuses), *format_expiries(operator.expires_at, client_expiry))
    raise typer.Exit(0 if newest and newest.role == "leader" else 1)


def build_status_document(
    addresses: Mapping[int, str], statuses: "Mapping[int, ReplicaStatus | str]"
) -> dict[str, object]:
    """`statuses` holds each replica's status, or why it is unreachable."""
    newest = _select_newest(statuses)
    return {
        "replicas": [
            {
                "replica_id": replica,
                "address": addresses[replica],
                "role": "unreachable" if isinstance(status, str) else status.role,
                "term": None if isinstance(status, str) else status.term,
                "applied_index": None if isinstance(status, str) else status.applied_index,
                "build": None if isinstance(status, str) else status.build,
                "problem": status if isinstance(status, str) else status.problem,
            }
            for replica, status in statuses.items()
        ],
        "leader_id": newest.replica_id if newest and newest.role == "leader" else None,
        "registered_clients": newest and newest.registered_clients,
        "recovery_losses": newest.recovery_losses if newest else (),
        "worker_count": newest and newest.worker_count,
        "run": newest and newest.run,
        "leader": newest and newest.leader,
    }


def format_status(
    addresses: Mapping[int, str], statuses: "Mapping[int, ReplicaStatus | str]"
) -> Iterator[str]:
    from gpsl.simulation.progress import describe_speed

    rows = [["REPLICA", "ADDRESS", "ROLE", "TERM", "APPLIED", "PROBLEM"]]
    for replica, status in statuses.items():
        if isinstance(status, str):
            rows.append([str(replica), addresses[replica], "unreachable", "-", "-", status])
        else:
            rows.append(
                [
                    str(replica),
                    addresses[replica],
                    status.role,
                    str(status.term),
                    str(status.applied_index),
                    status.problem,
                ]
            )
    yield from format_table(rows)
    yield from format_builds(statuses)
    yield ""
    if (newest := _select_newest(statuses)) is None:
        yield "No replica is reachable."
        return
    if newest.role != "leader":
        yield f"No leader: nothing commits. The following state of replica {newest.replica_id} may be stale."
    sessions = f", {newest.leader.connected_clients:,} with a session" if newest.leader else ""
    yield f"Clients: {newest.registered_clients:,} in the roster{sessions}"
    if newest.leader and (releases := newest.leader.client_releases):
        yield "Client releases: " + ", ".join(f"{name} ({releases[name]:,})" for name in sorted(releases))
    yield from (f"On record: {loss}." for loss in newest.recovery_losses)
    if newest.run is None:
        yield "Run: none"
        return
    yield from _format_run(newest.run)
    if newest.queued_run_ids:
        yield f"Queued runs: {len(newest.queued_run_ids):,}; see `gpsl run list`"
    if newest.worker_count is not None:
        yield f"Workers: {newest.worker_count or 'none, so the leader computes all shards'}"
    if parts := describe_speed(newest):
        yield f"Speed: {', '.join(parts)}"
    if leader := newest.leader:
        yield from _format_prefetch(leader)
        yield from format_delay(leader)
        yield from _format_slow_clients(leader)
        yield from _format_items(
            "Limited by decoding; `gpsl client --pixel-cache-dir` would speed up their later epochs",
            leader.decoding_clients,
        )
        yield from format_client_problems(leader)
        yield from format_validation_problems(leader)
    yield from _format_drops(newest.run)


def format_builds(statuses: "Mapping[int, ReplicaStatus | str]") -> Iterator[str]:
    replicas_by_build: dict[str, list[str]] = {}
    for status in statuses.values():
        if not isinstance(status, str) and status.build:
            replicas_by_build.setdefault(str(status.build), []).append(str(status.replica_id))
    for build, replicas in replicas_by_build.items():
        yield f"Build of replica {', '.join(replicas)}: {build}"
    builds = [status.build for status in statuses.values() if not isinstance(status, str) and status.build]
    if not all(build.has_same_arithmetic(builds[0]) for build in builds):
        yield "The builds differ. Only the replicas with a run's recorded build can train it."


def format_expiries(ca_expiry: datetime, client_expiry: datetime | None) -> Iterator[str]:
    deadline = datetime.now(UTC) + EXPIRY_NOTICE
    if ca_expiry < deadline:  # No renewed certificate would outlast it.
        yield f"The CA is valid until {ca_expiry:%Y-%m-%d}; `gpsl reissue` replaces it and all bundles."
    if client_expiry and client_expiry < min(deadline, ca_expiry):
        yield (
            f"The first client certificate is valid until {client_expiry:%Y-%m-%d}; "
            "`gpsl clients list` shows each date, and `gpsl clients renew` issues a new bundle."
        )


def format_progress(run: "RunStatus") -> str:
    is_early = run.phase == "finished" and run.early_stopping and run.early_stopping.is_triggered
    parts = ["finished early" if is_early else run.phase, f"step {run.committed_steps:,}"]
    if run.total_steps is not None:
        parts[-1] += f" of {run.total_steps:,} planned"
    if run.epoch is not None and run.phase not in ("evaluating", "finished"):
        parts.append(f"epoch index {run.epoch}")
    if run.mean_loss is not None:
        parts.append(f"loss {run.mean_loss:.4f}")
    return f"Run {format_run_label(run.run_id, run.name)}: {', '.join(parts)}"


def format_delay(leader: "LeaderStatus") -> Iterator[str]:
    if leader.resumes_at:
        yield f"Outside the training hours until {leader.resumes_at:%a %Y-%m-%d %H:%M %z}."
    if leader.commit_age_s >= MIN_SHOWN_BUSY_S:
        yield f"Nothing has committed for {leader.commit_age_s:,.0f} s."
    if leader.blocked_reason:
        yield f"Blocked: {leader.blocked_reason}"
    yield from _format_items("Timed out", leader.timed_out_clients)
    if leader.guarded_loss:
        yield from _format_items("`gpsl run accept-loss` would drop", describe_loss(leader.guarded_loss))
    awaited = [f"{client.client}: {client.waiting_s:.1f} s" for client in leader.awaited]
    yield from _format_items("The next commit waits for", awaited, leader.awaited_count)
    if leader.remedy:
        yield f"{leader.remedy}."
    if leader.optional_loss:
        yield from _format_items("It would drop", describe_loss(leader.optional_loss))
    if leader.trainer_busy_s >= MIN_SHOWN_BUSY_S:
        yield f"The trainer has been in one operation for {leader.trainer_busy_s:.0f} s."
    if leader.is_evaluating:
        yield "An evaluation is pending."


def format_client_problems(leader: "LeaderStatus") -> Iterator[str]:
    problems = [f"{name}: {detail}" for name, detail in leader.client_problems.items()]
    yield from _format_items("Client problems", problems)


def format_validation_problems(leader: "LeaderStatus") -> Iterator[str]:
    problems = [f"{name}: {detail}" for name, detail in leader.validation_problems.items()]
    yield from _format_items("Clients that an evaluation will lack", problems)


def describe_loss(loss: "GuardedLoss") -> list[str]:
    return [
        *(f"{name}: all samples, until it returns" for name in loss.absent_clients),
        *(
            f"{name}: {count:,} samples that it no longer lists"
            for name, count in loss.missing_sample_counts.items()
        ),
        *(f"{name}: every sample that it cannot read" for name in loss.unreadable_clients),
        *(
            f"{name}: the unreadable samples that it is retrying, at least {count:,}"
            for name, count in loss.retried_sample_counts.items()
        ),
        *["the samples of the steps that cannot be repeated"] * bool(loss.sealed_attempt),
    ]


def format_epoch_losses(epoch_losses: "list[EpochLoss]") -> Iterator[str]:
    """Yield what each incomplete epoch lacks, the latest epoch first."""
    losses = [str(loss) for loss in reversed(epoch_losses) if not loss.is_complete]
    yield from _format_items("Incomplete epochs", losses)


def format_losses(run: "RunStatus") -> Iterator[str]:
    yield from format_epoch_losses(run.epoch_losses)
    yield from _format_items("Clients that report no training samples", run.empty_clients)
    yield from format_validation_skips(run)


def format_validation_skips(run: "RunStatus") -> Iterator[str]:
    skips = [f"{name} {description}" for name, description in run.validation_skips.items()]
    yield from _format_items("Clients with skipped validation samples", skips)
    if run.evaluation and (counts := run.evaluation.skipped_samples):
        yield (
            f"The last evaluation skips {sum(counts.values()):,} samples of {len(counts):,} clients that may "
            "have been trained on; see `gpsl run metrics`."
        )


def _format_prefetch(leader: "LeaderStatus") -> Iterator[str]:
    if (prefetch := leader.prefetch) is None:
        return
    yield (
        f"Prefetch: a lead of about {prefetch.lead_steps:,} steps; "
        f"{prefetch.disk_bytes / 1e6:,.1f} MB on disk, {prefetch.memory_bytes / 1e6:,.1f} MB in memory"
    )
    yield f"Clients that have uploaded this whole epoch: {prefetch.uploaded_client_count:,}"
    if prefetch.lost_at_step is not None:
        yield (
            f"No replica had a stored row when the leader was elected, after step {prefetch.lost_at_step:,}: "
            "any untrained rows were lost, and their clients upload them again"
        )
    if prefetch.awaited_replica_ids:
        replica_ids = ", ".join(map(str, prefetch.awaited_replica_ids))
        yield f"The state of the copy is unknown until these replicas report their rows: {replica_ids}"
    elif prefetch.backup_id is not None and prefetch.uncopied_bytes:
        size = f"{max(prefetch.uncopied_bytes / 1e6, 0.1):,.1f} MB"
        yield f"The copy on replica {prefetch.backup_id} is incomplete: it or the leader lacks {size}"
    elif prefetch.backup_id is not None and prefetch.copied_bytes:
        size = f"{max(prefetch.copied_bytes / 1e6, 0.1):,.1f} MB"
        yield f"The copy on replica {prefetch.backup_id} is complete: it has {size}"
    elif prefetch.backup_id is not None:
        yield "No replica's disk has a row that is yet to be used, so no copy exists"
    elif prefetch.uncopied_bytes:
        yield "No follower has a copy of these rows"
    if prefetch.disk_problem:
        yield f"The disk of --prefetch-dir takes no rows for now: {prefetch.disk_problem}"
    if prefetch.limiting_clients:
        yield "The lead is limited by:"
    for client in prefetch.limiting_clients[:SLOW_CLIENT_COUNT]:
        yield f"  {client.name}: {client.lead_steps:,} steps{'' if client.is_connected else ', offline'}"


def _format_slow_clients(leader: "LeaderStatus") -> Iterator[str]:
    if clients := [client for client in leader.slowest_clients[:SLOW_CLIENT_COUNT] if client.waited_s]:
        yield "Training has waited longest for:"
    for client in clients:
        yield (
            f"  {client.name}: {client.waited_s:,.1f} s; {client.uploaded_bytes / 1e6:,.1f} MB uploaded, "
            f"{client.downloaded_bytes / 1e6:,.1f} MB downloaded"
        )


def _select_newest(statuses: "Mapping[int, ReplicaStatus | str]") -> "ReplicaStatus | None":
    """Return the status of the leader with the highest term, or else the one that has applied the most."""
    return max(
        (status for status in statuses.values() if not isinstance(status, str)),
        key=lambda status: (status.term if status.role == "leader" else -1, status.applied_index),
        default=None,
    )


def _format_run(run: "RunStatus") -> Iterator[str]:
    yield format_progress(run)
    if run.predecessor:
        yield f"Before it, {run.predecessor}"
    if run.error:
        yield f"Error: {run.error}"
        if run.phase == "paused":
            yield "Remove the cause and run `gpsl run resume`, or end the run with `gpsl run stop`."
    if run.schedule:
        yield f"Schedule, window_steps x pipeline_depth: {run.schedule}"
    if run.learning_rate_factor != 1:
        yield f"Learning rates: {run.learning_rate_factor:g} times the Task's"
    if (stopping := run.early_stopping) and stopping.best_step is not None:
        yield (
            f"Early stopping: {stopping.metric} was best at step {stopping.best_step:,}, and has not "
            f"improved in {stopping.unimproved_count} of {stopping.max_unimproved_count} allowed evaluations"
        )
    if run.checkpoint_steps:
        yield f"Checkpoints: {len(run.checkpoint_steps):,}, the latest at step {run.checkpoint_steps[-1]:,}"
    if evaluation := run.evaluation:
        metrics = ", ".join(f"{key} {value:.4f}" for key, value in evaluation.metrics.items())
        yield f"Validation of step {evaluation.step:,}: {evaluation.error or metrics or 'no samples'}"
        if evaluation.non_finite_metrics:
            yield f"  NaN or infinite: {', '.join(evaluation.non_finite_metrics)}"
        if evaluation.missing_clients or evaluation.unreadable_samples:
            yield (
                f"  It omits {len(evaluation.missing_clients):,} clients and "
                f"{sum(evaluation.unreadable_samples.values()):,} unreadable samples; see `gpsl run metrics`."
            )


def _format_drops(run: "RunStatus") -> Iterator[str]:
    has_unknown = any(loss.unknown_client_count for loss in run.epoch_losses)
    yield f"Dropped samples: {run.dropped_samples:,}{has_unknown * ', and those of clients of unknown size'}"
    yield from format_losses(run)
    departures = [
        f"{departure.client}: {departure.reason} after step {departure.step:,}, "
        f"{departure.dropped_samples:,} samples dropped{departure.detail and f' ({departure.detail})'}"
        for departure in run.departures
    ]
    yield from _format_items("Departed clients", departures)
    unreadable = [f"{name}: {count:,}" for name, count in run.unreadable_samples.items()]
    yield from _format_items("Clients with unreadable samples in this epoch", unreadable)


def _format_items(title: str, items: Sequence[str], total_count: int = 0) -> Iterator[str]:
    if not items:
        return
    listed_items, total_count = items[:MAX_LISTED_ITEMS], total_count or len(items)
    yield f"{title} ({total_count:,}):"
    yield from (f"  {item}" for item in listed_items)
    if total_count > len(listed_items):
        hint = "; --json lists all" if len(items) == total_count else ""
        yield f"  and {total_count - len(listed_items):,} more{hint}"
