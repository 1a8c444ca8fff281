"""Replays a small model's forward and backward pass instead of running its Python code.

A replay gives the bits of an eager pass, so weights do not depend on which steps were replayed:

1. `StateGuard` shows that the Task's code repeats its operations while certain Python values are unchanged.
   One eager pass must leave them unchanged, and they are checked before every replay.
2. `OperatorTape` records the operations, and refuses those that depend on the values of tensors.
3. A replay is compared with an eager pass, bit for bit.

Anything else runs eagerly. See journal/decisions/step-capture.md.
"""

import contextlib
import logging
import sys
from collections.abc import Callable, Iterator, Sequence
from types import CodeType
from typing import NamedTuple

import torch

from gpsl.model.tensors import encode_tensor
from gpsl.replica.trainer.cpu.operator_tape import OperatorTape
from gpsl.replica.trainer.cpu.state_guard import CaptureError, StateGuard

logger = logging.getLogger(__name__)

FIRST_CAPTURE_STEP = 8
"""The eager pass that starts the first attempt. Each further attempt waits four times as long."""


class PassResult(NamedTuple):
    loss: torch.Tensor
    input_gradient: torch.Tensor | None


EagerPass = Callable[[torch.Tensor, torch.Tensor], PassResult]
"""Takes inputs and labels that it may modify, and sets the `grad` of the parameters."""


class _Replay:
    def __init__(
        self,
        run_eagerly: EagerPass,
        guard: StateGuard,
        parameters: Sequence[torch.Tensor],
        inputs: torch.Tensor,
        labels: torch.Tensor,
    ) -> None:
        if not inputs.is_cpu:
            raise CaptureError("it does not run on the CPU")
        if {t for t in guard.tensors if t.requires_grad} - set(parameters):
            raise CaptureError("a tensor outside the optimizer's parameters requires a gradient")
        # Record on other values than those of the comparison, so that a stale buffer cannot pass it.
        self._inputs, self._labels = inputs.clone().copy_(inputs.flip(0) / 2), labels.flip(0)
        tape = OperatorTape([*guard.tensors, self._inputs, self._labels])
        results: list[PassResult] = []
        with _undo_changes(guard.tensors):
            torch.default_generator.manual_seed(torch.initial_seed() + 1)
            tape.record_function(lambda: results.append(run_eagerly(self._inputs.detach(), self._labels)))
        (self._result,) = results
        self._gradients = [(parameter, parameter.grad) for parameter in parameters]
        outputs = [*self._result, *(gradient for _, gradient in self._gradients)]

        def encode_outcome(result: PassResult) -> list[object]:
            tensors = [*result, *(p.grad for p in parameters), *guard.tensors, torch.get_rng_state()]
            return [None if t is None else (t.stride(), bytes(encode_tensor(t))) for t in tensors]

        with _undo_changes(guard.tensors):
            expected = encode_outcome(run_eagerly(inputs.clone(), labels.clone()))
        for is_native in (True, False):  # Another build of PyTorch may round unlike the instructions.
            self._calls = tape.compile_calls([tensor for tensor in outputs if tensor is not None], is_native)
            with _undo_changes(guard.tensors):
                if encode_outcome(self.run_pass(inputs, labels)) == expected:
                    return
        raise CaptureError("its replay differs from the eager pass")

    def run_pass(self, inputs: torch.Tensor, labels: torch.Tensor) -> PassResult:
        self._inputs.copy_(inputs)
        self._labels.copy_(labels)
        for call in self._calls:
            call()
        for parameter, gradient in self._gradients:
            parameter.grad = gradient
        return self._result


class CapturedPass:
    """Equivalent to `run_eagerly`, which runs only the Task's code that is reachable from `roots`."""

    def __init__(
        self,
        run_eagerly: EagerPass,
        prepare_batch: Callable[[torch.Tensor, torch.Tensor], tuple[torch.Tensor, torch.Tensor]],
        roots: Sequence[object],
        parameters: Sequence[torch.Tensor],
    ) -> None:
        self._run_eagerly = run_eagerly
        self._prepare_batch = prepare_batch
        self._roots = roots
        self._parameters = parameters
        self._replay: _Replay | None = None
        self._guard: StateGuard | None = None
        """Set while the state equals one that an eager pass left unchanged."""
        self._called_code: set[CodeType] = set()
        """The code of the pass before an attempt. A library's model has much code that its options
        disable."""
        self._eager_count = 0
        self._next_capture_count = FIRST_CAPTURE_STEP

    @property
    def is_replaying(self) -> bool:
        """If True, the next pass overwrites the last one's results and gradients."""
        return self._replay is not None

    def check_replay(self) -> tuple[EagerPass, StateGuard] | None:
        """Return the replay, which checks nothing itself, and its guard, if the state is unchanged."""
        if self._replay and self._guard and self._guard.is_unchanged():
            return self._replay.run_pass, self._guard
        return None

    def run_pass(self, inputs: torch.Tensor, labels: torch.Tensor) -> PassResult:
        if self._guard and not self._guard.is_unchanged():
            self._guard = self._replay = None
        if self._guard and not self._replay:
            with self._tolerate_failure():
                batch = self._prepare_batch(inputs, labels)
                self._replay = _Replay(self._run_eagerly, self._guard, self._parameters, *batch)
                logger.info("the server-side step is replayed")
        if self._replay:
            return self._replay.run_pass(inputs, labels)

        self._eager_count += 1
        if self._eager_count + 1 < self._next_capture_count:
            return self._run_eagerly(*self._prepare_batch(inputs, labels))
        if self._eager_count >= self._next_capture_count and self._called_code:
            self._next_capture_count *= 4
            with self._tolerate_failure():
                self._guard = StateGuard(*self._roots, called_code=self._called_code)
        with _record_calls() as called_code:
            result = self._run_eagerly(*self._prepare_batch(inputs, labels))
        if self._guard and not (
            self._guard.is_unchanged() and called_code.isdisjoint(self._guard.skipped_code)
        ):
            self._abandon_capture("it changes Python objects")
        self._called_code = called_code
        return result

    @contextlib.contextmanager
    def _tolerate_failure(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # If the Task is at fault, the eager pass raises it again.
            self._abandon_capture(str(error))

    def _abandon_capture(self, reason: str) -> None:
        self._guard = None
        logger.info("the server-side step runs eagerly: %s", reason)


@contextlib.contextmanager
def _record_calls() -> Iterator[set[CodeType]]:
    called_code: set[CodeType] = set()
    previous_function = sys.gettrace()
    sys.settrace(lambda frame, event, argument: called_code.add(frame.f_code))
    try:
        yield called_code
    finally:
        sys.settrace(previous_function)


@contextlib.contextmanager
def _undo_changes(tensors: Sequence[torch.Tensor]) -> Iterator[None]:
    """Restore `tensors` and PyTorch's generator after the block."""
    storages = [(storage, storage.clone()) for storage in {tensor.untyped_storage() for tensor in tensors}]
    generator_state = torch.get_rng_state()
    try:
        yield
    finally:
        torch.set_rng_state(generator_state)
        for storage, content in storages:
            storage.copy_(content)
