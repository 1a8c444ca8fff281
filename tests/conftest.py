"""Tests marked `slow`, `timm` or `known_issue` are deselected unless `-m` is given, as in `-m slow`."""

import gc
import os
from unittest import mock

import pytest

# The tests' tensors are tiny. Thread pools would only spin, and starve the processes of a test's cluster.
os.environ.setdefault("OMP_NUM_THREADS", "1")
# The tests connect to loopback only, and start their own proxies.
for name in ("HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy"):
    os.environ.pop(name, None)

OPTIONAL_MARKERS = {
    "slow": "exceeds the time budget of the default suite",
    "timm": "needs timm and torchvision, which `make test-xray` installs",
    "known_issue": "shows an open bug on real processes; `make test-known-issues` runs these",
}


def pytest_configure(config):
    for name, description in OPTIONAL_MARKERS.items():
        config.addinivalue_line("markers", f"{name}: {description}")


@pytest.fixture(autouse=True)
def accept_new_labels_files():
    """Tests read a labels file just after they have written it. The processes that they start still wait."""
    with mock.patch("gpsl.data.file_writes.MIN_FILE_AGE_S", 0.0):  # `monkeypatch` would be undone too late.
        yield


def is_optional(item):
    return any(map(item.get_closest_marker, OPTIONAL_MARKERS))


def distribute_long_tests(items, worker_count):
    """Put the tests with a timeout of their own first in the equal slices that xdist gives its workers."""
    long_items = [item for item in items if item.get_closest_marker("timeout")]
    pending, ordered = [item for item in items if item not in long_items], []
    for worker in range(worker_count):
        first_items = long_items[worker::worker_count]
        other_count = max(0, (len(items) - len(ordered)) // (worker_count - worker) - len(first_items))
        ordered += first_items + pending[:other_count]
        del pending[:other_count]
    return ordered


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if not (config.option.markexpr or "-m" in config.invocation_params.args):
        config.hook.pytest_deselected(items=list(filter(is_optional, items)))
        items[:] = [item for item in items if not is_optional(item)]
    if hasattr(config, "workerinput"):
        items[:] = distribute_long_tests(items, config.workerinput["workercount"])


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """Garbage collections would traverse torch and all test modules again and again, and find nothing."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.enable()
