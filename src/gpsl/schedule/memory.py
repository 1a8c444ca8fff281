"""What the windows in flight hold on the leader, and the limits on it."""

import bisect
import math
from collections.abc import Callable

import msgspec
import numpy as np

from gpsl.settings import TrainingSettings

MAX_STATE_BYTES = 4 * 2**30
MAX_GATEWAYS = 16
MAX_OPEN_WINDOWS = 3
"""The windows in the arena while clients upload ahead: one trains, one is ready and one is being filled."""
MAPPED_BYTES_PER_PAGE_TABLE_BYTE = 512


class TensorSizes(msgspec.Struct, frozen=True):
    """Sizes in bytes, measured from the Task at initialization."""

    sample_bytes: int
    """One activation row and its label on the wire."""
    client_weight_bytes: int
    client_gradient_bytes: int
    state_bytes: int
    """One snapshot of the model and optimizer state."""
    server_parameter_count: int = 0
    has_plain_client_optimizer: bool = True
    """Whether the client-side update of a stale window supports the Task's optimizer."""
    cut_value_count: int = 1
    """The number of values in one sample's activations."""
    has_sgd_client_optimizer: bool = False
    integrator_state_bytes: int = 0
    """The part of `state_bytes` that only the integrated update needs."""
    client_learning_rate: float = 0.0
    """The highest rate with which the client-side optimizer was built, converted to a rate of Adam."""

    @property
    def client_parameter_count(self) -> int:
        return self.client_gradient_bytes // 4

    @property
    def client_parameter_share(self) -> float:
        """Of the trainable parameters of both halves."""
        return self.client_parameter_count / (self.client_parameter_count + self.server_parameter_count)


def add_page_tables(arena_bytes: int, gateway_count: int) -> int:
    """The trainer and each gateway come to map every page of the arena."""
    return arena_bytes + (gateway_count + 1) * arena_bytes // MAPPED_BYTES_PER_PAGE_TABLE_BYTE


def count_held_states(has_grouped_commits: bool) -> int:
    """Return how many states the leader reserves memory for while clients upload ahead."""
    return 1 if has_grouped_commits else MAX_OPEN_WINDOWS + 1


def estimate_in_flight_bytes(
    window_steps: int, pipeline_depth: int, batch_size: int, sample_counts: np.ndarray, sizes: TensorSizes
) -> int:
    """Return the expected bytes that the leader holds with `pipeline_depth` full windows in flight.

    Each window holds its activations, which their gradients overwrite, one state snapshot, one version of the
    client-side weights, and each gateway's sum of weight gradients in words of up to 64 bits. Each
    participant's connection also holds the weights or a weight gradient in transit.
    """
    slot_count = window_steps * batch_size
    participant_count = estimate_participant_count(slot_count, sample_counts)
    gradient_bytes = 2 * sizes.client_gradient_bytes
    span_bytes = slot_count * sizes.sample_bytes + min(participant_count, MAX_GATEWAYS) * gradient_bytes
    window_bytes = (
        add_page_tables(span_bytes, min(len(sample_counts), MAX_GATEWAYS))
        + sizes.state_bytes
        + sizes.client_weight_bytes
    )
    return pipeline_depth * window_bytes + participant_count * gradient_bytes


def describe_memory_excess(
    window_steps: int, depth: int, training: TrainingSettings, sample_counts: np.ndarray, sizes: TensorSizes
) -> str | None:
    """Return an error message if these values exceed a memory limit, otherwise None."""
    batch_size = training.batch_size
    activation_bytes = window_steps * batch_size * sizes.sample_bytes
    reductions = ["training.window_steps"] if window_steps > 1 else ["training.batch_size"]
    precision_advice = (
        ', or set training.activation_dtype = "bfloat16"' if training.activation_dtype == "float32" else ""
    )
    if sizes.state_bytes > MAX_STATE_BYTES:
        return (
            f"the model and its optimizer state take about {sizes.state_bytes:,} bytes, above the limit of "
            f"{MAX_STATE_BYTES:,} bytes; use a smaller model, or freeze some of its layers"
        )
    required_bytes = estimate_in_flight_bytes(window_steps, depth, batch_size, sample_counts, sizes)
    if required_bytes <= training.max_in_flight_bytes:
        return None
    if depth > 1:
        reductions.append("training.pipeline_depth")
    participant_count = estimate_participant_count(window_steps * batch_size, sample_counts)
    return (
        f"window_steps = {window_steps} and pipeline_depth = {depth} need {required_bytes:,} bytes in "
        f"flight, above training.max_in_flight_bytes = {training.max_in_flight_bytes:,}. Each window holds "
        f"{activation_bytes:,} bytes of activations, {sizes.state_bytes:,} of state and "
        f"{sizes.client_weight_bytes:,} of client-side weights, and {participant_count:,} clients send "
        f"gradients of {sizes.client_gradient_bytes:,}. Raise training.max_in_flight_bytes, reduce "
        f"{' or '.join(reductions)}{precision_advice}"
    )


def estimate_participant_count(slot_count: int, sample_counts: np.ndarray) -> int:
    """Return an upper bound on the expected number of clients with a slot among `slot_count` slots."""
    counts = sample_counts[sample_counts > 0].astype(np.float64)
    pool_size = counts.sum()
    if slot_count >= pool_size:
        return len(counts)
    # Without replacement, every draw misses a client with probability at least 1 - count / last_pool_size.
    miss_probabilities = np.maximum(0.0, 1 - counts / (pool_size - slot_count + 1)) ** slot_count
    return min(slot_count, math.ceil((1 - miss_probabilities).sum()))


def find_largest(limit: int, predicate: Callable[[int], bool]) -> int:
    """Return the largest value up to `limit` that satisfies the monotone `predicate`, and at least 1."""
    return 1 + bisect.bisect_left(range(2, limit + 1), True, key=lambda value: not predicate(value))
