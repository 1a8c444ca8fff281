from random import Random

from gpsl.replica.coordinator.prefetch.intervals import IntervalSet


def expand_intervals(intervals):
    return {value for interval in intervals for value in range(*interval)}


def test_interval_set_equals_a_set_of_integers():
    random, intervals, expected = Random(1), IntervalSet(), set()
    for _ in range(2000):
        start, stop = random.randrange(30), random.randrange(30)
        values = set(range(start, stop))
        assert expand_intervals(intervals.list_intervals(start, stop)) == values & expected
        assert expand_intervals(intervals.list_gaps(start, stop)) == values - expected
        assert intervals.contains_interval(start, stop) == (values <= expected)
        is_added = random.random() < 0.5
        (intervals.add_interval if is_added else intervals.remove_interval)(start, stop)
        expected = expected | values if is_added else expected - values
        assert intervals.bounds == sorted(set(intervals.bounds)) and len(intervals) == len(expected)
