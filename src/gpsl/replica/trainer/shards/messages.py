"""The messages between a trainer, its hosts and their shards. This module does not import torch.

Every request gets one reply, except `ReleaseShards` and `Refusal`. A pass is a sequence of *rounds*, in which
all shards reply with the same kind of result:

1. `BeginPass` is answered with `Outputs`, and `BeginBackward` with `Gradients`.
2. Before either, a BatchNorm layer answers with `Statistics`, and continues with `AllStatistics`.
3. `BeginPass` may follow any reply, and discards the pass in progress. No shard keeps state between passes.

A shard receives and sends the same messages as a host that has only that shard.
"""

import msgspec
import numpy as np

from gpsl.ledger.commands import Build
from gpsl.settings import PipelineSettings, RunSettings
from gpsl.transport.framing import Message

StateKey = tuple[str, str, str]
"""The kind of a value, the path of its owner, and its name."""
ForwardState = dict[StateKey, bytes]
"""The encoded values, other than parameters, that the server model may read."""


class TensorData(msgspec.Struct, array_like=True):
    dtype: str
    shape: list[int]
    """In the order of the dimensions in memory."""
    dimensions: list[int]
    """The permutation that restores the tensor's own order."""
    content: np.ndarray


class Setup(Message):
    """The first request. The host imports the Task, and answers with `Ready`."""

    settings: RunSettings
    package: np.ndarray | None
    """None if the host imports the Task from its own files."""


class PassOptions(msgspec.Struct):
    seed: int
    thread_count: int
    pipeline: PipelineSettings
    total_steps: int
    """A shard builds the optimizers too, because their builders may add attributes and hooks."""
    is_probe: bool = False
    """Whether the pass runs within a `PassProbe`, and without autocast."""
    is_float64: bool = False


class BeginPass(Message):
    options: PassOptions
    parameters: list[TensorData]
    trainable_flags: list[bool]
    state: ForwardState
    needs_input_gradient: bool
    inputs: list[TensorData]
    """Of consecutive shards."""
    first_shard: int = 0


class AllStatistics(Message):
    content: bytes
    """The `Statistics` of all shards, in their order."""


class BeginBackward(Message):
    output_gradients: list[list[TensorData | None]]
    """By shard and output."""


class ReleaseShards(Message):
    """End the shards' processes, which frees their memory."""


class Refusal(Message):
    detail: str


Request = Setup | BeginPass | AllStatistics | BeginBackward | ReleaseShards | Refusal


class Statistics(Message):
    content: bytes


class Outputs(Message):
    structure: bytes
    """The encoded outputs, with each tensor's index in place of the tensor."""
    tensors: list[TensorData]
    differentiable_flags: list[bool]
    state_changes: ForwardState
    probe_report: bytes = b""


class Gradients(Message):
    input_gradient: TensorData | None
    state_changes: ForwardState


ShardResult = Statistics | Outputs | Gradients


class Subtotal(msgspec.Struct, array_like=True):
    """The parameters' gradients, summed over one subtree of `GradientTree`."""

    first_shard: int
    shard_count: int
    gradients: list[TensorData | None]


class Results(Message):
    by_shard: list[ShardResult]
    subtotals: list[Subtotal] = msgspec.field(default_factory=list)
    busy_s: float = 0.0
    """The shards' total time, divided by the number that the host can run at once."""


class Ready(Message):
    build: Build


class Failure(Message):
    detail: str
    is_exit: bool = False
    """Whether a process has exited, for which the Task need not be the cause."""


class Heartbeat(Message):
    """A worker sends it while a reply is pending."""


Reply = Results | Ready | Failure | Heartbeat
