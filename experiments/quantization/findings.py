"""A multi-label task: faint drawn findings on random crops of real chest radiographs."""

import math

import numpy as np
import torch
from PIL import Image
from torch.nn import functional

RADIOGRAPH_SIZE = 224
IMAGE_SIZE = 64
CLASS_COUNT = 4
PREVALENCE = 0.25
MAX_CONTRASTS = torch.tensor([0.4, 0.4, 0.15, 0.15])
"""As fractions of the grey range. A finding's contrast is uniform from a tenth of its class's maximum."""
NOISE = 0.01


def read_radiographs(directory):
    """Return the training and the test radiographs. Every fourth file is a test radiograph."""
    size = RADIOGRAPH_SIZE, RADIOGRAPH_SIZE
    arrays = [Image.open(path).convert("L").resize(size) for path in sorted(directory.iterdir())]
    images = torch.from_numpy(np.stack(arrays))[:, None] / 255
    is_test = torch.arange(len(images)) % 4 == 3
    return images[~is_test], images[is_test]


def draw_batch(radiographs, count, generator):
    def draw_uniform(low, high):
        return low + (high - low) * torch.rand(count, 1, 1, generator=generator)

    angle, zoom = draw_uniform(-0.2, 0.2), draw_uniform(0.8, 1.2) * IMAGE_SIZE / RADIOGRAPH_SIZE
    flip = draw_uniform(-1, 1).sign()
    rows = [flip * zoom * angle.cos(), -zoom * angle.sin(), draw_uniform(-0.5, 0.5)]
    rows += [flip * zoom * angle.sin(), zoom * angle.cos(), draw_uniform(-0.5, 0.5)]
    size = (count, 1, IMAGE_SIZE, IMAGE_SIZE)
    grid = functional.affine_grid(torch.cat(rows, 1).view(count, 2, 3), size, align_corners=False)
    sources = radiographs[torch.randint(len(radiographs), (count,), generator=generator)]
    images = functional.grid_sample(sources, grid, padding_mode="border", align_corners=False)[:, 0]
    images = images ** draw_uniform(0.7, 1.4)

    axis = torch.linspace(-1, 1, IMAGE_SIZE)

    def draw_distances():
        return torch.hypot(axis - draw_uniform(-0.6, 0.6), axis[:, None] - draw_uniform(-0.6, 0.6))

    def draw_blob(radius):
        return (-((draw_distances() / radius) ** 2)).exp()

    nodule = torch.sigmoid((0.12 - draw_distances()) / 0.015)
    opacity = draw_blob(0.25)
    line = (-(((draw_distances() - 0.5) / 0.025) ** 2)).exp()
    wave = torch.sin(axis * 12 * math.pi + draw_uniform(0, 7)) * torch.sin(axis[:, None] * 12 * math.pi)
    findings = torch.stack([nodule, opacity, line, draw_blob(0.5) * wave], 1)
    labels = (torch.rand(count, CLASS_COUNT, generator=generator) < PREVALENCE).float()
    contrasts = labels * MAX_CONTRASTS * (0.1 + 0.9 * torch.rand(count, CLASS_COUNT, generator=generator))
    images = images + (contrasts[:, :, None, None] * findings).sum(1)
    return (images + NOISE * torch.randn(images.shape, generator=generator))[:, None], labels
