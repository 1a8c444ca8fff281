"""How a file and `--set` select between the automatic schedule and explicit windows."""

import pytest

from gpsl.errors import ConfigurationError
from gpsl.settings import RunSettings, TrainingSettings, convert_toml


def load_training(table, *overrides):
    overrides = [f"training.{override}" for override in overrides]
    return convert_toml({"training": dict(table)}, RunSettings, overrides, "run.toml").training


@pytest.mark.parametrize("key", ["window_steps", "pipeline_depth"])
def test_automatic_schedule_conflicts_with_explicit_windows_of_the_same_source(key):
    message = rf"run.toml: training.automatic_schedule = true conflicts with .*training.{key}"
    with pytest.raises(ConfigurationError, match=message):
        load_training({"automatic_schedule": True, key: 1})
    with pytest.raises(ConfigurationError, match=message):
        load_training({}, "automatic_schedule=true", f"{key}=1")


@pytest.mark.parametrize(
    ("table", "override", "expected"),
    [
        ({"automatic_schedule": True}, "pipeline_depth=2", {"pipeline_depth": 2}),
        ({"automatic_schedule": True}, "seed=2", {"automatic_schedule": True, "seed": 2}),
        ({"window_steps": 4, "pipeline_depth": 2}, "automatic_schedule=true", {"automatic_schedule": True}),
        ({"window_steps": 4}, "automatic_schedule=false", {"window_steps": 4}),
    ],
)
def test_override_replaces_the_other_schedule_of_the_file(table, override, expected):
    assert load_training(table, override) == TrainingSettings(**expected)
