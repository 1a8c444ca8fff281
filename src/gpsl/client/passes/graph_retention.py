"""Finds out whether a client model's autograd graph survives later passes, and how large it is."""

from collections.abc import Callable

import torch

from gpsl.model.gradients import compute_gradient
from gpsl.model.loading import get_trainable_parameters
from gpsl.model.randomness import save_generators
from gpsl.model.tensors import encode_tensor


def is_graph_reusable(
    model: torch.nn.Module, run_pass: Callable[[], torch.Tensor], run_other_pass: Callable[[], torch.Tensor]
) -> bool:
    """Return whether another pass between a forward pass and its backward pass leaves the gradient intact.

    It does not if the backward pass reads a scratch tensor or an attribute that each forward pass overwrites.
    Nor does it if a pass assigns to a parameter's `data`: the graph's views then miss the reloaded weights.
    """

    def compute_gradient_after(interruption: Callable[[], object]) -> memoryview:
        outputs, restore_generators = run_pass(), save_generators()
        output_gradients = torch.randn_like(outputs)
        interruption()
        restore_generators()
        return encode_tensor(compute_gradient(outputs, output_gradients, get_trainable_parameters(model)))

    aliases = [(tensor, tensor.detach()) for tensor in (*model.parameters(), *model.buffers())]
    if torch.equal(run_pass().clone(), run_other_pass()):
        return False  # Equal passes would overwrite a tensor with its own values.
    if any(tensor.data_ptr() != alias.data_ptr() for tensor, alias in aliases):
        return False
    return compute_gradient_after(lambda: None) == compute_gradient_after(run_other_pass)


def measure_graph_bytes(model: torch.nn.Module, run_pass: Callable[[], torch.Tensor]) -> int:
    """Return the bytes that the outputs of `run_pass` keep alive, apart from the model's own tensors."""
    storages: dict[int, torch.UntypedStorage] = {}

    def record_storage(tensor: torch.Tensor) -> torch.Tensor:
        storages[tensor.untyped_storage().data_ptr()] = tensor.untyped_storage()
        return tensor.detach()

    with torch.autograd.graph.saved_tensors_hooks(record_storage, lambda tensor: tensor):
        record_storage(run_pass())
    for tensor in (*model.parameters(), *model.buffers()):
        storages.pop(tensor.untyped_storage().data_ptr(), None)
    return sum(storage.nbytes() for storage in storages.values())
