"""A set of strings has one order in every process that runs a Task."""

import os
import subprocess
import sys

import msgspec
import pytest

from gpsl.processes import start_child

PRINT_HASH = "print('hash', hash('label'), open('/proc/self/comm').read().strip())"


class EmptyConfig(msgspec.Struct):
    pass


def send_hash(config: EmptyConfig, connection):
    connection.sendall(str(hash("label")).encode())


def test_children_have_one_seed_whatever_their_parent_has(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", os.getcwd())
    hashes = set()
    for seed in ("random", "7"):
        monkeypatch.setenv("PYTHONHASHSEED", seed)
        child = start_child("hash", f"{__name__}:send_hash", EmptyConfig())
        with child.socket:
            hashes.add(int(child.socket.recv(100)))
        child.process.wait()
    assert len(hashes) == 1


@pytest.mark.skipif(sys.platform != "linux", reason="it reads the process name from /proc")
@pytest.mark.parametrize("command", ["client", "plan", "run compare"])
def test_command_has_one_seed_and_keeps_its_process_name(tmp_path, command):
    script = tmp_path / "gpsl-script"
    script.write_text(
        f"#!{sys.executable}\nimport atexit\nfrom gpsl.cli.main import main\n"
        f"atexit.register(lambda: {PRINT_HASH})\nmain()\n"
    )
    script.chmod(0o755)
    lines = {
        subprocess.check_output(
            [script, *command.split(), "--help"], env=os.environ | {"PYTHONHASHSEED": seed}, text=True
        ).splitlines()[-1]
        for seed in ("random", "7")
    }
    (line,) = lines
    assert line.startswith("hash") and line.endswith(script.name)
