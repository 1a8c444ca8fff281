"""Ordinary PyTorch equals plain training through failovers, or is refused before the first step."""

import datetime
import itertools
import math
import threading
import types

import msgspec
import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.nn import functional
from torch.nn.utils import parametrizations
from torch.optim import lr_scheduler

from gpsl.model.loading import load_task
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.trainer.optimizers.checks import load_optimizer_state
from gpsl.settings import RateChange, RunSettings, load_toml
from tests.replica.trainer.test_trainer import (
    DIGEST,
    STEP_COUNT,
    SplitRun,
    TrainerFailedError,
    discard_speculative_window,
    fail_over,
)
from tests.training.reference import assert_weights_close, train_unsplit
from tests.training.tasks import (
    CLASSES,
    CUT,
    FEATURES,
    OPTIMIZERS,
    SCHEDULERS,
    TASK_NAME,
    VARIANTS,
    ConfigurableTask,
    Variant,
    build_task,
)

pytestmark = pytest.mark.filterwarnings(
    "ignore:Detected call of `lr_scheduler.step", "ignore:`torch.jit.script`"
)


class Head(nn.Linear):
    """A linear layer whose inputs pass through `prepare(head, inputs)`."""

    call_count = 0

    def __init__(self, prepare, is_persistent=False, **members):
        super().__init__(CUT, CLASSES)
        self.prepare = prepare
        self.register_buffer("cache", None, persistent=is_persistent)
        for name, member in members.items():
            setattr(self, name, member)

    def forward(self, inputs):
        self.call_count += 1
        return super().forward(self.prepare(self, inputs).to(self.weight.dtype))


class VersionedHead(nn.Linear):
    """Like torchvision's MNASNet."""

    _version = 2

    def _load_from_state_dict(self, state_dict, prefix, local_metadata, *arguments):
        assert local_metadata.get("version") == 2
        super()._load_from_state_dict(state_dict, prefix, local_metadata, *arguments)


class PartlyUsedLayer(nn.Linear):
    def __init__(self):
        super().__init__(FEATURES, CUT)
        self.unused = nn.Parameter(torch.ones(3))


class ExtraStateHead(Head):
    def get_extra_state(self):
        return {"history": list(self.history)}

    def set_extra_state(self, state):
        self.history = state["history"]


class FixedBatchHead(nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs.view(6, CUT))


class Autocast(nn.Sequential):
    def forward(self, inputs):
        with torch.autocast("cpu", torch.bfloat16):
            return super().forward(inputs)


class RebindingSGD(optim.Optimizer):
    def step(self):
        self.step_count = getattr(self, "step_count", 0) + 1
        for group in self.param_groups:
            for parameter in group["params"]:
                parameter.data = parameter.data - group["lr"] / self.step_count * parameter.grad


class HiddenMomentumSGD(optim.SGD):
    def __init__(self, parameters, rate):
        super().__init__(parameters, rate)
        self.velocities = [torch.zeros_like(parameter) for parameter in parameters]

    def step(self):
        for parameter, velocity in zip(self.param_groups[0]["params"], self.velocities, strict=True):
            parameter.grad = velocity.mul_(0.9).add_(parameter.grad).clone()
        super().step()


class EpochScheduler(lr_scheduler.StepLR):
    """Like timm's schedulers."""

    def step(self, epoch):
        pass

    def _initial_step(self):
        pass


class RunningLoss(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("class_counts", torch.ones(CLASSES))

    def forward(self, outputs, labels):
        self.class_counts += labels.bincount(minlength=CLASSES)
        return functional.cross_entropy(outputs, labels, 1 / self.class_counts)


class StatefulLossTask(ConfigurableTask):
    def __init__(self):
        super().__init__()
        self.criterion, self.step_count, self.generator = RunningLoss(), 0, np.random.default_rng()

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        return self.criterion(outputs, labels) * min(1, 8 / self.step_count) * self.generator.uniform(1, 2)


def fill_cache(head, inputs):
    if head.cache is None or len(head.cache) < head.call_count:
        head.cache = torch.arange(2.0 * head.call_count).cos()
    return inputs * head.cache.sum()


def register_cache(head, inputs):
    head.register_buffer("late_cache", getattr(head, "late_cache", torch.ones(())) * 0.9, persistent=False)
    return inputs * head.late_cache


def center_inputs(head, inputs):
    head.center = 0.9 * head.center + 0.1 * inputs.detach().mean(0)
    return inputs - head.center


def scale_by_history(head, inputs):
    head.history.append(inputs.abs().mean().item())
    return inputs / np.mean(head.history)


def add_members(head, inputs):
    if not hasattr(head, "activation"):
        head.activation = nn.Tanh()
        head.handle = head.inner.register_forward_hook(lambda _, __, outputs: 2 * outputs)
    return head.activation(head.inner(inputs))


def build_head_with_closure():
    state = types.SimpleNamespace(history=[])
    return Head(lambda _, inputs: scale_by_history(state, inputs))


def build_head_with_hidden_counter():
    """The attributes of a `threading.local` are invisible, like a library's global variables."""
    counts = threading.local()

    def scale_inputs(_, inputs):
        counts.step = getattr(counts, "step", 0) + 1
        return inputs * counts.step

    return Head(scale_inputs)


def build_scheduler_with_iterator(optimizer, _):
    counter = itertools.count(1)
    return lr_scheduler.LambdaLR(optimizer, lambda _: 1 / next(counter))


def build_momentum_in_closure(parameters, rate):
    hidden, optimizer = HiddenMomentumSGD(parameters, rate), optim.SGD(parameters, 0)
    optimizer.register_step_pre_hook(lambda *_: hidden.step())
    return optimizer


def add_embedding(head, inputs):
    return inputs + head.embedding((inputs[:, 0].abs() * 4).long())


def filter_spectrum(head, inputs):
    return torch.fft.irfft(torch.fft.rfft(inputs) * head.response)


def convert_to_channels_last(build_model):
    return lambda: build_model().to(memory_format=torch.channels_last)


def describe_case(build_server_model=None, optimizer="momentum", scheduler="constant", variant=None):
    variant = variant or (Variant(build_server_model=build_server_model) if build_server_model else Variant())
    return variant, OPTIMIZERS.get(optimizer, optimizer), SCHEDULERS.get(scheduler, scheduler)


CHANNELS_LAST = Variant(*map(convert_to_channels_last, VARIANTS["cnn"][:2]), VARIANTS["cnn"].build_item)
VALID_CASES = {
    "cache": describe_case(lambda: Head(fill_cache)),
    "persistent_cache": describe_case(lambda: Head(fill_cache, is_persistent=True)),
    "late_buffer": describe_case(lambda: Head(register_cache)),
    "counter": describe_case(lambda: Head(lambda head, inputs: inputs * (1 + head.call_count // 8))),
    "tensor_attribute": describe_case(lambda: Head(center_inputs, center=torch.zeros(CUT))),
    "list_attribute": describe_case(lambda: nn.Sequential(Head(scale_by_history, history=[]))),
    "unencodable_constant": describe_case(lambda: Head(lambda _, inputs: inputs, file_names=["\udc80"])),
    "optimizer_attribute": describe_case(optimizer=HiddenMomentumSGD),
    "client_optimizer_attribute": describe_case(
        optimizer=HiddenMomentumSGD, variant=VARIANTS["frozen_server"]
    ),
    "optimizer in a closure": describe_case(optimizer=build_momentum_in_closure),
    "extra_state": describe_case(lambda: ExtraStateHead(scale_by_history, history=[])),
    "torchscript": describe_case(lambda: torch.jit.script(nn.BatchNorm1d(CUT))),
    "unused_with_weight_decay": describe_case(variant=Variant(PartlyUsedLayer)),
    "metadata": describe_case(lambda: VersionedHead(CUT, CLASSES)),
    "fixed_batch_size": describe_case(lambda: FixedBatchHead(CUT, CLASSES)),
    "spectral_norm": describe_case(lambda: parametrizations.spectral_norm(nn.Linear(CUT, CLASSES))),
    "hook_spectral_norm": describe_case(lambda: nn.utils.spectral_norm(nn.Linear(CUT, CLASSES))),
    "weight_norm": describe_case(lambda: parametrizations.weight_norm(nn.Linear(CUT, CLASSES))),
    "sparse_momentum": describe_case(
        lambda: Head(add_embedding, embedding=nn.Embedding(5, CUT, sparse=True)),
        lambda parameters, rate: optim.SGD(parameters, rate, momentum=0.9),
    ),
    "max_norm": describe_case(lambda: Head(add_embedding, embedding=nn.Embedding(5, CUT, max_norm=1.0))),
    "complex": describe_case(
        lambda: Head(filter_spectrum, response=nn.Parameter(torch.randn(5, dtype=torch.complex64))), "adamw"
    ),
    "float64_nadam": describe_case(lambda: Head(lambda _, inputs: inputs).double(), optim.NAdam),
    "adafactor": describe_case(optimizer=optim.Adafactor),
    "rebinding_optimizer": describe_case(optimizer=lambda parameters, _: RebindingSGD(parameters, {"lr": 1})),
    "channels_last_fused": describe_case(
        optimizer=lambda parameters, rate: optim.AdamW(parameters, rate, eps=1e-4, fused=True),
        variant=CHANNELS_LAST,
    ),
    "autocast": describe_case(
        variant=Variant(
            lambda: Autocast(Variant().build_client_model()), lambda: Autocast(Variant().build_server_model())
        )
    ),
    "float32_schedule": describe_case(
        scheduler=lambda optimizer, steps: lr_scheduler.LambdaLR(
            optimizer, lambda step: np.float32(1 - step / steps)
        )
    ),
    "schedule_for_the_real_step_count": describe_case(
        scheduler=lambda optimizer, steps: lr_scheduler.OneCycleLR(
            optimizer, 0.01, steps, pct_start=steps / 48
        )
    ),
}
INVALID_CASES = {
    "counter, which is not a plain value": describe_case(scheduler=build_scheduler_with_iterator),
    "the loss of step 3 differs from plain PyTorch": describe_case(build_head_with_hidden_counter),
    "history, which is not a plain value": describe_case(build_head_with_closure),
    "activation, which has an object of type Tanh": describe_case(
        lambda: nn.Sequential(Head(add_members, inner=nn.Identity()))
    ),
    "no unseeded generator": describe_case(lambda: Head(lambda _, x: x * np.random.default_rng().random())),
    r"LBFGS, whose step\(\) requires 'closure'": describe_case(optimizer=optim.LBFGS),
    "build_scheduler returned ReduceLROnPlateau": describe_case(
        scheduler=lambda optimizer, _: lr_scheduler.ReduceLROnPlateau(optimizer)
    ),
    "build_scheduler .* requires 'epoch'": describe_case(scheduler=EpochScheduler),
    "is not in the half": describe_case(
        optimizer=lambda parameters, rate: optim.SGD([*parameters, nn.Parameter(torch.ones(1))], rate)
    ),
    "lazy module": describe_case(lambda: nn.LazyLinear(CLASSES)),
}


def register_case(monkeypatch, case):
    """Return the `[task]` table that selects `case`."""
    for table, value in zip((VARIANTS, OPTIMIZERS, SCHEDULERS), case, strict=True):
        monkeypatch.setitem(table, "custom", value)
    return dict.fromkeys(("variant", "optimizer", "scheduler"), "custom")


def alternate_disturbances():
    disturbances = itertools.cycle([discard_speculative_window, fail_over])
    return lambda run: next(disturbances)(run)


@pytest.mark.parametrize("name", VALID_CASES)
def test_task_equals_plain_pytorch_and_restores_exactly(monkeypatch, name):
    config = register_case(monkeypatch, VALID_CASES[name])
    run = SplitRun(config)
    weights = run.train_windows()
    expected = train_unsplit(build_task(config), run.batches)
    assert_weights_close(weights, {key: t for key, t in expected.items() if isinstance(t, torch.Tensor)})
    assert_weights_close(SplitRun(config).train_windows(before_window=alternate_disturbances()), weights, 0)


@pytest.mark.parametrize("message", INVALID_CASES)
def test_task_that_a_restore_would_change_is_refused_before_the_first_step(monkeypatch, message):
    config = register_case(monkeypatch, INVALID_CASES[message])
    with pytest.raises(TrainerFailedError, match=message):
        run = SplitRun(config)
        run.train_server(run.batches[:1])


class PenalizedTask(ConfigurableTask):
    def build_client_model(self):
        self.client_model = super().build_client_model()
        return self.client_model

    def compute_loss(self, outputs, labels):
        penalty = sum(parameter.abs().sum() for parameter in self.client_model.parameters())
        return super().compute_loss(outputs, labels) + 1e-3 * penalty


def test_penalty_on_client_side_parameters_is_refused_before_the_first_step():
    run = SplitRun({}, task_name=f"{__name__}:PenalizedTask")
    with pytest.raises(TrainerFailedError, match=r"uses the client-side parameter '0\.weight'"):
        run.train_server(run.batches[:1])


def test_check_keeps_a_rate_factor_that_was_set_before_the_first_step():
    config = {"scheduler": "lambda"}
    run = SplitRun(config)
    plan = messages.RunPlan(run.pipeline, STEP_COUNT, run.layout, 0.5, RateChange(0, STEP_COUNT, 1.0))
    run.send_request(messages.Restore(run.attempt, plan, DIGEST))
    expected = train_unsplit(build_task(config | {"learning_rate": 0.01}), run.batches)
    assert_weights_close(run.train_windows(), expected)


@pytest.mark.parametrize("setting", ["channels_last", "mixed_precision"])
def test_check_accepts_settings_that_change_the_rounding(monkeypatch, setting):
    """The gradient of a bias before BatchNorm is rounding noise, which Adam scales up to a full step."""

    def build_server_model():
        layers = nn.Conv2d(4, 8, 3), nn.BatchNorm2d(8), nn.Flatten(), nn.Linear(32, CLASSES)
        return nn.Sequential(*layers)

    variant = VARIANTS["cnn"]._replace(build_server_model=build_server_model)
    run = SplitRun(
        register_case(monkeypatch, describe_case(optimizer=optim.Adam, variant=variant)), **{setting: True}
    )
    run.train_window(run.batches[:1])
    assert run.get_weights()["server.1.num_batches_tracked"] == 1


def test_loss_with_a_counter_a_buffer_and_a_generator_restores_exactly():
    def train(**options):
        return SplitRun({}, task_name=f"{__name__}:StatefulLossTask").train_windows(**options)

    assert_weights_close(train(before_window=alternate_disturbances()), train(), 0)


def test_row_major_moments_of_an_old_state_get_the_strides_of_a_fused_parameter():
    parameter = nn.Parameter(torch.ones(2, 3, 2, 2).to(memory_format=torch.channels_last))
    parameter.grad = torch.randn_like(parameter)
    optimizer = optim.Adam([parameter], fused=True)
    optimizer.step()
    state = optimizer.state_dict()
    state["state"] = {0: {key: value.contiguous() for key, value in state["state"][0].items()}}
    load_optimizer_state(optimizer, state)
    assert optimizer.state[parameter]["exp_avg"].stride() == parameter.stride()


@pytest.mark.parametrize("codec", [msgspec.json, msgspec.msgpack])
def test_dates_and_infinity_reach_the_task_unchanged(tmp_path, codec):
    path = tmp_path / "settings.toml"
    path.write_text(
        f'[training]\ntask = "{TASK_NAME}"\n'
        "[task]\nlimits = [-inf, 1.5]\nperiod = {first = 2020-01-31, last = 2021-02-03T04:05:06+01:00}\n"
    )
    settings = load_toml(path, RunSettings, ["task.time=07:30:00", f"task.seeds=[{2**128}, {-(2**63) - 1}]"])
    assert load_task(codec.decode(codec.encode(settings), type=RunSettings)).config == {
        "limits": [-math.inf, 1.5],
        "period": {
            "first": datetime.date(2020, 1, 31),
            "last": datetime.datetime(2021, 2, 3, 3, 5, 6, tzinfo=datetime.UTC),
        },
        "time": datetime.time(7, 30),
        "seeds": [2**128, -(2**63) - 1],
    }
