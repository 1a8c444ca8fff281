"""An operator's command that changes no batch discards no work."""

import itertools
from dataclasses import replace

import msgspec
import pytest

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_early_stopping import EARLY_STOPPING
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401

TRAINING = TrainingSettings(batch_size=4, window_steps=2, pipeline_depth=3)
EMPTY_CLIENT = "3"


def run_with_requests(
    requests, first_command_type=commands.CommitWindow, training=TRAINING, **scenario_changes
):
    """Submit `requests` without a gap from the first proposal of that type on. Return the ledger."""
    requests = iter(requests)

    class RequestInjector:
        def __init__(self, simulation):
            self._operator, self._has_started = simulation.operator, False

        def handle_proposal(self, payload):
            command = commands.decode_record(payload).command
            if isinstance(command, first_command_type) and not self._has_started:
                self._has_started = True
                self._submit_next_request()

        def clear_faults(self):
            pass

        def _submit_next_request(self, _=None):
            if request := next(requests, None):
                self._operator.submit_request(request, self._submit_next_request)

    settings = RunSettings(training, ClusterSettings(departure_timeout_s=6))
    scenario = replace(SCENARIO, sample_counts=[80, 80, 80, 0], runs=[settings], fault_duration=30.0)
    entries = run_scenario(
        1, replace(scenario, **scenario_changes), RequestInjector
    ).cluster.checker.committed_entries
    return [commands.decode_record(entry.payload).command for entry in entries if entry.payload]


@pytest.mark.parametrize(
    "requests",
    [
        [api.RegisterClients([("0", serial)]) for serial in range(2, 500)],
        [api.PauseRun(10_000), api.ResumeRun()],
        [api.AcceptInputs(["0"]), api.AcceptInputs(["1"])],
        [api.ChangeSettings({"departure_timeout_s": timeout_s}) for timeout_s in (6, 12)],
        [api.AcceptLoss(api.GuardedLoss([], {"0": 1}))],
        [api.DropClients([EMPTY_CLIENT]), api.RevokeClient(EMPTY_CLIENT)],
    ],
    ids=["renewal", "later pause", "accepted inputs", "settings", "accepted loss", "drop without samples"],
)
def test_epoch_is_one_attempt_during_a_series_of_commands(requests):
    ledger = run_with_requests(itertools.cycle(requests))
    indices = [index for index, command in enumerate(ledger) if isinstance(command, commands.CommitWindow)]
    assert indices[-1] - indices[0] >= len(indices) + 10, "too few commands between the commits"
    assert len({ledger[index].attempt for index in indices}) == 1
    assert sum(ledger[index].step_count for index in indices) == 60


def test_inventory_round_completes_during_a_series_of_renewals():
    renewals = (api.RegisterClients([("0", serial)]) for serial in itertools.count(2))
    ledger = run_with_requests(renewals, commands.StartRun)
    assert not any(isinstance(command, commands.DepartClients) for command in ledger)


def test_epoch_is_one_attempt_through_the_evaluations_of_early_stopping():
    training = msgspec.structs.replace(TRAINING, checkpoint_interval_steps=10, **EARLY_STOPPING)
    ledger = run_with_requests([], training=training, has_validation=True)
    assert sum(isinstance(command, commands.RecordEvaluation) for command in ledger) == 6
    assert len({command.attempt for command in ledger if isinstance(command, commands.CommitWindow)}) == 1
