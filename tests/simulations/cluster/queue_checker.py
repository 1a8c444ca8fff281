"""Checks the queue, the deletions, the per-sample results and the blob references of each committed entry."""

import hashlib
from collections import Counter

from gpsl.ledger import commands
from tests.simulations.cluster import model
from tests.simulations.cluster.run_checker import require


class QueueChecker:
    def __init__(self, runs, scenario):
        """`runs` maps the id of each run that has started to its `RunChecker`."""
        self.starts = {}
        """The queue, by run id."""
        self.deleted_ids = set()
        self.reference_counts = Counter()
        self._predecessor_ids = {}
        self._memory_only_clients = set()
        self._runs = runs
        self._scenario = scenario

    def owes_evaluation(self, run):
        is_validated = self._scenario.has_validation and run.epoch and run.run_id not in self.deleted_ids
        is_cancelled = run.is_evaluation and run.is_stopped
        return is_validated and not is_cancelled and run.evaluated_step != run.reference.step_count

    def check_entry(self, command, entry):
        self.reference_counts.update(entry.added_blobs)
        self.reference_counts.subtract(entry.released_blobs)
        for digest in entry.released_blobs:
            require(self.reference_counts[digest] >= 0, f"{command} releases a blob without a reference")
        match command:
            case commands.QueueRun(start=start):
                known_ids = *self.starts, *self._runs, *self.deleted_ids
                require(start.run_id not in known_ids, f"{start.run_id} is queued twice")
                self.starts[start.run_id] = start
            case commands.StartRun():
                self._check_start(command)
            case commands.ReopenRun(run_id=run_id):
                require(not self.starts, f"{run_id} overtakes the queue")
                require(run_id not in self.deleted_ids, f"{run_id} is reopened after its deletion")
            case commands.RecordEvaluation():
                self._check_sample_results(command, entry)
            case commands.RecordPolicy(client=client) if command.policy.allows_row_storage:
                self._memory_only_clients.discard(client)
            case commands.RecordPolicy(client=client):
                self._memory_only_clients.add(client)
            case commands.DeleteRun(run_id=run_id):
                require(run_id not in self.deleted_ids, f"{run_id} is deleted twice")
                is_current = run_id == next(reversed(self._runs))
                require(not is_current or self._runs[run_id].is_finished, f"{run_id} is deleted too early")
                self.starts.pop(run_id, None)
                self.deleted_ids |= {run_id, self._predecessor_ids.get(run_id, run_id)}

    def _check_sample_results(self, command, entry):
        """The evaluation of a run's last step stores each permitted key once, and nothing else."""
        clients = [c.client for c in command.clients if c.client not in self._memory_only_clients]
        keys = [model.encode_sample_keys(client, model.get_validation_labels(client)) for client in clients]
        digest = hashlib.sha256(b"".join([b"%d" % command.step, *keys])).digest()
        if command.samples_digest or command.step == next(reversed(self._runs.values())).reference.step_count:
            require(
                entry.added_blobs == (command.samples_digest,) == (digest,), f"{command} has wrong samples"
            )

    def _check_start(self, command):
        run_id, package = command.run_id, command.settings.package
        require(run_id not in (*self._runs, *self.deleted_ids), f"{run_id} starts twice or after a deletion")
        for digest in filter(None, (command.initial_weights_digest, package and package.digest)):
            require(self.reference_counts[digest], f"{run_id} starts without one of its blobs")
        if command.predecessor:
            self._predecessor_ids[run_id] = next(reversed(self._runs))
        if run_id in self.starts:
            require(command == next(iter(self.starts.values())), f"{run_id} is not the first queued run")
            previous = next(reversed(self._runs.values()))
            require(not self.owes_evaluation(previous), f"{run_id} cancels the final evaluation")
            del self.starts[run_id]
