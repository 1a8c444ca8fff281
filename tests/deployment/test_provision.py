import errno
import json
import os
import stat
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509

from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.deployment import provision
from gpsl.deployment.bundle import ClientRegistration, load_bundle
from gpsl.deployment.provision import issue_client_bundle, provision_cluster, update_operator_bundle
from gpsl.errors import ConfigurationError
from gpsl.transport.tls import Identity
from tests.consensus.replica_sets import build_addresses, build_set, complete_change

REPLICAS = [ReplicaAddress("127.0.0.1", 7400 + 2 * index, 7401 + 2 * index) for index in range(3)]
NAMES = ["St. Mary's", "Hôpital Nord"]


@pytest.fixture
def cluster_dir(tmp_path):
    previous_umask = os.umask(0)
    try:
        provision_cluster(tmp_path / "cluster", REPLICAS, NAMES, "module:Task", 500, ["late"])
    finally:
        os.umask(previous_umask)
    return tmp_path / "cluster"


def read_certificate(path):
    return x509.load_pem_x509_certificate(path.read_bytes())


def edit_bundle_file(directory, **changes):
    path = directory / "bundle.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


def test_replica_roster_lists_the_serials_of_the_initial_clients(cluster_dir):
    replica = load_bundle(cluster_dir / "replicas" / "2", "replica")
    assert (replica.identity.name, replica.replicas) == ("2", ReplicaSet.from_addresses(REPLICAS))
    assert (replica.task, replica.election_timeout_ms) == ("module:Task", 500)
    serials = [
        read_certificate(cluster_dir / "clients" / name / "certificate.pem").serial_number for name in NAMES
    ]
    assert replica.clients == list(map(ClientRegistration, NAMES, serials))
    assert all(0 < serial < 2**63 for serial in serials)
    client = load_bundle(cluster_dir / "clients" / NAMES[0], "client")
    assert (client.identity, client.clients) == (Identity("client", NAMES[0], serials[0]), [])
    assert load_bundle(cluster_dir / "clients" / "late", "client").identity.name == "late"


def test_files_are_private_and_only_the_operator_has_the_ca_key(cluster_dir):
    paths = [cluster_dir, *cluster_dir.rglob("*")]
    assert {(path.is_dir(), stat.S_IMODE(path.stat().st_mode)) for path in paths} == {
        (True, 0o700),
        (False, 0o600),
    }
    key_path = cluster_dir / "operator" / "ca-key.pem"
    assert [path for path in paths if path.is_file() and key_path.read_bytes() in path.read_bytes()] == [
        key_path
    ]


def test_certificates_are_valid_on_a_clock_that_is_hours_behind(cluster_dir):
    for name in ("ca.pem", "certificate.pem"):
        certificate = read_certificate(cluster_dir / "clients" / "late" / name)
        assert certificate.not_valid_before_utc < datetime.now(UTC) - timedelta(hours=14)


def test_existing_output_is_never_overwritten(cluster_dir):
    key_path = cluster_dir / "clients" / "late" / "key.pem"
    key = key_path.read_bytes()
    with pytest.raises(ConfigurationError, match="already exists"):
        provision_cluster(cluster_dir, REPLICAS, ["late"], "module:Task", 500)
    with pytest.raises(ConfigurationError, match="already exists"):
        issue_client_bundle(cluster_dir / "operator", "late", key_path.parent)
    assert key_path.read_bytes() == key


def test_failed_provisioning_leaves_no_files(tmp_path, monkeypatch):
    def fail_write(path, contents):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(provision, "_write_private_file", fail_write)
    with pytest.raises(ConfigurationError, match="No space left"):
        provision_cluster(tmp_path / "cluster", REPLICAS, NAMES, "module:Task", 500)
    assert list(tmp_path.iterdir()) == []


def test_renewed_bundle_has_a_new_serial_from_the_same_ca(cluster_dir, tmp_path):
    registration = issue_client_bundle(cluster_dir / "operator", NAMES[0], tmp_path / "renewed")
    old = load_bundle(cluster_dir / "clients" / NAMES[0], "client")
    new = load_bundle(tmp_path / "renewed", "client")
    assert registration == ClientRegistration(NAMES[0], new.identity.serial)
    assert new.identity.serial != old.identity.serial
    assert new.replicas == ReplicaSet.from_addresses(REPLICAS)
    certificate = read_certificate(new.credentials.certificate_path)
    certificate.verify_directly_issued_by(read_certificate(old.credentials.ca_path))


def test_issuing_needs_a_safe_name_and_the_matching_ca_key(cluster_dir, tmp_path):
    operator_dir = cluster_dir / "operator"
    with pytest.raises(ConfigurationError, match="must start with"):
        issue_client_bundle(operator_dir, "../x", tmp_path / "new")
    (operator_dir / "key.pem").replace(operator_dir / "ca-key.pem")
    (operator_dir / "key.pem").touch()
    with pytest.raises(ConfigurationError, match="does not match"):
        issue_client_bundle(operator_dir, "new", tmp_path / "new")


@pytest.mark.parametrize(
    ("damage_bundle", "message"),
    [
        (lambda directory: (directory / "key.pem").unlink(), "key.pem is missing"),
        (lambda directory: (directory / "bundle.json").unlink(), "cannot read .*bundle.json"),
        (lambda directory: (directory / "bundle.json").write_text("{"), "not a valid bundle file"),
        (lambda directory: edit_bundle_file(directory, format_version=4, extra=1), "format version 4"),
        (
            lambda directory: edit_bundle_file(directory, expires_at="2020-01-02T00:00:00Z"),
            "expired on 2020-01-02",
        ),
    ],
)
def test_load_bundle_names_the_defect(cluster_dir, damage_bundle, message):
    damage_bundle(cluster_dir / "clients" / "late")
    with pytest.raises(ConfigurationError, match=message):
        load_bundle(cluster_dir / "clients" / "late", "client")


def test_load_bundle_refuses_another_role(cluster_dir):
    with pytest.raises(ConfigurationError, match=r"bundle of client 'late'.*'operator'"):
        load_bundle(cluster_dir / "clients" / "late", "operator")


def test_a_slower_command_does_not_restore_earlier_replicas_in_the_operators_bundle(tmp_path):
    provision_cluster(tmp_path / "bundles", build_addresses("abc"), ["North"], "module:Task", 400)
    initial = build_set("abc")
    changed = complete_change(initial, "abx")
    for replicas in (changed, initial.plan_change(build_addresses("abx"))):
        update_operator_bundle(tmp_path / "bundles" / "operator", replicas)
    assert load_bundle(tmp_path / "bundles" / "operator", "operator").replicas == changed
