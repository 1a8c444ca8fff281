"""A replica that has lost the leadership announces no run to a new connection."""

import pytest

from gpsl.protocol import client_messages as wire
from gpsl.replica.messages import gateway_messages as local
from gpsl.transport.silence import RESTART_TIMEOUT_S
from gpsl.transport.tls import Identity
from tests.simulations.cluster.client import LoaderThread
from tests.simulations.cluster.test_liveness import TAKEOVER_TIMEOUT_S, disable_logging, run_with_fault  # noqa: F401


def open_connection(simulation, application, messages):
    identity = Identity("client", *simulation.clients[0].certificate)
    endpoint = application.open_connection(identity, LoaderThread(simulation.cluster.scheduler), 0.01)
    endpoint.on_message = messages.append
    endpoint.send(wire.HELLO)


def hold_back_resignation(simulation, leader):
    """Act as the replica process does while it cannot write the chain file."""
    application, health = leader.process.application, leader.process.application.coordinator.health
    send_to_gateway, held_commands = application.send_to_gateway, []

    def send_or_hold(gateway, command):
        if isinstance(command, local.ObserveClients | local.ReplyToOperator | local.Roster):
            send_to_gateway(gateway, command)
        else:
            held_commands.append((gateway, command))

    def repair_disk():
        application.send_to_gateway, health.storage_problem = send_to_gateway, ""
        for arguments in held_commands:
            send_to_gateway(*arguments)

    application.send_to_gateway, health.storage_problem = send_or_hold, "No space left on device"
    simulation.cluster.scheduler.schedule(2 * TAKEOVER_TIMEOUT_S, repair_disk)


@pytest.mark.parametrize("fault", ["consensus", "coordinator", "full disk"])
def test_deposed_leader_admits_a_connection_without_an_announcement(fault):
    messages = []

    def inject_fault(simulation, leader):
        if fault == "full disk":
            hold_back_resignation(simulation, leader)
        else:
            leader.process.subprocesses[fault].stop()
        simulation.cluster.scheduler.schedule(
            TAKEOVER_TIMEOUT_S, open_connection, simulation, leader.process.application, messages
        )

    _, election_count = run_with_fault(inject_fault, RESTART_TIMEOUT_S)
    message_types = set(map(type, messages))
    assert election_count == 1 and wire.Admission in message_types and wire.Announcement not in message_types


def test_leader_that_resumes_sends_the_postponed_announcement():
    messages = []

    def stop_briefly(simulation, leader):
        coordinator, schedule = (
            leader.process.subprocesses["coordinator"],
            simulation.cluster.scheduler.schedule,
        )
        coordinator.stop()
        schedule(3.5, open_connection, simulation, leader.process.application, messages)
        schedule(4.0, lambda: messages.append("resumed"))
        schedule(4.0, coordinator.resume)

    _, election_count = run_with_fault(stop_briefly)
    announcements = [message for message in messages if isinstance(message, wire.Announcement)]
    assert election_count == 0 and len(announcements) == 1
    assert messages.index(announcements[0]) > messages.index("resumed")
