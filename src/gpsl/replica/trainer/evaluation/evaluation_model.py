"""The Task and the server half of an evaluation. Every forward pass starts from the committed state."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_flatten

from gpsl.errors import TaskError
from gpsl.ledger.layout import Layout
from gpsl.model.export import select_inference_weights
from gpsl.model.loading import find_shared_tensor, load_task
from gpsl.model.precision import select_precision
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import seed_generators
from gpsl.model.splitting.model_part import REFERENCE_PASS_COUNT, build_changed_state_error, list_model_parts
from gpsl.model.state.codec import EncodedState, decode_tree, encode_tree
from gpsl.model.state.mutable_state import MAX_ARRAY_BYTES, MutableState
from gpsl.model.state.plain_values import is_plain_data, iterate_parts
from gpsl.model.state.watched_objects import LargeArrayHolder, WatchedObjects
from gpsl.model.task import Task
from gpsl.model.tensors import get_torch_dtype
from gpsl.replica.trainer.cpu.threads import set_trainer_threads
from gpsl.replica.trainer.evaluation.output_check import Outputs
from gpsl.replica.trainer.state.built_values import decode_trees
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.state.inference_state import load_inference_state
from gpsl.settings import RunSettings


class EvaluationModel:
    """The model that validates a checkpoint.

    After `load_state`, call the other methods within `isolate_from_training`.
    """

    def __init__(self, settings: RunSettings, trained: SplitModel, device: torch.device) -> None:
        self._settings, self._training = settings, settings.training
        self.trained, self._device = trained, device
        self._model: SplitModel
        """Another instance of the Task. It serves all evaluations, because a constructor may open a log."""
        self._state_tensors: list[torch.Tensor] = []
        """The large tensors and arrays of the committed attributes."""
        self._committed_objects: WatchedObjects
        self._generators = PrivateGenerators(())
        self._layout: Layout
        self._restore_committed_state: Callable[[], None]

    @property
    def task(self) -> Task:
        return self._model.task

    @contextlib.contextmanager
    def isolate_from_training(self) -> Iterator[None]:
        """Undo what the block does to the global variables and objects that the trained Task has too."""
        with torch.no_grad(), self.trained.preserve_shared_state():
            yield

    def load_state(self, state: EncodedState, layout: Layout) -> tuple[memoryview, int | None]:
        """Return the client-side weights of `state`, and their version unless it is the newest."""
        self._layout, trees = layout, decode_trees(state)
        trees["server"]["model"] |= select_inference_weights(trees)[1]
        paired_client = trees.get("paired_client", {})
        trees["client"]["model"] |= paired_client.get("model", {})
        with self.isolate_from_training(), contextlib.ExitStack() as stack:
            # The Task's constructor may set another count.
            stack.callback(set_trainer_threads, torch.get_num_threads(), self._device)
            self._reset_model(trees)
            client_traces = self._trace_client_code(REFERENCE_PASS_COUNT)
            self._load_trees(trees)
            for name, _ in self._trace_client_code(1) - client_traces:
                raise build_changed_state_error(name, "an operation in forward, in evaluation mode")
            weights = self._model.weights_codec.encode_weights(trees["client"].get("average"))
        return memoryview(weights), paired_client.get("version")

    def run_forward_pass(self, activations: torch.Tensor, *seed_keys: int | str) -> Outputs:
        self._restore_committed_state()
        self.seed_generators(*seed_keys)
        inputs = activations.to(self._device, get_torch_dtype(self._layout.compute_dtype), copy=True)
        with select_precision(self._training, self._device):
            outputs = self._model.server.model(inputs)
        return flatten_outputs(outputs, "in evaluation mode, the server model", len(activations))

    def compute_loss(self, outputs: Outputs, labels: torch.Tensor) -> float:
        """The Task gets copies, which it may change, and the state that the preceding pass has left."""
        self.seed_generators("loss")
        return float(self.task.compute_loss(outputs.copy_tree(), labels.clone()))

    def seed_generators(self, *keys: int | str) -> None:
        """Seed the random generators for validation.

        Their states would depend on how far training has run, and on the order of the clients' replies.
        """
        seed_generators(self._device, self._training.seed, "validation", *keys)
        self._generators.seed_all(self._training.seed, "validation", *keys)

    def save_state(self) -> Callable[[], None]:
        """Return a function that restores the present tensors, attributes and `Task.state_dict`."""
        return self._save_state(self._model.state.record_objects(*self._state_tensors))

    def check_constants(self) -> None:
        self._restore_committed_state()
        for change in self._committed_objects.list_changes(is_complete=True):
            if isinstance(change.holder, LargeArrayHolder):
                del self._model  # No copy has the committed value.
                raise TaskError(
                    f"validation changed {change.path}, which has more than {MAX_ARRAY_BYTES} bytes, in "
                    "place; assign a new value to it, or keep it in a buffer of the server model"
                )

    def _save_state(self, objects: WatchedObjects) -> Callable[[], None]:
        model, halves = self._model.server.model, (self._model.client, self._model.server)
        tensors = filter(_is_writable, [*model.parameters(), *model.buffers(), *self._state_tensors])
        copies = [(tensor, tensor.data, tensor.data.clone()) for tensor in tensors]
        state_dict, groups = encode_tree(self.task.state_dict()), MutableState(type(self.task))
        groups.add_roots({half.name: half.optimizer.param_groups for half in halves if half.optimizer})

        def restore_state() -> None:
            for tensor, memory, content in copies:
                tensor.data = memory.copy_(content)
            objects.undo_changes()
            objects.reset_transient_attributes()
            groups.undo_changes()
            # Even an equal one is loaded, since `load_state_dict` may derive an iterator from it.
            if saved_state := decode_tree(state_dict):
                self.task.load_state_dict(saved_state)

        return restore_state

    def _reset_model(self, trees: dict[str, Any]) -> None:
        if hasattr(self, "_model"):
            self._model.reset_values(trees)
            return
        model = SplitModel(load_task(self._settings), self._training.seed, self._device)
        halves = (torch.nn.ModuleList([x.client.model, x.server.model]) for x in (model, self.trained))
        if find_shared_tensor(*halves):
            raise TaskError("validation needs each Task instance to build modules of its own")
        self._model = model

    def _load_trees(self, trees: dict[str, Any]) -> None:
        model, parts = self._model, iterate_parts(load_inference_state(self._model, trees))
        arrays = (x for x in parts if isinstance(x, torch.Tensor | np.ndarray) and x.nbytes > MAX_ARRAY_BYTES)
        self._state_tensors = list(map(torch.as_tensor, arrays))
        model.server.model.eval()
        self._generators = PrivateGenerators((model.server.model, self.task))
        self._committed_objects = model.state.record_objects(*self._state_tensors)
        self._restore_committed_state = self._save_state(self._committed_objects)

    def _trace_client_code(self, pass_count: int) -> set[tuple[str, int]]:
        """Return the name of each cut of `split_model`, with the checksums of the code before it."""
        if not (parts := list(list_model_parts(model := self._model.server.model).values())):
            return set()
        zero = torch.zeros((), dtype=get_torch_dtype(self._layout.compute_dtype), device=self._device)
        rows = zero.expand(self._training.batch_size, *self._layout.activation.shape)
        with contextlib.ExitStack() as stack, select_precision(self._training, self._device):
            stack.callback(self._model.state.record_objects().undo_changes)
            model.eval()
            return {(part.cut.name, part.trace_client_code(rows)) for part in parts * pass_count}


def flatten_outputs(outputs: object, source: str, row_count: int) -> Outputs:
    """Copy the tensors of `outputs` to the CPU. `source` has returned them for `row_count` samples."""
    leaves, structure = tree_flatten(outputs)
    for index, leaf in enumerate(leaves):
        if isinstance(leaf, torch.Tensor):
            is_narrow = leaf.dtype in (torch.float16, torch.bfloat16)  # From autocast. NumPy has no bfloat16.
            leaves[index] = leaf.to("cpu", torch.float32 if is_narrow else leaf.dtype, copy=True)
        elif leaf is not None:
            raise TaskError(
                f"{source} returned {type(leaf).__name__} for {row_count} samples; return a tensor with rows "
                "for each sample, or a dict or tuple of such tensors"
            )
    return Outputs(leaves, structure)


def _is_writable(tensor: torch.Tensor) -> bool:
    has_own_memory = type(tensor).__torch_dispatch__ is torch.Tensor.__torch_dispatch__
    return has_own_memory and is_plain_data(tensor) and not tensor.is_inference() and all(tensor.stride())
