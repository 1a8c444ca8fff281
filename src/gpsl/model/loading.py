"""Imports a Task, builds its models, and turns its exceptions into short errors."""

import asyncio
import functools
import hashlib
import sys
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import torch

from gpsl.errors import ConfigurationError, GpslError, TaskError
from gpsl.logs import escape_surrogates
from gpsl.model.batch_norm import check_batch_independence, refreeze_scripted_layers
from gpsl.model.determinism import (
    describe_nondeterministic_kernel,
    require_deterministic_kernels,
    select_vector_math_kernels,
)
from gpsl.model.package_imports import has_package_directory
from gpsl.model.private_generators import PrivateGenerators
from gpsl.model.randomness import seed_generators
from gpsl.model.splitting.model_part import list_aliases, list_model_parts
from gpsl.model.task import Task
from gpsl.model.task_modules import TASK_MODULES
from gpsl.model.tensors import get_state_tensors
from gpsl.model.value_log import ValueLog
from gpsl.settings import RunSettings, decode_task_value, split_task_name
from gpsl.working_directory import get_start_directory

_LIBRARY_DIRECTORIES = (str(Path(__file__).parents[1]), str(Path(torch.__file__).parent), "<")


def describe_exception(error: BaseException) -> str:
    """Return the exception's type and message, and the innermost line of user code that it passed."""
    if isinstance(error, GpslError):
        return escape_surrogates(str(error))
    frames = traceback.extract_tb(error.__traceback__)
    frames_of_user = [
        frame
        for frame in frames
        if not frame.filename.startswith((*_LIBRARY_DIRECTORIES, sys.base_prefix))
        and "site-packages" not in frame.filename
    ]
    location = f" ({frames_of_user[-1].filename}, line {frames_of_user[-1].lineno})" if frames_of_user else ""
    return escape_surrogates(
        f"{type(error).__name__}: {describe_nondeterministic_kernel(error) or error}{location}"
    )


@contextmanager
def convert_task_errors(action: str) -> Iterator[None]:
    """Raise `TaskError` for any exception in the block, which runs user code."""
    try:
        yield
    except TaskError:
        raise
    except (Exception, SystemExit, asyncio.CancelledError) as error:
        raise TaskError(f"{action} failed: {describe_exception(error)}") from error


def import_task_class(name: str) -> type[Task]:
    """Import `module:Class` from the Python path or the directory in which the command was started."""
    module_name, class_name = split_task_name(name)
    if get_start_directory() not in sys.path and not has_package_directory():
        sys.path.append(get_start_directory())
    with convert_task_errors(f"importing task {name!r}"):
        task_class = getattr(TASK_MODULES.import_module(module_name), class_name)
    if not (isinstance(task_class, type) and issubclass(task_class, Task)):
        raise TaskError(f"training.task = {name!r} is not a subclass of gpsl.Task")
    return task_class


def load_task(settings: RunSettings) -> Task:
    task_class = import_task_class(settings.training.task)
    select_vector_math_kernels()
    _find_module_generators(task_class).reset_all()
    seed_generators(
        torch.device("cpu"), settings.training.seed, "task", shares_seed=not settings.has_independent_seeds
    )
    name = settings.training.task
    with convert_task_errors(f"constructing task {name!r}"), TASK_MODULES.record_data_files(name):
        task = task_class.__new__(task_class)
        task.config, task.training_settings = decode_task_value(settings.task), settings.training
        task._run_settings, task._value_log = settings, ValueLog()
        task.__init__()  # type: ignore[misc]
    return task


@functools.cache
def _find_module_generators(task_class: type[Task]) -> PrivateGenerators:
    """Instances of the Task share these. Each one finds them as the first one in this process did."""
    return PrivateGenerators(task_class)


def build_client_model(task: Task, seed: int, device: torch.device) -> torch.nn.Module:
    seed_generators(device, seed, "client model", shares_seed=not task._run_settings.has_independent_seeds)
    with (
        convert_task_errors("build_client_model"),
        TASK_MODULES.record_data_files(task.training_settings.task),
    ):
        model = _prepare_model(_check_module(task.build_client_model(), "build_client_model"), device)
    check_batch_independence(model)
    _check_client_parameters(model)
    return model


def build_server_model(task: Task, seed: int, device: torch.device) -> torch.nn.Module:
    seed_generators(device, seed, "server model", shares_seed=not task._run_settings.has_independent_seeds)
    name = task.training_settings.task
    with convert_task_errors("build_server_model"), TASK_MODULES.record_data_files(name, is_server_only=True):
        return _prepare_model(_check_module(task.build_server_model(), "build_server_model"), device)


def get_trainable_parameters(model: torch.nn.Module) -> list[torch.nn.Parameter]:
    return [parameter for parameter in model.parameters() if parameter.requires_grad]


def find_shared_tensor(model: torch.nn.Module, other: torch.nn.Module) -> str | None:
    """Return the name of a parameter or buffer of `model` that also belongs to `other`."""
    other_ids = {id(tensor) for tensor in (*other.parameters(), *other.buffers())}
    tensors = (*model.named_parameters(), *model.named_buffers())
    return next((name for name, tensor in tensors if id(tensor) in other_ids), None)


def compute_fingerprint(task_name: str, client_model: torch.nn.Module) -> bytes:
    """Hash what a client and a replica must agree on: the task's name and the client model's structure."""
    aliases = list_aliases(client_model)
    structure = (
        task_name,
        [(name, type(module).__name__) for name, module in client_model.named_modules()],
        [
            (name, str(tensor.dtype), tuple(tensor.shape))
            for name, tensor in get_state_tensors(client_model).items()
            if name not in aliases
        ],
        [parameter.requires_grad for parameter in client_model.parameters()],
    )
    return hashlib.sha256(repr(structure).encode()).digest()


def select_device(name: str) -> torch.device:
    """Return the device `name` after checking that it works, and require deterministic kernels."""
    try:
        device = torch.device(name)
        torch.zeros(1, device=device)
    except (RuntimeError, AssertionError) as error:
        raise ConfigurationError(f"--device {name} is not usable: {str(error).splitlines()[0]}") from error
    if device.type == "cuda" and device.index is not None:
        torch.cuda.set_device(device)
    require_deterministic_kernels(device)
    return device


def _prepare_model(model: torch.nn.Module, device: torch.device) -> torch.nn.Module:
    for part in list_model_parts(model).values():
        part.cut.model.to(device)  # Its `forward` may read the device of the other half's parameters.
    require_deterministic_kernels(device)
    refreeze_scripted_layers(model)
    return model.to(device).train()


def _check_module(model: object, method_name: str) -> torch.nn.Module:
    if not isinstance(model, torch.nn.Module):
        raise TaskError(f"{method_name} returned {type(model).__name__}, not a torch.nn.Module")
    for name, tensor in (*model.named_parameters(), *model.named_buffers()):
        if torch.nn.parameter.is_lazy(tensor):
            raise TaskError(
                f"{method_name} returned a lazy module whose {name!r} has no shape yet; call the model once "
                "on an example input before returning it"
            )
    return model


def _check_client_parameters(model: torch.nn.Module) -> None:
    """Refuse what the exchange of the `state_dict` and of float32 gradients cannot represent."""
    state_ids = set(map(id, model.state_dict(keep_vars=True).values()))
    for name, parameter in model.named_parameters():
        if parameter.requires_grad and parameter.is_complex():
            raise TaskError(
                f"the client-side parameter {name!r} is complex; store it as torch.view_as_real(values), and "
                "call torch.view_as_complex in the forward pass"
            )
        if parameter.requires_grad and id(parameter) not in state_ids:
            raise TaskError(
                f"the client model's state_dict omits or converts the trainable parameter {name!r}, so the "
                "clients could not receive it; convert tensors in export_state_dict instead"
            )
    for name, layer in model.named_modules():
        if getattr(layer, "scale_grad_by_freq", False) and get_trainable_parameters(layer):
            raise TaskError(
                f"the client-side embedding {name or '(root)'!r} has scale_grad_by_freq=True, but a client "
                "counts the tokens only in its own share of a batch; remove that option"
            )
        if isinstance(layer, torch.nn.Embedding | torch.nn.EmbeddingBag) and layer.max_norm is not None:
            raise TaskError(
                f"the client-side embedding {name or '(root)'!r} has max_norm={layer.max_norm}, which "
                "changes its weight in the forward pass; renormalize it in the optimizer's "
                "register_step_post_hook"
            )
