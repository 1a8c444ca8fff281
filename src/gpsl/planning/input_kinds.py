"""The kinds of input tensors, and how a coordinator derives more examples of each from a few samples."""

import math
from collections.abc import Iterator
from typing import Literal

import torch
from torch import Tensor
from torch.nn import functional

InputKind = Literal["image", "tokens", "values"]
"""Tokens are any integer ids, such as categories. Values are the numbers of a table or a signal."""

MAX_COLOR_CHANNELS = 4
MIN_IMAGE_SIZE = 8
MAX_ASPECT_RATIO = 8


def classify_input(batch: Tensor) -> InputKind:
    if batch.ndim >= 3 and (batch.dtype != torch.int64 or batch.ndim > 3):
        short_side, long_side = sorted(convert_to_maps(batch).shape[2:])
        if short_side >= max(MIN_IMAGE_SIZE, long_side / MAX_ASPECT_RATIO):
            return "image"
    return "tokens" if batch.dtype in (torch.int64, torch.int32, torch.bool) else "values"


def iterate_interpretations(batch: Tensor) -> Iterator[Tensor]:
    """Yield `batch` as each kind that it can be. Integers are ids or measurements."""
    if classify_input(batch) == "tokens":
        yield batch
        batch = batch.double()
    yield _unflatten_images(batch)


def _unflatten_images(batch: Tensor) -> Tensor:
    """Restore square images, whose pixels differ less from those a row later than half a row later."""
    if batch.ndim == 2:
        rows = batch.float() - batch.float().mean(0)
        for channel_count, pixel_stride in ((1, 1), (3, 1), (1, 3)):
            size = math.isqrt(batch.shape[1] // (channel_count * pixel_stride))
            shape = (channel_count, size, size) if pixel_stride == 1 else (size, size, pixel_stride)
            if size >= MIN_IMAGE_SIZE and math.prod(shape) == batch.shape[1]:
                variances = [(rows - rows.roll(lag * pixel_stride, 1)).var() for lag in (size, size // 2)]
                if variances[0] < variances[1] / 2:
                    return batch.reshape(-1, *shape)
    return batch


def is_channels_last(batch: Tensor) -> bool:
    return batch.ndim >= 4 and batch.shape[-1] <= MAX_COLOR_CHANNELS < batch.shape[1]


def convert_to_maps(batch: Tensor) -> Tensor:
    """Return the shape (samples, channels, height, width). A volume's slices become channels."""
    batch = batch.movedim(-1, 1) if is_channels_last(batch) else batch
    return batch.reshape(len(batch), -1, *batch.shape[-2:])


def convert_from_maps(maps: Tensor, like: Tensor) -> Tensor:
    """Invert `convert_to_maps` for samples with the shape of those in the batch `like`."""
    if is_channels_last(like):
        return maps.reshape(-1, *like.movedim(-1, 1).shape[1:]).movedim(1, -1).contiguous()
    return maps.reshape(-1, *like.shape[1:])


def iterate_augmentations(batch: Tensor, all_samples: Tensor) -> Iterator[Tensor]:
    """Yield random variations of `batch`. A model that rejects one may accept the next, which varies less.

    `all_samples` gives only the range of the tokens, which a coordinator knows from the model.
    """
    kind = classify_input(batch)
    if kind == "image":
        yield _augment_images(batch)
    elif kind == "values":
        shuffled = batch.float().gather(0, torch.randint(len(batch), batch.shape)).to(batch.dtype)
        yield torch.where(torch.rand(batch.shape) < 0.5, shuffled, batch)
    else:
        ids, is_replaced = all_samples.long(), torch.rand(batch.shape) < 0.5
        draws = torch.zeros(batch.shape, dtype=torch.int64)  # A permutation covers the vocabulary evenly.
        draws[is_replaced] = torch.randperm(int(is_replaced.sum()))
        for low, high in (ids.aminmax(), ids.aminmax(dim=0)):  # Each column may have its own vocabulary.
            yield torch.where(is_replaced, (low + draws % (high - low + 1)).to(batch.dtype), batch)
    yield batch


def _augment_images(batch: Tensor) -> Tensor:
    """Zoom, shear, shift and flip each image, and change its contrast and brightness."""
    images, count = convert_to_maps(batch).float(), len(batch)
    (deviation, mean), (low, high) = torch.std_mean(images), images.aminmax()
    transforms = torch.eye(2, 3) * torch.empty(count, 1, 1).uniform_(0.6, 1.1)
    transforms += torch.randn(count, 2, 3) * torch.tensor([0.08, 0.08, 0.15])
    transforms[:, :, 0] *= 2 * torch.randint(2, (count, 1)) - 1
    grid = functional.affine_grid(transforms, list(images.shape), align_corners=False)
    images = functional.grid_sample(images, grid, padding_mode="reflection", align_corners=False)
    contrast, brightness = torch.randn(2, count, 1, 1, 1)
    images.sub_(mean).mul_(1 + 0.1 * contrast).add_(mean + 0.2 * deviation * brightness)
    return convert_from_maps(images.clamp_(low, high), batch).to(batch.dtype)
