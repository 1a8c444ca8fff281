"""One seed: training under random faults, then healing and the liveness checks.

One election timeout of the consensus simulation is one second of the coordinator's clock.
"""

from collections import Counter, defaultdict
from contextlib import nullcontext
from dataclasses import replace
from unittest.mock import patch

import msgspec

from gpsl.client.connection import uploads
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator import run_leader, validation_requests
from gpsl.replica.coordinator.epoch import opener as epoch_opener
from gpsl.replica.gateway import budget, pacing
from gpsl.sampling import draws, returns, sampler
from gpsl.schedule.limits import choose_pipeline_settings
from tests.simulations.cluster import model
from tests.simulations.cluster.client import Client
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.history import History
from tests.simulations.cluster.operator_client import OperatorClient
from tests.simulations.cluster.replica import DerivedFiles, ReplicaApplication
from tests.simulations.cluster.run_checker import digest_values, require
from tests.simulations.cluster.scenario import add_operations, draw_scenario
from tests.simulations.consensus.checker import LivenessViolation
from tests.simulations.consensus.cluster import Cluster

LIVENESS_TIMEOUT = 200.0
STATUS_INTERVAL = 1.0


class Simulation:
    def __init__(self, seed, scenario, injector_type, is_tracing=False):
        self.scenario = scenario
        self.coverage = Counter()
        self.cluster = Cluster(seed, scenario.replica_count, self._start_replica, scenario.limits, is_tracing)
        self.history = History(self)
        self.clients = [Client(self, index) for index in range(len(scenario.sample_counts))]
        self.operator = OperatorClient(self.cluster, self.history)
        self.faults = injector_type(self)
        self._files = defaultdict(DerivedFiles)
        self._applications = {}
        self._status = None

    def run(self):
        cluster = self.cluster
        cluster.write_trace(self.scenario)
        cluster.start()
        for client in self.clients:
            client.start()
        for client in self.clients[self.scenario.initial_client_count :]:
            cluster.scheduler.schedule(cluster.random.uniform(1, 5), self.register_client, client)
        for index in range(len(self.scenario.runs) if self.scenario.is_queued else 1):
            self._start_run(index)
        cluster.scheduler.schedule(STATUS_INTERVAL, self._request_status)
        cluster.scheduler.run_until(self._are_runs_finished, self.scenario.fault_duration, interval=0.25)
        self.coverage["windows committed before healing"] = self.coverage["entries: CommitWindow"]

        cluster.write_trace("healing")
        self.faults.clear_faults()
        self._wait_until(self._are_runs_finished)
        self._wait_until(self._is_result_delivered)
        cluster.wait_for_convergence()
        self._wait_until(self._have_replicas_applied_end)
        self._check_final_state()
        self.coverage["elections"] = len(cluster.checker.leader_names)
        self.coverage["replica restarts"] = sum(max(node.start_count - 1, 0) for node in cluster.nodes)
        self.coverage["simulated seconds"] = round(cluster.scheduler.now)

    def register_client(self, client):
        self.operator.submit_request(
            api.RegisterClients(sorted({client.certificate, client.newest_certificate}))
        )

    def _start_replica(self, process):
        if (previous := self._applications.get(process.replica_id)) and process.random.random() < 0.7:
            previous.reset_connections()
        application = ReplicaApplication(self, process, self._files[process.replica_id])
        self._applications[process.replica_id] = application
        return application

    def _start_run(self, index):
        scenario = self.scenario
        weights = scenario.initial_state and model.encode_values(*scenario.initial_state)
        options = {"archive": scenario.archive, "is_queued": scenario.is_queued}
        self.operator.submit_request(
            api.StartRun(b"run %d" % index, scenario.runs[index], weights, **options)
        )

    def _request_status(self):
        self.cluster.scheduler.schedule(STATUS_INTERVAL, self._request_status)
        for node in self.cluster.nodes:
            if node.get_role() == "leader" and node is not self.cluster.get_leader():
                self.operator.check_status(node)
        if self.operator.is_idle:
            self.operator.submit_request(api.GetStatus(), self._handle_status)

    def _handle_status(self, status):
        """Act only where the status asks for an operator."""
        self._status, run, leader = status, self.history.run, status.leader
        if run is None or leader is None:
            return
        if run.is_finished:
            if self._needs_continuation():
                epochs, max_steps = run.get_limits()
                request_id = b"%d:%d" % (self.history.requested_run_count, run.continuation_count)
                self.operator.submit_request(
                    api.ContinueRun(request_id, epochs + 1, max_steps and max_steps + 5)
                )
            elif self.history.requested_run_count < len(self.scenario.runs) and not self.scenario.is_queued:
                self._start_run(self.history.requested_run_count)
        elif status.run.phase == "paused":
            self.operator.submit_request(api.ResumeRun())
        elif leader.guarded_loss and (attempt := leader.guarded_loss.sealed_attempt):
            self.coverage["status replies with a sealed window"] += 1
            self._check_sealed_loss(leader.blocked_reason.split("; training waits")[0])
            self.operator.submit_request(api.AcceptLoss(api.GuardedLoss(sealed_attempt=attempt)))
        elif leader.timed_out_clients:
            self.coverage["status replies with the drop guard"] += 1
            changed_names = [name for name, text in leader.client_problems.items() if "sample list" in text]
            if names := [
                n for n in leader.timed_out_clients if n in changed_names or self._is_unavailable(int(n))
            ]:
                requests = [api.DropClients(names), api.AcceptLoss(api.GuardedLoss(names))]
                self.operator.submit_request(self.cluster.random.choice(requests))
        elif leader.guarded_loss:
            self.coverage["status replies with guarded shortfalls"] += bool(
                leader.guarded_loss.missing_sample_counts
            )
            self.operator.submit_request(api.AcceptLoss(leader.guarded_loss))
        elif "max_input_ratio" in leader.blocked_reason:
            names = [client.name for client in self.clients if repr(client.name) in leader.blocked_reason]
            self.operator.submit_request(api.AcceptInputs(names))
        elif run.is_exhausted and leader.blocked_reason and self.cluster.random.random() < 0.2:
            self.coverage["runs stopped after losing their pool"] += 1
            self.operator.submit_request(api.StopRun())
        elif leader.blocked_reason:
            self.coverage["status replies with too small a pool"] += 1
            for index, is_valid in self.history.roster.items():
                if index in run.barred_clients or not is_valid:
                    self.register_client(self.clients[index])

    def _check_sealed_loss(self, reason):
        """Each client that `reason` names must have had a fault within the timeout, or have changed data."""
        clients = [client for client in self.clients if repr(client.name) in reason]
        is_unreadable = "is now unreadable" in reason and any(map(self._has_current_report, self.clients))
        require(clients or is_unreadable, f"a sealed window is held without a fault: {reason}")
        for client in clients:
            require(
                client.disturbed_until > self.cluster.scheduler.now - self.scenario.departure_timeout
                or client.unreadable_indices
                or client.sample_count != self.scenario.sample_counts[client.index],
                f"a sealed window is held without a fault of client {client.name}: {reason}",
            )

    def _has_current_report(self, client):
        """Return whether the leader may still believe a report of unreadable samples by `client`.

        It learns of a restored sample only from the reply to its next retry.
        """
        if (reported_at := self.history.unreadable_report_times.get(client.index)) is None:
            return False
        age_s = self.cluster.scheduler.now - max(reported_at, client.disturbed_until)
        return bool(client.unreadable_indices) or age_s < self.scenario.departure_timeout

    def _is_unavailable(self, index):
        return self.clients[index].has_failed_permanently or not self.history.roster[index]

    def _are_runs_finished(self):
        is_last_run = self.history.requested_run_count == len(self.scenario.runs)
        return is_last_run and self.history.run.is_finished and not self._needs_continuation()

    def _needs_continuation(self):
        run = self.history.run
        return run.continuation_count < self.scenario.continuation_count and not run.is_stopped

    def _is_result_delivered(self):
        """Return whether the final state is evaluated, and every connected client has the whole chain."""
        run = self.history.run
        if self.history.queue.owes_evaluation(run):
            return False
        return all(
            client.chains[run.run_id].get_link_count() == len(run.link_entries)
            for client in self.clients
            if client.process and self.history.roster.get(client.index) and not client.has_failed_permanently
        )

    def _have_replicas_applied_end(self):
        """A replica that has not applied a continuation is at an earlier end of the same run."""
        runs = [
            node.process and node.process.application.coordinator.state.run for node in self.cluster.members
        ]
        return all(
            run
            and run.run_id == self.history.run.run_id
            and (run.settings.training.epochs, run.settings.training.max_steps)
            == self.history.run.get_limits()
            and run.is_finished
            for run in runs
        )

    def _wait_until(self, condition):
        scheduler, added_timeouts_s = self.cluster.scheduler, self.history.added_timeouts_s
        deadline = scheduler.now + LIVENESS_TIMEOUT
        added_timeouts_s.clear()
        while not condition():
            if scheduler.now >= deadline + sum(added_timeouts_s.values()):
                status = self._status and (self._status.problem or self._status.leader)
                raise LivenessViolation(f"{condition.__name__} is false after {LIVENESS_TIMEOUT} s: {status}")
            scheduler.run_for(0.25)

    def _check_final_state(self):
        self.history.check_new_entries()
        run = self.history.run
        run.check_end()
        referenced_blobs = self.cluster.checker.get_referenced_blobs()
        for node in self.cluster.members:
            status = node.process.application.coordinator.get_status().run
            expected = run.reference.step_count, run.dropped_count
            require(
                (status.committed_steps, status.dropped_samples) == expected,
                f"P4: replica {node.replica_id} reports {status}, expected steps and drops {expected}",
            )
        for finished_run in self.history.runs.values():
            if finished_run.link_entries and finished_run.run_id not in self.history.queue.deleted_ids:
                digest = digest_values(*finished_run.reference.states[-1])
                require(digest in referenced_blobs, f"the final state of {finished_run.run_id} is released")


def run_seed(seed, is_tracing=False, is_paced=False, has_slow_loads=False, has_trials=False):
    """Raise on a violation. Return the finished `Simulation`."""
    scenario = add_operations(draw_scenario(seed), seed)
    scenario = replace(scenario, is_paced=is_paced, has_slow_loads=has_slow_loads, has_trials=has_trials)
    return run_scenario(seed, scenario, ClusterFaultInjector, is_tracing)


def force_trials():
    def choose_settings(training, *arguments):
        has_trial = training.trial and not training.early_stopping_metric
        return msgspec.structs.replace(choose_pipeline_settings(training, *arguments), trial=has_trial)

    return patch.object(epoch_opener, "choose_pipeline_settings", choose_settings)


def run_scenario(seed, scenario, injector_type, is_tracing=False):
    with (
        patch.object(draws, "BLOCK_SLOTS", scenario.block_slots),
        patch.object(sampler, "MAX_RETURN_FRACTION", scenario.max_return_fraction),
        patch.object(returns, "MAX_TOTAL_FRACTION", scenario.max_total_fraction),
        patch.object(returns, "MARGIN_DEVIATIONS", 0.0),  # Draws beyond the margin are then frequent.
        patch.object(wire, "MAX_PART_BYTES", 8),
        patch.object(validation_requests, "MAX_REPLY_ROWS", 2),
        patch.object(run_leader, "MIN_EVALUATION_INTERVAL_S", 1.0),
        patch.multiple(wire, MIN_PACED_CLIENTS=2, MIN_PACED_BYTES=0),
        patch.multiple(budget, MIN_LIMIT_BYTES=16, INITIAL_LIMIT_BYTES=16, INCREASE_BYTES=1),
        patch.object(pacing, "TICK_INTERVAL_S", 0.05),
        patch.object(uploads, "MAX_UNPACED_BYTES", 8),
        force_trials() if scenario.has_trials else nullcontext(),
    ):
        simulation = Simulation(seed, scenario, injector_type, is_tracing)
        simulation.run()
    return simulation
