"""State that the optimizers' builders create, through failovers and continuations."""

import pytest
import torch
from msgspec.structs import replace

from gpsl.replica.messages import trainer_messages as messages
from gpsl.settings import PipelineSettings, RateChange
from tests.replica.trainer.test_trainer import DIGEST, STEP_COUNT, SplitRun, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CHANGE_STEP, CountingTask, assert_same_weights, build_run

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")


class ServerOptimizerTask(CountingTask):
    def build_client_optimizer(self, parameters):
        return CountingTask.build_optimizer(self, parameters)

    def build_optimizer(self, parameters):
        optimizer = super().build_optimizer(parameters)
        self.extend_optimizer(optimizer, parameters)
        return optimizer


class PlateauTask(ServerOptimizerTask):
    def extend_optimizer(self, optimizer, parameters):
        self.plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, patience=1)

    def change_loss(self, loss):
        self.plateau.step(1.0)
        return loss


class DecoratedHookTask(ServerOptimizerTask):
    def extend_optimizer(self, optimizer, parameters):
        step = 0

        @torch.no_grad()
        def shrink_weight(*_):
            nonlocal step
            step += 1
            parameters[0].mul_(0.5 if step > CHANGE_STEP else 1)

        optimizer.register_step_post_hook(shrink_weight)


class AnchorTask(ServerOptimizerTask):
    def extend_optimizer(self, optimizer, parameters):
        self.parameters = parameters
        parameters[0].anchor = parameters[0].detach().clone()

    def change_loss(self, loss):
        return loss + (self.parameters[0] - self.parameters[0].anchor).abs().sum()


class Lookahead(torch.optim.Optimizer):
    def __init__(self, inner):
        self.inner, self.param_groups, self.defaults, self.state = inner, inner.param_groups, {}, {}

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, state):
        self.inner.load_state_dict(state)

    def step(self):
        self.inner.step()
        for parameter in self.param_groups[0]["params"]:
            state = self.state.setdefault(parameter, {"slow": parameter.detach().clone(), "count": 0})
            state["count"] += 1
            if state["count"] % 5 == 0:
                parameter.data.copy_(state["slow"].lerp_(parameter.data, 0.5))


class LookaheadTask(CountingTask):
    def build_optimizer(self, parameters):
        return Lookahead(super().build_optimizer(parameters))


@pytest.mark.parametrize("task_class", [PlateauTask, AnchorTask, LookaheadTask])
def test_failover_restores_the_state(task_class):
    weights = assert_same_weights(task_class)
    with pytest.raises(AssertionError):
        assert_weights_close(weights, SplitRun({}).train_windows())


class HalvedGradientTask(CountingTask):
    def build_client_optimizer(self, parameters):
        return super().build_optimizer(parameters)

    def build_optimizer(self, parameters):
        for parameter in parameters:
            parameter.register_hook(lambda gradient: gradient / 2)
        return torch.optim.SGD(parameters, 0.04)


def test_gradient_hook_of_the_builder_runs_once():
    assert_weights_close(assert_same_weights(HalvedGradientTask), SplitRun({}).train_windows())


class LateHookTask(AnchorTask):
    def change_loss(self, loss):
        self.parameters[0].register_hook(torch.zeros_like)
        return loss


class SecondOptimizerTask(ServerOptimizerTask):
    def extend_optimizer(self, optimizer, parameters):
        self.parameters, self.second = parameters, torch.optim.Adam(parameters)

    def change_loss(self, loss):
        self.parameters[-1].grad = torch.ones_like(self.parameters[-1])
        self.second.step()
        return loss


class AccumulatingTask(ServerOptimizerTask):
    def extend_optimizer(self, optimizer, parameters):
        optimizer.zero_grad = lambda: None


@pytest.mark.parametrize(
    ("task_class", "message", "completed_steps"),
    [
        (LateHookTask, "gradient hook of the parameter '0.weight'", CHANGE_STEP - 1),
        (DecoratedHookTask, r"post_hooks.*\.step", 0),
        (AccumulatingTask, "zero_grad keeps gradients", 0),
    ],
)
def test_unsupported_state_is_refused_before_its_step_commits(task_class, message, completed_steps):
    run = build_run(task_class)
    with pytest.raises(TrainerFailedError, match=message):
        run.train_windows()
    assert run.completed_steps == completed_steps


class HorizonTask(CountingTask):
    factor = 1.0

    def build_server_model(self):
        model, epochs = super().build_server_model(), self.training_settings.epochs
        model.register_buffer("table", torch.ones(epochs), persistent=False)
        model.register_buffer("limit", torch.tensor(epochs))
        model.register_buffer("count", torch.tensor(epochs))
        model.register_forward_pre_hook(lambda module, _: module.count.add_(1) and None)
        return model

    def build_optimizer(self, parameters):
        return torch.optim.SGD([{"params": parameters, "epochs": self.training_settings.epochs}], 0.5)

    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda _: self.factor)

    def change_loss(self, loss):
        self.factor = 0.25
        return loss


def test_continuation_renews_buffers_and_options_and_keeps_a_lowered_factor():
    run = build_run(HorizonTask)
    run.train_windows()
    change = RateChange(STEP_COUNT, STEP_COUNT, 1.0, run.settings.training)
    run.settings = replace(run.settings, training=replace(run.settings.training, epochs=2))
    run.replace_trainer()
    plan = messages.RunPlan(run.pipeline, 2 * STEP_COUNT, run.layout, 1.0, change)
    run.send_request(messages.Restore(run.attempt, plan, DIGEST))
    model = run.trainer._engine.model
    server = model.server.model
    assert (len(server.table), server.limit, server.count) == (2, 2, 1 + STEP_COUNT)
    for (group,) in (half.optimizer.param_groups for half in (model.client, model.server)):
        assert (group["epochs"], group["lr"]) == (2, 0.125)


class ClampedGradientTask(CountingTask):
    def build_optimizer(self, parameters):
        def clamp_gradient(parameter):
            parameter.grad.clamp_(-0.01, 0.01)

        optimizer = super().build_optimizer(parameters)
        for parameter in parameters:
            if self.config["hook"] == "gradient":
                parameter.register_hook(lambda gradient: gradient.clamp(-0.01, 0.01))
            elif self.config["hook"] == "accumulation":
                parameter.register_post_accumulate_grad_hook(clamp_gradient)
            else:
                optimizer.register_step_pre_hook(lambda *_, parameter=parameter: clamp_gradient(parameter))
        return optimizer


@pytest.mark.parametrize("hook", ["gradient", "accumulation"])
def test_gradient_hook_of_the_builder_applies_to_both_halves(hook):
    expected = build_run(ClampedGradientTask, hook="step").train_windows()
    assert_weights_close(assert_same_weights(ClampedGradientTask, hook=hook), expected)


def test_gradient_hook_of_the_builder_keeps_the_integrated_update():
    pipeline = PipelineSettings(client_update="integrated")
    run = build_run(ClampedGradientTask, pipeline, hook="gradient")
    assert_weights_close(run.train_windows(), build_run(ClampedGradientTask, hook="step").train_windows())
    assert run.trainer._engine.client_updater.save_state()["integrator"]


class RestoredHookTask(AnchorTask):
    is_frozen = False

    def freeze_weight(self):
        self.is_frozen = True
        self.parameters[0].register_hook(torch.zeros_like)

    def change_loss(self, loss):
        if not self.is_frozen:
            self.freeze_weight()
        return loss

    def state_dict(self):
        return {"is_frozen": self.is_frozen}

    def load_state_dict(self, state):
        if state["is_frozen"]:
            self.freeze_weight()


class LazyHookTask(RestoredHookTask):
    handle = None

    def change_loss(self, loss):
        self.handle = self.handle or self.parameters[0].register_hook(torch.zeros_like)
        return loss

    def load_state_dict(self, state):
        self.handle = None


class LargeAttributeTask(CountingTask):
    def build_server_model(self):
        self.server = super().build_server_model()
        self.server[0].weight.scores = torch.ones(2**15)
        return self.server

    def change_loss(self, loss):
        return loss * self.server[0].weight.scores.mul_(0.9).mean()


@pytest.mark.parametrize("task_class", [RestoredHookTask, LazyHookTask, LargeAttributeTask])
def test_covered_hook_and_large_attribute_of_a_parameter_are_restored(task_class):
    assert_same_weights(task_class)


class OtherHookTask(RestoredHookTask):
    def load_state_dict(self, state):
        if state["is_frozen"]:
            self.parameters[1].register_hook(torch.clone)


def test_hook_that_a_restore_loses_is_refused_before_the_next_step_commits():
    run = build_run(OtherHookTask)
    with pytest.raises(TrainerFailedError, match="the restore did not repeat that"):
        run.train_windows(before_window=fail_over)
    assert run.completed_steps == CHANGE_STEP


class CountingHookTask(CountingTask):
    hook_count = 0

    def build_client_optimizer(self, parameters):
        def scale_gradient(gradient):
            self.hook_count += 1
            return gradient / self.hook_count

        parameters[0].register_hook(scale_gradient)
        return super().build_optimizer(parameters)


def test_attribute_that_a_client_side_gradient_hook_changes_is_restored():
    assert_same_weights(CountingHookTask)


class LateViewTask(CountingTask):
    def build_server_model(self):
        self.server = super().build_server_model()
        self.table = torch.ones(2, 2)
        return self.server

    def change_loss(self, loss):
        if self.step == CHANGE_STEP:
            self.weights = torch.ones(2, 2)
            views = {
                "row": self.weights[1],
                "column": self.weights[:, 1],
                "same tensor": self.weights,
                "initial tensor": self.table[1],
                "parameter": self.server[0].weight.detach()[1],
            }
            self.views = [views[self.config["kind"]]]
        if self.config["kind"] == "parameter":
            return loss * self.views[0].sum().item()
        self.views[0].mul_(0.5)
        return loss * self.weights.mean() * self.table.mean()


@pytest.mark.parametrize("kind", ["row", "column", "same tensor", "initial tensor", "parameter"])
def test_view_that_a_step_creates_is_refused(kind):
    with pytest.raises(TrainerFailedError, match="share memory"):
        assert_same_weights(LateViewTask, kind=kind)


class AccumulatorTask(CountingTask):
    """Between two steps, both sums have their initial values."""

    def build_server_model(self):
        self.server = server = super().build_server_model()
        server.first_sum, server.second_sum = torch.zeros(2), torch.zeros(2)
        server.latest = torch.zeros(2) if self.config["assigns_data"] else server.first_sum
        return server

    def change_loss(self, loss):
        server = self.server
        if not self.config["assigns_data"]:
            server.latest = server.second_sum
        elif self.step == CHANGE_STEP:
            server.latest.data = server.second_sum.data
        server.second_sum.add_(1)
        factor = (1 + server.latest.mean().item()) / (1 + server.first_sum.mean().item())
        server.second_sum.zero_()
        return loss * factor


def test_restored_view_does_not_merge_its_base_with_an_equal_initial_tensor():
    assert_same_weights(AccumulatorTask, assigns_data=False)


def test_assigned_data_that_another_tensor_has_is_refused():
    with pytest.raises(TrainerFailedError, match="assigned the `data` of"):
        assert_same_weights(AccumulatorTask, assigns_data=True)


def test_failover_restores_an_additional_optimizer():
    assert_same_weights(SecondOptimizerTask)
