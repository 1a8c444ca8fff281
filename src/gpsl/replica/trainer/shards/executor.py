"""The step of a run with `training.trainer_shards`."""

from typing import Any

import torch

from gpsl.model.randomness import derive_seed
from gpsl.replica.trainer.shards.check import check_sharding
from gpsl.replica.trainer.shards.messages import PassOptions
from gpsl.replica.trainer.shards.pool import ShardPool
from gpsl.replica.trainer.shards.sharded_pass import ShardedPass
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.step.executor import BatchPreparer, StepExecutor
from gpsl.settings import TrainingSettings

MAX_AUTOMATIC_THREADS = 4
"""Of one shard. The trainer's automatic count suits a whole batch on a large machine."""


class ShardedExecutor(StepExecutor):
    def __init__(
        self,
        pool: ShardPool,
        model: SplitModel,
        training: TrainingSettings,
        device: torch.device,
        prepare_batch: BatchPreparer,
    ) -> None:
        super().__init__(model, training, device, prepare_batch)
        assert training.trainer_shards
        self._model, self._pool, self._shard_count = model, pool, training.trainer_shards
        automatic_threads = min(model.task.pipeline.automatic_trainer_threads, MAX_AUTOMATIC_THREADS)
        self._thread_count = training.trainer_threads or automatic_threads
        self._step_seed = 0

    def begin_step(self, completed_steps: int, rows: torch.Tensor, labels: torch.Tensor) -> None:
        """Check the model in each trainer's first step, and after each checkpoint."""
        self._step_seed = derive_seed(self._training.seed, "sharded step", completed_steps)
        if completed_steps % self._training.checkpoint_interval_steps == 0:
            self._pool.is_model_checked = False
        if not self._pool.is_model_checked:
            check_sharding(self._model, self._pool, self._get_options(), *self._prepare_batch(rows, labels))
            self._pool.is_model_checked = True

    def _run_model(self, inputs: torch.Tensor) -> Any:
        return ShardedPass(self._model, self._pool, self._shard_count, self._get_options()).run_model(inputs)

    def _get_options(self) -> PassOptions:
        pipeline, total_steps = self._model.task.pipeline, self._server.total_steps
        return PassOptions(self._step_seed, self._thread_count, pipeline, total_steps)
