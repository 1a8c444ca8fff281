import pytest

from gpsl.settings import RunSettings, convert_toml


@pytest.mark.parametrize(
    ("overrides", "expected_s"),
    [
        ([], 300),
        (["training.max_prefetch_bytes=1000"], 86_400),
        (["training.max_prefetch_bytes=1000", "cluster.departure_timeout_s=300"], 300),
    ],
)
def test_disk_store_raises_only_the_default_timeout(overrides, expected_s):
    assert convert_toml({}, RunSettings, overrides, "test").cluster.departure_timeout_s == expected_s
