"""Checks on a client's own samples that the halves from `gpsl.split_model` train like the unsplit model.

As in a run, the halves come from separate instances of the Task, and only the activations and their
gradients pass between them. The check runs on the CPU.
"""

import copy
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import torch
from torch import nn

from gpsl.client.passes.row_selection import select_rows
from gpsl.model.loading import build_client_model, describe_exception, load_task
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import seed_generators
from gpsl.model.splitting.cut_search import isolate_state
from gpsl.model.splitting.model_part import ModelPart, list_model_parts
from gpsl.model.splitting.placeholders import CutError, flatten_values
from gpsl.model.splitting.split import split_model
from gpsl.model.task import Task
from gpsl.model.tensors import get_state_tensors
from gpsl.settings import RunSettings

STEP_COUNT = 3
_MEDIUM_ROW_COUNT = 16
"""Tried before `batch_size`, which may exceed a client's memory."""
_STEP_NORM = 0.01
_RELATIVE_TOLERANCE = 1e-4
_EXPORT = "the exported tensor"
_CPU = torch.device("cpu")

_Results = dict[str, dict[str, torch.Tensor]]
"""By a description and a key, a tensor's norm and sum. Copies would take too much of a client's memory."""


class _UnsplitModelError(Exception):
    pass


def check_split_model(settings: RunSettings, inputs: Any) -> None:
    """Raise `CutError` unless `STEP_COUNT` steps, a validation pass and the export equal the model's."""
    batch_size = settings.training.batch_size
    row_counts = 2, min(_MEDIUM_ROW_COUNT, batch_size), batch_size
    for row_count in dict.fromkeys(row_counts):  # The server half may need a full batch.
        try:
            return _check_batch(
                settings,
                inputs if row_count == 2 else select_rows(inputs, 2, [row % 2 for row in range(row_count)]),
            )
        except _UnsplitModelError as error:
            cause = str(error)
    raise CutError(
        f"the halves cannot be compared with the unsplit model, which fails on the CPU with 2 and with "
        f"{batch_size} samples: {cause}"
    )


def _check_batch(settings: RunSettings, inputs: Any) -> None:
    task = load_task(settings)
    model = build_client_model(task, settings.training.seed, _CPU)
    other_parts = list_model_parts(build_client_model(load_task(settings), settings.training.seed, _CPU))
    for path, client in list_model_parts(model).items():
        if client.is_client and (part_inputs := _record_inputs(model, client, inputs)):
            server = split_model(other_parts[path].cut.model, client.cut.name)[1]
            assert isinstance(server, ModelPart)
            _compare_training(client, server, part_inputs[0])
            if client is model and type(task).export_state_dict is Task.export_state_dict:
                _check_exportable_state(client.cut.model)


def _check_exportable_state(model: nn.Module) -> None:
    for key, value in model.state_dict().items():
        if not isinstance(value, torch.Tensor):
            raise CutError(
                f"the state_dict entry {key!r} is a {type(value).__name__}, which a safetensors file cannot "
                "hold, so the export would not load into the unsplit model; return a tensor from "
                "get_extra_state, or override export_state_dict to export the tensors alone"
            )


def _record_inputs(model: nn.Module, part: ModelPart, inputs: Any) -> list[Any]:
    """Return what `model`, which is `part` or wraps it, passes to it in each call."""
    recorded: list[Any] = []
    hook = part.register_forward_pre_hook(lambda _, args: recorded.extend(copy.deepcopy(args)))
    with hook, isolate_state(part.cut.model), torch.no_grad():
        model(copy.deepcopy(inputs))
    return recorded


def _compare_training(client: ModelPart, server: ModelPart, inputs: Any) -> None:
    model = client.cut.model

    def run_halves(batch: Any) -> Any:
        return server(client(batch).clone())

    actual: _Results | Exception
    try:
        with isolate_state(model), isolate_state(server.cut.model):
            actual = _train_models((client, server), (model, server.cut.model), run_halves, inputs)
    except CutError:
        raise
    except Exception as error:
        actual = error
    try:
        expected = _train_models((model,), (model,), model, inputs)
    except Exception as error:
        raise _UnsplitModelError(describe_exception(error)) from error
    if isinstance(actual, Exception):
        raise CutError(
            f"the halves fail, unlike the unsplit model: {describe_exception(actual)}; the code after "
            f"{client.cut.name!r} can use only that module's output"
        ) from actual
    if difference := _find_difference(actual, expected):
        raise CutError(
            f"{difference} differs from the unsplit model's; the code after {client.cut.name!r} can use only "
            "that module's output, and the halves can share no layer"
        )


def _train_models(
    models: Sequence[nn.Module], unsplit_models: Iterable[nn.Module], run: Callable[[Any], Any], inputs: Any
) -> _Results:
    """Take normalized gradient steps on a random projection of the outputs, and undo them."""
    generators = list(map(PrivateGenerators, unsplit_models))
    parameters = {
        key: tensor
        for model in models
        for key, tensor in model.state_dict(keep_vars=True).items()
        if isinstance(tensor, nn.Parameter)
    }
    initial_state = copy.deepcopy(_export_state(models))
    results: _Results = {}
    try:
        for step in range(1, STEP_COUNT + 2):
            is_training = step <= STEP_COUNT
            seed_generators(_CPU, "split check", step)
            for model, model_generators in zip(models, generators, strict=True):
                model.train(is_training).zero_grad()
                model_generators.seed_all("split check", step)
            with torch.set_grad_enabled(is_training):
                outputs = _list_tensors(run(copy.deepcopy(inputs)))
            phase = f"step {step}" if is_training else "evaluation mode"
            results[f"in {phase}, the output"] = _summarize_tensors(enumerate(outputs))
            if differentiable := [output for output in outputs if output.requires_grad]:
                seed_generators(_CPU, "split check")
                torch.autograd.backward(differentiable, [torch.randn(x.shape).to(x) for x in differentiable])
                gradients = {key: p.grad for key, p in parameters.items() if p.grad is not None}
                results[f"in {phase}, the gradient of"] = _summarize_tensors(gradients.items())
                _apply_gradients([parameters[key] for key in sorted(gradients)])
        results[_EXPORT] = _summarize_tensors(
            (key, _subtract_tensor(tensor, initial_state.get(key)))
            for key, tensor in _export_state(models).items()
        )
        return results
    finally:
        for key, parameter in parameters.items():
            parameter.grad = None
            parameter.data.copy_(initial_state[key])
        for model in models:
            model.train()


def _apply_gradients(parameters: list[nn.Parameter]) -> None:
    gradients = {p: p.grad.to_dense() for p in parameters if p.grad is not None}
    norm = torch.nn.utils.get_total_norm(list(gradients.values())).item()
    for parameter, gradient in gradients.items() if norm > 0 else ():
        parameter.data.sub_(gradient, alpha=_STEP_NORM / norm)


def _list_tensors(outputs: Any) -> list[torch.Tensor]:
    values = vars(outputs) if hasattr(outputs, "__dataclass_fields__") else outputs
    return [value for value in flatten_values(values) if isinstance(value, torch.Tensor)]


def _export_state(models: Iterable[nn.Module]) -> dict[str, torch.Tensor]:
    return {key: tensor for model in models for key, tensor in get_state_tensors(model).items()}


def _subtract_tensor(tensor: torch.Tensor, initial: torch.Tensor | None) -> torch.Tensor:
    is_comparable = initial is not None and initial.shape == tensor.shape and tensor.is_floating_point()
    return tensor - initial if is_comparable else tensor  # type: ignore[operator]


def _summarize_tensors(tensors: Iterable[tuple[object, torch.Tensor]]) -> dict[str, torch.Tensor]:
    summaries = {}
    for key, tensor in tensors:
        values = tensor.detach().to_dense()
        values = (values.abs() if values.is_complex() else values).double().nan_to_num(0, 0, 0)
        summaries[repr(key)] = torch.stack([values.norm(), values.sum()])
    return summaries


def _find_difference(actual: _Results, expected: _Results) -> str | None:
    """A missing gradient equals one of zeros. Rounding errors also scale with the largest tensor."""
    zeros = torch.zeros(2, dtype=torch.float64)
    for description, summaries in expected.items():
        others = actual.get(description, {})
        tolerance = _RELATIVE_TOLERANCE**2 * max((norm.item() for norm, _ in summaries.values()), default=0)
        if description == _EXPORT and (missing_keys := summaries.keys() - others.keys()):
            return f"{description} {min(missing_keys)}"
        for key in summaries | others:
            if not others.get(key, zeros).allclose(summaries.get(key, zeros), _RELATIVE_TOLERANCE, tolerance):
                return f"{description} {key}"
    return None
