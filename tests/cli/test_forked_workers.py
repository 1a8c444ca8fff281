"""A forked worker can miss a SIGTERM that a Python handler receives, and `Pool.terminate` then hangs."""

import subprocess
import sys

import pytest

PROGRAM = """
import multiprocessing, signal, threading
from gpsl.cli import main

def wait_forever(started):
    started.set()
    threading.Event().wait()

def terminate_worker():
    context, handler = multiprocessing.get_context("fork"), signal.getsignal(signal.SIGTERM)
    worker = context.Process(target=wait_forever, args=(started := context.Event(),))
    worker.start()
    started.wait()
    worker.terminate()
    worker.join(60)
    worker.kill()
    assert worker.exitcode == -signal.SIGTERM
    assert signal.getsignal(signal.SIGTERM) is handler
    assert signal.SIGTERM not in signal.pthread_sigmask(signal.SIG_BLOCK, [])

main.app = terminate_worker
main.main()
"""


@pytest.mark.xfail(
    strict=True, raises=subprocess.CalledProcessError, reason="only a serving client resets it"
)
def test_forked_worker_inherits_no_signal_handler_of_the_command():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)
