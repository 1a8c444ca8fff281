import contextlib
import logging
import math
from collections import Counter

import pytest

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.storage.blobs import MissingBlobError
from tests.simulations.cluster import planted_bugs
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.scenario import add_operations, draw_scenario
from tests.simulations.cluster.simulation import run_scenario, run_seed
from tests.simulations.cluster.unreadable_samples import (
    compare_with_undisturbed_run,
    run_with_changing_samples,
    run_with_storage_faults,
)
from tests.simulations.consensus import planted_bugs as consensus_bugs
from tests.simulations.consensus.checker import LivenessViolation, SafetyViolation

SEED_COUNT = 150
PACED_SEED_COUNT = 15
UNREADABLE_SEED_COUNT = 40
MAX_SEEDS_PER_BUG = 300
EXPECTED_EVENTS = [
    "boundary steps",
    "departures: accepted",
    "departures: announced",
    "departures: no_contact",
    "departures: no_progress",
    "departures: operator",
    "departures: revoked",
    "entries: AcceptInputs",
    "entries: AcceptLoss",
    "entries: ChangeSettings",
    "entries: DropSamples",
    "entries: RecordEvaluation",
    "entries: RescaleGradients",
    "entries: RevokeCertificates",
    "entries: VoidOpening",
    "epochs reopened with other samples",
    "epochs that open without known samples",
    "late joins",
    "openings voided by a membership change",
    "replica restarts",
    "requests without weights",
    "returns at an epoch",
    "returns that keep the planned windows",
    "returns with reinserted slots",
    "runs compared with iterate_batches",
    "runs stopped early",
    "schedule changes",
    "second runs",
    "starts from a snapshot",
    "status replies with the drop guard",
    "status replies with too small a pool",
    "windows without a backward phase",
]


@pytest.fixture(autouse=True)
def disable_logging():
    logging.disable()
    yield
    logging.disable(logging.NOTSET)


def test_random_faults_break_no_promise():
    coverage = Counter()
    for seed in range(4 * SEED_COUNT):
        if seed >= SEED_COUNT and all(coverage[event] for event in EXPECTED_EVENTS):
            break
        try:
            coverage += run_seed(seed).coverage
        except Exception as error:
            error.add_note(f"replay: python -m tests.simulations.cluster --replay {seed}")
            raise
    assert [event for event in EXPECTED_EVENTS if not coverage[event]] == []


def test_random_faults_break_no_promise_with_paced_transfers():
    coverage = sum((run_seed(seed, is_paced=True).coverage for seed in range(PACED_SEED_COUNT)), Counter())
    for seed in range(PACED_SEED_COUNT, MAX_SEEDS_PER_BUG):
        if coverage["cancelled uploads"]:
            break
        coverage += run_seed(seed, is_paced=True).coverage
    assert coverage["granted parts"] and coverage["cancelled uploads"]


@pytest.mark.slow
def test_many_changing_unreadable_samples_break_no_promise():
    coverage = Counter()
    for seed in range(UNREADABLE_SEED_COUNT):
        coverage += run_with_changing_samples(seed).coverage
    assert coverage["backward passes with unreadable samples"] and coverage["entries: VoidOpening"]


def test_timing_does_not_change_a_run_with_unreadable_samples():
    for seed in [*range(10), 210, 487]:
        compare_with_undisturbed_run(seed)


def test_seeds_replay_exactly(capsys):
    def replay_seeds():
        logs = [run_seed(seed, is_tracing=True).cluster.checker.committed_entries for seed in range(8)]
        return logs, capsys.readouterr().out

    logs, trace = replay_seeds()
    assert "CommitWindow" in trace
    assert replay_seeds() == (logs, trace)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("plant_bug", "violation", "message"),
    [
        (consensus_bugs.acknowledge_before_log_fsync, SafetyViolation, "durable on"),
        (consensus_bugs.vote_before_recovery, AssertionError, "committed|durable on|both lead"),
        (planted_bugs.release_weights_before_commit, SafetyViolation, "released before its commit"),
        (planted_bugs.apply_obsolete_gradient, SafetyViolation, "differs from the reference"),
        (planted_bugs.commit_without_one_gradient, SafetyViolation, "without the gradients|the reference"),
        (planted_bugs.disable_drop_guard, SafetyViolation, "drop guard"),
        (planted_bugs.drop_samples_without_drop_guard, SafetyViolation, "drop guard"),
        (planted_bugs.append_returned_slots, SafetyViolation, "P6: window"),
        (planted_bugs.ignore_timeouts_of_reentering_clients, LivenessViolation, "_are_runs_finished"),
    ],
)
def test_random_faults_detect_a_planted_bug(plant_bug, violation, message, monkeypatch):
    plant_bug(monkeypatch)
    planted_bugs.assert_detection(run_seed, MAX_SEEDS_PER_BUG, violation, message)


@pytest.mark.slow
def test_random_faults_detect_an_acknowledgment_before_the_blob_write(monkeypatch):
    consensus_bugs.acknowledge_before_blob_write(monkeypatch)
    with pytest.raises(SafetyViolation, match="durable on"):
        for seed in range(MAX_SEEDS_PER_BUG):
            # With this bug, a leader may read its unwritten blob before the checker sees a violation.
            with contextlib.suppress(MissingBlobError):
                run_seed(seed)


@pytest.mark.parametrize(
    ("plant_bug", "message"),
    [
        (planted_bugs.fill_holes_with_moved_samples, "differs from the reference|two different"),
        (planted_bugs.commit_window_with_unreadable_backward_pass, "without the gradients"),
        (planted_bugs.await_client_with_unreadable_samples, "but its last fault ended|_are_runs_finished"),
    ],
)
def test_unreadable_samples_detect_a_planted_bug(plant_bug, message, monkeypatch):
    plant_bug(monkeypatch)
    planted_bugs.assert_detection(
        run_with_changing_samples, MAX_SEEDS_PER_BUG, (SafetyViolation, LivenessViolation), message
    )


def test_second_drop_of_a_sample_is_a_safety_violation(monkeypatch):
    planted_bugs.keep_sample_errors_after_their_drop(monkeypatch)
    monkeypatch.setattr("gpsl.sampling.sampler.EpochSampler.is_unreadable", lambda *_: False)
    with pytest.raises(SafetyViolation, match="readable, used or already dropped"):
        for seed in range(MAX_SEEDS_PER_BUG):
            with contextlib.suppress(LivenessViolation):  # In some seeds, the bug blocks the run first.
                run_with_changing_samples(seed)


@pytest.mark.parametrize(
    ("plant_bug", "message"),
    [
        (planted_bugs.open_epochs_without_drop_guard, "drop guard"),
        (planted_bugs.drop_samples_in_an_outage, "readable, used or already dropped"),
    ],
)
def test_storage_faults_detect_a_planted_bug(plant_bug, message, monkeypatch):
    plant_bug(monkeypatch)
    planted_bugs.assert_detection(run_with_storage_faults, MAX_SEEDS_PER_BUG, SafetyViolation, message)


@pytest.mark.parametrize("seed", [111002017, 111003119, 111010398])
def test_rare_fault_sequences_break_no_promise(seed):
    assert run_seed(seed).coverage["entries: CommitWindow"]


def test_run_that_is_stopped_after_a_revocation_breaks_no_promise():
    class StoppingInjector(ClusterFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._requests = [api.RevokeClient("0"), api.StopRun()]

        def handle_proposal(self, payload):
            super().handle_proposal(payload)
            if self._requests and isinstance(commands.decode_record(payload).command, commands.OpenEpoch):
                self._simulation.clients[0].mark_disturbed(math.inf)
                while self._requests:
                    self._scheduler.schedule(
                        0.0, self._simulation.operator.submit_request, self._requests.pop(0)
                    )

    seed = 111010396
    run_seed(seed)
    coverage = run_scenario(seed, add_operations(draw_scenario(seed), seed), StoppingInjector).coverage
    assert coverage["entries: RevokeClient"] and coverage["entries: StopRun"]


def test_client_does_not_depart_while_it_rejoins_a_leader_that_was_paused():
    assert run_seed(111010870).coverage["entries: CommitWindow"]
