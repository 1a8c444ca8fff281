"""A signal during the start ends the process, whatever the code that it interrupts catches."""

import subprocess
import sys

SCRIPT = """
import contextlib, signal
from gpsl.cli.common import exit_on_signals
exit_on_signals()
with contextlib.suppress(BaseException):
    signal.raise_signal(signal.SIGTERM)
raise SystemExit(3)
"""


def test_import_that_catches_every_exception_cannot_ignore_sigterm():
    assert subprocess.run([sys.executable, "-c", SCRIPT]).returncode == 0
