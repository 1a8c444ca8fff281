"""Validation gets half of a busy client's time, and delays no short job."""

import itertools
import math

import pytest

from gpsl.client.connection.job_queue import MAX_VALIDATION_DELAY_S, JobQueue
from gpsl.client.connection.protocol import VALIDATION_PRIORITY, Priority


class Process:
    def __init__(self):
        self.now, self.end_times = 0.0, {}
        self.queue = JobQueue(lambda: self.now)

    def add_job(self, name, priority, chunk_durations_s):
        def run_job():
            for duration_s in chunk_durations_s:
                self.now += duration_s
                yield
            self.end_times[name] = self.now

        self.queue.add_job(priority, run_job())

    def run_until(self, end_time):
        while self.queue and self.now < end_time:
            self.queue.run_chunk()


@pytest.mark.parametrize("priority", [Priority(3, True), Priority(3, False), Priority(math.inf, False)])
@pytest.mark.parametrize(("other_chunk_s", "validation_chunk_s"), [(0.01, 0.01), (1.0, 0.01), (0.01, 1.0)])
def test_validation_shares_the_time_with_a_job_that_never_ends(priority, other_chunk_s, validation_chunk_s):
    process = Process()
    process.add_job("other", priority, itertools.repeat(other_chunk_s))
    for name in ("first", "second"):
        process.add_job(name, VALIDATION_PRIORITY, [validation_chunk_s] * round(10 / validation_chunk_s))
    process.run_until(100.0)
    assert process.end_times == pytest.approx({"first": 20.0, "second": 40.0}, abs=2)


def test_short_jobs_run_by_priority_before_validation_however_long_it_has_run():
    process = Process()
    process.add_job("validation", VALIDATION_PRIORITY, [0.1] * 200)
    for start_time in (0.0, 5.0, 10.0):
        process.run_until(start_time)
        started_at, duration_s = process.now, MAX_VALIDATION_DELAY_S / 3
        process.add_job("forward", Priority(1, True), [duration_s])
        process.add_job("backward", Priority(1, False), [duration_s])
        process.run_until(start_time + 1)
        expected = {"backward": started_at + duration_s, "forward": started_at + 2 * duration_s}
        assert process.end_times == pytest.approx(expected)
