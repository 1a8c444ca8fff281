"""The client half of one instance of the Task. A pass begins from given weights and random keys."""

from typing import Any

import torch
from torch.utils._pytree import tree_map_only

from gpsl.client.passes.cut_state import CutState
from gpsl.client.passes.pass_cache import ChunkKey
from gpsl.client.passes.row_selection import has_row_count, select_rows
from gpsl.errors import TaskError
from gpsl.model.loading import build_client_model, get_trainable_parameters
from gpsl.model.precision import run_client_model
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import seed_generators
from gpsl.model.state.watched_objects import WatchedObjects, list_model_tensors
from gpsl.model.task import Task
from gpsl.model.tensors import WeightsCodec


class ClientModel:
    def __init__(self, task: Task, device: torch.device) -> None:
        self.task, self.training, self.device = task, task.training_settings, device
        self.module = build_client_model(task, self.training.seed, device)
        self.parameters = get_trainable_parameters(self.module)
        self.codec = WeightsCodec(self.module)
        self.initial_weights = memoryview(self.codec.encode_weights())
        self.generators = PrivateGenerators(self.module)
        self.duplicates_single_row = False
        """Set for a model that needs two rows, as one that calls `squeeze()` does."""
        self.cut_state: CutState | None = None
        """Set for the instance that serves. The checks must see what a pass leaves."""
        self._transient_objects = self.record_objects() if task.transient_attributes else None

    def record_objects(self) -> WatchedObjects:
        """Record all that the module holds, apart from the weights that each pass loads."""
        return WatchedObjects(self.task, {"client": self.module}, list_model_tensors(self.module))

    def run_pass(self, weights: memoryview, inputs: Any, key: ChunkKey | None = (0, 0, 0)) -> torch.Tensor:
        """If `key` is None, the random generators are not seeded."""
        self.codec.load_weights(weights)
        return self.run_loaded_pass(inputs, key)

    def run_loaded_pass(self, inputs: Any, key: ChunkKey | None) -> torch.Tensor:
        if self.duplicates_single_row and has_row_count(inputs, 1):
            return self.run_loaded_pass(select_rows(inputs, 1, [0, 0]), key)[:1]
        if self.cut_state:
            self.cut_state.reset_attributes()
        if self._transient_objects:
            self._transient_objects.reset_transient_attributes()
        if key:
            self.seed_pass(key)
        outputs: torch.Tensor = run_client_model(
            self.module, self._copy_to_device(inputs), self.training, self.device
        )
        return outputs

    def run_evaluation_pass(self, weights: memoryview, inputs: Any) -> torch.Tensor:
        """`eval()` follows the loading of the weights, because it may merge adapters or fill a cache."""
        self.codec.load_weights(weights)
        self.module.eval()
        try:
            with torch.no_grad():
                return self.run_loaded_pass(inputs, (0, 0, 0)).clone()
        finally:
            self.module.train()

    def seed_pass(self, key: ChunkKey) -> None:
        keys = (self.training.seed, "client pass", *key)
        seed_generators(self.device, *keys)
        self.generators.seed_all(*keys)

    def check_weights(self, weights: memoryview) -> None:
        if name := self.codec.find_changed_tensor(weights):
            raise build_mutation_error(name)

    def _copy_to_device(self, inputs: Any) -> Any:
        """Copy even on the CPU: an in-place first layer must not change the inputs of the backward pass."""
        if isinstance(inputs, torch.Tensor):
            return inputs.to(self.device, copy=True)
        return tree_map_only(torch.Tensor, self._copy_to_device, inputs)


def build_mutation_error(name: str) -> TaskError:
    return TaskError(
        f"the client model changes {name!r} in its forward pass, but only gradients return from the clients; "
        "move that layer to the server model, or apply a constraint in the optimizer's "
        "register_step_post_hook"
    )
