"""Draws the blocks of an epoch's slot sequence ahead of the windows that use them."""

from gpsl.ledger.commands import DrawBlock
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.sampling.draws import draw_block


def propose_blocks(proposer: Proposer, needs_slots: bool) -> None:
    """Keep the slots of all windows in flight drawn. With `needs_slots`, the committed ones were too few."""
    run, committed = proposer.proposed.run, proposer.committed.run
    assert run and run.epoch and committed and committed.epoch
    sequence, training = run.epoch.sampler.sequence, run.settings.training
    target = run.get_lookahead_steps() * training.batch_size
    needs_block = needs_slots and sequence.block_count == committed.epoch.sampler.sequence.block_count
    while (needs_block or len(sequence.drawn) < target) and not sequence.is_fully_drawn:
        propose_block(proposer)
        needs_block = False


def propose_block(proposer: Proposer) -> None:
    run = proposer.proposed.run
    assert run and run.epoch
    sequence, seed = run.epoch.sampler.sequence, run.settings.training.get_order_seed()
    slots = draw_block(sequence.undrawn_counts, seed, run.epoch.index, sequence.block_count)
    proposer.propose(DrawBlock(run.epoch.index, sequence.block_count, slots.tobytes()))
