"""Measures how much of held-out inputs a coordinator can recover from their activations.

The coordinator knows the client half's weights, and is assumed to have a few similar samples. It fits several
decoders to variations of those. The best result on the held-out samples is a lower bound: more data, more
time or another method can recover more, so a low result shows nothing.
"""

import contextlib
import functools
import math
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import msgspec
import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import keystr, tree_leaves_with_path, tree_map, tree_map_only

from gpsl.client.passes.row_selection import select_rows
from gpsl.ledger.layout import ElementType, RowType
from gpsl.model.tensors import decode_rows, encode_rows, encode_tensor
from gpsl.planning import decoders
from gpsl.planning.input_kinds import (
    InputKind,
    classify_input,
    convert_from_maps,
    convert_to_maps,
    iterate_augmentations,
    iterate_interpretations,
)

MIN_SAMPLE_COUNT = 4
MAX_HELD_OUT_COUNTS = {"image": 8, "tokens": 64, "values": 64}
MAX_EXAMPLE_COUNT = 2048
MAX_EXAMPLE_VALUES = 2**26
MAX_CHUNK_VALUES = 2**20
MAX_PREFIX_TOKENS = 8
"""A transformer may put class and register tokens before those of its input."""
MAX_TOKEN_FEATURES = 4096
RIDGE_PENALTIES = (1e-5, 1e-2, 1.0)
NETWORK_STEPS_PER_ITERATION = 12
MAX_FULL_SEARCH_VALUES = 2**17
"""Larger held-out images get one search, with a quarter of the iterations."""
ASPECT_BONUS = 0.05
"""If no linear fit is clearly better, the network gets the layout with the aspect ratio of the input."""
MIN_CONCLUSIVE_SHARE = 0.5
COMPLETE_SHARE = 0.99
"""The recovered share from which no further method is tried."""


class Recovery(msgspec.Struct, frozen=True):
    """The result for one tensor of the inputs."""

    input_name: str
    """The input's path in a sample, such as `['ids']`. Empty if the inputs are one tensor."""
    kind: InputKind
    recoverable_at_least: float
    """The recovered share, from 0 to 1 for an exact copy; see `compute_recovered_share`."""
    training_sample_count: int
    held_out_count: int


class Reconstruction(NamedTuple):
    recovery: Recovery
    originals: Tensor
    estimates: Tensor


@torch.no_grad()
def reconstruct_inputs(
    model: Callable[[Any], Tensor],
    inputs: Any,
    sample_count: int,
    iteration_count: int,
    activation_dtype: ElementType,
) -> list[Reconstruction]:
    """Return a result for each interpretation of each tensor in `inputs` whose held-out samples differ."""
    if not iteration_count:
        return []
    tensors = _select_dense_tensors(inputs, sample_count).values()
    hashes = (hash(tuple(bytes(encode_tensor(t[row])) for t in tensors)) for row in range(sample_count))
    distinct_rows = list({value: row for row, value in enumerate(hashes)}.values())
    if len(distinct_rows) < MIN_SAMPLE_COUNT:
        return []
    try:
        inputs, sample_count = select_rows(inputs, sample_count, distinct_rows), len(distinct_rows)
        model(select_rows(inputs, sample_count, [sample_count - 1, 1]))
    except Exception:  # `load_batch` may return tensors without a row for each sample, such as packed ones.
        return []

    def run_model(tensor: Tensor, rows: Tensor, replacement: Tensor) -> Tensor:
        """Run `rows` of `inputs`, with `replacement` for `tensor`. A layer may change its input in place."""
        others = tree_map_only(Tensor, lambda leaf: ... if leaf is tensor else leaf, inputs)
        replacement = replacement.to(tensor.dtype, copy=True).reshape(-1, *tensor.shape[1:])
        batch = select_rows(others, sample_count, rows.tolist())
        return model(tree_map(lambda leaf: replacement if leaf is ... else leaf, batch))

    results = []
    for name, tensor in _select_dense_tensors(inputs, sample_count).items():
        for samples in iterate_interpretations(tensor):
            experiment = _Experiment(functools.partial(run_model, tensor), samples, activation_dtype)
            if (experiment.originals != experiment.originals[0]).any():
                with torch.random.fork_rng(devices=[]):
                    torch.default_generator.manual_seed(0)
                    results.append(experiment.reconstruct_input(name, iteration_count))
                if results[-1].recovery.recoverable_at_least >= MIN_CONCLUSIVE_SHARE:
                    break
    return results


def _select_dense_tensors(inputs: Any, sample_count: int) -> dict[str, Tensor]:
    """Return the real, dense tensors of `inputs` that have a row for each sample, by their path."""
    return {
        keystr(path): leaf
        for path, leaf in tree_leaves_with_path(inputs)
        if isinstance(leaf, Tensor) and leaf.layout is torch.strided and not leaf.is_complex()
        if leaf.shape[:1] == (sample_count,) and leaf.numel()
    }


def compute_recovered_share(originals: Tensor, estimates: Tensor) -> float:
    """Return how much of the differences between `originals` is in `estimates`. A constant estimate gets 0.

    For numbers, that is the squared correlation after each batch's mean sample is subtracted. For tokens, it
    is the share of the errors of each position's most frequent token that `estimates` avoids.
    """
    if not originals.is_floating_point():
        baseline_errors = (originals != originals.mode(0).values).sum()
        return max(0.0, 1 - float((originals != estimates).sum() / baseline_errors))
    expected, actual = (
        (batch - batch.mean(0)).flatten() for batch in (originals.double(), estimates.double())
    )
    correlation = expected @ actual / (expected.norm() * actual.norm())
    return float(correlation.nan_to_num(0, 0, 0).clamp(0, 1)) ** 2


class _ShapeRecorder(TorchFunctionMode):
    """Records the shapes of a forward pass's tensors, which show the layout of flattened activations."""

    def __init__(self) -> None:
        self.shapes: list[torch.Size] = []

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **kwargs or {})
        if isinstance(result, Tensor) and result.ndim >= 3 and not result.is_nested:
            self.shapes.append(result.shape)
        return result


class _Experiment:
    """Reconstructs one tensor of the inputs. No decoder is fitted to a held-out sample."""

    def __init__(
        self, run_model: Callable[[Tensor, Tensor], Tensor], samples: Tensor, activation_dtype: ElementType
    ) -> None:
        """`run_model` takes indices of `samples`, and the values that replace those samples."""
        self._run_model, self._samples, self._activation_dtype = run_model, samples, activation_dtype
        self._kind = classify_input(samples)
        self._dtype = torch.int64 if self._kind == "tokens" else torch.float32
        count = min(max(2, len(samples) // 4), MAX_HELD_OUT_COUNTS[self._kind])
        self._held_out_rows = torch.arange(1, count + 1) * len(samples) // count - 1
        rows = torch.arange(len(samples))
        self._training_rows = rows[~torch.isin(rows, self._held_out_rows)]
        self.originals = samples[self._held_out_rows].to(self._dtype)
        self._scale = torch.ones((), dtype=self._dtype)
        if self._kind == "values":  # A table's columns have different units.
            low, high = samples.float().aminmax(dim=0)
            self._scale = high - low
        self._best_share, self._best_estimates = 0.0, samples[:1].to(self._dtype).expand_as(self.originals)

    def reconstruct_input(self, name: str, iteration_count: int) -> Reconstruction:
        for estimates in self._iterate_estimates(iteration_count):
            if (share := self._score_estimates(estimates)) > self._best_share:
                self._best_share, self._best_estimates = share, estimates.reshape(self.originals.shape)
            if share >= COMPLETE_SHARE:
                break
        recovery = Recovery(name, self._kind, self._best_share, len(self._training_rows), len(self.originals))
        return Reconstruction(recovery, self.originals, self._best_estimates)

    def _score_estimates(self, estimates: Tensor) -> float:
        pair = self.originals, estimates.reshape(self.originals.shape)
        if self._kind == "values":
            return compute_recovered_share(*(torch.where(self._scale > 0, x / self._scale, 0) for x in pair))
        return compute_recovered_share(*pair)

    def _iterate_estimates(self, iteration_count: int) -> Iterator[Tensor]:
        """Yield each method's estimates of `originals`, the cheapest first."""
        with _ShapeRecorder() as recorder:
            outputs = self._run_model(self._held_out_rows, self.originals)
        queries = self._round_activations(outputs)
        shapes = [s[1:] for s in recorder.shapes if s.numel() == outputs.numel() and s[0] == len(outputs)]
        shapes = list(dict.fromkeys(reversed(shapes)))[:2]
        examples, activations = self._build_examples(outputs[0].numel())
        if self._kind == "tokens":
            yield from _decode_tokens(examples.reshape(len(examples), -1), activations, queries, shapes)
            return
        # The variations of a table lack the correlations between its columns.
        for count in (len(examples), *([len(self._training_rows)] if self._kind == "values" else [])):
            targets = examples[:count].reshape(count, -1)
            for penalty in RIDGE_PENALTIES[1:2] if shapes else RIDGE_PENALTIES:
                yield decoders.decode_linearly(activations[:count], targets, queries, penalty)
        if examples.ndim >= 3:
            step_count = NETWORK_STEPS_PER_ITERATION * iteration_count
            yield from self._decode_maps(examples, activations, queries, shapes, step_count)
        # A start at the mean has none of a decoder's errors in the directions that the model ignores.
        starts = [self._best_estimates, examples.mean(0).expand_as(self.originals)]
        if self._kind == "image" and self.originals.numel() > MAX_FULL_SEARCH_VALUES:
            starts, iteration_count = starts[:1], math.ceil(iteration_count / 4)
        run_model = functools.partial(self._run_model, self._held_out_rows)
        for start in starts:
            with contextlib.suppress(Exception):  # The model may reject an estimate, or lack its derivative.
                yield decoders.search_inputs(
                    run_model, start, self._scale, queries.reshape(outputs.shape), iteration_count
                )

    def _decode_maps(
        self,
        examples: Tensor,
        activations: Tensor,
        queries: Tensor,
        shapes: list[torch.Size],
        step_count: int,
    ) -> Iterator[Tensor]:
        """Yield a linear fit's estimates, then a network's, for the layout in which the first is best."""
        images = convert_to_maps(examples)

        def decode_maps(maps: Tensor, query_maps: Tensor, step_count: int = 0) -> Tensor:
            estimates = decoders.decode_feature_maps(maps, images, query_maps, step_count)
            return convert_from_maps(estimates, examples)

        def score_fit(fit: tuple[Tensor, tuple[Tensor, ...]]) -> float:
            estimates, (maps, _) = fit
            has_input_aspect = round(maps.shape[2] * images.shape[3] / images.shape[2]) == maps.shape[3]
            return self._score_estimates(estimates) + ASPECT_BONUS * has_input_aspect

        views = (_list_map_views(rows, shapes, *images.shape[2:]) for rows in (activations, queries))
        if fits := [(decode_maps(*pair), pair) for pair in zip(*views, strict=True)]:
            estimates, (maps, query_maps) = max(fits, key=score_fit)
            yield estimates
            yield decode_maps(maps, query_maps, step_count)

    def _build_examples(self, activation_size: int) -> tuple[Tensor, Tensor]:
        """Return the training samples followed by variations of them, and the activations of both."""
        size, rows = max(activation_size, self._samples[0].numel()), self._training_rows
        count = max(2 * len(rows), min(MAX_EXAMPLE_COUNT, MAX_EXAMPLE_VALUES // size))
        all_rows, chunk_size = rows[torch.arange(count) % len(rows)], max(2, MAX_CHUNK_VALUES // size)
        chunks = torch.arange(count).tensor_split(max(1, count // chunk_size))  # None has a single row.
        for variations in iterate_augmentations(self._samples[all_rows[len(rows) :]], self._samples):
            examples = torch.cat([self._samples[rows], variations])
            try:
                parts = [self._round_activations(self._run_model(all_rows[i], examples[i])) for i in chunks]
            except Exception as error:
                last_error = error
            else:
                return examples.to(self._dtype), torch.cat(parts)
        raise last_error

    def _round_activations(self, outputs: Tensor) -> Tensor:
        """Return what the coordinator receives, with one flat row for each sample."""
        row_type = RowType(self._activation_dtype, tuple(outputs.shape[1:]))
        rows = decode_rows(encode_rows(outputs.nan_to_num(0, 0, 0), self._activation_dtype), row_type)
        return rows.float().reshape(len(rows), -1)


def _list_map_views(rows: Tensor, shapes: list[torch.Size], height: int, width: int) -> list[Tensor]:
    """Return the feature maps over an input of `height` x `width` that flat `rows` with `shapes` can be."""
    views = []
    for shape in shapes:
        batch = rows.reshape(-1, *shape)
        for maps in (batch, batch.movedim(-1, 1)):
            if maps.ndim > 3:
                views.append(maps.flatten(1, -3))
                continue
            views += [maps[:, :, None], maps[..., None]]
            grid_height = max(1, math.isqrt(maps.shape[2] * height // width))
            grid_width = max(1, round(grid_height * width / height))
            if 0 <= (prefix_length := maps.shape[2] - grid_height * grid_width) <= MAX_PREFIX_TOKENS:
                views.append(maps[:, :, prefix_length:].unflatten(2, (grid_height, grid_width)))
    return [maps for maps in views if maps.shape[2] < 2 * height and maps.shape[3] < 2 * width]


def _decode_tokens(
    examples: Tensor, activations: Tensor, queries: Tensor, shapes: list[torch.Size]
) -> Iterator[Tensor]:
    """Classify each token by the activations at its position, and then by all activations of its sample."""
    views = (_list_token_views(rows, shapes, examples.shape[1]) for rows in (activations, queries))
    for features, query_features in zip(*views, strict=True):
        yield decoders.classify_tokens(features, examples.flatten(), query_features)
    if examples.shape[1] * activations.shape[1] ** 2 <= MAX_TOKEN_FEATURES**2:
        yield torch.stack([decoders.classify_tokens(activations, ids, queries) for ids in examples.T], 1)


def _list_token_views(rows: Tensor, shapes: list[torch.Size], token_count: int) -> list[Tensor]:
    """Return the matrices with one row for each input token that flat `rows` with `shapes` can be."""
    sequences = [rows.reshape(len(rows), -1, shape[-1]) for shape in shapes]
    sequences += [rows.reshape(len(rows), shape[0], -1).mT for shape in shapes]
    return [
        batch[:, -token_count:].flatten(0, 1)
        for batch in sequences
        if 0 <= batch.shape[1] - token_count <= MAX_PREFIX_TOKENS and batch.shape[2] <= MAX_TOKEN_FEATURES
    ]
