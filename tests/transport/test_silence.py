import subprocess
import sys

from gpsl.processes import read_cpu_time
from gpsl.transport.silence import ProcessWatchdog, SilenceTimer


def run_watchdog(watchdog, duration_s, cpu_share):
    for tick in range(4 * duration_s):
        watchdog.update_timers(1 + cpu_share * tick / 4, 0.25)


def test_silence_restarts_when_the_counter_changes():
    timer = SilenceTimer()
    assert [timer.update_counter(counter) for counter in (0, 0, 7, 7)] == [1, 2, 0, 1]
    assert (timer.get_duration(7), timer.get_duration(8)) == (1, 0)


def test_starved_process_has_a_longer_timeout_than_a_stopped_one():
    stopped, starved = ProcessWatchdog("trainer"), ProcessWatchdog("trainer")
    stopped.message_count = starved.message_count = 1
    run_watchdog(stopped, 7, cpu_share=0)
    run_watchdog(starved, 59, cpu_share=0.01)
    assert "trainer process has not run" in stopped.describe_problem()
    assert not starved.describe_problem()
    run_watchdog(starved, 2, cpu_share=0.01)
    assert "has not answered" in starved.describe_problem()
    assert not starved.is_hung
    run_watchdog(starved, 60, cpu_share=0.01)
    assert starved.is_hung


def test_long_start_is_no_hang_unless_the_process_stops():
    watchdog = ProcessWatchdog("consensus")
    run_watchdog(watchdog, 600, cpu_share=0.1)
    assert not watchdog.describe_problem()
    run_watchdog(watchdog, 121, cpu_share=0)
    assert watchdog.is_hung


def test_pause_of_the_observer_does_not_count():
    watchdog = ProcessWatchdog("gateway-0")
    watchdog.update_timers(0, 3600)
    assert not watchdog.describe_problem()


def test_cpu_time_of_another_process_is_read():
    script = "import time\nwhile time.process_time() < 0.1: pass\nprint(flush=True)\ninput()"
    with subprocess.Popen(
        [sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as child:
        child.stdout.readline()
        cpu_time = read_cpu_time(child.pid)
        child.communicate(b"\n")
    assert 0.1 <= cpu_time < 1
    assert read_cpu_time(child.pid) == 0
