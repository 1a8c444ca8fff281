"""The policy file, and the limit on the values that a sample sends."""

import pytest
import torch

from gpsl.client.passes.engine import ClientEngine
from gpsl.client.policy import ClientPolicy, PolicyError, load_policy
from gpsl.errors import ConfigurationError
from gpsl.settings import DeclaredRow, RunSettings, TaskPackage, TrainingSettings
from tests.cli.image_task import IMAGE_SIZE, TASK_NAME

INPUTS, LABELS = torch.zeros(2, IMAGE_SIZE, IMAGE_SIZE), torch.zeros(2, 2)


def build_engine(max_values_per_sample=None, package=None):
    """The model sends 16 activation values for each sample."""
    settings = RunSettings(TrainingSettings(task=TASK_NAME), package=package)
    policy = ClientPolicy(max_values_per_sample=max_values_per_sample)
    return ClientEngine(settings, torch.device("cpu"), policy=policy)


def test_default_policy_runs_no_delivered_code(tmp_path):
    (path := tmp_path / "policy.toml").write_text("\ufeffmax_mbit_per_s = 20\r\n")
    assert load_policy(None).task_source == load_policy(path).task_source == "local"


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('task_source = "all"', "the valid values are 'approved', 'local', 'signed'"),
        ('training_hours = "19:00-06:00"', "policy.toml: training_hours needs a time_zone"),
        ("max_values = 3", "unknown field `max_values`"),
        ("max_values_per_sample = 0", "max_values_per_sample"),
        ("max_mbit_per_s = nan", "max_mbit_per_s"),
    ],
)
def test_invalid_policy_names_its_cause(tmp_path, text, message):
    (path := tmp_path / "policy.toml").write_text(text)
    with pytest.raises(ConfigurationError, match=message):
        load_policy(path)


def test_limit_counts_activations_and_labels():
    assert build_engine(18).measure_layout(INPUTS, LABELS).value_count == 18
    with pytest.raises(PolicyError, match="would send 18 values"):
        build_engine(17).measure_layout(INPUTS, LABELS)


def test_rows_cannot_exceed_what_the_package_declares():
    engine = build_engine(package=TaskPackage(bytes(32), 1, DeclaredRow("fewer values", 17), b"", b""))
    with pytest.raises(PolicyError, match="the package declares fewer values"):
        engine.measure_layout(INPUTS, LABELS)


def test_limit_applies_to_every_pass_without_a_measured_layout():
    engine = build_engine(15)
    for _ in range(2):
        with pytest.raises(PolicyError):
            engine.run_forward(engine._initial_weights, INPUTS, (0, 0, 0))
        with pytest.raises(PolicyError):
            engine.run_validation(engine._initial_weights, INPUTS)
