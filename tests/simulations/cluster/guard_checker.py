"""The drop guard's rule, stated apart from the coordinator, for the losses that a ledger has committed."""

from collections import Counter

GUARDED_REASONS = ("no_contact", "no_progress", "sample_list_changed", "wrong_layout")
ALLOWED_UNREADABLE_SAMPLES = 5


class GuardChecker:
    def __init__(self, max_drop_fraction):
        self.max_sample_counts = Counter()
        self.accepted_missing_counts = {}
        self.accepted_unreadable_counts = {}
        self.missed_counts = Counter()
        """By client, the samples of this epoch that stay dropped after a guarded absence."""
        self.max_drop_fraction = max_drop_fraction

    def record_sample_counts(self, sample_counts):
        for client, count in sample_counts.items():
            self.max_sample_counts[client] = max(self.max_sample_counts[client], count)

    def close_epoch(self, departures, unreadable_counts):
        self.missed_counts.clear()
        for client in self.accepted_unreadable_counts.keys() - departures.keys():
            count = min(self.accepted_unreadable_counts[client], unreadable_counts[client])
            self.accepted_unreadable_counts[client] = count

    def find_violation(
        self, sample_counts, departures, unreadable_counts, max_sample_counts=None, used_counts=None
    ):
        """`sample_counts` has an epoch's members, and `departures` the clients that are not present in it.

        `used_counts` is None for an epoch that has not begun.
        """
        max_sample_counts, fraction = max_sample_counts or self.max_sample_counts, self.max_drop_fraction
        absent = {
            client
            for client, departure in departures.items()
            if departure.reason in GUARDED_REASONS and client in max_sample_counts
        }
        affected_count, lost_count = len(absent), sum(max_sample_counts[client] for client in absent)
        if used_counts is not None:
            missed_count = sum(count for client, count in self.missed_counts.items() if client not in absent)
            lost_count += max(missed_count - sum(used_counts[client] for client in absent), 0)
        for client in sample_counts.keys() - departures.keys():
            shortfall = (
                max_sample_counts[client]
                - sample_counts[client]
                - self.accepted_missing_counts.get(client, 0)
            )
            unreadable = unreadable_counts.get(client, 0) - self.accepted_unreadable_counts.get(client, 0)
            if unreadable > max(ALLOWED_UNREADABLE_SAMPLES, fraction * max_sample_counts[client]):
                return f"client {client} loses {unreadable} of {max_sample_counts[client]} samples"
            affected_count += shortfall > fraction * max_sample_counts[client]
            lost_count += max(shortfall, 0) + max(unreadable, 0)
        clients = absent | sample_counts.keys()
        if affected_count > max(1, fraction * len(clients)):
            return f"{affected_count} of {len(clients)} clients are affected"
        if lost_count > fraction * sum(max_sample_counts[client] for client in clients):
            return f"{lost_count} samples of {max_sample_counts} are lost"
        return None
