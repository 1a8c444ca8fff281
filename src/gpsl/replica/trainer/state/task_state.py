"""The state that belongs to neither half: `Task.state_dict`, global variables and class attributes.

It is saved with the server half, whose steps call `compute_loss`. A window's client-side update runs later,
so the values that its hooks change are saved again with the client half.
"""

import contextlib
import logging
from collections.abc import Iterator, Sequence
from typing import Any

import torch

from gpsl.errors import TaskError
from gpsl.ledger.layout import Layout
from gpsl.model.loading import convert_task_errors, describe_exception
from gpsl.model.precision import select_precision
from gpsl.model.state.attributes import AttributeStore
from gpsl.model.state.codec import decode_tree, encode_tree
from gpsl.model.state.namespaces import AttributePath
from gpsl.model.task import Task
from gpsl.model.tensors import get_torch_dtype

logger = logging.getLogger(__name__)


class TaskState:
    def __init__(self, task: Task, variables: AttributeStore, attributes: AttributeStore) -> None:
        """`attributes` is the server half's store of the Task's attributes."""
        task_class = type(task)
        if (task_class.state_dict is Task.state_dict) != (task_class.load_state_dict is Task.load_state_dict):
            raise TaskError(
                f"{task_class.__name__} must define both state_dict and load_state_dict, or neither"
            )
        self.variables = variables
        self._task = task
        self._client_paths: dict[AttributeStore, set[AttributePath]] = {variables: set(), attributes: set()}

    @contextlib.contextmanager
    def track_client_changes(self) -> Iterator[None]:
        previous = {store: store.encode_values() for store in self._client_paths}
        yield
        for store, paths in self._client_paths.items():
            paths.update(path for path, _ in store.encode_values().items() - previous[store].items())

    @contextlib.contextmanager
    def preserve_state_dict(self) -> Iterator[None]:
        """Undo what another instance of the Task does in the block to a global that `state_dict` covers."""
        content = b""
        with contextlib.suppress(Exception):  # Before the first restore, it may lack an attribute.
            content = encode_tree(self._task.state_dict())
        try:
            yield
        finally:
            with convert_task_errors("Task.load_state_dict"):
                if content and encode_tree(self._task.state_dict()) != content:
                    self._task.load_state_dict(decode_tree(content))

    def save_state(self) -> dict[str, Any]:
        with convert_task_errors("Task.state_dict"):
            state_dict = self._task.state_dict()
        if not isinstance(state_dict, dict):
            raise TaskError(f"Task.state_dict returned {type(state_dict).__name__}, not a dict")
        return {"state_dict": state_dict, **self.variables.save_attributes()}

    def save_client_changes(self) -> list[Any]:
        return [
            (sorted(paths), paths and store.save_values(paths)) for store, paths in self._client_paths.items()
        ]

    def load_state(self, trees: dict[str, Any]) -> None:
        self.variables.load_attributes(trees.get("task", {}))
        if state_dict := trees.get("task", {}).get("state_dict"):  # A run may begin without one.
            with convert_task_errors("Task.load_state_dict"):
                self._task.load_state_dict(state_dict)
        changes = trees.get("task_changes") or [((), {})] * len(self._client_paths)
        for store, (paths, tree) in zip(self._client_paths, changes, strict=True):
            self._client_paths[store] = set(paths)
            store.load_attributes(tree or {})


def create_local_objects(
    task: Task,
    server_model: torch.nn.Module,
    optimizers: Sequence[torch.optim.Optimizer],
    layout: Layout,
    device: torch.device,
) -> None:
    """Run a first step on zeros, in which the Task opens this process's log files. Then load a state."""
    batch_size = task.training_settings.batch_size
    rows, labels = (
        torch.zeros(batch_size, *shape, dtype=get_torch_dtype(dtype), device=device)
        for shape, dtype in (
            (layout.activation.shape, layout.compute_dtype),
            (layout.label.shape, layout.label.dtype),
        )
    )
    try:
        with torch.enable_grad():
            with select_precision(task.training_settings, device):
                loss = task.compute_loss(server_model(rows.requires_grad_().clone()), labels)
            loss.backward()
        for optimizer in optimizers:
            for parameter in (parameter for group in optimizer.param_groups for parameter in group["params"]):
                parameter.grad = torch.zeros_like(parameter)
            optimizer.step()
    except Exception as error:  # Zeros need not be valid labels.
        logger.info("the Task's step on zeros failed: %s", describe_exception(error))
    for optimizer in optimizers:
        optimizer.zero_grad()
