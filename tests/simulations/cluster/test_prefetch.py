"""Runs whose rows come from the store: random faults, planted bugs, rechecks and the lead."""

from collections import Counter
from dataclasses import replace

import pytest

from gpsl.cli.status import format_status
from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.replica.metrics import StatusCollector
from gpsl.sampling import build_sample_order
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster import planted_bugs
from tests.simulations.cluster.prefetch import (
    compare_with_run_without_store,
    finish_client_layers,
    run_with_prefetch,
)
from tests.simulations.cluster.reference import Sample
from tests.simulations.cluster.replica import CERTIFICATE_EXPIRY
from tests.simulations.cluster.simulation import run_scenario, run_seed
from tests.simulations.cluster.test_epoch_membership import isolate_leader
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.consensus.checker import SafetyViolation

TRAINING = TrainingSettings(batch_size=4, seed=1, window_steps=1, max_prefetch_bytes=2**20)
LAST_INDEX = int(build_sample_order(60, TRAINING.get_order_seed(), 0, 1)[-1])
OFF_PERIOD_S = 320.0
"""Longer than the interval between two rechecks."""


def run_while_one_client_is_off(*actions, off_period_s=OFF_PERIOD_S):
    """Client 0 uploads nothing for `off_period_s`. Each action is a delay, and a function of the injector."""

    class ScriptedInjector(NoFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self.clients, simulation.clients[0].defect = simulation.clients, "hang"

        def handle_proposal(self, payload):
            if isinstance(commands.decode_record(payload).command, commands.InitializeRun):
                self._switch_off()
                for delay, action in actions:
                    self._scheduler.schedule(delay, action, self)

        def _switch_off(self):
            self.clients[0].kill(resets_connections=True)
            self.clients[0].defect = None
            self._scheduler.schedule(off_period_s, self.clients[0].start)

        def _corrupt_samples(self):
            pass

    settings = RunSettings(TRAINING, ClusterSettings(departure_timeout_s=3600.0))
    scenario = replace(SCENARIO, runs=[settings], unreadable_samples=[(1, LAST_INDEX)])
    with finish_client_layers(block_rows=4):
        return run_scenario(1, scenario, ScriptedInjector)


def delete_sample(injector):
    injector.clients[1].unreadable_indices.add(LAST_INDEX)


def restart_client(injector):
    injector.clients[1].kill(resets_connections=True)
    injector.clients[1].start()


def run_with_restart_after_deletion():
    return run_while_one_client_is_off(
        (8.0, delete_sample), (8.1, restart_client), (22.0, isolate_leader), off_period_s=30.0
    )


def assert_sample_withdrawn(simulation):
    run = simulation.history.run
    assert simulation.coverage["entries: InvalidateRows"]
    assert Sample(0, 1, LAST_INDEX) not in run.used_samples and run.dropped_count == 1


def test_restarted_client_withdraws_a_deleted_sample_for_all_replicas():
    assert_sample_withdrawn(run_with_restart_after_deletion())


@pytest.mark.parametrize("failover_count", [1, 2])
def test_leader_elected_during_a_pause_asks_for_a_recheck(failover_count):
    """The second leader after the upload may hold no row yet."""

    def pause_run(injector):
        injector._simulation._handle_status = lambda _: None  # It would resume the run.
        injector._simulation.operator.submit_request(api.PauseRun(0))

    def resume_run(injector):
        assert injector._simulation.coverage["entries: InvalidateRows"]
        injector._simulation.operator.submit_request(api.ResumeRun())

    failovers = [(10.0 + 6 * index, isolate_leader) for index in range(failover_count)]
    assert_sample_withdrawn(
        run_while_one_client_is_off(
            (8.0, pause_run),
            *failovers,
            (22.0, delete_sample),
            (22.1, restart_client),
            (40.0, resume_run),
            off_period_s=41.0,
        )
    )


@pytest.mark.slow
def test_connected_client_withdraws_a_deleted_sample_within_the_recheck_interval():
    assert_sample_withdrawn(run_while_one_client_is_off((8.0, delete_sample)))


def test_use_of_an_invalidated_row_is_a_safety_violation(monkeypatch):
    planted_bugs.keep_invalidated_rows(monkeypatch)
    with pytest.raises(SafetyViolation, match="withdrawn or not uploaded"):
        run_while_one_client_is_off((8.0, delete_sample), (8.1, restart_client), off_period_s=20.0)


def test_status_and_metrics_name_the_client_that_limits_the_lead():
    statuses = []

    def read_status(injector):
        statuses.append(injector._cluster.get_leader().process.application.coordinator.get_status())

    simulation = run_while_one_client_is_off((15.0, read_status), off_period_s=20.0)
    (status,) = statuses
    assert status.leader.prefetch.disk_bytes > 0
    lines = list(format_status({0: "replica"}, {0: status}))
    assert lines[lines.index("The lead is limited by:") + 1] == "  0: 0 steps, offline"
    families = {
        family.name: family.samples for family in StatusCollector(status, CERTIFICATE_EXPIRY).collect()
    }
    assert families["gpsl_prefetch_lead_steps"][0].value == 0
    assert [sample.labels for sample in families["gpsl_client_lead_steps"]] == [{"client": "0"}]
    payloads = filter(None, (entry.payload for entry in simulation.cluster.checker.committed_entries))
    (lead,) = filter(None, (getattr(commands.decode_record(p).command, "lead", None) for p in payloads))
    assert (lead.min_lead_steps, lead.limiting_clients[0]) == (0, 0) and lead.mean_lead_steps > 0


def test_store_faults_and_off_periods_break_no_promise():
    coverage = Counter()
    for seed in range(30):
        try:
            coverage += run_with_prefetch(seed, is_paced=seed % 4 == 0).coverage
        except Exception as error:
            options = "--prefetch --paced" if seed % 4 == 0 else "--prefetch"
            error.add_note(f"replay: python -m tests.simulations.cluster {options} --replay {seed}")
            raise
    faults = [f"faults: {name}_store" for name in ("damage", "erase", "fail", "fill", "delay")]
    events = [
        *faults,
        "faults: switch_off",
        "entries: InvalidateRows",
        "entries: DropSamples",
        "boundary steps",
    ]
    assert [event for event in events if not coverage[event]] == []


@pytest.mark.slow
def test_store_size_off_periods_and_store_faults_change_no_weight():
    for seed in range(15):
        compare_with_run_without_store(seed)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("plant_bug", "run_random_seed", "message"),
    [
        (planted_bugs.keep_rows_of_departed_clients, run_with_prefetch, "withdrawn or not uploaded"),
        (planted_bugs.keep_deleted_files, run_with_prefetch, "store rows after the run's end"),
        (
            planted_bugs.read_damaged_blocks,
            run_with_prefetch,
            "the reference|other stored rows|it is readable",
        ),
        (planted_bugs.use_rows_of_earlier_weights, run_seed, "differs from the reference"),
    ],
)
def test_store_faults_detect_a_planted_bug(plant_bug, run_random_seed, message, monkeypatch):
    plant_bug(monkeypatch)
    planted_bugs.assert_detection(run_random_seed, 300, SafetyViolation, message)
