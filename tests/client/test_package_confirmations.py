"""One replica cannot make a client run a package that a later one has replaced."""

import pytest

from gpsl.client.package_confirmations import PackageConfirmations, UnconfirmedPackageError
from gpsl.client.package_store import PackageStore
from gpsl.client.policy import ClientPolicy
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.deployment.packages.signing import compute_package_id
from gpsl.protocol.client_messages import Admission
from tests.client.test_package_store import download_archive, settings  # noqa: F401
from tests.deployment.packages import AUTHORITY


def build_report(signed_at_ms, version=0, target_ids=(0, 1, 2)):
    return Admission(0, ReplicaSet(version, "stable", {}, target_ids, target_ids, 9), signed_at_ms)


@pytest.mark.parametrize(
    ("reported_times", "expected"),
    [([5], False), ([5, 0, 4], False), ([5, 5], True), ([5, 0, 5], True), ([5, 5, 6], False)],
)
def test_two_replicas_confirm_a_time_unless_one_knows_a_later_one(tmp_path, reported_times, expected):
    confirmations = PackageConfirmations(tmp_path, 3)
    for replica, signed_at_ms in [*enumerate(reported_times)] * 2:
        confirmations.add_report(replica, build_report(signed_at_ms))
    assert confirmations.confirm_time(5) == PackageConfirmations(tmp_path, 3).confirm_time(5) == expected
    assert PackageConfirmations(tmp_path / "single", 1).confirm_time(5)


def test_one_replica_suffices_only_while_two_have_reported_that_it_is_the_only_one(tmp_path):
    def confirm_time(signed_at_ms, *arguments):
        (restarted := PackageConfirmations(tmp_path, 3)).add_report(0, build_report(signed_at_ms, *arguments))
        return restarted.confirm_time(signed_at_ms)

    assert not confirm_time(5, 2, (0,))
    confirmations = PackageConfirmations(tmp_path, 3)
    for replica, report in enumerate([build_report(0, 2, (0,)), build_report(0, 1, (0,)), build_report(0)]):
        confirmations.add_report(replica, report)
    assert confirm_time(5, 2, (0,))
    assert not confirm_time(6, 3, (0, 3, 4)) and not confirm_time(7, 2, (0,))


def test_unconfirmed_package_is_not_extracted_without_an_approval(tmp_path, settings):  # noqa: F811
    store = PackageStore(tmp_path / "state", AUTHORITY, ClientPolicy("signed"), replica_count=3)
    assert download_archive(store, settings)
    for method in (store.request_package, store.install_task):
        with pytest.raises(UnconfirmedPackageError):
            method(settings)
    store.add_approval(compute_package_id(settings))
    assert store.request_package(settings) is None
