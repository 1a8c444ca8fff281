"""A scheduler's objects are restored exactly, or their change is refused before it commits."""

import dataclasses
import enum
from collections import OrderedDict, defaultdict, deque, namedtuple
from types import SimpleNamespace

import pytest
import torch
from torch.optim.lr_scheduler import ChainedScheduler, ExponentialLR, LambdaLR, LRScheduler

from gpsl.model.state.codec import decode_tree, encode_tree
from gpsl.replica.trainer.optimizers.scheduler_codec import load_scheduler
from gpsl.settings import PipelineSettings
from tests.replica.trainer.test_hook_values import assert_independent_of_timing
from tests.replica.trainer.test_trainer import TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CHANGE_STEP, CountingTask, build_run

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

Phase = enum.Enum("Phase", ["FIRST", "SECOND"])
Options = namedtuple("Options", ["factors", "function"])


@dataclasses.dataclass(slots=True, frozen=True)
class Stage:
    factor: int


# The initial value, its replacement at CHANGE_STEP, and the factor, which changes from 1 to 2.
VARIANTS = {
    "number": (lambda: 1, lambda _: 2, lambda value: value),
    "deque": (lambda: deque([1], 1), lambda s: s.value.append(2) or s.value, sum),
    "defaultdict": (lambda: defaultdict(int), lambda s: s.value | {0: s.value[1] + 1}, lambda v: v[0] + 1),
}
REFUSED_VARIANTS = {
    "late scheduler": (lambda: None, lambda s: ExponentialLR(s.optimizer, 0.5), lambda _: 1),
    "replaced function": (lambda: min, lambda _: max, lambda value: value(1, 2)),
    "enum": (lambda: Phase.FIRST, lambda _: Phase.SECOND, lambda value: value.value),
    "slots": (lambda: Stage(1), lambda _: Stage(2), lambda value: value.factor),
    "functions": (lambda: {0: abs}, lambda s: s.value | {1: 0}, lambda value: value[0](len(value))),
    "ordered": (lambda: OrderedDict(f=abs), lambda s: s.value | {1: 0}, lambda value: value["f"](len(value))),
    "namedtuple": (lambda: Options([1], sum), lambda _: Options([2], sum), lambda v: v.function(v.factors)),
    "other class": (lambda: Stage(1), lambda _: SimpleNamespace(factor=2), lambda value: value.factor),
    "new alias": (lambda: [Stage(1), Stage(2)], lambda s: [s.value[1]] * 2, len),
}


class ChangingScheduler(LRScheduler):
    def __init__(self, optimizer, kind):
        build_value, self.change_value, self.read_factor = (VARIANTS | REFUSED_VARIANTS)[kind]
        self.value = build_value()
        super().__init__(optimizer)

    def get_lr(self):
        if self.last_epoch == CHANGE_STEP:
            self.value = self.change_value(self)
        return [rate * self.read_factor(self.value) for rate in self.base_lrs]


class ChangingSchedulerTask(CountingTask):
    def build_scheduler(self, optimizer, total_steps):
        return ChangingScheduler(optimizer, self.config["kind"])


@pytest.mark.parametrize("kind", VARIANTS)
def test_changed_value_is_restored(kind):
    expected = build_run(ChangingSchedulerTask, kind="number").train_windows()
    run = build_run(ChangingSchedulerTask, kind=kind)
    assert_weights_close(run.train_windows(before_window=fail_over), expected, 0)


@pytest.mark.parametrize("kind", REFUSED_VARIANTS)
def test_changed_object_is_refused_before_its_step_commits(kind):
    run = build_run(ChangingSchedulerTask, kind=kind)
    with pytest.raises(TrainerFailedError, match=r"changed \w+_scheduler\.value"):
        run.train_windows()
    assert run.completed_steps == CHANGE_STEP - 1
    fail_over(run)


def test_state_of_format_3_keeps_the_functions_of_a_dict_in_order():
    scheduler = build_run(ChangingSchedulerTask, kind="number").trainer._engine.model.server.scheduler
    scheduler.value = {0: abs, 1: 0.5}
    load_scheduler(scheduler, decode_tree(encode_tree(scheduler.state_dict())))
    assert list(scheduler.value.items()) == [(0, abs), (1, 0.5)]


class HistoryScheduler(LRScheduler):
    def __init__(self, optimizer, history):
        self.history = history
        super().__init__(optimizer)

    def get_lr(self):
        return [rate / (1 + len(self.history)) for rate in self.base_lrs]


class HistoryTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.history = []

    def build_scheduler(self, optimizer, total_steps):
        if self.config.get("is_reference"):
            return LambdaLR(optimizer, lambda _: 1 / (1 + len(self.history)))
        return HistoryScheduler(optimizer, self.history)

    def change_loss(self, loss):
        self.history.append(loss.item())
        return loss


def test_list_of_the_task_stays_shared_also_in_a_pipeline():
    expected = build_run(HistoryTask, is_reference=True).train_windows()
    assert_weights_close(build_run(HistoryTask).train_windows(before_window=fail_over), expected)
    assert_independent_of_timing(HistoryTask, False)


class MilestoneScheduler(HistoryScheduler):
    def get_lr(self):
        if self.history["milestones"] == [self.last_epoch]:
            self.base_lrs = [rate / self.last_epoch for rate in self.base_lrs]
            if self.history["is_consumed"]:
                self.history["milestones"].pop()
        return self.base_lrs


class SharedOptionsTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.options = {"milestones": [CHANGE_STEP + 2], "losses": []}

    def build_scheduler(self, optimizer, total_steps):
        if self.config.get("is_reference"):
            return LambdaLR(optimizer, lambda step: 1 / (CHANGE_STEP + 2) if step >= CHANGE_STEP + 2 else 1)
        self.options["is_consumed"] = bool(self.config.get("is_consumed"))
        return MilestoneScheduler(optimizer, self.options)

    def change_loss(self, loss):
        self.options["losses"].append(loss.item())
        return loss / len(self.options["losses"])


@pytest.mark.parametrize("depth", [1, 2])
def test_each_scheduler_reads_the_milestones_while_the_loss_changes_another_key(depth):
    pipeline = PipelineSettings(1, depth)
    expected = build_run(SharedOptionsTask, pipeline, is_reference=True).train_windows()
    assert_weights_close(build_run(SharedOptionsTask, pipeline).train_windows(), expected)
    assert_weights_close(
        build_run(SharedOptionsTask, pipeline).train_windows(before_window=fail_over), expected
    )


def test_shared_value_that_the_schedulers_change_is_refused():
    with pytest.raises(TrainerFailedError, match=r"both halves change \w+_scheduler.history"):
        build_run(SharedOptionsTask, is_consumed=True).train_windows()


class ConsumingScheduler(HistoryScheduler):
    def get_lr(self):
        return [self.history.pop()] if self.last_epoch >= CHANGE_STEP else self.base_lrs


class LargeListTask(CountingTask):
    def __init__(self):
        super().__init__()
        self.rates = [0.01] * 10_000

    def build_scheduler(self, optimizer, total_steps):
        return ConsumingScheduler(optimizer, self.rates)

    def state_dict(self):
        return {"rates": self.rates}

    def load_state_dict(self, state):
        self.rates[:] = state["rates"]


def test_large_shared_value_that_the_scheduler_changes_is_refused():
    run = build_run(LargeListTask)
    with pytest.raises(TrainerFailedError, match=r"both halves change \w+_scheduler.history"):
        run.train_windows()
    assert run.completed_steps == CHANGE_STEP - 1


def build_counter():
    count = 0

    def increment_count():
        nonlocal count
        count += 1
        return max(0, count - CHANGE_STEP)

    return increment_count


class HelperScheduler(LRScheduler):
    def __init__(self, optimizer, helper, read_count):
        self.helper, self.read_count = helper, read_count
        super().__init__(optimizer)

    def get_lr(self):
        return [rate / (1 + self.read_count(self.helper)) for rate in self.base_lrs]


class HistoryFactor:
    def __init__(self, history):
        self.history = history

    def __call__(self, step):
        return 1 / (1 + len(self.history))


class HelperTask(HistoryTask):
    def build_scheduler(self, optimizer, total_steps):
        match self.config["kind"]:
            case "direct list":
                return HelperScheduler(optimizer, self.history, len)
            case "closure":
                helper = SimpleNamespace(increment_count=build_counter())
                return HelperScheduler(optimizer, helper, lambda helper: helper.increment_count())
            case "inner scheduler":
                helper = HistoryScheduler(optimizer, self.history)
            case "tuple":
                return HelperScheduler(optimizer, (0, [self.history]), lambda helper: len(helper[1][0]))
            case "callable":
                return LambdaLR(optimizer, HistoryFactor(self.history))
            case "chained":
                return ChainedScheduler(
                    [HistoryScheduler(optimizer, self.history), ExponentialLR(optimizer, 1)]
                )
            case "helper":
                helper = SimpleNamespace(history=self.history)
        return HelperScheduler(optimizer, helper, lambda helper: len(helper.history))


SHARED_LIST_KINDS = ["direct list", "inner scheduler", "helper", "tuple", "callable", "chained"]


@pytest.mark.parametrize("kind", [kind for kind in SHARED_LIST_KINDS if kind != "callable"])
def test_failover_keeps_the_data_of_a_scheduler(kind):
    expected = build_run(HistoryTask, is_reference=True).train_windows()
    assert_weights_close(build_run(HelperTask, kind=kind).train_windows(before_window=fail_over), expected)


@pytest.mark.parametrize("kind", SHARED_LIST_KINDS)
def test_pipelined_helper_may_read_a_changing_list(kind):
    assert_independent_of_timing(HelperTask, kind == "callable", kind=kind)


class HelperOptionsTask(SharedOptionsTask):
    def build_scheduler(self, optimizer, total_steps):
        helper = SimpleNamespace(options=self.options)
        return HelperScheduler(optimizer, helper, lambda helper: len(helper.options["milestones"]))


@pytest.mark.parametrize("task_class", [SharedOptionsTask, HelperOptionsTask])
def test_saved_scheduler_omits_the_changes_of_uncommitted_steps(task_class):
    assert_independent_of_timing(task_class, False)


DICT_READS = {
    "index": lambda values: sum(len(values[key]) for key in values),
    "get": lambda values: sum(len(values.get(key)) for key in values),
    "values": lambda values: sum(map(len, values.values())),
    "items": lambda values: sum(len(value) for _, value in values.items()),
    "copy": lambda values: sum(map(len, {**values}.values())),
}


class ComputedKeyTask(SharedOptionsTask):
    def build_scheduler(self, optimizer, total_steps):
        read_dict = DICT_READS[self.config["kind"]]
        return HelperScheduler(optimizer, self.options, lambda x: len(x["milestones"]) * read_dict(x))


@pytest.mark.parametrize("kind", DICT_READS)
def test_pipelined_scheduler_may_read_a_changed_entry_by_a_computed_key(kind):
    assert_independent_of_timing(ComputedKeyTask, False, kind=kind)


class TaskReadingScheduler(HistoryScheduler):
    def get_lr(self):
        return [rate / max(self.history.step, CHANGE_STEP) for rate in self.base_lrs]


class StepSharingTask(CountingTask):
    def build_scheduler(self, optimizer, total_steps):
        return TaskReadingScheduler(optimizer, self)


def test_scheduler_method_reads_the_step_count_of_its_own_window():
    assert_independent_of_timing(StepSharingTask, False)


class DerivedScheduler(ExponentialLR):
    pass


class DerivedOptimizer(torch.optim.SGD):
    pass


class RateLoggingTask(CountingTask):
    def build_optimizer(self, parameters):
        self.optimizer = (DerivedOptimizer if self.config["kind"] == "optimizer" else torch.optim.SGD)(
            parameters, 0.1
        )
        return self.optimizer

    def build_scheduler(self, optimizer, total_steps):
        self.scheduler = (DerivedScheduler if self.config["kind"] == "scheduler" else ExponentialLR)(
            optimizer, 0.9
        )
        return self.scheduler

    def change_loss(self, loss):
        return loss * (self.scheduler.get_last_lr()[0] + self.optimizer.param_groups[0]["lr"])


@pytest.mark.parametrize("kind", ["optimizer", "scheduler"])
def test_loss_reads_the_rate_from_an_object_of_its_own_class(kind):
    weights = build_run(RateLoggingTask, kind=kind).train_windows(before_window=fail_over)
    assert_weights_close(weights, build_run(RateLoggingTask, kind="stock").train_windows())


class PartialScheduler(ExponentialLR):
    weight = 1.0

    def step(self):
        super().step()
        self.weight *= 0.9

    def get_weight(self):
        return self.weight

    def state_dict(self):
        return {name: value for name, value in super().state_dict().items() if name != "weight"}


class CountingOptimizer(torch.optim.SGD):
    weight = 1.0

    def step(self):
        super().step()
        self.weight *= 0.9


class OmittedAttributeTask(CountingTask):
    def build_optimizer(self, parameters):
        self.optimizer = CountingOptimizer(parameters, 0.1)
        return self.optimizer

    def build_scheduler(self, optimizer, total_steps):
        self.scheduler = PartialScheduler(optimizer, 0.9)
        return self.scheduler


class SchedulerAttributeTask(OmittedAttributeTask):
    def change_loss(self, loss):
        return loss * self.scheduler.weight


class SchedulerMethodTask(OmittedAttributeTask):
    def change_loss(self, loss):
        return loss * self.scheduler.get_weight()


class OptimizerAttributeTask(OmittedAttributeTask):
    def change_loss(self, loss):
        return loss * self.optimizer.weight


class SavedAttributeTask(OmittedAttributeTask):
    def change_loss(self, loss):
        rates = self.scheduler.get_last_lr()[0] + self.optimizer.param_groups[0]["lr"]
        return loss * rates / self.scheduler.last_epoch


@pytest.mark.parametrize("task_class", [SchedulerAttributeTask, SchedulerMethodTask])
def test_loss_that_reads_what_a_state_dict_omits_is_restored(task_class):
    expected = build_run(task_class).train_windows()
    assert_weights_close(build_run(task_class).train_windows(before_window=fail_over), expected, 0)


@pytest.mark.parametrize("task_class", [SavedAttributeTask, OptimizerAttributeTask])
def test_loss_may_read_saved_attributes_beside_a_partial_state_dict(task_class):
    weights = build_run(task_class).train_windows(before_window=fail_over)
    assert_weights_close(weights, build_run(task_class).train_windows(), 0)
