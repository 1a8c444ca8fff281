"""Status, metrics and the report name the client that training waits for, and the leader's build."""

from datetime import UTC, datetime

import torch

import gpsl
from gpsl.audit.report.page import render_report
from gpsl.audit.run import audit_entries, format_audit
from gpsl.cli.status import format_status
from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.replica.metrics import StatusCollector
from tests.end_to_end.cluster import SAMPLE_COUNTS

SLOW_CLIENT = 4


def test_slow_client_ranks_first_with_its_traffic(cluster):
    cluster.start_run(pause_step=4)
    with cluster.freeze_clients([SLOW_CLIENT]):
        cluster.resume_run()
        cluster.wait_until(lambda status: status.leader.awaited and status.leader.awaited[0].waiting_s > 2.5)
    status = cluster.wait_until(lambda status: status.run.phase == "finished")
    slowest = status.leader.slowest_clients[0]
    assert slowest.name == str(SLOW_CLIENT) and slowest.waited_s > 1
    assert f"  {SLOW_CLIENT}: {slowest.waited_s:.1f} s" in "\n".join(format_status({0: "host"}, {0: status}))
    metrics = {metric.name: metric.samples for metric in StatusCollector(status, datetime.now(UTC)).collect()}
    assert metrics["gpsl_client_waited_seconds"][0][1:3] == ({"client": slowest.name}, slowest.waited_s)

    def audit_after_last_record():
        entries = cluster.run(cluster.operator.read_ledger())
        is_recorded = isinstance(commands.decode_record(entries[-1].payload).command, commands.RecordActivity)
        return is_recorded and audit_entries(entries, cluster.directory.records, cluster.run_id.hex())

    result, history = cluster.poll_until(audit_after_last_record)
    row_bytes = history.initialization.layout.activation.row_bytes
    for client, row in enumerate(cluster.call_leader(api.ListClients(), api.ClientList).clients):
        assert history.activities[client].waited_s == row.waited_s
        assert min(row.uploaded_bytes, row.downloaded_bytes) > SAMPLE_COUNTS[client] * row_bytes
    assert f">{SLOW_CLIENT}</td><td>12</td><td>{slowest.waited_s:.1f}<" in render_report(result, history)

    assert (status.build.release, status.build.torch_version) == (gpsl.__version__, torch.__version__)
    assert history.builds == [commands.RecordBuild(0, 0, status.build, discards_publication=True)]
    assert str(status.build) in format_audit(result)
