"""Checks P1, P2 and P4: the samples that each client loaded, against the rows that the ledger implies."""

from collections.abc import Iterable

import numpy as np

from gpsl.audit.checks.labels import RowLabels
from gpsl.audit.checks.sample_decoding import ClientSamples
from gpsl.audit.replay.epoch_replay import CLIENT_DTYPE, NO_CLIENT, Array
from gpsl.audit.replay.history import History
from gpsl.audit.replay.segments import Segment
from gpsl.audit.result import Findings
from gpsl.audit.spill import SpillArray


class SampleCheck:
    def __init__(self, history: History, findings: Findings) -> None:
        initialization = history.initialization
        self.labels = RowLabels(initialization.layout.label) if initialization else None
        self.changed_list_count = 0
        """The boundary steps of single clients whose tail and head refer to different sample lists."""
        self.used_clients = SpillArray(CLIENT_DTYPE)
        """The client of each row: by the records where they exist, otherwise by the ledger."""
        self.is_incomplete = np.zeros(len(history.client_names), bool)
        """Whether each client lacks the record of a committed window in which it has a slot."""
        self.restart_rows: dict[tuple[int, int], int] = {}
        """`ClientSamples.restart_rows` for the whole run, by client and file number."""
        self._history = history
        self._findings = findings
        self._registered = np.array([epoch.registered for epoch in history.epochs])
        self._has_labels = np.zeros(len(history.client_names), bool)
        self._used_samples: dict[int, tuple[int, Array]] = {}
        """By client, its last epoch in the earlier segments and the packed bits of its used indices there."""

    def check_segment(self, segment: Segment, client_samples: Iterable[ClientSamples | None]) -> None:
        """Call it for each segment in order, with the samples of all clients in order."""
        observed_clients = np.full(len(segment.rows), NO_CLIENT, CLIENT_DTYPE)
        if self.labels:
            self.labels.begin_segment(len(segment.rows))
        for client, samples in enumerate(client_samples):
            if samples is None or not self._check_client(segment, observed_clients, client, samples):
                self.is_incomplete[client] = True
        np.copyto(observed_clients, segment.row_clients, where=observed_clients == NO_CLIENT)
        self.used_clients.append_items(observed_clients)
        if self.labels:
            self.labels.finish_segment()
            # The labels of only a part of the run would make a class look unevenly distributed.
            is_last = segment.windows.stop == len(self._history.commits)
            if is_last and (self.is_incomplete & self._has_labels).any():
                self.labels.remove_clients(self.is_incomplete, self.used_clients)

    def _check_client(
        self, segment: Segment, observed_clients: Array, client: int, samples: ClientSamples
    ) -> bool:
        """Return whether the client has a record of every window of `segment` in which it has a slot."""
        self.restart_rows |= {(client, number): row for number, row in samples.restart_rows.items()}
        if len(samples.windows) == len(samples.rows) == 0:
            return bool(segment.row_counts[client] == 0)
        self._check_epochs(segment, client, samples)
        self._check_boundary_steps(segment, client, samples)
        is_complete = self._check_rows(segment, observed_clients, client, samples)
        if is_complete and self.labels:
            self.labels.add_labels(samples.rows - segment.rows.start, samples.labels)
            self._has_labels[client] = True
        return is_complete

    def _check_rows(
        self, segment: Segment, observed_clients: Array, client: int, samples: ClientSamples
    ) -> bool:
        rows = samples.rows
        history, name = self._history, self._history.client_names[client]
        if (np.diff(rows) <= 0).any():
            rows, counts = np.unique(rows, return_counts=True)
            if (counts > 1).any():
                step = self._get_step(rows[counts > 1][0])
                self._findings.add_violation("P1", f"client {name!r} filled a slot of step {step} twice")
        offsets = rows - segment.rows.start
        if (is_taken := observed_clients[offsets] != NO_CLIENT).any():
            step = self._get_step(rows[is_taken][0])
            self._findings.add_violation(
                "P1", f"client {name!r} and another one filled a slot of step {step}"
            )
        observed_clients[offsets] = client
        if (is_foreign := segment.row_clients[offsets] != client).any():
            self._findings.add_violation(
                "P4",
                f"client {name!r} filled {is_foreign.sum()} slots that the logged draws give to other "
                f"clients, first in step {self._get_step(rows[is_foreign][0])}",
            )
        if len(rows) - np.count_nonzero(is_foreign) == segment.row_counts[client]:
            return True
        missing_rows = np.setdiff1d(segment.get_client_rows(client), rows, assume_unique=True)
        missing_windows = (
            np.searchsorted(history.window_steps, missing_rows // history.batch_size, "right") - 1
        )
        if (is_omitted := np.isin(missing_windows, samples.windows)).any():
            self._findings.add_violation(
                "P1",
                f"client {name!r} left {is_omitted.sum()} of its slots unfilled, "
                f"first in step {self._get_step(missing_rows[is_omitted][0])}",
            )
        return False

    def _check_epochs(self, segment: Segment, client: int, samples: ClientSamples) -> None:
        name = self._history.client_names[client]
        rows, epochs, indices = self._translate_heads(segment, client, samples)
        if (is_unregistered := indices >= self._registered[epochs, client]).any():
            step = self._get_step(rows[is_unregistered][0])
            self._findings.add_violation("P2", f"in step {step}, client {name!r} used an unregistered sample")
            self._check_earlier_uses(segment, client, *(a[~is_unregistered] for a in (rows, epochs, indices)))
        else:
            self._check_earlier_uses(segment, client, rows, epochs, indices)
        keys = epochs << 32 | indices
        sorted_keys = np.sort(keys)
        repeated_keys = sorted_keys[1:][sorted_keys[1:] == sorted_keys[:-1]]
        if len(repeated_keys) == 0:
            return
        epoch, index = divmod(int(repeated_keys[0]), 2**32)
        first, second = map(self._get_step, rows[keys == repeated_keys[0]][:2])
        self._findings.add_violation(
            "P2",
            f"client {name!r} repeated {len(repeated_keys)} samples; "
            f"sample {index} of epoch {epoch} is in steps {first} and {second}",
        )
        step_keys = rows // self._history.batch_size << 32 | indices
        for epoch in np.unique(repeated_keys >> 32).tolist():
            unique_keys, counts = np.unique(step_keys[epochs == epoch], return_counts=True)
            if (counts > 1).any():
                step = (unique_keys[counts > 1][0] >> 32) + 1
                self._findings.add_violation("P1", f"step {step} has a sample of client {name!r} twice")

    def _check_earlier_uses(
        self, segment: Segment, client: int, rows: Array, epochs: Array, indices: Array
    ) -> None:
        """Compare the registered `indices` with those of earlier segments, and keep them for later ones."""
        epoch, bits = self._used_samples.get(client, (-1, np.empty(0, np.uint8)))
        is_used, is_in_epoch = np.unpackbits(bits), epochs == epoch
        if len(repeats := np.flatnonzero(is_used[indices[is_in_epoch]])):
            index, row = indices[is_in_epoch][repeats[0]], rows[is_in_epoch][repeats[0]]
            self._findings.add_violation(
                "P2",
                f"client {self._history.client_names[client]!r} repeated {len(repeats)} samples; "
                f"sample {index} of epoch {epoch} is in step {self._get_step(row)} and in an earlier one",
            )
        if len(rows) and segment.windows.stop < len(self._history.commits):
            if (last_epoch := int(epochs.max())) != epoch:
                is_used = np.zeros(self._registered[last_epoch, client], np.uint8)
            is_used[indices[epochs == last_epoch]] = 1
            self._used_samples[client] = last_epoch, np.packbits(is_used)

    def _translate_heads(
        self, segment: Segment, client: int, samples: ClientSamples
    ) -> tuple[Array, Array, Array]:
        """Return the rows, epochs and indices, with every index in the last sample list of its epoch."""
        rows, epochs, indices = samples.rows, samples.epochs, samples.indices
        for epoch in segment.opened_epochs:
            old, new = epoch.head_allocations[client], epoch.allocations[client]
            if old and new and new != old and not new.keeps_indices(old):
                head = np.flatnonzero(
                    (epochs == epoch.index) & (rows < epoch.first_row + epoch.borrowed.sum())
                )
                rows, epochs, indices = (
                    np.delete(a, head[new.head_count :]) for a in (rows, epochs, indices)
                )
                indices[head[: new.head_count]] = new.head_indices[: len(head)]
        return rows, epochs, indices

    def _check_boundary_steps(self, segment: Segment, client: int, samples: ClientSamples) -> None:
        history, name = self._history, self._history.client_names[client]
        for epoch in segment.opened_epochs:
            allocation = epoch.head_allocations[client]
            if epoch.index == 0 or allocation is None or allocation.head_count == 0:
                continue
            step_row = epoch.first_row - epoch.first_row % history.batch_size
            start, stop = np.searchsorted(samples.rows, [step_row, step_row + history.batch_size])
            is_head = samples.epochs[start:stop] == epoch.index
            indices = samples.indices[start:stop]
            forbidden = set(allocation.excluded)
            previous_allocation = history.epochs[epoch.index - 1].allocations[client]
            if previous_allocation and allocation.keeps_indices(previous_allocation):
                forbidden.update(indices[~is_head].tolist())
            elif not is_head.all():
                self.changed_list_count += 1
            if not forbidden.isdisjoint(indices[is_head].tolist()):
                self._findings.add_violation(
                    "P1",
                    f"in boundary step {self._get_step(step_row)}, the head of client {name!r} "
                    "repeats a sample of its tail or uses an excluded one",
                )

    def _get_step(self, row: int) -> int:
        return int(row) // self._history.batch_size + 1
