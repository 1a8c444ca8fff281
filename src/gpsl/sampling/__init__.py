"""Global sampling without replacement from per-client counts. This package needs NumPy only."""

from gpsl.sampling.batches import Batch, iterate_batches
from gpsl.sampling.draws import draw_block, draw_head_slots
from gpsl.sampling.permutation import build_sample_order
from gpsl.sampling.sampler import EpochSampler

__all__ = ["Batch", "EpochSampler", "build_sample_order", "draw_block", "draw_head_slots", "iterate_batches"]
