"""The trainer process. Two threads move frames, so the main thread only computes."""

import gc
import logging
import os
import queue
import socket
import threading
import warnings

import msgspec
import numpy as np

from gpsl.protocol import trainer_messages as messages
from gpsl.trainer.sgemm import load_native_sgemm
from gpsl.transport.connection import LOCAL_SOCKET_BUFFER_BYTES
from gpsl.transport.framing import HEADER, encode_frames

logger = logging.getLogger(__name__)


def serve_trainer(config: messages.TrainerConfig, coordinator_socket: socket.socket) -> None:
    """Serve until the coordinator closes the socket."""
    logger.info("the native sgemm is %s", "loaded" if load_native_sgemm() else "not available")
    import torch

    from gpsl.model.loading import select_device
    from gpsl.trainer.core import Trainer

    # The client-side scheduler advances through a window before that window's update.
    warnings.filterwarnings("ignore", message=r"Detected call of `lr_scheduler.step\(\)` before")
    # Adam's moments of inactive units decay into subnormal numbers, which are slow on many processors.
    torch.set_flush_denormal(True)
    requests: queue.SimpleQueue[messages.TrainerRequest] = queue.SimpleQueue()
    replies: queue.SimpleQueue[messages.TrainerReply] = queue.SimpleQueue()
    trainer = Trainer(select_device(config.device), replies.put)
    coordinator_socket.setblocking(True)
    coordinator_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, LOCAL_SOCKET_BUFFER_BYTES)
    threading.Thread(target=_read_requests, args=(coordinator_socket, requests), daemon=True).start()
    threading.Thread(target=_write_replies, args=(coordinator_socket, replies), daemon=True).start()
    while True:
        if trainer.has_work and requests.empty():
            trainer.run_next_step()
            continue
        request = requests.get()
        trainer.handle_request(request)
        if isinstance(request, messages.Prepare):
            gc.freeze()


def _read_requests(source: socket.socket, requests: queue.SimpleQueue[messages.TrainerRequest]) -> None:
    decoder = msgspec.msgpack.Decoder(messages.TrainerRequest)
    try:
        while True:
            (length,) = HEADER.unpack(_receive_exactly(source, HEADER.size))
            requests.put(decoder.decode(_receive_exactly(source, length)))
    finally:
        os._exit(0)


def _receive_exactly(source: socket.socket, length: int) -> memoryview:
    buffer = remaining = np.empty(length, np.uint8).data
    while remaining:
        received_bytes = source.recv_into(remaining, 0, socket.MSG_WAITALL)
        if received_bytes == 0:
            raise EOFError
        remaining = remaining[received_bytes:]
    return buffer


def _write_replies(destination: socket.socket, replies: queue.SimpleQueue[messages.TrainerReply]) -> None:
    try:
        while True:
            destination.sendall(encode_frames(replies.get()))
    finally:
        os._exit(0)
