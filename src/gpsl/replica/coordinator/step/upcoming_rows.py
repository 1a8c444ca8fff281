"""Predicts each participant's next request in a run of single steps, so that it loads its samples early."""

from collections.abc import Iterable

import numpy as np

from gpsl.protocol.client_messages import UpcomingRows
from gpsl.sampling.sampler import Selection

MAX_PREDICTED_STEPS = 16
"""A client that is absent from this many steps rarely has more than one row in a step."""


def find_upcoming_rows(
    selection: Selection, first_window: int, batch_size: int, clients: Iterable[int]
) -> dict[int, UpcomingRows]:
    """Return the first rows of `clients` in `selection`, whose steps are the windows from `first_window`."""
    if len(selection.substituted_row_offsets):  # Each window draws its own substitutes.
        return {}
    members, first_offsets, member_indices = np.unique(
        selection.clients, return_index=True, return_inverse=True
    )
    first_steps = first_offsets // batch_size
    is_in_first_step = np.arange(len(member_indices)) // batch_size == first_steps[member_indices]
    row_counts = np.bincount(member_indices[is_in_first_step])
    columns = members, first_window + first_steps, selection.positions[first_offsets], row_counts
    is_listed = np.isin(members, list(clients))
    rows = zip(*(column[is_listed].tolist() for column in columns), strict=True)
    return {client: UpcomingRows(window, position, count) for client, window, position, count in rows}
