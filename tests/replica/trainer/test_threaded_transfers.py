import contextlib
import time
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
import torch
from torch import nn

from gpsl.ledger.layout import Layout, RowType
from gpsl.model.tensors import encode_rows, encode_tensor
from gpsl.model.torch_version import IS_TESTED_VERSION
from gpsl.replica.trainer.step import threaded_transfers
from gpsl.replica.trainer.step.server_step import ServerTrainer
from gpsl.settings import TrainingSettings

BATCH_SIZE, STEP_COUNT, SHAPE = 4, 16, (2, 3, 3)


def train_window(activation_dtype, gradient_dtype, channels_last):
    """Return the gradients, which overwrite the activations, and the weights."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Flatten(), nn.Linear(18, 3))
    server = SimpleNamespace(
        model=model,
        parameters=list(model.parameters()),
        optimizer=torch.optim.SGD(model.parameters(), 0.1),
        advance_scheduler=lambda _: None,
        clip_gradients=lambda: None,
        watch_rates=contextlib.nullcontext,
        wrap_optimizer_step=contextlib.nullcontext,
    )
    halves = SimpleNamespace(
        client=server,
        server=server,
        state=mock.Mock(),
        seed_private_generators=None,
        task=SimpleNamespace(compute_loss=nn.functional.cross_entropy, transform_batch=None),
    )
    layout = Layout(RowType(activation_dtype, SHAPE), RowType("int64", ()), "float32", gradient_dtype)
    training = TrainingSettings(BATCH_SIZE, channels_last=channels_last)
    rows = encode_rows(torch.randn(BATCH_SIZE * STEP_COUNT, *SHAPE), activation_dtype)
    labels = encode_tensor(torch.randint(3, (BATCH_SIZE * STEP_COUNT,)))
    gradients = rows[: BATCH_SIZE * STEP_COUNT * layout.activation_gradient.row_bytes]
    trainer = ServerTrainer(halves, training, layout, torch.device("cpu"))
    list(trainer.train_window(0, 0, rows, labels, lambda _: None, gradients))
    return bytes(gradients), bytes(encode_tensor(model[1].weight))


@pytest.mark.parametrize(
    "settings", [("bfloat16", None, False), ("float32", None, True), ("qint8", "qint4", False)]
)
def test_threaded_transfers_equal_blocking_ones(monkeypatch, settings):
    """The later steps are replayed, so each of them overwrites the previous one's gradients."""
    expected = train_window(*settings)
    ownerships, is_sole_owner = [], threaded_transfers._is_sole_owner

    def record_ownership(tensor):
        ownerships.append(is_sole_owner(tensor))
        return ownerships[-1]

    monkeypatch.setattr(threaded_transfers, "_is_sole_owner", record_ownership)
    monkeypatch.setattr(threaded_transfers, "MIN_STEP_VALUES", 1)
    monkeypatch.setattr(threaded_transfers, "SLICE_BYTES", 1)
    assert train_window(*settings) == expected
    assert (ownerships[0], ownerships[-1]) == (IS_TESTED_VERSION, False)


def build_transfers():
    """Return the transfers of two steps with one row each, and their gradients."""
    layout = Layout(RowType("float32", (1,)), RowType("int64", ()), "float32")
    rows = np.zeros(2, np.float32)
    data = rows.data.cast("B")
    return threaded_transfers.ThreadedRowTransfers(layout, 1, data, data, lambda: torch.empty(1, 1)), rows


@pytest.mark.parametrize("view_buffer", [torch.from_numpy, lambda buffer: buffer[:]], ids=["numpy", "tensor"])
def test_gradients_in_a_reused_buffer_are_written_before_it_changes(view_buffer):
    transfers, rows = build_transfers()
    buffer = np.ones((1, 1), np.float32) if view_buffer is torch.from_numpy else torch.ones(1, 1)
    transfers.write_gradients(0, view_buffer(buffer))
    transfers.prefetch_activations(1)
    buffer[0] = 66
    with transfers.overlap_pass(1):
        pass
    assert rows[0] == 1


def test_failed_pass_leaves_no_thread_writing_to_the_arena():
    transfers, rows = build_transfers()
    transfers._encode_rows = lambda values: time.sleep(0.05) or values
    transfers.write_gradients(0, torch.ones(1, 1))
    transfers.prefetch_activations(1)
    with pytest.raises(ZeroDivisionError), transfers.overlap_pass(1):
        raise ZeroDivisionError
    assert rows[0] == 1
