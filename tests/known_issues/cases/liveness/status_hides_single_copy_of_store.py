"""After a failover, `gpsl status` says that the copy lacks nothing while the backup has the only copy of the row store.

Promises: R9 ("Status shows the uncopied bytes") and A8 (`gpsl_prefetch_uncopied_bytes`). docs/design/prefetch.md: "`gpsl status`
shows how many bytes the copy lacks. Restart one replica at a time, and let that reach 0 in between."

Both clients of a paused run have uploaded 3 epochs and are offline. The links to the replicas' client ports then carry 1 Mbit/s,
so a copy of this small store takes as long as that of a large one. The operator restarts the leader, and the follower without
rows wins the election. Once status shows no problem and 0 uncopied bytes, the operator restarts the backup.
With `--control`, the links have no limit.

Expected: `uncopied_bytes` stays above 0 until two replicas have the rows, so the documented procedure keeps the store.
Observed: status prints "The copy on replica N lacks 0.0 MB" throughout, although the new leader has under a tenth of the rows.
The second restart destroys the rest, and the run needs every clinic online again.

Cause: `RowCopier._measure_copy` (src/gpsl/replica/coordinator/prefetch/copier.py:199) counts only the leader's own blocks that the
backup lacks. It ignores the blocks that only the backup has, which a new leader is still fetching.
"""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path


class Deployment(contextlib.ExitStack):
    """Replicas and clients as separate processes on loopback. Each host has its own working directory."""

    def __init__(self, settings, task_source, client_names="ab", replica_count=1):
        super().__init__()
        self.processes, self.client_names, self.task_source = {}, list(client_names), task_source
        self.replica_names = [f"replica{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: self.stop_processes(*self.processes, signal_number=signal.SIGKILL))
        self.environment = os.environ | {"NO_PROXY": "*", "no_proxy": "*", "GPSL_BUNDLE": "bundles/operator"}
        self.client_ports, self.listen_host = [], "127.0.0.1"
        tables = [self.build_replica_table() for _ in self.replica_names]
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text("\n".join(['[training]\ntask = "case_task:CaseTask"', settings, *tables]))
        for name in [".", *self.replica_names, *client_names]:
            self.install_task(name)
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def build_replica_table(self):
        reservations = [self.enter_context(socket.socket()) for _ in range(2)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        client_port, peer_port = (reservation.getsockname()[1] for reservation in reservations)
        self.client_ports.append(client_port)
        return f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {client_port}\npeer_port = {peer_port}\n'

    def install_task(self, host):
        (self.directory / host).mkdir(exist_ok=True)
        (self.directory / host / "case_task.py").write_text(self.task_source)

    def run_command(self, *arguments, timeout_s=120):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(
            command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=timeout_s
        )

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def get_section(self, *keys):
        """Return a nested object of `gpsl status --json`, or an empty one if it is null."""
        section = self.get_status()
        for key in keys:
            section = section.get(key) or {}
        return section

    def start_process(self, name, *arguments, host="."):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.directory / host, env=self.environment, stdout=log_file, stderr=log_file, process_group=0
            )

    def start_replica(self, name, *options):
        bundle = f"../bundles/replicas/{name.removeprefix('replica')}"
        options = ["--state-dir", "state", "--listen-host", self.listen_host, "--gateways", 1, *options]
        self.start_process(name, "coordinator", "--bundle", bundle, *options, host=name)

    def start_client(self, name, *options, host=None):
        host = host or name
        options = ["--state-dir", "state", "--data-dir", self.directory / name, *options]
        self.start_process(host, "client", "--bundle", f"../bundles/clients/{name}", *options, host=host)

    def start_processes(self, *names):
        for name in names:
            (self.start_client if name in self.client_names else self.start_replica)(name)

    def stop_processes(self, *names, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal_number)
        for process in processes:
            process.wait()

    def count_row_bytes(self, name):
        """Return the allocated bytes of the files in a replica's prefetch directory."""
        byte_count = 0
        for path in (self.directory / name / "state" / "prefetch").rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_blocks * 512 if path.is_file() else 0
        return byte_count


def wait_until(condition, timeout_s):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return bool(is_true)


def require_condition(condition, timeout_s, description):
    if not wait_until(condition, timeout_s):
        raise TimeoutError(f"no {description} within {timeout_s} s")


TASK_SOURCE = """
import time

import torch
from torch import nn

import gpsl


def build_dataset(seed, row_count):
    inputs = torch.randn(row_count, 8, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 256).requires_grad_(False)

    def build_server_model(self):
        return nn.Linear(256, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        time.sleep(0.1)
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(ord(client.data_dir.name), 3000)
"""

LIMITED_BYTES_PER_S = 125_000


class Proxy:
    """Forwards a port of 127.0.0.1 to the same port of 127.0.0.2. `is_limited` caps the rate of each direction."""

    def __init__(self, stack, port, is_limited):
        self._port, self._is_limited = port, is_limited
        self._listener = stack.enter_context(socket.create_server(("127.0.0.1", port)))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        while self._listener.fileno() >= 0:
            with contextlib.suppress(OSError):
                source, _ = self._listener.accept()
                with contextlib.ExitStack() as stack:
                    stack.enter_context(source)
                    target = socket.create_connection(("127.0.0.2", self._port))
                    stack.pop_all()
                for pair in ((source, target), (target, source)):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._forward_bytes, args=pair, daemon=True).start()

    def _forward_bytes(self, source, target):
        with source, contextlib.suppress(OSError):
            try:
                while data := source.recv(2**14):
                    target.sendall(data)
                    time.sleep(self._is_limited.is_set() * len(data) / LIMITED_BYTES_PER_S)
            finally:
                target.shutdown(socket.SHUT_RDWR)


def is_safe_to_restart(deployment):
    """The operator's test from docs/guides/maintenance.md and docs/design/prefetch.md."""
    status = deployment.get_status()
    store = (status.get("leader") or {}).get("prefetch") or {}
    is_healthy = all(r["role"] in ("leader", "follower") and not r["problem"] for r in status.get("replicas", []))
    return is_healthy and store.get("backup_id") is not None and store["uncopied_bytes"] == 0


def run_case(is_control):
    settings = "batch_size = 16\nepochs = 3\nmax_prefetch_bytes = 100_000_000\n[cluster]\nelection_timeout_ms = 1000"
    with Deployment(settings, TASK_SOURCE, replica_count=3) as deployment:
        is_limited, deployment.listen_host = threading.Event(), "127.0.0.2"
        for line in (deployment.directory / "cluster.toml").read_text().splitlines():
            if "_port" in line:
                Proxy(deployment, int(line.split()[-1]), is_limited if "client_port" in line else threading.Event())
        deployment.start_processes(*deployment.replica_names, "a", "b")
        require_condition(lambda: deployment.get_status().get("leader_id") is not None, 60, "leader")
        leader_id = deployment.get_status()["leader_id"]
        leader, successor, backup = (f"replica{(leader_id + offset) % 3}" for offset in range(3))
        deployment.stop_processes(successor)  # It campaigns first, and must not become the backup.
        deployment.check_command("run", "start", "cluster.toml", "--no-check", "--timeout", 90)
        require_condition(lambda: deployment.get_section("leader", "prefetch").get("lead_steps", 0) > 800, 90, "upload")
        deployment.check_command("run", "pause")
        deployment.stop_processes("a", "b")
        deployment.start_processes(successor)
        require_condition(lambda: is_safe_to_restart(deployment), 60, "copy of the stored rows")
        stored_bytes = deployment.count_row_bytes(backup)
        if not is_control:
            is_limited.set()

        def restart_replica(name):
            deployment.stop_processes(name)
            deployment.start_processes(name)
            is_safe = wait_until(lambda: is_safe_to_restart(deployment), 40)
            print(f"after the restart of {name}:", {n: deployment.count_row_bytes(n) for n in deployment.replica_names})
            print(*(f"  {line}\n" for line in deployment.run_command("status").stdout.splitlines() if " MB" in line), end="")
            return is_safe

        print(f"{leader} leads, and {backup} has a copy of {stored_bytes} bytes")
        if not restart_replica(leader):
            return 0  # Status does not allow the next restart yet.
        if deployment.get_status()["leader_id"] != int(successor[-1]):
            raise RuntimeError(f"{successor} has not won the election")
        restart_replica(backup)
        return int(max(map(deployment.count_row_bytes, deployment.replica_names)) < stored_bytes / 2)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
