"""A simulation that is killed, or whose disk is full, neither skips a fault nor hangs."""

import asyncio
import subprocess
import sys
from unittest.mock import AsyncMock, Mock

import psutil
import pytest

from gpsl.errors import GpslError
from gpsl.simulation import launcher
from gpsl.simulation.faults import FaultInjector

AUDIT_SCRIPT = """
import time
from gpsl.audit import parallel
parallel.count_usable_cores = lambda: 2
list(parallel.map_jobs(lambda _: (print(flush=True), time.sleep(60)), range(2), parallel.MIN_PARALLEL_ROWS))
"""


@pytest.mark.parametrize("pause_step", [20, None])
def test_departure_fires_after_a_resume_unless_the_run_went_on(pause_step):
    workload = Mock(
        off_periods=(), faults=[Mock(at_step=20, action="depart", duration_s=1.0, targets_clients=True)]
    )
    injector = FaultInjector(workload, Mock(sample_counts=[5]), Mock())
    asyncio.run(injector.start_clients(20, pause_step))
    assert injector.get_pause_step() == pause_step


def test_audit_workers_end_with_their_parent():
    with subprocess.Popen([sys.executable, "-c", AUDIT_SCRIPT], stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        assert len(psutil.Process(process.pid).children()) == 2
        process.kill()
        process.communicate(timeout=30)  # The pipe closes with the last worker.


def test_full_disk_ends_the_wait_for_a_leader(monkeypatch):
    monkeypatch.setattr(launcher, "DEADLOCK_GRACE_S", 0)
    simulation = launcher._Launcher.__new__(launcher._Launcher)
    simulation.display, simulation.has_observed_step, operator = Mock(), False, AsyncMock()
    operator.get_leader_status.side_effect = [None] * 3
    operator.get_statuses.return_value = {0: Mock(problem="cannot write: No space left on device")}
    injector = Mock(recoveries=set(), has_permanent_replica_fault=False, get_timetable_cycle_end=float)
    with pytest.raises(GpslError, match="No space left"):
        asyncio.run(simulation._wait_until_finished(Mock(operator=operator), injector, Mock()))


@pytest.mark.parametrize(
    ("replica_count", "full_disk_count", "other_statuses", "is_blocked"),
    [
        (3, 2, {}, True),
        (3, 1, {}, False),
        (2, 1, {}, True),
        (5, 2, {}, False),
        (3, 1, {2: "no answer"}, True),
        (3, 1, {2: Mock(problem="", leader_id=None)}, True),
    ],
)
def test_full_disks_without_a_writing_majority_end_the_wait_for_a_commit(
    monkeypatch, replica_count, full_disk_count, other_statuses, is_blocked
):
    monkeypatch.setattr(launcher, "DEADLOCK_GRACE_S", 0)
    simulation = launcher._Launcher.__new__(launcher._Launcher)
    simulation.display, simulation.has_observed_step, operator = Mock(), False, AsyncMock()
    simulation._diagnose_blockage = Mock(return_value=("", 0.0))
    leader = Mock(commit_age_s=1.0, guarded_loss=None, is_evaluating=False)
    training, finished = (
        Mock(run=Mock(error="", phase=phase), leader=leader) for phase in ("training", "finished")
    )
    operator.get_leader_status.side_effect = [training] * 3 + [finished]
    operator.get_statuses.return_value = {
        index: Mock(problem="cannot write: No space left on device" if index < full_disk_count else "")
        for index in range(replica_count)
    } | other_statuses
    firing = Mock(result=Mock(return_value=None))
    waiting = simulation._wait_until_finished(
        Mock(operator=operator), Mock(recoveries=set(), get_timetable_cycle_end=float), firing
    )
    if is_blocked:
        with pytest.raises(GpslError, match="No space left"):
            asyncio.run(waiting)
    else:
        assert asyncio.run(waiting) is finished.run


def test_full_disk_before_the_first_step_keeps_its_diagnosis(monkeypatch):
    monkeypatch.setattr(launcher, "LocalCluster", lambda *_: Mock(failure=asyncio.Future()))
    monkeypatch.setattr(launcher, "FaultInjector", lambda *_: Mock(fired_count=0, recoveries=set()))
    simulation = Mock(is_resumed=False, has_observed_step=False)
    simulation._drive_run = AsyncMock(side_effect=GpslError("No space left on device"))
    simulation.directory.mark_replaceable.side_effect = OSError
    with pytest.raises(GpslError, match="No space left"):
        asyncio.run(launcher._Launcher.run(simulation))
