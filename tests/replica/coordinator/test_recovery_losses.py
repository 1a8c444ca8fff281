"""A loss that an operator accepts with an override reaches the ledger once, whichever replica leads."""

import pytest

from gpsl.audit.run import audit_entries, format_audit
from gpsl.cli.status import format_status
from gpsl.consensus import interface as consensus
from gpsl.ledger import commands
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.replica.accepted_losses import AcceptedLossFile
from gpsl.settings import RunSettings
from tests.consensus.replica_sets import build_set
from tests.replica.coordinator.test_operator_requests import Replica

LOSS = commands.RecordRecoveryLoss("operator", "steps 6 to 15 of run 72756e")


def override_replica(description):
    replica = Replica("recovering")
    assert replica.send_request(api.OverrideRecovery(description)) == api.Done()
    return replica


def run_ticks(replica):
    replica.coordinator._environment.read_cpu_time = lambda _: 0.0
    replica.coordinator.replicas = build_set("abc")
    for _ in range(2):
        replica.coordinator.handle_tick()
    replica.commit_proposals()


@pytest.mark.parametrize(("description", "expected_losses"), [(LOSS.description, [LOSS]), ("", [])])
def test_overridden_replica_commits_the_loss_when_it_leads(description, expected_losses):
    replica = override_replica(description)
    replica.coordinator.handle_consensus_output(consensus.ConsensusStatus("leader", 1, 0))
    for _ in range(2):
        run_ticks(replica)
    assert ClusterState.decode_snapshot(replica.state.encode_snapshot()).recovery_losses == expected_losses
    lines = format_status({0: "host"}, {0: replica.coordinator.get_status()})
    assert any(str(LOSS) in line for line in lines) == bool(expected_losses)


def test_follower_reports_the_loss_to_each_leader_until_it_has_applied_it():
    follower, leader, messages = override_replica(LOSS.description), Replica(), []
    follower.coordinator._environment.send_to_consensus = messages.append

    def collect_reports(leader_id):
        messages.clear()
        follower.coordinator.handle_consensus_output(consensus.ConsensusStatus("follower", 1, leader_id))
        run_ticks(follower)
        return [message for message in messages if isinstance(message, consensus.SendToPeer)]

    assert not collect_reports(None)
    for leader_id in (1, 2):
        assert {report.peer_id for report in collect_reports(leader_id)} == {leader_id}
    for report in collect_reports(2):
        leader.coordinator.handle_consensus_output(consensus.FromPeer(0, report.payload))
        run_ticks(leader)
    assert leader.state.recovery_losses == [LOSS]
    entry = consensus.Entry(index=1, term=1, payload=commands.encode_record(LOSS, 0.0))
    follower.coordinator.handle_consensus_output(consensus.Committed([entry]))
    assert not collect_reports(2)


@pytest.mark.parametrize("position", [1, 2])
def test_audit_lists_a_loss_before_or_during_the_run(position):
    logged_commands = [commands.RegisterClients([("North", 1)]), commands.StartRun(b"run", RunSettings())]
    logged_commands.insert(position, LOSS)
    entries = [
        consensus.Entry(index=index, term=1, payload=commands.encode_record(command, 0.0))
        for index, command in enumerate(logged_commands, 1)
    ]
    result, _ = audit_entries(entries, None)
    assert result.recovery_losses == [str(LOSS)] and str(LOSS) in format_audit(result)


def test_loss_survives_a_restart_before_its_commit(tmp_path):
    def start_replica(*role):
        replica, file = Replica(*role), AcceptedLossFile(tmp_path)
        replica.coordinator.operator_requests.recovery_losses.restore_losses(
            file.read_losses(), file.write_losses
        )
        return replica

    assert start_replica("recovering").send_request(api.OverrideRecovery(LOSS.description)) == api.Done()
    leader = start_replica()
    for _ in range(2):
        run_ticks(leader)
    assert leader.state.recovery_losses == [LOSS] and not list(tmp_path.iterdir())


def test_unusable_file_of_losses_prevents_no_override(tmp_path, caplog):
    (tmp_path / "accepted-losses").mkdir()
    file = AcceptedLossFile(tmp_path)
    file.write_losses([LOSS])
    assert file.read_losses() == [] and caplog.text.count("cannot ") == 2


def test_damaged_file_of_losses_is_kept_until_the_next_override(tmp_path, caplog):
    (path := tmp_path / "accepted-losses").write_bytes(content := b'{"format_version":1,"losses":[{"op')
    file = AcceptedLossFile(tmp_path)
    assert file.read_losses() == [] and path.read_bytes() == content
    assert "repair or delete the file" in caplog.text
    file.write_losses([LOSS])
    assert file.read_losses() == [LOSS]
