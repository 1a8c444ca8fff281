"""Optimizer groups, frozen parameters and hooks that a Task sets up or changes, against plain PyTorch."""

import random
from types import SimpleNamespace

import pytest
import torch
from msgspec.structs import replace
from torch import nn

import gpsl
from gpsl.model.state.codec import Snapshot, decode_state
from gpsl.replica.messages import trainer_messages as messages
from gpsl.settings import PipelineSettings, RateChange
from tests.replica.trainer.test_trainer import DIGEST, STEP_COUNT, SplitRun, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.tasks import CLASSES, FEATURES, ConfigurableTask

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

CHANGE_STEP = 6
CHANGES = {
    "none": lambda task: None,
    "freeze": lambda task: task.server[0].requires_grad_(False),
    "unfreeze": lambda task: task.server[0].requires_grad_(True),
    "add_group": lambda task: task.optimizer.add_param_group({"params": task.server[0].parameters()}),
    "client_buffer": lambda task: task.client.scale.fill_(2),
    "client_weight": lambda task: task.client.weight.data.mul_(2),
    "client_rate": lambda task: task.client_optimizer.param_groups[0].update(lr=0.001),
    "replaced_buffer": lambda task: setattr(task.client, "scale", torch.tensor(2.0)),
}


class ChangingTask(ConfigurableTask):
    step = 0

    def build_client_model(self):
        self.client = self.build_half(lambda: nn.Linear(FEATURES, CLASSES))
        self.client.register_buffer("scale", torch.ones(()))
        return self.client

    def build_server_model(self):
        self.server = self.build_half(lambda: nn.Sequential(*(nn.Linear(CLASSES, CLASSES) for _ in "ab")))
        self.server[0].requires_grad_(self.config["change"] != "unfreeze")
        return self.server

    def build_client_optimizer(self, parameters):
        self.client_optimizer = torch.optim.Adam(parameters, 0.01)
        return self.client_optimizer

    def build_optimizer(self, parameters):
        selections = {
            "argument": parameters,
            "separate": [{"params": [p], "lr": 0.01 / len(parameters)} for p in parameters],
            "by_kind": [  # Its order depends on which layers are frozen.
                {"params": [p for p in parameters if p.ndim == ndim], "lr": 0.01 * ndim}
                for ndim in sorted((1, 2), reverse=len(parameters) > 2)
            ],
            "all": self.server.parameters(),
            "head": self.server[1].parameters(),
            "shuffled": sorted(parameters, key=lambda _: random.SystemRandom().random()),
        }
        self.optimizer = torch.optim.Adam(selections[self.config["selection"]], 0.01)
        return self.optimizer

    def compute_loss(self, outputs, labels):
        self.step += 1
        if self.step == CHANGE_STEP:
            CHANGES[self.config["change"]](self)
        return super().compute_loss(outputs, labels)


def build_run(change, selection="argument", pipeline=None):
    return SplitRun(
        {"change": change, "selection": selection}, pipeline, task_name=f"{__name__}:ChangingTask"
    )


def train_plainly(run):
    task = ChangingTask.__new__(ChangingTask)
    task.config = run.settings.task
    task.__init__()
    model = nn.ModuleDict({"client": task.build_client_model(), "server": task.build_server_model()})
    optimizers = [
        task.build_client_optimizer(model.client.parameters()),
        task.build_optimizer(list(model.server.parameters())),
    ]
    for inputs, labels in run.batches:
        model.zero_grad()
        task.compute_loss(model.server(model.client(inputs)), labels).backward()
        for optimizer in optimizers:
            optimizer.step()
    return model.state_dict()


@pytest.mark.parametrize(
    ("change", "selection"),
    [
        ("none", "shuffled"),
        ("freeze", "all"),
        ("unfreeze", "all"),
        ("unfreeze", "argument"),
        ("unfreeze", "head"),
        ("unfreeze", "by_kind"),
        ("add_group", "head"),
    ],
)
def test_server_structure_follows_plain_pytorch_through_restores(change, selection):
    run = build_run(change, selection)
    weights = run.train_windows()
    assert_weights_close(weights, train_plainly(run))

    def discard_window(run):
        run.train_server(run.batches)
        run.restore_state()

    for fault in (fail_over, discard_window):
        assert_weights_close(build_run(change, selection).train_windows(before_window=fault), weights, 0)


@pytest.mark.parametrize(
    ("change", "depth", "message"),
    [
        ("unfreeze", 1, "'0.weight' was unfrozen"),
        ("client_buffer", 2, "tensor 'scale', so the result would depend on timing"),
        ("client_weight", 2, "tensor 'weight', so the result would depend on timing"),
        ("replaced_buffer", 1, "changed client.scale, which the client model holds"),
    ],
)
def test_unsupported_change_is_refused_before_its_step_commits(change, depth, message):
    run = build_run(change, "separate", PipelineSettings(1, depth))
    with pytest.raises(TrainerFailedError, match=message):
        run.train_windows()
    assert run.completed_steps == CHANGE_STEP - (change != "unfreeze")


def test_exact_training_lets_the_loss_change_the_client_rate():
    run = build_run("client_rate")
    assert_weights_close(run.train_windows(before_window=fail_over), train_plainly(run))


class ReorderedTask(ConfigurableTask):
    """With `is_reversed`, it registers the server-side layers in another order, as release 0.2.0 could."""

    def build_halves(self):
        sizes = (FEATURES, CLASSES, CLASSES)
        self.model = self.build_half(lambda: nn.Sequential(*(nn.Linear(size, CLASSES) for size in sizes)))
        return gpsl.split_model(self.model, "0")

    def build_client_model(self):
        return self.build_halves()[0]

    def build_server_model(self):
        self.server = self.build_halves()[1]
        if self.config["is_reversed"]:
            self.server._modules["1"] = self.server._modules.pop("1")
        return self.server

    def build_client_optimizer(self, parameters):
        return torch.optim.Adam(parameters, 0.01)

    def build_optimizer(self, parameters):
        sources = {
            "argument": parameters,
            "half": self.server.parameters(),
            "unsplit": self.model[1:].parameters(),
        }
        return torch.optim.Adam(sources[self.config["source"]], 0.01)


@pytest.mark.parametrize("source", ["argument", "half", "unsplit"])
def test_state_without_names_keeps_its_parameter_order(source):
    stored, upgraded = (
        SplitRun({"source": source, "is_reversed": is_reversed}, task_name=f"{__name__}:ReorderedTask")
        for is_reversed in (True, False)
    )

    def upgrade_state(run):
        if run.completed_steps == CHANGE_STEP:
            snapshot = Snapshot()
            for name, tree in decode_state(run.state).items():
                if name in ("client", "server"):
                    del tree["group_names"], tree["frozen_names"]
                snapshot.add_tree(name, tree)
            run.state, run.settings = memoryview(snapshot.encode_state()), upgraded.settings
        fail_over(run)

    assert_weights_close(stored.train_windows(before_window=upgrade_state), upgraded.train_windows(), 0)


class HorizonTask(ConfigurableTask):
    """Without `has_scheduler`, a hook lowers the rate."""

    def __init__(self):
        super().__init__()
        self.limits = SimpleNamespace(epochs=self.training_settings.epochs)
        self.unseeded = random.SystemRandom().random()

    def build_server_model(self):
        model = super().build_server_model()
        model.epoch_count = self.training_settings.epochs
        return model

    def build_optimizer(self, parameters):
        def lower_rate(optimizer, *_):
            optimizer.param_groups[0]["lr"] /= 2

        optimizer = torch.optim.SGD(parameters, 0.1)
        if not self.config["has_scheduler"]:
            optimizer.register_step_post_hook(lower_rate)
        return optimizer

    def build_scheduler(self, optimizer, total_steps):
        self.total_steps, self.step = total_steps, 0
        if self.config["has_scheduler"]:
            return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / self.total_steps)

    def compute_loss(self, outputs, labels):
        self.step += 1
        return super().compute_loss(outputs, labels)


@pytest.mark.parametrize(
    ("has_scheduler", "expected_rate"), [(True, 0.3 * (1 - 13 / 24)), (False, 0.1 / 2**13)]
)
def test_continuation_takes_the_new_horizon_and_keeps_what_the_steps_changed(has_scheduler, expected_rate):
    run = SplitRun({"has_scheduler": has_scheduler}, task_name=f"{__name__}:HorizonTask")
    run.train_windows()
    unseeded = run.trainer._engine.model.task.unseeded
    run.settings = replace(run.settings, training=replace(run.settings.training, epochs=2))
    run.replace_trainer()
    change = RateChange(STEP_COUNT, STEP_COUNT, 1.0, replace(run.settings.training, epochs=1))
    plan = messages.RunPlan(run.pipeline, 24, run.layout, 3.0 if has_scheduler else 1.0, change)
    run.send_request(messages.Restore(run.attempt, plan, DIGEST))
    run.train_window(run.batches[:1])
    model = run.trainer._engine.model
    assert (model.task.total_steps, model.task.step) == (24, 13)
    assert (model.task.limits.epochs, model.task.unseeded) == (2, unseeded)
    assert model.server.model.epoch_count == 2
    for half in (model.client, model.server):
        assert half.optimizer.param_groups[0]["lr"] == pytest.approx(expected_rate)


class ScheduledGroupTask(ChangingTask):
    def build_scheduler(self, optimizer, total_steps):
        self.scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / total_steps)
        return self.scheduler

    def compute_loss(self, outputs, labels):
        loss = super().compute_loss(outputs, labels)
        if self.step == CHANGE_STEP:
            self.scheduler.base_lrs.append(0.002)
            self.scheduler.lr_lambdas.append(self.scheduler.lr_lambdas[0])
        return loss


def test_added_group_follows_its_scheduler_through_restores_and_a_continuation():
    run = SplitRun({"change": "add_group", "selection": "head"}, task_name=f"{__name__}:ScheduledGroupTask")
    run.train_windows(before_window=fail_over)
    plan = messages.RunPlan(run.pipeline, 24, run.layout, 1.0, RateChange(STEP_COUNT, STEP_COUNT, 1.0))
    run.send_request(messages.Restore(run.attempt, plan, DIGEST))
    run.train_window(run.batches[:1])
    rates = [group["lr"] for group in run.trainer._engine.model.server.optimizer.param_groups]
    assert rates == pytest.approx([0.01 * 11 / 24, 0.002 * 11 / 24])
