"""`--example-data` measures the rows that the run will send."""

import pytest

from gpsl.cli.run_package import measure_row
from gpsl.errors import ConfigurationError
from gpsl.model.loading import import_task_class
from gpsl.settings import RunSettings, TrainingSettings
from tests.client.test_sample_identity import NumberedSamples
from tests.client.test_worker import CLASSES, TASK_NAME


def test_evaluation_without_training_samples_measures_a_validation_row(tmp_path, monkeypatch):
    settings = RunSettings(TrainingSettings(task=TASK_NAME), task={"classes": CLASSES})
    task_class, samples = import_task_class(TASK_NAME), NumberedSamples(range(5))
    monkeypatch.setattr(task_class, "load_dataset", lambda *_: samples)
    expected = measure_row(settings, tmp_path)
    monkeypatch.setattr(task_class, "load_dataset", lambda *_: [])
    monkeypatch.setattr(task_class, "load_validation_dataset", lambda *_: samples)
    assert measure_row(settings.disable_training(), tmp_path) == expected
    with pytest.raises(ConfigurationError, match="has no readable sample"):
        measure_row(settings, tmp_path)
