"""A change that training makes to what the client-side code reads stops the run: no client would see it."""

import types

import pytest
import torch
from torch import nn

import gpsl
from tests.model.split_models import CUT, WIDTH, Plain, SplitTask
from tests.replica.trainer.test_trainer import SplitRun, TrainerFailedError, fail_over
from tests.training.reference import assert_weights_close
from tests.training.tasks import FEATURES

CHANGE_STEP = 10
"""After the checks, and after the server-side step has been recorded for replay."""
OPTIONS = {}


class Stem(nn.Linear):
    def __init__(self, config):
        super().__init__(FEATURES, WIDTH)
        self.config, self.dropout = config, nn.Dropout(0.0)

    def forward(self, inputs):
        return self.dropout(super().forward(inputs)) * self.config.scale * OPTIONS.get("scale", 1)


class Flagged(Plain):
    def __init__(self):
        super().__init__()
        self.config = types.SimpleNamespace(scale=1, head_scale=1)
        self.body[0] = Stem(self.config)
        self.is_frozen, self.is_flipped, self.is_masked, self.offset = False, False, False, 0.0
        self.register_buffer("gain", torch.ones(()), persistent=False)

    def forward(self, inputs):
        if self.is_masked:
            inputs[:, 0].zero_()
        inputs = (inputs.flip(1) if self.is_flipped else inputs) * (1 + self.gain) + self.offset
        if self.is_frozen:
            with torch.no_grad():
                features = self.body(inputs)
        else:
            features = self.body(inputs)
        return self.head(features) * self.config.head_scale


class Preparing(Flagged):
    """Changes client-side state in ways that every client repeats, or that have no effect."""

    def forward(self, inputs):
        self.body[0].eval()
        self.call_count += 1
        if self.call_count % 5 == 0:
            print(inputs.mean())
        if not hasattr(self, "table"):
            self.table = torch.arange(FEATURES).cos()
        scratch = torch.empty(len(inputs), FEATURES)
        scratch[:] = inputs
        return super().forward(inputs + scratch * 0 + self.table)


CHANGES = {
    "branch": (lambda model: setattr(model, "is_flipped", True), "an operation"),
    "number": (lambda model: setattr(model, "offset", 0.5), "an operation"),
    "no_grad": (lambda model: setattr(model, "is_frozen", True), "an operation"),
    "in_place": (lambda model: setattr(model, "is_masked", True), "an operation"),
    "buffer": (lambda model: model.gain.fill_(2), "an operation"),
    "layer_attribute": (lambda model: setattr(model.body[0].dropout, "p", 0.5), "body.0.dropout.p"),
    "layer_mode": (lambda model: model.body[0].dropout.eval(), "body.0.dropout.training"),
    "requires_grad": (lambda model: model.body[0].requires_grad_(False), "body.0.weight.requires_grad"),
    "shared_config": (lambda model: setattr(model.config, "scale", 2), "config.scale"),
    "global": (lambda model: OPTIONS.update(scale=2), "OPTIONS.scale"),
    "server_only": (lambda model: setattr(model, "head_offset", 2), None),
}


class ChangingTask(SplitTask):
    def build_unsplit_model(self):
        torch.manual_seed(0)
        return Preparing() if self.config.get("is_preparing") else Flagged()

    def build_client_model(self):
        self.models = {"client": self.build_unsplit_model()}
        return gpsl.split_model(self.models["client"], CUT)[0]

    def build_server_model(self):
        self.models["server"] = self.build_unsplit_model()
        return gpsl.split_model(self.models["server"], CUT)[1]

    def build_optimizer(self, parameters):
        def apply_change(optimizer, *_):
            optimizer.step_count = getattr(optimizer, "step_count", 0) + 1
            if optimizer.step_count == CHANGE_STEP:
                CHANGES[self.config["change"]][0](self.models[self.config.get("half", "server")])

        optimizer = super().build_optimizer(parameters)
        optimizer.register_step_post_hook(apply_change)
        return optimizer


def start_run(**config):
    OPTIONS.clear()
    return SplitRun(config, task_name=f"{__name__}:ChangingTask")


@pytest.mark.parametrize("change", [name for name, (_, path) in CHANGES.items() if path])
def test_no_step_commits_after_a_change(change):
    run = start_run(change=change)
    with pytest.raises(TrainerFailedError, match=f"changed .*{CHANGES[change][1]}"):
        run.train_windows()
    assert CHANGE_STEP - 1 <= run.completed_steps <= CHANGE_STEP


@pytest.mark.parametrize("change", ["branch", "layer_mode"])
def test_failover_does_not_hide_a_change(change):
    run = start_run(change=change)
    run.train_window(run.batches[:CHANGE_STEP])
    fail_over(run)
    with pytest.raises(TrainerFailedError, match="training has changed"):
        run.train_window(run.batches[CHANGE_STEP:])


def test_change_of_the_trainers_own_client_half_is_refused():
    with pytest.raises(TrainerFailedError, match=r"body\.0\.dropout\.p, which the client model holds"):
        start_run(change="layer_attribute", half="client").train_windows()


def test_changes_without_an_effect_on_the_clients_are_accepted():
    expected = start_run(change="server_only", is_preparing=True).train_windows([4] * 3)
    actual = start_run(change="server_only", is_preparing=True).train_windows([4] * 3, fail_over)
    assert_weights_close(actual, expected, 0)


class SchedulerBuilderTask(ChangingTask):
    def build_optimizer(self, parameters):
        return SplitTask.build_optimizer(self, parameters)

    build_client_optimizer = build_optimizer

    def build_scheduler(self, optimizer, total_steps):
        CHANGES[self.config["change"]][0](self.models["server"])


@pytest.mark.parametrize("change", ["branch", "number", "no_grad", "in_place", "buffer"])
def test_change_around_the_cut_by_the_schedulers_builder_is_refused(change):
    OPTIONS.clear()
    run = SplitRun({"change": change}, task_name=f"{__name__}:SchedulerBuilderTask")
    with pytest.raises(TrainerFailedError, match=r"or a scheduler changes .*the code before"):
        run.train_windows()
    assert run.completed_steps == 0


def test_schedulers_builder_may_set_a_value_that_only_the_code_after_the_cut_reads():
    OPTIONS.clear()
    config = {"change": "server_only", "is_preparing": True}
    first, second = (SplitRun(config, task_name=f"{__name__}:SchedulerBuilderTask") for _ in range(2))
    assert_weights_close(first.train_windows(before_window=fail_over), second.train_windows(), 0)


class LazyTable(Flagged):
    table = None

    def forward(self, inputs):
        if self.table is None:
            self.table = torch.zeros(inputs.shape[1])
            self.table[::2] = 1
        return super().forward(inputs + self.table)


HARMLESS_CHANGES = {
    "server_only": CHANGES["server_only"][0],
    "shape inference": lambda model: model.eval()(torch.zeros(1, FEATURES)),
    "new weights": lambda model: model.load_state_dict(Flagged().state_dict()),
    "observer": lambda model: model.register_forward_pre_hook(lambda *_: None),
}


class SharedModelTask(SplitTask):
    """Both halves call one model, so the leader's client half has the server builder's change."""

    def __init__(self):
        super().__init__()
        self.model = globals()[self.config["model_class"]]()
        self.halves = gpsl.split_model(self.model, CUT)

    def build_client_model(self):
        return self.halves[0]

    def build_server_model(self):
        name = self.config["change"]
        (HARMLESS_CHANGES.get(name) or CHANGES[name][0])(self.model)
        return self.halves[1]


@pytest.mark.parametrize("change", ["branch", "number", "no_grad", "in_place"])
def test_change_around_the_cut_by_the_server_builder_is_refused(change):
    OPTIONS.clear()
    run = SplitRun({"change": change, "model_class": "Flagged"}, task_name=f"{__name__}:SharedModelTask")
    with pytest.raises(TrainerFailedError, match=r"build_server_model changes .*the code before"):
        run.train_windows()
    assert run.completed_steps == 0


@pytest.mark.parametrize("model_class", ["Flagged", "Preparing", "LazyTable"])
@pytest.mark.parametrize("change", HARMLESS_CHANGES)
def test_server_builder_may_make_changes_that_keep_the_code_before_the_cut(model_class, change):
    OPTIONS.clear()
    run = SplitRun({"change": change, "model_class": model_class}, task_name=f"{__name__}:SharedModelTask")
    run.train_window(run.batches[:1])
    assert run.completed_steps == 1


class ExportingTask(SharedModelTask):
    def build_server_model(self):
        torch.export.export(nn.Linear(2, 2), (torch.zeros(1, 2),), strict=True)
        return super().build_server_model()


def test_server_builder_may_export_a_module_strictly():
    OPTIONS.clear()
    run = SplitRun({"change": "server_only", "model_class": "Flagged"}, task_name=f"{__name__}:ExportingTask")
    run.train_window(run.batches[:1])
    assert run.completed_steps == 1


def test_restore_does_not_hide_a_frozen_client_side_parameter():
    run = start_run(change="requires_grad")
    for _ in range(2):
        with pytest.raises(TrainerFailedError, match="requires_grad"):
            run.train_window(run.batches)
        run.restore_state()
