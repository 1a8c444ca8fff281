"""Computes validation metrics on a committed state, apart from the model that is being trained."""

import contextlib
import copy
import functools
import itertools
import logging
import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_flatten, tree_leaves, tree_map, tree_unflatten

from gpsl.errors import TaskError
from gpsl.ledger.commands import ClientMetrics, RecordEvaluation
from gpsl.ledger.layout import Layout, RowType
from gpsl.logs import escape_surrogates
from gpsl.model.attributes import AttributeStore
from gpsl.model.export import select_inference_weights
from gpsl.model.loading import (
    build_client_model,
    build_server_model,
    convert_task_errors,
    describe_exception,
    find_shared_tensor,
    load_task,
)
from gpsl.model.module_state import load_model_state
from gpsl.model.namespaces import Namespace, list_model_namespaces, list_namespaces
from gpsl.model.precision import select_precision
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import seed_generators
from gpsl.model.state_codec import decode_state
from gpsl.model.task import Task, list_declared_names
from gpsl.model.tensors import WeightsCodec, decode_rows, get_torch_dtype
from gpsl.protocol import trainer_messages as messages
from gpsl.settings import RunSettings
from gpsl.storage.blobs import BlobError
from gpsl.trainer.cpu.threads import set_trainer_threads
from gpsl.trainer.flattened_layout import (
    MIN_PROBE_SAMPLES,
    RowOrder,
    build_permutations,
    find_order_of_equal_samples,
    find_order_of_variable_rows,
    find_row_order,
    has_batch_indices,
    has_reordered_rows,
)
from gpsl.trainer.grouped_loss import MAX_GROUP_ROWS, compute_grouped_loss, has_superlinear_memory
from gpsl.trainer.halves import SplitModel
from gpsl.trainer.loss_writes import LossWrites
from gpsl.trainer.task_state import TaskState, create_local_objects
from gpsl.trainer.validation_optimizers import build_validation_optimizers

logger = logging.getLogger(__name__)

_FLATTENED_TIME_MAJOR = -1
"""The row dimension of an output of shape (T, B, ...) whose first two dimensions are flattened."""
MAX_PAIRWISE_SAMPLES = 16_384
"""An output with a float32 value for each pair of this many samples takes 1 GiB."""
_PROBE_COLUMN_COUNT = 4096


@dataclass(frozen=True)
class _BatchValue:
    """An output without rows, such as a parameter."""

    tensor: torch.Tensor
    row_count: int


@dataclass(frozen=True)
class _InnerRows:
    """An output whose rows are not its first dimension, such as a time-major one."""

    tensor: torch.Tensor
    dimension: int
    is_flattened: bool = False


class _ForwardPass(NamedTuple):
    """The model's unchanged `outputs` for `copy_count` copies of `activations`."""

    activations: torch.Tensor
    outputs: Any
    copy_count: int


class _Batch(NamedTuple):
    outputs: Any
    """A tensor or a container of tensors."""
    labels: torch.Tensor
    loss: float
    """Directly after the forward pass, or NaN if `compute_loss` raised."""
    forward_pass: _ForwardPass | None = None
    """Only for a pairwise output, or while the order of a flattened output's rows is undecided."""


def has_validation(task: Task) -> bool:
    return type(task).load_validation_dataset is not Task.load_validation_dataset


class Evaluator:
    """Holds the outputs and labels of one evaluation, because a pooled AUROC needs all of them."""

    def __init__(self, settings: RunSettings, trained: SplitModel, device: torch.device) -> None:
        self._settings = settings
        self._training = settings.training
        self._trained_model = torch.nn.ModuleList([trained.client.model, trained.server.model])
        self._preserve_shared_state = trained.preserve_shared_state
        self._preserve_state_dict = trained.task_state.preserve_state_dict
        self._variables = trained.task_state.variables
        self._has_shared_state_dict = False
        """Whether `Task.state_dict` covers a global variable, which both instances of the Task share."""
        self._variables_tree: dict[str, Any] = {}
        self._halves: list[torch.nn.Module] = []
        self._device = device
        self._rows: defaultdict[int, list[_Batch]] = defaultdict(list)
        self._shared_modules: list[torch.nn.Module] = []
        """The layers without tensors that the trained model has too."""
        self._model: torch.nn.Module
        self._remove_descriptors = trained.remove_descriptors
        self._layout: Layout
        self._row_dimensions: list[int | None] = []
        """Of each output tensor, or None for one without rows."""
        self._undecided_outputs: dict[int, RowOrder] = {}
        """By index, the flattened outputs whose order of rows no batch has shown yet."""
        self._rows_per_sample: dict[int, int] = {}
        """By index, for the outputs whose number of rows has not varied between samples."""
        self._first_sample: torch.Tensor
        """The activations of a sample that has `_rows_per_sample` rows."""
        self._inner_shapes: dict[int, list[int]] = {}
        """By index, the shape of an output without its row dimension."""
        self._has_pairwise_output = False
        """Whether no concatenation of the batches' outputs has the right shape, as for (B, B) logits."""
        self._has_positional_output = False
        """Whether an output is sorted within the batch, or holds indices into it."""
        self._generators = PrivateGenerators(())
        self._loss_writes = LossWrites(())

    @functools.cached_property
    def _task(self) -> Task:
        """An instance of its own, because a Task may return the same modules from every call."""
        return load_task(self._settings)

    @functools.cached_property
    def _task_attributes(self) -> AttributeStore:
        task = self._task
        return AttributeStore(
            "other_attributes",
            lambda: list_namespaces({"": task}, task, self._halves),
            task,
            (),
            self._device,
        )

    def handle_request(
        self, request: messages.EvaluationRequest, read_blob: Callable[[bytes], bytes]
    ) -> messages.EvaluationReply | messages.StateUnreadable:
        loads_state = self._has_shared_state_dict or isinstance(request, messages.BeginEvaluation)
        try:
            with (
                self._preserve_state_dict() if loads_state else contextlib.nullcontext(),
                self._preserve_shared_state(),
            ):
                match request:
                    case messages.BeginEvaluation():
                        # A new leader may evaluate before it restores a state.
                        set_trainer_threads(request.thread_count, self._device)
                        weights, version = self.load_state(read_blob(request.state_digest), request.layout)
                        return messages.EvaluationBegun(request.evaluation_id, weights, version)
                    case messages.EvaluateRows():
                        if request.is_first:
                            self._rows.pop(request.client, None)
                        self.add_rows(request.client, request.activations, request.labels, request.label_type)
                        return messages.RowsEvaluated(request.evaluation_id, request.client)
                    case messages.FinishEvaluation():
                        return self._finish_evaluation(request)
        except BlobError as error:
            return messages.StateUnreadable(request.evaluation_id, str(error))
        except BaseException as error:
            return messages.EvaluationFailed(request.evaluation_id, describe_exception(error))

    @torch.no_grad()
    def load_state(self, state: bytes | memoryview, layout: Layout) -> tuple[memoryview, int | None]:
        """Begin an evaluation. Return its client-side weights, and their version unless it is the newest."""
        self._rows.clear()
        self._row_dimensions, self._undecided_outputs, self._has_pairwise_output = [], {}, False
        self._rows_per_sample, self._inner_shapes, self._has_positional_output = {}, {}, False
        self._layout, thread_count = layout, torch.get_num_threads()
        modes = {module: module.training for module in self._trained_model.modules()}
        trees = decode_state(state)
        self._remove_descriptors(trees)
        if self._halves:
            self._task_attributes.reset_attributes()
        client_model = build_client_model(self._task, self._training.seed, self._device)
        self._model = build_server_model(self._task, self._training.seed, self._device)
        if find_shared_tensor(torch.nn.ModuleList([client_model, self._model]), self._trained_model):
            raise TaskError("validation needs each Task instance to build modules of its own")
        self._halves = [client_model, self._model]
        attributes = self._task_attributes  # Its initial values precede the optimizers, as in training.
        build_validation_optimizers(self._task, self._halves, trees)
        if not attributes.restore_local_objects(trees["server"]) or trees["server"].get("attributes_local"):
            create_local_objects(self._task, self._model, (), layout, self._device)
        trees["server"]["model"] |= select_inference_weights(trees)[1]
        paired_client = trees.get("paired_client", {})
        trees["client"]["model"] |= paired_client.get("model", {})
        load_model_state(client_model, trees["client"], self._task, self._device)
        load_model_state(self._model, trees["server"], self._task, self._device)
        self._task_attributes.load_attributes(trees["server"])
        TaskState(self._task, self._variables, self._task_attributes).load_state(trees)
        self._variables_tree = trees.get("task", {})
        variable_names = {name for path in self._variables.list_values() for name in path.split(".")}
        self._has_shared_state_dict = bool(
            variable_names
            and self._variables_tree.get("state_dict")
            and variable_names & list_declared_names(self._task)
        )
        self._model.eval()
        self._generators = PrivateGenerators((self._model, self._task))
        self._shared_modules = [module for module in self._model.modules() if module in modes]
        _set_modes(modes)
        model_namespaces = list_model_namespaces(self._model, self._task)
        task_namespaces = list_namespaces({"": self._task}, self._task, self._halves)
        buffers = [Namespace(m._buffers) for m in self._model.modules() if isinstance(m._buffers, dict)]
        self._loss_writes = LossWrites([*model_namespaces.values(), *task_namespaces.values(), *buffers])
        set_trainer_threads(thread_count, self._device)  # The Task's constructor may set another count.
        weights = WeightsCodec(client_model).encode_weights(trees["client"].get("average"))
        return memoryview(weights), paired_client.get("version")

    @torch.no_grad()
    def add_rows(
        self, client: int, activations: memoryview, labels: memoryview, label_type: RowType | None = None
    ) -> None:
        self._load_variables()
        batch_size = self._training.batch_size
        for batch, batch_labels in zip(
            decode_rows(activations, self._layout.activation).split(batch_size),
            decode_rows(labels, label_type or self._layout.label).split(batch_size),
            strict=True,
        ):
            self._seed_generators(client, len(self._rows[client]))
            copy_count = 2 if len(batch) == 1 < batch_size else 1  # `squeeze()` would remove a single row.
            outputs = self._run_model(torch.cat([batch] * copy_count))
            loss = self._compute_batch_loss(outputs, torch.cat([batch_labels] * copy_count))
            if not self._row_dimensions:
                self._first_sample = batch[:1].clone()
                self._find_row_dimensions(tree_leaves(outputs), batch, len(batch) * copy_count)
            model_inputs = torch.cat([batch] * 2) if copy_count > 1 else batch
            self._find_trimmed_outputs(tree_leaves(outputs), model_inputs)
            if self._has_pairwise_output:
                self._check_pairwise_sample_count(len(batch))
            elif self._undecided_outputs:
                self._update_row_orders(batch)
                self._check_single_pass_bytes(len(batch))
            self._check_row_counts(tree_leaves(outputs), model_inputs)
            keeps_pass = self._has_pairwise_output or self._undecided_outputs
            forward = _ForwardPass(batch.clone(), outputs, copy_count) if keeps_pass else None
            selected = self._select_outputs(outputs, len(batch), copy_count)
            self._check_inner_shapes(tree_leaves(outputs))
            self._rows[client].append(_Batch(selected, batch_labels, loss, forward))

    def _count_stored_samples(self) -> int:
        return sum(len(batch.labels) for batches in self._rows.values() for batch in batches)

    def _check_single_pass_bytes(self, added_count: int) -> None:
        if RowOrder.UNKNOWN not in self._undecided_outputs.values():
            return
        max_count = self._training.max_in_flight_bytes // self._layout.activation.row_bytes
        if self._count_stored_samples() + added_count > max_count:
            raise TaskError(
                "the server model's outputs cannot be concatenated, so validation needs one forward pass, "
                f"and training.max_in_flight_bytes holds the activations of only {max_count} samples; "
                "pad the outputs to a fixed length, with the samples in the first dimension and in the "
                "order of the input"
            )

    def _find_trimmed_outputs(self, leaves: list[Any], activations: torch.Tensor) -> None:
        """Unlike a mask, trimming gives all samples of a joint batch the greater of two lengths."""
        for index, leaf in enumerate(leaves):
            if not (length := self._rows_per_sample.get(index)) or leaf is None or leaf.ndim == 0:
                continue
            batch_length, remainder = divmod(len(leaf), len(activations))
            if self._row_dimensions[index] != 0 or remainder or batch_length == length:
                continue
            joint = self._run_probe(torch.cat([self._first_sample, activations]))[index]
            if len(joint) != max(length, batch_length) * (len(activations) + 1):
                continue
            if not self._undecided_outputs and not self._has_pairwise_output:  # No activations are stored.
                raise TaskError(
                    f"the server model returned {length} rows for each sample of one batch, but "
                    f"{batch_length} for each sample of another; pad the outputs to a fixed length"
                )
            del self._rows_per_sample[index]
            self._undecided_outputs[index] = RowOrder.UNKNOWN

    def _check_row_counts(self, leaves: list[Any], activations: torch.Tensor) -> None:
        """The activations of the earlier batches, which a single pass would need, are no longer stored."""
        for index, leaf in enumerate(leaves):
            if not (length := self._rows_per_sample.get(index)) or leaf is None or leaf.ndim == 0:
                continue
            dimension, expected_count = self._row_dimensions[index], length * len(activations)
            if length == 1 and dimension == 0 and len(leaf) > expected_count:
                del self._rows_per_sample[index]
                is_valid = self._probe_variable_rows(index, activations) is not RowOrder.UNKNOWN
            else:
                is_valid = dimension != _FLATTENED_TIME_MAJOR or len(leaf) == expected_count
            if not is_valid:
                raise TaskError(
                    f"the server model returned {length} time-major rows for each sample of one batch, but "
                    f"{len(leaf)} rows for the {len(activations)} samples of another; pad the outputs "
                    "to a fixed length, with the samples in the first dimension"
                )

    def _check_inner_shapes(self, leaves: list[Any]) -> None:
        """Otherwise the clients with other shapes would count as missing."""
        if self._needs_single_pass:
            return
        for index, (leaf, dimension) in enumerate(zip(leaves, self._row_dimensions, strict=False)):
            if leaf is not None and dimension is not None and leaf.ndim:
                shape = [n for axis, n in enumerate(leaf.shape) if axis != max(dimension, 0)]
                if leaf.numel() and shape != (first_shape := self._inner_shapes.setdefault(index, shape)):
                    raise TaskError(
                        f"the server model's output has the shape {first_shape} for the samples of one "
                        f"batch, but {shape} for those of another; pad it to a fixed length"
                    )

    @property
    def _needs_single_pass(self) -> bool:
        return self._has_pairwise_output or RowOrder.UNKNOWN in self._undecided_outputs.values()

    def _check_pairwise_sample_count(self, added_count: int) -> None:
        if self._count_stored_samples() + added_count > MAX_PAIRWISE_SAMPLES:
            raise TaskError(
                "the server model returns a value for each pair of samples, which allows at most "
                f"{MAX_PAIRWISE_SAMPLES} validation samples; return embeddings, and pair them in compute_loss"
            )

    def _select_outputs(self, outputs: Any, row_count: int, copy_count: int) -> Any:
        leaves, structure = tree_flatten(outputs)
        pairs = itertools.zip_longest(leaves, self._row_dimensions[: len(leaves)], fillvalue=0)
        return tree_unflatten([_select_rows(*pair, row_count, copy_count) for pair in pairs], structure)

    def _update_row_orders(self, activations: torch.Tensor) -> None:
        earlier_dimensions = self._row_dimensions.copy()
        passes = (b.forward_pass for batches in self._rows.values() for b in batches if b.forward_pass)
        rows = torch.cat([activations, *(x.activations[:1] for x in itertools.islice(passes, 1))])
        try:
            self._probe_row_orders(rows)
        except Exception:
            self._undecided_outputs = dict.fromkeys(self._undecided_outputs, RowOrder.UNKNOWN)
        if self._undecided_outputs and self._row_dimensions == earlier_dimensions:
            return
        for batches in self._rows.values():
            for index, (_, labels, loss, forward) in enumerate(batches):
                assert forward
                selected = self._select_outputs(forward.outputs, len(labels), forward.copy_count)
                batches[index] = _Batch(selected, labels, loss, forward if self._undecided_outputs else None)

    def _probe_row_orders(self, rows: torch.Tensor) -> None:
        """The probe uses real activations, because other values may be outside the model's domain."""
        permutations = build_permutations(sample_count := max(len(rows), MIN_PROBE_SAMPLES))
        batches = [rows[permutation % len(rows)] for permutation in permutations]
        run_probe = functools.cache(lambda index: self._run_probe(batches[index]))
        for index in list(self._undecided_outputs):
            length = self._rows_per_sample.get(index)
            if length and len(run_probe(0)[index]) != length * sample_count:
                del self._rows_per_sample[index]
                self._row_dimensions[index], self._undecided_outputs[index] = 0, RowOrder.EQUAL_SAMPLES
            if index not in self._rows_per_sample:
                # `UNKNOWN` is final, because a later batch may have only samples with a single row.
                if self._undecided_outputs[index] is not RowOrder.UNKNOWN:
                    self._undecided_outputs[index] = self._probe_variable_rows(index, batches[0])
                if self._undecided_outputs[index] is RowOrder.BATCH_MAJOR:
                    del self._undecided_outputs[index]
                continue
            probes = list(map(run_probe, range(len(batches))))
            order = find_row_order([leaves[index] for leaves in probes], permutations)
            if order is RowOrder.EQUAL_SAMPLES:  # A later batch with different samples may revise this.
                order = find_order_of_equal_samples(probes[0][index], sample_count)
            elif order is not RowOrder.UNKNOWN:
                del self._undecided_outputs[index]
            if order is RowOrder.UNKNOWN:
                self._undecided_outputs[index] = order
            elif order is not RowOrder.EQUAL_SAMPLES:
                self._row_dimensions[index] = _FLATTENED_TIME_MAJOR if order is RowOrder.TIME_MAJOR else 0

    def _probe_variable_rows(self, index: int, rows: torch.Tensor) -> RowOrder:
        batches = rows, rows.flip(0), torch.cat([rows, rows.flip(0)])
        return find_order_of_variable_rows(*(self._run_probe(batch)[index] for batch in batches))

    def _run_model(self, activations: torch.Tensor) -> Any:
        self._loss_writes.undo_writes()
        inputs = activations.to(self._device, get_torch_dtype(self._layout.compute_dtype))
        with self._evaluate_shared_modules(), select_precision(self._training, self._device):
            return tree_map(functools.partial(_convert_output, len(inputs)), self._model(inputs))

    def _run_probe(self, activations: torch.Tensor, seed_key: str = "layout") -> list[Any]:
        self._seed_generators(seed_key)
        return tree_leaves(self._run_model(activations.clone()))  # The model may change them in place.

    def _run_single_batch(self, batches: list[_Batch]) -> _Batch:
        """The outputs of one forward pass need no concatenation, so their rows may have any order."""
        outputs = self._run_model(torch.cat([b.forward_pass.activations for b in batches if b.forward_pass]))
        labels = torch.cat([batch.labels for batch in batches])
        loss = self._compute_batch_loss(outputs, labels)
        return _Batch(self._select_outputs(outputs, len(labels), 1), labels, loss)

    def _find_row_dimensions(self, leaves: list[Any], rows: torch.Tensor, row_count: int) -> None:
        """Compare the shapes with those for another number of rows, and for copies of single samples."""
        self._row_dimensions = [None if x is not None and x.ndim == 0 else 0 for x in leaves]
        if len(leaves) == 1 and (leaves[0] is None or _has_only_leading_rows(leaves[0], row_count)):
            self._rows_per_sample[0] = 1
            return
        counts = row_count, (other_count := 3 if row_count == 2 else 2)
        with contextlib.suppress(Exception):  # The model may need a full batch.
            samples = rows.split(1) if any(_may_have_steps(x, row_count) for x in leaves) else [rows[:1]]
            shapes = [_list_shapes(self._run_probe(torch.cat([x] * other_count))) for x in samples]
            probe_copies = functools.cache(
                lambda sample: _list_shapes(self._run_probe(torch.cat([samples[sample]] * row_count)))
            )
            for index, (leaf, *others) in enumerate(list(zip(leaves, *shapes, strict=True))):
                if leaf is not None and leaf.ndim:
                    smallest, largest = (select(others, key=math.prod) for select in (min, max))
                    copies_shape = probe_copies(others.index(smallest))[index]
                    if copies_shape == leaf.shape:
                        self._find_row_dimension(index, leaf, smallest, counts)
                    else:  # The shape depends on the values, as after a mask.
                        is_trimmed = copies_shape[1:] != leaf.shape[1:] or (
                            smallest != largest and len(leaf) * other_count == largest[0] * row_count
                        )
                        order = RowOrder.UNKNOWN if is_trimmed else RowOrder.EQUAL_SAMPLES
                        self._undecided_outputs[index] = order
            self._find_positional_outputs(rows if len(rows) == row_count else torch.cat([rows] * row_count))

    def _find_positional_outputs(self, rows: torch.Tensor) -> None:
        """Compare the concatenated outputs for a batch and its reverse with the output for both."""
        joint_rows = torch.cat([rows, rows.flip(0)])
        probes = [self._probe_columns(batch) for batch in (rows, rows.flip(0), joint_rows)]
        for index, (first, second, joint) in enumerate(zip(*probes, strict=True)):
            if first is None or first.shape[1:] != second.shape[1:]:
                continue
            if (both := torch.cat([first, second])).shape != joint.shape:
                continue
            is_positional = has_batch_indices(both, joint) or (
                index not in self._undecided_outputs and has_reordered_rows(both, joint)
            )
            if is_positional and (  # A random output differs between any two passes.
                torch.equal(joint, self._probe_columns(joint_rows, "other layout")[index])
                or (joint.ndim == 1 and sorted(joint.tolist()) == list(range(len(joint_rows))))
            ):
                self._has_positional_output, self._undecided_outputs[index] = True, RowOrder.UNKNOWN
                self._rows_per_sample.pop(index, None)

    def _probe_columns(self, activations: torch.Tensor, seed_key: str = "layout") -> list[Any]:
        """Return a few columns of each output's rows, because comparing them takes about 20 copies."""
        pairs = zip(self._run_probe(activations, seed_key), self._row_dimensions, strict=True)
        return [None if x is None or d is None else _select_columns(x.movedim(d, 0)) for x, d in pairs]

    def _find_row_dimension(
        self, index: int, leaf: torch.Tensor, other_shape: torch.Size, counts: tuple[int, int]
    ) -> None:
        """`leaf` and `other_shape` are the output and its shape for the two `counts` of samples."""
        shape = leaf.shape
        self._has_pairwise_output |= not _is_concatenable(shape, other_shape, counts)
        if shape[:1] == other_shape[:1]:
            lengths = list(zip(shape, other_shape, strict=False))
            if counts in lengths:
                self._row_dimensions[index] = lengths.index(counts)
            elif shape[0]:  # A mask that selects no row of the first batch may select later rows.
                self._row_dimensions[index] = None
            elif not leaf.is_floating_point():  # They may be indices into the batch.
                self._undecided_outputs[index] = RowOrder.EQUAL_SAMPLES
        elif shape[0] * counts[1] == other_shape[0] * counts[0]:
            self._rows_per_sample[index] = shape[0] // counts[0]
            if shape[0] > counts[0]:
                self._undecided_outputs[index] = RowOrder.EQUAL_SAMPLES

    @contextlib.contextmanager
    def _evaluate_shared_modules(self) -> Iterator[None]:
        modes = {module: module.training for module in self._shared_modules}
        _set_modes(dict.fromkeys(modes, False))
        try:
            yield
        finally:
            _set_modes(modes)

    def _seed_generators(self, *keys: int | str) -> None:
        """Their states would depend on how far training has run, and on the order of the clients' replies."""
        seed_generators(self._device, self._training.seed, "validation", *keys)
        self._generators.seed_all(self._training.seed, "validation", *keys)

    def _call_loss(self, outputs: Any, labels: torch.Tensor) -> float:
        with self._loss_writes.record_writes():
            return float(self._task.compute_loss(outputs, labels))

    def _compute_batch_loss(self, outputs: Any, labels: torch.Tensor) -> float:
        self._seed_generators("loss")
        try:
            return self._call_loss(*_concatenate_rows([(outputs, labels)]))
        except Exception:  # The loss may be undefined for few rows. An error of all rows recurs when pooling.
            return math.nan

    def _has_auxiliary_loss(self) -> bool:
        """Return whether `compute_loss` reads something that the last forward pass has stored."""
        batches = (batch for batches in self._rows.values() for batch in batches if len(batch.labels) > 1)
        first = next((batch for batch in batches if not math.isnan(batch.loss)), None)
        return first is not None and self._compute_batch_loss(first.outputs, first.labels) != first.loss

    def _compute_pooled_loss(self, batches: list[_Batch]) -> float:
        parts = [(batch.outputs, batch.labels) for batch in batches]
        leaves, structure = tree_flatten(pooled := _concatenate_rows(parts))
        dimensions, row_count = list(map(_get_row_dimension, tree_leaves(parts[0]))), len(pooled[1])
        pairs = list(zip(leaves, dimensions, strict=True))

        def compute_group_loss(rows: torch.Tensor) -> float:
            group = [copy.deepcopy(x) if d is None else x.index_select(d, rows) for x, d in pairs]
            return self._call_loss(*tree_unflatten(group, structure))

        has_single_rows = all(d is None or x.shape[d] == row_count for x, d in pairs)
        is_separable = has_single_rows and not (self._has_pairwise_output or self._has_positional_output)
        if row_count > MAX_GROUP_ROWS and is_separable:
            if has_superlinear_memory(compute_group_loss, row_count):
                return compute_grouped_loss(compute_group_loss, row_count)
            self._load_variables()
            self._seed_generators("metrics")
        return self._call_loss(*pooled)  # It may change this copy.

    def _compute_loss(self, batches: list[_Batch]) -> float:
        defined = [batch for batch in batches if not math.isnan(batch.loss)]
        if defined and self._needs_single_pass and self._loss_writes.has_pending_writes:
            return defined[0].loss  # Another call would undo what the pass has stored for `compute_metrics`.
        is_by_batch = bool(defined and (_has_varying_batch_value(batches) or self._has_auxiliary_loss()))
        self._load_variables()
        self._seed_generators("metrics")
        loss = 0.0
        if not is_by_batch or len(defined) < len(batches):  # A NaN may also be an error or a divergence.
            loss = self._compute_pooled_loss(batches)
        if is_by_batch and math.isfinite(loss):
            return statistics.fmean([b.loss for b in defined], [len(b.labels) for b in defined])
        return loss

    def _load_variables(self) -> None:
        """Between two requests, the global variables have the values of the speculative steps."""
        if self._variables_tree.get("variables"):
            self._variables.reset_attributes()
            self._variables.restore_local_objects(self._variables_tree)
            self._variables.load_attributes(self._variables_tree)
        if self._has_shared_state_dict and (state_dict := self._variables_tree.get("state_dict")):
            self._task.load_state_dict(copy.deepcopy(state_dict))

    def _finish_evaluation(self, request: messages.FinishEvaluation) -> messages.EvaluationFinished:
        for client in request.missing_clients:  # Their labels may have another type.
            self._rows.pop(client, None)
        clients = sorted(self._rows)
        self._loss_writes.finish_batches()
        try:
            sample_count, values = self._compute_values(clients)
        except Exception:
            if not (clients := self._select_valid_clients(clients)):
                raise
            sample_count, values = self._compute_values(clients)
        missing_clients = sorted({*request.missing_clients, *self._rows.keys() - clients})
        per_client = list(map(self._compute_client_metrics, clients))
        self._rows.clear()
        result = RecordEvaluation(
            request.step,
            sample_count,
            _select_finite(values),
            per_client,
            missing_clients,
            non_finite_metrics=[name for name, value in values.items() if not math.isfinite(value)],
        )
        return messages.EvaluationFinished(request.evaluation_id, result)

    def _select_valid_clients(self, clients: list[int]) -> list[int]:
        """A client whose own metrics raise may only lack a class, so it is tried together with the others."""

        def has_metrics(group: list[int]) -> bool:
            with contextlib.suppress(Exception):
                return bool(self._compute_values(group))
            return False

        valid_clients = [client for client in clients if has_metrics([client])]
        groups = [sorted(set(clients) - set(valid_clients))]
        while valid_clients and groups:
            if has_metrics(valid_clients + (group := groups.pop())):
                valid_clients += group
            elif len(group) > 1:
                groups += [group[: len(group) // 2], group[len(group) // 2 :]]
        return sorted(valid_clients)

    def _compute_client_metrics(self, client: int) -> ClientMetrics:
        """A metric may be undefined for one client, such as an AUROC without a positive sample."""
        try:
            return ClientMetrics(client, *self.compute_metrics([client]))
        except Exception as error:
            logger.warning("the client with index %d has no metrics: %s", client, describe_exception(error))
            return ClientMetrics(client, sum(len(batch.labels) for batch in self._rows[client]), {})

    def compute_metrics(self, clients: Iterable[int]) -> tuple[int, dict[str, float]]:
        """Return the number of rows of `clients`, and the finite metrics of all those rows together."""
        sample_count, values = self._compute_values(clients)
        return sample_count, _select_finite(values)

    def count_max_copies(self, client: int, max_bytes: int) -> int:
        """Return for how many copies of the rows of `client` the metrics' tensors fit in `max_bytes`."""
        leaves = tree_leaves([_concatenate_rows([(b.outputs, b.labels)]) for b in self._rows[client]])
        leaves += [b.forward_pass.activations for b in self._rows[client] if b.forward_pass]
        copy_count: int = max_bytes // sum(leaf.nbytes for leaf in leaves if leaf is not None)
        return math.isqrt(copy_count) if self._has_pairwise_output else copy_count

    @torch.no_grad()
    def _compute_values(self, clients: Iterable[int]) -> tuple[int, dict[str, float]]:
        if not (batches := [batch for client in clients for batch in self._rows[client]]):
            return 0, {}
        self._load_variables()
        self._seed_generators("metrics")
        if self._needs_single_pass:
            batches = [self._run_single_batch(batches)]
        loss = self._compute_loss(batches)
        outputs, labels = _concatenate_rows([(batch.outputs, batch.labels) for batch in batches])
        metrics: dict[str, float | torch.Tensor] = {
            "loss": loss,
            **self._task.compute_metrics(outputs, labels),
        }
        with convert_task_errors("converting the results of compute_metrics to numbers"):
            return len(labels), {
                escape_surrogates(str(name)): math.nan if value is None else float(value)
                for name, value in metrics.items()
            }


def _set_modes(modes: dict[torch.nn.Module, bool]) -> None:
    for module, is_training in modes.items():
        module.training = is_training


def _has_only_leading_rows(output: torch.Tensor, row_count: int) -> bool:
    """A dimension over the other samples of the batch has at least `row_count - 1` elements."""
    if _may_have_steps(output, row_count):
        return False
    return output.shape[:1] == (row_count,) and all(length < row_count - 1 for length in output.shape[1:])


def _may_have_steps(output: torch.Tensor | None, row_count: int) -> bool:
    """Return whether `output` is more than a vector for each sample, as that of a sequence model is."""
    return output is not None and output.ndim > 0 and (output.ndim > 2 or len(output) != row_count)


def _select_columns(rows: torch.Tensor) -> torch.Tensor:
    """An odd stride covers all positions of a dimension whose length is a power of two."""
    stride = (math.prod(rows.shape[1:]) // _PROBE_COLUMN_COUNT) | 1
    return rows if stride == 1 else rows.flatten(1)[:, ::stride].clone()


def _list_shapes(leaves: list[Any]) -> list[torch.Size]:
    return [torch.Size() if leaf is None else leaf.shape for leaf in leaves]


def _is_concatenable(shape: torch.Size, other_shape: torch.Size, counts: tuple[int, int]) -> bool:
    """Return whether at most one dimension follows the samples' `counts`: equal, or the first a multiple."""
    if len(shape) != len(other_shape) or shape == other_shape:
        return True
    if shape[1:] == other_shape[1:]:
        return shape[0] * counts[1] == other_shape[0] * counts[0]
    return [pair for pair in zip(shape, other_shape, strict=True) if pair[0] != pair[1]] == [counts]


def _has_varying_batch_value(batches: list[_Batch]) -> bool:
    """An auxiliary loss differs between batches. A parameter does not."""
    values = ([x.tensor for x in tree_leaves(b.outputs) if isinstance(x, _BatchValue)] for b in batches)
    return any(not all(map(torch.equal, *pair)) for pair in itertools.pairwise(values))


def _select_rows(output: Any, dimension: int | None, row_count: int, copy_count: int) -> object:
    """Return the first copy of the rows, marked unless they are the first dimension."""
    if output is None:
        return None
    if dimension is None or output.ndim == 0:
        return _BatchValue(output, row_count)
    if dimension == _FLATTENED_TIME_MAJOR:
        return _InnerRows(output.unflatten(0, (-1, row_count * copy_count))[:, :row_count], 1, True)
    rows = output.chunk(copy_count, dimension)[0]
    return _InnerRows(rows, dimension) if dimension else rows


def _get_row_dimension(value: object) -> int | None:
    if isinstance(value, _InnerRows):
        return 0 if value.is_flattened else value.dimension
    return 0 if isinstance(value, torch.Tensor) and value.ndim else None


def _select_finite(values: dict[str, float]) -> dict[str, float]:
    return {name: value for name, value in values.items() if math.isfinite(value)}


def _convert_output(row_count: int, output: object) -> torch.Tensor | None:
    if output is None:
        return None
    if not isinstance(output, torch.Tensor):
        kind = type(output).__name__
        raise TaskError(
            f"in evaluation mode, the server model returned {kind} for {row_count} samples; return a tensor "
            "with rows for each sample, or a dict or tuple of such tensors"
        )
    is_narrow = output.dtype in (torch.float16, torch.bfloat16)  # From autocast. NumPy has no bfloat16.
    return output.cpu().float() if is_narrow else output.cpu()


def _concatenate_rows(parts: Sequence[Any]) -> Any:
    def concatenate_values(*values: Any) -> torch.Tensor | None:
        values = tuple(x for x in values if x is not None) or values  # None may stand for no selected row.
        if isinstance(first := values[0], _BatchValue):
            return _combine_batch_values(values)
        if isinstance(first, _InnerRows):
            rows = torch.cat([value.tensor for value in values], first.dimension)
            return rows.flatten(0, 1) if first.is_flattened else rows
        return None if first is None else torch.cat(values) if first.ndim else first.clone()

    return tree_map(concatenate_values, *parts)


def _combine_batch_values(values: Sequence[_BatchValue]) -> torch.Tensor:
    """Return the first one, or the mean over the samples of a scalar such as an auxiliary loss."""
    if (first := values[0].tensor).ndim or not first.is_floating_point():
        return first.clone()
    counts = torch.tensor([value.row_count for value in values])
    return (torch.stack([value.tensor for value in values]).double() @ counts.double() / counts.sum()).to(
        first
    )
