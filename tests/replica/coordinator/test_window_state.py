"""The transition table allows no path that would apply a partial sum, or read an unsealed one."""

import pytest

from gpsl.replica.coordinator.step.window_state import TRANSITIONS, WindowEvent, WindowState, get_next_state


def find_reachable_states(excluded_events):
    states = [WindowState.COLLECTING_ROWS]
    for state in states:
        targets = {target for event, target in TRANSITIONS[state].items() if event not in excluded_events}
        states.extend(targets.difference(states))
    return set(states)


def test_every_state_is_reachable():
    assert find_reachable_states(()) == set(WindowState)


@pytest.mark.parametrize("name", ["GRADIENTS_SUMMED", "SEAL_MATCHED", "KEY_REQUESTED", "KEY_RECEIVED"])
def test_update_after_a_backward_phase_requires_the_event(name):
    excluded_events = WindowEvent.BACKWARD_SKIPPED, WindowEvent[name]
    assert WindowState.UPDATING not in find_reachable_states(excluded_events)


def test_window_cannot_restart_during_its_update():
    with pytest.raises(AssertionError, match="state UPDATING cannot handle the event TRAINING_RESTARTED"):
        get_next_state(WindowState.UPDATING, WindowEvent.TRAINING_RESTARTED)
