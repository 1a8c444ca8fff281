"""`Ranking` keeps its promises for any history, in a small state."""

import random

import msgspec

from gpsl.ledger.commands import ClientMetrics, RecordEvaluation
from gpsl.ledger.metric_goal import MetricGoal
from gpsl.ledger.ranking import Ranking
from tests.simulations.cluster.stopping_checker import check_verdict

GOAL = MetricGoal.parse("hash:min")


def build_evaluation(step, results):
    sample_count = sum(result.sample_count for result in results)
    mean = sum(result.sample_count * result.metrics["hash"] for result in results) / sample_count
    return RecordEvaluation(step, sample_count, {"hash": mean}, results, [])


def test_verdicts_keep_the_promises_in_random_histories():
    generator = random.Random(0)
    for _ in range(300):
        ranking, history, best = Ranking(), [], None
        for step in range(20):
            clients = generator.sample(range(4), generator.randint(1, 4))
            results = {c: ClientMetrics(c, 3**c, {"hash": generator.randrange(30) - step}) for c in clients}
            is_best = ranking.add_evaluation(build_evaluation(step, [*results.values()]), GOAL)
            check_verdict(is_best, results, best, history)
            history.append(results)
            best = results if is_best else best
            assert history[ranking.best_steps[-1]] is best
            ranking = msgspec.msgpack.decode(msgspec.msgpack.encode(ranking), type=Ranking)


def test_results_that_never_were_the_best_store_no_client_metrics():
    ranking = Ranking()
    for step in range(100):
        results = [ClientMetrics(client, 100 + step, {"hash": float(step)}) for client in range(200)]
        assert ranking.add_evaluation(build_evaluation(step, results), GOAL) == (step == 0)
    assert len(msgspec.msgpack.encode(ranking)) < len(msgspec.msgpack.encode(results)) + 100 * 50
