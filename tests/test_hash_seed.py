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


def test_children_have_the_default_seed_or_a_fixed_one_of_their_parent(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", os.getcwd())
    hashes = []
    for seed in ("random", "0", "7", "7"):
        monkeypatch.setenv("PYTHONHASHSEED", seed)
        child = start_child("hash", f"{__name__}:send_hash", EmptyConfig())
        with child.socket:
            hashes.append(int(child.socket.recv(100)))
        child.process.wait()
    assert hashes[0] == hashes[1] != hashes[2] == hashes[3]


@pytest.mark.skipif(sys.platform != "linux", reason="it reads the process name from /proc")
@pytest.mark.parametrize("command", ["client", "plan", "run compare"])
def test_command_has_one_seed_and_keeps_its_process_name(tmp_path, command):
    script = tmp_path / "gpsl-script"
    script.write_text(
        f"#!{sys.executable}\nimport atexit\nfrom gpsl.cli.main import main\n"
        f"atexit.register(lambda: {PRINT_HASH})\nmain()\n"
    )
    script.chmod(0o755)
    lines = [
        subprocess.check_output(
            [script, *command.split(), "--help"], env=os.environ | {"PYTHONHASHSEED": seed}, text=True
        ).splitlines()[-1]
        for seed in ("random", "0", "7")
    ]
    assert lines[0] == lines[1] != lines[2]
    assert all(line.startswith("hash") and line.endswith(script.name) for line in lines)
