"""A connection without a session cannot weaken its clinic's policy, and has no effect after it has closed."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gpsl.ledger.commands import DeclaredPolicy
from gpsl.ledger.state import ClientEntry, ClusterState
from gpsl.replica.coordinator.membership.client_policies import PolicyRecorder

STRICT = DeclaredPolicy("20:00-06:00", "UTC", False)
OTHER_HOURS = replace(STRICT, training_hours="01:00-02:00")


def run_tick(recorder, recorded, sessions):
    state = ClusterState(clients=[ClientEntry("a", [1], policy=recorded)])
    recorder.handle_tick(
        Mock(proposed=state, propose=lambda command: state.apply_command(command, b"")), sessions
    )
    return state.clients[0].policy


@pytest.mark.parametrize(
    ("recorded", "declared", "sessions", "expected"),
    [
        (DeclaredPolicy(), STRICT, set(), STRICT),
        (DeclaredPolicy(), STRICT, {0}, DeclaredPolicy()),
        (STRICT, DeclaredPolicy(), set(), STRICT),
        (STRICT, DeclaredPolicy(), None, DeclaredPolicy(allows_row_storage=False)),
        (STRICT, replace(OTHER_HOURS, allows_row_storage=True), set(), OTHER_HOURS),
    ],
)
def test_connection_without_a_session_never_allows_storage(recorded, declared, sessions, expected):
    (recorder := PolicyRecorder()).add_policy(0, (0, 1), declared)
    assert run_tick(recorder, recorded, sessions) == expected


def test_second_connection_counts_only_while_it_is_the_only_open_one():
    (recorder := PolicyRecorder()).add_policy(0, (0, 1), STRICT)
    recorder.add_policy(0, (1, 1), OTHER_HOURS)
    assert run_tick(recorder, STRICT, set()) == STRICT
    recorder.remove_policy(0, (0, 1))
    assert run_tick(recorder, STRICT, set()) == OTHER_HOURS
    recorder.remove_policy(0, (1, 1))
    assert run_tick(recorder, STRICT, set()) == STRICT
