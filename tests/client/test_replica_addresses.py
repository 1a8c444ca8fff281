import json

from gpsl.client.connection.replica_addresses import FILE_NAME, ReplicaAddresses
from tests.consensus.replica_sets import build_set, complete_change

INITIAL = build_set("abc")
MOVED = complete_change(INITIAL, "abx")


def list_hosts(addresses):
    return ["".join(host for host, _ in addresses.list_candidates(replica)) for replica in range(4)]


def test_a_removed_replica_stays_removed_after_an_older_report_and_a_restart(tmp_path):
    addresses = ReplicaAddresses(INITIAL, "ca", tmp_path)
    assert addresses.add_report(MOVED)
    assert not addresses.add_report(INITIAL)
    for loaded in (addresses, ReplicaAddresses(INITIAL, "ca", tmp_path)):
        assert list_hosts(loaded) == ["a", "b", "", "x"]


def test_a_newer_bundle_or_that_of_another_cluster_replaces_the_stored_set(tmp_path):
    ReplicaAddresses(INITIAL, "ca", tmp_path).add_report(MOVED)
    assert list_hosts(ReplicaAddresses(complete_change(MOVED, "bx"), "ca", tmp_path)) == ["", "b", "", "x"]
    assert list_hosts(ReplicaAddresses(INITIAL, "another ca", tmp_path)) == ["a", "b", "c", ""]


def test_a_change_by_release_0_2_0_is_loaded_or_learned(tmp_path):
    reports = {1: [[host, 7400] for host in "abxy"], 0: [[host, 7400] for host in "abc"]}
    uninformed = ReplicaAddresses(INITIAL, "ca", tmp_path)
    (tmp_path / FILE_NAME).write_text(json.dumps({"format_version": 1, "reports": reports}))
    assert list_hosts(ReplicaAddresses(INITIAL, "ca", tmp_path)) == ["a", "b", "xc", "y"]
    uninformed.add_report(build_set("abxy"))
    assert list_hosts(uninformed) == ["a", "b", "xc", "y"]


def test_nothing_is_stored_while_the_bundle_is_current(tmp_path):
    ReplicaAddresses(INITIAL, "ca", tmp_path).add_report(INITIAL)
    assert not any(tmp_path.iterdir())


def test_a_corrupt_file_leaves_the_bundles_addresses(tmp_path, caplog):
    (tmp_path / FILE_NAME).write_text("{")
    assert list_hosts(ReplicaAddresses(INITIAL, "ca", tmp_path)) == ["a", "b", "c", ""]
    assert FILE_NAME in caplog.text


def test_failed_write_is_repeated_and_logged_once(tmp_path, caplog):
    addresses = ReplicaAddresses(INITIAL, "ca", tmp_path)
    (tmp_path / FILE_NAME).mkdir()
    addresses.add_report(MOVED)
    addresses.retry_failed_write()
    (tmp_path / FILE_NAME).rmdir()
    addresses.retry_failed_write()
    assert list_hosts(ReplicaAddresses(INITIAL, "ca", tmp_path)) == ["a", "b", "", "x"]
    assert caplog.text.count("cannot store") == 1
