"""Which uncommitted windows may already have given some replica a complete sum of weight gradients.

Repeating such a window gives the same sum. But if its rows or an earlier window's change, the difference of
the two sums can reveal single inputs, so the window must then commit without a backward phase.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator

import numpy as np

from gpsl.ledger.run_state import RunState
from gpsl.protocol.client_messages import GradientHistory
from gpsl.sampling.schedule import Selection
from gpsl.sampling.substitution import decode_sample_keys


class SumHistory:
    def __init__(self, run: RunState) -> None:
        """`run` is the proposed state of a new leader."""
        self._run = run
        self._inherited_window_count = run.window_count + len(run.planned_windows)
        self._discarded_windows: set[int] = set()
        self._client_histories: dict[int, GradientHistory] = {}

    def record_client(self, client: int, history: GradientHistory) -> None:
        """Only its first session with this leader tells of the earlier leaders alone."""
        self._client_histories.setdefault(client, history)

    def has_client(self, client: int) -> bool:
        return client in self._client_histories

    def record_discarded_sums(self, windows: Iterable[int]) -> None:
        self._discarded_windows = {
            w for w in self._discarded_windows.union(windows) if w >= self._run.window_count
        }

    def find_summed_windows(self, is_changed: Callable[[Selection], bool] = lambda _: True) -> list[int]:
        """Return those from the first window that `is_changed` on."""
        run, changed_windows, summed_count, has_change = self._run, [], 0, self._run.opening is not None
        stop = max([self._inherited_window_count, *(window + 1 for window in self._discarded_windows)])
        windows = zip(
            range(run.window_count, stop), run.planned_windows, self._select_windows(), strict=False
        )
        for window, plan, (completed_steps, selection) in windows:
            has_change = has_change or is_changed(selection)
            if not plan.trains_client:
                continue
            is_summed = window in self._discarded_windows or (
                window < self._inherited_window_count
                and self._has_inherited_sum(window, plan.weights_version, completed_steps, selection)
            )
            if is_summed is False:
                break  # Sums complete in window order.
            if has_change:
                changed_windows.append(window)
            if is_summed:
                summed_count = len(changed_windows)
        return changed_windows[:summed_count]

    def _has_inherited_sum(
        self, window: int, version: int, completed_steps: int, selection: Selection
    ) -> bool | None:
        """It has if one participant has sent its gradient and none is sure that it has not.

        Return None if neither is known. A later window's sum then shows that a participant lost its record.
        """
        clients = (
            self._client_histories.keys()
            & np.union1d(selection.clients, decode_sample_keys(selection.moved_keys)[0]).tolist()
        )
        histories = [self._client_histories[client] for client in clients]
        if not histories:
            run = self._run
            may_have_opened = (
                run.may_open_window(completed_steps) or completed_steps < run.unpaused_step_limit
            )
            return may_have_opened and not run.is_finished
        others = [history for history in histories if history.window_count <= window]
        if any(version >= history.first_link_count for history in others):
            return False
        return True if len(others) < len(histories) else None

    def _select_windows(self) -> Iterator[tuple[int, Selection]]:
        """Yield the completed steps and the rows of each planned window that can open."""
        run, cursor = self._run, None
        if run.opening:
            yield run.step_count, run.select_boundary_samples()
        elif run.epoch:
            schedule, batch_size = run.epoch.schedule, run.settings.training.batch_size
            for start, stop in itertools.pairwise(run.list_planned_steps()):
                stop = min(stop, run.settings.training.max_steps or stop)
                step_count = min(stop - start, int(schedule.get_remaining_counts(cursor).sum()) // batch_size)
                if (
                    step_count <= 0
                    or (selection := schedule.select_samples(step_count * batch_size, cursor)) is None
                ):
                    return
                yield start, selection
                cursor = selection.end
