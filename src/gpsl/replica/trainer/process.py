"""The trainer process of one `Prepare`. Two threads move frames, so the main thread only computes."""

import functools
import gc
import importlib
import logging
import os
import queue
import socket
import sys
import threading
import warnings
from collections.abc import Callable
from pathlib import Path

import msgspec

from gpsl.heap import pause_garbage_collection, retain_freed_memory
from gpsl.processes import release_process_resources
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.trainer.cpu.sgemm import load_native_sgemm
from gpsl.replica.trainer.progress import ProgressTracker
from gpsl.replica.trainer.task_package import install_run_package
from gpsl.storage.blobs import read_blob
from gpsl.transport.arena import Arena
from gpsl.transport.blocking import receive_exactly
from gpsl.transport.connection import LOCAL_SOCKET_BUFFER_BYTES
from gpsl.transport.framing import HEADER, encode_frames
from gpsl.transport.shared_buffer import BufferChannel
from gpsl.working_directory import WorkingDirectory

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_S = 0.5

_Reply = messages.TrainerReply | Callable[[], messages.TrainerReply]
_exit_lock = threading.Lock()


def serve_trainer(config: messages.TrainerConfig, coordinator_socket: socket.socket) -> None:
    """Serve until the coordinator closes the socket."""
    requests: queue.SimpleQueue[messages.TrainerRequest] = queue.SimpleQueue()
    replies: queue.SimpleQueue[_Reply] = queue.SimpleQueue()
    retain_freed_memory()
    progress = ProgressTracker()
    progress.begin_operation("Start")
    coordinator_socket.setblocking(True)
    coordinator_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, LOCAL_SOCKET_BUFFER_BYTES)
    _start_thread("read a request", lambda: _read_requests(coordinator_socket, requests))
    buffers = BufferChannel(config.buffer_descriptor)
    _start_thread("write a reply", lambda: _write_replies(coordinator_socket, buffers, replies, progress))
    has_native_kernel = load_native_sgemm()
    with pause_garbage_collection():
        import torch

    from gpsl.model.loading import select_device
    from gpsl.replica.trainer.build import describe_build
    from gpsl.replica.trainer.core import Trainer
    from gpsl.replica.trainer.shards.pool import ShardPool

    # The client-side scheduler advances through a window before that window's update.
    warnings.filterwarnings("ignore", message=r"Detected call of `lr_scheduler.step\(\)` before")
    # Adam's moments of inactive units decay into subnormal numbers, which are slow on many processors.
    torch.set_flush_denormal(True)
    read_state = functools.partial(read_blob, Path(config.consensus_directory))
    device = select_device(config.device)
    logger.info("%s", build := describe_build(device, has_native_kernel))
    replies.put(messages.TrainerStarted(build))
    trainer = Trainer(device, replies.put, Arena(config.arena_descriptor), read_state)
    trainer.build_shard_pool = lambda settings: ShardPool(settings, config, read_state, replies.put)
    directory = WorkingDirectory()
    while True:
        if trainer.has_work and requests.empty():
            progress.begin_operation(trainer.step_name)
            with directory:
                trainer.run_next_step()
            continue
        progress.begin_operation("")
        if requests.empty() and "torch._dynamo" not in sys.modules:  # An optimizer's first step needs it.
            with pause_garbage_collection():
                importlib.import_module("torch._dynamo")
        request = requests.get()
        progress.begin_operation(type(request).__name__)
        if builds_model := isinstance(request, messages.Prepare | messages.Initialize):
            gc.unfreeze()  # The previous model becomes garbage.
        with directory:
            failure = None
            if isinstance(request, messages.Prepare) and config.packages:
                failure = install_run_package(request, config.packages, read_state)
            if failure:
                replies.put(failure)
            else:
                trainer.handle_request(request)
        if builds_model:
            gc.freeze()


def _start_thread(description: str, function: Callable[[], None]) -> None:
    """The process ends with `function`: with 0 if the coordinator has closed the socket, and else with 1."""

    def run_function() -> None:
        try:
            function()
        except (EOFError, ConnectionError):
            with _exit_lock:
                # The exit handlers can make the main thread fail, for example while it imports torch.
                sys.excepthook = lambda *_: _exit_lock.acquire()
                release_process_resources()
                os._exit(0)
        except BaseException:
            logger.exception("the trainer cannot %s", description)
        finally:
            os._exit(1)

    threading.Thread(target=run_function, daemon=True).start()


def _read_requests(source: socket.socket, requests: queue.SimpleQueue[messages.TrainerRequest]) -> None:
    decoder = msgspec.msgpack.Decoder(messages.TrainerRequest)
    while True:
        (length,) = HEADER.unpack(receive_exactly(source, HEADER.size))
        requests.put(decoder.decode(receive_exactly(source, length)))


def _write_replies(
    destination: socket.socket,
    buffers: BufferChannel,
    replies: queue.SimpleQueue[_Reply],
    progress: ProgressTracker,
) -> None:
    while True:
        try:
            reply = replies.get(timeout=HEARTBEAT_INTERVAL_S)
        except queue.Empty:
            reply = progress.build_heartbeat()
        destination.sendall(encode_frames(reply() if callable(reply) else reply, encoder=buffers))
