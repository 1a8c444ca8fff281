"""Tasks that get a wrong result without an error, each beside a control that gets the right one."""

import numpy as np
import pytest

from tests.training.test_late_changes import CHANGE_STEP, CountingTask, assert_same_weights

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")


def mark_known_issue(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


class LateArrayViewTask(CountingTask):
    def change_loss(self, loss):
        if self.step == CHANGE_STEP:
            self.weights = np.ones((2, 2))
            self.row = self.weights[0]
        (self.row if self.config["uses_stored_view"] else self.weights[0])[:] *= 0.5
        return loss * self.weights.sum()


@pytest.mark.parametrize("uses_stored_view", [False, mark_known_issue(True, "it is restored as a copy")])
def test_view_that_a_step_creates_keeps_its_array(uses_stored_view):
    assert_same_weights(LateArrayViewTask, uses_stored_view=uses_stored_view)
