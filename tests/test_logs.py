import json
import logging.config
import os
import random
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from gpsl.processes import start_child


def test_python_warning_is_one_json_line():
    program = (
        "import warnings, gpsl.logs; gpsl.logs.configure_logging('client'); warnings.warn('padded data')"
    )
    (line,) = subprocess.run([sys.executable, "-c", program], capture_output=True).stderr.splitlines()
    record = json.loads(line)
    assert (record["level"], record["process"]) == ("warning", "client")
    assert "padded data" in record["message"]


@pytest.mark.parametrize(("inode_offset", "expected"), [(0, ["<6>", "<4>", "<3>"]), (1, ["", "", ""])])
def test_only_lines_for_the_journal_start_with_their_priority(tmp_path, inode_offset, expected):
    program = "import logging, gpsl.logs; gpsl.logs.configure_logging('client')\n"
    program += "for level in (logging.INFO, logging.WARNING, logging.ERROR): logging.log(level, 'a\\nb')"
    path = tmp_path / "stream"
    with path.open("w") as stream:
        environment = os.environ | {
            "JOURNAL_STREAM": f"{path.stat().st_dev}:{path.stat().st_ino + inode_offset}"
        }
        subprocess.run([sys.executable, "-c", program], stderr=stream, env=environment, check=True)
    assert [line.partition("{")[0] for line in path.read_text().splitlines()] == expected


LOGGING_CHANGES = [
    "logging.config.dictConfig({'version': 1})",
    "logging.config.dictConfig({'version': 1, 'root': {'level': 'ERROR', 'handlers': []}})",
    "logging.basicConfig(force=True)",
    "logging.disable()",
    "logging.root.setLevel(logging.CRITICAL)",
    "logging.root.handlers.clear()",
    "logging.root.addHandler(logging.StreamHandler())",
]


class ChangeConfig(msgspec.Struct):
    statements: list[str]


def log_after_changes(config: ChangeConfig, parent_socket):
    earlier_logger = logging.getLogger("gpsl.client.earlier")
    for index, statement in enumerate(config.statements):
        exec(statement)
        earlier_logger.info(statement)
        logging.getLogger(f"gpsl.later.{index}").info(statement)


@pytest.mark.parametrize("seed", range(3))
def test_task_cannot_disable_or_repeat_log_lines(tmp_path, monkeypatch, seed):
    statements = random.Random(seed).choices(LOGGING_CHANGES, k=12)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1]), prepend=os.pathsep)
    with (tmp_path / "log").open("wb") as log_file:
        child = start_child(
            "trainer", f"{__name__}:log_after_changes", ChangeConfig(statements), (), log_file
        )
    with child.socket:
        assert child.process.wait() == 0
    messages = [json.loads(line)["message"] for line in (tmp_path / "log").read_text().splitlines()]
    assert messages[::2] == messages[1::2] == statements
