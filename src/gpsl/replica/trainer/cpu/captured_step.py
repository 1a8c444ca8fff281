"""Replays a small model's forward and backward pass instead of running its Python code.

A replay gives the bits of an eager pass, so weights do not depend on which steps were replayed:

1. `StateGuard` shows that the Task's code repeats its operations while certain Python values are unchanged.
   One eager pass must leave them unchanged, and they are checked before every replay.
2. `OperatorTape` records a repetition of that pass, and refuses operations that depend on tensors' values.
3. A replay is compared with the next step's eager pass, bit for bit.

The repetition is the only additional call of the Task's code. It has the batch, the tensors and the random
state of a pass that has changed no Python value, and it runs to its end, so it changes none either. It cannot
replace that pass, because some kernels round differently while they are recorded.

Anything else runs eagerly. See journal/decisions/step-capture.md.
"""

import contextlib
import functools
import logging
import sys
from collections.abc import Callable, Iterator, Sequence
from types import CodeType
from typing import NamedTuple

import torch

from gpsl.errors import TaskError
from gpsl.model.tensors import encode_tensor
from gpsl.replica.trainer.cpu.instructions import Call, Program
from gpsl.replica.trainer.cpu.native_burst import NativeBurst, PassBuffers
from gpsl.replica.trainer.cpu.operator_tape import OperatorTape
from gpsl.replica.trainer.cpu.state_guard import CaptureError, StateGuard

logger = logging.getLogger(__name__)

FIRST_CAPTURE_STEP = 7
"""The eager pass that starts the first attempt. Each further attempt waits four times as long."""


class PassResult(NamedTuple):
    loss: torch.Tensor
    input_gradient: torch.Tensor | None


EagerPass = Callable[[torch.Tensor, torch.Tensor], PassResult]
"""Takes inputs and labels that it may modify, and sets the `grad` of the parameters."""


class _Variant(NamedTuple):
    calls: list[Call]
    outcome: list[object]


class _Replay:
    def __init__(
        self,
        guard: StateGuard,
        parameters: Sequence[torch.Tensor],
        inputs: torch.Tensor,
        labels: torch.Tensor,
    ) -> None:
        """Copy the batch and the state, before the eager pass that `record_repetition` repeats."""
        if not inputs.is_cpu:
            raise CaptureError("it does not run on the CPU")
        if {t for t in guard.tensors if t.requires_grad} - set(parameters):
            raise CaptureError("a tensor outside the optimizer's parameters requires a gradient")
        self._tensors, self._parameters = guard.tensors, parameters
        self._inputs, self._labels = inputs.clone(), labels.clone()
        self._tape = OperatorTape([*guard.tensors, self._inputs, self._labels])
        self._rewind_tensors = _save_tensors(guard.tensors, parameters)
        self._calls: list[Call] = []
        self.is_verified = False

    def record_repetition(self, run_eagerly: EagerPass) -> None:
        results: list[PassResult] = []
        with self._undo_changes():
            self._rewind_tensors()
            del self._rewind_tensors
            self._tape.record_function(
                lambda: results.append(run_eagerly(self._inputs.detach(), self._labels))
            )
            self._gradients = [(parameter, parameter.grad) for parameter in self._parameters]
        (self._result,) = results

    def list_variants(self, inputs: torch.Tensor, labels: torch.Tensor) -> list[_Variant]:
        """Replay another batch than the recorded one, so that a stale buffer cannot give the right bits."""
        outputs = [t for t in (*self._result, *(g for _, g in self._gradients)) if t is not None]
        variants = []
        for is_native in (True, False):  # Another build of PyTorch may round unlike the instructions.
            self._calls = self._tape.compile_calls(outputs, is_native)
            with self._undo_changes():
                variants.append(_Variant(self._calls, self._encode_outcome(self.run_pass(inputs, labels))))
        return variants

    def select_variant(self, variants: list[_Variant], result: PassResult) -> None:
        """Call this directly after the eager pass that has returned `result`."""
        del self._tape
        expected = self._encode_outcome(result)
        for variant in variants:
            if variant.outcome == expected:
                self._calls, self.is_verified = variant.calls, True
                return
        raise CaptureError("its replay differs from the eager pass")

    def _encode_outcome(self, result: PassResult) -> list[object]:
        tensors = [*result, *(p.grad for p in self._parameters), *self._tensors, torch.get_rng_state()]
        return [None if t is None else (t.stride(), bytes(encode_tensor(t))) for t in tensors]

    @contextlib.contextmanager
    def _undo_changes(self) -> Iterator[None]:
        restore_tensors = _save_tensors(self._tensors, self._parameters)
        try:
            yield
        finally:
            restore_tensors()

    def run_pass(self, inputs: torch.Tensor, labels: torch.Tensor) -> PassResult:
        self._inputs.copy_(inputs)
        self._labels.copy_(labels)
        for call in self._calls:
            call()
        for parameter, gradient in self._gradients:
            parameter.grad = gradient
        return self._result

    @functools.cached_property
    def native_burst(self) -> NativeBurst | None:
        """None unless the pass is one program on contiguous tensors."""
        buffers = PassBuffers(self._inputs, self._labels, self._result.input_gradient, self._result.loss)
        if len(self._calls) != 1 or not isinstance(program := self._calls[0], Program):
            return None
        is_contiguous = all(tensor is None or tensor.is_contiguous() for tensor in buffers)
        return NativeBurst(program, buffers) if is_contiguous else None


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
        self._recording: _Replay | None = None
        """It becomes `_replay` in the pass after its comparison, whose gradients are still eager ones."""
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

    @property
    def native_burst(self) -> NativeBurst | None:
        """Like the replay, it checks nothing itself."""
        return self._replay.native_burst if self._replay else None

    def check_replay(self) -> tuple[EagerPass, StateGuard] | None:
        """Return the replay, which checks nothing itself, and its guard, if the state is unchanged."""
        if self._replay and self._guard and self._guard.is_unchanged():
            return self._replay.run_pass, self._guard
        return None

    def run_pass(self, inputs: torch.Tensor, labels: torch.Tensor) -> PassResult:
        if self._guard and not self._guard.is_unchanged():
            self._guard = self._replay = self._recording = None
        if self._recording and self._recording.is_verified:
            self._replay, self._recording = self._recording, None
        if self._replay:
            return self._replay.run_pass(inputs, labels)
        batch = self._prepare_batch(inputs, labels)
        if recording := self._recording:
            self._recording = None
            return self._verify_recording(recording, *batch)

        self._eager_count += 1
        if self._eager_count + 1 < self._next_capture_count:
            return self._run_eagerly(*batch)
        if self._eager_count >= self._next_capture_count and self._called_code:
            self._next_capture_count *= 4
            with self._tolerate_failure():
                self._guard = StateGuard(*self._roots, called_code=self._called_code)
                recording = _Replay(self._guard, self._parameters, *batch)
        guard, self._guard = self._guard, None
        with _record_calls() as called_code:
            result = self._run_eagerly(*batch)
        self._called_code = called_code
        if guard and not (guard.is_unchanged() and called_code.isdisjoint(guard.skipped_code)):
            self._abandon_capture("it changes Python objects")
        elif guard and recording:
            self._record_pass(guard, recording)
        return result

    def _record_pass(self, guard: StateGuard, recording: _Replay) -> None:
        with self._tolerate_failure():
            recording.record_repetition(self._run_eagerly)
            self._guard, self._recording = guard, recording
        if not guard.is_unchanged():  # Only an exception, such as a lack of memory, interrupts the pass.
            raise TaskError(
                "the repetition of a server-side pass did not complete, and has changed the Task's state; "
                "the trainer's log has the cause"
            )

    def _verify_recording(self, recording: _Replay, inputs: torch.Tensor, labels: torch.Tensor) -> PassResult:
        variants: list[_Variant] = []
        with self._tolerate_failure():
            variants = recording.list_variants(inputs, labels)
        result = self._run_eagerly(inputs, labels)
        if variants:
            with self._tolerate_failure():
                recording.select_variant(variants, result)
                self._recording = recording
                logger.info("the server-side step is replayed")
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


def _save_tensors(tensors: Sequence[torch.Tensor], parameters: Sequence[torch.Tensor]) -> Callable[[], None]:
    """Return a function that restores `tensors`, the `grad` of `parameters`, and PyTorch's generator."""
    storages = [(storage, storage.clone()) for storage in {tensor.untyped_storage() for tensor in tensors}]
    gradients, generator_state = [parameter.grad for parameter in parameters], torch.get_rng_state()

    def restore_tensors() -> None:
        torch.set_rng_state(generator_state)
        for storage, content in storages:
            storage.copy_(content)
        for parameter, gradient in zip(parameters, gradients, strict=True):
            parameter.grad = gradient

    return restore_tensors
