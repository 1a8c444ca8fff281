"""The order of `CudaRowTransfers`' copies, with mock streams. `test_device.py` tests it on a GPU."""

from unittest import mock

import pytest
import torch

from gpsl.replica.trainer.step import row_transfers, server_step
from gpsl.settings import PipelineSettings
from tests.replica.trainer.test_trainer import WINDOW_LENGTHS, SplitRun
from tests.training.reference import assert_weights_close

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")


@pytest.mark.parametrize("dtypes", [("float32", None), ("qint4", "float32"), ("float32", "qint8")])
def test_overlapped_transfers_equal_blocking_ones(monkeypatch, dtypes):
    """The gradients overwrite the activations, in rows of the same, a larger and a smaller size."""

    def train_model():
        run = SplitRun({"variant": "cnn"}, PipelineSettings(3, 2), dtypes[0], gradient_dtype=dtypes[1])
        return run.train_windows(WINDOW_LENGTHS)

    expected = train_model()
    monkeypatch.setattr(server_step, "RowTransfers", row_transfers.CudaRowTransfers)
    monkeypatch.setattr(row_transfers, "_get_copy_streams", lambda _: (mock.Mock(), mock.Mock()))
    monkeypatch.setattr(torch.cuda, "stream", mock.MagicMock())
    monkeypatch.setattr(torch.cuda, "current_stream", mock.Mock())
    monkeypatch.setattr(torch.Tensor, "pin_memory", torch.Tensor.clone)
    monkeypatch.setattr(torch.Tensor, "record_stream", mock.Mock())
    assert_weights_close(train_model(), expected, 0)
