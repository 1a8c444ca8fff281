"""Faults of clients, connections and the processes inside a replica, and an operator's interventions.

`tests.simulations.consensus.faults.FaultInjector` supplies the replicas' machine and network faults.
"""

import math

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from tests.simulations.consensus.faults import FaultInjector

DEFECTS = ["hang", "exception", "wrong shape", "NaN gradient"]
TRANSIENT_DEFECTS = [*DEFECTS, "wrong layout"]
_FREQUENT_COMMANDS = (commands.SealWindow, commands.CommitWindow, commands.DrawBlock)


class ClusterFaultInjector(FaultInjector):
    def __init__(self, simulation):
        super().__init__(simulation.cluster)
        random = self._random
        self._simulation = simulation
        self._scenario = simulation.scenario
        self._scheduler = simulation.cluster.scheduler
        self._mean_interval = random.choice([1.0, 2.5, 6.0])
        self._faults += [
            self._wipe_majority_member,
            self._delay_local_stream,
            self._fail_trainer,
            self._cut_off_clients,
        ]
        faults = [
            self._crash_client,
            self._pause_client,
            self._stall_client,
            self._break_connection,
            self._silence_connection,
            self._delay_connections,
            self._announce_departure,
            self._add_defect,
            self._fill_client_disk,
            self._add_samples,
            self._remove_samples,
            self._interrupt_storage,
            self._scale_inputs,
            self._corrupt_samples,
            self._fail_permanently,
            self._pause_run,
            self._drop_client,
            self._stop_run,
            self._renew_certificate,
            self._change_settings,
        ]
        self._client_faults = random.sample(faults, random.randint(2, len(faults)))
        self._client_faults += [self._load_slowly] * 2 * self._scenario.has_slow_loads
        self._client_fault_interval = random.choice([0.4, 1.0, 2.5])
        self._reaction_probability = random.choice([0.0, 0.2, 0.6])
        self._schedule_client_fault()
        if random.random() < 0.4:
            self._scheduler.schedule(random.uniform(1, 5), self._fail_permanently)

    def handle_proposal(self, payload):
        """Concentrate faults around the rare entries: epoch openings and changes of membership."""
        is_reacting = self._is_active and self._random.random() < self._reaction_probability
        if is_reacting and not isinstance(commands.decode_record(payload).command, _FREQUENT_COMMANDS):
            inject = self._inject_client_fault if self._random.random() < 0.75 else self._inject_leader_fault
            self._scheduler.schedule(self._random.random() * self._random.choice([0.02, 0.3]), inject)

    def _schedule_client_fault(self):
        if self._is_active:
            delay = self._random.expovariate(1 / self._client_fault_interval)
            self._scheduler.schedule(delay, self._inject_client_fault)
            self._scheduler.schedule(delay, self._schedule_client_fault)

    def _inject_client_fault(self):
        client = self._random.choice(self._simulation.clients)
        if self._is_active and client.process and not client.has_failed_permanently:
            fault = self._random.choice(self._client_faults)
            duration = self._draw_duration()
            self._cluster.write_trace(f"client {client.name}", fault.__name__, f"for {duration:.3f}")
            self._simulation.coverage[f"faults: {fault.__name__[1:]}"] += 1
            fault(client, duration)

    def _draw_duration(self):
        scale = self._random.choice([0.3, 1.0, 2.0 * self._scenario.departure_timeout])
        return scale * self._random.random()

    def _inject_leader_fault(self):
        if self._is_active and (leader := self._cluster.get_leader()):
            fault = self._random.choice(self._faults)
            self._cluster.write_trace(f"replica {leader.replica_id}", fault.__name__)
            fault(leader)

    # Replicas

    def _wipe_majority_member(self, _):
        """Let a minority lag, then wipe one of the other followers and isolate the rest of the majority."""
        if (leader := self._cluster.get_leader()) is None:
            return
        followers = [node for node in self._cluster.nodes if node is not leader]
        wiped, *others = self._random.sample(followers, len(followers))
        lagging_ids = {node.replica_id for node in others[: len(followers) // 2]}
        current_ids = set(range(len(followers) + 1)) - lagging_ids
        network = self._cluster.network
        network.partition(current_ids, lagging_ids)

        def wipe_disk():
            if self._is_active and self._can_damage(wiped):
                self._cluster.write_trace(f"replica {wiped.replica_id}", "loses its disk")
                wiped.replace_disk()
                network.partition(current_ids - {wiped.replica_id}, lagging_ids | {wiped.replica_id})
                wiped.start()
            self._scheduler.schedule(self._random.uniform(0.5, 2.5), network.blocked_links.clear)

        self._scheduler.schedule(self._random.uniform(0.3, 1.2), wipe_disk)

    def _delay_local_stream(self, node):
        if node.process is None:
            return
        replica = node.process.application
        gateway = self._random.choice(replica.gateways)
        streams = [replica.trainer_requests, replica.trainer_replies, gateway.commands, gateway.events]
        if self._random.random() < 0.3:
            replica.consensus_outputs.hold_for(self._random.uniform(0, 4))
        else:
            self._random.choice(streams).hold_for(self._random.random())

    def _cut_off_clients(self, node):
        clients, duration = self._simulation.clients, self._draw_duration()
        for client in self._random.sample(clients, self._random.randint(1, len(clients))):
            client.mark_disturbed(duration + self._scenario.departure_timeout / 2)
            client.cut_link(node.replica_id)
            self._scheduler.schedule(duration, client.unreachable_replicas.discard, node.replica_id)

    def _fail_trainer(self, node):
        if node.process is not None:
            node.process.application.trainer.fails_next_window = True

    # Clients

    def _crash_client(self, client, duration):
        client.mark_disturbed(duration)
        client.kill(resets_connections=self._random.random() < 0.5)
        if (sample := self._random.random()) < 0.3:
            client.chains.clear()
            client.disk_number += 1
            client.saved_sample_counts.clear()
        elif sample < 0.6:
            for chain in client.chains.values():
                chain.truncate_randomly(self._random)
        self._scheduler.schedule(duration, client.start)

    def _pause_client(self, client, duration):
        client.mark_disturbed(duration)
        client.process.paused_until = max(client.process.paused_until, self._scheduler.now + duration)

    def _stall_client(self, client, duration):
        client.mark_disturbed(duration)
        client.process.stalled_until = max(client.process.stalled_until, self._scheduler.now + duration)

    def _load_slowly(self, client, duration):
        """A failover can lose a report, so the client may time out."""
        client.mark_disturbed(duration)
        load_count = self._random.randint(1, 4)
        client.process.run_event(client.process.load_datasets, (load_count, duration / load_count))

    def _choose_endpoints(self, client):
        """Return one end or both ends of the client's connection to the leader or to another replica."""
        node = self._cluster.get_leader() or self._random.choice(self._cluster.nodes)
        if (endpoint := client.process.endpoints.get(node.replica_id)) is None:
            return []
        return self._random.sample([endpoint, endpoint.remote], self._random.randint(1, 2))

    def _break_connection(self, client, _):
        """Reset the connection at one end or at both, and lose the messages in flight."""
        client.mark_disturbed()
        for endpoint in self._choose_endpoints(client):
            endpoint.is_discarding = endpoint.remote.is_discarding = True
            endpoint.close()

    def _silence_connection(self, client, _):
        client.mark_disturbed()
        client.silenced_at = self._scheduler.now
        for endpoint in self._choose_endpoints(client):
            endpoint.is_discarding = True

    def _delay_connections(self, client, duration):
        client.mark_disturbed(min(duration, 1.0))
        for endpoint in self._choose_endpoints(client):
            endpoint.outgoing.hold_for(duration)

    def _announce_departure(self, client, duration):
        def handle_left():
            client.mark_disturbed(duration)
            self._scheduler.schedule(duration, client.start)

        client.mark_disturbed()
        client.process.on_left = handle_left
        client.process.run_event(client.process.protocol.announce_departure, ())

    def _add_defect(self, client, duration):
        def remove_defect():
            if not client.has_failed_permanently:
                client.defect = None

        client.mark_disturbed(duration)
        client.defect = self._random.choice(TRANSIENT_DEFECTS)
        self._scheduler.schedule(duration, remove_defect)

    def _fill_client_disk(self, client, duration):
        client.mark_disturbed(duration)
        client.is_disk_full = True
        self._scheduler.schedule(duration, setattr, client, "is_disk_full", False)

    def _add_samples(self, client, _):
        client.sample_count += 1

    def _remove_samples(self, client, _):
        if client.index in self._scenario.failing_clients:
            client.sample_count //= 2

    def _interrupt_storage(self, client, duration):
        """A burst of unreadable samples that is shorter than the timeout, so it must drop none."""
        # An operator who accepts a client's unreadable samples accepts those of an outage too.
        if not client.has_had_outage and client.index not in dict(self._scenario.unreadable_samples):
            client.has_outage = client.has_had_outage = True
            duration = min(duration, self._scenario.departure_timeout / 2)
            self._scheduler.schedule(duration, setattr, client, "has_outage", False)

    def _scale_inputs(self, client, _):
        client.input_magnitude = 1e6

    def _corrupt_samples(self, *_):
        for client, index in self._scenario.unreadable_samples:
            self._simulation.clients[client].unreadable_indices.add(index)

    def _fail_permanently(self, *_):
        if not self._scenario.failing_clients:
            return
        client = self._simulation.clients[self._random.choice(self._scenario.failing_clients)]
        client.has_failed_permanently = True
        client.mark_disturbed(math.inf)
        client.defect = self._random.choice([*DEFECTS, None, None])
        self._cluster.write_trace(f"client {client.name} fails permanently:", client.defect or "exit")
        if client.defect is None and client.process:
            if self._random.random() < 0.5:
                self._announce_departure(client, 0.0)
            else:
                client.kill(resets_connections=self._random.random() < 0.5)

    # The operator

    def _pause_run(self, _, duration):
        operator = self._simulation.operator
        operator.submit_request(api.PauseRun(self._random.choice([None, self._random.randrange(20)])))
        self._scheduler.schedule(min(duration, 2.0), operator.submit_request, api.ResumeRun())

    def _drop_client(self, client, duration):
        operator = self._simulation.operator
        if client.index in self._simulation.history.roster:
            request = self._random.choice([api.DropClients([client.name]), api.RevokeClient(client.name)])
            if isinstance(request, api.RevokeClient):
                client.mark_disturbed(math.inf)  # A replica that lags refuses it also after its registration.
            operator.submit_request(request)
            if self._random.random() < 0.7:
                self._scheduler.schedule(duration, self._simulation.register_client, client)

    def _renew_certificate(self, client, duration):
        def install_certificate():
            client.certificate = certificate
            if client.process:
                self._crash_client(client, 0.0)

        if (
            client.index in self._simulation.history.roster
            and client.certificate == client.newest_certificate
        ):
            client.newest_certificate = certificate = client.name, client.certificate[1] + 1
            self._simulation.operator.submit_request(
                api.RegisterClients([client.certificate, certificate]),  # A revocation may precede it.
                lambda _: self._scheduler.schedule(duration, install_certificate),
            )

    def _change_settings(self, *_):
        values = {
            "departure_timeout_s": self._scenario.departure_timeout * self._random.choice([1, 2]),
            "max_drop_fraction": self._random.choice([0.05, 0.35, 1.0]),
        }
        self._simulation.operator.submit_request(api.ChangeSettings(values))

    def _stop_run(self, *_):
        if self._random.random() < 0.1:
            self._simulation.operator.submit_request(api.StopRun())
