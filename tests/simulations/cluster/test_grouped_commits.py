"""A frozen run without explicit windows commits groups of windows, and replicates one state at a time."""

from collections import Counter
from dataclasses import replace
from random import Random
from unittest.mock import patch

import pytest

from gpsl.ledger import commands
from gpsl.ledger.commands import CommitWindow
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.step.grouped_pipeline import GroupedPipeline
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.grouped_commits import (
    compare_with_explicit_windows,
    freeze_without_schedule,
    run_with_grouped_commits,
)
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.cluster.worker import HashWorker


@pytest.mark.parametrize("run_with_faults", [run_with_grouped_commits, compare_with_explicit_windows])
def test_grouped_commits_keep_the_promises_under_faults(run_with_faults):
    coverage = sum((run_with_faults(seed).coverage for seed in range(10)), Counter())
    assert coverage["groups of several windows"] and coverage["boundary steps"]


def test_state_is_proposed_only_after_the_previous_one_has_committed(monkeypatch):
    pending_counts, propose = [], Proposer.propose

    def record_proposal(proposer, command, *arguments, **keywords):
        if isinstance(command, CommitWindow):
            pending_counts.append(proposer.proposed.run.window_count - proposer.committed.run.window_count)
        propose(proposer, command, *arguments, **keywords)

    monkeypatch.setattr(Proposer, "propose", record_proposal)
    for seed in range(10, 14):
        run_with_grouped_commits(seed)
    assert set(pending_counts) == {0}


def run_with_injector(injector_type, timeout_s, epochs=1, seed=1, **fields):
    """Return the ledger's records."""
    training = TrainingSettings(batch_size=4, epochs=epochs, max_prefetch_bytes=2**20)
    settings = RunSettings(training, ClusterSettings(departure_timeout_s=timeout_s, max_drop_fraction=1.0))
    with freeze_without_schedule(Random(0)):
        simulation = run_scenario(seed, replace(SCENARIO, runs=[settings], **fields), injector_type)
    entries = simulation.cluster.checker.committed_entries
    return [commands.decode_record(entry.payload) for entry in entries if entry.payload]


@pytest.mark.parametrize("event", ["pause", "failover"])
def test_timeout_of_a_burst_continues_in_an_attempt_with_other_windows(monkeypatch, event):
    build_part, timeout_s = HashWorker._build_part, 60.0

    def build_part_or_fail(worker, request, ranks):
        if worker._index == 2 and max(ranks) >= 50 and not request.accepts_bursts:
            return wire.RowFailure(request.request_id, "LookupError", 10)
        return build_part(worker, request, ranks)

    class Injector(NoFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._scheduler.schedule(0.9 * timeout_s, self._interrupt_run)

        def _interrupt_run(self):
            if event == "pause":
                self._simulation.operator.submit_request(api.PauseRun(None))
            else:
                self._cluster.get_leader().crash_and_restart()

    monkeypatch.setattr(HashWorker, "_build_part", build_part_or_fail)
    records = run_with_injector(Injector, timeout_s)
    end_s = max(record.time for record in records if isinstance(record.command, CommitWindow))
    assert timeout_s < end_s < 1.7 * timeout_s


@pytest.mark.parametrize("seed", [1, 9])
def test_no_group_is_pending_when_an_admission_revises_the_windows(seed):
    """The revision selects from the committed cursor, so it would select a pending group's rows again."""

    class Injector(NoFaultInjector):
        def handle_proposal(self, payload):
            client = self._simulation.clients[3]
            match commands.decode_record(payload).command:
                case CommitWindow(window=1):
                    self._scheduler.schedule(0.0, self._announce_departure, client, 1e4)
                case commands.OpenEpoch(epoch=1):
                    client.mark_disturbed(5.0)
                    self._scheduler.schedule(Random(seed).uniform(0.1, 0.6), client.start)
                case commands.AdmitClient():
                    self._cluster.get_leader().process.application.consensus_outputs.hold_for(0.6)

    revise_windows, pending_flags = GroupedPipeline.revise_windows, []

    def record_revision(pipeline):
        pending_flags.append(bool(pipeline._group and pipeline._group.is_proposed))
        revise_windows(pipeline)

    with patch.object(GroupedPipeline, "revise_windows", record_revision):
        records = run_with_injector(Injector, 12.0, epochs=2, seed=seed, sample_counts=[300, 300, 300, 16])
    assert any(isinstance(record.command, commands.AdmitClient) for record in records)
    assert set(pending_flags) == {False}
