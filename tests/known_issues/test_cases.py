"""Each script in `cases/` shows one open bug of docs/known-issues.md on real processes.

A script exits with 1 while its bug exists, with 0 once it is fixed, and with 2 if its set-up has failed.
`--control` leaves the trigger out. A fix deletes its script, and adds a test at the cheapest level that fails
without it. The promise ids, line numbers and figures in the docstrings are those of release 0.5.0.
"""

import signal
import subprocess
import sys
from pathlib import Path

import pytest

TIMEOUT_S = 1500
SCRIPTS = sorted(Path(__file__).with_name("cases").rglob("*.py"))


class OpenBugError(Exception):
    pass


@pytest.mark.known_issue
@pytest.mark.timeout(TIMEOUT_S + 60)
@pytest.mark.xfail(raises=OpenBugError, strict=True)
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_case_behaves_as_promised(script):
    with subprocess.Popen(
        [sys.executable, script], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            output, _ = process.communicate(timeout=TIMEOUT_S)
        finally:
            process.send_signal(signal.SIGINT)  # The script then ends its own processes.
    if process.returncode == 1:
        raise OpenBugError(output)
    assert process.returncode == 0, output
