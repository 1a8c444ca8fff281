"""The server model's pass on all shards, as one node of the leader's autograd graph.

So `transform_batch`, the loss, the parameters' gradient hooks and the optimizer run as without shards.
"""

from collections.abc import Sequence
from typing import Any

import torch
from torch.utils._pytree import tree_map_only

from gpsl.model.splitting.model_part import join_path
from gpsl.model.state.codec import decode_tree
from gpsl.replica.trainer.shards import messages
from gpsl.replica.trainer.shards.forward_state import load_forward_state, save_forward_state
from gpsl.replica.trainer.shards.pool import ShardingError, ShardPool
from gpsl.replica.trainer.shards.tensor_data import copy_tensor, pack_tensor, view_tensor
from gpsl.replica.trainer.state.halves import SplitModel


class ShardedPass:
    def __init__(
        self, model: SplitModel, pool: ShardPool, shard_count: int, options: messages.PassOptions
    ) -> None:
        self._model, self._pool, self._shard_count, self._options = model, pool, shard_count, options
        self._parameters = list(model.server.model.parameters())
        self._structure = b""
        self.probe_reports: list[bytes] = []

    def run_model(self, inputs: torch.Tensor) -> Any:
        if len(inputs) % self._shard_count:
            raise ShardingError(
                f"transform_batch returns {len(inputs)} rows; return a multiple of {self._shard_count}"
            )
        tensors = _ShardedNode.apply(self, inputs, *self._parameters)  # type: ignore[no-untyped-call]
        return tree_map_only(int, tensors.__getitem__, decode_tree(self._structure))

    def run_forward(self, inputs: torch.Tensor) -> tuple[list[torch.Tensor], list[bool]]:
        """Return the output tensors of the whole batch, and whether each is differentiable."""
        results = self._pool.run_forward(
            messages.BeginPass(
                self._options,
                list(map(pack_tensor, self._parameters)),
                [parameter.requires_grad for parameter in self._parameters],
                save_forward_state(self._model),
                inputs.requires_grad,
                list(map(pack_tensor, inputs.chunk(self._shard_count))),
            )
        )
        views = [list(map(view_tensor, result.tensors)) for result in results]
        layouts = {
            (result.structure, *((view.shape, view.dtype) for view in shard_views))
            for result, shard_views in zip(results, views, strict=True)
        }
        if len(layouts) > 1:
            raise ShardingError("the shapes of its outputs depend on the rows; pad them to one shape")
        self._apply_changes(results)
        self._structure, self.probe_reports = results[0].structure, [x.probe_report for x in results]
        flags = zip(*(result.differentiable_flags for result in results), strict=True)
        tensors = [torch.cat(parts).to(self._model.device) for parts in zip(*views, strict=True)]
        return tensors, list(map(any, flags))

    def run_backward(self, output_gradients: Sequence[torch.Tensor | None]) -> list[torch.Tensor | None]:
        """Return the gradients of the inputs and of each parameter."""
        if torch.is_grad_enabled():
            raise ShardingError("compute_loss differentiates it with create_graph=True; remove that term")
        count, device = self._shard_count, self._model.device
        parts = [
            [None] * count if x is None else list(map(pack_tensor, x.chunk(count))) for x in output_gradients
        ]
        results, totals = self._pool.run_backward(list(map(list, zip(*parts, strict=True))))
        self._apply_changes(results)
        input_gradient, gradients = None, [result.input_gradient for result in results]
        if template := next(filter(None, gradients), None):
            rows = [view_tensor(x) if x else torch.zeros_like(view_tensor(template)) for x in gradients]
            input_gradient = torch.cat(rows).to(device)
        return [input_gradient, *(copy_tensor(total, device) if total else None for total in totals)]

    def _apply_changes(self, results: Sequence[messages.Outputs | messages.Gradients]) -> None:
        """Adopt what the pass has changed, such as BatchNorm's running statistics."""
        changes = results[0].state_changes
        for result in results[1:]:
            if keys := sorted({key for key, _ in result.state_changes.items() ^ changes.items()}):
                raise ShardingError(
                    f"each shard gives {join_path(*keys[0][1:])!r} another value; return that value for each "
                    "sample as an output and use it in compute_loss, or add it to transient_attributes"
                )
        load_forward_state(self._model, changes)


class _ShardedNode(torch.autograd.Function):
    @staticmethod
    def forward(
        node: Any, sharded_pass: ShardedPass, inputs: torch.Tensor, *parameters: torch.Tensor
    ) -> tuple[torch.Tensor, ...]:
        tensors, flags = sharded_pass.run_forward(inputs)
        node.sharded_pass = sharded_pass
        node.set_materialize_grads(False)
        node.mark_non_differentiable(*(x for x, flag in zip(tensors, flags, strict=True) if not flag))
        return tuple(tensors)

    @staticmethod
    def backward(node: Any, *gradients: torch.Tensor | None) -> tuple[torch.Tensor | None, ...]:
        return None, *node.sharded_pass.run_backward(gradients)
