"""Makes a sharded pass comparable with an unsharded one, and records where they begin to differ."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch.nn.modules.module import register_module_forward_hook, register_module_forward_pre_hook
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

_CONSTANT_DRAWS = {
    **dict.fromkeys(("bernoulli", "bernoulli_"), 1.0),
    **dict.fromkeys(("rand", "rand_like", "uniform_", "exponential_"), 0.5),
    **dict.fromkeys(("randn", "randn_like", "normal_"), 0.5),
}
"""Each element of these operators is independent. Any other draw, such as a permutation, stays random."""


class PassProbe(TorchDispatchMode):
    """Within it, dropout and noise are constants."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.draw_count = 0
        self.row_sums: dict[str, torch.Tensor] = {}
        """Of the first input and output of each module's first call, by a description, in their order."""

    def __torch_dispatch__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        result, name = func(*args, **(kwargs or {})), func.overloadpacket.__name__
        if name == "native_dropout":  # A GPU's fused kernel.
            self.draw_count += args[0].numel()
            return args[0].clone(), result[1].fill_(True)
        if name in _CONSTANT_DRAWS:
            self.draw_count += result.fill_(_CONSTANT_DRAWS[name]).numel()
        return result

    @contextlib.contextmanager
    def trace_modules(self, model: torch.nn.Module, row_count: int) -> Iterator[None]:
        names = {module: name for name, module in model.named_modules() if name}

        def record_rows(kind: str, module: torch.nn.Module, values: object) -> None:
            tensor = next(iter(tree_leaves(values)), None)
            if module in names and type(tensor) is torch.Tensor and tensor.shape[:1] == (row_count,):
                sums = tensor.detach().to_dense().reshape(row_count, -1).abs().double().sum(1).cpu()
                self.row_sums.setdefault(f"the {kind} of the module {names[module]!r}", sums)

        with (
            register_module_forward_pre_hook(lambda module, inputs: record_rows("input", module, inputs)),
            register_module_forward_hook(lambda module, _, outputs: record_rows("output", module, outputs)),
        ):
            yield
