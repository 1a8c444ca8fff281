"""Equal new objects and unread keys are no change of what a module reads."""

import pytest
from torch import nn

from gpsl.model.checks.read_values import ReadValues
from tests.training.tasks import build_task


def apply_gain(inputs, options):
    return inputs * options["gain"]


class Stem(nn.Module):
    def __init__(self):
        super().__init__()
        self.activation, self.linear, self.options = nn.LeakyReLU(0.1), nn.Linear(1, 1), {"gain": 1.0}

    def forward(self, inputs):
        return apply_gain(self.activation(self.linear(inputs)), self.options)


class IteratingStem(Stem):
    def forward(self, inputs):
        return super().forward(inputs) * sum(self.options.values())


@pytest.mark.parametrize(
    ("module_class", "change", "is_reported"),
    [
        (Stem, lambda stem: setattr(stem, "activation", nn.LeakyReLU(0.1)), False),
        (Stem, lambda stem: setattr(stem, "activation", nn.LeakyReLU(0.2)), True),
        (Stem, lambda stem: setattr(stem, "linear", nn.Linear(1, 1)), True),
        (Stem, lambda stem: stem.options.update(total_steps=9), False),
        (Stem, lambda stem: stem.options.update(gain=2.0), True),
        (IteratingStem, lambda stem: stem.options.update(total_steps=9), True),
    ],
)
def test_only_a_change_of_the_function_is_reported(module_class, change, is_reported):
    stem = module_class()
    values = ReadValues(build_task({}), dict(stem.named_modules()), None)
    change(stem)
    assert bool(values.list_changes()) == is_reported


class ForwardingStem(Stem):
    def forward(self, inputs):
        return apply_all_options(inputs, self.options)


def apply_all_options(inputs, options):
    return inputs * options["gain"] * sum(options.values())


def test_entry_that_a_helper_reads_without_its_key_is_reported():
    values = ReadValues(build_task({}), {"": (stem := ForwardingStem())}, None)
    stem.options["factor"] = 2.0
    assert values.list_changes()
