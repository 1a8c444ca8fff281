"""An override of recovery discards no commit that a reachable host proves, unless the operator names it."""

import os
import re
import shutil
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest
import uvloop

from gpsl.client.chain_files import read_chain_heads
from gpsl.consensus.log_segments import read_entries
from gpsl.deployment.bundle import load_bundle
from gpsl.deployment.operator import Operator
from gpsl.deployment.recovery_override import collect_evidence, find_proven_losses
from gpsl.errors import GpslError
from gpsl.ledger.chain import LINK_BYTES, MAGIC, read_link
from gpsl.ledger.commands import decode_record
from gpsl.ledger.state import ClusterState, PastRun
from gpsl.protocol import operator_messages as api
from gpsl.protocol.chain_messages import ChainHead
from gpsl.replica.coordinator.operator.commit_evidence import summarize_log
from gpsl.settings import RunSettings
from tests.cli.harness import wait_until
from tests.cli.image_task import write_clinic
from tests.deployment.changing_deployment import ChangingDeployment
from tests.ledger.chains import RUN_ID, build_chain

STORED_DIRECTORY = Path(__file__).parents[1] / "compatibility/e987dbab-unfinished/output/replicas/0/consensus"
HEAD = ChainHead(RUN_ID, 15, b"hash")


def build_report(committed_step=0, logged_step=0, head=None, commit_index=0, **fields):
    log = api.LogContents(20, [], {RUN_ID: committed_step}, {RUN_ID: logged_step or committed_step})
    for name, value in fields.items():
        setattr(log, name, value)
    return api.CommitEvidence(0, log, commit_index, {"North": (head,)} if head else {}, 60.0, True)


@pytest.mark.parametrize(
    ("reports", "expected_ids"),
    [
        ([build_report(head=HEAD), build_report(5)], ["72756e:6-15"]),
        ([build_report(head=HEAD), build_report(15)], []),
        ([build_report(5, 9, HEAD, later_chain_hashes=[b"earlier"])], ["72756e:10-15"]),
        ([build_report(14, 15, HEAD, later_chain_hashes=[b"hash"])], []),
        ([build_report(14, 15, HEAD, later_chain_hashes=[b"of another term"])], ["72756e:15-15"]),
        ([build_report(head=HEAD, ended_run_ids=[RUN_ID])], []),
        ([build_report(30, head=ChainHead(b"new", 4, b"hash"))], ["6e6577:1-4"]),
        ([build_report(30, head=ChainHead(b"new", 0, b"hash"))], ["6e6577"]),
        ([build_report(0, head=ChainHead(RUN_ID, 0, b"hash"))], []),
        ([build_report(5, commit_index=31), build_report(5, last_index=24)], ["ledger:25-31"]),
        ([build_report(5, commit_index=31), build_report(5, last_index=31)], []),
    ],
)
def test_a_loss_is_what_a_host_proves_and_no_log_has(reports, expected_ids):
    assert [loss.loss_id for loss in find_proven_losses(reports, 0)] == expected_ids


def test_a_log_that_only_the_operator_reaches_is_a_loss():
    overridden, peer = build_report(5), build_report(15, commit_index=31, last_index=31)
    peer.replica_id, peer.own_head = 2, HEAD
    assert not find_proven_losses([overridden, peer], 0)
    overridden.unreachable_ids = (2,)
    step_loss, entry_loss = find_proven_losses([overridden, peer], 0)
    assert step_loss.description == "steps 6 to 15 of run 72756e, which replica 2 has seen"
    assert entry_loss.loss_id == "ledger:21-31"
    with pytest.raises(GpslError, match="replica 0 is unreachable"):
        find_proven_losses([peer], 0)


def test_entries_of_unknown_commit_are_no_loss_unless_they_are_unreadable():
    entries, state, states = list(read_entries(STORED_DIRECTORY)), ClusterState(), []
    for entry in entries:
        states.append(ClusterState.decode_snapshot(state.encode_snapshot()))
        state.applied_index = entry.index
        if entry.payload:
            state.apply_command(decode_record(entry.payload).command, entry.payload)
    assert state.run.step_count
    heads = {"North": (ChainHead(state.run.run_id, state.run.step_count, state.run.chain_hash),)}

    def find_losses(applied_state, read_log):
        log = summarize_log(applied_state, Mock(read_entries=read_log))
        return find_proven_losses(
            [api.CommitEvidence(0, log, applied_state.applied_index, heads, 60.0, True)], 0
        )

    assert not any(find_losses(earlier, partial(read_entries, STORED_DIRECTORY)) for earlier in states)
    assert len(find_losses(state, lambda *_: iter(()))) == 2


@pytest.mark.parametrize(("step_count", "expected_ids"), [(15, []), (10, ["72756e:11-15"])])
def test_an_earlier_run_may_have_been_continued(step_count, expected_ids):
    past_run = PastRun(RUN_ID, RunSettings(), 1, [], None, step_count=step_count)
    environment = Mock(read_entries=lambda *_: [Mock(index=1)])
    log = summarize_log(ClusterState(1, past_runs=[past_run]), environment)
    losses = find_proven_losses([api.CommitEvidence(0, log, 1, {"North": (HEAD,)}, 60.0, True)], 0)
    assert [loss.loss_id for loss in losses] == expected_ids


def test_a_client_reports_the_last_intact_link_of_each_run(tmp_path):
    assert read_chain_heads(tmp_path / "absent") == ()
    chain = build_chain(9)
    for name in (b"old".hex(), RUN_ID.hex(), "notes"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "chain").write_bytes(MAGIC + chain.content + bytes(LINK_BYTES + 3))
    os.utime(tmp_path / RUN_ID.hex() / "chain", (0, 0))
    chain_hash = read_link(chain, 8).chain_hash
    assert read_chain_heads(tmp_path) == (ChainHead(b"old", 8, chain_hash), ChainHead(RUN_ID, 8, chain_hash))


@pytest.mark.slow
def test_an_override_discards_proven_steps_only_after_their_confirmation(tmp_path):
    def override_recovery(replica_id, *options, exit_code=0):
        arguments = "coordinator", "override-recovery", "--replica", replica_id, "--yes", *options
        return deployment.run_operator(*arguments, exit_code=exit_code)

    with ChangingDeployment(tmp_path, 3, ["North"]) as deployment:
        write_clinic(deployment.get_data_directory("North"), 160, 4, 0)
        for replica_id in range(3):
            deployment.start_replica(replica_id)
        deployment.start_client("North")
        options = "--set=training.window_steps=1", "--set=training.pipeline_depth=1", "--pause-at", 5
        deployment.run_operator("run", "start", deployment.cluster_file, *options, "--wait")
        wait_until(lambda: len({r["applied_index"] for r in deployment.get_status()["replicas"]}) == 1)
        wait_until(lambda: "recovering" not in deployment.get_roles().values())
        deployment.terminate_nodes(2)
        deployment.run_to_step(15)
        records_directory = deployment.get_state_directory("North") / "records"
        wait_until(lambda: read_chain_heads(records_directory)[0].step_count > 5)
        deployment.terminate_nodes(0, 1)
        shutil.rmtree(deployment.get_state_directory(1))
        for replica_id in (1, 2):
            deployment.start_replica(replica_id)

        def read_evidence():
            reports = uvloop.run(
                collect_evidence(Operator(load_bundle(deployment.bundles / "operator", "operator")))
            )
            return len(reports) == 2 and all(report.client_heads for report in reports)

        wait_until(read_evidence)
        (head,) = read_chain_heads(records_directory)
        refusal = override_recovery(1, exit_code=1).stderr
        description = (
            f"steps 6 to {head.step_count} of run {head.run_id.hex()}, which client 'North' has seen"
        )
        assert description in refusal
        loss_id = re.search(r"--accept-loss (\S+)`", refusal)[1]
        assert override_recovery(1, "--accept-loss", f"{loss_id}0", exit_code=1).stderr == refusal
        assert "overrides recovery" not in deployment.read_log(1)
        for replica_id in (1, 2):
            override_recovery(replica_id, "--accept-loss", loss_id)
            assert f"accepts the loss of {description}" in deployment.read_log(replica_id)
        deployment.wait_for_leader()
        assert deployment.get_status()["run"]["committed_steps"] == 5
        (record,) = wait_until(lambda: deployment.get_status()["recovery_losses"])
        assert record.endswith(f"accepted the loss of {description}")
        for command in ("status", "audit"):
            assert record in deployment.run_operator(command, exit_code=None).stdout
