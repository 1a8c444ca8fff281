"""Adds the tensor subclass to `benchmarks/sharded_step.py`, which has the options. Run it from there."""

import sys
from pathlib import Path

import torch
from sharded_tensor import ShardContext, create_aliases, create_random_state, run_sharded_model

from gpsl.replica.trainer.step.executor import StepExecutor

sys.path.append(str(Path(__file__).parents[2] / "benchmarks"))

import sharded_step


class SubclassExecutor(StepExecutor):
    """It adds the shards' gradients in their order, which costs as much as a tree."""

    def run_pass(self, rows, labels, needs_input_gradient, on_curvature=None):
        model, shard_count = self._server.model, self._training.trainer_shards
        self._aliases = create_aliases(model, shard_count)
        result = super().run_pass(rows, labels, needs_input_gradient)
        for name, parameter in model.named_parameters():
            parameter.grad, *others = (alias.grad for alias in self._aliases[name])
            for gradient in others:
                parameter.grad += gradient
        del self._aliases
        return result

    def _run_model(self, inputs):
        shard_count = self._training.trainer_shards
        context = ShardContext(torch.stack, list(map(create_random_state, range(shard_count))))
        outputs = run_sharded_model(self._server.model, self._aliases, inputs.chunk(shard_count), context)
        return torch.cat(outputs.parts)


if __name__ == "__main__":
    sharded_step.compare_executors(sharded_step.BUILDERS | {"the tensor subclass": SubclassExecutor})
