"""Changes of the replicas during a run, and replicas with different builds."""

import dataclasses
import re
from collections import Counter

import pytest
from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.task_preparation import TaskPreparation
from gpsl.replica.messages.trainer_messages import TrainerStarted
from tests.consensus.replica_sets import build_addresses
from tests.simulations.cluster.replica_changes import run_change_seed
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging, run_with_fault  # noqa: F401
from tests.simulations.consensus import planted_bugs
from tests.simulations.consensus.checker import CHANGE_KINDS, SafetyViolation

BUILD = commands.Build("1.0", "2.0", "x86_64 AVX2", False, "cpu", {"numpy": "2.0", "timm": "1.0"})
OTHER_BUILD = replace(BUILD, cpu_class="x86_64 AVX512")


def test_changes_under_random_faults_break_no_promise():
    """One seed in six adds a replica, so further seeds run until every kind of change has occurred."""
    coverage = Counter()
    for seed in range(48):
        if seed < 12 or not all(coverage[kind] for kind in CHANGE_KINDS):
            coverage += run_change_seed(seed).coverage
    assert [kind for kind in CHANGE_KINDS if not coverage[kind]] == []


@pytest.mark.slow
@pytest.mark.parametrize(
    ("plant_bug", "message"),
    [
        (planted_bugs.count_learners, "quorum"),
        (planted_bugs.forget_replicas_at_restart, "committed|is false after"),
    ],
)
def test_changes_under_random_faults_detect_a_planted_bug(plant_bug, message, monkeypatch):
    plant_bug(monkeypatch)
    with pytest.raises(AssertionError, match=message):
        for seed in range(300):
            try:
                run_change_seed(seed)
            except SafetyViolation as error:
                # Conflicting commits may precede the expected violation, which a later seed must then show.
                if re.search(message, str(error)) or not str(error).endswith("was committed"):
                    raise


def test_a_commit_by_added_replicas_is_detected(monkeypatch):
    """Under random faults, another check nearly always finds this bug before the durability check can."""

    def isolate_voters(simulation, leader):
        def start_two_added_replicas():
            for node in list(cluster.add_nodes())[:2]:  # The change waits for the third.
                node.start()

        cluster = simulation.cluster
        cluster.checker._check_quorum_intersection = lambda *_: None
        simulation.operator.submit_request(api.ChangeReplicas(build_addresses("xyz")))
        cluster.scheduler.schedule(1.0, start_two_added_replicas)
        cluster.scheduler.schedule(3.0, cluster.network.partition, {leader.replica_id, 3, 4})

    planted_bugs.count_learners(monkeypatch)
    with pytest.raises(SafetyViolation, match="durable on"):
        run_with_fault(isolate_voters, scenario=dataclasses.replace(SCENARIO, sample_counts=[600] * 4))


def test_moving_all_replicas_costs_one_election_and_no_client():
    def move_replicas(simulation, _):
        def poll_cluster():
            cluster.scheduler.schedule(0.1, poll_cluster)
            for node in cluster.add_nodes():
                node.start()
            for node in cluster.nodes:
                if cluster.replicas.is_removed(node.replica_id) and not node.is_retired:
                    node.retire()
                    retired_ids.append(node.replica_id)

        cluster = simulation.cluster
        simulation.operator.submit_request(api.ChangeReplicas(build_addresses("xyz")))
        poll_cluster()

    retired_ids = []
    gap_s, election_count = run_with_fault(move_replicas)
    assert (retired_ids, election_count) == ([0, 1, 2], 1)
    assert gap_s < 3


def run_with_builds(follower_builds, inject_fault):
    """Return the commands of a run whose first leader has `BUILD`, each with its leader's build."""
    builds, checkers = {}, []

    def report_builds(simulation, leader):
        cluster = simulation.cluster
        followers = [node for node in cluster.nodes if node is not leader]
        for node, build in zip([leader, *followers], [BUILD, *follower_builds], strict=True):
            builds[node.process.name] = build
            node.process.application.coordinator.handle_trainer_reply(TrainerStarted(build))
        checkers.append(cluster.checker)
        cluster.scheduler.schedule(2.0, inject_during_training, simulation, leader)

    def inject_during_training(simulation, leader):
        assert not leader.process.application.coordinator.leadership.proposer.proposed.run.is_finished
        inject_fault(simulation, leader)

    run_with_fault(report_builds, scenario=dataclasses.replace(SCENARIO, sample_counts=[150] * 4))
    (checker,) = checkers
    return [
        (commands.decode_record(entry.payload), builds[checker.leader_names[entry.term]])
        for entry in checker.committed_entries
        if entry.payload
    ]


def pause_leader(simulation, leader):
    leader.process.pause()
    simulation.cluster.scheduler.schedule(10.0, leader.process.resume)


def list_training_builds(records):
    return [build for record, build in records if isinstance(record.command, commands.CommitWindow)]


@pytest.mark.parametrize("follower_builds", [[OTHER_BUILD, OTHER_BUILD], [OTHER_BUILD, BUILD]])
def test_a_replica_with_other_arithmetic_commits_no_step(follower_builds):
    builds = list_training_builds(run_with_builds(follower_builds, pause_leader))
    assert builds == [BUILD] * len(builds)


def test_without_the_build_check_a_failover_changes_the_arithmetic(monkeypatch):
    monkeypatch.setattr(TaskPreparation, "describe_build_problem", lambda self: "")
    assert OTHER_BUILD in list_training_builds(run_with_builds([OTHER_BUILD] * 2, pause_leader))


def test_an_accepted_build_trains_every_step_after_its_record():
    records = run_with_builds(
        [OTHER_BUILD] * 2,
        lambda simulation, _: simulation.operator.submit_request(api.AcceptBuild(1, OTHER_BUILD)),
    )
    (index,) = [
        index
        for index, (record, _) in enumerate(records)
        if isinstance(record.command, commands.RecordBuild) and record.operator
    ]
    assert set(map(str, list_training_builds(records[:index]))) == {str(BUILD)}
    assert set(map(str, list_training_builds(records[index:]))) == {str(OTHER_BUILD)}


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"release": "1.1"}, True),
        ({"libraries": {}}, True),
        ({"libraries": {"numpy": "2.0", "lightning": "2.0"}}, True),
        ({"libraries": {"numpy": "2.0", "timm": "1.1"}}, False),
        ({"torch_version": "2.1"}, False),
        ({"has_native_kernel": True}, False),
        ({"device": "NVIDIA H200"}, False),
    ],
)
def test_which_builds_have_the_same_arithmetic(fields, expected):
    assert BUILD.has_same_arithmetic(replace(BUILD, **fields)) is expected
