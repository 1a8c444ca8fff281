"""Whether a helper's attribute can reach the result or the argument of the layer that calls the helper."""

import pytest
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
