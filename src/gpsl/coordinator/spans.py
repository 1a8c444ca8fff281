"""Which spans of the arena are in use.

Rules:
- A span belongs to one window of one attempt.
- It is reused only after every gateway has passed a barrier that names it, and the trainer has finished its
  window or confirmed the end of its attempt. Each process handles its messages in order, so none can touch
  the span afterwards, however slow it is.
- The arena does not grow while the span of a finished window is about to become free.
"""

import dataclasses
import functools
import itertools
from collections.abc import Callable, Sequence

from gpsl.coordinator.environment import Environment, broadcast_command
from gpsl.protocol.gateway_messages import Barrier
from gpsl.protocol.trainer_messages import EndAttempt
from gpsl.schedule.memory import add_page_tables

FREED_BYTES_PER_TICK = 64 * 2**20


@dataclasses.dataclass
class _PendingBarrier:
    missing_count: int
    on_passed: Callable[[], None]


class Spans:
    def __init__(self, environment: Environment) -> None:
        self.touched_bytes = 0
        """No page of the arena beyond this offset is allocated."""
        self._environment = environment
        self._is_idle = True
        self._byte_counts: dict[int, int] = {}
        """By offset, of every span that a process may still touch."""
        self._finished_offsets: set[int] = set()
        self._offsets_by_attempt: dict[int, list[int]] = {}
        self._ended_attempts: dict[int, list[int]] = {}
        self._barriers: dict[int, _PendingBarrier] = {}
        self._barrier_ids = itertools.count()

    def allocate_span(self, attempt: int, byte_count: int, limit_bytes: int) -> int | None:
        """Return the lowest free offset, or None to wait. A span that is alone may exceed `limit_bytes`."""
        offset = 0
        for start, used_bytes in sorted(self._byte_counts.items()):
            if offset + byte_count <= start:
                break
            offset = start + used_bytes
        end = offset + byte_count
        if self._byte_counts and add_page_tables(end, self._environment.gateway_count) > limit_bytes:
            return None
        if self._finished_offsets and end > self.touched_bytes:
            return None
        self._byte_counts[offset] = byte_count
        self._offsets_by_attempt.setdefault(attempt, []).append(offset)
        self.touched_bytes, self._is_idle = max(self.touched_bytes, end), False
        return offset

    def release_span(self, attempt: int, offset: int) -> None:
        """The trainer has finished the window."""
        offsets = self._offsets_by_attempt[attempt]
        offsets.remove(offset)
        if not offsets:
            del self._offsets_by_attempt[attempt]
        self._finished_offsets.add(offset)
        self._release_offsets([offset])

    def end_other_attempts(self, current_attempt: int | None) -> None:
        for attempt in [attempt for attempt in self._offsets_by_attempt if attempt != current_attempt]:
            self._ended_attempts[attempt] = self._offsets_by_attempt.pop(attempt)
            self._environment.send_to_trainer(EndAttempt(attempt))

    def handle_attempt_ended(self, attempt: int) -> None:
        self._release_offsets(self._ended_attempts.pop(attempt))

    def call_after_barrier(self, callback: Callable[[], None], offsets: Sequence[int] = ()) -> None:
        """Call `callback` after all events that the gateways' commands so far have caused."""
        barrier_id = next(self._barrier_ids)
        self._barriers[barrier_id] = _PendingBarrier(self._environment.gateway_count, callback)
        broadcast_command(self._environment, Barrier(barrier_id, list(offsets)))

    def handle_barrier_passed(self, barrier_id: int) -> None:
        barrier = self._barriers[barrier_id]
        barrier.missing_count -= 1
        if not barrier.missing_count:
            self._barriers.pop(barrier_id).on_passed()

    def handle_worker_restart(self) -> None:
        """Every process that used a span has been killed and reaped."""
        self._byte_counts, self._offsets_by_attempt, self._ended_attempts, self._barriers = {}, {}, {}, {}
        self._finished_offsets.clear()

    def handle_tick(self) -> None:
        """Return a part of the arena's memory to the kernel, if it was unused since the last tick."""
        if self._is_idle and self.touched_bytes:
            offset = max(0, self.touched_bytes - FREED_BYTES_PER_TICK)
            self._environment.free_arena_pages(offset, self.touched_bytes - offset)
            self.touched_bytes = offset
        self._is_idle = not self._byte_counts

    def _release_offsets(self, offsets: list[int]) -> None:
        self.call_after_barrier(functools.partial(self._free_spans, offsets), offsets)

    def _free_spans(self, offsets: list[int]) -> None:
        for offset in offsets:
            del self._byte_counts[offset]
            self._finished_offsets.discard(offset)
