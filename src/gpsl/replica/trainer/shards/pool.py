"""The hosts of a trainer. It dictates each round, and repeats a pass on the remaining hosts after a loss.

Workers compute all shards while there are any. Otherwise the trainer's own host does. Hosts keep no state,
and a shard's result does not depend on its host, so a repeated pass has the same bits.
"""

import contextlib
import itertools
import logging
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace

from gpsl.errors import ConfigurationError, GpslError, TaskError
from gpsl.ledger.commands import Build
from gpsl.replica.messages.trainer_messages import TrainerConfig, WorkersChanged
from gpsl.replica.trainer.build import describe_task_code
from gpsl.replica.trainer.shards import messages
from gpsl.replica.trainer.shards.assignment import assign_shards, update_shard_time
from gpsl.replica.trainer.shards.channel import CHANNEL_ERRORS, Channel
from gpsl.replica.trainer.shards.gradient_tree import GradientTree
from gpsl.replica.trainer.shards.host_process import HostProcess
from gpsl.replica.trainer.shards.listener import HostConnection, WorkerListener, receive_reply
from gpsl.settings import MAX_TRAINER_SHARDS, RunSettings

logger = logging.getLogger(__name__)

MAX_OWN_HOST_LOSSES = 2
"""In one pass. A lack of memory would end the host in every attempt."""

_RequestBuilder = Callable[[range], messages.Request]


class ShardingError(TaskError):
    def __init__(self, cause: str) -> None:
        super().__init__(f"the server model cannot be sharded: {cause}, or remove training.trainer_shards")


class _HostLostError(Exception):
    pass


class ShardPool:
    """Only the trainer's main thread uses it. A returned tensor is valid until the next call."""

    def __init__(
        self,
        settings: RunSettings,
        config: TrainerConfig,
        read_blob: Callable[[bytes], bytes],
        send_reply: Callable[[WorkersChanged], None],
    ) -> None:
        self.is_model_checked = False
        self._settings, self._config, self._send_reply = settings, config, send_reply
        self._task_digest = describe_task_code(settings.training, torch.device(config.device))
        self._process: HostProcess | None = self._start_process()
        self._own_host: HostConnection | None = None
        self._workers: list[HostConnection] = []
        self._shards_by_host: dict[HostConnection, range] = {}
        self._busy_times_s: dict[HostConnection, float] = defaultdict(float)
        self._threads = ThreadPoolExecutor(MAX_TRAINER_SHARDS)
        self._request: messages.BeginPass
        self._awaits_backward = False
        self._own_loss_count = 0
        self._listener = None
        send_reply(WorkersChanged(0))
        if config.worker_port:
            package = settings.package if config.packages else None
            archive = np.frombuffer(read_blob(package.digest), np.uint8) if package else None
            try:
                self._listener = WorkerListener(config.worker_port, messages.Setup(settings, archive))
            except ConfigurationError as error:
                logger.error("no worker can connect to this replica: %s; set --worker-port", error)

    def close(self) -> None:
        if self._process:
            self._process.close()
        self._process = self._own_host = None

    def release_own_shards(self) -> None:
        if self._own_host:
            with contextlib.suppress(OSError):  # The next round finds that the host is lost.
                self._own_host.channel.send_message(messages.ReleaseShards())

    def run_forward(self, request: messages.BeginPass) -> list[messages.Outputs]:
        """`request` has the inputs of all shards, and must stay unchanged until the backward pass."""
        self._request, self._own_loss_count = request, 0
        self._admit_workers()
        return self._complete_forward()

    def run_backward(
        self, output_gradients: list[list[messages.TensorData | None]]
    ) -> tuple[list[messages.Gradients], list[messages.TensorData | None]]:
        """Return each shard's result, and the parameters' summed gradients."""
        while True:
            if not self._awaits_backward:
                self._complete_forward()
            self._awaits_backward, tree = False, GradientTree()
            with contextlib.suppress(_HostLostError):
                results = self._run_rounds(
                    lambda shards: messages.BeginBackward(output_gradients[shards.start : shards.stop]), tree
                )
                break
        for worker in () if self._request.options.is_probe else self._workers:
            shard_count = len(self._shards_by_host.get(worker, ()))
            worker.shard_s = update_shard_time(worker.shard_s, shard_count, self._busy_times_s[worker])
        return results, tree.compute_total()

    def _complete_forward(self) -> list[messages.Outputs]:
        request = self._request

        def build_request(shards: range) -> messages.BeginPass:
            return replace(
                request, inputs=request.inputs[shards.start : shards.stop], first_shard=shards.start
            )

        while True:
            with contextlib.suppress(_HostLostError):
                self._assign_shards()
                outputs = self._run_rounds(build_request, GradientTree())
                self._awaits_backward = True
                return outputs

    def _assign_shards(self) -> None:
        has_workers = self._workers and not self._request.options.is_probe
        if has_workers and self._own_host in self._shards_by_host:
            self.release_own_shards()
        hosts = self._workers if has_workers else [self._connect_own_host()]
        ranges = assign_shards(len(self._request.inputs), [host.shard_s for host in hosts])
        self._shards_by_host = {host: shards for host, shards in zip(hosts, ranges, strict=True) if shards}
        self._busy_times_s.clear()

    def _run_rounds(self, build_request: _RequestBuilder, tree: GradientTree) -> list[Any]:
        """Return the first results that are no `Statistics`."""
        replies = self._run_round(build_request)
        while True:
            results = [result for reply in replies for result in reply.by_shard]
            statistics = [result.content for result in results if isinstance(result, messages.Statistics)]
            if not statistics:
                for subtotal in itertools.chain.from_iterable(reply.subtotals for reply in replies):
                    tree.add_subtotal(subtotal)
                return results
            if len(statistics) < len(results) or len(set(map(len, statistics))) > 1:
                raise ShardingError(
                    "the shards run different BatchNorm layers, by their rows or random numbers; run the "
                    "same ones for all rows"
                )
            request = messages.AllStatistics(b"".join(statistics))
            replies = self._run_round(lambda _, request=request: request)  # type: ignore[misc]

    def _run_round(self, build_request: _RequestBuilder) -> list[messages.Results]:
        """Wait for every host, so that the remaining ones can receive another request after a loss."""
        hosts = list(self._shards_by_host)
        channels, requests = (
            (host.channel for host in hosts),
            map(build_request, self._shards_by_host.values()),
        )
        replies = list((self._threads.map if hosts[1:] else map)(_call_host, channels, requests))
        results = []
        for host, reply in zip(hosts, replies, strict=True):
            if isinstance(reply, messages.Results):
                self._busy_times_s[host] += reply.busy_s
                results.append(reply)
            elif host is self._own_host:
                self._handle_own_failure(reply)
            else:  # If the Task is at fault, the trainer's own host fails too.
                self._remove_worker(host, reply.detail)
        if len(results) < len(hosts):
            raise _HostLostError
        return results

    def _handle_own_failure(self, failure: messages.Failure) -> None:
        if not failure.is_exit:
            raise ShardingError(f"a shard has failed: {failure.detail}; correct that")
        logger.warning("the trainer's own shards are lost: %s", failure.detail)
        self.close()
        self._own_loss_count += 1
        if self._own_loss_count >= MAX_OWN_HOST_LOSSES:
            raise GpslError(
                f"the leader cannot compute the shards itself: {failure.detail}; if it lacks the memory, "
                "start `gpsl worker` on other machines, and resume the run"
            )

    def _start_process(self) -> HostProcess:
        return HostProcess(messages.Setup(self._settings, None), self._config.device, self._config.packages)

    def _connect_own_host(self) -> HostConnection:
        while self._own_host is None:
            self._process = self._process or self._start_process()
            if isinstance(reply := _call_host(self._process.channel, None), messages.Failure):
                self.close()
                self._handle_own_failure(reply)
            elif reply.build.task_digest == self._task_digest:
                self._own_host = HostConnection("", self._process.channel, reply.build)
            else:
                self.close()
                raise TaskError("the Task's files have changed since the trainer imported them; restore them")
        return self._own_host

    def _admit_workers(self) -> None:
        while self._listener and not self._listener.ready_workers.empty():
            build, worker = self._connect_own_host().build, self._listener.ready_workers.get()
            if difference := _describe_difference(worker.build, build):
                logger.warning("refused the worker at %s: %s", worker.name, difference)
                with contextlib.suppress(OSError), contextlib.closing(worker.channel):
                    worker.channel.send_message(messages.Refusal(difference))
            else:
                self._workers.append(worker)
                logger.info("the worker at %s has joined; there are %d", worker.name, len(self._workers))
                self._send_reply(WorkersChanged(len(self._workers)))
        for worker in [worker for worker in self._workers if worker.channel.wait_until_readable(0)]:
            self._remove_worker(worker, "it has disconnected")

    def _remove_worker(self, worker: HostConnection, cause: str) -> None:
        self._workers.remove(worker)
        worker.channel.close()
        logger.warning("lost the worker at %s: %s; %d remain", worker.name, cause, len(self._workers))
        self._send_reply(WorkersChanged(len(self._workers)))


def _call_host(channel: Channel, request: messages.Request | None) -> Any:
    """Return the reply, which is a `Failure` if the connection is lost."""
    try:
        if request:
            channel.send_message(request)
        return receive_reply(channel)
    except CHANNEL_ERRORS as error:
        return messages.Failure(str(error) or "its connection has ended", is_exit=True)


def _describe_difference(build: Build, expected: Build) -> str:
    if not build.has_same_code(expected):
        return "its Task's code or data files differ from this replica's"
    if build.release != expected.release or not build.has_same_arithmetic(expected):
        return f"its build is {build}, but this replica's is {expected}"
    return ""
