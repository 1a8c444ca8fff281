"""Runs the README's Task and the tutorial as they are written."""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from tests.docs.pages import REPOSITORY_ROOT, list_code_blocks, write_named_files

SCRIPT_TIMEOUT_S = 380
TUTORIAL_PORT_PATTERN = r"(?<=_port = )\d+"


def run_script(script, directory):
    """Run `script` in bash until its first error, and return its output. Kill what it leaves running."""
    search_path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    output_path = directory / "output.txt"
    with output_path.open("w") as output_file:
        process = subprocess.Popen(
            ["bash", "-ec", script],
            cwd=directory,
            env=os.environ | {"PATH": search_path},
            stdout=output_file,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    try:
        process.wait(SCRIPT_TIMEOUT_S)
    finally:
        if process.returncode != 0:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
    assert process.returncode == 0, output_path.read_text()
    return output_path.read_text()


def reserve_port(exit_stack):
    """Bind without listening: a replica can then listen on the port, and nothing else is assigned it."""
    reservation = exit_stack.enter_context(socket.socket())
    reservation.bind(("127.0.0.1", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return reservation.getsockname()[1]


def test_readme_task_trains(tmp_path):
    page = REPOSITORY_ROOT / "README.md"
    write_named_files(page, tmp_path)
    (script,) = [block for block in list_code_blocks(page, "sh") if block.startswith("gpsl ")]
    run_script(script, tmp_path)

    summary = json.loads((tmp_path / "runs" / "first" / "summary.json").read_text())
    assert summary["audit_passed"] and summary["is_exact"]
    assert summary["final_loss"] < 0.4
    assert (tmp_path / "runs" / "first" / "report.html").exists()


@pytest.mark.slow
def test_tutorial_runs_from_start_to_end(tmp_path):
    page = REPOSITORY_ROOT / "docs" / "tutorial.md"
    write_named_files(page, tmp_path)
    with contextlib.ExitStack() as exit_stack:
        script = "".join(list_code_blocks(page, "sh"))
        script = re.sub(TUTORIAL_PORT_PATTERN, lambda _: str(reserve_port(exit_stack)), script)
        output = run_script(script + "wait", tmp_path)

    assert "identical weights" in output
    assert output.count("Audit passed") == 3
    summary = json.loads((tmp_path / "runs" / "faults" / "summary.json").read_text())
    assert summary["faults_fired"] == 1
    assert (summary["committed_steps"], summary["borrowed_samples"]) == (97, 48)
    assert summary["validation"]["accuracy"] > 0.9
    assert (tmp_path / "model.safetensors").exists()
