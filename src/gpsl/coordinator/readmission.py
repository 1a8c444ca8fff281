"""Chooses where a returning client's missed slots go."""

import itertools

from gpsl.ledger.commands import ReadmitClient
from gpsl.ledger.run_state import RunState
from gpsl.sampling import schedule as rules
from gpsl.sampling.draws import draw_return_offsets
from gpsl.sampling.permutation import INDEX_DTYPE


def can_keep_planned_windows(run: RunState, client: int) -> bool:
    """Return whether enough of the epoch follows the planned windows to take the missed slots of `client`.

    It uses their expected count. Deciding by the drawn slots would bias the windows that are selected anew.
    """
    assert run.epoch
    schedule = run.epoch.schedule
    planned_rows = (run.list_planned_steps()[-1] - run.step_count) * run.settings.training.batch_size
    is_eligible = schedule.used_counts.sum() >= schedule.planned_rows
    remaining_rows = int(schedule.get_remaining_counts()[is_eligible].sum())
    if remaining_rows <= planned_rows:
        return False
    skipped_count, unused_count = schedule.skipped_counts[client], schedule.get_unused_counts()[client]
    missed_count = skipped_count + (unused_count - skipped_count) * planned_rows / remaining_rows
    return bool(missed_count <= rules.MAX_RETURN_FRACTION * (remaining_rows - planned_rows))


def plan_readmission(run: RunState, client: int) -> ReadmitClient | None:
    """Return None if the planned windows need another block."""
    assert run.epoch
    schedule, training = run.epoch.schedule, run.settings.training
    steps = _list_kept_steps(run, client)
    cursor, hole_slots = schedule.cursor, b""
    for start, stop in itertools.pairwise(steps):
        if (selection := schedule.select_samples((stop - start) * training.batch_size, cursor)) is None:
            return None
        if len(selection.hole_offsets):
            hole_slots += (
                schedule.find_hole_slots(client, len(selection.clients), cursor).astype(INDEX_DTYPE).tobytes()
            )
        cursor = selection.end
    planned_slots = cursor.slot_offset - schedule.sequence.consumed_count
    offsets = draw_return_offsets(
        len(schedule.sequence) - planned_slots,
        int(cursor.skipped_counts[client]),
        training.get_order_seed(),
        run.step_count,
        client,
    )
    return ReadmitClient(
        client,
        run.step_count,
        offsets.astype(INDEX_DTYPE).tobytes(),
        steps[-1] if planned_slots else 0,
        planned_slots,
        hole_slots,
    )


def _list_kept_steps(run: RunState, client: int) -> list[int]:
    assert run.epoch
    schedule, steps = run.epoch.schedule, run.list_planned_steps()
    if can_keep_planned_windows(run, client):
        return steps
    row_count = min(schedule.kept_rows - schedule.used_counts.sum(), run.get_remaining_samples())
    return [step for step in steps if (step - run.step_count) * run.settings.training.batch_size <= row_count]
