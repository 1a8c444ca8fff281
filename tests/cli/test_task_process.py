"""A Task may change its process, and nothing of one run reaches the next."""

import json
import random
import shutil
import subprocess
import sys
from pathlib import Path

import psutil
import pytest
import safetensors.torch

from gpsl.storage.files import StorageError, lock_directory
from tests.cli.harness import Deployment, wait_until
from tests.training.reference import assert_weights_close

TASK_NAME = "process_task:ProcessTask"
SOURCE = Path(__file__).with_name("process_task.py").read_text()
RESOURCES_SOURCE = """
import subprocess, sys, tempfile
assert "IS_IMPORTED" not in os.environ
os.environ["IS_IMPORTED"] = "1"
CHILD = subprocess.Popen(["sleep", "200"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
CACHE = tempfile.TemporaryDirectory(dir=Path("../../caches").resolve())
"""


def write_task(directory, source):
    shutil.rmtree(directory, ignore_errors=True)
    (directory / "resources").mkdir(parents=True)
    (directory / "process_task.py").write_text(source)


def write_client_data(directory, names):
    for name in names:
        (directory / name).mkdir(parents=True)
        (directory / name / "client-name").write_text(name)


def run_command(directory, *arguments):
    command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture
def workload_directory(tmp_path):
    generator, directory = random.Random(0), tmp_path / "task"
    write_task(directory, SOURCE)
    write_client_data(directory / "data", generator.sample("abcdef", generator.randint(2, 4)))
    (directory / "workload.toml").write_text(
        '[training]\ntask = "process_task:ValidatedTask"\nbatch_size = 8\nepochs = 2\n'
        f"[cluster]\nreplicas = 1\n[task]\nchange_seed = {generator.randrange(1000)}\n"
    )
    return directory


def test_simulated_clients_keep_their_own_working_directories(workload_directory):
    options = "--data-dir", "data", "--output-dir", "output", "--hosts", 1
    output = run_command(workload_directory, "simulate", "workload.toml", *options)
    summary = json.loads((workload_directory / "output" / "summary.json").read_text())
    assert summary["audit_passed"] and summary["dropped_samples"] == 0
    assert "auditing" in output


@pytest.mark.slow
@pytest.mark.parametrize("command", ["plan --iterations 1 --no-calibration", "tune --seeds 2 --jobs 2"])
def test_rehearsal_builds_models_outside_the_clients_directories(workload_directory, command):
    output = run_command(workload_directory, *command.split(), "workload.toml", "--data-dir=data", "--json")
    assert json.loads(output)


@pytest.mark.slow
def test_each_run_starts_from_new_processes(tmp_path, monkeypatch):
    directory, generator = tmp_path / "task", random.Random(1)
    write_task(directory, SOURCE + RESOURCES_SOURCE)
    write_client_data(tmp_path / "data", "ab")
    (tmp_path / "caches").mkdir()
    monkeypatch.setattr("tests.cli.harness.REPOSITORY_ROOT", directory)
    monkeypatch.setattr("tests.cli.harness.TASK_NAME", TASK_NAME)
    monkeypatch.setenv("PYTHONSAFEPATH", "1")
    with Deployment(tmp_path, 1, "ab") as deployment:

        def start_run(*settings):
            settings += ("training.sample_order_seed=1", f"task.change_seed={generator.randrange(1000)}")
            options = [f"--set={setting}" for setting in settings]
            deployment.run_operator("run", "start", deployment.cluster_file, "--no-check", *options)

        def finish_run():
            deployment.run_operator("run", "wait")
            run = deployment.get_status()["run"]
            assert (run["committed_steps"], run["dropped_samples"], run["departures"]) == (10, 0, [])
            deployment.run_operator("export", "--prefixed", "--output", tmp_path / "weights")
            return safetensors.torch.load((tmp_path / "weights").read_bytes())

        deployment.start_replica(0)
        for name in "ab":
            deployment.start_client(name)
        deployment.wait_for_leader()
        start_run()
        expected = finish_run()
        descendants = [d for p in deployment.processes.values() for d in psutil.Process(p.pid).children(True)]
        task_processes = [d for d in descendants if {"sleep", "trainer"} & set(d.cmdline())]
        assert (len(task_processes), len(list((tmp_path / "caches").iterdir()))) == (4, 3)

        # The clients' import fails after its statement that can run only once, until a file exists.
        write_task(directory, f"{SOURCE}import sys\nassert 'client' not in sys.argv or os.listdir()")
        start_run()
        wait_until(lambda: all("AssertionError" in deployment.read_log(name) for name in "ab"))
        assert not any(p.is_running() for p in task_processes) and not any((tmp_path / "caches").iterdir())
        with pytest.raises(StorageError), lock_directory(deployment.get_state_directory("a")):
            pass
        (directory / "resources" / "file").touch()
        assert_weights_close(finish_run(), expected, 0)

        run_command(directory, "export", "--bundle", "../bundles/operator", "--output", "exported")
        assert (directory / "exported").exists()
        run_command(directory, "client", "--check", "--bundle=../bundles/clients/a", "--data-dir=../data/a")
        deployment.terminate_nodes("a", "b", 0)
        messages = [json.loads(line)["message"] for line in deployment.read_log("a").splitlines()]
        assert messages[-1] == "stopped without leaving the run"
        assert not any("refused" in message for message in messages)


def test_exit_handler_that_breaks_the_trainers_main_thread_causes_no_traceback():
    source = """
import atexit, socket, threading
from gpsl.replica.trainer.process import _read_requests, _start_thread
is_exiting = threading.Event()
atexit.register(lambda: (is_exiting.set(), threading.main_thread().join(0.5)))
stream, peer = socket.socketpair()
peer.close()
_start_thread("read a request", lambda: _read_requests(stream, None))
is_exiting.wait()
raise RuntimeError("an exit handler has released a resource of this thread")
"""
    result = subprocess.run([sys.executable, "-c", source], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
