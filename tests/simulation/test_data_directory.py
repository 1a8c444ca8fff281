"""How `gpsl simulate --data-dir` completes `[population]`."""

import pytest

from gpsl.errors import GpslError
from gpsl.simulation.workload_files import list_data_directories, load_workload
from tests.cli.image_task import CLASSES, TASK_NAME, write_clinic

SETTINGS = f'[training]\ntask = "{TASK_NAME}"\nbatch_size = 8\n[task]\nclasses = {CLASSES}\n'


def load_directory_workload(directory, text):
    for name, sample_count in (("South", 3), ("North", 7)):
        write_clinic(directory / "data" / name, sample_count, 1, seed=0)
    (directory / "workload.toml").write_text(text)
    return load_workload(directory / "workload.toml", [], list_data_directories(directory / "data"))


@pytest.mark.parametrize(
    ("population", "expected_counts"),
    [("", [7, 3]), ("[population]\nclients = 2", [7, 3]), ("[population]\nsample_counts = [5, 6]", [5, 6])],
)
def test_omitted_sample_counts_come_from_the_datasets(tmp_path, population, expected_counts):
    assert (
        load_directory_workload(tmp_path, SETTINGS + population).population.sample_counts == expected_counts
    )


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        (SETTINGS + "[population]\nclients = 3", "2 subdirectories for 3 clients"),
        (SETTINGS + "[population]\nsample_counts = [9]", "2 subdirectories for 1 clients"),
        (SETTINGS + "[populations]", "unknown field `populations`"),
        (SETTINGS.replace("= 8", "= 11"), "10 samples, fewer than training.batch_size = 11"),
        ("", "the synthetic task does not read --data-dir"),
    ],
)
def test_mismatch_names_the_cause(tmp_path, text, expected_message):
    with pytest.raises(GpslError, match=expected_message):
        load_directory_workload(tmp_path, text)


def test_workload_without_sample_counts_suggests_a_data_directory(tmp_path):
    (tmp_path / "workload.toml").write_text(SETTINGS)
    with pytest.raises(GpslError, match="pass --data-dir"):
        load_workload(tmp_path / "workload.toml", [], None)
