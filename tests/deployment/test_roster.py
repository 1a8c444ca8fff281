"""The roster and the replicas that `gpsl reissue` reads from a state directory."""

import shutil
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from gpsl.consensus import replica_set
from gpsl.consensus.interface import Entry
from gpsl.consensus.log_segments import LogWriter
from gpsl.consensus.metadata import LogSummary, Vote, store_metadata
from gpsl.deployment.bundle import ClientRegistration, load_bundle, read_bundle_file
from gpsl.deployment.cluster_description import export_description, read_description
from gpsl.deployment.provision import issue_replica_bundle, reissue_cluster
from gpsl.deployment.replica_removals import load_initial_replicas, store_removals
from gpsl.deployment.roster import (
    Roster,
    check_state_directory,
    replay_roster,
    update_grown_bundle,
)
from gpsl.errors import GpslError
from gpsl.ledger import commands
from gpsl.storage.files import LocalFileSystem
from tests.cli.harness import Deployment, run_gpsl
from tests.consensus.replica_sets import complete_change
from tests.simulations.consensus.cluster import locate_record


class StateDirectory:
    """No record states the commit of its last entry, which replaces the replica."""

    def __init__(self, path):
        with Deployment(path, 1, ["North"]) as deployment:
            self.bundle_path = deployment.bundles / "replicas" / "0"
        bundle = read_bundle_file(self.bundle_path)
        self.path, self.clients = path / "state", bundle.clients
        (self.path / "consensus" / "log").mkdir(parents=True)
        self.file_system = LocalFileSystem(self.path / "consensus")
        logged_commands = [
            commands.RegisterClients([("North", bundle.clients[0].serial)]),
            commands.RegisterClients([("North", 7)]),
            commands.RevokeCertificates(0, [7]),
        ]
        payloads = [b"", *(commands.encode_record(command, 0.0, "") for command in logged_commands)]
        entries = [Entry(1, index, payload) for index, payload in enumerate(payloads, 1)]
        entries.append(Entry(1, 5, b"", replicas=complete_change(bundle.get_replicas(), "x")))
        LogWriter(self.file_system).append(entries, 4)

    def corrupt_record(self, index):
        name, _, end = locate_record(self.file_system, index)
        self.file_system.write(name, end - 1, [b"\xff"])

    def export_description(self):
        return read_description(export_description(self.bundle_path, self.path, self.path / "output"))


def test_the_description_has_the_last_replicas_and_no_revoked_serial(tmp_path):
    directory = StateDirectory(tmp_path)
    description = directory.export_description()
    assert description.roster.current_clients == directory.clients
    assert list(description.template.get_replicas().addresses) == [1]


@pytest.mark.parametrize("index", range(1, 6))
def test_a_corrupt_record_is_named(tmp_path, index):
    directory = StateDirectory(tmp_path)
    store_metadata(directory.file_system, LogSummary(5))
    directory.corrupt_record(index)
    with pytest.raises(GpslError, match=f"log record {index} .* another replica"):
        directory.export_description()


def test_an_entry_that_a_later_term_may_have_replaced_is_refused(tmp_path):
    directory = StateDirectory(tmp_path)
    store_metadata(directory.file_system, Vote(2))
    with pytest.raises(GpslError, match="may have replaced the log entries from 5 on"):
        directory.export_description()


def test_another_cluster_is_refused_although_its_first_record_is_corrupt(tmp_path):
    directory = StateDirectory(tmp_path)
    directory.corrupt_record(1)
    check_state_directory(directory.path, directory.clients)
    with pytest.raises(GpslError, match="belongs to another cluster"):
        check_state_directory(directory.path, [ClientRegistration("North", 1)])


def test_bundle_of_a_former_single_replica_gains_the_added_voter(tmp_path, monkeypatch):
    """Release 0.3.0 accepted this change."""
    monkeypatch.setattr(replica_set, "_check_growth", lambda *_: None)
    directory = StateDirectory(tmp_path)
    bundle = load_bundle(directory.bundle_path, "replica")
    replicas = bundle.replicas.plan_change([bundle.replicas.addresses[0], replica_set.ReplicaAddress("x")])

    def update_bundle():
        store_metadata(directory.file_system, LogSummary(5, replicas=replicas))
        update_grown_bundle(directory.path, directory.bundle_path, bundle)
        return load_bundle(directory.bundle_path, "replica").replicas

    assert update_bundle() == bundle.replicas
    while replicas.phase != "stable":
        replicas = replicas.advance_change()
    with monkeypatch.context() as patch, pytest.raises(GpslError, match="Install the bundle"):
        patch.setattr("gpsl.deployment.provision.write_file_atomically", Mock(side_effect=PermissionError))
        update_bundle()
    assert update_bundle() == replicas


@pytest.mark.parametrize(
    ("release", "options", "has_log", "is_refused"),
    [
        ("72dc0bd", [], False, True),
        ("77b8ade", [], False, True),
        ("72dc0bd", ["--new-ledger"], False, False),
        ("72dc0bd", [], True, False),
        ("30b5bc1", [], False, False),
    ],
)
def test_single_replica_that_may_have_been_grown_does_not_start_empty(
    release, options, has_log, is_refused, tmp_path, monkeypatch
):
    """With its first bundle and no reachable peer, a wiped replica cannot tell that from a first start."""
    fixture = Path(__file__).parents[1] / "compatibility" / f"{release}-unfinished"
    template, bundle = read_bundle_file(fixture), tmp_path / "bundles" / "replicas" / "0"
    reissue_cluster(tmp_path / "bundles", template, template.clients, [])
    content = msgspec.json.decode((fixture / "bundle.json").read_bytes())
    content["identity"] = read_bundle_file(bundle).identity
    content["replicas"] = [replica_set.ReplicaAddress("127.0.0.1")]
    content["expires_at"] = read_bundle_file(bundle).expires_at
    if release == "30b5bc1":  # As its `gpsl init` wrote them. A simulation stores none.
        content["settings"] = {"has_independent_seeds": True}
    (bundle / "bundle.json").write_bytes(msgspec.json.encode(content))
    if has_log:
        shutil.copytree(fixture / "output" / "replicas" / "0", tmp_path / "state")
    monkeypatch.setattr("gpsl.replica.process.serve_replica", serve_replica := AsyncMock())
    monkeypatch.setattr("gpsl.logs.configure_logging", Mock())
    arguments = ["coordinator", "--bundle", bundle, "--state-dir", tmp_path / "state", *options]
    assert ("--new-ledger" in run_gpsl(*arguments, exit_code=int(is_refused)).stderr) == is_refused
    assert serve_replica.called != is_refused


def test_reissued_replica_bundle_has_the_replicas_of_the_description(tmp_path):
    directory = StateDirectory(tmp_path)
    (description_path := tmp_path / "description.json").write_bytes(
        msgspec.json.encode(directory.export_description())
    )
    arguments = ["reissue", "--bundle", directory.bundle_path.parents[1] / "operator"]
    arguments += ["--description", description_path, "--output-dir", tmp_path / "reissued", "--replica"]
    assert "the replicas are 1" in run_gpsl(*arguments, 0, exit_code=1).stderr
    run_gpsl(*arguments, 1)
    assert list(load_bundle(tmp_path / "reissued", "replica").replicas.addresses) == [1]


def test_obsolete_description_does_not_restore_a_removed_replica(tmp_path):
    directory = StateDirectory(tmp_path)
    operator_path = directory.bundle_path.parents[1] / "operator"
    old_replicas = load_bundle(operator_path, "operator").replicas
    content = msgspec.json.decode((operator_path / "bundle.json").read_bytes())
    content["replicas"] = directory.export_description().template.replicas
    (operator_path / "bundle.json").write_bytes(msgspec.json.encode(content))
    with pytest.raises(GpslError, match="the replicas are 1"):
        issue_replica_bundle(operator_path, 0, old_replicas, directory.clients, tmp_path / "reissued")


def test_replica_bundle_stores_only_a_complete_removal_of_another_replica(tmp_path, monkeypatch, caplog):
    with Deployment(tmp_path, 3, ["North"]) as deployment:
        kept_path, _, removed_path = sorted((deployment.bundles / "replicas").iterdir())
    replicas = initial = load_bundle(kept_path, "replica").replicas
    replicas = initial.plan_change(
        [initial.addresses[0], initial.addresses[1], replica_set.ReplicaAddress("x")]
    )

    def store_and_load(path):
        store_removals(path, bundle := load_bundle(path, "replica"), replicas)
        return load_initial_replicas(path, bundle, tmp_path / "state")

    while replicas.phase != "stable":
        assert store_and_load(kept_path) == initial
        replicas = replicas.advance_change()
    with monkeypatch.context() as patch:
        patch.setattr(
            "gpsl.deployment.replica_removals.write_file_atomically", Mock(side_effect=PermissionError)
        )
        assert store_and_load(kept_path) == initial
    assert "would accept the removed replicas" in caplog.text
    assert (store_and_load(kept_path), store_and_load(removed_path)) == (replicas, initial)
    # A restored log may precede the removal, and so may a disk that is lost after that restore.
    (log_directory := tmp_path / "restored/consensus/log").mkdir(parents=True)
    (log_directory / "1.log").write_bytes(b"entries")
    for name in ("restored", "state"):
        assert load_initial_replicas(kept_path, load_bundle(kept_path, "replica"), tmp_path / name) == initial


@pytest.mark.parametrize("serial", [1, 7])
@pytest.mark.parametrize("is_revoked_again", [False, True])
def test_stale_roster_gets_a_readmission_from_later_revocations(serial, is_revoked_again):
    logged_commands = [
        commands.RegisterClients([("North", 1), ("South", 2)]),
        commands.RevokeClient(0),
        commands.RegisterClients([("North", serial)]),
        *[commands.RevokeClient(0)] * is_revoked_again,
    ]
    entries = [
        Entry(1, index, commands.encode_record(command, index))
        for index, command in enumerate(logged_commands, 1)
    ]
    current = replay_roster(entries)
    stale = msgspec.json.decode(msgspec.json.encode(replay_roster(entries[:2])), type=Roster)
    assert {*stale.apply_revocations(current.revocations).current_clients} == {*current.current_clients}
    assert len(current.current_clients) == 2 - is_revoked_again
