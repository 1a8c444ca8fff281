"""Methods that estimate inputs from their activations, as a coordinator that knows the client half can.

Each decoder is fitted to pairs of `activations` and `inputs`, and returns its estimates for `queries`, which
are the activations of other samples. journal/decisions/reconstruction-decoder.md compares the alternatives.
"""

import contextlib
import math
from collections.abc import Callable

import torch
from torch import Tensor, nn
from torch.nn import functional

from gpsl.model.precision import has_native_bfloat16
from gpsl.replica.trainer.cpu.wait_policy import WaitPolicy, apply_wait_policy

DEFAULT_PENALTY = 1e-4
MAX_PATCH_FIT_VALUES = 2**23
NETWORK_WIDTH = 64
NETWORK_SCALE_COUNT = 3
NETWORK_BATCH_SIZE = 4
NETWORK_LEARNING_RATE = 5e-3
MAX_CROP_POSITIONS = 1024
QUERY_CHUNK_SIZE = 1024


def decode_linearly(
    activations: Tensor, inputs: Tensor, queries: Tensor, penalty: float = DEFAULT_PENALTY
) -> Tensor:
    """Ridge regression between matrices. `penalty` is relative to the Gram matrix's mean eigenvalue."""
    activations, queries = _standardize_features(activations, queries)
    is_dual = len(activations) < activations.shape[1]
    gram = (activations @ activations.T if is_dual else activations.T @ activations).double()
    gram.diagonal().add_(penalty * float(gram.diagonal().mean()) or 1.0)
    mean = inputs.mean(0)
    if is_dual:
        weights = torch.linalg.solve(gram, (activations @ queries.T).double()).float()
        return torch.addmm(mean, weights.T, inputs - mean)
    weights = torch.linalg.solve(gram, (activations.T @ (inputs - mean)).double()).float()
    return torch.addmm(mean, queries, weights)


def classify_tokens(activations: Tensor, inputs: Tensor, queries: Tensor) -> Tensor:
    """Linear discriminant analysis. The matrix `activations` has one row for each token of `inputs`."""
    activations, queries = _standardize_features(activations, queries)
    tokens, indices, counts = inputs.unique(return_inverse=True, return_counts=True)
    means = torch.zeros(len(tokens), activations.shape[1]).index_add_(0, indices, activations)
    means /= counts[:, None]
    residuals = activations - means[indices]
    variances, axes = torch.linalg.eigh((residuals.T @ residuals).double() / len(residuals))
    whitening = (axes / (variances.clamp(min=0) + 0.01).sqrt()).float()
    means = means @ whitening
    nearest = [torch.cdist(chunk @ whitening, means).argmin(1) for chunk in queries.split(QUERY_CHUNK_SIZE)]
    return torch.take(tokens, torch.cat(nearest))


def decode_feature_maps(activations: Tensor, inputs: Tensor, queries: Tensor, step_count: int) -> Tensor:
    """Estimate one patch of the input at each position. All tensors are (samples, channels, height, width).

    A convolutional network trains for `step_count` steps. With 0, a linear fit replaces it.
    """
    (height, width), size = activations.shape[2:], inputs.shape[2:]
    patch = math.ceil(size[0] / height), math.ceil(size[1] / width)
    tiled_size = height * patch[0], width * patch[1]
    sample_count = len(inputs) if step_count else max(2, MAX_PATCH_FIT_VALUES // activations[0].numel())
    tiled = functional.interpolate(inputs[:sample_count], tiled_size, mode="bilinear")
    patches = functional.unfold(tiled, patch, stride=patch)
    if step_count:
        estimates = _run_network(activations, patches.unflatten(2, (height, width)), queries, step_count)
    else:
        rows = [maps.flatten(2).mT.flatten(0, 1) for maps in (activations[:sample_count], patches, queries)]
        estimates = decode_linearly(rows[0], rows[1], rows[2]).unflatten(0, (len(queries), -1)).mT
    images = functional.fold(estimates.flatten(2), tiled_size, patch, stride=patch)
    return functional.interpolate(images, size, mode="bilinear")


@torch.enable_grad()
def search_inputs(
    model: Callable[[Tensor], Tensor], estimates: Tensor, scale: Tensor, queries: Tensor, iteration_count: int
) -> Tensor:
    """Move `estimates` by L-BFGS, in units of `scale`, until `model` maps them to `queries`."""
    offsets = torch.zeros(estimates.shape, requires_grad=True)
    initial_error = (model(estimates + scale * offsets) - queries).square().sum()
    if not (initial_error.requires_grad and 0 < initial_error < math.inf):
        return estimates
    optimizer = torch.optim.LBFGS(
        [offsets], max_iter=iteration_count, tolerance_grad=0, history_size=20, line_search_fn="strong_wolfe"
    )

    def compute_loss() -> Tensor:
        optimizer.zero_grad()
        loss = (model(estimates + scale * offsets) - queries).square().sum() / initial_error.detach()
        loss.backward(inputs=[offsets])
        return loss

    optimizer.step(compute_loss)
    return estimates + scale * offsets.detach()


class _MultiscaleBlock(nn.Module):
    """A residual block that also sees `scale_count - 1` coarser scales, which give a region's brightness."""

    def __init__(self, scale_count: int) -> None:
        super().__init__()
        self.fine, self.coarse = _build_convolution(stride=1), None
        if scale_count > 1:
            self.coarse = nn.Sequential(_build_convolution(stride=2), _MultiscaleBlock(scale_count - 1))

    def forward(self, maps: Tensor) -> Tensor:
        if self.coarse:
            maps = maps + functional.interpolate(self.coarse(maps), maps.shape[2:], mode="bilinear")
        return torch.add(maps, self.fine(maps))


def _build_convolution(stride: int) -> nn.Module:
    convolution = nn.Conv2d(NETWORK_WIDTH, NETWORK_WIDTH, 3, stride, padding=1)
    return nn.Sequential(convolution, nn.BatchNorm2d(NETWORK_WIDTH), nn.ReLU())


@torch.enable_grad()
def _run_network(activations: Tensor, patches: Tensor, queries: Tensor, step_count: int) -> Tensor:
    """Train on random crops of the maps `activations` and `patches`, and return the patches of `queries`."""
    activations, queries = _standardize_features(activations, queries)
    deviation, mean = torch.std_mean(patches, (0, 2, 3), keepdim=True)
    patches = (patches - mean) / deviation.clamp(min=torch.finfo().tiny)
    output_layer = nn.Conv2d(NETWORK_WIDTH, patches.shape[1], 1)
    nn.init.zeros_(output_layer.weight)
    input_layer = nn.Conv2d(activations.shape[1], NETWORK_WIDTH, 3, padding=1)
    network = nn.Sequential(input_layer, _MultiscaleBlock(NETWORK_SCALE_COUNT), output_layer)
    optimizer = torch.optim.Adam(network.parameters(), fused=True)
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, NETWORK_LEARNING_RATE, step_count)
    height, width = activations.shape[2:]
    crop_height = min(height, max(math.isqrt(MAX_CROP_POSITIONS), MAX_CROP_POSITIONS // width))
    crop_width = min(width, MAX_CROP_POSITIONS // crop_height)
    dtype = torch.bfloat16 if has_native_bfloat16() else torch.float32
    activations = activations.to(dtype, memory_format=torch.channels_last)
    patches = patches.contiguous(memory_format=torch.channels_last)

    def run_step() -> None:
        rows = torch.randint(len(patches), (NETWORK_BATCH_SIZE,))
        top, left = (
            int(torch.randint(slack + 1, ())) for slack in (height - crop_height, width - crop_width)
        )
        batch, expected = (
            maps[rows, :, top : top + crop_height, left : left + crop_width].contiguous(
                memory_format=torch.channels_last
            )
            for maps in (activations, patches)
        )
        optimizer.zero_grad()
        with torch.autocast("cpu", torch.bfloat16, enabled=has_native_bfloat16()):
            outputs = network(batch)
        functional.l1_loss(outputs.float(), expected).backward()
        optimizer.step()
        scheduler.step()

    wait_policy = WaitPolicy()  # On a busy machine, several threads would otherwise be slower than one.
    for _ in range(step_count):
        with apply_wait_policy(wait_policy) if torch.get_num_threads() > 1 else contextlib.nullcontext():
            run_step()
    return torch.addcmul(mean, network.eval()(queries).detach(), deviation)


def _standardize_features(activations: Tensor, queries: Tensor) -> tuple[Tensor, Tensor]:
    """The features are in dimension 1. A nearly constant one is not amplified without limit."""
    dimensions = [0, *range(2, activations.ndim)]
    mean = activations.mean(dimensions, keepdim=True)
    activations = activations - mean
    deviation = activations.square().mean(dimensions, keepdim=True).sqrt()
    deviation = deviation.clamp(min=0.01 * float(deviation.mean()) or 1.0)
    return activations.div_(deviation), (queries - mean) / deviation
