"""Checks before a run's first step that split training of its Task equals plain PyTorch, across a restore.

A second instance of the Task trains in a plain loop on a few rows of the first batch. A third one
restores its state of the middle step, as a new leader would, and must reproduce the later steps. The instance
that trains the run takes none of these steps, because a restore may miss what they leave in it.
Validation then runs on the first batch. The clients check their own passes, in `gpsl.client.checks`.
"""

import contextlib
import logging
import os
from collections.abc import Generator, Iterator
from dataclasses import dataclass

import numpy as np
import torch
from msgspec import UNSET
from msgspec.structs import replace

from gpsl.errors import TaskError
from gpsl.heap import release_freed_memory
from gpsl.ledger.layout import Layout
from gpsl.model.batch_transform import apply_batch_transform, get_batch_transform
from gpsl.model.loading import convert_task_errors, describe_exception, load_task
from gpsl.model.precision import select_precision
from gpsl.model.randomness import derive_seed, seed_generators, seed_torch
from gpsl.model.state.codec import EncodedState
from gpsl.model.state.module_state import load_model_state
from gpsl.model.state.mutable_state import has_equal_elements
from gpsl.model.state.watched_objects import StateRuleError
from gpsl.model.tensors import decode_rows, encode_tensor, get_row_type, get_state_tensors, get_torch_dtype
from gpsl.replica.trainer.cpu.fused_step import step_optimizer
from gpsl.replica.trainer.evaluation.evaluator import Evaluator, has_validation
from gpsl.replica.trainer.evaluation.metric_check import check_metrics
from gpsl.replica.trainer.optimizers.parameter_groups import list_optimized_tensors
from gpsl.replica.trainer.state.built_values import decode_trees
from gpsl.replica.trainer.state.client_values import (
    OPTIMIZER_BUILDERS,
    BuilderChangeError,
    watch_code_before_cut,
)
from gpsl.replica.trainer.state.halves import SplitModel
from gpsl.replica.trainer.state.instances import build_next_model
from gpsl.replica.trainer.state.model_half import ModelHalf
from gpsl.replica.trainer.state_parts import PartStore, StoredSnapshot
from gpsl.replica.trainer.step.client_guard import ClientGradientGuard, ClientParameterError
from gpsl.replica.trainer.step.server_step import ServerTrainer
from gpsl.settings import RunSettings

logger = logging.getLogger(__name__)

STEPS_BEFORE_RESTORE = 2
STEP_COUNT = 4
ROW_COUNT = 4
"""Few rows keep the check short for a large model. A Task that fails on them gets the whole batch."""
_CLIENT_GRADIENT_SCALE = 0.01
_UNCHANGED_PARAMETER_FACTOR = 1 - 2**-7
"""It changes a bfloat16 value too, and keeps signs and zeros."""
_LABEL_SUM_TOLERANCE = 0.02
"""The tolerance of a label's sum, which covers the rounding of bfloat16."""

_Results = dict[str, torch.Tensor]
"""Each step's loss and the final weights, by a description."""


@dataclass(frozen=True)
class TaskCheck:
    settings: RunSettings
    layout: Layout
    total_steps: int
    device: torch.device
    activations: memoryview
    labels: memoryview
    parts: PartStore
    """The check's states share the unchanged tensors with the committed one."""

    def run_check(self, model: SplitModel) -> Generator[None, None, TaskError | None]:
        """Yield between steps, and raise `TaskError` on a difference. Restore `model` afterwards.

        Return an error if the second instance cannot take a step. It applies unless the run's first step
        fails too, which has the better message.
        """
        model.save_server_state(snapshot := StoredSnapshot(self.parts))
        model.save_client_state(snapshot)
        initial_state = snapshot.build_state()
        batch_size = self.settings.training.batch_size
        for row_count in sorted({min(ROW_COUNT, batch_size), batch_size}):
            losses: _Results = {}
            try:
                with (
                    model.preserve_shared_state(),
                    _mark_descriptors(),
                ):
                    middle_state, expected = yield from self._train_reference_model(
                        model, initial_state, row_count, losses
                    )
            except (StateRuleError, ClientParameterError):
                raise
            except (Exception, SystemExit) as error:
                cause = describe_exception(error)
                logger.warning("the Task's check on %d rows failed: %s", row_count, cause)
                if row_count == batch_size and not losses and not isinstance(error, FloatingPointError):
                    return TaskError(
                        "a second instance of the Task cannot take a step, so its results after a failover "
                        f"cannot be checked: {cause}; let several instances exist in one process"
                    )
                continue
            release_freed_memory()  # The reference model is a garbage cycle.
            with (
                model.preserve_shared_state(),
                convert_task_errors("continuing from a saved state"),
            ):
                restored = build_next_model(model, self.settings)
                restored.task.pipeline = model.task.pipeline
                actual = yield from self._train_from_state(restored, middle_state, row_count)
                difference = _find_difference(actual, expected)
            del restored, middle_state, actual, expected
            release_freed_memory()
            if difference:
                raise TaskError(
                    f"after a restore, {difference} differs from plain PyTorch, so a failover would change "
                    "the result; save what the steps change in Task.state_dict, let the two optimizers' "
                    "hooks share no changing value, and use no unseeded generator or nondeterministic kernel"
                )
            break
        if losses and has_validation(model.task):
            yield
            self._check_validation(model, initial_state)
        return None

    def _check_validation(self, model: SplitModel, state: EncodedState) -> None:
        evaluator = Evaluator(self.settings, model, self.device)
        batch_size = self.settings.training.batch_size
        with convert_task_errors("validation on the first batch"):
            activations, labels = self._select_rows(0, batch_size)
            evaluator.load_state(state, self.layout)
            evaluator.add_rows(0, activations, labels)
            try:
                check_metrics(evaluator, batch_size)
            except RuntimeError as error:  # The metrics may need class indices instead of soft labels.
                for indices in _iterate_class_indices(decode_rows(labels, self.layout.label)):
                    with contextlib.suppress(Exception):
                        evaluator.load_state(state, self.layout)
                        evaluator.add_rows(0, activations, encode_tensor(indices), get_row_type(indices))
                        check_metrics(evaluator, batch_size)
                        logger.warning("the metrics need class indices: %s", describe_exception(error))
                        return
                raise

    def _build_reference_model(self, inputs: torch.Tensor) -> SplitModel:
        """The check of `build_server_model` is omitted if its global hook breaks a strict `torch.export`."""
        seed, device = self.settings.training.seed, self.device
        try:
            return SplitModel(
                load_task(self.settings),
                seed,
                device,
                lambda half: watch_code_before_cut(half, inputs, "build_server_model"),
            )
        except BuilderChangeError:
            raise
        except TaskError as error:
            logger.warning("building the models again without a global hook: %s", describe_exception(error))
        return SplitModel(load_task(self.settings), seed, device)

    def _train_reference_model(
        self, source: SplitModel, initial_state: EncodedState, row_count: int, losses: _Results
    ) -> Generator[None, None, tuple[EncodedState, _Results]]:
        """Add each completed step to `losses`. Return the middle state, and the results after it."""
        seed, device = self.settings.training.seed, self.device
        inputs = self._decode_inputs(self._select_rows(0, row_count)[0])
        model = self._build_reference_model(inputs)
        trees = decode_trees(initial_state)
        server = model.server
        with watch_code_before_cut(server.model, inputs, OPTIMIZER_BUILDERS):
            for half in (model.client, server):  # The state has the attributes that the builders have set.
                load_model_state(half.model, trees[half.name], device)
            model.reset_optimizers(source.task.pipeline, self.total_steps)
        model.state.load_values(trees["task"] | {"state_dict": None})
        snapshot, gradient_guard = (
            StoredSnapshot(self.parts),
            ClientGradientGuard(model.client.model, server.model),
        )
        for step in range(STEP_COUNT):
            yield
            if step == STEPS_BEFORE_RESTORE:
                model.save_client_state(snapshot)
            model.state.reset_transient_attributes()
            model.seed_private_generators(step)
            seed_generators(device, seed, "server window", step)
            seed_torch(device, derive_seed(seed, "server step") + step)
            activations, labels = self._select_rows(step, row_count)
            inputs = self._decode_inputs(activations).requires_grad_()
            server.model.zero_grad()
            model.client.model.zero_grad()
            label_rows = decode_rows(labels, self.layout.label).to(device)
            batch = apply_batch_transform(get_batch_transform(model.task), inputs.clone(), label_rows)
            with select_precision(self.settings.training, device):
                loss = model.task.compute_loss(server.model(batch[0]), batch[1])
            loss.backward()
            gradient_guard.check_gradients()
            if not loss.isfinite():
                raise FloatingPointError("the loss is not finite")
            if server.optimizer:
                server.clip_gradients()
                with server.wrap_optimizer_step():
                    step_optimizer(server.optimizer)  # It may choose a kernel that rounds differently.
            server.advance_scheduler(1)
            model.schedule_client_update(step, 1)
            losses[f"the loss of step {step + 1}"] = torch.tensor(loss.item())
            if step == STEPS_BEFORE_RESTORE - 1:
                model.save_server_state(snapshot)
            self._step_client_half(model, step)
            for half in (model.client, server) if step == 0 else ():
                _scale_unchanged_parameters(half, trees.pop(half.name)["model"])
        model.state.list_values(is_complete=True)
        results = dict(list(losses.items())[STEPS_BEFORE_RESTORE:])
        # The next instance may share a tensor with this one.
        return snapshot.build_state(), results | {name: x.clone() for name, x in _get_weights(model).items()}

    def _train_from_state(
        self, model: SplitModel, state: EncodedState, row_count: int
    ) -> Generator[None, None, _Results]:
        """In a pipeline, the server half runs ahead of the client-side updates."""
        trees, pipeline = decode_trees(state), model.task.pipeline
        model.prepare_restore(trees, pipeline, self.total_steps)
        model.load_state(trees)
        del trees
        training = replace(
            self.settings.training, batch_size=row_count, channels_last=False, trainer_shards=UNSET
        )
        server_trainer, results = ServerTrainer(model, training, self.layout, self.device), {}
        for step in range(STEPS_BEFORE_RESTORE, STEP_COUNT):
            yield
            model.seed_private_generators(step)
            (loss,) = yield from server_trainer.train_window(
                step, step, *self._select_rows(step, row_count), lambda gradients: None
            )
            results[f"the loss of step {step + 1}"] = torch.tensor(loss)
            model.schedule_client_update(step, 1)
            if not model.is_pipelined:
                self._step_client_half(model, step)
        for step in range(STEPS_BEFORE_RESTORE, STEP_COUNT) if model.is_pipelined else ():
            self._step_client_half(model, step)
        return results | _get_weights(model)

    def _step_client_half(self, model: SplitModel, step: int) -> None:
        """A replica has no inputs, so the client-side optimizer gets random gradients."""
        if not (optimizer := model.client.optimizer):
            return
        with model.isolate_client_update(step):
            for parameter in model.client.parameters:
                parameter.grad = _CLIENT_GRADIENT_SCALE * torch.randn_like(parameter)
        with model.isolate_client_update(step), model.client.apply_window_rates(1):
            model.client.clip_gradients()
            with model.client.wrap_optimizer_step():
                optimizer.step()

    def _decode_inputs(self, activations: memoryview) -> torch.Tensor:
        rows = decode_rows(activations, self.layout.activation)
        return rows.to(self.device, get_torch_dtype(self.layout.compute_dtype))

    def _select_rows(self, step: int, row_count: int) -> tuple[memoryview, memoryview]:
        """Return the activations and labels of `step`. Steps differ as far as the window has rows."""
        activations, labels = (
            np.frombuffer(content, np.uint8)
            .reshape(-1, row_type.row_bytes)
            .take(range(step * row_count, (step + 1) * row_count), axis=0, mode="wrap")
            for content, row_type in (
                (self.activations, self.layout.activation),
                (self.labels, self.layout.label),
            )
        )
        return activations.ravel().data, labels.ravel().data


class FileDescriptor(int):
    """A result of `os.open`. It is valid only in its own process, and this class is not a plain value."""


@contextlib.contextmanager
def _mark_descriptors() -> Iterator[None]:
    """Let `os.open` return a `FileDescriptor` in the block. Nothing else tells one from a counter."""
    open_descriptor = os.open
    os.open = lambda *args, **kwargs: FileDescriptor(open_descriptor(*args, **kwargs))
    try:
        yield
    finally:
        os.open = open_descriptor


def _scale_unchanged_parameters(half: ModelHalf, initial_tensors: dict[str, torch.Tensor]) -> None:
    """Change the parameters that a step at a rate of 0 has kept, so that a copy from that step differs."""
    optimized_ids = set(map(id, list_optimized_tensors(half.optimizer)))
    for name, parameter in half.model.named_parameters():
        is_trained = id(parameter) in optimized_ids and parameter.grad is not None
        is_stored = type(parameter) is torch.nn.Parameter and name in initial_tensors
        if is_trained and is_stored and has_equal_elements(parameter.data.cpu(), initial_tensors[name].cpu()):
            parameter.detach().mul_(_UNCHANGED_PARAMETER_FACTOR)


def _iterate_class_indices(labels: torch.Tensor) -> Iterator[torch.Tensor]:
    """Yield the argmax of `labels` in their first and last dimension, if they are distributions in it."""
    if labels.ndim > 1 and labels.is_floating_point() and labels.min() >= 0:
        for dimension in sorted({1, labels.ndim - 1}):
            sums = labels.double().sum(dimension)
            if labels.shape[dimension] > 1 and (sums - 1).abs().max() <= _LABEL_SUM_TOLERANCE:
                yield labels.argmax(dimension)


def _get_weights(model: SplitModel) -> _Results:
    return {
        f"the {half.name}-side tensor {key!r}": tensor.cpu().to_dense()
        for half in (model.client, model.server)
        for key, tensor in get_state_tensors(half.model).items()
    }


def _find_difference(actual: _Results, expected: _Results) -> str | None:
    for name, value in expected.items():
        other = actual.get(name)
        if other is None or other.shape != value.shape:
            return name
        # `allclose` allocates several copies, which takes long for a large tensor.
        if not (torch.equal(other, value) or torch.allclose(other, value, equal_nan=True)):
            return name
    return None
