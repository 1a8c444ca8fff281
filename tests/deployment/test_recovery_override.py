"""An override of recovery discards no commit that a reachable host proves, unless the operator names it."""

import os
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest

from gpsl.client.chain_files import read_chain_head
from gpsl.consensus.log_segments import read_entries
from gpsl.deployment.recovery_override import find_proven_losses
from gpsl.ledger.chain import LINK_BYTES, MAGIC, read_link
from gpsl.ledger.commands import decode_record
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.protocol.chain_messages import ChainHead
from gpsl.replica.coordinator.operator.commit_evidence import summarize_log
from tests.ledger.chains import RUN_ID, build_chain

STORED_DIRECTORY = Path(__file__).parents[1] / "compatibility/e987dbab-unfinished/output/replicas/0/consensus"
HEAD = ChainHead(RUN_ID, 15, b"hash")


def build_report(committed_step=0, logged_step=0, head=None, commit_index=0, **fields):
    log = api.LogContents(20, [], {RUN_ID: committed_step}, {RUN_ID: logged_step or committed_step})
    for name, value in fields.items():
        setattr(log, name, value)
    return api.CommitEvidence(log, commit_index, {"North": head} if head else {}, 60.0, True)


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
        ([build_report(5, commit_index=31), build_report(5, last_index=24)], ["ledger:25-31"]),
        ([build_report(5, commit_index=31), build_report(5, last_index=31)], []),
    ],
)
def test_a_loss_is_what_a_host_proves_and_no_log_has(reports, expected_ids):
    assert [loss.loss_id for loss in find_proven_losses(reports)] == expected_ids


def test_entries_of_unknown_commit_are_no_loss_unless_they_are_unreadable():
    entries, state, states = list(read_entries(STORED_DIRECTORY)), ClusterState(), []
    for entry in entries:
        states.append(ClusterState.decode_snapshot(state.encode_snapshot()))
        state.applied_index = entry.index
        if entry.payload:
            state.apply_command(decode_record(entry.payload).command, entry.payload)
    assert state.run.step_count
    heads = {"North": ChainHead(state.run.run_id, state.run.step_count, state.run.chain_hash)}

    def find_losses(applied_state, read_log):
        log = summarize_log(applied_state, Mock(read_entries=read_log))
        return find_proven_losses([api.CommitEvidence(log, applied_state.applied_index, heads, 60.0, True)])

    assert not any(find_losses(earlier, partial(read_entries, STORED_DIRECTORY)) for earlier in states)
    assert len(find_losses(state, lambda *_: iter(()))) == 2


def test_a_client_reports_the_last_intact_link_of_its_last_run(tmp_path):
    assert read_chain_head(tmp_path / "absent") is None
    chain = build_chain(9)
    for name in (b"old".hex(), RUN_ID.hex(), "notes"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "chain").write_bytes(MAGIC + chain.content + bytes(LINK_BYTES + 3))
    os.utime(tmp_path / b"old".hex() / "chain", (0, 0))
    assert read_chain_head(tmp_path) == ChainHead(RUN_ID, 8, read_link(chain, 8).chain_hash)
