"""Tests marked `slow` or `timm` are deselected unless `-m` is given, as in `-m slow`."""

import os

# The tests' tensors are tiny. Thread pools would only spin, and starve the processes of a test's cluster.
os.environ.setdefault("OMP_NUM_THREADS", "1")
# The tests connect to loopback only, and start their own proxies.
for name in ("HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy"):
    os.environ.pop(name, None)

OPTIONAL_MARKERS = {
    "slow": "exceeds the time budget of the default suite",
    "timm": "needs timm and torchvision, which `make test-xray` installs",
}


def pytest_configure(config):
    for name, description in OPTIONAL_MARKERS.items():
        config.addinivalue_line("markers", f"{name}: {description}")


def is_optional(item):
    return any(map(item.get_closest_marker, OPTIONAL_MARKERS))


def pytest_collection_modifyitems(config, items):
    if config.option.markexpr or "-m" in config.invocation_params.args:
        return
    config.hook.pytest_deselected(items=list(filter(is_optional, items)))
    items[:] = [item for item in items if not is_optional(item)]
