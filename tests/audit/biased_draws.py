"""Samplers that exhaust the pool, like the real one, but that the statistics must reject."""

import numpy as np


def build_rounded_draw(batch_size):
    """Give each client its share of the remaining pool, rounded by the largest remainders."""

    def draw(undrawn_counts, seed, epoch, block):
        generator = np.random.default_rng([seed, epoch, block])
        shares = undrawn_counts * min(1, batch_size / undrawn_counts.sum())
        quotas = np.floor(shares).astype(int)
        quotas[np.argsort(quotas - shares)[: round(shares.sum()) - quotas.sum()]] += 1
        return generator.permutation(np.repeat(np.arange(len(quotas), dtype="<u2"), quotas))

    return draw


def build_stall_avoiding_draw(batch_size, stall_fractions, stall_steps):
    """Draw each step from the clients that are not stalled. A stall lasts `stall_steps` steps."""

    def draw(undrawn_counts, seed, epoch, block):
        stall_generator = np.random.default_rng([seed, epoch, block // stall_steps, 1])
        counts = undrawn_counts * (stall_generator.random(len(undrawn_counts)) >= stall_fractions)
        if counts.sum() < batch_size:
            counts = undrawn_counts
        generator = np.random.default_rng([seed, epoch, block, 2])
        quotas = generator.multivariate_hypergeometric(counts, min(batch_size, counts.sum()))
        return generator.permutation(np.repeat(np.arange(len(quotas), dtype="<u2"), quotas))

    return draw


def build_reordering_draw(batch_size, compute_order):
    """Draw uniform batches, and commit them in the order that `compute_order` returns for them."""

    def draw(undrawn_counts, seed, epoch, block):
        slots = np.repeat(np.arange(len(undrawn_counts), dtype="<u2"), undrawn_counts)
        batches = np.random.default_rng([seed, epoch]).permutation(slots).reshape(-1, batch_size)
        return batches[compute_order(batches)].ravel()

    return draw
