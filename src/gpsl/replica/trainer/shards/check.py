"""Compares a sharded step with an unsharded one, on real rows and on another instance of the Task.

The comparison runs in float64 where the model allows, with constants for random numbers, and with perturbed
weights, which enable the branches that start at zero.
"""

import contextlib
import logging
from typing import NamedTuple

import torch
from msgspec.structs import replace
from torch.utils._pytree import tree_leaves, tree_map_only

from gpsl.errors import GpslError, TaskError
from gpsl.model.batch_transform import apply_batch_transform, get_batch_transform
from gpsl.model.loading import describe_exception, load_task
from gpsl.model.randomness import derive_seed, seed_generators
from gpsl.model.state.codec import decode_tree
from gpsl.replica.trainer.shards.forward_state import load_forward_state, save_forward_state
from gpsl.replica.trainer.shards.messages import PassOptions
from gpsl.replica.trainer.shards.pool import ShardingError, ShardPool
from gpsl.replica.trainer.shards.probe import PassProbe
from gpsl.replica.trainer.shards.sharded_pass import ShardedPass
from gpsl.replica.trainer.state.halves import SplitModel

logger = logging.getLogger(__name__)

SHARD_COUNT = 2
SHARD_ROW_COUNT = 4
"""Few rows keep the check short. A Task that fails on them without shards gets the whole batch."""
PERTURBATION_SCALE = 0.02
FLOAT64_TOLERANCE = 1e-5
"""It allows for the layers that convert their values to float32."""
NATIVE_TOLERANCE = 2e-2
"""In float32, the rounding alone changes the gradients of ResNet-18 by 3e-3."""
_GRADIENT_FLOOR = 1e-3
"""Times the largest gradient. A smaller one, such as that of a bias before BatchNorm, may be only noise."""


class _Variant(NamedTuple):
    shard_count: int
    row_count: int
    is_float64: bool


class _Outcome(NamedTuple):
    """The keys describe the tensors."""

    values: dict[str, torch.Tensor]
    gradients: dict[str, torch.Tensor]
    row_sums: dict[str, torch.Tensor]
    draw_count: int


def check_sharding(
    model: SplitModel, pool: ShardPool, options: PassOptions, inputs: torch.Tensor, labels: torch.Tensor
) -> None:
    """Raise `ShardingError` on a difference. Neither `model` nor the batch changes."""
    shard_count = model.task.training_settings.trainer_shards or 1
    few_shards = min(SHARD_COUNT, shard_count)
    few_rows = few_shards * min(SHARD_ROW_COUNT, len(inputs) // shard_count)
    variants = (few_shards, few_rows, True), (few_shards, few_rows, False), (shard_count, len(inputs), False)
    for variant in dict.fromkeys(map(_Variant._make, variants)):
        with model.preserve_shared_state():
            comparison = _Comparison(model, variant, options, inputs, labels)
            try:
                expected = comparison.run_step(None)
            except Exception as error:
                cause = describe_exception(error)
                logger.info("the unsharded step of the check fails as %s: %s", variant, cause)
                continue
            del comparison  # The sharded step must not find what this one has left in the Task.
        with model.preserve_shared_state(), contextlib.ExitStack() as stack:
            pool.release_own_shards()
            stack.callback(pool.release_own_shards)
            try:
                actual = _Comparison(model, variant, options, inputs, labels).run_step(pool)
            except GpslError:
                raise
            except Exception as error:
                raise ShardingError(
                    f"compute_loss fails only with shards: {describe_exception(error)}; pass what it needs "
                    "as outputs of the model, in a tuple, list or dict"
                ) from error
        return _compare_outcomes(
            actual, expected, FLOAT64_TOLERANCE if variant.is_float64 else NATIVE_TOLERANCE
        )
    raise TaskError(
        f"the step without shards, with which gpsl checks training.trainer_shards, failed: {cause}"
    )


class _Comparison:
    """One step on a new copy of `source`."""

    def __init__(
        self,
        source: SplitModel,
        variant: _Variant,
        options: PassOptions,
        inputs: torch.Tensor,
        labels: torch.Tensor,
    ) -> None:
        self._variant = variant
        self._options = replace(options, is_probe=True, is_float64=variant.is_float64)
        self._inputs = inputs[: variant.row_count].detach().clone().requires_grad_()
        self._labels = labels[: variant.row_count].clone()
        settings = source.task._run_settings
        self._model = model = SplitModel(load_task(settings), settings.training.seed, source.device)
        model.reset_optimizers(options.pipeline, options.total_steps)
        load_forward_state(model, save_forward_state(source))
        if variant.is_float64:
            model.server.model.double()
        seed_generators(model.device, options.seed, "perturbation")
        for copy, parameter in zip(
            model.server.model.parameters(), source.server.model.parameters(), strict=True
        ):
            copy.requires_grad_(parameter.requires_grad).detach().copy_(parameter.detach())
            if copy.requires_grad:
                copy.detach().add_(torch.randn_like(copy), alpha=PERTURBATION_SCALE)

    def run_step(self, pool: ShardPool | None) -> _Outcome:
        model, server_model, probe = self._model, self._model.server.model, PassProbe()
        self._seed_generators("transform")
        inputs, labels = apply_batch_transform(
            get_batch_transform(model.task), self._inputs.clone(), self._labels
        )
        inputs = inputs.double() if self._variant.is_float64 and inputs.is_floating_point() else inputs
        self._seed_generators()
        if pool:
            sharded_pass = ShardedPass(model, pool, self._variant.shard_count, self._options)
            outputs = sharded_pass.run_model(inputs)
            draw_counts, sums = zip(*map(decode_tree, sharded_pass.probe_reports), strict=True)
            row_sums = {
                key: torch.cat([x[key] for x in sums]) for key in sums[0] if all(key in x for x in sums)
            }
            draw_count = sum(draw_counts)
        else:
            with probe, probe.trace_modules(server_model, len(inputs)):
                outputs = server_model(inputs)
            draw_count, row_sums = probe.draw_count, probe.row_sums
        tensors = [leaf for leaf in tree_leaves(outputs) if isinstance(leaf, torch.Tensor)]
        values = {f"its output {index}": tensor.detach().clone() for index, tensor in enumerate(tensors)}
        self._seed_generators("loss")
        # The first term has a gradient for every output, even if the loss has none on these rows.
        objective = sum(tensor.clone().sin().mean() for tensor in tensors if tensor.requires_grad)
        loss = model.task.compute_loss(tree_map_only(torch.Tensor, self._restore_dtype, outputs), labels)
        if not loss.isfinite().all():
            raise FloatingPointError("the loss is not finite")
        if (objective := objective + loss).requires_grad:
            with contextlib.nullcontext() if pool else probe:  # A checkpointed layer draws again.
                objective.backward()
        values["the loss"] = loss.detach()
        values |= {f"the buffer {name!r}": buffer for name, buffer in server_model.named_buffers()}
        leaves = {"its inputs": self._inputs} | {repr(name): x for name, x in server_model.named_parameters()}
        gradients = {f"the gradient of {name}": x.grad for name, x in leaves.items() if x.grad is not None}
        return _Outcome(values, gradients, row_sums, draw_count)

    def _seed_generators(self, *keys: str) -> None:
        """Without `keys`, NumPy's and Python's generators equal those of the shards."""
        seed_generators(self._model.device, self._options.seed, *keys)
        self._model.seed_private_generators(derive_seed(self._options.seed, *keys))

    def _restore_dtype(self, tensor: torch.Tensor) -> torch.Tensor:
        """The loss may have constants of the model's own dtype, such as class weights."""
        is_converted = self._variant.is_float64 and tensor.dtype == torch.float64
        return tensor.to(self._inputs.dtype) if is_converted else tensor


def _compare_outcomes(actual: _Outcome, expected: _Outcome, tolerance: float) -> None:
    largest_norm = max((float(x.to_dense().norm()) for x in expected.gradients.values()), default=0.0)
    difference = _find_difference(actual.values, expected.values, tolerance) or _find_difference(
        actual.gradients, expected.gradients, tolerance, _GRADIENT_FLOOR * largest_norm
    )
    if difference:
        row_sums = {key: sums for key, sums in expected.row_sums.items() if key in actual.row_sums}
        origin = _find_difference({key: actual.row_sums[key] for key in row_sums}, row_sums, tolerance)
        raise ShardingError(
            f"{origin or difference} differs between the whole batch and its shards. Only BatchNorm may "
            "combine the samples in the model; move any other such code to compute_loss or transform_batch"
        )
    if actual.draw_count != expected.draw_count:
        raise ShardingError(
            "it draws a random number for the whole batch from PyTorch, which would differ between the "
            "shards; draw it from Python's or NumPy's global generator"
        )


def _find_difference(
    actual: dict[str, torch.Tensor], expected: dict[str, torch.Tensor], tolerance: float, floor: float = 0.0
) -> str | None:
    for name in expected | actual:
        if name not in actual or name not in expected or actual[name].shape != expected[name].shape:
            return name
        value, reference = (x[name].to_dense().to(torch.complex128) for x in (actual, expected))
        value, reference = (torch.view_as_real(x).nan_to_num(0.0, 1.0, -1.0) for x in (value, reference))
        if (value - reference).norm() > tolerance * (reference.norm() + floor):
            return name
    return None
