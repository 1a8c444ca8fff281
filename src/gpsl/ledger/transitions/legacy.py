"""Applies the commands that only runs of release 0.3.0 have."""

import msgspec

from gpsl.ledger.run_state import RunState


def skip_backward(run: RunState, windows: list[int]) -> None:
    _set_backward_phase(run, windows, trains_client=False)


def restore_backward(run: RunState, windows: list[int]) -> None:
    _set_backward_phase(run, windows, trains_client=True)


def _set_backward_phase(run: RunState, windows: list[int], trains_client: bool) -> None:
    for index in (window - run.window_count for window in windows):
        plan = run.planned_windows[index]
        run.planned_windows[index] = msgspec.structs.replace(plan, trains_client=trains_client)
