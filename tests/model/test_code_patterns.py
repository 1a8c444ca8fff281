"""Logs, scratch buffers and caches of constants are exempt from the checks, and similar state is not."""

import functools
import json
import random

import numpy as np
import pytest
import torch
from PIL import Image
from torch import nn

from gpsl.client.checks.write_only_value import Conditions, WriteOnlyValue, shadow_conversions
from gpsl.model.checks.cached_results import CachedResults
from gpsl.model.checks.code_search import CodeSearch
from gpsl.model.checks.read_values import ReadValues
from gpsl.model.object_kinds import DATASET_STATE_NAMES
from gpsl.model.state.dataset_state import register_dataset_state


class Meter:
    def __init__(self):
        self.counts = np.zeros(2)

    def update(self, values):
        self.counts += values.numpy()


class WeightAverage:
    def __init__(self):
        self.average = torch.zeros(2)

    def update(self, values):
        values.copy_(self.average.lerp_(values, 0.1))


@functools.cache
def get_buffer():
    return torch.zeros(2)


@functools.cache
def get_helper(kind):
    return kind()


class ExampleTask:
    build_optimizer = build_client_optimizer = build_scheduler = build_server_model = compute_loss = None
    step_count = 0

    def overwrite_buffer(self, values):
        return get_buffer().fill_(0).add_(values)

    def overwrite_alias(self, values):
        buffer = get_buffer()
        buffer.copy_(values)
        return buffer

    def update_meter(self, values):
        get_helper(Meter).update(values)

    def accumulate_buffer(self, values):
        return get_buffer().add_(values)

    def accumulate_alias(self, values):
        buffer = get_buffer()
        buffer.copy_(buffer + values)
        return buffer

    def update_weights(self, values):
        get_helper(WeightAverage).update(values)

    def log_gradient(self, gradient):
        if not gradient.isfinite().all():
            print(self.step_count)

    def scale_in_place(self, gradient):
        gradient *= self.step_count

    def scale_in_helper(self, gradient):
        print(self.scale_in_place(gradient))

    def mask_gradient(self, parameter):
        if self.step_count < 10:
            parameter.grad.zero_()


@pytest.mark.parametrize(
    ("method_name", "is_compared"),
    [
        *((name, False) for name in ("overwrite_buffer", "overwrite_alias", "update_meter")),
        *((name, True) for name in ("accumulate_buffer", "accumulate_alias", "update_weights")),
    ],
)
def test_cached_result_is_compared_only_if_a_step_reads_it(method_name, is_compared):
    get_buffer.cache_clear()
    get_helper.cache_clear()
    run_step = getattr(task := ExampleTask(), method_name)
    results = CachedResults(task, [], CodeSearch(task, {}, [run_step]))
    run_step(torch.ones(2))
    assert bool(results.save_checksums()) == is_compared


@pytest.mark.parametrize("hook_name", ["log_gradient", "scale_in_place", "scale_in_helper", "mask_gradient"])
def test_values_of_a_gradient_hook_are_watched_unless_it_only_logs(hook_name):
    task = ExampleTask()
    task.step_count = 0
    values = ReadValues(task, {}, None, [functools.partial(getattr(task, hook_name))])
    task.step_count += 1
    assert bool(values.list_changes()) == (hook_name != "log_gradient")


class CachingDataset(torch.utils.data.Dataset):
    def __init__(self):
        self.cache = {}

    def load_image(self, index):
        if index not in self.cache:
            self.cache[index] = Image.new("L", (2, 2), index)
        return self.cache[index]

    def load_random_image(self, index):
        if index not in self.cache:
            self.cache[index] = Image.new("L", (2, 2), random.randint(0, 255))
        return self.cache[index]

    def get_memory_row(self, index):
        if index not in self.cache:
            self.cache[index] = torch.zeros(2)
        return self.cache[index]

    def count_images(self, index):
        return self.load_image(index), len(self.cache)


@pytest.mark.parametrize("method_name", ["load_image", "load_random_image", "get_memory_row", "count_images"])
def test_cache_of_a_dataset_is_state_unless_it_holds_constant_images(method_name):
    kind = type("Anchors", (CachingDataset,), {})
    register_dataset_state(CodeSearch(ExampleTask(), {}, [getattr(kind(), method_name)]), ExampleTask)
    assert ("cache" in DATASET_STATE_NAMES.get(kind, ())) == (method_name != "load_image")


class PositionTable:
    def __init__(self):
        self.length = 0

    def get_rows(self, length):
        if length > self.length:
            self.length, self.table = length, torch.arange(length)
        return self.table[:length]


class PositionLayer(nn.Module):
    def __init__(self, positions):
        super().__init__()
        self.positions, self.block_count = positions, 1

    def forward(self, inputs):
        assert inputs.isfinite().all(), f"NaN in one of {self.block_count} blocks"
        return inputs + self.positions.get_rows(len(inputs))


class LengthRecorder(nn.Module):
    def forward(self, inputs):
        self.length = len(inputs)
        return inputs


class LengthWriter(PositionLayer):
    def forward(self, inputs):
        self.positions.length = len(inputs)
        return inputs


@pytest.mark.parametrize("is_written", [False, True])
def test_shared_cache_is_watched_only_if_the_server_half_writes_it(is_written):
    layer = PositionLayer(positions := PositionTable())
    server_model = LengthWriter(positions) if is_written else nn.Sequential(LengthRecorder(), layer)
    values = ReadValues(ExampleTask(), {"": layer}, server_model)
    server_model(torch.ones(4))
    assert ("positions.length" in values.list_changes()) == is_written


def test_value_in_an_assertion_message_is_not_watched():
    values = ReadValues(ExampleTask(), {"": (layer := PositionLayer(PositionTable()))}, None)
    layer.block_count += 1
    assert not values.list_changes()


def test_counter_is_converted_only_for_a_log(tmp_path):
    counter = WriteOnlyValue(Conditions())
    with shadow_conversions([]), pytest.importorskip("tensorboardX").SummaryWriter(str(tmp_path)) as writer:
        writer.add_scalar("mean", 0.5, counter)
        json.dumps({"step": counter})
    assert not counter.is_read
    for convert in (int, json.dumps):
        with pytest.raises(TypeError):
            convert(counter)
