import pytest

from gpsl.host_memory import measure_available_bytes

GIB = 2**30


@pytest.mark.parametrize(
    ("group", "group_files", "expected_gib"),
    [
        ("0::/a", {"a/memory.max": "max"}, 12),
        ("0::/a/b", {"a/memory.max": 8 * GIB, "a/memory.stat": f"anon {GIB}\nfile {GIB}\nshmem {GIB}"}, 6),
        (
            "4:memory:/",
            {"memory/memory.limit_in_bytes": 4 * GIB, "memory/memory.stat": f"rss {GIB}\ntotal_rss {GIB}"},
            3,
        ),
    ],
)
def test_available_memory_is_the_minimum_of_host_and_groups(tmp_path, group, group_files, expected_gib):
    files = {f"sys/fs/cgroup/{name}": value for name, value in group_files.items()}
    files |= {"proc/meminfo": f"MemAvailable:   {12 * 2**20} kB", "proc/self/cgroup": group}
    for name, content in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{content}\n")
    assert measure_available_bytes(tmp_path) == expected_gib * GIB
