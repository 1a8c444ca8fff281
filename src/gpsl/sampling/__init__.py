"""Global sampling without replacement from per-client counts. This package needs NumPy only."""

from gpsl.sampling.batches import Batch, iterate_batches
from gpsl.sampling.draws import draw_block, draw_head_slots
from gpsl.sampling.permutation import build_sample_order
from gpsl.sampling.schedule import EpochSchedule

__all__ = ["Batch", "EpochSchedule", "build_sample_order", "draw_block", "draw_head_slots", "iterate_batches"]
