"""Under other Task code, a client repeats a sealed window only with the same weight gradient."""

import contextlib
from collections import deque

import pytest
from msgspec.structs import replace

from gpsl.client.passes.sealed_gradients import SEALED_GRADIENTS_FILE_NAME, SealedGradients
from gpsl.client.worker import ClientWorker
from gpsl.errors import DataError
from tests.client.test_sample_identity import NumberedSamples, open_epoch
from tests.client.test_worker import create_work, finish_job, start_worker


@pytest.mark.parametrize(
    ("task_digest", "sealed_attempt", "factor", "is_refused"),
    [("new", 1, 2, True), ("new", 1, 1, False), ("new", 0, 2, False), ("old", 1, 2, False)],
)
def test_only_an_edited_backward_pass_of_a_sealed_window_is_refused(
    tmp_path, task_digest, sealed_attempt, factor, is_refused
):
    def run_window(task_digest, attempt, sealed_attempt, factor):
        worker = start_worker(tmp_path, load_dataset=lambda _: NumberedSamples(range(8)))
        worker._sealed_gradients = SealedGradients(tmp_path, bytes(16), task_digest)
        run_backward = worker._engine.run_backward
        worker._engine.run_backward = lambda *arguments: factor * run_backward(*arguments)
        job = create_work(open_epoch(worker, 0), range(4), attempt=attempt)
        job.request.spec = replace(job.request.spec, sealed_attempt=sealed_attempt)
        rows = finish_job(worker.run_forward(job)).activations
        split_bytes = attempt * len(rows) // 4
        finish_job(worker.run_backward(job, deque([rows[:split_bytes], rows[split_bytes:]])))

    run_window("old", 1, 0, 1)
    for attempt in (2, 3):
        with (
            pytest.raises(DataError, match="another weight gradient")
            if is_refused
            else contextlib.nullcontext()
        ):
            run_window(task_digest, attempt, sealed_attempt, factor)


def test_other_limits_count_like_other_code(tmp_path):
    worker = start_worker(tmp_path, load_dataset=lambda _: NumberedSamples(range(8)))
    settings = worker._announcement.settings
    announcement = replace(
        worker._announcement, settings=replace(settings, training=replace(settings.training, epochs=99))
    )
    continued = ClientWorker(worker._engine, announcement, worker._source.context, tmp_path, tmp_path, b"")
    assert continued._sealed_gradients._code_hash != worker._sealed_gradients._code_hash


def record_gradient(directory, code_key, gradient, activation_gradients=b"rows", **spec_fields):
    request = create_work(None, range(4)).request
    request.spec = replace(request.spec, **spec_fields)
    gradients = SealedGradients(directory, bytes(16), code_key)
    pass_id = gradients.identify_pass(request, [memoryview(activation_gradients)])
    gradients.record_gradient(request, pass_id, memoryview(gradient))


@pytest.mark.parametrize("has_changed_task", [False, True])
@pytest.mark.parametrize("loss", ["directory", "file", "content", "zeros", "last write"])
def test_window_without_its_checksum_is_refused_only_after_a_change_of_the_task(
    tmp_path, loss, has_changed_task
):
    path = tmp_path / SEALED_GRADIENTS_FILE_NAME
    record_gradient(tmp_path, "old", b"first", attempt=1)
    contents = {"content": b"", "zeros": bytes(path.stat().st_size), "last write": path.read_bytes()}
    record_gradient(tmp_path, "old", b"first", attempt=2)
    path.unlink()
    if loss in contents:
        path.write_bytes(contents[loss])
    directory = tmp_path / "deleted" if loss == "directory" else tmp_path
    for attempt in (3, 4):
        with (
            pytest.raises(DataError, match="lacks the checksum")
            if has_changed_task
            else contextlib.nullcontext()
        ):
            record_gradient(
                directory, "new", b"", attempt=attempt, sealed_attempt=2, has_changed_task=has_changed_task
            )


def test_repetition_with_other_activation_gradients_is_answered_and_keeps_the_checksum(tmp_path):
    spec_fields = {"attempt": 2, "sealed_attempt": 1, "has_changed_task": True}
    record_gradient(tmp_path, "old", b"first")
    record_gradient(tmp_path, "new", b"second", b"other rows", **spec_fields)
    with pytest.raises(DataError, match="another weight gradient"):
        record_gradient(tmp_path, "new", b"second", **spec_fields)
    record_gradient(tmp_path, "new", b"first", **spec_fields)


def test_repetition_does_not_replace_a_lost_checksum(tmp_path):
    record_gradient(tmp_path, "old", b"corrected", b"other rows", attempt=2, sealed_attempt=1)
    with pytest.raises(DataError, match="lacks the checksum"):
        record_gradient(tmp_path, "new", b"second", attempt=3, sealed_attempt=1, has_changed_task=True)


def test_power_loss_keeps_the_later_of_two_checksums_of_one_attempt(tmp_path, monkeypatch):
    path, synced_contents = tmp_path / SEALED_GRADIENTS_FILE_NAME, []
    monkeypatch.setattr("os.fdatasync", lambda _: synced_contents.append(path.read_bytes()))
    record_gradient(tmp_path, "old", b"unsealed", b"other rows")
    assert not synced_contents
    synced_contents.append(path.read_bytes())  # The kernel's writeback.
    record_gradient(tmp_path, "old", b"first")
    path.write_bytes(synced_contents[-1])
    with pytest.raises(DataError, match="another weight gradient"):
        record_gradient(tmp_path, "new", b"second", attempt=2, sealed_attempt=1, has_changed_task=True)
