"""A stored automatic run that has become exact still has its planned windows and its moments."""

import torch
from msgspec.structs import replace
from torch import optim

from gpsl.settings import PipelineSettings
from tests.replica.trainer.test_client_update import (
    build_updater,
    build_window,
    draw_gradients,
    flatten_weights,
)

PIPELINE = PipelineSettings(90, 2, client_lr_power=1.0, is_automatic=True, client_update="integrated")


def measure_movement(build_optimizer, pipeline, windows):
    half, updater = build_updater(build_optimizer, pipeline, 117_188)
    weights = flatten_weights(half)
    for seed, window in enumerate(windows):
        updater.apply_window(build_window(*window), draw_gradients(half, seed))
    return flatten_weights(half) - weights


def test_large_client_half_keeps_the_integrated_update():
    windows = [(11_000, 90, 1), (11_090, 90, 1)]
    large, small = (
        measure_movement(optim.Adam, replace(PIPELINE, round_factor=factor), windows)
        for factor in (22.89, 7.999)
    )
    torch.testing.assert_close(large, small, rtol=0.01, atol=1e-4)


def test_planned_window_of_a_modified_optimizer_takes_one_ordinary_step():
    movement = measure_movement(optim.Adamax, PIPELINE, [(11_000, 90, 1)])
    torch.testing.assert_close(movement.abs(), torch.full_like(movement, 0.002))
