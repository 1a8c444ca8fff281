"""Checks P1, P2 and P4: the samples that each client loaded, against the rows that the ledger implies."""

import functools

import numpy as np

from gpsl.audit.checks.labels import RowLabels
from gpsl.audit.checks.sample_decoding import ClientSamples
from gpsl.audit.replay.epoch_replay import CLIENT_DTYPE, NO_CLIENT, Array
from gpsl.audit.replay.history import History
from gpsl.audit.result import Findings


class SampleCheck:
    def __init__(self, history: History, findings: Findings) -> None:
        row_count = len(history.row_clients)
        initialization = history.initialization
        self.labels = RowLabels(initialization.layout.label, row_count) if initialization else None
        self.changed_list_count = 0
        """The boundary steps of single clients whose tail and head refer to different sample lists."""
        self._history = history
        self._findings = findings
        self._observed_clients = np.full(row_count, NO_CLIENT, CLIENT_DTYPE)
        self._registered = np.array([epoch.registered for epoch in history.epochs])
        self._row_counts = sum(
            (epoch.used + epoch.borrowed - epoch.head_counts for epoch in history.epochs),
            np.zeros(len(history.client_names), np.int64),
        )

    def get_used_clients(self) -> Array:
        """Return the client of each row: by the records where they exist, otherwise by the ledger."""
        observed = self._observed_clients
        np.copyto(observed, self._history.row_clients, where=observed == NO_CLIENT)
        return observed

    def check_client(self, client: int, samples: ClientSamples | None) -> bool:
        """Return whether the client has a record of every committed window in which it has a slot."""
        if samples is None:
            return False
        if len(samples.windows) == 0:
            return bool(self._row_counts[client] == 0)
        self._check_epochs(client, samples)
        self._check_boundary_steps(client, samples)
        is_complete = self._check_rows(client, samples.rows, samples.windows)
        # The labels of only a part of the run would make a class look unevenly distributed.
        if is_complete and self.labels:
            self.labels.add_labels(samples.rows, samples.labels)
        return is_complete

    def _check_rows(self, client: int, rows: Array, windows: Array) -> bool:
        history, name = self._history, self._history.client_names[client]
        if (np.diff(rows) <= 0).any():
            rows, counts = np.unique(rows, return_counts=True)
            if (counts > 1).any():
                step = self._get_step(rows[counts > 1][0])
                self._findings.add_violation("P1", f"client {name!r} filled a slot of step {step} twice")
        if (is_taken := self._observed_clients[rows] != NO_CLIENT).any():
            step = self._get_step(rows[is_taken][0])
            self._findings.add_violation(
                "P1", f"client {name!r} and another one filled a slot of step {step}"
            )
        self._observed_clients[rows] = client
        if (is_foreign := history.row_clients[rows] != client).any():
            self._findings.add_violation(
                "P4",
                f"client {name!r} filled {is_foreign.sum()} slots that the logged draws give to other "
                f"clients, first in step {self._get_step(rows[is_foreign][0])}",
            )
        if len(rows) - np.count_nonzero(is_foreign) == self._row_counts[client]:
            return True
        missing_rows = np.setdiff1d(self._get_expected_rows(client), rows, assume_unique=True)
        missing_windows = (
            np.searchsorted(history.window_steps, missing_rows // history.batch_size, "right") - 1
        )
        if (is_omitted := np.isin(missing_windows, windows)).any():
            self._findings.add_violation(
                "P1",
                f"client {name!r} left {is_omitted.sum()} of its slots unfilled, "
                f"first in step {self._get_step(missing_rows[is_omitted][0])}",
            )
        return False

    def _check_epochs(self, client: int, samples: ClientSamples) -> None:
        name = self._history.client_names[client]
        rows, epochs, indices = self._translate_heads(client, samples)
        if (is_unregistered := indices >= self._registered[epochs, client]).any():
            step = self._get_step(rows[is_unregistered][0])
            self._findings.add_violation("P2", f"in step {step}, client {name!r} used an unregistered sample")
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

    def _translate_heads(self, client: int, samples: ClientSamples) -> tuple[Array, Array, Array]:
        """Return the rows, epochs and indices, with every index in the last sample list of its epoch."""
        rows, epochs, indices = samples.rows, samples.epochs, samples.indices
        for epoch in self._history.epochs:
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

    def _check_boundary_steps(self, client: int, samples: ClientSamples) -> None:
        history, name = self._history, self._history.client_names[client]
        for epoch in history.epochs[1:]:
            allocation = epoch.head_allocations[client]
            if allocation is None or allocation.head_count == 0:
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

    def _get_expected_rows(self, client: int) -> Array:
        start = int(self._row_counts[:client].sum())
        return self._rows_by_client[start : start + int(self._row_counts[client])]

    @functools.cached_property
    def _rows_by_client(self) -> Array:
        return np.argsort(self._history.row_clients, kind="stable")
