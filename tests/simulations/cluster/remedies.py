"""Once the faults stop, a run ends, or its status names a command that lets it end.

The runs have random hours and stores. The last fault raises `departure_timeout_s` to a day, so that no
timeout ends a wait, and from then on the operator uses only the commands that the status names.
"""

import contextlib
import dataclasses
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from gpsl.protocol import operator_messages as api
from tests.simulations.cluster import simulation as cluster_simulation
from tests.simulations.cluster.client import ClientProcess
from tests.simulations.cluster.frozen_runs import freeze_client_half
from tests.simulations.cluster.prefetch import STORE_SIZES, StoreFaultInjector, set_store_size
from tests.simulations.cluster.run_checker import require
from tests.simulations.cluster.scenario import add_operations, draw_scenario

LONG_TIMEOUT_S = 86_400.0
LIVENESS_TIMEOUT = 900.0
"""At `LONG_TIMEOUT_S`, a client takes 50 s to replace a silent connection, and 10 s to repeat a request."""
MAX_HEALTHY_WAIT_S = 200.0
MAX_RETRY_WAIT_S = 30.0
POLL_INTERVAL = 2.0
LAST_OFF_SECOND = 59


def draw_off_period(random):
    start = random.randint(1, 15)
    return start, random.choice([start + 2, start + 8, LAST_OFF_SECOND])


def format_hours(off_period):
    return "00:00-00:00:{:02}, 00:00:{:02}-24:00".format(*off_period)


class RemedyInjector(StoreFaultInjector):
    def __init__(self, simulation, off_periods):
        super().__init__(simulation)
        self._last_remedy_at = 0.0
        for _, end in off_periods:  # A timer that a fault has started continues then.
            for client in simulation.clients:
                self._scheduler.schedule(end, client.mark_disturbed)

    def clear_faults(self):
        super().clear_faults()
        self._poll_status()

    def _announce_departure(self, client, duration):
        """`gpsl client --leave` is a new process, which ignores the hours."""
        client.kill(resets_connections=True)
        client.process = ClientProcess(client)
        super()._announce_departure(client, duration)

    def _poll_status(self):
        self._scheduler.schedule(POLL_INTERVAL, self._poll_status)
        simulation = self._simulation
        run, operator = simulation.history.run, simulation.operator
        if run and operator.is_idle:
            if run.cluster_settings.departure_timeout_s != LONG_TIMEOUT_S and not run.is_stopped:
                operator.submit_request(api.ChangeSettings({"departure_timeout_s": LONG_TIMEOUT_S}))
            operator.submit_request(api.GetStatus(), self._apply_remedy)

    def _apply_remedy(self, status):
        simulation, leader = self._simulation, status.leader
        if not (leader and leader.remedy):
            return
        names = [entry.client for entry in leader.awaited if simulation._is_unavailable(int(entry.client))]
        waiting_s = min(leader.awaited[0].waiting_s, self._scheduler.now - self._last_remedy_at)
        is_retrying = leader.optional_loss and leader.optional_loss.retried_sample_counts
        if not names and waiting_s < (MAX_RETRY_WAIT_S if is_retrying else MAX_HEALTHY_WAIT_S):
            return
        self._last_remedy_at = self._scheduler.now
        command = leader.remedy.split("`")[1]
        require(
            (command == "gpsl run accept-loss") == bool(leader.optional_loss), f"{leader} is inconsistent"
        )
        simulation.coverage[f"remedies: {command}{'' if names else ', for a client that runs'}"] += 1
        run_id = status.run.run_id
        requests = {
            "gpsl run accept-loss": api.AcceptLoss(leader.optional_loss, run_id=run_id),
            "gpsl clients drop": api.DropClients(names or [leader.awaited[0].client]),
            "gpsl run stop": api.StopRun(run_id=run_id),
        }
        simulation.operator.submit_request(requests[command])


def run_with_remedies(seed, is_tracing=False, **options):
    random = Random(f"remedies {seed}")
    scenario = dataclasses.replace(add_operations(draw_scenario(seed), seed), **options)
    is_frozen = random.random() < 0.7
    scenario = set_store_size(scenario, random.choice(STORE_SIZES) * is_frozen)
    run_period, *client_periods = periods = [
        draw_off_period(random) if random.random() < 0.3 else None for _ in [None, *scenario.sample_counts]
    ]
    hours = {"training_hours": format_hours(run_period), "time_zone": "UTC"} if run_period else {}
    scenario = dataclasses.replace(
        scenario,
        runs=[replace(run, cluster=replace(run.cluster, **hours)) for run in scenario.runs],
        client_hours=tuple(format_hours(period) if period else "" for period in client_periods),
        has_validation=scenario.has_validation or random.random() < 0.5,
    )
    with (
        freeze_client_half() if is_frozen else contextlib.nullcontext(),
        patch.object(cluster_simulation, "LIVENESS_TIMEOUT", LIVENESS_TIMEOUT),
    ):
        return cluster_simulation.run_scenario(
            seed, scenario, lambda simulation: RemedyInjector(simulation, filter(None, periods)), is_tracing
        )
