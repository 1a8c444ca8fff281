"""Whether a helper's attribute can reach the result or the argument of the layer that calls the helper."""

import pytest
import torch
from torch import nn

from gpsl.model.checks.value_flow import ValueFlow


class AffectingHelpers:
    def scale_view(self, inputs):
        columns = inputs[:, :2]
        columns *= self.step

    def erase_columns(self, inputs):
        inputs[:, : self.step] = 0

    def register_scaling(self, inputs):
        inputs.register_hook(lambda gradient: gradient * self.step)

    def drop_in_place(self, inputs):
        nn.functional.dropout(inputs, self.step / 100, inplace=True)

    def sum_factors(self, inputs):
        factors = [1]
        factors.append(self.step)
        return inputs * sum(factors)

    def scale_after_exit(self, inputs):
        if self.step < 10:
            return inputs
        inputs = inputs * 2
        return inputs

    def read_after_branch(self, inputs, step):
        if step:
            self.step = step
        return inputs * self.step

    def read_before_assignment(self, inputs, step):
        if step:
            self.step = max(self.step, step)
            return inputs * self.step

    def read_other_object(self, inputs, step):
        self.step = step
        return inputs * self.step * self.schedule.step

    def read_in_hook(self, inputs, step):
        self.step = step
        inputs.register_hook(lambda gradient: gradient * self.step)

    def read_derived_attribute(self, inputs, step):
        if step:
            self.step = step
            self.factor = 2 * self.step
        return inputs * self.factor

    def read_attribute_derived_from_scratch(self, inputs, step):
        if step:
            self.step = step
            self.doubled_step = 2 * self.step
            self.total += self.doubled_step
        return inputs * self.total

    def scale_entries(self, features):
        for key in features:
            features[key] = features[key] * self.step


class LoggingHelpers:
    def print_periodically(self, inputs):
        if self.step % 10:
            return inputs
        print(self.step, inputs.mean())
        return inputs

    def append_record(self, inputs):
        record = {"step": self.step}
        record["mean"] = inputs.mean().item()
        self.history.append(record)
        return inputs


@pytest.mark.parametrize(
    ("helper_class", "name"),
    [(x, name) for x in (AffectingHelpers, LoggingHelpers) for name in vars(x) if not name.startswith("_")],
)
def test_only_a_value_that_reaches_a_tensor_affects_the_result(helper_class, name):
    flow = ValueFlow([getattr(helper_class, name).__code__])
    assert flow.can_affect_result("step") == (helper_class is AffectingHelpers)


class Logger:
    def log(self, metrics):
        metrics["step"] = self.step
        return metrics

    def store_step(self, metrics):
        metrics["value"] = self.step

    def get_step(self):
        return self.step

    def scale_entry(self, features):
        features["inputs"] *= self.step


class AffectingLayers:
    def pass_variable(self, inputs):
        features = {}
        self.logger.log(features)
        return inputs * sum(features.values())

    def pass_stored_dict(self, inputs):
        self.features = features = {}
        self.store_step(features)
        return inputs * sum(self.features.values())

    def pass_parameter(self, features):
        self.store_step(features)

    def call_getter_after_branch(self, inputs, step):
        if step:
            self.step = step
            print(self.get_step())
        return inputs * self.get_step()

    def call_getter_of_other_object(self, inputs, step):
        self.step = step
        return inputs * self.logger.get_step()

    def register_getter(self, inputs, step):
        self.step = step
        inputs.register_hook(self.get_step)

    def use_record(self, inputs):
        return inputs * sum(self.logger.log({}).values())

    def pass_tensor_in_literal(self, inputs):
        self.logger.scale_entry({"inputs": inputs})
        return inputs


class LoggingLayers:
    def pass_temporary_dict(self, inputs):
        metrics = {}
        metrics["norm"] = inputs.norm().item()
        self.store_step(metrics)
        return inputs

    def call_library_function_of_same_name(self, inputs):
        self.logger.log({"norm": inputs.norm().item()})
        return torch.log(inputs)


@pytest.mark.parametrize(
    ("layer_class", "name"),
    [(x, name) for x in (AffectingLayers, LoggingLayers) for name in vars(x) if not name.startswith("_")],
)
def test_entry_that_a_logger_writes_affects_the_result_only_if_the_layer_can_read_it(layer_class, name):
    layer_code = getattr(layer_class, name).__code__
    methods = [vars(Logger)[x] for x in layer_code.co_names if x in vars(Logger)]
    flow = ValueFlow([layer_code, *(method.__code__ for method in methods)])
    assert flow.can_affect_result("step") == (layer_class is AffectingLayers)
