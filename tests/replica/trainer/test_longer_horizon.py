"""A client's entry and a continuation give the rates of a longer run, or are refused as ambiguous."""

import random

import pytest
import torch
from msgspec.structs import replace
from torch.optim import lr_scheduler

from gpsl.model.state.codec import Snapshot, decode_state
from gpsl.replica.messages import trainer_messages as messages
from gpsl.settings import PipelineSettings, RateChange
from tests.replica.trainer.test_trainer import DIGEST, STEP_COUNT, SplitRun, TrainerFailedError, fail_over
from tests.training.tasks import ConfigurableTask

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")


def halve_rate(optimizer, *_):
    optimizer.param_groups[0]["lr"] /= 2


class HalvingTask(ConfigurableTask):
    def build_optimizer(self, parameters):
        optimizer = torch.optim.SGD(parameters, 0.1)
        optimizer.register_step_post_hook(halve_rate)
        return optimizer

    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.LinearLR(optimizer, 0.1, total_iters=2)


class HalvingCosineTask(HalvingTask):
    def build_scheduler(self, optimizer, total_steps):
        return torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, total_steps)


def train_across_entry(task_type, assigned_rates="keep"):
    run = SplitRun({}, task_name=f"{__name__}:{task_type.__name__}")
    for batch in run.batches[:4]:
        run.train_window([batch])
    change = RateChange(4, STEP_COUNT, 1.0, run.settings.training)
    run.attempt += 1
    plan = messages.RunPlan(run.pipeline, 2 * STEP_COUNT, run.layout, 1.0, change, assigned_rates)
    run.send_request(messages.Restore(run.attempt, plan, DIGEST))
    run.train_window([run.batches[4]])
    return decode_state(run.state)["server"]


def test_scheduler_that_uses_the_horizon_keeps_the_lowered_rate():
    assert train_across_entry(HalvingCosineTask)["optimizer"]["param_groups"][0]["lr"] <= 0.1 / 2**5


def test_longer_horizon_keeps_the_lowered_rate():
    tree = train_across_entry(HalvingTask)
    assert tree["optimizer"]["param_groups"][0]["lr"] == pytest.approx(0.1 / 2**5)
    assert tree["scheduler_steps_left"] == 2 * STEP_COUNT - 6


class PlateauWrapper:
    def __init__(self, optimizer, task):
        self.plateau, self.task = lr_scheduler.ReduceLROnPlateau(optimizer, patience=1), task

    def step(self):
        if self.task.has_loss:
            self.plateau.step(1.0)

    def state_dict(self):
        return self.plateau.state_dict()

    def load_state_dict(self, state):
        self.plateau.load_state_dict(state)


class PlateauWrapperTask(ConfigurableTask):
    has_loss = False

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, 0.1)

    def build_scheduler(self, optimizer, total_steps):
        return PlateauWrapper(optimizer, self)

    def compute_loss(self, outputs, labels):
        self.has_loss = True
        return super().compute_loss(outputs, labels)


def test_scheduler_that_follows_the_loss_keeps_its_state():
    tree = train_across_entry(PlateauWrapperTask, "refuse")
    assert tree["optimizer"]["param_groups"][0]["lr"] == pytest.approx(0.001)


SCHEDULERS = {
    "cosine": lambda optimizer, total: lr_scheduler.CosineAnnealingLR(optimizer, total, 0.001),
    "linear": lambda optimizer, total: lr_scheduler.LinearLR(optimizer, 1.0, 0.0, total - 1),
    "step": lambda optimizer, _: lr_scheduler.StepLR(optimizer, 5, 0.5),
    "constant": lambda optimizer, _: lr_scheduler.ExponentialLR(optimizer, 1.0),
    "lambda": lambda optimizer, total: lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / total),
    "one cycle": lambda optimizer, total: lr_scheduler.OneCycleLR(optimizer, 0.1, total),
    "sequential": lambda optimizer, total: lr_scheduler.SequentialLR(
        optimizer,
        [lr_scheduler.LinearLR(optimizer, 0.1, 1.0, 5), lr_scheduler.CosineAnnealingLR(optimizer, total)],
        [5],
    ),
}


def build_scheduler(optimizer, total_steps, name, change):
    """Return it, after adding a hook that changes the rate."""
    scheduler = SCHEDULERS[name](optimizer, total_steps)
    plateau = lr_scheduler.ReduceLROnPlateau(optimizer, patience=3)

    def change_rate(*_):
        group, is_lowered = optimizer.param_groups[0], scheduler.last_epoch in (2, 8)
        if change == "none":
            return
        if change == "plateau":
            plateau.step(1.0)
        elif change == "last step":
            if scheduler.last_epoch == STEP_COUNT - 1:
                group["lr"] /= 4
        elif change == "minimum":
            group["lr"] = max(group["lr"], 0.02)
        elif change == "base rate" and is_lowered:
            scheduler.base_lrs[0] /= 4
        elif change == "cooldown":
            if scheduler.last_epoch >= total_steps - 4:
                group["lr"] = 0.003 * (total_steps - 1 - scheduler.last_epoch) ** 2
        elif change == "bounded decay":
            group["lr"] = max(group["lr"] * 0.3, 0.001)
        elif change == "rounded decay":
            group["lr"] = round(group["lr"] * 0.93, 10)
        elif change == "warm-up":
            if scheduler.last_epoch < 5:
                group["lr"] = 0.08 * scheduler.last_epoch
        elif change == "late reduction":
            group["lr"] /= 10 if scheduler.last_epoch == total_steps - 3 else 1
        elif change == "reversed":
            group["lr"] *= {2: 0.1, 8: 10.0}.get(scheduler.last_epoch, 1.0)
        elif change == "even steps":
            group["lr"] /= 1 if scheduler.last_epoch % 2 else 2
        elif change == "tensor decay":
            group["lr"] *= 0.93
        elif change == "each step" or is_lowered:
            group["lr"] /= 2

    optimizer.register_step_pre_hook(change_rate)
    return scheduler


class ChangedRateTask(ConfigurableTask):
    def build_optimizer(self, parameters):
        return torch.optim.SGD(
            parameters, torch.tensor(0.1) if self.config["change"] == "tensor decay" else 0.1
        )

    def build_scheduler(self, optimizer, total_steps):
        return build_scheduler(optimizer, total_steps, self.config["name"], self.config["change"])


def train_run(name, change, step_count=STEP_COUNT):
    run = SplitRun({"name": name, "change": change}, task_name=f"{__name__}:ChangedRateTask")
    for batch in run.batches[:step_count]:
        fail_over(run)
        run.train_window([batch])
    return run


def change_horizon(run, total_steps, factor=1.0, is_entry=False):
    """Return the plan of a continuation, or of a client's entry."""
    plan, training = run.trainer._engine.plan, run.settings.training
    change = RateChange(run.completed_steps, plan.total_steps, plan.learning_rate_factor, training)
    if not is_entry:
        run.settings = replace(run.settings, training=replace(training, max_steps=total_steps))
        run.replace_trainer()
    return messages.RunPlan(run.pipeline, total_steps, run.layout, factor, change)


def assert_rates_of_a_longer_run(run, plan):
    run.send_request(messages.Restore(run.attempt, plan, DIGEST))
    optimizer = torch.optim.SGD([torch.zeros(1)], 0.1)
    scheduler = build_scheduler(optimizer, plan.total_steps, **run.settings.task)
    for _ in range(run.completed_steps):
        optimizer.step()
        scheduler.step()
    expected_rate = plan.learning_rate_factor * optimizer.param_groups[0]["lr"]
    for half in (run.trainer._engine.model.client, run.trainer._engine.model.server):
        assert half.optimizer.param_groups[0]["lr"] == pytest.approx(expected_rate)


def assert_refused_until_chosen(run, assigned_rates, is_entry=False):
    plan = change_horizon(run, 2 * STEP_COUNT, is_entry=is_entry)
    with pytest.raises(TrainerFailedError, match=r"from 12 to 24, but .* has set a rate"):
        assert_rates_of_a_longer_run(run, plan)
    assert_rates_of_a_longer_run(run, replace(plan, assigned_rates=assigned_rates))


@pytest.mark.parametrize("name", SCHEDULERS)
def test_scheduler_alone_continues_without_a_choice(name):
    run = train_run(name, "none")
    for total_steps, factor, is_entry in (
        (24, 3.0, False),
        (30, 3.0, True),
        (30, 2.0, False),
        (36, 0.5, False),
    ):
        assert_rates_of_a_longer_run(run, change_horizon(run, total_steps, factor, is_entry))
        run.train_window(run.batches[:1])


@pytest.mark.parametrize("change", ["plateau", "twice", "bounded decay", "tensor decay", "warm-up"])
@pytest.mark.parametrize("name", ["constant", "step"])
def test_assigned_rate_is_refused_until_the_saved_schedulers_are_kept(name, change):
    assert_refused_until_chosen(train_run(name, change), "keep")


@pytest.mark.parametrize("is_entry", [False, True])
def test_reduction_that_followed_from_the_old_horizon_is_refused_until_discarded(is_entry):
    assert_refused_until_chosen(train_run("step", "late reduction", STEP_COUNT - 1), "discard", is_entry)


@pytest.mark.parametrize("seed", range(16))
def test_random_horizon_change_gives_the_rates_of_a_longer_run_or_is_refused(seed):
    generator = random.Random(seed)
    change = generator.choice(["late reduction", "each step", "cooldown", "minimum", "warm-up", "plateau"])
    run = train_run(generator.choice(list(SCHEDULERS)), change, generator.randint(8, STEP_COUNT))
    plan = change_horizon(run, generator.randint(17, 40), is_entry=generator.random() < 0.5)
    try:
        assert_rates_of_a_longer_run(run, plan)
    except TrainerFailedError as error:
        if "cluster.assigned_rates" not in str(error):
            raise


def replace_recorded_changes(run, entries):
    snapshot = Snapshot()
    for name, tree in decode_state(run.state).items():
        if name in ("client", "server"):
            tree = {key: value for key, value in tree.items() if key != "has_assigned_rate"} | entries
        snapshot.add_tree(name, tree)
    run.state = memoryview(snapshot.encode_state())


def test_changes_that_release_0_6_0_has_recorded_count_as_assigned_rates():
    run = train_run("constant", "twice")
    replace_recorded_changes(run, {"rate_changes": {"lr 0": [(2, 0.5, 0.0, True, 2, 6)]}})
    assert_refused_until_chosen(run, "keep")


def test_reduction_of_a_rate_of_zero_counts_as_an_assignment():
    run = train_run("linear", "last step")
    with pytest.raises(TrainerFailedError, match="has set a rate"):
        assert_rates_of_a_longer_run(run, change_horizon(run, 2 * STEP_COUNT))


def test_new_schedulers_keep_the_pipeline_of_the_run():
    run = SplitRun({"scheduler": "cosine"}, pipeline := PipelineSettings(3, 2))
    run.train_window(run.batches[:3])
    run.send_request(messages.Restore(run.attempt, change_horizon(run, 2 * STEP_COUNT), DIGEST))
    model = run.trainer._engine.model
    assert model.task.pipeline == pipeline and model.is_pipelined
