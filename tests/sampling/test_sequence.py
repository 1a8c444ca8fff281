import copy

import numpy as np

from gpsl.sampling.draws import SLOT_DTYPE
from gpsl.sampling.sequence import SlotSequence


def test_appended_blocks_rarely_copy_the_drawn_slots_and_never_change_a_copy():
    blocks = np.random.default_rng(0).integers(4, size=(400, 8)).astype(SLOT_DTYPE)
    sequence, copy_count = SlotSequence(np.full(4, blocks.size)), 0
    for index, block in enumerate(blocks):
        other = copy.copy(sequence)
        sequence.append_block(block)
        copy_count += not np.shares_memory(sequence.drawn, other.drawn)
        other.append_block(3 - block)
        assert other.drawn.tolist() == [*blocks[:index].ravel()[index:], *(3 - block)]
        sequence.consume_slots(1)
    assert np.array_equal(sequence.drawn, blocks.ravel()[len(blocks) :])
    assert copy_count < 40
