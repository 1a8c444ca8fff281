"""A client's entry and a continuation keep a rate that the Task has lowered beside a scheduler."""

import itertools

import pytest
import torch
from msgspec.structs import replace
from torch.optim import lr_scheduler

from gpsl.model.state_codec import Snapshot, decode_state
from gpsl.protocol import trainer_messages as messages
from gpsl.settings import RateChange
from gpsl.trainer import own_rate_changes
from tests.training.tasks import ConfigurableTask
from tests.training.test_trainer import DIGEST, STEP_COUNT, SplitRun, fail_over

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


def train_across_entry(task_type):
    run = SplitRun({}, task_name=f"{__name__}:{task_type.__name__}")
    for batch in run.batches[:4]:
        run.train_window([batch])
    change = RateChange(4, STEP_COUNT, 1.0, run.settings.training)
    run.attempt += 1
    plan = messages.RunPlan(run.pipeline, 2 * STEP_COUNT, run.layout, 1.0, change)
    run.send_request(messages.Restore(run.attempt, plan, DIGEST))
    run.train_window([run.batches[4]])
    return decode_state(run.state)["server"]


def test_scheduler_that_uses_the_horizon_keeps_the_lowered_rate():
    assert train_across_entry(HalvingCosineTask)["optimizer"]["param_groups"][0]["lr"] <= 0.1 / 2**5


def test_longer_horizon_keeps_the_lowered_rate():
    tree = train_across_entry(HalvingTask)
    assert tree["optimizer"]["param_groups"][0]["lr"] == pytest.approx(0.1 / 2**5)
    assert tree["scheduler_steps_left"] == 2 * STEP_COUNT - 6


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

    def change_rate(*_):
        group, is_lowered = optimizer.param_groups[0], scheduler.last_epoch in (2, 8)
        if change == "minimum":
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


def assert_rates_of_a_longer_run(name, change, edit_state=lambda state: state):
    run = SplitRun({"name": name, "change": change}, task_name=f"{__name__}:ChangedRateTask")
    run.train_windows(before_window=fail_over)
    run.state, previous_total, previous_factor = edit_state(run.state), STEP_COUNT, 1.0
    for total_steps, factor in ((2 * STEP_COUNT, 3.0), (3 * STEP_COUNT, 0.5)):
        rate_change = RateChange(run.completed_steps, previous_total, previous_factor, run.settings.training)
        run.settings = replace(run.settings, training=replace(run.settings.training, max_steps=total_steps))
        run.replace_trainer()
        plan = messages.RunPlan(run.pipeline, total_steps, run.layout, factor, rate_change)
        run.send_request(messages.Restore(run.attempt, plan, DIGEST))
        optimizer = torch.optim.SGD([torch.zeros(1)], 0.1)
        scheduler = build_scheduler(optimizer, total_steps, name, change)
        for _ in range(run.completed_steps):
            optimizer.step()
            scheduler.step()
        for half in (run.trainer._engine.model.client, run.trainer._engine.model.server):
            assert half.optimizer.param_groups[0]["lr"] == pytest.approx(
                factor * optimizer.param_groups[0]["lr"]
            )
        if change in ("minimum", "cooldown", "bounded decay", "rounded decay", "warm-up"):
            return  # A factor may refuse their assignments.
        run.train_window(run.batches[:1])
        previous_total, previous_factor = total_steps, factor


@pytest.mark.parametrize(
    ("name", "change"),
    [
        *((name, "twice") for name in SCHEDULERS),
        ("lambda", "base rate"),
        ("cosine", "minimum"),
        ("cosine", "reversed"),
        ("step", "cooldown"),
        ("constant", "bounded decay"),
        ("cosine", "warm-up"),
        *itertools.product(("constant", "step", "lambda"), ("tensor decay", "rounded decay", "warm-up")),
    ],
)
def test_continuations_reach_the_rate_of_a_run_that_began_with_their_horizon(name, change):
    assert_rates_of_a_longer_run(name, change)


@pytest.mark.parametrize("change", ["each step", "even steps"])
@pytest.mark.parametrize("name", ["step", "lambda"])
def test_merged_changes_give_the_same_rate(monkeypatch, name, change):
    monkeypatch.setattr(own_rate_changes, "MAX_CHANGES_PER_RATE", 3)
    assert_rates_of_a_longer_run(name, change)


def test_long_linear_cooldown_is_not_repeated():
    optimizer = torch.optim.SGD([torch.zeros(1)], 0.1)
    changes, (group,) = own_rate_changes.OwnRateChanges(optimizer, object()), optimizer.param_groups
    for step in range(100):
        changes.record_rates()
        group["lr"] = 0.1 * (1 - step / 100_000)
        changes.record_changes(step, True)
    group["lr"] = 0.1
    for step in changes.list_steps():
        changes.repeat_changes(step)
    assert group["lr"] == 0.1


def test_exponential_decay_of_a_tensor_rate_is_repeated():
    optimizer = torch.optim.SGD([torch.zeros(1)], torch.tensor(0.1))
    changes, (group,) = own_rate_changes.OwnRateChanges(optimizer, object()), optimizer.param_groups
    for step in range(70):
        changes.record_rates()
        group["lr"] *= 0.97
        changes.record_changes(step, True)
    group["lr"] = torch.tensor(0.1)
    for step in changes.list_steps():
        changes.repeat_changes(step)
    assert float(group["lr"]) == pytest.approx(0.1 * 0.97**70, rel=1e-4)


@pytest.mark.parametrize("convert_rate", [torch.tensor, lambda rate: round(rate, 6)])
@pytest.mark.parametrize("cooldown_steps", [10, 1000, 100_000])
def test_linear_cooldown_whose_rounded_rates_also_fit_a_factor_is_not_repeated(convert_rate, cooldown_steps):
    optimizer = torch.optim.SGD([torch.zeros(1)], convert_rate(0.1))
    changes, (group,) = own_rate_changes.OwnRateChanges(optimizer, object()), optimizer.param_groups
    for step in range(6):
        changes.record_rates()
        group["lr"] = convert_rate(0.1 * (1 - step / cooldown_steps))
        changes.record_changes(step, True)
    group["lr"] = 0.1
    for step in changes.list_steps():
        changes.repeat_changes(step)
    assert group["lr"] == 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a plateau's reduction has the same record")
def test_continuation_omits_a_reduction_that_followed_from_the_old_horizon():
    assert_rates_of_a_longer_run("step", "late reduction")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the decay is repeated as one factor")
def test_continuation_repeats_a_decay_beside_a_minimum_rate_exactly():
    assert_rates_of_a_longer_run("cosine", "each step")


def remove_recorded_changes(state):
    snapshot = Snapshot()
    for name, tree in decode_state(state).items():
        if name in ("client", "server"):
            del tree["own_rate_changes"]
        snapshot.add_tree(name, tree)
    return memoryview(snapshot.encode_state())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 0.3.0 has not recorded the reduction")
def test_continuation_keeps_a_rate_that_the_task_lowered_before_the_upgrade():
    assert_rates_of_a_longer_run("cosine", "twice", remove_recorded_changes)
