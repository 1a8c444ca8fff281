"""Runs in which no window has a backward phase."""

from unittest.mock import patch

from gpsl.settings import WindowSchedule
from tests.simulations.cluster import model


def freeze_client_half():
    def choose_schedule(seed, *_):
        return WindowSchedule(1 + seed % 3, 1 + seed % 4, trains_client=False)

    return patch.object(model, "choose_schedule", choose_schedule)
