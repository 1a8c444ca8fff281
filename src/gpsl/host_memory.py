"""How much of its host's memory a process may take."""

import contextlib
import re
import resource
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

MAX_CACHE_FRACTION = 0.25
MIN_AVAILABLE_FRACTION = 0.5
"""Other programs may share the host."""
MAX_ALLOCATED_FRACTION = 0.8


def can_grow_cache(cache_bytes: int, root: Path = Path("/")) -> bool:
    """Return whether a client's cache may grow to `cache_bytes` now. It never may without `/proc`."""
    limits = [resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA)]
    try:
        sizes = _read_sizes(root / "proc/meminfo")
        limits += [sizes["MemTotal"], *(limit for _, limit in _list_group_limits(root))]
        is_host_idle = sizes["MemAvailable"] >= MIN_AVAILABLE_FRACTION * sizes["MemTotal"]
    except (OSError, KeyError):
        return False
    return is_host_idle and cache_bytes <= MAX_CACHE_FRACTION * min(set(limits) - {resource.RLIM_INFINITY})


def measure_available_bytes(root: Path = Path("/")) -> int:
    """Return the minimum over the host and this process's control groups. The page cache is available."""
    sizes = [_read_sizes(root / "proc/meminfo")["MemAvailable"]]
    for directory, limit in _list_group_limits(root):
        statistics = (directory / "memory.stat").read_text()
        pattern = r"^total_(?:rss|shmem) (\d+)" if "total_rss" in statistics else r"^(?:anon|shmem) (\d+)"
        sizes.append(limit - sum(map(int, re.findall(pattern, statistics, re.MULTILINE))))
    return max(0, min(sizes))


@contextlib.contextmanager
def limit_allocations() -> Iterator[None]:
    """Make an allocation raise before Linux would kill a process for it. Without `/proc`, do nothing."""
    limits = resource.getrlimit(resource.RLIMIT_DATA)
    with contextlib.suppress(OSError, KeyError):
        limit = _read_sizes(Path("/proc/self/status"))["VmData"]
        limit += int(MAX_ALLOCATED_FRACTION * measure_available_bytes())
        if limits[0] == resource.RLIM_INFINITY or limit < limits[0]:
            resource.setrlimit(resource.RLIMIT_DATA, (limit, limits[1]))
    try:
        yield
    finally:
        if resource.getrlimit(resource.RLIMIT_DATA) != limits:
            resource.setrlimit(resource.RLIMIT_DATA, limits)


def _read_sizes(path: Path) -> dict[str, int]:
    return {name: 1024 * int(size) for name, size in re.findall(r"(\w+):\s+(\d+) kB", path.read_text())}


def _list_group_limits(root: Path) -> list[tuple[Path, int]]:
    """Return the directories and memory limits of this process's control groups and of their ancestors."""
    limits = []
    groups = re.findall(r"^\d+:(|memory):/(.*)", (root / "proc/self/cgroup").read_text(), re.MULTILINE)
    for controller, group in groups:
        for ancestor in (group, *PurePosixPath(group).parents):
            directory = root / "sys/fs/cgroup" / controller / ancestor
            for name in ("memory.limit_in_bytes",) if controller else ("memory.max", "memory.high"):
                with contextlib.suppress(OSError, ValueError):
                    limits.append((directory, int((directory / name).read_text())))
    return limits
