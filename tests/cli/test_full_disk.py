"""A replica whose writes fail. A file size limit of 0 stands in for a full disk, without any privilege."""

import errno
import os
import resource
import shutil
from unittest import mock

import psutil
import pytest

from gpsl.ledger.chain import LINK_BYTES, ChainFile
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.replica.chain_writer import ChainWriter
from tests.cli.harness import Deployment, wait_until
from tests.cli.image_task import write_clinic


def test_links_are_written_in_order_once_there_is_space(tmp_path):
    files = ReplicaFiles(tmp_path)
    files.chains_directory.mkdir()
    writer, links = ChainWriter(files), [bytes([number]) * LINK_BYTES for number in range(3)]
    writer.write_links(b"first", 0, links[0])
    with mock.patch.object(os, "pwrite", side_effect=OSError(errno.ENOSPC, "No space left on device")):
        writer.write_links(b"first", 1, links[1])
        writer.write_links(b"second", 0, links[2])
        writer.retry_writes()
        assert "No space left on device" in writer.problem
    writer.retry_writes()
    assert writer.problem == ""
    assert ChainFile(files.get_chain_path(b"first")).read_links(0, 3) == links[0] + links[1]
    assert ChainFile(files.get_chain_path(b"second")).read_links(0, 3) == links[2]


def test_deleted_chains_directory_is_created_for_the_next_run(tmp_path):
    files = ReplicaFiles(tmp_path)
    files.chains_directory.mkdir()
    writer, link = ChainWriter(files), bytes([1]) * LINK_BYTES
    writer.write_links(b"first", 0, link)
    shutil.rmtree(files.chains_directory)
    writer.write_links(b"second", 0, link)
    assert writer.problem == ""
    assert ChainFile(files.get_chain_path(b"second")).read_links(0, 1) == link


@pytest.mark.slow
def test_a_replica_reports_failing_writes_and_then_continues(tmp_path):
    def get_step():
        return (deployment.get_status()["run"] or {}).get("committed_steps", 0)

    def get_problem():
        return deployment.get_status()["replicas"][0]["problem"]

    with Deployment(tmp_path, 1, ["North"]) as deployment:
        write_clinic(deployment.get_data_directory("North"), 40, 4, seed=0)
        deployment.start_replica(0)
        deployment.start_client("North", "--records-dir", tmp_path / "records" / "North")
        deployment.wait_for_leader()
        deployment.run_operator("run", "start", deployment.cluster_file, "--set", "training.epochs=100000")
        coordinator = psutil.Process(deployment.processes[0].pid)
        (consensus,) = [child for child in coordinator.children() if "consensus" in child.cmdline()]
        step = 0
        for process in (coordinator, consensus):
            wait_until(lambda step=step: get_step() > step + 20)
            limits = process.rlimit(resource.RLIMIT_FSIZE)
            process.rlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
            wait_until(lambda: "File too large" in get_problem())
            step = get_step()
            process.rlimit(resource.RLIMIT_FSIZE, limits)
        wait_until(lambda: get_step() > step + 20 and not get_problem())
        deployment.run_operator("run", "stop")
        deployment.run_operator(
            "audit", "--bundle", deployment.bundles / "operator", "--records", tmp_path / "records"
        )
        deployment.terminate_nodes(0, "North")
