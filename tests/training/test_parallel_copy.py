import pytest
import torch

from gpsl.settings import PipelineSettings
from gpsl.trainer import parallel_copy
from tests.training.reference import assert_weights_close
from tests.training.test_trainer import WINDOW_LENGTHS, SplitRun

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")


@pytest.mark.parametrize("dtypes", [("bfloat16", None), ("qint4", "qint8")])
def test_slices_on_threads_give_the_weights_of_whole_copies(monkeypatch, dtypes):
    def train_model():
        run = SplitRun({"variant": "cnn"}, PipelineSettings(3, 2), dtypes[0], gradient_dtype=dtypes[1])
        return run.train_windows(WINDOW_LENGTHS)

    expected = train_model()
    parallel_copy._get_thread_pool.cache_clear()
    monkeypatch.setattr(parallel_copy, "SLICE_BYTES", 1)
    assert_weights_close(train_model(), expected, 0)
    assert parallel_copy._get_thread_pool.cache_info().hits


def test_error_in_a_slice_reaches_the_caller(monkeypatch):
    monkeypatch.setattr(parallel_copy, "SLICE_BYTES", 1)
    with pytest.raises(RuntimeError, match="must match"):
        parallel_copy.copy_rows(torch.empty(4, 2), torch.ones(4, 3))
