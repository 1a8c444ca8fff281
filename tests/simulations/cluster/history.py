"""Records what clients send and receive, and checks it and the committed log as the simulation runs."""

import copy
import hashlib
import math
from collections import defaultdict

from gpsl.consensus.log_segments import scan_log
from gpsl.ledger import commands
from gpsl.ledger.chain import decode_links, get_block_start
from gpsl.ledger.commands import Allocation
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.protocol.chain_messages import ConsistencyProof, ProvenLinks
from gpsl.protocol.stored_rows import RowProgress
from gpsl.replica.coordinator.membership.timeouts import get_departure_limit_s
from gpsl.storage.blobs import BlobError, load_blob
from tests.simulations.cluster import model
from tests.simulations.cluster.client_replies import ClientReplies
from tests.simulations.cluster.queue_checker import QueueChecker
from tests.simulations.cluster.run_checker import TIMEOUT_REASONS, RunChecker, digest_values, require


class _SyncedFiles:
    """The part of a simulated disk that is certain to survive a power loss."""

    def __init__(self, file_system):
        self._directories = file_system._synced_directories

    def list_directory(self, path):
        return list(self._directories[path])

    def read(self, path, max_bytes=None):
        directory, _, name = path.rpartition("/")
        if name not in self._directories[directory]:
            raise FileNotFoundError(path)
        return self._directories[directory][name].synced_content[:max_bytes]

    def has_blob(self, digest):
        try:
            load_blob(self, digest)
        except BlobError:
            return False
        return True


class History:
    def __init__(self, simulation):
        self.runs = {}
        self.requested_run_count = 0
        self.queue = QueueChecker(self.runs, simulation.scenario)
        self.roster = {}
        self.added_timeouts_s = {}
        """The waits for permanently failed clients that a raised timeout or a continuation has added.
        The key admits two for each client and epoch, so a loop of departures cannot extend a deadline."""
        self.unreadable_report_times = {}
        """When each client has last sent `UnreadableSamples`."""
        self._last_training_run = None
        self._simulation = simulation
        self._cluster = simulation.cluster
        self._coverage = simulation.coverage
        self.replies = defaultdict(ClientReplies)
        self._checked_count = 0
        self._durable_indices = set()
        self._request_ids = set()

    @property
    def run(self):
        """The checker of the latest run, or None."""
        return next(reversed(self.runs.values()), None)

    def observe_connection(self, client, endpoint):
        run_id = link_count = joined_run_id = weights = None
        window_weights, row_requests = {}, {}

        def check_gateway_message(message):
            nonlocal run_id, link_count, weights
            if isinstance(message, wire.ForwardRequest | wire.RowRequest) and run_id in self.runs:
                require(not self.runs[run_id].is_evaluation, "an evaluation requests training rows")
            match message:
                case wire.Announcement():
                    run_id, link_count, weights = message.run_id, None, None
                    window_weights.clear()
                case wire.ChainUpdate():
                    require(link_count in (None, message.first_index), f"P3: client {client} gets a gap")
                    for index, link in enumerate(decode_links(message.links), message.first_index):
                        self._check_link(run_id, index, link)
                        link_count = index + 1
                case ConsistencyProof():
                    self._coverage["consistency proofs"] += 1
                    link_count = get_block_start(message.block_count)
                    self._get_committed_run(run_id, link_count - 1)
                case ProvenLinks():
                    self._coverage[f"messages with links: {type(message).__name__}"] += bool(message.links)
                    for index, link in enumerate(decode_links(message.links), message.first_index):
                        self._check_link(run_id, index, link)
                case wire.ForwardRequest():
                    require(message.weights != weights, f"client {client} gets unchanged weights again")
                    self._coverage["requests without weights"] += not message.weights
                    weights = message.weights or weights
                    key = message.spec.window, message.spec.weights_digest
                    window_weights[key] = message.weights or window_weights.get(key, weights)
                    self._check_weights(run_id, message.spec.weights_version, window_weights[key])
                    self.replies[run_id].record_request(client, message)
                case wire.RowRequest():
                    row_requests[message.request_id] = message
                    if message.weights:
                        self._check_weights(run_id, message.weights_version, message.weights)
                case wire.GradientRows() | wire.BackwardRequest():
                    self.replies[run_id].record_request(client, message)
                case RowProgress():
                    self.runs[run_id].check_progress(client, message)
                case wire.UploadGrant():
                    self._coverage["granted parts"] += 1
                case wire.Departed():
                    self._check_departure_confirmation(run_id, client, message, finish_counts_at_leave)
                case wire.ValidationRequest():
                    step = message.split_context.step
                    self.replies[run_id].validation_steps[client, message.evaluation_id] = step
                    self._check_weights(run_id, message.weights_version, message.weights)

        def record_client_message(message):
            nonlocal joined_run_id
            if isinstance(message, wire.Join):
                joined_run_id = message.run_id
            elif isinstance(message, wire.RowPart):
                self.replies[joined_run_id].record_row_part(row_requests[message.request_id], message)
            elif isinstance(message, wire.UnreadableSamples):
                self.unreadable_report_times[client] = self._cluster.scheduler.now
            self._coverage["cancelled uploads"] += isinstance(message, wire.CancelUploads)
            self.replies[joined_run_id].record_reply(client, message)

        def receive_client_message(message):
            if isinstance(message, wire.BackwardReply):
                self.replies[receiving_run_ids[-1]].check_received_gradient(client, message.request_key)
            elif isinstance(message, wire.SumKey):
                self.replies[receiving_run_ids[-1]].check_unmasked_sum(message.training_pass, message.window)
            elif isinstance(message, wire.Join):
                receiving_run_ids.append(message.run_id)
            elif isinstance(message, wire.Leave) and receiving_run_ids:
                self.check_new_entries()
                run = self.runs[receiving_run_ids[-1]]
                finish_counts_at_leave.setdefault(run.run_id, run.previous_finish_count)

        receiving_run_ids, finish_counts_at_leave = [], {}
        endpoint.remote.on_receive = receive_client_message
        endpoint.on_send, endpoint.remote.on_send = record_client_message, check_gateway_message

    def check_new_entries(self):
        entries = self._cluster.checker.committed_entries
        while self._checked_count < len(entries):
            entry = entries[self._checked_count]
            self._checked_count += 1
            if entry.payload:
                self._check_record(commands.decode_record(entry.payload), entry)

    def check_confirmation(self, request, previous_index):
        """Check a confirmed operator's `request` that was first sent after entry `previous_index`."""
        self.check_new_entries()
        entries = self._cluster.checker.committed_entries[previous_index:]
        new_commands = [commands.decode_record(entry.payload).command for entry in entries if entry.payload]
        match request:
            case api.StartRun():
                is_committed = request.run_id in (*self.runs, *self.queue.starts, *self.queue.deleted_ids)
            case api.DeleteRun():
                is_committed = request.run_id in self.queue.deleted_ids
            case api.PauseRun():
                is_committed = any(
                    isinstance(c, commands.PauseRun) and c.step is not None for c in new_commands
                )
            case api.ResumeRun():
                is_committed = commands.PauseRun(None, request_id=request.request_id) in new_commands
            case api.RegisterClients():
                command = commands.RegisterClients(request.certificates, request_id=request.request_id)
                is_committed = command in new_commands
            case api.RevokeClient():
                command = commands.RevokeClient(int(request.name), True, request_id=request.request_id)
                is_committed = command in new_commands
            case api.DropClients():
                clients = set(map(int, request.names))
                is_committed = any(clients <= run.ever_departed_clients for run in self.runs.values())
            case api.AcceptLoss():
                loss = request.loss
                is_committed = any(
                    set(map(int, loss.absent_clients)) <= run.ever_departed_clients
                    for run in self.runs.values()
                ) and (
                    any(isinstance(c, commands.AcceptLoss) for c in new_commands)
                    or not (loss.missing_sample_counts or loss.unreadable_clients)
                )
            case api.AcceptInputs():
                is_committed = commands.AcceptInputs(list(map(int, request.names))) in new_commands
            case api.AcceptBuild():
                is_committed = any(getattr(c, "build", None) == request.build for c in new_commands)
            case api.ContinueRun():
                is_committed = self.run.continuation_count > int(request.request_id.split(b":")[-1])
            case api.ChangeSettings():
                start_count = sum(isinstance(c, commands.StartRun | commands.ReopenRun) for c in new_commands)
                runs = list(self.runs.values())[-1 - start_count :]  # Current during the request.
                if self._last_training_run and any(run.is_evaluation and run.is_finished for run in runs):
                    runs.append(self._last_training_run)  # It is suspended, and gets the settings.
                is_committed = any(
                    commands.ChangeSettings(request.values, is_suspended, request_id=request.request_id)
                    in new_commands
                    for is_suspended in (False, True)
                ) or any(
                    all(getattr(run.cluster_settings, key) == value for key, value in request.values.items())
                    for run in runs
                )
            case api.StopRun():
                is_committed = any(run.is_finished for run in self.runs.values())
        require(is_committed, f"{request} is confirmed before its commit")
        if isinstance(request, api.IdentifiedRequest):
            require(request.request_id in self._request_ids, f"a repetition of {request} could act again")

    def _check_record(self, record, entry):
        command = record.command
        self._coverage[f"entries: {type(command).__name__}"] += 1
        if request_id := getattr(command, "request_id", b""):
            require(request_id not in self._request_ids, f"the request of {command} takes effect twice")
            self._request_ids.add(request_id)
        if self._cluster.is_tracing:
            self._cluster.write_trace(f"entry {entry.index}, term {entry.term}:", _describe_command(command))
        self.queue.check_entry(command, entry)
        match command:
            case commands.RecordRequest() | commands.RecordExpiry() | commands.RecordPolicy():
                pass
            case commands.DeleteSampleResults():
                pass
            case commands.RegisterClients():
                for name, _ in command.certificates:
                    self.roster[int(name)] = True
                    for run in self.runs.values():  # A suspended one may be reopened.
                        run.barred_clients.discard(int(name))
            case commands.RevokeCertificates():
                serial = self._simulation.clients[command.client].certificate[1]
                require(max(command.serials) < serial, f"{command} revokes serial {serial} or a later one")
            case commands.RevokeClient():
                self.roster[command.client] = False
            case commands.StartRun():
                replies, scenario = self.replies[command.run_id], self._simulation.scenario
                run = RunChecker(command, replies, self.roster, scenario, self._coverage)
                if command.predecessor:
                    run.check_predecessor(self.run)
                    run.continuation_count = self.run.continuation_count
                if self.run:
                    self._check_replaced_run(command.settings.is_evaluation)
                    run.earlier_max_sample_counts = self.run.get_known_counts()
                    self._coverage["second runs"] += 1
                self.runs[command.run_id] = run
                if not command.settings.is_evaluation:
                    self._last_training_run = run
                self.requested_run_count += command.predecessor is None
            case commands.ReopenRun():
                self._check_replaced_run(may_reopen=False)
                self.runs[command.run_id] = self.runs.pop(command.run_id)
            case commands.ChangeSettings(is_for_suspended_run=True):
                require(self.run.is_finished, f"{command} skips an evaluation in progress")
                require(self.run is not self._last_training_run, f"{command} has no suspended run")
                self._last_training_run.check_command(command, entry)
            case commands.ChangeSettings():
                require(
                    not (self.run.is_evaluation and self.run.is_stopped),
                    f"{command} changes an evaluation that has ended, and not the suspended run",
                )
                self.run.check_command(command, entry)
            case _:
                self.run.check_command(command, entry)
        for departure in command.departures if isinstance(command, commands.DepartClients) else ():
            if departure.reason in TIMEOUT_REASONS:
                self._check_timeout(departure, record.time)
        if isinstance(command, commands.DepartClients):
            self._record_added_timeout(command.departures[0])  # The timeouts of one entry ran concurrently.
        if isinstance(command, commands.DiscardSealedWindows):
            require(
                record.operator or not all(self.roster.values()),
                f"P2: neither an operator nor a revocation has ordered {command}",
            )

    def _check_replaced_run(self, may_reopen):
        """The check closes the epoch, which a reopened run continues."""
        shared_objects = self.replies[self.run.run_id], self._simulation.scenario, self._coverage
        memo = {id(value): value for value in (*shared_objects, self.roster)}
        (copy.deepcopy(self.run, memo) if may_reopen else self.run).check_end()

    def _record_added_timeout(self, departure):
        run, client = self.run, self._simulation.clients[departure.client]
        if departure.reason in TIMEOUT_REASONS and client.has_failed_permanently:
            added_s = get_departure_limit_s(run.cluster_settings.departure_timeout_s)
            if not run.continuation_count:
                added_s -= get_departure_limit_s(self._simulation.scenario.departure_timeout)
            key = run.run_id, run.epoch and run.epoch.index, client.index, departure.may_return
            self.added_timeouts_s[key] = added_s

    def _check_timeout(self, departure, time):
        client = self._simulation.clients[departure.client]
        require(
            client.disturbed_until > time - self._simulation.scenario.departure_timeout,
            f"{departure} at time {time:.3f}, but its last fault ended at {client.disturbed_until:.3f}",
        )

    def _check_departure_confirmation(self, run_id, client, message, finish_counts_at_leave):
        """A finished run records no departure, and may continue while the confirmation is in transit."""
        self.check_new_entries()
        run = self.runs[run_id]
        was_finished = run.previous_finish_count > finish_counts_at_leave.get(run_id, math.inf)
        require(
            run.is_finished or was_finished or client in run.ever_departed_clients,
            f"P4: client {client} is told {message}, but the ledger has no departure",
        )

    def _get_committed_run(self, run_id, version):
        """Return the run's checker, if `version` has committed and is durable on a majority."""
        self.check_new_entries()
        run = self.runs[run_id]
        require(version < len(run.link_entries), f"P3: version {version} is released before its commit")
        entry = run.link_entries[version]
        if entry.index not in self._durable_indices:
            self._durable_indices.add(entry.index)
            self._check_durability(entry)
        return run

    def _check_link(self, run_id, index, link):
        run = self._get_committed_run(run_id, index)
        expected = (
            run.link_steps[index],
            digest_values(run.reference.states[index][0]),
            hashlib.sha256(run.link_entries[index].payload).digest(),
        )
        require(
            (link.completed_steps, link.weights_digest, link.entry_digest) == expected,
            f"P3: link {index} differs from the committed entry",
        )

    def _check_weights(self, run_id, version, weights):
        self.check_new_entries()
        is_published = version == 0 and run_id in self.runs and self.runs[run_id].has_published_weights
        run = self.runs[run_id] if is_published else self._get_committed_run(run_id, version)
        require(
            model.decode_values(weights) == run.reference.states[version][:1],
            f"P3: the weights sent as version {version} are not the committed ones",
        )

    def _check_durability(self, entry):
        """A replica whose disk a fault has damaged may have held the entry, so it counts."""
        later_entries = self._cluster.checker.committed_entries[entry.index :]
        blobs = set(entry.added_blobs).difference(*(later.released_blobs for later in later_entries))
        replicas = next(
            r for index, r in reversed(self._cluster.checker.replica_sets) if index <= entry.index
        )
        # Once the joint set has committed, the leader's log may end with the new voters alone.
        voter_ids = replicas.target_ids if replicas.phase == "joint" else replicas.voter_ids
        holder_ids = []
        for node in self._cluster.nodes:
            files = _SyncedFiles(node.file_system)
            stored_entry, _ = next(scan_log(files, entry.index, None), (None, None))
            if (stored_entry == entry and all(map(files.has_blob, blobs))) or node.is_damaged():
                holder_ids.append(node.replica_id)
            if 2 * len({*holder_ids} & {*voter_ids}) > len(voter_ids):
                return
        require(False, f"P1, P3: entry {entry.index} is released, but durable on replicas {holder_ids}")


def _describe_command(command):
    def format_value(value):
        if isinstance(value, bytes):
            return value[:8].hex()
        if isinstance(value, list) and any(isinstance(item, Allocation) for item in value):
            return [
                allocation and (allocation.sample_count, allocation.head_count, allocation.excluded)
                for allocation in value
            ]
        return value

    fields = [name for name in command.__struct_fields__ if not name.endswith("digest")]
    values = ", ".join(f"{name}={format_value(getattr(command, name))}" for name in fields)
    return f"{type(command).__name__}({values})"
