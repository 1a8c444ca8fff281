"""The rule of early stopping and its promises, stated apart from the ledger, for the hash model's metric."""

from fractions import Fraction


class StoppingChecker:
    def __init__(self, max_unimproved_count):
        self._max_unimproved_count = max_unimproved_count
        self._history = []
        self._best_by_clients = {}
        """The earlier best results that no result of the same clients has beaten. The last is the best."""
        self.restart_count(0)

    @property
    def is_triggered(self):
        return self._unimproved_count >= self._max_unimproved_count

    def restart_count(self, step):
        self._unimproved_count, self._restart_step = 0, step

    def add_evaluation(self, evaluation):
        results = {result.client: result for result in evaluation.clients}
        clients, best = frozenset(results), self._best_by_clients
        is_record = all(_is_better(results, other) for other in self._history if other.keys() == clients)
        has_best_clients = [clients] == list(best)[-1:]
        previous_best = next(reversed(best.values()), None)
        if is_record:
            best.pop(clients, None)
        is_best = is_record and (
            has_best_clients or all(_is_better(results, other) for other in best.values())
        )
        check_verdict(is_best, results, previous_best, self._history)
        self._history.append(results)
        if is_best:
            best[clients], self._unimproved_count = results, 0
        elif evaluation.step > self._restart_step:
            self._unimproved_count += 1


def check_verdict(is_best, results, previous_best, history):
    """Check what users rely on, whichever rule resolves comparisons that are not transitive."""
    unbeaten = [other for other in history if not _is_better(results, other)]
    if is_best:
        assert previous_best not in unbeaten, "the new best result does not beat the previous one"
        assert all(other.keys() != results.keys() for other in unbeaten), (
            "the same clients had as good a result"
        )
    else:
        assert unbeaten, "a result that beats all earlier ones is not the best"


def _is_better(results, other):
    clients = results.keys() & other.keys()
    return _compute_mean(results, clients or results) < _compute_mean(other, clients or other)


def _compute_mean(results, clients):
    total = sum(results[c].sample_count * int(results[c].metrics["hash"]) for c in clients)
    return Fraction(total, sum(results[c].sample_count for c in clients) or 1)
