"""The time, bias and accuracy of one epoch with outages, deferring or waiting.

`python -m experiments.deferral.study {defer,wait} OUTAGES [--seed N]` prints one JSON line. It drives the
replicated state at the step rate of a 5-hour epoch. journal/decisions/deferral.md has the results.
"""

import argparse
import json

import msgspec
import numpy as np
import torch

from experiments.deferred_slots.study import REFERENCE_WORKLOAD, measure_bias, train_on_slots
from gpsl.ledger import commands
from gpsl.ledger.layout import Layout, RowType
from gpsl.ledger.run_state import RunState, digest_samples
from gpsl.ledger.transitions import apply_run_command
from gpsl.model.loading import load_task
from gpsl.replica.coordinator.membership.departures import build_departure
from gpsl.replica.coordinator.membership.drop_guard import check_departures
from gpsl.replica.coordinator.membership.readmission import (
    plan_keeping_return,
    plan_missed_drop,
    plan_reselecting_return,
)
from gpsl.replica.coordinator.step.row_changes import build_invalidated_range
from gpsl.sampling import draw_block
from gpsl.sampling.deferral import is_within_deferral_limits, may_defer_client
from gpsl.settings import ClusterSettings, PipelineSettings, RunSettings, load_toml
from gpsl.simulation.stalls import LinkProfile, build_link_profiles
from gpsl.simulation.synthetic import build_task_config, evaluate_accuracy
from gpsl.simulation.workload import StallSettings, Workload

POPULATION = {"total_samples": 7_500_000, "min_samples": 75, "max_samples": 100_000}
"""A quarter of the reference."""
PIPELINE = PipelineSettings(window_steps=16, pipeline_depth=16)
STEP_S, TICK_S = 5 * 3600 / 29_297, 3.0
OUTAGES = {  # The 180 smallest clients hold the whole rare class.
    name: StallSettings(clients, fraction=fraction, median_ms=120_000, sigma=1.0, max_ms=1_800_000)
    for name, clients, fraction in [
        ("all-0.1", "all", 0.001),
        ("small-2", "smallest:180", 0.02),
        ("small-15", "smallest:180", 0.15),
    ]
}


class EpochModel:
    def __init__(self, settings: RunSettings, sample_counts: list[int], links: list[LinkProfile]) -> None:
        self.now_s, self.deferral_count, self.reselection_count = 0.0, 0, 0
        self._links = links
        self._outage_starts: dict[int, float] = {}
        self._run = RunState(b"run", settings, 1, None, None, b"run")
        layout = Layout(RowType("float32", (1,)), RowType("int64", ()), "float32")
        self._apply_command(commands.InitializeRun(b"", layout, PIPELINE, 1, 4, b"", b""))
        self._apply_command(
            commands.OpenEpoch(0, [commands.Allocation(0, n, b"") for n in sample_counts], b"")
        )
        self._sampler = self._run.epoch.sampler
        while not self._sampler.sequence.is_fully_drawn:
            self._append_block()

    def run_epoch(self, may_defer: bool, may_depart: bool) -> np.ndarray:
        """Return one row of clients for each step."""
        run, batch_size, windows = self._run, self._run.settings.training.batch_size, []
        answered_clients: set[int] = set()
        while (
            self._sampler.get_unused_counts().sum() - self._sampler.get_dropped_counts().sum() >= batch_size
        ):
            self._readmit_clients()
            if may_depart:
                self._depart_clients()
            step_count = min(PIPELINE.window_steps, run.get_remaining_samples() // batch_size)
            selection = self._sampler.select_samples(step_count * batch_size)
            clients = set(np.flatnonzero(np.bincount(selection.clients)).tolist()) - answered_clients
            silent_clients = sorted(filter(self._get_outage_age, clients))
            answered_clients |= clients.difference(silent_clients)
            is_within_limits = all(
                is_within_deferral_limits(self._sampler, client, selection.end) for client in run.deferrals
            )
            if step_count and is_within_limits and not silent_clients:
                fields = run.window_count, 1, step_count, digest_samples(selection), b"", b"", 0.0, 0.0
                self._apply_command(
                    commands.CommitWindow(*fields, planned_steps=run.list_planned_steps()[-1])
                )
                answered_clients.clear()
                windows.append(selection.clients)
                self.now_s += step_count * STEP_S
            elif not (may_defer and self._defer_clients(silent_clients)):
                self.now_s += TICK_S
        return np.concatenate(windows).reshape(-1, batch_size)

    def _readmit_clients(self) -> None:
        run = self._run
        for client in [*run.deferrals, *run.departures]:
            if not self._get_outage_age(client):
                if drop := plan_missed_drop(run, client):
                    apply_run_command(run, drop, b"")
                if command := plan_keeping_return(run, client, self._append_block):
                    self._apply_command(command)
                elif command := plan_reselecting_return(run, client, self._append_block):
                    self._apply_command(command)
                    self.reselection_count += 1

    def _depart_clients(self) -> None:
        run, timeout_s = self._run, self._run.settings.cluster.departure_timeout_s
        for client in sorted(self._outage_starts.keys() - run.departures.keys()):
            if self._get_outage_age(client) >= timeout_s and not check_departures(run, [client]):
                departure = build_departure(run, client, "no_contact", True)
                self._apply_command(commands.DepartClients([departure], build_invalidated_range(run)))

    def _defer_clients(self, silent_clients: list[int]) -> bool:
        run, row_count = self._run, PIPELINE.window_steps * self._run.settings.training.batch_size
        clients = [
            client
            for client in silent_clients
            if self._get_outage_age(client) >= run.settings.cluster.silence_timeout_s
            and may_defer_client(self._sampler, client, row_count)
        ]
        if not clients or check_departures(run, {*silent_clients, *run.deferrals}):
            return False
        self._apply_command(commands.DeferClients(clients, build_invalidated_range(run)))
        self.deferral_count += len(clients)
        return True

    def _get_outage_age(self, client: int) -> float:
        if self._links[client].get_resume_time(self.now_s) == self.now_s:
            self._outage_starts.pop(client, None)
            return 0.0
        return self.now_s - self._outage_starts.setdefault(client, self.now_s - TICK_S)

    def _append_block(self) -> None:
        sequence = self._sampler.sequence
        slots = draw_block(sequence.undrawn_counts, self._run.settings.training.seed, 0, sequence.block_count)
        self._apply_command(commands.DrawBlock(0, sequence.block_count, slots.tobytes()))

    def _apply_command(self, command: commands.Command) -> None:
        apply_run_command(self._run, command, b"")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("policy", choices=["defer", "wait"])
    parser.add_argument("outages", choices=OUTAGES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--train", action="store_true", help="also train on the committed batches")
    parser.add_argument("--depart", action="store_true", help="let clients time out and return")
    options = parser.parse_args()
    torch.set_num_threads(1)
    overrides = [f"population.{key}={value}" for key, value in POPULATION.items()]
    workload = load_toml(REFERENCE_WORKLOAD, Workload, [f"training.seed={options.seed}", *overrides])
    workload = msgspec.structs.replace(workload, stalls=(OUTAGES[options.outages],))
    task = load_task(RunSettings(task=build_task_config(workload)))
    links = build_link_profiles(workload, task.population)
    model = EpochModel(
        RunSettings(workload.training, ClusterSettings(deferral_timeout_s=45)),
        task.population.sample_counts.tolist(),
        links,
    )
    slots = model.run_epoch(options.policy == "defer", options.depart)
    result = {"hours": round(model.now_s / 3600, 3), "deferrals": model.deferral_count}
    result |= {"reselections": model.reselection_count} | measure_bias(slots, task.population)
    if options.train:
        result |= evaluate_accuracy(task, *train_on_slots(slots, task, options.seed))
    print(json.dumps(vars(options) | result))


if __name__ == "__main__":
    main()
