"""Keeps a process's handlers of SIGTERM and SIGINT out of the workers that a Task forks."""

import functools
import os
import signal

STOP_SIGNALS = signal.SIGTERM, signal.SIGINT


@functools.cache
def register_signal_reset() -> None:
    """Give every later fork the default actions. The signals are blocked until the child has them.

    An inherited Python handler can miss a signal, so `Pool.terminate` would wait forever. An inherited wakeup
    descriptor would pass the worker's signals to the parent's event loop.
    """
    os.register_at_fork(
        before=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS),
        after_in_parent=lambda: signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS),
        after_in_child=_reset_signal_handlers,
    )


def _reset_signal_handlers() -> None:
    signal.set_wakeup_fd(-1)
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
