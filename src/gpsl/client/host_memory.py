"""How much of its host's memory a client may take for its cache."""

import contextlib
import re
import resource
from pathlib import Path, PurePosixPath

MAX_CACHE_FRACTION = 0.25
MIN_AVAILABLE_FRACTION = 0.5
"""Other programs may share the host."""


def can_grow_cache(cache_bytes: int, root: Path = Path("/")) -> bool:
    """Return whether the cache may grow to `cache_bytes` now. It never may on a host without `/proc`."""
    try:
        kibibytes = dict(re.findall(r"(\w+): +(\d+) kB", (root / "proc/meminfo").read_text()))
        total_bytes, available_bytes = (1024 * int(kibibytes[key]) for key in ("MemTotal", "MemAvailable"))
        limit_bytes = min([total_bytes, *_list_limits(root)])
    except (OSError, KeyError):
        return False
    is_host_idle = available_bytes >= MIN_AVAILABLE_FRACTION * total_bytes
    return is_host_idle and cache_bytes <= MAX_CACHE_FRACTION * limit_bytes


def _list_limits(root: Path) -> list[int]:
    """Return the memory limits of this process, of its control groups and of their ancestors."""
    limits = [resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA)]
    groups = re.findall(r"^\d+:(|memory):/(.*)", (root / "proc/self/cgroup").read_text(), re.MULTILINE)
    for controller, group in groups:
        for ancestor in (group, *PurePosixPath(group).parents):
            for name in ("memory.limit_in_bytes",) if controller else ("memory.max", "memory.high"):
                with contextlib.suppress(OSError, ValueError):
                    limits.append(int((root / "sys/fs/cgroup" / controller / ancestor / name).read_text()))
    return [limit for limit in limits if limit != resource.RLIM_INFINITY]
