from gpsl.client.replica_addresses import FILE_NAME, ReplicaAddresses

THREE = [(f"replica-{index}.test", 7400) for index in range(3)]
FIVE = [(f"replica-{index}.test", 7400) for index in range(5)]
MOVED = [*THREE[:2], ("moved.test", 7400)]


def test_a_replica_with_an_old_bundle_does_not_hide_a_change(tmp_path):
    addresses = ReplicaAddresses(THREE, tmp_path)
    addresses.add_report(0, [*MOVED, *FIVE[3:]])
    addresses.add_report(1, THREE)
    for loaded in (addresses, ReplicaAddresses(THREE, tmp_path)):
        assert loaded.replica_count == 5
        assert set(loaded.list_candidates(2)) == {MOVED[2], THREE[2]}
        assert loaded.list_candidates(4) == [FIVE[4]]


def test_removed_replicas_are_forgotten_once_the_remaining_ones_agree(tmp_path):
    addresses = ReplicaAddresses(THREE, tmp_path)
    for replica in range(5):
        addresses.add_report(replica, FIVE)
    for replica in range(3):
        assert addresses.replica_count == 5
        addresses.add_report(replica, MOVED)
    assert addresses.replica_count == 3
    assert addresses.list_candidates(2) == [MOVED[2], THREE[2]]


def test_nothing_is_stored_while_the_bundle_is_current(tmp_path):
    addresses = ReplicaAddresses(THREE, tmp_path)
    addresses.add_report(0, THREE)
    addresses.add_report(1, [])
    assert not any(tmp_path.iterdir())


def test_a_corrupt_file_leaves_the_bundles_addresses(tmp_path, caplog):
    (tmp_path / FILE_NAME).write_text("{")
    assert ReplicaAddresses(THREE, tmp_path).list_candidates(1) == [THREE[1]]
    assert FILE_NAME in caplog.text
