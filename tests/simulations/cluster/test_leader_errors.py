"""Errors of a leader's own host, which must neither end it, pause the run nor drop a client."""

from dataclasses import replace

from gpsl.ledger import commands
from gpsl.replica.messages.gateway_messages import ObserveClients, ReplyToOperator, Roster
from gpsl.replica.messages.trainer_messages import TrainerFailed
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from gpsl.storage.blobs import UnreadableBlobError
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging, run_with_fault  # noqa: F401
from tests.simulations.cluster.test_replica_changes import pause_leader


def test_new_leader_retries_a_failed_read_of_the_state():
    def fail_first_reads(simulation, leader):
        nodes.extend(simulation.cluster.nodes)
        for node in nodes:
            application, node.has_corruption = node.process.application, lambda: True

            def read_blob(digest, application=application):
                failed_reads.append(digest)
                application.read_blob = application.process.read_blob
                raise UnreadableBlobError("Input/output error")

            application.read_blob = read_blob
        pause_leader(simulation, leader)

    nodes, failed_reads = [], []
    run_with_fault(fail_first_reads)
    assert failed_reads and {node.start_count for node in nodes} == {1}


def test_failing_chain_writes_time_out_no_client():
    def hold_commands(application, scheduler):
        def send_command(gateway, command):
            if isinstance(command, ObserveClients | ReplyToOperator | Roster):
                send_to_gateway(gateway, command)
            else:
                held_commands.append((gateway, command))

        def release_commands():
            application.send_to_gateway, application.coordinator.health.storage_problem = send_to_gateway, ""
            for arguments in held_commands:
                send_to_gateway(*arguments)

        send_to_gateway, held_commands = application.send_to_gateway, []
        application.send_to_gateway, application.coordinator.health.storage_problem = send_command, "EIO"
        scheduler.schedule(20, release_commands)

    def fail_chain_writes(simulation, _):
        for node in simulation.cluster.nodes:
            hold_commands(node.process.application, simulation.cluster.scheduler)

    cluster = ClusterSettings(departure_timeout_s=3, max_drop_fraction=1.0)
    scenario = replace(
        SCENARIO, runs=[RunSettings(TrainingSettings(batch_size=4, automatic_schedule=True), cluster)]
    )
    assert run_with_fault(fail_chain_writes, scenario=scenario)[0] > 15


def test_elected_follower_without_the_task_hands_over_instead_of_pausing():
    def break_followers(simulation, leader):
        checkers.append(simulation.cluster.checker)
        for node in {*simulation.cluster.nodes} - {leader}:
            coordinator = node.process.application.coordinator
            coordinator.task.prepared = None
            coordinator.handle_trainer_reply(TrainerFailed(None, "No module named 'task'"))
        leader.process.pause()
        simulation.cluster.scheduler.schedule(5.0, leader.process.resume)

    checkers = []
    run_with_fault(break_followers)
    payloads = [entry.payload for entry in checkers[0].committed_entries if entry.payload]
    assert not any(isinstance(commands.decode_record(p).command, commands.PauseRun) for p in payloads)
