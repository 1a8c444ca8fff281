"""A continuation takes every scheduled value from the new schedule, and keeps the optimizer's own."""

import pytest
import torch

from gpsl.model.loading import load_task
from gpsl.replica.trainer.state.built_values import decode_trees
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings
from tests.training.tasks import ConfigurableTask

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")


class LateDecayScheduler(torch.optim.lr_scheduler.ConstantLR):
    def get_lr(self):
        if self.last_epoch >= self.total_iters:
            self.optimizer.param_groups[0]["weight_decay"] = 0.5
        return super().get_lr()


class ScheduledTask(ConfigurableTask):
    def build_optimizer(self, parameters):
        return getattr(torch.optim, self.config["name"])(parameters, lr=0.1)

    def build_scheduler(self, optimizer, total_steps):
        if self.config["name"] == "AdamW":
            return LateDecayScheduler(optimizer, total_iters=total_steps - 2)
        if self.config["name"] == "RMSprop":
            factors = torch.linspace(1, 0, total_steps).tolist()
            return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: factors[step])
        return torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.3, total_steps)


@pytest.mark.parametrize(
    ("name", "key"), [("SGD", "momentum"), ("Adam", "betas"), ("AdamW", "weight_decay"), ("RMSprop", "lr")]
)
def test_continued_optimizer_has_the_values_of_the_longer_schedule(name, key):
    def build_model(total_steps, completed_steps):
        task = load_task(RunSettings(TrainingSettings(task=f"{__name__}:ScheduledTask"), task={"name": name}))
        model = SplitModel(task, 1, torch.device("cpu"))
        model.reset_optimizers(PipelineSettings(), total_steps)
        for half in (model.client, model.server):
            half.advance_scheduler(completed_steps)
            half.optimizer.param_groups[0]["update_count"] = completed_steps
        return model

    def get_values(model):
        return [half.optimizer.state_dict()["param_groups"][0] for half in (model.client, model.server)]

    finished, continued, expected = build_model(8, 8), build_model(24, 0), build_model(24, 8)
    continued.load_state(decode_trees(finished.encode_state()), replanned_steps=8)
    assert get_values(continued) == get_values(expected)
    assert get_values(finished)[0][key] != get_values(expected)[0][key]
