"""The state machine of one window in flight. Any transition that `TRANSITIONS` lacks is a defect.

    COLLECTING_ROWS -> TRAINING -> COLLECTING_GRADIENTS -> UNSEALED -> SEALING -> AWAITING_KEY
                          |                                                           |
                          +----- no backward phase -----> READY_TO_UPDATE <-----------+
                                                                 |
                                                              UPDATING -> FINISHED

Rules:
- A window trains only with all its rows, and is sealed only with all its weight gradients.
- The key of its gradient sum is requested only after its seal has committed.
- Once its update has begun, its rows never change.

Three numbers make a reply obsolete. Each has a smaller scope than the one before:
- `attempt`: all windows are discarded, and are opened again from the committed state.
- `training_pass`: the trained windows return to COLLECTING_ROWS. Their gradients and masks are discarded.
- `revision`: one client's request for one window is replaced.
"""

import enum


class WindowState(enum.Enum):
    COLLECTING_ROWS = enum.auto()
    """Activations are missing, or the window waits for its turn to train."""
    TRAINING = enum.auto()
    """The trainer runs the server-side steps."""
    COLLECTING_GRADIENTS = enum.auto()
    """At least one client's masked weight gradient is missing."""
    UNSEALED = enum.auto()
    """The masked sum is complete, and has not been matched with a `SealWindow` entry."""
    SEALING = enum.auto()
    """The proposed state has the seal. Its commit, or an earlier window's key, is awaited."""
    AWAITING_KEY = enum.auto()
    """The key holder has been sent a `SumKeyRequest`."""
    READY_TO_UPDATE = enum.auto()
    """No client is needed any more. Earlier windows update first."""
    UPDATING = enum.auto()
    """The trainer runs the client-side step, and builds the state to commit."""
    FINISHED = enum.auto()
    """Its `CommitWindow` is proposed."""


class WindowEvent(enum.Enum):
    TRAINING_REQUESTED = enum.auto()
    GRADIENTS_REQUESTED = enum.auto()
    BACKWARD_SKIPPED = enum.auto()
    GRADIENTS_SUMMED = enum.auto()
    SEAL_MATCHED = enum.auto()
    """This leader has proposed the window's seal, or has found an equal one from an earlier attempt."""
    SEAL_WITHDRAWN = enum.auto()
    KEY_REQUESTED = enum.auto()
    KEY_RECEIVED = enum.auto()
    UPDATE_REQUESTED = enum.auto()
    UPDATE_FINISHED = enum.auto()
    TRAINING_RESTARTED = enum.auto()
    """A new training pass begins."""


_State, _Event = WindowState, WindowEvent
_RESTART = {_Event.TRAINING_RESTARTED: _State.COLLECTING_ROWS}
_UNSEAL = {_Event.SEAL_WITHDRAWN: _State.UNSEALED}

TRANSITIONS: dict[WindowState, dict[WindowEvent, WindowState]] = {
    _State.COLLECTING_ROWS: {_Event.TRAINING_REQUESTED: _State.TRAINING},
    _State.TRAINING: {
        _Event.GRADIENTS_REQUESTED: _State.COLLECTING_GRADIENTS,
        _Event.BACKWARD_SKIPPED: _State.READY_TO_UPDATE,
        **_RESTART,
    },
    _State.COLLECTING_GRADIENTS: {_Event.GRADIENTS_SUMMED: _State.UNSEALED, **_RESTART},
    _State.UNSEALED: {_Event.SEAL_MATCHED: _State.SEALING, **_RESTART},
    _State.SEALING: {_Event.KEY_REQUESTED: _State.AWAITING_KEY, **_UNSEAL, **_RESTART},
    _State.AWAITING_KEY: {_Event.KEY_RECEIVED: _State.READY_TO_UPDATE, **_UNSEAL, **_RESTART},
    _State.READY_TO_UPDATE: {_Event.UPDATE_REQUESTED: _State.UPDATING, **_RESTART},
    _State.UPDATING: {_Event.UPDATE_FINISHED: _State.FINISHED},
    _State.FINISHED: {},
}

SEALED_STATES = (_State.SEALING, _State.AWAITING_KEY)
"""The window has a seal, and lacks the key of its sum."""
MASKED_STATES = (_State.UNSEALED, *SEALED_STATES)
"""The window has all its weight gradients, and lacks the key of their sum."""
TRAINER_STATES = (_State.TRAINING, _State.UPDATING)
"""The window waits for the trainer."""


def get_next_state(state: WindowState, event: WindowEvent) -> WindowState:
    next_state = TRANSITIONS[state].get(event)
    assert next_state, f"a window in state {state.name} cannot handle the event {event.name}"
    return next_state
