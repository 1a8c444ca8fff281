"""A loss that is not finite fails a trial only before its verdict, however far the server half runs ahead."""

import numpy as np
import pytest
import torch

from gpsl.model.tensors import encode_tensor
from gpsl.protocol.fixed_point import GradientFormat, encode_sum
from gpsl.replica.messages import trainer_messages as messages
from gpsl.settings import PipelineSettings
from tests.replica.trainer.test_trainer import SplitRun, TrainerFailedError
from tests.training.tasks import ConfigurableTask

TRIAL = PipelineSettings(6, 2, is_automatic=True, client_update="integrated", trial=True, round_factor=1)


class DivergingTask(ConfigurableTask):
    step = 0

    def compute_loss(self, outputs, labels):
        self.step += 1
        return super().compute_loss(outputs, labels) * (torch.nan if self.step > 6 else 1)


@pytest.mark.parametrize(("has_trial", "has_passed"), [(True, False), (True, True), (False, False)])
def test_divergence_waits_for_the_verdict_of_an_earlier_window(has_trial, has_passed):
    run = SplitRun({}, TRIAL if has_trial else PipelineSettings(6, 2), task_name=f"{__name__}:DivergingTask")
    send_request, requests = run.send_request, []
    run.send_request = lambda request: requests.append(request) or send_request(request)
    run.train_server(run.batches[:6])
    assert send_request(messages.TrainWindow(run.attempt, 1, 6, requests[0].span, 0)) == []
    if has_passed:
        run.trainer._engine.client_updater._controller.state.trial.segment = 1
    gradient_format = GradientFormat(run.sizes, 8, (0,) * len(run.sizes), 6)
    words, gradient_format = encode_sum(encode_tensor(torch.ones(sum(run.sizes))), gradient_format)
    run.buffer.gradient_sums[0] = np.frombuffer(words, np.uint8)
    with pytest.raises(TrainerFailedError, match="not finite at step 7"):
        send_request(messages.ApplyGradient(run.attempt, 0, [0], gradient_format))
    assert run.replies[-1].abandons_run == (has_trial and not has_passed)
