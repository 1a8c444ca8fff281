"""The process of a host. It forks one process for each of its shards, and adds their gradients.

Forks share the imported modules, and start within the time that the Task's builders take. This process
therefore has one thread, and uses neither OpenMP nor CUDA.
"""

import contextlib
import os
import selectors
import signal
import socket
from collections import deque
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from msgspec.structs import replace

from gpsl.errors import TaskError
from gpsl.memory_files import create_memory_file
from gpsl.processes import count_usable_cores, exit_with_parent
from gpsl.replica.trainer.shards import messages
from gpsl.replica.trainer.shards.channel import CHANNEL_ERRORS, Channel
from gpsl.replica.trainer.shards.gradient_tree import GradientTree
from gpsl.replica.trainer.shards.shard import serve_shard
from gpsl.settings import RunSettings


class ShardExitError(TaskError):
    """The cause may be the system, so another attempt may succeed."""


class _ShardProcess(NamedTuple):
    process_id: int
    channel: Channel


class Host:
    """Its methods raise `TaskError` if a shard fails. The caller must then call `release_shards`."""

    def __init__(self, settings: RunSettings, device_name: str, has_native_kernel: bool) -> None:
        self._shard_arguments = settings, device_name, has_native_kernel
        self._processes: list[_ShardProcess] = []
        self._shard_count = 0
        self._slot_count = 1
        """The number of shards that compute at once. The others wait, so that no core has two threads."""

    def start_shards(self, count: int) -> list[messages.Ready]:
        """Add processes until there are `count`. Return the replies of the new ones."""
        first_index = len(self._processes)
        while len(self._processes) < count:
            self._processes.append(self._fork_shard())
        return [self._receive_reply(index) for index in range(first_index, count)]

    def release_shards(self) -> None:
        while self._processes:
            process_id, channel = self._processes.pop()
            os.kill(process_id, signal.SIGKILL)
            os.waitpid(process_id, 0)
            channel.close()

    def run_round(self, request: messages.Request) -> messages.Results:
        tree, replies = GradientTree(), dict[int, messages.Results]()
        for index, reply in self._run_shards(self._split_request(request)):
            replies[index] = reply
            for subtotal in reply.subtotals:
                tree.add_subtotal(subtotal)
        return messages.Results(
            [replies[index].by_shard[0] for index in sorted(replies)],
            tree.list_subtotals(),
            sum(reply.busy_s for reply in replies.values()) / self._slot_count,
        )

    def _split_request(self, request: messages.Request) -> Sequence[messages.Request]:
        if isinstance(request, messages.BeginPass):
            self._shard_count = len(request.inputs)
            self._slot_count = max(1, count_usable_cores() // request.options.thread_count)
            self.start_shards(self._shard_count)
            shards = enumerate(request.inputs, request.first_shard)
            return [replace(request, inputs=[rows], first_shard=shard) for shard, rows in shards]
        if isinstance(request, messages.BeginBackward):
            return [messages.BeginBackward([gradients]) for gradients in request.output_gradients]
        return [request] * self._shard_count

    def _run_shards(self, requests: Sequence[messages.Request]) -> Iterator[tuple[int, messages.Results]]:
        """Yield each reply after the next shard has started, so that the caller's additions overlap it."""
        waiting = deque(enumerate(requests))
        with selectors.PollSelector() as selector:

            def start_next_shard() -> None:
                if waiting:
                    index, request = waiting.popleft()
                    with contextlib.suppress(ConnectionError):  # `_receive_reply` reports the exit.
                        self._processes[index].channel.send_message(request)
                    selector.register(self._processes[index].channel, selectors.EVENT_READ, index)

            for _ in range(self._slot_count):
                start_next_shard()
            while selector.get_map():
                for key, _ in selector.select():
                    selector.unregister(key.fileobj)
                    start_next_shard()
                    yield key.data, self._receive_reply(key.data)

    def _receive_reply(self, index: int) -> Any:
        process_id, channel = self._processes[index]
        try:
            reply = channel.receive_message()
        except CHANNEL_ERRORS:
            status = os.waitid(os.P_PID, process_id, os.WEXITED | os.WNOWAIT)
            raise ShardExitError(
                f"a shard's process exited with the code or signal {status and status.si_status}"
            ) from None
        if isinstance(reply, messages.Failure):
            raise TaskError(reply.detail)
        return reply

    def _fork_shard(self) -> _ShardProcess:
        (own_end, shard_end), host_id = socket.socketpair(), os.getpid()
        memory_descriptor = create_memory_file("gpsl-shard")
        with shard_end:
            if (process_id := os.fork()) == 0:
                try:
                    exit_with_parent(host_id)
                    serve_shard(
                        Channel(shard_end, messages.Request, memory_descriptor), *self._shard_arguments
                    )
                finally:
                    os._exit(1)
        return _ShardProcess(process_id, Channel(own_end, messages.Reply, memory_descriptor))
