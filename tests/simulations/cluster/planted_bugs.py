"""Deliberate coordinator defects that the simulation must detect. Each takes pytest's `monkeypatch`."""

import pytest
from msgspec.structs import replace

from gpsl.ledger.commands import CommitWindow, UnsealWindows
from gpsl.ledger.run_state import RunState
from gpsl.ledger.transitions import progress
from gpsl.protocol import masking
from gpsl.replica.coordinator.environment import broadcast_command
from gpsl.replica.coordinator.epoch import opener as epoch_opener
from gpsl.replica.coordinator.membership import departures as membership
from gpsl.replica.coordinator.membership import readmission, sample_reports
from gpsl.replica.coordinator.operator import operations
from gpsl.replica.coordinator.prefetch import store
from gpsl.replica.coordinator.prefetch.store import RowStore
from gpsl.replica.coordinator.prefetch.streams import find_allocation
from gpsl.replica.coordinator.prefetch.weights import WeightsCache
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.run_leader import RunLeader
from gpsl.replica.coordinator.step import seals
from gpsl.replica.coordinator.step.client_rows import ClientRows
from gpsl.replica.coordinator.step.pipeline import Pipeline
from gpsl.replica.coordinator.step.row_changes import RowChanges
from gpsl.replica.coordinator.step.seals import Seals
from gpsl.replica.coordinator.step.window_state import (
    WindowState,
)
from gpsl.replica.gateway.store import blocks
from gpsl.replica.gateway.windows import GatewayWindow
from gpsl.replica.messages.gateway_messages import ChainExtended
from gpsl.sampling.sampler import EpochSampler


def assert_detection(run_seed, seed_count, violation, message):
    with pytest.raises(violation, match=message):
        for seed in range(seed_count):
            run_seed(seed)


def release_weights_before_commit(monkeypatch):
    """The pipeline and the gateways act on a window's proposal."""
    initialize, propose, extend_chain = RunLeader.__init__, Proposer.propose, progress._extend_chain
    links = []

    def initialize_from_proposed_state(self, *arguments):
        initialize(self, *arguments)
        self.committed_run = self.run

    def record_link(*arguments):
        links.append(extend_chain(*arguments))
        return links[-1]

    def propose_and_release(self, command, *arguments, **keywords):
        propose(self, command, *arguments, **keywords)
        if isinstance(command, CommitWindow):
            run = self.proposed.run
            self._environment.write_links(run.run_id, run.link_count - 1, links[-1])
            broadcast_command(self._environment, ChainExtended(run.link_count, is_final=False))

    def broadcast_unless_released(environment, command):
        """An earlier window's commit would take the later links back, and trip the gateway's assertion."""
        if not isinstance(command, ChainExtended) or command.is_final or command.link_count == 1:
            broadcast_command(environment, command)

    monkeypatch.setattr("gpsl.replica.coordinator.core.broadcast_command", broadcast_unless_released)
    monkeypatch.setattr(RunLeader, "__init__", initialize_from_proposed_state)
    monkeypatch.setattr(progress, "_extend_chain", record_link)
    monkeypatch.setattr(Proposer, "propose", propose_and_release)


def _remove_masks(monkeypatch):
    """A sum with a missing or obsolete gradient then passes its checksum, and reaches the checker."""
    monkeypatch.setattr(masking, "_apply_streams", lambda *_: None)


def apply_obsolete_gradient(monkeypatch):
    """A gradient survives the end of its attempt, and replaces the client's next one for the same window."""
    _remove_masks(monkeypatch)
    add_gradient, first_gradients = GatewayWindow.add_gradient, {}

    def add_first_gradient(self, client, gradient, batch):
        # Without the exponents, each `RescaleGradients` would expose the bug, with no fault involved.
        key = batch.window, batch.gradient_format.exponents, client
        return add_gradient(self, client, first_gradients.setdefault(key, gradient), batch)

    initialize = RunLeader.__init__

    def initialize_without_gradients(self, *arguments):
        first_gradients.clear()
        initialize(self, *arguments)

    monkeypatch.setattr(GatewayWindow, "add_gradient", add_first_gradient)
    monkeypatch.setattr(RunLeader, "__init__", initialize_without_gradients)


def commit_without_one_gradient(monkeypatch):
    """A window stops waiting for its last gradient after half a second."""
    _remove_masks(monkeypatch)
    advance = Pipeline.send_ready_requests

    def advance_without_last_gradient(self):
        for window in self.windows.values():
            is_late = self._environment.get_time() > window.phase_started_at + 0.5
            if (
                is_late
                and window.state is WindowState.COLLECTING_GRADIENTS
                and len(window.missing_clients) == 1
            ):
                window._remove_missing_gradient(*window.missing_clients)
        advance(self)

    monkeypatch.setattr(Pipeline, "send_ready_requests", advance_without_last_gradient)


def disable_drop_guard(monkeypatch):
    monkeypatch.setattr(membership, "check_departures", lambda *_: None)


def open_epochs_without_drop_guard(monkeypatch):
    monkeypatch.setattr(epoch_opener, "check_opening", lambda *_: None)


def drop_samples_without_drop_guard(monkeypatch):
    monkeypatch.setattr(sample_reports, "check_unreadable_samples", lambda *_: None)


def drop_samples_in_an_outage(monkeypatch):
    monkeypatch.setattr(sample_reports.SampleReports, "_is_outage", lambda *_: False)


def append_returned_slots(monkeypatch):
    """A returning client's skipped slots go to the end of the sequence."""
    readmit_client = EpochSampler.readmit_client

    def readmit_at_end(self, client, offsets, planned_rows, planned_slots, substituted_slots):
        offsets, slot_count = offsets.copy(), len(self.sequence) - planned_slots
        offsets[:] = range(slot_count, slot_count + len(offsets))
        readmit_client(self, client, offsets, planned_rows, planned_slots, substituted_slots)

    monkeypatch.setattr(EpochSampler, "readmit_client", readmit_at_end)


def ignore_timeouts_of_reentering_clients(monkeypatch):
    """A departed client that the pending boundary step needs cannot depart again."""
    monkeypatch.setattr(RunState, "is_present", lambda self, client: client not in self.departures)


def discard_attempt_at_each_change(monkeypatch):
    """A change of rows also discards the windows that it does not affect."""
    propose_entry = RowChanges._propose_entry

    def propose_and_discard(self, *arguments):
        propose_entry(self, *arguments)
        self._leader.discard_speculation()

    monkeypatch.setattr(RowChanges, "_propose_entry", propose_and_discard)


def keep_sample_errors_after_their_drop(monkeypatch):
    drop_samples = sample_reports.SampleReports._drop_samples

    def drop_and_keep_samples(self, *arguments):
        errors = self.errors
        drop_samples(self, *arguments)
        self.errors = errors

    monkeypatch.setattr(sample_reports.SampleReports, "_drop_samples", drop_and_keep_samples)
    monkeypatch.setattr(ClientRows, "computes_sample", lambda *_: True)


def commit_window_with_unreadable_backward_pass(monkeypatch):
    """A client's unreadable samples in the backward pass count as a gradient of zero."""
    _remove_masks(monkeypatch)
    handle_report = sample_reports.SampleReports.handle_unreadable_samples

    def handle_forward_pass_only(self, pipeline, event, now):
        window = pipeline.get_window(event.attempt, event.window)
        if window and window.state is WindowState.COLLECTING_GRADIENTS:
            if event.client in window.missing_clients:
                window._remove_missing_gradient(event.client)
        else:
            handle_report(self, pipeline, event, now)

    monkeypatch.setattr(sample_reports.SampleReports, "handle_unreadable_samples", handle_forward_pass_only)


def await_client_with_unreadable_samples(monkeypatch):
    """The window gets no substitute, and still lacks the reply of the client that reported the samples."""
    monkeypatch.setattr(ClientRows, "computes_sample", lambda *_: False)


def fill_holes_with_moved_samples(monkeypatch):
    """A gateway stores the row of a sample that an earlier window has used as a substitute."""
    monkeypatch.setattr(GatewayWindow, "set_substituted_rows", lambda *_: None)


def unseal_windows_after_their_key(monkeypatch):
    add_key = Seals.add_key

    def add_key_without_exposure(self, *arguments):
        first_window, is_awaited = self._first_unexposed_window, add_key(self, *arguments)
        self._first_unexposed_window = first_window
        return is_awaited

    monkeypatch.setattr(Seals, "add_key", add_key_without_exposure)


def keep_samples_of_discarded_windows(monkeypatch):
    def plan_unsealing(run, kept_window_count):
        return UnsealWindows(run.window_count + kept_window_count)

    monkeypatch.setattr(seals, "plan_discard", plan_unsealing)
    monkeypatch.setattr(operations, "plan_discard", plan_unsealing)


def ignore_sums_of_earlier_leaders(monkeypatch):
    initialize = Seals.__init__

    def initialize_without_exposure(self, *arguments):
        initialize(self, *arguments)
        self._first_unexposed_window = 0

    monkeypatch.setattr(Seals, "__init__", initialize_without_exposure)


def hold_sealed_windows_without_a_timeout(monkeypatch):
    monkeypatch.setattr(seals, "get_departure_limit_s", lambda _: 0.0)


def keep_invalidated_rows(monkeypatch):
    monkeypatch.setattr(RowStore, "invalidate_rows", lambda *_: None)


def keep_rows_of_departed_clients(monkeypatch):
    def find_any_allocation(run, key):
        return find_allocation(replace(run, departures={}), key)

    monkeypatch.setattr(store, "find_allocation", find_any_allocation)


def keep_deleted_files(monkeypatch):
    monkeypatch.setattr(blocks, "_delete_ranges", lambda *_: {})


def use_rows_of_earlier_weights(monkeypatch):
    load_weights = WeightsCache.load_weights
    monkeypatch.setattr(
        WeightsCache,
        "load_weights",
        lambda *arguments: load_weights(*arguments)._replace(weights_id=bytes(32)),
    )


def read_damaged_blocks(monkeypatch):
    """A block is decrypted without a check of its tag."""

    def decrypt_block(cipher, _, data):
        nonce, ciphertext = data[: blocks.NONCE_BYTES], data[blocks.NONCE_BYTES :]
        return cipher.encrypt(nonce, ciphertext, None)[: len(data) - blocks.OVERHEAD_BYTES] * any(nonce)

    monkeypatch.setattr(blocks, "_decrypt_block", decrypt_block)


def keep_windows_beyond_the_return_limit(monkeypatch):
    can_return_after = readmission.can_return_after

    def check_smallest_client(schedule, row_count):
        can_return = can_return_after(schedule, row_count)
        return can_return | can_return.any()

    monkeypatch.setattr(readmission, "can_return_after", check_smallest_client)
    monkeypatch.setattr(readmission, "_is_within_return_limit", lambda *_: True)
