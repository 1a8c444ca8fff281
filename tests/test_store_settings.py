import pytest

from gpsl.errors import ConfigurationError
from gpsl.settings import RunSettings, check_cluster_changes, convert_toml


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


def test_removed_deferral_setting_is_refused_with_its_substitutes():
    with pytest.raises(ConfigurationError, match=r"deferral_timeout_s was removed.*max_prefetch_bytes"):
        convert_toml({}, RunSettings, ["cluster.deferral_timeout_s=45"], "test")
    with pytest.raises(ConfigurationError, match="deferral_timeout_s was removed"):
        check_cluster_changes({"cluster": {"deferral_timeout_s": 45}})
