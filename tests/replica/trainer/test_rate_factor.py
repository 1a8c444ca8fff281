"""The rates that a Task's code reads under `--lr-factor`."""

import io
import random

import pytest
import torch
from msgspec.structs import replace
from torch.optim.lr_scheduler import CosineAnnealingLR, ExponentialLR, OneCycleLR

from gpsl.replica.messages import trainer_messages as messages
from gpsl.settings import RateChange
from tests.replica.trainer.test_trainer import DIGEST, STEP_COUNT, TrainerFailedError
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CHANGE_STEP, CountingTask, build_run

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")


class RateReadingTask(CountingTask):
    def build_optimizer(self, parameters):
        @torch.no_grad()
        def decay_weights(optimizer, *_):
            (group,) = optimizer.param_groups
            if self.config.get("sets_rate") and self.step >= CHANGE_STEP:
                group["lr"] = 0.01
            group["params"][0].mul_(1 - group["lr"])

        self.optimizer = torch.optim.SGD(parameters, self.config["rate"])
        if self.config["caller"] != "loss":
            getattr(self.optimizer, f"register_step_{self.config['caller']}_hook")(decay_weights)
        return self.optimizer

    def change_loss(self, loss):
        return loss * self.optimizer.param_groups[0]["lr"] if self.config["caller"] == "loss" else loss


class PlateauRateTask(CountingTask):
    def build_optimizer(self, parameters):
        optimizer = torch.optim.SGD(parameters, self.config["rate"])
        self.plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, patience=1)
        return optimizer

    def change_loss(self, loss):
        self.plateau.step(1.0)
        return loss


class RateUsingPlateauTask(PlateauRateTask):
    def change_loss(self, loss):
        return super().change_loss(loss) * self.plateau.optimizer.param_groups[0]["lr"]


class SettingRateTask(CountingTask):
    def build_optimizer(self, parameters):
        def set_rate(optimizer, *_):
            rate = self.options["lr"]
            optimizer.param_groups[0]["lr"] = rate / 2

        self.options, optimizer = {"lr": self.config["rate"]}, torch.optim.SGD(parameters, 1.0)
        optimizer.register_step_pre_hook(set_rate)
        return optimizer


def build_scaled_run(task_class, **config):
    run = build_run(task_class, rate=0.1, **config)
    plan = messages.RunPlan(run.pipeline, STEP_COUNT, run.layout, 3.0, RateChange(0, STEP_COUNT, 1.0))
    run.send_request(messages.Restore(run.attempt, plan, DIGEST))
    return run


@pytest.mark.parametrize("caller", ["loss", "pre", "post"])
def test_code_that_uses_a_rate_reads_the_scaled_one(caller):
    expected = build_run(RateReadingTask, caller=caller, rate=0.3).train_windows()
    assert_weights_close(build_scaled_run(RateReadingTask, caller=caller).train_windows(), expected)


@pytest.mark.parametrize("task_class", [PlateauRateTask, RateUsingPlateauTask])
def test_rate_from_a_scheduler_gets_the_factor_once(task_class):
    expected = build_run(task_class, rate=0.3).train_windows()
    assert_weights_close(build_scaled_run(task_class).train_windows(), expected)


def test_code_that_sets_and_uses_a_rate_is_refused_before_its_step_commits():
    run = build_scaled_run(RateReadingTask, caller="pre", sets_rate=True)
    with pytest.raises(TrainerFailedError, match="its hook changed the 'lr' of parameter group 0"):
        run.train_windows()
    assert run.completed_steps == CHANGE_STEP - 1


class SavingPlateauTask(RateUsingPlateauTask):
    def change_loss(self, loss):
        torch.save(self.plateau.state_dict(), io.BytesIO())
        return super().change_loss(loss)


def test_loss_can_save_its_scheduler():
    expected = build_run(SavingPlateauTask, rate=0.3).train_windows()
    assert_weights_close(build_scaled_run(SavingPlateauTask).train_windows(), expected)


class ExponentialRateTask(CountingTask):
    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, self.config["rate"])

    def build_scheduler(self, optimizer, total_steps):
        self.scheduler = ExponentialLR(optimizer, 0.9)
        return self.scheduler


class GroupRateTask(ExponentialRateTask):
    def change_loss(self, loss):
        return loss * self.scheduler.optimizer.param_groups[0]["lr"]


class LastRateTask(ExponentialRateTask):
    def change_loss(self, loss):
        return loss * self.scheduler.get_last_lr()[0]


class LastPlateauRateTask(PlateauRateTask):
    def change_loss(self, loss):
        return super().change_loss(loss) * self.plateau.get_last_lr()[0]


class ComputedRateKeyTask(CountingTask):
    def build_optimizer(self, parameters):
        self.optimizer, self.key = torch.optim.SGD(parameters, self.config["rate"]), "lr"
        return self.optimizer

    def change_loss(self, loss):
        (group,) = self.optimizer.param_groups
        group["lr"] *= 0.9
        return loss * group[self.key]


class UpdatedRateTask(ComputedRateKeyTask):
    def change_loss(self, loss):
        (group,) = self.optimizer.param_groups
        group.update(lr=self.config["rate"])
        group["lr"] *= 0.5
        return loss


class LoggedWarmUpTask(ExponentialRateTask):
    def change_loss(self, loss):
        self.scheduler.optimizer.param_groups[0]["lr"] = self.config["rate"] * self.step / STEP_COUNT
        print(self.scheduler.get_last_lr())
        return loss


class LoweredOptionTask(ComputedRateKeyTask):
    def build_optimizer(self, parameters):
        self.options = {"lr": self.config["rate"]}
        return super().build_optimizer(parameters)

    def change_loss(self, loss):
        self.options["lr"] *= 0.5
        self.optimizer.param_groups[0].update(lr=self.options["lr"])
        return loss


@pytest.mark.parametrize("task_class", [GroupRateTask, LastRateTask, LastPlateauRateTask])
def test_loss_reads_the_scaled_rate_across_restores(task_class):
    def restore_state(run):
        if run.completed_steps:
            run.replace_trainer()
            run.send_request(messages.Restore(run.attempt, replace(plan, rate_change=None), DIGEST))

    expected, run = build_run(task_class, rate=0.3).train_windows(), build_scaled_run(task_class)
    plan = run.trainer._engine.plan
    assert_weights_close(run.train_windows(before_window=restore_state), expected)


class LoweredLastRateTask(LastRateTask):
    def change_loss(self, loss):
        self.scheduler.optimizer.param_groups[0]["lr"] /= 2
        return super().change_loss(loss) * self.scheduler.optimizer.param_groups[0]["lr"]


class AssignedLastRateTask(LastRateTask):
    def change_loss(self, loss):
        self.scheduler.optimizer.param_groups[0]["lr"] = self.config["rate"]
        return super().change_loss(loss)


class AssignedRateKeyTask(ComputedRateKeyTask):
    def change_loss(self, loss):
        (group,) = self.optimizer.param_groups
        group["lr"] = group["lr"] * 0.9
        return loss * group[self.key]


class LoggedReductionTask(ComputedRateKeyTask):
    def change_loss(self, loss):
        (group,) = self.optimizer.param_groups
        group["lr"] *= 0.5
        print(group["lr"])
        return loss


class UpdatedLastRateTask(LastRateTask):
    def change_loss(self, loss):
        self.scheduler.optimizer.param_groups[0].update(lr=0.01)
        return super().change_loss(loss)


@pytest.mark.parametrize(
    "task_class",
    [
        LoweredLastRateTask,
        UpdatedLastRateTask,
        LoweredOptionTask,
        UpdatedRateTask,
        LoggedWarmUpTask,
        ComputedRateKeyTask,
        AssignedLastRateTask,
        AssignedRateKeyTask,
        LoggedReductionTask,
    ],
)
def test_loss_that_assigns_a_rate_is_refused_before_its_step_commits(task_class):
    run = build_scaled_run(task_class)
    with pytest.raises(TrainerFailedError, match="changed the 'lr' of parameter group 0"):
        run.train_windows()
    assert run.completed_steps == CHANGE_STEP - 1


def test_hook_that_assigns_a_configured_rate_is_refused():
    with pytest.raises(TrainerFailedError, match="changed the 'lr' of parameter group 0"):
        build_scaled_run(SettingRateTask).train_windows()


ASSIGNMENTS = {
    "none": None,
    "decay": lambda rate: rate * 0.9,
    "constant": lambda rate: 0.01,
    "constant that equals the scaled rate": lambda rate: 0.1 * 3,
}


class RateAssigningTask(CountingTask):
    def build_client_optimizer(self, parameters):
        self.client = torch.optim.SGD(parameters, self.config["rate"])
        return self.client

    def build_optimizer(self, parameters):
        task = self

        class RateAssigningOptimizer(torch.optim.SGD):
            def step(self):
                task.assign_rate("optimizer")
                super().step()

        self.server = RateAssigningOptimizer(parameters, self.config["rate"])
        self.server.register_step_post_hook(lambda *_: self.assign_rate("hook"))
        return self.server

    def assign_rate(self, caller):
        (group,), compute_rate = (
            getattr(self, self.config["half"]).param_groups,
            ASSIGNMENTS[self.config["assignment"]],
        )
        if compute_rate and caller == self.config["caller"] and self.step >= CHANGE_STEP:
            group["lr"] = compute_rate(group["lr"])
        return group["LR".lower()]

    def change_loss(self, loss):
        return loss * self.assign_rate("loss")


@pytest.mark.parametrize("seed", range(12))
def test_random_assignment_is_refused_and_continues_without_the_factor(seed):
    choose = random.Random(seed).choice
    config = {
        "assignment": choose(list(ASSIGNMENTS)),
        "caller": choose(["loss", "hook", "optimizer"]),
        "half": choose(["client", "server"]),
    }
    run = build_scaled_run(RateAssigningTask, **config)
    if config["assignment"] == "none":
        assert_weights_close(
            run.train_windows(), build_run(RateAssigningTask, rate=0.3, **config).train_windows()
        )
        return
    with pytest.raises(TrainerFailedError, match="--lr-factor 1"):
        run.train_windows()
    assert run.completed_steps == CHANGE_STEP - 1
    change = RateChange(run.completed_steps, STEP_COUNT, 3.0, run.settings.training)
    run.send_request(
        messages.Restore(
            run.attempt, messages.RunPlan(run.pipeline, STEP_COUNT, run.layout, 1.0, change), DIGEST
        )
    )
    assert run.trainer._engine.model.server.optimizer.param_groups[0]["lr"] == pytest.approx(0.1)
    run.train_window(run.batches[:1])


class CheckpointingTask(CountingTask):
    optimizer = scheduler = None

    def build_optimizer(self, parameters):
        self.optimizer = torch.optim.SGD(parameters, 0.1, momentum=0.9)
        return self.optimizer

    def build_scheduler(self, optimizer, total_steps):
        is_cosine = self.config["scheduler"] == "CosineAnnealingLR"
        self.scheduler = (
            CosineAnnealingLR(optimizer, total_steps)
            if is_cosine
            else OneCycleLR(optimizer, 0.1, total_steps)
        )
        return self.scheduler

    def state_dict(self):
        names = self.config["saved_names"] if self.scheduler else ()
        return {name: getattr(self, name).state_dict() for name in names}

    def load_state_dict(self, state):
        for name in state if self.scheduler else ():
            getattr(self, name).load_state_dict(state[name])


@pytest.mark.parametrize("scheduler", ["CosineAnnealingLR", "OneCycleLR"])
@pytest.mark.parametrize("saved_names", [["scheduler"], ["optimizer", "scheduler"]])
def test_task_state_dict_does_not_undo_a_continuation(scheduler, saved_names):
    def continue_run(run):
        if run.completed_steps == 4:
            change = RateChange(4, STEP_COUNT, 1.0)
            plan = messages.RunPlan(run.pipeline, 2 * STEP_COUNT, run.layout, 0.5, change)
            run.send_request(messages.Restore(run.attempt, plan, DIGEST))

    expected, weights = (
        build_run(CheckpointingTask, scheduler=scheduler, saved_names=names).train_windows(
            before_window=continue_run
        )
        for names in ([], saved_names)
    )
    assert_weights_close(weights, expected, 0)
