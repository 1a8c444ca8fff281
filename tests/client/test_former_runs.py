"""A run of 0.3.0 continues, unless this release would load other samples for it."""

import contextlib

import msgspec
import pytest

from gpsl.errors import DataError
from tests.cli.image_task import ImageTask
from tests.client.test_sample_identity import (
    NumberedSamples,
    get_numbers,
    open_epoch,
    request_rows,
    store_random_split,
)
from tests.client.test_worker import start_worker


def expect_refusal(is_refused):
    return pytest.raises(DataError, match="--initial-weights") if is_refused else contextlib.nullcontext()


@pytest.mark.parametrize(
    ("epoch", "marker", "is_refused"), [(0, b"", False), (1, b"", True), (1, b"\x80" * 9, False)]
)
@pytest.mark.parametrize("request_kind", ["rows", "next epoch", "continuation"])
def test_only_an_epoch_with_a_redrawn_split_is_refused(tmp_path, epoch, marker, is_refused, request_kind):
    allocation = open_epoch(start_worker(tmp_path / "old", 3, **store_random_split({})), epoch, head_count=4)
    allocation = msgspec.structs.replace(
        allocation, probe_magnitude=None, content_probes=allocation.content_probes[:8] + marker
    )
    worker = start_worker(tmp_path / "new", 3, **store_random_split({}))
    for _ in range(2):
        with expect_refusal(is_refused):
            if request_kind == "rows":
                assert len(set(get_numbers(request_rows(worker, allocation, range(80))))) == 80
            else:
                assert (
                    open_epoch(worker, epoch + (request_kind == "next epoch"), allocation).sample_count == 80
                )


@pytest.mark.parametrize(
    ("is_new_run", "validation_tokens", "is_refused"),
    [(False, "xy", True), (False, "ab", False), (True, "xy", False)],
)
def test_vocabulary_that_depends_on_the_call_order_is_refused(
    tmp_path, monkeypatch, is_new_run, validation_tokens, is_refused
):
    def encode_tokens(task, tokens):
        vocabulary = vars(task).setdefault("vocabulary", {})
        return NumberedSamples([vocabulary.setdefault(token, len(vocabulary)) for token in tokens])

    monkeypatch.setattr(ImageTask, "load_dataset", lambda task, _: encode_tokens(task, "abcd"))
    monkeypatch.setattr(
        ImageTask, "load_validation_dataset", lambda task, _: encode_tokens(task, validation_tokens)
    )
    worker = start_worker(tmp_path)
    worker._engine.has_independent_seeds = is_new_run
    for _ in range(2):
        with expect_refusal(is_refused):
            assert open_epoch(worker, 0).sample_count == 4
