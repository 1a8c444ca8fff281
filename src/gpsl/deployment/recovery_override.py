"""Finds the commits that an override of recovery would discard, as far as a reachable host proves them."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

from gpsl.deployment.operator import Operator
from gpsl.errors import GpslError
from gpsl.protocol import operator_messages as api
from gpsl.protocol.chain_messages import ChainHead

CLIENT_CONNECT_TIMEOUT_S = 10.0
"""After a replica's start. Clients dial it at least every 4 s."""
POLL_INTERVAL_S = 0.5


class ProvenLoss(NamedTuple):
    loss_id: str
    """What the operator repeats to accept exactly this loss."""
    description: str


async def collect_evidence(operator: Operator) -> list[api.CommitEvidence]:
    """Return that of each reachable replica, once the clients have had time to connect to all of them."""
    while True:
        calls = (operator.call_replica(replica, api.ReadCommitEvidence()) for replica in operator.addresses)
        reports = []
        for outcome in await asyncio.gather(*calls, return_exceptions=True):
            if isinstance(outcome, api.CommitEvidence):
                reports.append(outcome)
            elif isinstance(outcome, BaseException) and not isinstance(outcome, OSError):
                raise outcome
        if all(report.uptime_s >= CLIENT_CONNECT_TIMEOUT_S or not report.is_recovering for report in reports):
            return reports
        await asyncio.sleep(POLL_INTERVAL_S)


def find_proven_losses(reports: Sequence[api.CommitEvidence], replica_id: int) -> list[ProvenLoss]:
    """Return those of an override of `replica_id`. A log that only the operator reaches is lost too."""
    overridden = next((report for report in reports if report.replica_id == replica_id), None)
    if overridden is None:
        raise GpslError(f"replica {replica_id} is unreachable")
    if not overridden.is_recovering:
        return []
    logs = [report.log for report in reports if report.replica_id not in overridden.unreachable_ids]
    lost_heads: dict[bytes, list[tuple[int, str]]] = {}
    for report in reports:
        proofs = [(f"client {name!r}", head) for name, own in report.client_heads.items() for head in own]
        if report.own_head:
            proofs.append((f"replica {report.replica_id}", report.own_head))
        for host, head in proofs:
            if not any(_has_head(log, head) for log in logs):
                lost_heads.setdefault(head.run_id, []).append((head.step_count, host))
    losses = []
    for run_id, heads in sorted(lost_heads.items()):
        last_step, host = max(heads)
        first_step = max(log.logged_steps.get(run_id, 0) for log in logs) + 1
        if first_step > last_step:  # The logs have other, uncommitted entries for these steps.
            first_step = max(log.committed_steps.get(run_id, 0) for log in logs) + 1
        loss_id, subject = run_id.hex()[:8], f"run {run_id.hex()}"
        if last_step:
            loss_id += f":{first_step}-{last_step}"
            subject = f"steps {first_step} to {last_step} of {subject}"
        losses.append(ProvenLoss(loss_id, f"{subject}, which {host} has seen"))
    first_index = max((log.last_index for log in logs), default=0) + 1
    if (last_index := max((report.commit_index for report in reports), default=0)) >= first_index:
        losses.append(
            ProvenLoss(
                f"ledger:{first_index}-{last_index}",
                f"ledger entries {first_index} to {last_index}, whose commit a replica has recorded",
            )
        )
    return losses


def _has_head(log: api.LogContents, head: ChainHead) -> bool:
    return (
        head.run_id in log.ended_run_ids
        or head.step_count <= log.committed_steps.get(head.run_id, -1)
        or head.chain_hash in log.later_chain_hashes
    )
