"""Which spans of the arena are in use.

Rules:
- A span belongs to one window.
- It is reused only after every gateway has passed a barrier that names it, and the trainer has finished its
  window or confirmed the end of its pass. Each process handles its messages in order, so none can touch
  the span afterwards, however slow it is.
- The arena does not grow while the span of a finished window is about to become free.
"""

import dataclasses
import functools
import itertools
from collections.abc import Callable, Sequence

from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.messages.gateway_messages import Barrier
from gpsl.replica.messages.trainer_messages import EndTrainingPass
from gpsl.schedule.memory import add_page_tables

FREED_BYTES_PER_TICK = 64 * 2**20


@dataclasses.dataclass
class _PendingBarrier:
    missing_count: int
    on_passed: Callable[[], None]


class Spans:
    def __init__(self, environment: Environment) -> None:
        self.touched_bytes = 0
        """The offset beyond which no page of the arena is allocated."""
        self._environment = environment
        self._is_idle = True
        self._byte_counts: dict[int, int] = {}
        """By offset, of every span that a process may still touch."""
        self._finished_offsets: set[int] = set()
        self._offsets_by_training_pass: dict[int, list[int]] = {}
        self._ended_training_passes: dict[int, Callable[[], None]] = {}
        """What follows when the trainer has confirmed the end of each."""
        self._barriers: dict[int, _PendingBarrier] = {}
        self._barrier_ids = itertools.count()

    def allocate_span(self, training_pass: int, byte_count: int, limit_bytes: int) -> int | None:
        """Return the lowest free offset, or None to wait. A span that is alone may exceed `limit_bytes`."""
        offset = self._find_free_offset(byte_count, 0)
        end = offset + byte_count
        if self._byte_counts and add_page_tables(end, self._environment.gateway_count) > limit_bytes:
            return None
        if self._finished_offsets and end > self.touched_bytes:
            return None
        return self._add_span(training_pass, offset, byte_count)

    def allocate_spare_span(
        self, training_pass: int, byte_count: int, min_offset: int, limit_bytes: int
    ) -> int | None:
        """Return the lowest free offset from `min_offset` on, or None if the span would exceed the limit."""
        offset = self._find_free_offset(byte_count, min_offset)
        if add_page_tables(offset + byte_count, self._environment.gateway_count) > limit_bytes:
            return None
        return self._add_span(training_pass, offset, byte_count)

    def transfer_spans(
        self, training_pass: int, next_training_pass: int, on_ended: Callable[[], None]
    ) -> None:
        self._offsets_by_training_pass[next_training_pass] = self._offsets_by_training_pass.pop(training_pass)
        self._end_training_pass(training_pass, on_ended)

    def release_span(self, training_pass: int, offset: int, spare_offset: int | None = None) -> None:
        """The trainer has finished the window."""
        released = [offset] if spare_offset is None else [offset, spare_offset]
        if offsets := [
            other for other in self._offsets_by_training_pass.pop(training_pass) if other not in released
        ]:
            self._offsets_by_training_pass[training_pass] = offsets
        self._finished_offsets.add(offset)
        self._release_offsets(released)

    def end_other_training_passes(self, current_training_pass: int | None) -> None:
        for training_pass in [
            training_pass
            for training_pass in self._offsets_by_training_pass
            if training_pass != current_training_pass
        ]:
            offsets = self._offsets_by_training_pass.pop(training_pass)
            self._end_training_pass(training_pass, functools.partial(self._release_offsets, offsets))

    def handle_training_pass_ended(self, training_pass: int) -> None:
        self._ended_training_passes.pop(training_pass)()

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
        self._byte_counts, self._offsets_by_training_pass, self._ended_training_passes, self._barriers = (
            {},
            {},
            {},
            {},
        )
        self._finished_offsets.clear()

    def handle_tick(self) -> None:
        """Return a part of the arena's memory to the kernel, if it was unused since the last tick."""
        if self._is_idle and self.touched_bytes:
            offset = max(0, self.touched_bytes - FREED_BYTES_PER_TICK)
            self._environment.free_arena_pages(offset, self.touched_bytes - offset)
            self.touched_bytes = offset
        self._is_idle = not self._byte_counts

    def _find_free_offset(self, byte_count: int, offset: int) -> int:
        for start, used_bytes in sorted(self._byte_counts.items()):
            if offset + byte_count <= start:
                break
            offset = max(offset, start + used_bytes)
        return offset

    def _add_span(self, training_pass: int, offset: int, byte_count: int) -> int:
        self._byte_counts[offset] = byte_count
        self._offsets_by_training_pass.setdefault(training_pass, []).append(offset)
        self.touched_bytes, self._is_idle = max(self.touched_bytes, offset + byte_count), False
        return offset

    def _end_training_pass(self, training_pass: int, on_ended: Callable[[], None]) -> None:
        self._ended_training_passes[training_pass] = on_ended
        self._environment.send_to_trainer(EndTrainingPass(training_pass))

    def _release_offsets(self, offsets: list[int]) -> None:
        self.call_after_barrier(functools.partial(self._free_spans, offsets), offsets)

    def _free_spans(self, offsets: list[int]) -> None:
        for offset in offsets:
            del self._byte_counts[offset]
            self._finished_offsets.discard(offset)
