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
    workload = Mock(faults=[Mock(at_step=20, action="depart", duration_s=1.0, targets_replicas=False)])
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
    injector = Mock(recoveries=set(), has_permanent_replica_fault=False)
    with pytest.raises(GpslError, match="No space left"):
        asyncio.run(simulation._wait_until_finished(Mock(operator=operator), injector, Mock()))
