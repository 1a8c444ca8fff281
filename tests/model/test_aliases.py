"""Tensors and arrays that share memory before a failover share it afterwards."""

import random
import types
from pathlib import Path

import numpy as np
import pytest
import torch

from gpsl.model.state.codec import decode_state
from tests.replica.trainer.test_trainer import discard_speculative_window, fail_over
from tests.training.reference import assert_weights_close
from tests.training.test_late_changes import CHANGE_STEP, CountingTask, assert_same_weights, build_run

GLOBAL_VALUES = types.SimpleNamespace()
VIEW_FUNCTIONS = (
    lambda x: x,
    lambda x: x[1:2],
    lambda x: x[:, 1:],
    lambda x: x[:, ::2],
    lambda x: x.T,
    lambda x: x.numpy()[::-1] if torch.is_tensor(x) else torch.from_numpy(x),
)


class RandomViewTask(CountingTask):
    """A step stores views of one base in random owners. Later steps write to each and read all."""

    def build_server_model(self):
        vars(GLOBAL_VALUES).clear()
        self.server, self.tables = super().build_server_model(), [torch.ones(3, 4), np.ones((3, 4))]
        self.server.register_buffer("table", torch.ones(3, 4))
        return self.server

    def build_client_optimizer(self, parameters):
        return super().build_optimizer(parameters)

    def build_optimizer(self, parameters):
        self.optimizer = torch.optim.SGD(parameters, 0.02, 0.9)
        return self.optimizer

    def change_loss(self, loss):
        owners, weight = (self, self.server, GLOBAL_VALUES), self.server[0].weight
        if self.step == CHANGE_STEP:
            generator, momentum = random.Random(self.config["seed"]), self.optimizer.state[weight]
            bases = [torch.ones(3, 4), np.ones((3, 4)), *self.tables, self.server.table, weight.data]
            base = [*bases, momentum["momentum_buffer"]][self.config["seed"] % 7]
            for owner in owners:
                views = [select(base) for select in generator.sample(VIEW_FUNCTIONS, generator.randint(0, 2))]
                owner.views = {"items": generator.choice([list, tuple])(views)}
        views = [view for owner in owners for view in owner.views["items"]]
        for view in views:
            view *= 0.9
        return loss * sum(float(abs(x).mean()) for x in (*views, *self.tables, self.server.table))


@pytest.mark.parametrize("seed", range(28))
def test_random_views_keep_their_memory(seed):
    assert_same_weights(RandomViewTask, discard_speculative_window if seed % 2 else fail_over, seed=seed)


class HookViewTask(CountingTask):
    update_count = 0

    def build_client_optimizer(self, parameters):
        def shrink_row(*_):
            self.update_count += 1
            if self.update_count == CHANGE_STEP:
                self.row = parameters[0].detach()[0]
            if self.update_count >= CHANGE_STEP:
                self.row.mul_(0.5)

        (optimizer := super().build_optimizer(parameters)).register_step_post_hook(shrink_row)
        return optimizer


def test_view_of_a_client_side_hook_keeps_its_parameter():
    assert_same_weights(HookViewTask)


class ChunkTask(CountingTask):
    def compute_loss(self, outputs, labels):
        self.means, self.variances = outputs.chunk(2, 1)
        return super().compute_loss(outputs, labels) + self.means.square().mean()


def test_step_may_store_interleaved_parts_of_a_temporary_tensor():
    assert_same_weights(ChunkTask)


class StoredViewTask(CountingTask):
    def build_server_model(self):
        self.server = super().build_server_model()
        return self.server

    def change_loss(self, loss):
        if self.step == CHANGE_STEP:
            self.server.scales = torch.ones(2, 2)
            self.server.column, self.row = self.server.scales[:, 1], self.server[0].weight.detach()[1]
        self.server.column.mul_(0.5)
        return loss * self.server.scales.mean() * (1 + self.row.sum().item())


def test_views_in_a_state_of_format_4_are_restored():
    """Release 0.4.0 has saved the state after the step that creates the views."""
    expected, run = build_run(StoredViewTask).train_windows(), build_run(StoredViewTask)
    for batch in run.batches[:CHANGE_STEP]:
        run.train_window([batch])
    run.state = memoryview((Path(__file__).parents[1] / "compatibility/30b5bc1-views.state").read_bytes())
    assert all(decode_state(run.state)["server"][f"{x}_views"] for x in ("attributes", "other_attributes"))
    fail_over(run)
    for batch in run.batches[CHANGE_STEP:]:
        run.train_window([batch])
    assert_weights_close(run.get_weights(), expected)
    task = run.trainer._engine.model.task
    assert task.row.data_ptr() == task.server[0].weight[1].data_ptr()


class LateArrayViewTask(CountingTask):
    def change_loss(self, loss):
        if self.step == CHANGE_STEP:
            self.weights = np.ones((2, 2))
            self.row = self.weights[0]
        (self.row if self.config["uses_stored_view"] else self.weights[0])[:] *= 0.5
        return loss * self.weights.sum()


@pytest.mark.parametrize("uses_stored_view", [False, True])
def test_view_that_a_step_creates_keeps_its_array(uses_stored_view):
    assert_same_weights(LateArrayViewTask, uses_stored_view=uses_stored_view)
