"""Calls the Task's dataset methods from a reproducible random state, for training and for `--check`."""

import contextlib
import dataclasses
from typing import Any

from torch.utils.data import Dataset

from gpsl.client.engine import ClientEngine
from gpsl.model.randomness import encode_generator_states, seed_generators
from gpsl.model.task import ClientContext


@dataclasses.dataclass(frozen=True)
class DatasetSource:
    engine: ClientEngine
    context: ClientContext
    client_index: int

    def load_training_dataset(self, epoch: int) -> Dataset[Any]:
        # A random validation set may be the rest of a `random_split`, which every epoch must then repeat.
        self._seed_construction(0 if epoch and self._is_validation_set_random() else epoch)
        return self.engine.task.load_dataset(dataclasses.replace(self.context, epoch=epoch))

    def load_validation_dataset(self) -> Dataset[Any] | None:
        self._seed_construction(epoch=0)
        return self.engine.task.load_validation_dataset(self.context)

    def _seed_construction(self, epoch: int) -> None:
        keys = (self.engine.training.seed, "load", epoch, self.client_index)
        seed_generators(self.engine.device, *keys)
        if epoch:
            self.engine.task_generators.seed_all(*keys)
        else:  # A seed that the Task chose, such as that of a published split, stays in effect.
            self.engine.task_generators.reset_all()

    def _is_validation_set_random(self) -> bool:
        self._seed_construction(epoch=0)
        initial_states = self._encode_states()
        with contextlib.suppress(Exception):  # An evaluation reports the error, and training continues.
            self.load_validation_dataset()
        return self._encode_states() != initial_states

    def _encode_states(self) -> bytes:
        return encode_generator_states() + self.engine.task_generators.encode_states()
