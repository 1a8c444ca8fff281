"""Hashes what decides a client half's function, besides the Task's code and the leader's weights.

Equal code can build other layers from an environment variable, a data file or another version of a library.
"""

import hashlib
import inspect
from collections.abc import Iterator

import torch

from gpsl.model.loading import compute_fingerprint
from gpsl.model.object_kinds import is_user_module
from gpsl.model.task import Task

_LAYER_ARGUMENTS = (
    *(
        "kernel_size",
        "stride",
        "padding",
        "padding_mode",
        "output_padding",
        "dilation",
        "groups",
        "ceil_mode",
    ),
    *("count_include_pad", "output_size", "size", "scale_factor", "mode", "align_corners", "value", "p"),
    *(
        "negative_slope",
        "alpha",
        "beta",
        "threshold",
        "min_val",
        "max_val",
        "approximate",
        "eps",
        "num_groups",
    ),
    *("dim", "start_dim", "end_dim", "padding_idx", "num_heads", "dropout", "batch_first", "norm_first"),
)
"""Of libraries' layers. Their other attributes may differ between versions that compute the same."""


def compute_definition_digest(task: Task, client_model: torch.nn.Module) -> bytes:
    """Extend the fingerprint by the layers' arguments and constant buffers."""
    stored_names = client_model.state_dict().keys()
    definition = (
        compute_fingerprint(task.training_settings.task, client_model),
        [list(_iterate_arguments(module, task)) for module in client_model.modules()],
        [
            (name, _summarize_buffer(buffer))
            for name, buffer in client_model.named_buffers()
            if name not in stored_names
        ],
    )
    return hashlib.sha256(repr(definition).encode()).digest()


def _iterate_arguments(module: torch.nn.Module, task: Task) -> Iterator[tuple[str, object]]:
    """Another string of a user's layer may be a path or a device, which differs between hosts."""
    is_custom = is_user_module(type(module).__module__, type(task))
    for name, value in sorted(vars(module).items()):
        types = (
            (int, float, bool, str) if name in _LAYER_ARGUMENTS else (int, float, bool) if is_custom else ()
        )
        if inspect.isroutine(value) and not name.startswith("_") and (is_custom or name == "activation"):
            yield name, getattr(value, "__name__", "")
        items = value if isinstance(value, tuple | list) else [value]
        if items and not name.startswith("_") and all(type(item) in types for item in items):
            yield name, value


def _summarize_buffer(buffer: torch.Tensor) -> str:
    """The last bits of a computed constant differ between processors, so only three digits count."""
    values = buffer.detach().cpu().to_dense().flatten()
    magnitudes = (values if values.is_complex() else values.double()).abs()
    return f"{(magnitudes * torch.arange(2, len(values) + 2).log()).sum():.2e}"
