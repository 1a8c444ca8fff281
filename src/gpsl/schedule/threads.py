"""Chooses the trainer's thread count. It changes the rounding, so it depends on neither clocks nor cores.

The constants were measured in journal/decisions/trainer-threads.md.
"""

import math

from gpsl.schedule.memory import TensorSizes

OPERATIONS_PER_PRODUCT = 6
"""A multiplication and an addition in the forward pass, and twice that in the backward pass."""
OPERATIONS_PER_PARAMETER = 300
"""The operations that take as long as the memory traffic for a parameter's gradient and its optimizer
step."""
MIN_OPERATIONS_BY_THREAD_COUNT = {1: 0.0, 4: 2e9, 8: 16e9, 16: 64e9}
"""Two threads would only make up for the native matrix product, which needs a single one."""


def choose_trainer_threads(batch_size: int, sizes: TensorSizes) -> int:
    operation_count = _estimate_step_operations(batch_size, sizes)
    return max(count for count, limit in MIN_OPERATIONS_BY_THREAD_COUNT.items() if operation_count >= limit)


def _estimate_step_operations(batch_size: int, sizes: TensorSizes) -> float:
    """A sample uses each weight once, or at each position of a wide cut. A layer's width is about sqrt(P)."""
    parameter_count = sizes.server_parameter_count
    product_count = max(parameter_count, sizes.cut_value_count * math.sqrt(parameter_count))
    return OPERATIONS_PER_PRODUCT * batch_size * product_count + OPERATIONS_PER_PARAMETER * parameter_count
