"""`gpsl audit --sample-id` reports validation uploads, and exits with 3 if its answer may lack a use."""

import os
import shutil

import pytest
import torch
from torch.utils.data import Subset, TensorDataset
from typer.testing import CliRunner

from gpsl.audit.sample_lookup import INCOMPLETE_EXIT_CODE
from gpsl.cli.main import app
from gpsl.client.validation_records import COMPLETE_MARKER_NAME, read_validation_records
from gpsl.storage.records import encode_record, iterate_records
from tests.audit.recorded_run import RecordedRun
from tests.audit.test_sample_lookup import open_announced_worker
from tests.client.test_worker import run_validation, start_validation_worker

TRAINED_INDEX, UNUSED_INDEX = 5, 99


def run_lookup(directory, sample_id, *options):
    arguments = "audit", "--sample-id", sample_id, "--state-dir", directory, *options
    result = CliRunner().invoke(app, list(map(str, arguments)))
    return result.exit_code, result.output


@pytest.fixture(autouse=True)
def create_previous_run(tmp_path):
    """The worker of `start_validation_worker` expects the records of run 01."""
    (tmp_path / "records" / "01").mkdir(parents=True)


def build_images(has_ids=True):
    """The third image is not finite, so the client omits it."""
    inputs = torch.rand(6, 1, 8, 8).index_fill(0, torch.tensor([2]), torch.nan)
    dataset = TensorDataset(inputs, torch.zeros(6, dtype=torch.int64))
    if has_ids:
        dataset.sample_ids = [f"{name}.png" for name in "fedcba"]
    return Subset(dataset, [0, 1, 2, 3])


@pytest.mark.parametrize(
    ("sample_id", "is_sent"), [("f.png", True), ("c.png", True), ("d.png", False), ("a.png", False)]
)
def test_lookup_reports_exactly_the_sent_validation_samples(tmp_path, sample_id, is_sent):
    run_validation(start_validation_worker(tmp_path, lambda _: build_images()))
    exit_code, output = run_lookup(tmp_path, sample_id)
    assert exit_code == 1
    assert (f"sample {sample_id!r} was sent for validation in run {bytes(16).hex()}" in output) == is_sent
    assert ("no record" in output) != is_sent


def test_validation_records_have_each_sample_once_and_no_id(tmp_path):
    worker = start_validation_worker(tmp_path, lambda _: build_images())
    for _ in range(3):
        run_validation(worker)
    (path,) = tmp_path.glob("records/*/validated-*")
    assert [len(record.indices) // 4 for record in read_validation_records(path.parent)] == [3]
    assert b".png" not in path.read_bytes()


def test_validation_samples_without_ids_are_found_only_by_index(tmp_path):
    run_validation(start_validation_worker(tmp_path, lambda _: build_images(has_ids=False)))
    assert "validation dataset index '3' was sent" in run_lookup(tmp_path, 3)[1]
    exit_code, output = run_lookup(tmp_path, "f.png")
    assert exit_code == INCOMPLETE_EXIT_CODE and "its samples have no ids" in output


@pytest.mark.parametrize("pattern", ["sample-lists/*", "records/*/" + COMPLETE_MARKER_NAME])
def test_validation_use_is_unknown_without_its_evidence(tmp_path, pattern):
    run_validation(start_validation_worker(tmp_path, lambda _: build_images()))
    for path in tmp_path.glob(pattern):
        path.unlink()
    exit_code, output = run_lookup(tmp_path, "a.png")
    assert exit_code == INCOMPLETE_EXIT_CODE and "the validation of run" in output


def select_records(directory):
    return "--records", directory / "records" / "clinic-0"


def serve_two_runs(directory):
    """Return the record directory of each run. Two processes serve each."""
    first = RecordedRun([32], 8, window_steps=1)
    first.cluster.applied_index = 1  # It orders the runs.
    directories = [serve_run(directory, first)]
    return [*directories, serve_run(directory, RecordedRun([32], 8, window_steps=1, previous=first))]


def serve_run(directory, run):
    open_announced_worker(directory, run)
    run.commit_windows().write_commits(directory)
    for records in (run.records[0][:2], run.records[0][2:]):
        worker = open_announced_worker(directory, run)
        for record in records:
            worker._records.append_record(record)
    return run.get_run_directory(directory, 0)


def remove_last_record(path):
    path.write_bytes(b"".join(map(encode_record, list(iterate_records(path.read_bytes()))[:-1])))


LOSSES = {
    "run": shutil.rmtree,
    "last file": lambda directory: os.remove(directory / "samples-000001"),
    "last record": lambda directory: remove_last_record(directory / "samples-000001"),
}


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("run_index", [0, 1])
def test_lost_records_are_named_whether_or_not_a_use_remains(tmp_path, run_index, loss):
    directory = serve_two_runs(tmp_path)[run_index]
    assert [
        run_lookup(tmp_path, index, *select_records(tmp_path))[0] for index in (TRAINED_INDEX, UNUSED_INDEX)
    ] == [0, 1]
    LOSSES[loss](directory)
    for index, expected in ((TRAINED_INDEX, "may have further uses"), (UNUSED_INDEX, "use is unknown")):
        exit_code, output = run_lookup(tmp_path, index, *select_records(tmp_path))
        assert exit_code == INCOMPLETE_EXIT_CODE and expected in output and str(directory) in output


def test_recorded_state_loss_allows_the_proof_of_a_use_and_no_denial(tmp_path):
    (serve_run(tmp_path, RecordedRun([32], 8, window_steps=1)) / "lost-records").touch()
    exit_code, output = run_lookup(tmp_path, TRAINED_INDEX, *select_records(tmp_path))
    assert exit_code == 0 and "may have further uses" in output
    assert run_lookup(tmp_path, UNUSED_INDEX, *select_records(tmp_path))[0] == INCOMPLETE_EXIT_CODE


def test_restart_does_not_reuse_the_number_of_a_lost_file(tmp_path):
    directory = serve_run(tmp_path, run := RecordedRun([32], 8, window_steps=1))
    LOSSES["last file"](directory)
    open_announced_worker(tmp_path, run)._records.append_record(*run.records[0][:2] * 2)
    assert (
        "samples-000001 was not searched" in run_lookup(tmp_path, UNUSED_INDEX, *select_records(tmp_path))[1]
    )


def test_selection_of_runs_proves_a_use_and_denies_none(tmp_path):
    first, second = serve_two_runs(tmp_path)
    shutil.copytree(first, tmp_path / "selection" / first.name)
    for index, expected_code in ((TRAINED_INDEX, 0), (UNUSED_INDEX, INCOMPLETE_EXIT_CODE)):
        exit_code, output = run_lookup(tmp_path, index, "--records", tmp_path / "selection")
        assert exit_code == expected_code and f"run {second.name} was not searched" in output


def test_restored_state_makes_the_use_unknown_until_the_client_connects(tmp_path):
    serve_run(directory := tmp_path / "state", run := RecordedRun([32], 8, window_steps=1))
    shutil.copytree(directory, tmp_path / "backup")
    shutil.rmtree(directory)
    (tmp_path / "backup").rename(directory)
    exit_code, output = run_lookup(directory, UNUSED_INDEX, *select_records(directory))
    assert exit_code == INCOMPLETE_EXIT_CODE and "the state directory is a copy" in output
    open_announced_worker(directory, run)
    assert run_lookup(directory, UNUSED_INDEX, *select_records(directory))[0] == 1
