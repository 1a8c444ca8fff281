"""The rule of early stopping, stated apart from the ledger, for the hash model's metric."""

from fractions import Fraction


class StoppingChecker:
    def __init__(self, max_unimproved_count):
        self._max_unimproved_count = max_unimproved_count
        self._best_results = None
        self.restart_count(0)

    @property
    def is_triggered(self):
        return self._unimproved_count >= self._max_unimproved_count

    def restart_count(self, step):
        self._unimproved_count, self._restart_step = 0, step

    def add_evaluation(self, evaluation):
        results, best = {result.client: result for result in evaluation.clients}, self._best_results
        clients = results.keys() & (best or {}).keys()
        if best is None or _compute_mean(results, clients or results) < _compute_mean(best, clients or best):
            self._best_results, self._unimproved_count = results, 0
        elif evaluation.step > self._restart_step:
            self._unimproved_count += 1


def _compute_mean(results, clients):
    total = sum(results[c].sample_count * int(results[c].metrics["hash"]) for c in clients)
    return Fraction(total, sum(results[c].sample_count for c in clients) or 1)
