"""Task packages under random faults, and the refusals of a clinic's policy."""

import dataclasses
import math
import random
from unittest import mock

import pytest
from msgspec.structs import replace

from gpsl.client.package_store import PackageStore
from gpsl.client.policy import ClientPolicy
from gpsl.deployment.packages.signing import compute_package_id
from gpsl.ledger import commands
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.replica.gateway.package_server import PackageServer
from gpsl.settings import ClusterSettings, DeclaredRow, RunSettings, TrainingSettings
from tests.deployment.packages import AUTHORITY, sign_settings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.outages import draw_outage_scenario
from tests.simulations.cluster.replica import ReplicaApplication
from tests.simulations.cluster.scenario import draw_scenario
from tests.simulations.cluster.simulation import Simulation, run_scenario
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.transport import Endpoint

ARCHIVE = random.Random(0).randbytes(100)
SETTINGS = RunSettings(
    TrainingSettings(batch_size=8, max_steps=6),
    ClusterSettings(departure_timeout_s=3.0, max_drop_fraction=0.5),
)


def add_package(scenario, directory, archive=ARCHIVE, last_policy=None):
    """All clients but the last one run every signed package."""

    def open_package_store(client):
        policy = last_policy if client.index == len(scenario.sample_counts) - 1 else None
        state_directory = directory / f"{client.name}-{client.disk_number}"
        return PackageStore(
            state_directory, AUTHORITY, policy or ClientPolicy("signed"), scenario.replica_count
        )

    runs = [sign_settings(directory, run, archive, DeclaredRow("row", 2)) for run in scenario.runs]
    return dataclasses.replace(scenario, runs=runs, archive=archive, open_package_store=open_package_store)


def build_scenario(directory, settings=SETTINGS, **options):
    fields = {"initial_client_count": 4, "sample_counts": [40] * 4, "failing_clients": [], "runs": [settings]}
    return add_package(dataclasses.replace(draw_outage_scenario(0), **fields), directory, **options)


def run_without_faults(scenario, *events):
    """Each event is a time, and a function of the simulation. Return the committed records."""

    class EventInjector(ClusterFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._is_active = False
            for time, function in events:
                self._scheduler.schedule(time, function, simulation)

    simulation = run_scenario(1, scenario, EventInjector)
    assert simulation.history.run.reference.step_count == scenario.runs[0].training.max_steps
    entries = simulation.cluster.checker.committed_entries
    return [commands.decode_record(entry.payload) for entry in entries if entry.payload]


def list_departures(records):
    return [d for r in records if isinstance(r.command, commands.DepartClients) for d in r.command.departures]


def get_first_commit_time(records):
    return next(record.time for record in records if isinstance(record.command, commands.CommitWindow))


@pytest.mark.parametrize("seeds", [range(3), pytest.param(range(3, 25), marks=pytest.mark.slow)])
def test_runs_with_a_package_keep_every_promise_under_random_faults(tmp_path, seeds):
    for seed in seeds:
        (directory := tmp_path / str(seed)).mkdir()
        scenario = dataclasses.replace(draw_scenario(seed), is_paced=seed % 2 == 1)
        run_scenario(seed, add_package(scenario, directory), ClusterFaultInjector)
    assert {path.read_bytes() for path in tmp_path.glob("*/*/package/*") if not path.suffix} == {ARCHIVE}


def test_download_outlasts_the_timeout_and_continues_after_a_failover(tmp_path, monkeypatch):
    archive, read_range, offsets = ARCHIVE * 20, ReplicaApplication.read_blob_range, []

    def record_read(replica, digest, offset, byte_count):
        offsets.append(offset)
        return read_range(replica, digest, offset, byte_count)

    def crash_leader(simulation):
        assert 0 < max(offsets) < len(archive) / 2
        simulation.cluster.get_leader().crash_and_restart()

    monkeypatch.setattr(ReplicaApplication, "read_blob_range", record_read)
    monkeypatch.setattr("gpsl.replica.gateway.pacing.GROWTH_LATENCY_RATIO", -math.inf)  # 2 parts in transit.
    scenario = dataclasses.replace(
        build_scenario(tmp_path, archive=archive), max_client_delay=0.2, is_paced=True
    )
    records = run_without_faults(scenario, (8.0, crash_leader))
    assert get_first_commit_time(records) > 20 and not list_departures(records)
    assert offsets.count(0) == 4


def test_tampered_part_is_downloaded_again(tmp_path, monkeypatch):
    read_range, tampered_parts = ReplicaApplication.read_blob_range, [b"tampered"]
    monkeypatch.setattr(
        ReplicaApplication,
        "read_blob_range",
        lambda *arguments: tampered_parts.pop() if tampered_parts else read_range(*arguments),
    )
    monkeypatch.setattr(PackageServer, "request_verification", request_verification := mock.Mock())
    assert not list_departures(run_without_faults(build_scenario(tmp_path)))
    request_verification.assert_called_once()


@pytest.mark.parametrize(
    ("policy", "reason"),
    [
        (ClientPolicy("approved"), "approval"),
        (ClientPolicy("signed", 1), "max_values_per_sample = 1"),
        (ClientPolicy("signed"), "signed before another one"),
    ],
)
def test_refusing_client_departs_with_its_reason(tmp_path, policy, reason):
    def accept_loss(simulation):
        simulation.operator.submit_request(api.AcceptLoss(simulation._status.leader.guarded_loss))
        simulation.clients[3].has_failed_permanently = True  # It never receives the chain.

    if policy == ClientPolicy("signed"):  # The client has been sent a later package.
        store = PackageStore(tmp_path / "3-0", AUTHORITY, policy)
        store.request_package(sign_settings(tmp_path, SETTINGS, b"later", signed_at_ms=2))
    records = run_without_faults(build_scenario(tmp_path, last_policy=policy), (15.0, accept_loss))
    (departure,) = list_departures(records)
    assert departure.client == 3 and reason in departure.detail


def test_wiped_client_refuses_the_earlier_package_that_one_replica_announces(tmp_path, monkeypatch):
    """Between two runs, client 3 loses its disk. The leader then gives it the first run's package again."""
    scenario, send, problems = build_scenario(tmp_path), Endpoint.send, []
    earlier = scenario.runs[0]
    scenario.runs.append(sign_settings(tmp_path, replace(earlier, task={"cut": 2}), ARCHIVE, signed_at_ms=2))
    simulations = []

    def replay_package(endpoint, *messages):
        for message in messages:
            is_for_victim = getattr(message, "client_index", None) == 3 and simulations
            is_from_leader = is_for_victim and endpoint in get_leader_application()._endpoints
            if is_from_leader and isinstance(message, wire.Admission):
                message = replace(message, signed_at_ms=earlier.package.signed_at_ms)
            elif is_from_leader and isinstance(message, wire.Announcement):
                message = replace(message, settings=replace(earlier, training=message.settings.training))
            send(endpoint, message)

    def get_leader_application():
        return simulations[0].cluster.get_leader().process.application

    def wipe_client(simulation):
        assert simulation.history.run.is_finished and len(simulation.history.runs) == 1
        simulations.append(simulation)
        (client := simulation.clients[3]).kill(resets_connections=True)
        client.disk_number += 1
        client.start()
        start_run(simulation, 1)

    def end_replay(simulation):
        problems.append(simulation._status.leader.client_problems["3"])
        assert not simulation.history.run.link_entries
        simulations.clear()
        simulation.cluster.get_leader().crash_and_restart()

    start_run = Simulation._start_run
    monkeypatch.setattr(Simulation, "_start_run", lambda self, index: index or start_run(self, index))
    monkeypatch.setattr(Endpoint, "send", replay_package)
    assert not list_departures(run_without_faults(scenario, (10.0, wipe_client), (20.0, end_replay)))
    assert "the other replicas have not confirmed" in problems[0]


def test_drop_guard_holds_the_run_until_the_clinic_approves(tmp_path):
    def approve_package(simulation):
        leader = simulation._status.leader
        assert leader.timed_out_clients == ["3"] and "approval" in leader.client_problems["3"]
        scenario.open_package_store(simulation.clients[3]).add_approval(compute_package_id(scenario.runs[0]))

    settings = replace(SETTINGS, cluster=ClusterSettings(departure_timeout_s=3.0))
    scenario = build_scenario(tmp_path, settings, last_policy=ClientPolicy("approved"))
    records = run_without_faults(scenario, (15.0, approve_package))
    assert get_first_commit_time(records) > 15 and not list_departures(records)
