"""Chooses where a returning client's missed slots go.

Rules:
- The missed slots, with those of the windows that the return keeps, are at most 1% of the later sequence.
- A departed client's missed slots raise its share by at most a quarter. Beyond either limit, they alone stay
  dropped, and it returns with its later slots.
- Kept windows lack a client's slots. Shifting their rows would bias later windows, so no return does.
- A return therefore keeps the planned windows only if every absent client can still return after them,
  within its total in `gpsl.sampling.returns`.
- It keeps no window without a backward phase, whose rows any skipped slot would shift.
"""

import itertools
from collections.abc import Callable

import numpy as np

from gpsl.ledger.commands import AdmitClient, Allocation, DropMissedSamples, ReadmitClient
from gpsl.ledger.run_state import RunState
from gpsl.sampling import sampler as rules
from gpsl.sampling.draws import draw_admission_offsets, draw_return_offsets
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.sampling.returns import can_restore_slots, can_return_after, is_within_total_limit

MAX_KEPT_ROWS = 2**22
"""A return selects its kept windows in one call, which must not look like a hung leader."""


def plan_admission(run: RunState, client: int, allocation: Allocation) -> AdmitClient:
    """Return the entry after which `client` has the slots of a member that departed at the opening.

    The slots that an earlier admitted client has missed count as passed, although none was in the sequence.
    """
    assert run.epoch
    sequence = run.epoch.sampler.sequence
    offsets = draw_admission_offsets(
        max(0, int(run.epoch.sampler.sample_counts.sum()) - len(sequence)),
        len(sequence),
        allocation.sample_count,
        run.settings.training.get_order_seed(),
        run.epoch.index,
        client,
    )
    return AdmitClient(client, run.step_count, allocation, offsets.astype(INDEX_DTYPE).tobytes())


def plan_missed_drop(run: RunState, client: int) -> DropMissedSamples | None:
    """Return the entry that must precede the return of `client`, if any."""
    assert run.epoch
    if can_restore_slots(run.epoch.sampler, client):
        return None
    return DropMissedSamples(client, run.step_count, run.epoch.sampler.count_missed_samples(client))


def plan_keeping_return(run: RunState, client: int, append_block: Callable[[], None]) -> ReadmitClient | None:
    """Return the entry that keeps all planned windows, if the limits allow it."""
    assert run.epoch
    sampler, steps = run.epoch.sampler, run.list_planned_steps()
    row_count = (steps[-1] - run.step_count) * run.settings.training.batch_size
    if row_count > MAX_KEPT_ROWS or not all(window.trains_client for window in run.planned_windows):
        return None
    stop_row = int(sampler.used_counts.sum()) + row_count
    can_return = can_return_after(sampler, row_count)
    if not all(
        can_return[other] and is_within_total_limit(sampler.get_deferral(other), stop_row)
        for other in np.flatnonzero(~sampler.is_active).tolist()
        if other == client or can_restore_slots(sampler, other)
    ):
        return None
    command = _plan_return(run, client, steps, append_block)
    return command if _is_within_return_limit(run, command) else None


def plan_reselecting_return(
    run: RunState, client: int, append_block: Callable[[], None]
) -> ReadmitClient | None:
    """Return the entry that keeps only what earlier returns have kept, or None until that has committed."""
    assert run.epoch
    sampler, batch_size = run.epoch.sampler, run.settings.training.batch_size
    kept_rows = sampler.kept_rows.max()
    if not sampler.skipped_counts[client] and sampler.planned_rows[client] >= kept_rows:
        kept_rows = sampler.kept_rows[client]  # It only takes back its holes, which shifts no row.
    row_count = max(0, min(kept_rows - sampler.used_counts.sum(), run.get_remaining_samples()))
    steps = [step for step in run.list_planned_steps() if (step - run.step_count) * batch_size <= row_count]
    stop_row = int(sampler.used_counts.sum()) + (steps[-1] - run.step_count) * batch_size
    if len(steps) > 1 and not is_within_total_limit(sampler.get_deferral(client), stop_row):
        return None
    command = _plan_return(run, client, steps, append_block)
    return command if not command.planned_slots or _is_within_return_limit(run, command) else None


def _is_within_return_limit(run: RunState, command: ReadmitClient) -> bool:
    assert run.epoch
    later_count = len(run.epoch.sampler.sequence) - command.planned_slots
    return len(command.offsets) // INDEX_DTYPE.itemsize <= rules.MAX_RETURN_FRACTION * later_count


def _plan_return(
    run: RunState, client: int, steps: list[int], append_block: Callable[[], None]
) -> ReadmitClient:
    """Keep the windows between `steps`. `append_block` must add the next block to `run`."""
    assert run.epoch
    sampler, training = run.epoch.sampler, run.settings.training
    cursor, substituted_slots = sampler.cursor, b""
    for (start, stop), window in zip(itertools.pairwise(steps), run.planned_windows, strict=False):
        row_count, skips_slots = (stop - start) * training.batch_size, not window.trains_client
        while (selection := sampler.select_samples(row_count, cursor, skips_void_slots=skips_slots)) is None:
            append_block()
        if len(selection.substituted_row_offsets) and not skips_slots:
            substituted_slots += (
                sampler.find_substituted_slots(client, len(selection.clients), cursor)
                .astype(INDEX_DTYPE)
                .tobytes()
            )
        cursor = selection.end
    planned_slots = cursor.slot_offset - sampler.sequence.consumed_count
    offsets = draw_return_offsets(
        len(sampler.sequence) - planned_slots,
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
        substituted_slots,
    )
