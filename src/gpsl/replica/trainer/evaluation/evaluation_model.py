"""The Task and the server half of an evaluation. Every forward pass starts from the committed state."""

import contextlib
import zlib
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.utils._pytree import tree_flatten

from gpsl.errors import TaskError
from gpsl.ledger.layout import Layout
from gpsl.model.checks.change_guard import MAX_COPIED_BYTES
from gpsl.model.export import select_inference_weights
from gpsl.model.loading import build_client_model, build_server_model, find_shared_tensor, load_task
from gpsl.model.object_kinds import is_process_local
from gpsl.model.precision import select_precision
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import seed_generators
from gpsl.model.splitting.model_part import REFERENCE_PASS_COUNT, build_changed_state_error, list_model_parts
from gpsl.model.state.addresses import list_addresses, replace_addresses
from gpsl.model.state.alias_table import index_arrays, index_model_tensors, read_alias_table, restore_aliases
from gpsl.model.state.attributes import AttributeStore, flatten_namespaces, save_namespaces, try_encode
from gpsl.model.state.codec import EncodedState, decode_state, decode_tree, encode_tree
from gpsl.model.state.module_state import load_model_state
from gpsl.model.state.namespaces import (
    AttributePath,
    Namespace,
    Namespaces,
    is_plain_data,
    list_model_namespaces,
    list_namespaces,
)
from gpsl.model.task import Task, list_declared_names
from gpsl.model.tensors import WeightsCodec, get_torch_dtype
from gpsl.replica.trainer.cpu.threads import set_trainer_threads
from gpsl.replica.trainer.evaluation.output_check import Outputs
from gpsl.replica.trainer.evaluation.validation_optimizers import build_validation_optimizers
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.state.task_state import TaskState, create_local_objects
from gpsl.settings import RunSettings


class EvaluationModel:
    """The model that validates a checkpoint.

    After `load_state`, call the other methods within `isolate_from_training`.
    """

    def __init__(self, settings: RunSettings, trained: SplitModel, device: torch.device) -> None:
        self._settings, self._training = settings, settings.training
        self.trained, self._device = trained, device
        self._halves: list[torch.nn.Module] = []
        self._parameter_groups: list[dict[str, Any]] = []
        self._variables_tree: dict[str, Any] = {}
        self._shared_namespaces: Namespaces = {}
        """The namespaces that may hold an object of the trained Task."""
        self._constants: dict[AttributePath, tuple[object, int]] = {}
        """The large values that training does not copy either, with their checksums."""
        self._generators = PrivateGenerators(())
        self.task: Task
        self._task_stores: list[AttributeStore] = []
        """The attributes of `task` as its constructor has left them, and as its first builders have."""
        self._constructor_checksums: dict[str, int] = {}
        """Those of the large attributes of `task`, whose in-place changes no store reverts."""
        self._layout: Layout
        self._restore_committed_state: Callable[[], None]

    @contextlib.contextmanager
    def isolate_from_training(self) -> Iterator[None]:
        """Undo what the block does to the global variables and objects that the trained Task has too."""
        with (
            torch.no_grad(),
            self.trained.task_state.preserve_state_dict(),
            self.trained.preserve_shared_state(),
            contextlib.ExitStack() as stack,
        ):
            stack.callback(self._save_attributes(self._shared_namespaces))
            yield

    def load_state(self, state: EncodedState, layout: Layout) -> tuple[memoryview, int | None]:
        """Return the client-side weights of `state`, and their version unless it is the newest."""
        self._layout, self._shared_namespaces, trees = layout, {}, decode_state(state)
        self.trained.remove_descriptors(trees)
        trees["server"]["model"] |= select_inference_weights(trees)[1]
        paired_client = trees.get("paired_client", {})
        trees["client"]["model"] |= paired_client.get("model", {})
        with self.isolate_from_training(), contextlib.ExitStack() as stack:
            # The Task's constructor may set another count.
            stack.callback(set_trainer_threads, torch.get_num_threads(), self._device)
            for _, store in self.trained.stores:
                stack.enter_context(store.preserve_attributes())
            self._build_halves()
            client_traces = self._trace_client_code(REFERENCE_PASS_COUNT)
            self._load_trees(trees)
            for name, _ in self._trace_client_code(1) - client_traces:
                raise build_changed_state_error(name, "an operation in forward, in evaluation mode")
            weights = WeightsCodec(self._halves[0]).encode_weights(trees["client"].get("average"))
        return memoryview(weights), paired_client.get("version")

    def run_forward_pass(self, activations: torch.Tensor, *seed_keys: int | str) -> Outputs:
        self._restore_committed_state()
        self.seed_generators(*seed_keys)
        inputs = activations.to(self._device, get_torch_dtype(self._layout.compute_dtype), copy=True)
        with select_precision(self._training, self._device):
            outputs = self._halves[1](inputs)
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
        restore_attributes, model = self._save_attributes(self._list_namespaces()), self._halves[1]
        tensors = filter(_is_writable, [*model.parameters(), *model.buffers()])
        copies = [(tensor, tensor.data, tensor.data.clone()) for tensor in tensors]
        state_dict = self._variables_tree.get("state_dict") and encode_tree(self.task.state_dict())

        def restore_state() -> None:
            for tensor, memory, content in copies:
                tensor.data = memory.copy_(content)
            restore_attributes()
            if state_dict:  # Even an equal one, since `load_state_dict` may derive an iterator from it.
                self.task.load_state_dict(decode_tree(state_dict))

        return restore_state

    def check_constants(self) -> None:
        self._restore_committed_state()
        for (_, name), (value, checksum) in self._constants.items():
            if zlib.crc32(encode_tree(value)) != checksum:
                raise TaskError(
                    f"validation changed the attribute {name!r}, which has more than {MAX_COPIED_BYTES} "
                    "bytes, in place; assign a new value to it, or keep it in a buffer of the server model"
                )

    def _build_halves(self) -> None:
        """Use a new instance of the Task, because a builder may change a module of the constructor.

        An instance that has a file or a thread is kept if it builds new modules, and if its large values
        are unchanged. A new one for each evaluation would truncate its log, and leak the threads.
        """
        previous_halves, self._halves, halves = self._halves, [], []
        if previous_halves and is_process_local(vars(self.task), self.task):
            for store in reversed(self._task_stores):
                store.reset_attributes()
            if self._compute_large_value_checksums() == self._constructor_checksums:
                halves = self._call_builders()
        if not halves or _list_member_ids(halves) & _list_member_ids(previous_halves):
            self.task = load_task(self._settings)
            self._task_stores = [self._record_task_attributes()]
            self._constructor_checksums = self._compute_large_value_checksums()
            halves = self._call_builders()
        trained_halves = [self.trained.client.model, self.trained.server.model]
        if find_shared_tensor(torch.nn.ModuleList(halves), torch.nn.ModuleList(trained_halves)):
            raise TaskError("validation needs each Task instance to build modules of its own")
        self._halves = halves

    def _compute_large_value_checksums(self) -> dict[str, int]:
        return {
            path: zlib.crc32(content)
            for path, value in self._task_stores[0].list_values().items()
            if is_plain_data(value) and len(content := try_encode(value) or b"") > MAX_COPIED_BYTES
        }

    def _call_builders(self) -> list[torch.nn.Module]:
        builders = build_client_model, build_server_model
        return [build_model(self.task, self._training.seed, self._device) for build_model in builders]

    def _record_task_attributes(self) -> AttributeStore:
        task = self.task
        return AttributeStore(
            "other_attributes",
            lambda: list_namespaces({"": task}, task, self._halves),
            task,
            (),
            self._device,
        )

    def _load_trees(self, trees: dict[str, Any]) -> None:
        task, (client_model, model), tree = self.task, self._halves, trees["server"]
        if len(self._task_stores) == 1:  # Its initial values precede the optimizers, as in training.
            self._task_stores.append(self._record_task_attributes())
        attributes = self._task_stores[1]
        variables, self._variables_tree = self.trained.task_state.variables, trees.get("task", {})
        self._parameter_groups = build_validation_optimizers(task, self._halves, trees)
        replace_addresses(trees, lambda: list_addresses(task, self._halves))
        if not attributes.restore_local_objects(tree) or tree.get("attributes_local"):
            create_local_objects(task, model, (), self._layout, self._device)
        load_model_state(client_model, trees["client"], task, self._device)
        load_model_state(model, tree, task, self._device)
        attributes.load_attributes(tree)
        if self._variables_tree.get("variables"):  # They have the values of the speculative steps.
            variables.reset_attributes()
            variables.restore_local_objects(self._variables_tree)
        TaskState(task, variables, attributes).load_state(trees)
        if aliases := read_alias_table(trees):  # A global variable's tensor keeps the trained Task's memory.
            arrays = index_model_tensors("server", model)
            arrays |= index_arrays("server.attributes", list_model_namespaces(model, task))
            restore_aliases(aliases, arrays | attributes.index_arrays("server"))
        model.eval()
        self._generators, namespaces = PrivateGenerators((model, task)), self._list_namespaces()
        entries = [*tree.get("attributes", {}).values(), *tree.get("other_attributes", {}).values()]
        entries += self._variables_tree.get("variables", {}).values()
        saved_names = {name for values, *_ in entries for name in values} | list_declared_names(task)
        self._constants = {
            path: (value, zlib.crc32(content))
            for path, value in flatten_namespaces(namespaces).items()
            if path[1] not in saved_names and is_plain_data(value)
            if len(content := try_encode(value) or b"") > MAX_COPIED_BYTES
        }
        trained_ids = {i for _, store in self.trained.stores for i in store.list_mutable_ids()}
        own_ids = set(map(id, (*model.parameters(), *model.buffers())))
        own_ids |= {
            id(x) for x in flatten_namespaces(namespaces).values() if _has_no_content(x)
        } - trained_ids
        self._shared_namespaces = {
            key: namespace
            for key, namespace in namespaces.items()
            if id(namespace.owner) in trained_ids
            or any(id(x) not in own_ids for _, x in namespace.list_items())
        }
        self._restore_committed_state = self.save_state()

    def _trace_client_code(self, pass_count: int) -> set[tuple[str, int]]:
        """Return the name of each cut of `split_model`, with the checksums of the code before it."""
        if not (parts := list(list_model_parts(model := self._halves[1]).values())):
            return set()
        zero = torch.zeros((), dtype=get_torch_dtype(self._layout.compute_dtype), device=self._device)
        rows = zero.expand(self._training.batch_size, *self._layout.activation.shape)
        with contextlib.ExitStack() as stack, select_precision(self._training, self._device):
            stack.callback(self._save_attributes(self._list_namespaces()))
            model.eval()
            return {(part.cut.name, part.trace_client_code(rows)) for part in parts * pass_count}

    def _list_namespaces(self) -> Namespaces:
        task, model = self.task, self._halves[1]
        registries = [members for x in model.modules() for members in (x._buffers, x._parameters)]
        namespaces = [
            *list_model_namespaces(model, task).values(),
            *list_namespaces({"": task}, task, self._halves).values(),
            *self.trained.task_state.variables.list_namespaces().values(),
            *(Namespace(x) for x in (*registries, *self._parameter_groups) if isinstance(x, dict)),
        ]
        return {str(index): namespace for index, namespace in enumerate(namespaces)}

    def _save_attributes(self, namespaces: Namespaces) -> Callable[[], None]:
        uncopied_ids = {id(x) for half in self._halves for x in (*half.parameters(), *half.buffers())}
        uncopied_ids.update(id(value) for value, _ in self._constants.values())
        copies = {
            path: content
            for path, value in flatten_namespaces(namespaces).items()
            if not (_has_no_content(value) or id(value) in uncopied_ids)
            if is_plain_data(value) and (content := try_encode(value))
        }
        return save_namespaces(namespaces, copies, self._device)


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


def _list_member_ids(halves: list[torch.nn.Module]) -> set[int]:
    return {id(x) for half in halves for x in (*half.modules(), *half.parameters(), *half.buffers())}


def _has_no_content(value: object) -> bool:
    """Return whether `value` is immutable, or an empty dict like those for a layer's hooks."""
    if isinstance(value, dict):
        return not value
    return all(
        isinstance(x, int | float | str | None) for x in (value if isinstance(value, tuple) else [value])
    )


def _is_writable(tensor: torch.Tensor) -> bool:
    has_own_memory = type(tensor).__torch_dispatch__ is torch.Tensor.__torch_dispatch__
    return has_own_memory and is_plain_data(tensor) and not tensor.is_inference() and all(tensor.stride())
