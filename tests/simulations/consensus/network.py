"""Messages between simulated replicas: delayed, lost, duplicated, reordered or partitioned."""

from collections import Counter

MAX_DATA_MESSAGES_IN_FLIGHT = 12


class SimulatedNetwork:
    def __init__(self, scheduler, random, nodes):
        self._scheduler = scheduler
        self._random = random
        self._nodes = nodes
        self.max_delay = 0.01
        self.fault_probability = 0.0
        """Of each of: a loss, a duplicate, and a long delay that lets later messages pass."""
        self.blocked_links = set()
        """Pairs of sender and receiver."""
        self.accepts_message = lambda sender_id, receiver_id, message: True
        self._arrival_times = {}
        self._data_counts = Counter()

    def partition(self, *groups):
        """Block all links except those inside one of `groups`."""
        replica_ids = range(len(self._nodes))
        self.blocked_links = {
            (sender_id, receiver_id)
            for sender_id in replica_ids
            for receiver_id in replica_ids
            if not any(sender_id in group and receiver_id in group for group in groups)
        }

    def clear_faults(self):
        self.blocked_links = set()
        self.fault_probability = 0.0
        self.accepts_message = lambda sender_id, receiver_id, message: True

    def can_send_data(self, sender_id, receiver_id):
        process = self._nodes[receiver_id].process if receiver_id < len(self._nodes) else None
        if process and process.replica and process.replica.log.blobs.is_backlogged:
            return False
        return self._data_counts[sender_id, receiver_id] < MAX_DATA_MESSAGES_IN_FLIGHT

    def send_message(self, sender_id, receiver_id, message, is_data):
        link = sender_id, receiver_id
        if receiver_id >= len(self._nodes):
            return  # An added replica has no bundle yet.
        if link in self.blocked_links or not self.accepts_message(sender_id, receiver_id, message):
            return
        sample = self._random.random()
        if sample < 3 * self.fault_probability:
            if sample >= self.fault_probability:
                delay = self._random.expovariate(1.0) * self._random.choice([0.05, 0.5, 3.0])
                self._scheduler.schedule(delay, self._nodes[receiver_id].receive_message, sender_id, message)
            if sample < 2 * self.fault_probability:
                return
        arrival_time = self._scheduler.now + self._random.random() * self.max_delay
        arrival_time = max(arrival_time, self._arrival_times.get((link, is_data), 0.0))
        self._arrival_times[link, is_data] = arrival_time
        if is_data:
            self._data_counts[link] += 1
            self._scheduler.schedule_at(arrival_time, self._deliver_data, sender_id, receiver_id, message)
        else:
            self._scheduler.schedule_at(
                arrival_time, self._nodes[receiver_id].receive_message, sender_id, message
            )

    def _deliver_data(self, sender_id, receiver_id, message):
        was_full = not self.can_send_data(sender_id, receiver_id)
        self._data_counts[sender_id, receiver_id] -= 1
        self._nodes[receiver_id].receive_message(sender_id, message)
        if was_full:
            self._nodes[sender_id].advance_replica()
