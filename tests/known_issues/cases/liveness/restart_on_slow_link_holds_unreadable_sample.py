"""After a plain restart of a client on a slow link, one corrupt sample stops training for `departure_timeout_s`: 24 hours with a row store.

Promises: S8 and D9 (an unreadable sample is dropped alone, and costs only itself), clinic-administrator.md ("Restart or reboot:
Just do it").

A frozen run has `max_prefetch_bytes`, and so the default timeout of 86,400 s. Client b has 3 corrupt samples, and uploads at
2 Mbit/s through a proxy. It gets SIGTERM, exits, and is started again. Two processes never run at the same time.
Expected: the run drops the 3 samples and finishes, about 30 s after the restart.
Observed: 200 s after the restart, the run still waits, with "a sample is unreadable (ValueError), but its other process may
have it; retrying". b uploads that block again every 10 s. By the code, the wait ends after the timeout, also across a failover.

Cause: the old connection's buffered bytes still arrive when the new process joins, so the gateway takes that for a second host
(src/gpsl/replica/gateway/core.py:443). When the old session closes, `SessionArbiter.admit_session`
(src/gpsl/replica/coordinator/membership/session_arbiter.py:59) sets `_takeover_ends` a whole `departure_timeout_s` ahead. Until
then `confirm_unreadable_samples` (line 71) needs a report of the process that has exited, and `handle_unreadable_samples`
(sample_reports.py:174) holds the window. A host that loses power, or is replaced, leaves such a connection too.

`--control` starts the new process only when the leader has seen the old session close.
"""

import asyncio
import base64
import contextlib
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

PORT_RANGE = range(22000, 23000)


class Deployment(contextlib.ExitStack):
    """Replicas and one client for each of `client_names`, as separate processes."""

    def __init__(self, task_source, settings, client_names, replica_count=1, host="127.0.0.1"):
        super().__init__()
        self.processes, self.client_names = {}, list(client_names)
        self.replica_names = [f"replica{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.stop_process(name) for name in list(self.processes)])
        self.client_ports = [self.reserve_port() for _ in self.replica_names]
        replica_tables = "".join(
            f'[[replicas]]\nhost = "{host}"\nclient_port = {port}\npeer_port = {self.reserve_port()}\n'
            for port in self.client_ports
        )
        self.environment = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
        self.environment["GPSL_BUNDLE"] = "bundles/operator"
        (self.directory / "case_task.py").write_text(task_source)
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text(f'[training]\ntask = "case_task:CaseTask"\n{settings}\n{replica_tables}')
        for name in client_names:
            (self.directory / "data" / name).mkdir(parents=True)
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def reserve_port(self):
        reservation = self.enter_context(socket.socket())
        for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
            with contextlib.suppress(OSError):
                reservation.bind(("127.0.0.1", port))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                return port
        raise RuntimeError(f"no port of {PORT_RANGE} is free")

    def run_command(self, *arguments, timeout_s=150):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(
            command,
            cwd=self.directory,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )

    def check_command(self, *arguments, timeout_s=150):
        result = self.run_command(*arguments, timeout_s=timeout_s)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_json(self, *arguments):
        return json.loads(self.check_command(*arguments, "--json"))

    def start_process(self, name, *options, environment=None):
        if name in self.replica_names:
            bundle = f"bundles/replicas/{self.replica_names.index(name)}"
            arguments = ["coordinator", "--bundle", bundle, "--listen-host", "127.0.0.1"]
        else:
            arguments = ["client", "--bundle", f"bundles/clients/{name}", "--data-dir", self.directory / "data" / name]
        command = [sys.executable, "-P", "-m", "gpsl", *arguments, "--state-dir", self.directory / "state" / name]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                [*command, *options],
                cwd=self.directory,
                env=self.environment | (environment or {}),
                stdout=log_file,
                stderr=log_file,
            )

    def stop_process(self, name):
        if process := self.processes.pop(name, None):
            process.terminate()
            process.wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()


def wait_until(condition, timeout_s):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(1)
    return bool(is_true)


class ConnectProxy:
    """An HTTP proxy with Basic authentication. It connects only to `allowed_ports` of 127.0.0.1."""

    def __init__(self, port, allowed_ports, max_lifetime_s=None, mbit_per_s=1e6):
        self.url = f"http://clinic:p%40ss%2Fword@127.0.0.1:{port}"
        self.allowed_ports, self.max_lifetime_s = allowed_ports, max_lifetime_s
        self.bytes_per_s = mbit_per_s * 1e6 / 8
        self.tunnel_count = self.uploaded_bytes = 0
        threading.Thread(target=asyncio.run, args=(self.serve_tunnels(port),), daemon=True).start()

    async def serve_tunnels(self, port):
        await (await asyncio.start_server(self.serve_tunnel, "127.0.0.1", port)).serve_forever()

    async def serve_tunnel(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            request = await reader.readuntil(b"\r\n\r\n")
            port = int(request.split()[1].rpartition(b":")[2])
            if base64.b64encode(b"clinic:p@ss/word") not in request or port not in self.allowed_ports:
                writer.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
                return
            remote_reader, remote_writer = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(remote_writer):
                writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
                self.tunnel_count += 1
                copies = [
                    asyncio.create_task(self.copy_bytes(reader, remote_writer, is_upload=True)),
                    asyncio.create_task(self.copy_bytes(remote_reader, writer, is_upload=False)),
                ]
                await asyncio.wait(copies, timeout=self.max_lifetime_s, return_when=asyncio.FIRST_COMPLETED)
                for copy in copies:
                    copy.cancel()

    async def copy_bytes(self, reader, writer, is_upload):
        with contextlib.suppress(OSError):
            while data := await reader.read(2**14):
                self.uploaded_bytes += is_upload * len(data)
                await asyncio.sleep(len(data) / self.bytes_per_s)
                writer.write(data)
                await writer.drain()


TASK_SOURCE = """
import torch
from torch import nn

import gpsl


class Files(torch.utils.data.Dataset):
    def __init__(self, directory):
        self.directory, self.sample_ids = directory, (directory / "rows.txt").read_text().split()

    def __len__(self):
        return len(self.sample_ids)

    def __getitem__(self, index):
        seed = int((self.directory / self.sample_ids[index]).read_text())
        return torch.randn(8, generator=torch.Generator().manual_seed(seed)), seed % 2


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 8192).requires_grad_(False)

    def build_server_model(self):
        return nn.Linear(8192, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.0001)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return Files(client.data_dir)
"""
SETTINGS = "batch_size = 32\nmax_prefetch_bytes = 200_000_000"
SAMPLE_COUNT = 320
CORRUPT_NUMBERS = 50, 150, 250
WAIT_TIMEOUT_S = 200


def run_case(is_control):
    with Deployment(TASK_SOURCE, SETTINGS, "ab") as deployment:
        for name in "ab":
            data_directory = deployment.directory / "data" / name
            for number in range(SAMPLE_COUNT):
                is_corrupt = name == "b" and number in CORRUPT_NUMBERS
                (data_directory / f"{number:03}.txt").write_text("" if is_corrupt else str(number))
            (data_directory / "rows.txt").write_text(" ".join(f"{number:03}.txt" for number in range(SAMPLE_COUNT)))
        proxy = ConnectProxy(deployment.reserve_port(), deployment.client_ports, mbit_per_s=2)
        deployment.start_process("replica0")
        deployment.start_process("a")
        deployment.start_process("b", environment={"HTTPS_PROXY": proxy.url})
        deployment.check_command("run", "start", "cluster.toml", "--no-check")
        if not wait_until(lambda: proxy.uploaded_bytes > 1_500_000, 60):
            return 2
        deployment.stop_process("b")
        if is_control:
            wait_until(lambda: ", 1 with a session" in deployment.check_command("status"), 60)
        deployment.start_process("b", environment={"HTTPS_PROXY": proxy.url})
        restarted_at = time.monotonic()
        is_finished = wait_until(lambda: deployment.get_json("status")["run"]["phase"] == "finished", WAIT_TIMEOUT_S)
        if not (is_refused := "two processes use its bundle" in deployment.read_log("b")):
            print("note: the new process was never refused")
        print(deployment.check_command("status"))
        print(f"{time.monotonic() - restarted_at:.0f} s after the restart: {is_finished=}, {is_refused=}")
        return int(not is_finished)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
