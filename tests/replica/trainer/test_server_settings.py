"""The settings `mixed_precision` and `channels_last`, on the CPU."""

import pytest
import torch
from torch import nn

from gpsl.replica.trainer.cpu import captured_step
from gpsl.settings import PipelineSettings
from tests.replica.trainer.test_trainer import WINDOW_LENGTHS, SplitRun, fail_over
from tests.training.reference import assert_weights_close

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")

CONFIG = {"variant": "cnn", "optimizer": "momentum"}
SETTINGS = [{"mixed_precision": True}, {"channels_last": True}]


@pytest.mark.parametrize("options", SETTINGS)
def test_setting_reaches_the_server_model_and_approximates_the_default(options):
    formats = set()

    def record_format(module, inputs, outputs):
        if isinstance(module, nn.BatchNorm2d):
            formats.add((inputs[0].dtype, inputs[0].is_contiguous(memory_format=torch.channels_last)))

    run = SplitRun(CONFIG, **options)
    with nn.modules.module.register_module_forward_hook(record_format):
        weights = run.train_windows()
    expected_format = (torch.bfloat16, False) if "mixed_precision" in options else (torch.float32, True)
    assert expected_format in formats
    assert_weights_close(weights, SplitRun(CONFIG).train_windows(), 5e-3)


@pytest.mark.parametrize("options", SETTINGS)
def test_failovers_do_not_change_the_weights(monkeypatch, options):
    monkeypatch.setattr(captured_step, "FIRST_CAPTURE_STEP", 1)
    expected = SplitRun(CONFIG, PipelineSettings(3, 2), **options).train_windows(WINDOW_LENGTHS)
    actual = SplitRun(CONFIG, PipelineSettings(3, 2), **options).train_windows(WINDOW_LENGTHS, fail_over)
    assert_weights_close(actual, expected, 0)
