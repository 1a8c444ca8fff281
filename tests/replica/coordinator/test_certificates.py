"""Revocations survive the loss of the ledger's end, and the ledger has each certificate's expiry."""

import itertools
from datetime import UTC, datetime, timedelta
from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gpsl.consensus.interface import ConsensusStatus
from gpsl.deployment.bundle import load_bundle, read_bundle_file
from gpsl.deployment.provision import provision_cluster
from gpsl.deployment.revocation_file import FILE_NAME, RevocationFile, read_revocations
from gpsl.errors import ConfigurationError
from gpsl.ledger.commands import Revocation
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.protocol.signed_revocations import RevocationSigner
from gpsl.replica.coordinator.membership.certificates import CertificateTracker
from gpsl.replica.gateway.core import Gateway
from gpsl.replica.gateway.revocation_exchange import MAX_STORED_LISTS
from gpsl.replica.messages import gateway_messages as local
from gpsl.transport.tls import Credentials, Identity
from tests.consensus.replica_sets import build_addresses, build_set, complete_change
from tests.replica.coordinator.test_operator_requests import Replica

EXPIRY = datetime(2100, 1, 1, tzinfo=UTC)
REVOCATIONS = tuple(Revocation(b"%d" % serial, (serial,), ()) for serial in range(50))


@pytest.fixture(scope="module")
def bundles(tmp_path_factory):
    directory = tmp_path_factory.mktemp("clusters")
    for name in ("own", "other"):
        provision_cluster(directory / name, build_addresses("abc"), ["North"], "task:Task", 400)
    return directory


def load_signer(directory):
    return RevocationSigner(Credentials.from_directory(directory))


def send_event(replica, event):
    replica.coordinator.handle_gateway_events(0, [event])
    replica.commit_proposals()


def list_valid_serials(replica):
    return {serial for client in replica.state.clients for serial in client.serials}


def change_roster(seed, change_count):
    """Return a replica after that many random changes."""
    random, replica, serials, names = Random(seed), Replica(), itertools.count(2), {}
    for replica.now in range(change_count):
        name, action = random.choice("abc"), random.choice(["add", "add issued", "replace", "use", "revoke"])
        client = replica.state.get_client_indices().get(name)
        if action == "revoke":
            replica.send_request(api.RevokeClient(name))
        elif action == "add issued" and names:
            serial = random.choice(list(names))
            replica.send_request(api.RegisterClients([(names[serial], serial)]))
        elif action != "use":
            names[serial := next(serials)] = name
            replica.send_request(api.RegisterClients([(name, serial)], action == "replace"))
        elif client and (valid := replica.state.clients[client].serials):
            send_event(replica, local.CertificateInUse(client, random.choice(valid), EXPIRY))
    return replica


@pytest.mark.parametrize("seed", range(40))
def test_no_order_of_reports_leaves_a_revoked_certificate_valid(seed):
    random, latest = Random(seed), change_roster(seed, 30)
    restored = change_roster(seed, random.randrange(30))
    revoked = {serial for revocation in latest.state.revocations for serial in revocation.serials}
    never_revoked = list_valid_serials(restored) - revoked
    reports = [[revocation] for revocation in latest.state.revocations] + [latest.state.revocations]
    for report in random.sample(reports, len(reports)):
        send_event(restored, local.RevocationsReported(report))
    assert revoked and never_revoked <= list_valid_serials(restored) <= list_valid_serials(latest)
    assert len(restored.state.revocations) == len(latest.state.revocations)


@pytest.mark.parametrize("seed", range(40))
def test_current_copy_of_the_revocations_excludes_only_revoked_clients(seed):
    latest, restored = change_roster(seed, 30), change_roster(seed, Random(seed).randrange(30))
    still_valid = list_valid_serials(restored) & list_valid_serials(latest)
    admitted_clients = [client for client, entry in enumerate(restored.state.clients) if entry.serials]
    send_event(restored, local.RevocationsReported(latest.state.revocations))
    assert still_valid <= list_valid_serials(restored) <= list_valid_serials(latest)
    for client in admitted_clients:
        assert bool(restored.state.clients[client].serials) == bool(latest.state.clients[client].serials)


@pytest.mark.parametrize("seed", range(10))
def test_late_report_does_not_undo_a_revocation_after_the_restore(seed):
    latest, restored = change_roster(seed, 30), change_roster(seed, 10)
    send_event(restored, local.RevocationsReported(latest.state.revocations[:seed]))
    for client in restored.state.clients:
        restored.send_request(api.RevokeClient(client.name))
    send_event(restored, local.RevocationsReported(latest.state.revocations))
    assert not list_valid_serials(restored)


@pytest.mark.parametrize("is_revoked_again", [False, True])
@pytest.mark.parametrize("revocation_count", [1, 2])
def test_restore_keeps_a_readmission_unless_the_operator_revokes_again(revocation_count, is_revoked_again):
    latest, restored = Replica(), Replica()
    for replica in (latest, restored):
        replica.send_request(api.RegisterClients([("West", 2)]))
        for replica.now in range(revocation_count):
            replica.send_request(api.RevokeClient("West"))
    latest.send_request(api.RegisterClients([("West", 3)]))
    expected = [] if is_revoked_again else [3]
    if is_revoked_again:
        restored.now = 10
        restored.send_request(api.RevokeClient("West"))
    assert restored.state.preview_clients(latest.state.revocations)[-1].serials == expected
    send_event(restored, local.RevocationsReported(latest.state.revocations))
    assert restored.state.clients[-1].serials == expected


def register_client(*requests):
    replica = Replica()
    for replica.now, request in enumerate([api.RegisterClients([("West", 2)]), *requests]):
        replica.send_request(request)
    return replica


@pytest.mark.parametrize("is_readmitted", [False, True])
@pytest.mark.parametrize("order", ["together", "revocation first", "renewal first"])
def test_renewal_of_another_history_does_not_undo_a_revocation(order, is_readmitted):
    renewed = register_client(api.RegisterClients([("West", 3)], revokes_others=True)).state.revocations
    requests = [api.RevokeClient("West"), api.RegisterClients([("West", 4)])][: 1 + is_readmitted]
    revoked, restored = register_client(*requests).state.revocations, register_client()
    reports = {"together": [revoked + renewed], "revocation first": [revoked, renewed]}
    for report in reports.get(order, [renewed, revoked]):
        send_event(restored, local.RevocationsReported(report))
    assert restored.state.clients[-1].serials == [4] * is_readmitted


@pytest.mark.parametrize("is_readmitted", [False, True])
@pytest.mark.parametrize("history", ["direct", "renewed before the revocation", "renewed before the backup"])
def test_pending_renewal_does_not_undo_a_revocation(history, is_readmitted):
    renewal = [api.RegisterClients([("West", 3)], revokes_others=True)]
    requests = [api.RevokeClient("West"), api.RegisterClients([("West", 4)])][: 1 + is_readmitted]
    revoked = register_client(*renewal * (history == "renewed before the revocation"), *requests)
    restored = register_client(
        *renewal * (history == "renewed before the backup"), api.RegisterClients([("West", 5)])
    )
    report = revoked.state.revocations
    assert 5 not in (preview := restored.state.preview_clients(report)[-1].serials)
    send_event(restored, local.RevocationsReported(report))
    assert restored.state.clients[-1].serials == preview
    # No revocation of the lost history names the renewal in the backup, so its readmission is not applied.
    assert preview == [4] * (is_readmitted and history != "renewed before the backup")


@pytest.mark.parametrize("order", ["together", "revocation first", "readmission first"])
@pytest.mark.parametrize("history", ["revoked", "renewed", "readmitted", "revoked in the backup"])
def test_readmission_of_another_history_does_not_undo_a_restored_revocation(history, order):
    revocation, other_request = api.RevokeClient("West"), api.RegisterClients([("East", 4)])
    backup_requests = [revocation] * (history == "revoked in the backup")
    requests = {
        "renewed": [api.RegisterClients([("West", 5)], revokes_others=True), revocation],
        "readmitted": [revocation, api.RegisterClients([("West", 5)])],
    }.get(history, [revocation])
    readmitted = register_client(revocation, api.RegisterClients([("West", 3)])).state.revocations
    revoked = register_client(*backup_requests, other_request, *requests).state.revocations
    restored = register_client(*backup_requests)
    reports = {"together": [revoked + readmitted], "revocation first": [revoked, readmitted]}
    for report in reports.get(order, [readmitted, revoked]):
        send_event(restored, local.RevocationsReported(report))
    assert restored.state.clients[-1].serials == []
    restored.send_request(api.RegisterClients([("West", 6)]))
    send_event(restored, local.RevocationsReported([REVOCATIONS[40]]))
    assert restored.state.clients[-1].serials == [6]


@pytest.mark.parametrize("is_revoked_again", [False, True])
def test_late_report_applies_no_readmission_through_a_revoked_predecessor(is_revoked_again):
    lost = register_client(api.RevokeClient("West"), api.RegisterClients([("West", 3)]))
    restored = register_client(
        api.RegisterClients([("West", 4)], revokes_others=True),
        *[api.RevokeClient("West"), api.RegisterClients([("West", 5)])] * is_revoked_again,
    )
    send_event(restored, local.RevocationsReported(lost.state.revocations))
    assert 3 not in restored.state.clients[-1].serials


@pytest.mark.parametrize("is_from_bundle", [False, True])
def test_lost_revocation_departs_a_client_that_has_not_reported(is_from_bundle):
    replica, revocations = register_client(), [Revocation(b"digest", (2,), ())]
    replica.start_run()
    if is_from_bundle:
        replica.coordinator.handle_consensus_output(ConsensusStatus("follower", 1, None))
        replica.coordinator.certificates.add_revocations(revocations)
        replica.coordinator.handle_consensus_output(ConsensusStatus("leader", 1, 0))
        replica.commit_proposals()
    else:
        send_event(replica, local.RevocationsReported(revocations))
    assert {c: departure.reason for c, departure in replica.state.run.departures.items()} == {2: "revoked"}


@pytest.mark.parametrize("renewal_count", [1, 2])
def test_readmission_after_a_lost_renewal_and_revocation_survives_a_second_restore(renewal_count):
    renewals = [api.RegisterClients([("West", 3 + x)], revokes_others=True) for x in range(renewal_count)]
    lost = register_client(*renewals, api.RevokeClient("West"))
    first, second = register_client(), register_client()
    send_event(first, local.RevocationsReported(lost.state.revocations))
    assert first.state.clients[-1].serials == []
    first.send_request(api.RegisterClients([("West", 6)]))
    send_event(second, local.RevocationsReported(first.state.revocations))
    assert second.state.clients[-1].serials == [6]


def test_restore_keeps_the_readmission_after_repeated_revocations():
    latest, restored = register_client(), register_client()
    for replica, revocation_count in (latest, 3), (restored, 2):
        for index in range(revocation_count):
            replica.now = 10 + index
            replica.send_request(api.RevokeClient("West"))
    latest.send_request(api.RegisterClients([("West", 3)]))
    send_event(restored, local.RevocationsReported(latest.state.revocations))
    assert restored.state.clients[-1].serials == [3]


def test_readmission_survives_a_second_restore():
    requests = [api.RevokeClient("West"), api.RegisterClients([("West", 3)])]
    report = local.RevocationsReported(register_client(*requests).state.revocations)
    latest, restored = register_client(requests[0]), register_client(requests[0])
    for replica in (latest, restored):
        send_event(replica, report)
        replica.now = 10
        replica.send_request(api.RevokeClient("West"))
    latest.send_request(api.RegisterClients([("West", 4)]))
    send_event(restored, local.RevocationsReported(latest.state.revocations))
    assert restored.state.clients[-1].serials == [4]


def test_renewal_after_the_restore_replaces_a_certificate_from_a_late_report():
    replica = Replica()
    for serial in (2, 4):
        replica.send_request(api.RegisterClients([("West", serial)]))
    send_event(replica, local.RevocationsReported([Revocation(b"digest", (2,), (3,))]))
    for serial in (3, 4):
        send_event(replica, local.CertificateInUse(2, serial, EXPIRY))
    assert replica.state.clients[2].serials == [4]


def test_lost_revocation_departs_the_client_and_does_not_undo_a_later_readmission():
    replica, report = Replica(), local.RevocationsReported([Revocation(b"digest", (2,), ())])
    replica.send_request(api.RegisterClients([("South", 2)], revokes_others=True))
    replica.start_run()
    send_event(replica, report)
    assert replica.state.run.departures[1].reason == "revoked"
    replica.send_request(api.RegisterClients([("South", 2)]))
    send_event(replica, report)
    assert replica.state.clients[1].serials == [2]


def test_revoked_bundle_of_a_client_that_the_ledger_has_lost_is_not_added():
    replica = Replica()
    send_event(replica, local.RevocationsReported([REVOCATIONS[7]]))
    assert "was revoked" in replica.send_request(api.RegisterClients([("West", 7)], purpose="add")).detail


@pytest.mark.parametrize(
    ("signer", "changes", "is_accepted"),
    [
        ("own/replicas/1", {}, True),
        ("own/replicas/2", {}, False),  # It is removed.
        ("own/clients/North", {}, False),
        ("other/replicas/1", {}, False),
        ("own/replicas/1", {"revocations": REVOCATIONS[:2]}, False),
        ("own/replicas/1", {"certificate": b"invalid"}, False),
        ("own/replicas/1", {"signature": b""}, False),
    ],
)
def test_gateway_accepts_only_revocations_that_a_replica_has_signed(bundles, signer, changes, is_accepted):
    events = []
    gateway = Gateway(events.append, Mock(), Mock(), signer=load_signer(bundles / "own/replicas/0"))
    peer = gateway.add_peer(Identity("client", "North", 1), b"", EXPIRY, Mock())
    signed = replace(load_signer(bundles / signer).sign_revocations(REVOCATIONS[:1]), **changes)
    gateway.handle_peer_message(peer, replace(wire.HELLO, revocations=[signed]))
    gateway.handle_command(local.Roster([], 300.0, complete_change(build_set("abc"), "abd")))
    assert events == [local.RevocationsReported([REVOCATIONS[0]])] * is_accepted


def test_connected_peer_stores_every_revocation_in_few_lists(bundles, tmp_path):
    gateway = Gateway(Mock(), Mock(), Mock(), signer=load_signer(bundles / "own/replicas/0"))
    file = RevocationFile(tmp_path)
    channel = Mock(send=lambda update: file.add_list(update.signed))
    peer = gateway.add_peer(Identity("operator", "operator", 1), b"", EXPIRY, channel)
    gateway.handle_peer_message(peer, replace(wire.HELLO, revocations=[]))
    for count in (*range(40), 40, 40, 45, 50):
        gateway.handle_command(local.Roster([], 300.0, build_set("abc"), REVOCATIONS[:count]))
        assert read_revocations(tmp_path) == list(REVOCATIONS[:count]) and len(file.lists) <= MAX_STORED_LISTS


def test_unusable_file_stops_only_a_replica(bundles, tmp_path):
    (tmp_path / FILE_NAME).mkdir()
    errors = []
    file = RevocationFile(tmp_path, errors.append)
    file.add_list(signed := load_signer(bundles / "own/replicas/0").sign_revocations(REVOCATIONS))
    assert file.lists == [signed] and [error.split()[1] for error in errors] == ["read", "write"]
    with pytest.raises(ConfigurationError, match=FILE_NAME):
        read_revocations(tmp_path)


def test_registrations_without_an_expiry_get_one_and_a_connection_corrects_it():
    replica = Replica()
    replica.send_request(api.RegisterClients([("West", 3)]))
    CertificateTracker(EXPIRY).begin_term(
        replica.coordinator.leadership.proposer, [("North", 1), ("South", 1)]
    )
    send_event(replica, local.CertificateInUse(1, 1, reissued_expiry := EXPIRY + timedelta(days=9)))
    estimate = datetime.fromtimestamp(replica.now, UTC) + timedelta(days=730)
    assert [client.get_expiry() for client in replica.state.clients] == [EXPIRY, reissued_expiry, estimate]
    assert replica.coordinator.get_status().first_client_expiry == estimate


def test_bundle_of_format_2_gives_the_expiry_of_the_initial_clients(bundles):
    contents = read_bundle_file(bundles / "own/replicas/0")
    expected = load_bundle(bundles / "own/clients/North", "client").expires_at
    assert contents.get_client_expiry() == expected
    assert abs(replace(contents, client_expiry=None).get_client_expiry() - expected) < timedelta(hours=1)


def test_status_names_an_expired_certificate_until_its_renewal():
    replica = register_client(api.RegisterClients([("East", 3)], expires_at=datetime(1971, 1, 1, tzinfo=UTC)))
    replica.start_run()
    assert not replica.coordinator.get_status().leader.client_problems
    replica.now = datetime(1971, 1, 2, tzinfo=UTC).timestamp()
    assert replica.coordinator.get_status().leader.client_problems == {
        "East": "its certificate expired on 1971-01-01; `gpsl clients renew` issues a new bundle"
    }
    replica.send_request(api.RegisterClients([("East", 4)], expires_at=EXPIRY))
    assert not replica.coordinator.get_status().leader.client_problems
