"""Tests marked `slow` are deselected unless `-m` is given: `-m slow` runs them, and `-m ""` runs all."""

import os

# The tests' tensors are tiny. Thread pools would only spin, and starve the processes of a test's cluster.
os.environ.setdefault("OMP_NUM_THREADS", "1")
# The tests connect to loopback only, and start their own proxies.
for name in ("HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy"):
    os.environ.pop(name, None)


def pytest_configure(config):
    config.addinivalue_line("markers", "slow: exceeds the time budget of the default suite")


def pytest_collection_modifyitems(config, items):
    if config.option.markexpr or "-m" in config.invocation_params.args:
        return
    config.hook.pytest_deselected(items=[item for item in items if item.get_closest_marker("slow")])
    items[:] = [item for item in items if not item.get_closest_marker("slow")]
