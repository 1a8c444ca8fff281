"""The real `ClientProtocol`, with the logic of `gpsl.client.connection.runner` on simulated time."""

import errno
import heapq
import itertools
from collections import defaultdict
from functools import partial

from msgspec.structs import replace

from gpsl.client.connection.protocol import ClientProtocol
from gpsl.client.policy import PolicyError
from gpsl.protocol import client_messages as wire
from gpsl.protocol.masking import GradientMasker
from gpsl.training_hours import TrainingHours
from gpsl.transport.silence import SilenceTimer
from gpsl.transport.tls import Identity
from tests.ledger.chains import MemorySegments
from tests.simulations.cluster.keys import HashKeyAgreement
from tests.simulations.cluster.worker import HashWorker

MAX_JOB_DELAY = 0.01
HANG_POLL_INTERVAL = 0.2
REDIAL_DELAY = 0.1


class Client:
    """A client's machine: its dataset, its disk, and the process that runs on it, if any."""

    def __init__(self, simulation, index):
        self.simulation = simulation
        self.index = index
        self.name = str(index)
        self.certificate = self.newest_certificate = (self.name, 1)
        self.sample_count = simulation.scenario.sample_counts[index]
        self.training_hours = dict(enumerate(simulation.scenario.client_hours)).get(index, "")
        self.allows_row_storage = True
        """Each process reads it when it starts."""
        self.unreadable_indices = set()
        self.saved_sample_counts = set()
        self.chains = defaultdict(lambda: MemorySegments(self.check_writable))
        self.uploads = defaultdict(dict)
        """By run and disk, then by epoch and rank: whether the sample was readable in each upload."""
        self.is_disk_full = False
        self.disk_number = 0
        self.has_outage = self.has_had_outage = False
        self.input_magnitude = 1.0
        self.defect = None
        self.process_ids = itertools.count()
        self.has_failed_permanently = False
        self.silenced_at = float("-inf")
        self.disturbed_until = 0.0
        """The end of the last fault that can have kept this client from answering."""
        self.process = None
        self.unreachable_replicas = set()
        self.replicas = simulation.cluster.replicas

    def update_replicas(self, replicas):
        if replicas and replicas.supersedes(self.replicas):
            changed_ids = sorted(replicas.addresses.keys() ^ self.replicas.addresses.keys())
            self.replicas = replicas
            for replica in changed_ids if self.process else ():
                self.process.schedule(0.0, self.process.reconnect, replica)

    def start(self):
        if self.process is None and not self.has_failed_permanently:
            self.mark_disturbed()
            self.process = ClientProcess(self)

    def kill(self, resets_connections):
        if process := self.process:
            self.process = None
            for endpoint in process.endpoints.values() if resets_connections else ():
                endpoint.send_reset()

    def mark_disturbed(self, duration=0.0):
        self.disturbed_until = max(self.disturbed_until, self.simulation.cluster.scheduler.now + duration)

    def cut_link(self, replica):
        """Lose everything between this client and `replica`, while it is in `unreachable_replicas`."""
        self.unreachable_replicas.add(replica)
        if self.process and (endpoint := self.process.endpoints.get(replica)):
            endpoint.is_discarding = endpoint.remote.is_discarding = True

    def check_writable(self):
        if self.is_disk_full:
            raise OSError(errno.ENOSPC, "No space left on device")


class LoaderThread:
    """Owns the connections of load reports, and runs while the client's event loop is blocked."""

    def __init__(self, scheduler):
        self.schedule = scheduler.schedule

    def run_event(self, callback, arguments):
        callback(*arguments)


class ClientProcess:
    """Implements `gpsl.client.connection.protocol.ClientEnvironment`."""

    def __init__(self, client):
        self._identity = Identity("client", *client.certificate)
        masker = GradientMasker(HashKeyAgreement(client, process_id := next(client.process_ids)))
        self._packages = client.simulation.scenario.open_package_store(client)
        self.protocol = ClientProtocol(client.name, self, masker, process_id, packages=self._packages)
        self._allows_row_storage = client.allows_row_storage
        self.endpoints = {}
        self.paused_until = self.stalled_until = 0.0
        self.on_left = None
        self._client = client
        self._simulation = simulation = client.simulation
        self._cluster = simulation.cluster
        self._scheduler = simulation.cluster.scheduler
        self._random = simulation.cluster.random.random
        self._heartbeat_interval = wire.get_heartbeat_interval_s(simulation.scenario.departure_timeout)
        self._silence, self._receive_times = {}, {}
        self._loader = LoaderThread(self._scheduler)
        self._jobs = []
        self._job_numbers = itertools.count()
        self._paused_events = []
        for replica in client.replicas.addresses:
            self._schedule_connection(replica)
        self.schedule(self._random() * self._heartbeat_interval, self._handle_heartbeat_timer)

    def schedule(self, delay, callback, *arguments):
        self._scheduler.schedule_at(self._scheduler.now + delay, self.run_event, callback, arguments)

    def run_event(self, callback, arguments):
        if self._client.process is not self:
            return
        if self._paused_events or self._scheduler.now < self.paused_until:
            if not self._paused_events:
                self._scheduler.schedule_at(self.paused_until, self._resume)
            self._paused_events.append((callback, arguments))
        else:
            callback(*arguments)

    def send(self, replica, message):
        if endpoint := self.endpoints.get(replica):
            endpoint.send(message)

    def get_silence_s(self, replica):
        return self._scheduler.now - self._receive_times.get(replica, 0.0)

    def get_time(self):
        return self._scheduler.now

    def was_recently_blocked(self):
        return bool(self._jobs)

    def reconnect(self, replica):
        if endpoint := self.endpoints.get(replica):
            endpoint.abort()
        self.schedule(REDIAL_DELAY, self._open_connection, replica)

    def schedule_job(self, priority, job):
        if not self._jobs:
            self.schedule(self._random() * MAX_JOB_DELAY, self._run_job)
        heapq.heappush(self._jobs, (priority, next(self._job_numbers), job))

    def get_task_files(self):
        return {}

    def open_worker(self, announcement):
        self._client.check_writable()
        if self._packages:
            self._packages.read_signed_archive(announcement.settings)
        return HashWorker(self._client, announcement)

    def report_failure(self, error):
        if isinstance(error, PolicyError):
            self._client.mark_disturbed()
        self._cluster.write_trace(f"client {self._client.name}", repr(error))

    def load_datasets(self, load_count, duration):
        """Block the process for `load_count` loads of `duration`, and report each like `LoadReporter`."""
        now = self._scheduler.now
        self._client.mark_disturbed(load_count * duration)  # A pause may have postponed the first load.
        self.paused_until = max(self.paused_until, now + load_count * duration)
        for number in range(1, load_count + 1):
            self._scheduler.schedule_at(now + number * duration, self._report_load, duration)

    def _report_load(self, duration):
        for node in self._cluster.nodes if self._client.process is self else ():
            if node.process and node.replica_id not in self._client.unreachable_replicas:
                max_delay = self._simulation.scenario.max_client_delay
                endpoint = node.process.application.open_connection(self._identity, self._loader, max_delay)
                endpoint.on_message = partial(self._send_load_report, endpoint, duration)
                endpoint.send(wire.HELLO)
                self._loader.schedule(self._heartbeat_interval, endpoint.abort)

    def _send_load_report(self, endpoint, duration, message):
        if isinstance(message, wire.Announcement):
            self._simulation.coverage["load reports"] += 1
            endpoint.send(wire.DatasetLoaded(duration))
            endpoint.close()

    def _resume(self):
        events, self._paused_events = self._paused_events, []
        for event in events:
            self.run_event(*event)

    def _run_job(self):
        if self._scheduler.now >= self.stalled_until:
            try:
                next(self._jobs[0][2])
            except StopIteration:
                heapq.heappop(self._jobs)
        if self._jobs:
            is_blocked = self._client.defect == "hang" or self._scheduler.now < self.stalled_until
            self.schedule(HANG_POLL_INTERVAL if is_blocked else self._random() * MAX_JOB_DELAY, self._run_job)

    def _schedule_connection(self, replica):
        self.schedule((1 + self._random()) / 2 * self._heartbeat_interval, self._open_connection, replica)

    def _open_connection(self, replica):
        if replica in self.endpoints or replica not in self._client.replicas.addresses:
            return
        process = self._cluster.nodes[replica].process if replica < len(self._cluster.nodes) else None
        if process is None or replica in self._client.unreachable_replicas:
            self._schedule_connection(replica)
            return
        max_delay = self._simulation.scenario.max_client_delay
        self.endpoints[replica] = endpoint = process.application.open_connection(
            self._identity, self, max_delay
        )
        self._silence[replica] = SilenceTimer()
        self._simulation.history.observe_connection(self._client.index, endpoint)
        endpoint.on_message = partial(self._handle_message, replica)
        endpoint.on_close = partial(self._handle_close, replica)
        hello = replace(wire.HELLO, allows_row_storage=self._allows_row_storage)
        if (hours := self._client.training_hours) or not self._allows_row_storage:
            hello = replace(hello, task_digest="", training_hours=hours, time_zone="UTC" if hours else "")
        self.protocol.handle_connected(replica, hello)

    def _handle_message(self, replica, message):
        self._receive_times[replica] = self._scheduler.now
        if isinstance(message, wire.Admission):
            self._client.update_replicas(message.replicas)
        elif isinstance(message, wire.Announcement):
            self._apply_hours()
            self._heartbeat_interval = wire.get_heartbeat_interval_s(
                message.settings.cluster.departure_timeout_s
            )
        elif isinstance(message, wire.HeartbeatInterval):
            self._heartbeat_interval = message.interval_s
        self.protocol.handle_message(replica, message)
        if self.protocol.has_left:
            self._client.kill(resets_connections=True)
            self.on_left()

    def _handle_close(self, replica):
        del self.endpoints[replica]
        self.protocol.handle_disconnected(replica)
        self._schedule_connection(replica)

    def _apply_hours(self):
        if hours := self._client.training_hours:
            self.protocol.set_availability(
                not TrainingHours(hours, "UTC").find_next_start(self._scheduler.now)
            )

    def _handle_heartbeat_timer(self):
        self._apply_hours()
        self.schedule(self._heartbeat_interval, self._handle_heartbeat_timer)
        for replica, endpoint in self.endpoints.items():
            if self._silence[replica].update_counter(endpoint.received_bytes) >= wire.SILENT_HEARTBEAT_LIMIT:
                endpoint.abort()
            endpoint.send(wire.Heartbeat())
        self.protocol.handle_heartbeat_timer()
